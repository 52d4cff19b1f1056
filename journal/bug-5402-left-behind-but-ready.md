# Bug 5402: a server that a generation had left behind stayed ready

**Found by** an independent test of [the fixes for ailing servers](ailing-servers.md), with which it came.

**Symptom.** A collection spread while a server with no replica had a hung or full disk. Its `/readyz` stayed 200, while its gets, counts and searches by id timed out.

**Cause.** Growth no longer waits for such a server, which cannot store the new router. Readiness looked only at its own replicas, and at collections that it had never opened.

**Fix.** An ailing server whose layout is not the metadata's is behind, as one whose replica has stopped is. That alone did not mend the hung disk, probably because that server does not learn of the new layout.
So a server with a hung disk is behind too. Either is unready only while others serve the collection.

**Left.** Calls that are sent to it all the same still fail.

**Test.** `test_a_server_that_a_generation_leaves_behind_is_unready_until_it_follows` failed without the fix.
