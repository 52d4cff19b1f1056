# Bug 225: a search of over a second was never full beside overwrites

**Found by** an independent test: a text search of 8 s was always partial, while one unrelated point was overwritten twice a second.

**Cause.** A forwarding pointer is kept for a second. A search that may have needed one that has gone is partial, and cannot tell where it led.

**Fix.** Each replica archives its expired pointers, for ten minutes or up to 512 KiB. A search with a long deadline goes through those that it may need.
Keeping them all for longer would have every search score them.

**Cost.** That RAM, which is not charged beforehand. A search is still partial if a partition has more moves meanwhile than fit, about 1,100 at 96 dimensions.

**Test.** `a_search_of_several_seconds_is_full_and_has_an_id_that_moved_as_it_began`, which failed first. The finder's script passes.

## Beyond the archive (in part)
- **Cursors.** A long exact search, which a narrow undeclared filter ends as, looks through the pointers of all of its server's replicas after each batch. It is no longer
  partial for a pointer that it has seen. A cursor counts one loaded replica's pointers and does not travel, so no format changes. A second try drops it, and it
  excuses nothing for a partition that has since been read for the first time, as that replica may be stale.
- **Staying.** That passed its test, but real searches hopped between three servers to even out load, and so lost their cursors. One that has outlasted a pointer now prefers to stay.
- **Starting over.** A search that lacks a pointer starts over once, if two thirds of its time are left and it has not been restarted before. That mends a burst.

We ran text searches of 2 to 6 s on real servers of a very busy host: 40,000 rows of 768 dimensions, amid about 1,000 overwrites a second in two tight groups. All had the right hits.

| Servers | Partial before | After |
|---|---|---|
| 3 | 5 of 6 | 4 of 12, each of which had changed servers |
| 5 | not run | 11 of 12 |

**Tests.** `search/tests/searches/long_searches.rs`, where those of steady moves and of a burst failed first. `a_search_is_partial_if_vectors_went_...` is now
`a_search_starts_over_if_vectors_went_...`, which requires the very hits of an undisturbed search.

**Undone once.** All this was reverted when the simulator's `a_search_that_is_paused_with_its_coordinator_and_then_handed_off_is_partial` got full replies. They were right: those searches had
started over, and kept nothing from before the pause. With the writers stopped, five of five had the very ids of an undisturbed search. A first comparison, with searches made a second after the pause,
seemed to show up to 22 missing ids, probably because the paused server's queued writes had landed by then. To require an exact search's ids is too much, since undisturbed searches miss some too.
The test is now two, and both catch the planted bug `unchecked-forgetting`:

- `..._starts_over_or_is_partial` checks a full reply as that of a search sent after the pause.
- `..._too_late_to_start_over_is_partial` pauses the searches later, and requires what the old test did.

**Cost.** A search that starts over does its work twice, and may still be partial. One that stays does not spare a busy server.

**Still open** (`known_issue_225_...`). A search that comes to a server late finds its pointers gone. We did not find out why some still left one of three servers. The baton could tour the servers twice a second, with cursors
that travel. That was not built: it takes a format, and under a narrow filter it would have to follow pointers on the way, since it carries only `k` + 256.
