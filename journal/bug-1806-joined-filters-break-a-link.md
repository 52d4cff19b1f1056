# Bug 1806: joined filters break a link between servers

**Found by** an independent test of requests at the limits. A Qdrant query and its `prefetch` had 128 conditions each, and went to a server with no replica. All 20 got a 503, and 4 to 5% of another key's searches failed.

**Cause.** Each filter is held to the limits as it is parsed, and a prefetch's is then joined to its query's. The decoder of a baton allowed only as many nodes as one filter has.
The receiver took a message that it could not decode for a broken connection, and closed it with every other search's batons on it.

**Fix.** The bound is there to limit recursion, and joining adds no depth. So it now applies to each outermost condition, and 17 filters at the limits can be joined.
An intact frame that cannot be decoded is logged and skipped, so only its own search misses its deadline. A bad checksum or length still ends the connection.

**What was rejected.** Checking the joined filter against the old bound would have refused requests that are within the documented limits. That is done only until format 10 is finalized, since older servers would still hang up.

**Cost.** None.

**Tests.** `test_the_filters_of_a_query_and_its_prefetch_break_no_link_between_servers` was the expected failure, and now also wants a 200, with 1 and 16 prefetches.
`joined_filters_at_the_limits_can_be_sent_from_format_10` and `a_message_that_cannot_be_decoded_is_skipped_and_only_damage_ends_the_connection` cover the two parts.
