# Bugs 1803 and 1815: scans took memory that they had not claimed, and misread a refusal

**Found by** an independent test of the limits.

**How it showed.** 20,000 points had 400 values each, and 24 facets at once took a server of 512 MiB past 2 GiB (1803).
On a server that was full, every facet and sparse search ran into its deadline until a restart (1815).

**Cause.** A scan claimed the keys that it took from the columns, and only after it had taken them. A column holds no list of over 256 values, so
those were read from payloads in a later step, which kept every key and claimed nothing. A claim of any size failed on a full server. The caller took
that for a failed server, tried four times, and then got every point instead.

**Fix.**

- What is read from a payload goes straight into the counts, or into the best positions. Facets, orders and sparse searches keep none of it.
- The thread that takes keys from a column asks before it allocates. Counts and listings claim what they hold, in place of an estimate by the number of vertices.
  The table of a facet's counts is claimed too, at the replicas and at the gateway.
- A scan's memory follows the rule for large replies (`ReplyMemory`): up to 6 MiB may come from the pool of reads, which a full server still has.
- A refusal reaches the caller as a 429, once each server that could take the work has been asked. Only a listing of keys falls back to the directories,
  a page at a time, so that a full server can still delete by a filter.

**Tests.** `facets_orders_and_sparse_searches_of_long_lists_keep_no_key_that_they_have_read` and
`a_full_server_makes_small_scans_and_refuses_large_ones_until_it_has_room`, on real servers.

**Cost.** A scan holds 16 bytes for each key that it takes from a column. So a server with nothing to spare refuses one of over about 390,000 keys.
