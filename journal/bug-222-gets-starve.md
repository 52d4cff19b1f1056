# Bug 222: gets of a busy point could time out

**Found** in earlier testing, and listed with no script.

**Cause.** A get asks the directory, and then fetches the revision that it named. If the next write got there first, the get began again, without bound.

**Fix.** A get takes effect when the directory answers, so the replaced record is a right answer. It is still in the replica's tail, and is now sought among the last 4,096 there.
The get is repeated only if it was on disk, or a checkpoint has just taken it.

**Rejected.** The directory could fetch the record while it holds the id's queue. That needs a new message, and a search could not wait for it.

**Cost.** That scan, in place of a retry. No format changes.

**Test.** `a_distant_gateway_reads_a_point_that_is_written_without_pause_at_the_first_try`, which timed out first. On real processes with no delay, no get failed before or after.
