# 627: three servers of four wait for the fourth after a power cut (open)

**Found by** the simulator, in five of 3,000 seeds.

**How it showed.** Of four servers, D was down or had a full disk. The power failed, and all but C returned. D took part, and A and B waited for C. The guarantees' table said that four serve after such a power cut.

**Cause.** A and B had logged D as absent. Since [109](bug-109-two-old-disks.md), each then needs two of its other notaries, or one that takes part. Each has only the other, which is waiting too.

**Why it is open.** No code was tried. The three disks are those of `two_old_disks_that_knew_a_notary_to_be_away_do_not_vouch_for_each_other`, where A and B have both gone back, and going on loses saved writes.
So ending this wait undoes that fix. Starting C ends it, and so does `--without-witness`.

**Tests.** `known_issue_627_*`, and beside it the same fault among five, six and nine servers, which serve. The simulator does not excuse the wait, so such seeds fail.

## Since the spare witness

Every cluster of up to five now waits after such a power cut, [by design](bug-109-two-old-disks.md#a-spare-witness-by-default). The id stays for what came with [120](bug-120-snapshot-with-memory.md): a long pause counts as a restart.
So pauses beside a server that has just died can start the same wait, which 5b5237a6 did not have. Telling a stopped process from a restored machine would take [evidence from the host](host-evidence.md).
