# Bug 1806: joined filters break a link between servers (open)

**Found by** an independent test of requests at the limits. A Qdrant query and its `prefetch` had 128 conditions each, and went to a server with no replica. All 20 got a 503, and 4 to 5% of another key's searches failed.

**Likely cause,** from reading the code. The joined filter (`qdrant/src/filter.rs`) has more than `MAX_NODES`, which only the decoder checks. The receiver of the baton then closes the connection.

**No fix has been tried.** Check the filter after joining, and let a bad baton fail only its own search.

**Test,** expected to fail: `test_the_filters_of_a_query_and_its_prefetch_break_no_link_between_servers`.
