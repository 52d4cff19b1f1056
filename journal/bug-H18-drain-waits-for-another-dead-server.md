# H18: the drain of a dead server waited for another dead one

**How it showed.** A zone's two servers died, and two new ones were added. `trellis drain` of the first printed "0 replicas left", and then waited until the
second was drained too, or had been rebuilt after `rebuild_after_s`. No data was lost.

**Cause.** A server was removed only when every voter of every group said that it had its vote. A dead one says nothing.

**Why it cannot simply be overlooked.** It may have died while it was taking over the drained server's replica. The drained server is then still a
voter of that group, and its disk may yet be needed.

**Fix** (`node/src/member/known_voters.rs`, `cluster/src/moves.rs`). Each server remembers which groups it has seen with the voters of their placements, until it
learns that a placement has changed. Such a group has no other voter, so the removal needs only its leader, and the word of the voters that are up.

The metadata's leader cannot have seen that, if it started after the other server died, or a partition moved to that server in its last second. But each
partition's leader has its group's membership. So during a drain it reports the group, with its version of the metadata, and the report counts only at that version.

**What a review broke.** A server was cut off while a partition's placement changed and changed back. It then led the partition, and reported what it had seen before.
A dead server that had got a vote meanwhile was removed. So a server that misses a version of the metadata now forgets all that it has seen, and looks again.
`a_dead_server_is_not_removed_on_the_word_of_a_leader_that_missed_its_getting_a_vote` fails without that.

The metadata's leader was excepted, since it often saves several versions as one. But one slow save could hold both a change and its undoing, whether it led
all along or was elected meanwhile. So it now looks at the placements of each version that it skips, and forgets all if its log has not passed through one of them.
`a_dead_server_is_not_removed_by_a_leader_that_saved_its_vote_and_the_undoing_at_once` fails in both cases without that.

A partition's leader that is slow to save the undoing can also make the change afterwards, when the others have seen the group as placed. So all is forgotten when
a draining server is first found to be down, and a report tells of the membership as it is at that moment.
`a_dead_server_is_not_removed_after_a_leader_that_was_behind_gave_it_a_vote` fails without that.

**What was left.** Before format 6 there are no reports, and forgetting would bring the wait back for every such drain. So that last case stayed open there, until
[format 7](format-floor.md) became the oldest in which a server runs.

**Tests.** `a_dead_server_is_drained_while_another_of_its_zone_is_dead`, also with the metadata's leader among the dead, and
`a_dead_server_is_drained_beside_another_after_the_rest_have_restarted`, which fails without the reports.
`a_dead_server_is_not_removed_while_the_one_that_was_to_take_its_vote_is_down` fails if every dead voter is overlooked.

**Cost.** Each server keeps a list of voters for each partition, and looks through them once a second. The report is a message of format 6, which each server sends
once a second during a drain. A dead server's removal beside another waits for those reports, which can take two seconds.
Until that format is finalized, a leader that has not seen the voters itself, or has forgotten them, waits as before.
