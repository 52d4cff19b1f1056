# Searches among listed ids were partial beside writes

**Found.** An independent check of clients' records: 89 of 346 `has_id` searches were partial while one client overwrote those ids.

**Cause.** Such a search gets its points, and a get queues behind the id's whole write, which has up to three steps.

**Fix.** It *peeks* instead (`replica/src/leader/peeks.rs`), as does a search by `id`. The directory answers at once: with the new record if the step that removes
the old has been acked, and otherwise with the old, for which its partition's leader must then vouch. Only between that removal and its ack is the read repeated.

**Rejected.** Fetching the old record from any replica may return it after a search has shown the new. A graph search has no column of ids, so it reads every record.

**Cost.** Three new variants of messages, used from format 8. A contested read takes a second confirmation of leadership.

**Tests.** `a_peek_does_not_wait_for_an_overwrite_that_a_dead_replica_holds_up`, `a_peek_shows_only_what_searches_may_at_each_step_of_a_write`,
and `test_a_search_among_listed_ids_has_them_all_while_they_are_overwritten`.

## Reopened

One run still had 1.03% of such searches not full. A peek that came between the removal and its ack was repeated after 10 ms, which also held up that directory's other items.
And it could [chase the record](bug-222-gets-starve.md), as a get did.

The directory now remembers a contested peek, and answers it again when the ack comes. The old record's leader says nothing if the record has gone. So nothing is repeated:
in virtual time the slowest of 150 peeks takes 13 ms for 25, beside 7 with no write. A peek in that gap still waits for the removal to settle.

The test of real processes compared two rates. It is replaced by `a_peek_is_not_repeated_at_whichever_step_of_a_write_it_comes` and the test of 222.
