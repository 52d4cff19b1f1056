# 712: a server that waited for a witness erased nothing

**Found by** an independent test of the operator's tools. Three servers were killed after some deletes, and one was started. After twice `--erase-within-s` it still had all 100 deleted vectors.

**Cause.** There were three, which is why a first attempt, at the first alone, erased nothing.

| Cause | Fix |
|---|---|
| A pass began only once the server was admitted | It begins regardless |
| Until then no group asked for a checkpoint or wrote its entries again, so the log's old files stayed | Both are done during the wait. The log's position stays frozen, so an old disk is still found out. |
| The commit index was logged only with the next entry, so a restart could not apply the last deletes | An idle group logs it within two seconds |

Only entries that the server's own log shows to be committed are applied, as before, so no saved point can be erased.

**Cost.** One more record for each group when its writes pause. A snapshot of a volume from within those two seconds now counts as old.

**What no fix can do.** A lone server whose log ends in a delete cannot tell whether that was committed. If it was not, the point is still saved, and this may be its last copy.
Syncing the commit index before each reply would not close the gap, since a write does not wait for the third replica, which may lack the delete altogether.

**Left.** The point's code stays until its partition has a majority, because freeing a slot is a replicated step.

**Test.** `a_server_that_waits_for_a_witness_erases_and_keeps_the_other_points` failed before the fix. It allows three seconds before the kills, tries each server, and checks the other points afterwards.
`known_issue_712_*` kills the servers at the very moment of the reply, and so asks for the above.
On real servers, the finder's steps left 100 of 100 vectors before the fix, and none after it.
