# Bug 2202: a search among a long list of ids is always partial

**Found by** an independent test at the limits. On an idle cluster, 98 of 100 searches among 1,000 listed ids were partial. With 5,000 all were, and recall was 0.18. The same points, chosen by a declared field, gave 1.00.

**Cause.** Ids were read 240 at a time, one batch after another. Each went through the write path's gateway to two leaders, past the cache of the directory, and its whole point came back to be measured.
Needing leaders also made such a search partial now and then after a server had failed.

**Fix,** from format 10. All ids are [located at once, and measured where they are stored](reads-from-leaseholders.md), by any replicas with leases. Each server sends only its nearest.
The copy of a much used table of ids, which only leaders had, now belongs to the table, so every replica can have one. Records come from the block cache, or else 32 reads at a time.

**Cost.** A replica that is asked for many ids keeps its table in spare memory, at 24 B an id. If records do not fit in the cache, 10,000 ids still need up to 10,000 reads, and may need a longer deadline.

**Test.** `test_a_search_among_as_many_listed_ids_as_are_allowed_costs_little` wants the right hits for under 46 ms of all servers' CPU. Before the fix it took 674 ms. It replaces a test that timed ten searches.
