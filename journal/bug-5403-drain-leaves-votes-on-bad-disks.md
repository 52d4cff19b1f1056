# Bug 5403: a drain left the metadata's majority on two bad disks

**Found by** an independent test of [the fixes for ailing servers](ailing-servers.md), with which it came.

**Symptom.** Of five servers, one had a hung disk and one a full disk. Draining a third took its vote, and the metadata then took no change until a disk was mended.

**Cause.** Only hung disks were counted against the majority that stays.

**Fix.** A sound server keeps its vote until most of the voters that stay can write: they have room, a working disk and their witnesses.
A first form held back the votes of full servers too, and `servers_whose_disks_are_full_are_replaced_one_by_one` failed.

**Cost.** That drain now waits for a disk to be mended, but the metadata goes on.

**Test.** `a_drained_server_keeps_its_vote_while_the_metadata_needs_its_disk`.
