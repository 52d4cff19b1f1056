# One graph against shards

**Problem.** The baton exists so that a search need not go to every shard. Nobody had measured what that saves, on the
same engine, or whether asking only the nearest shards would do as well. The aim was 5 times the throughput of searching all.

## The rivals
Both were built in dab9e53, with `scripts/shards` to run them, and removed in eb937e0. The figures are of that change on top of
31571a6, before the walk was made faster. A shard is a collection of one partition on three of ten servers, so it has the
same codes, graph, cache and protocol. The client asks several, and merges their answers.

- **All shards.** Rows are dealt out at random.
- **Nearest shards.** The same k-means cells as the one graph has, and the same balanced cut, into ten. A query's 32 nearest
  cells vote. A shard is asked if it gets enough of the vote, with a k and a beam that shrink with its share.

Three things would have handicapped them, and were changed: searches of several shards on one server share messages, the
client consults no router for a shard, and a beam may be narrower than ten.

Each system had a fixed beam, the narrowest that reached recall 0.953 on 4,000 queries (2,000 for k = 100). That was found
for five values of each shard's k, and for ten ways of choosing near shards. A short trial picked the fastest of them, in each
profile. Recall was then scored on other queries, during the runs. A fixed beam denies the one graph its slack: as
calibrated, warm, it answered 55,800 to 59,900 a second at recall 0.963 to 0.970.

## What was measured
[runs-to-d7f54cc.md](runs-to-d7f54cc.md#beside-shards) has every run. These are the one graph's median throughput over each rival's.

| | Warm, k = 10 | Warm, k = 100 | ssd, k = 10 | ssd, k = 100 |
|---|---|---|---|---|
| All shards | 3.0 | 2.1 | 3.5 | 1.7 |
| Nearest shards | 1.4 | 1.3 | 2.3 | 2.6 |

**The one graph is kept. It won everywhere, but 5 times is missed.** The guess behind that aim was that a shard costs most of
what the whole does. It would, were each asked for ten results with the usual beam. But a random shard has about one of the ten,
and its best is the easiest to find. Asked for 4 with a beam of 13, it expands 17 vertices, against 81 for the whole search.

Nearest shards lose because they must guess. To reach the recall they asked 3.3 shards, and with 2.7 they needed a beam of 87
or more. The baton goes only where the edges that it has seen lead, and visits 1.5 servers. It also carries the distance to
beat, so a later server reads few records. A shard cannot know that its best are no good, and reads them all.

## Where the rivals win, or might
- **Latency under light load.** Shards are searched at once, and a baton's servers in turn. At k = 10 the nearest shards'
  p99 was 2.4 ms against 2.7. At k = 100, warm, it was 3.3 against 5.0, and in the ssd profile all shards had 4.5 against 7.6.
- A rival that first gathered estimates, and read records only for the best of all, would read less, for a second round
  trip. That was not built.
- Only ten servers, and searches alone, were compared. A shard's writes need no edges between servers, and should be cheaper.
