# Bug 225: a search of over a second was never full beside overwrites

**Found by** an independent test: a text search of 8 s was always partial, while one unrelated point was overwritten twice a second.

**Cause.** A forwarding pointer is kept for a second. A search that may have needed one that has gone is partial, and cannot tell where it led.

**Fix.** Each replica archives its expired pointers, for ten minutes or up to 512 KiB. A search with a long deadline goes through those that it may need.
Keeping them all for longer would have every search score them.

**Cost.** That RAM, which is not charged beforehand. A search is still partial if a partition has more moves meanwhile than fit, about 1,100 at 96 dimensions.

**Test.** `a_search_of_several_seconds_is_full_and_has_an_id_that_moved_as_it_began`, which failed first. The finder's script passes.

**Undone.** ecb5d66a to 3f7ebb4b mended more of this bug and of 220. They were undone because `a_search_that_is_paused_with_its_coordinator_and_then_handed_off_is_partial` then failed, probably since such a search starts over.
