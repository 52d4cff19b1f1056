# A2: the Python client kept asking a server that was cut off

**How it showed.** With one server of four cut off from its peers, but not from the client, a quarter of the searches failed as partial.

**Cause.** The client took any reply for a good one, and probed only servers that had already failed it.

**Fix.** A search that misses partitions is also sent to other servers, up to three in all. If one does better, the first is avoided until it
says that it is ready. If none does, the reply that misses least stands. The client also asks four servers at random whether they are ready,
twice a second, so that writes turn away too.

The Rust client already asks a second server, and avoids those that a majority reports down. With the one server that it had been given cut
off from three others, none of 1,972 searches was partial or failed, and no write was refused.

**Tests.** `test_a_server_that_cannot_reach_partitions_is_passed_over_for_one_that_can`, and the one after it.

## Cost
While a partition is lost to every server, a search that needs it is made three times. Each client makes eight more small requests a second.
Neither was measured.
