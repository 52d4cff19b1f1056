# Bug 320: searches through an alias failed while it was switched

**Found by** an independent test of recorded histories. Over 60 switches, 10 of 12,080 searches got 504, and none through another alias.

**Cause.** During a switch only the metadata's leader can say what the alias means. It names a version, and the lookup waited until this server had saved that version, which it heard of only once another server had saved it.
So a search's 50 ms had to cover two syncs.

**Fix.** The leader's answer makes the server ask for the version at once. A lookup of an alias is answered from that copy before it is saved, if the collection itself is the same in both copies.

**Rejected.** Letting partitions vouch until they are fenced: the wait would remain between the fence and the switch's end.

**What is left.** A search during a switch still needs a round trip to the metadata's leader. On a host with several times more threads ready than cores, 30 of 3,927 searches failed through
the switched alias, and 9 of 4,221 through another. So the bug stays open. The fix has not been run on a quiet host.

**Tests.** `a_lookup_of_an_alias_that_has_just_changed_waits_for_no_disk` in the simulator. `test_searches_through_an_alias_succeed_while_it_is_switched` is still expected to fail on a busy host.
