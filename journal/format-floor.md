# Format 7: a floor, reached by one restart

## The problem
At d7f54cc a build could run in any of formats 3 to 6, beside any older build. That took 41 guards in 29 files, and each guard kept
a bug alive "until the upgrade is finalized": L17, H18, and clauses of L1, W6, W9 and W15. New messages were disguised as old ones
so that older builds would ignore them: `Relayed` meant three things, and a header's sequence number doubled as a question. Rolling to a
new baton and a new walk would have kept the old ones running too.

## How a cluster gets there
Only the last of these was built.

| Option | Why not |
|---|---|
| Roll from format 6 | Two walks and two batons, and a new set of "until finalized" cases. |
| Restart, and refuse clients until `Finalize(7)` commits | Finalizing needs every server and the metadata's majority. A damaged cluster would have to be revived by its old build, which is where L17 is. |
| Rewrite every file as the directory opens | It needs the old readers anyway, and also room, time and a protocol for crashes. Replicas name blobs by their hashes. |
| **Act as format 7 at once, and read old files where they lie** | Chosen. The old readers stay, and there is no roll-back. |

So the migration is one rename, of the marker `format-N`, which every build since 0ef3688 checks before it reads anything. The marker used to be
written anew, which a full disk refuses. The rename comes after the log has been read and the memory checked, so a start that is refused for
those leaves the marker as it was.

**The metadata's own version cannot be raised at opening.** Its log must replay as it did, and `Admit` and `Finalize` depend on that version. Voters
that raised it at different checkpoints would diverge. So servers go by the greater of it and 7. That alone leaves a hole: a lone server of format 3 would
admit others without drawing a history mark. So the first `Admit` or `Describe` of a build that cannot run below 7 raises the logged version.
No old log has such a command.

**Refusing older peers.** A header that older builds can decode, and that says "format 7", makes each of them exit. An operator who began the usual
rolling restart would then stop the whole cluster with the first server. Instead every message is tagged 7. Old servers report it and carry on as if
the sender were down, and the new one says what to do.

**L7 cannot be migrated away,** since a forged log and an honest one are [the same bytes](bug-L7-forged-log-batch.md). Such a log is refused
without `--trust-old-log`. The new marker remembers the answer.

## Golden files
An update could only add to the files, which would have frozen format 7 at its first commit. Allowing updates to drop samples would have lost
the old ones unnoticed. Now what released builds stored is in `tests/golden/released`, which no update writes to, and the rest is free.
A test fails if no code names a released file.

## Encoding twice
A value was encoded in version 3, and again if it had any newer field: most batons, and most batches between partitions. Raising the lowest tag for all types would
change the bytes of routers, which older clients decode and blobs are named by. So each type has `WRITTEN_FROM`. Messages, partition commands and sidecars
start at 7, and are encoded once. That was not timed by itself. A field of format 8 will bring the second pass back for the values that use it.

## What was tried on it
- Clusters of e9ff9b4, 1055a45, cc1b5db and d7f54cc (formats 3 to 6) were stopped in the middle of a change of cells: cleanly, and by shutting down
  their ext4 without a flush, under load. After such a cut the new build lost power nine times in its first second. Every id and vector was there, recall
  met 0.95, `trellis check` passed, and their exports restored. A real cut seldom hits the rename itself, so a scenario cuts a simulated disk after each of its first twelve changes.
- 500,000 vectors on three servers were ready 0.23 s after `cluster start`, against 0.22 s for d7f54cc's own restart (one migration, in tmpfs, on a busy host). The exports
  from before and after had equal ids and vectors.
- The simulator's upgrades now go from 7 to an imaginary 8, also with paused clocks. 61 such seeds passed. Its three planted bugs of upgrades were caught by
  3, 6 and 8 of eight seeds. Three new ones, in the marker, the trust and the refusal of peers, are caught by scenarios.

## What failed
- The first migration tests overwrote vectors until each of three servers had made a checkpoint. That took 325 s on a host with a load of over 100, and
  once the unoptimised e9ff9b4 refused the set-up's writes for coming too fast. A collection that begins empty has one partition, and so makes
  its checkpoints on the way to its first change of cells. With that, and with refused writes sent again, they take 25 s at a load of about 20.
- Each old build costs about six minutes of CPU. So the tests build two, and the export of 48edeca is a recorded file.
