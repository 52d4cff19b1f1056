# W4: an f16 collection walked towards the rounded query

**How it showed.** Full replies scored 0.90 on whole numbers near 1,500 with fractional queries, and 0.30 under the dot product with a
query so short that f16 kept little of it.

**Cause.** A query was rounded as if it were to be stored, so that a search for a saved vector would reach that vector's home and
fingerprint. The same point was used for all scores, though distances are to the query as it was sent.

**Fix.** Scores and near cells come from the query as it was sent (`Space::query_point`). Only the homes and the fingerprint come from
the rounded one (`Baton::own_point`).

**Test.** `an_f16_collection_is_searched_from_the_query_as_it_was_sent`.

**Cost.** A search of an f16 collection rotates two points and consults the router twice. That was not measured. No format changes.
