# 412: an import waited for ever for a hung disk

**Found by** an independent test of backups.

**How it showed.** With one of five servers' disks frozen, an import that takes 5 s was still waiting after 140 s.

**Cause.** Only pings revealed a lost server, and this one answered them.

**Fix.** While it takes part, a server writes and syncs a page every second. If one takes 10 s, all its calls for that import fail, and the others go on as after its death. That alone failed the test: the last stage still waited for every live server to serve the collection. Leaving that server out of the wait failed too, since no other says that it serves while a live one lacks its replicas. If a server that takes no part is in the way, the stage now ends 3 s after each partition has a majority that answers searches. The log's own measure of a hung disk would not do: an idle log never waits.

**Cost.** A disk that stalls for 10 s and recovers now counts as lost, which fails an import on three servers.

**Tests.** `test_an_import_does_not_wait_for_ever_for_a_hung_disk`.
