# Bugs 1202 and 1203: missing groups

**Found by** an independent test of the clients.

## 1202: groups with a prefetch

A hybrid search for five documents gave one, or none if the nearest chunks had no document.

**Cause.** The prefetches ran once, and whatever they found was grouped. `mmr`, `best_score`, `sum_scores`, `discover` and `context` had the same
fault, beyond 1,000 candidates.

**Fix.** One loop now makes the whole query for each round of `Groups`, with the round's filter outside the prefetches. It replaces two ways of grouping.

- A prefetch finds at least as many points as its round asks for. Otherwise a short round would not show that there are no more, and a round that fills several groups
  could complete none, and be repeated for ever.
- A fusion's scores depend on the round: the best of a later round would tie with the best of the first. Qdrant sorts by those scores. We keep the order of
  discovery, and cap a later hit's score at the least so far, so that the best group stays first and scores descend.
- An `mmr` with a `candidates_limit` gets one round, as in Qdrant's local mode.

**Test.** `check_groups.py`: six kinds of query, with and without a filter, where one group has the 1,100 nearest points.

**Cost.** A query whose first round leaves groups lacking or short is made again, usually once or twice.

## 1203: pages of groups

With a filter that was only a `must_not` of ids, pages lacked the groups of those ids.

**Cause.** The earlier pages' hits were taken from the parsed filter. The parser drops a `must` that has one child, which lifted the caller's own `must_not` to the top.

**Fix.** They are taken from the JSON, as `Query::earlier_hits`.

**Test.** `test_searches_take_filters_and_fields_can_be_declared_later`.
