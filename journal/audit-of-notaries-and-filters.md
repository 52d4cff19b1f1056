# The audit of notaries, filters and the new write path

Since b151329 the rule for old disks, the write path, the router and the walk were replaced, and filters and erasure were added. The audit could
see neither of the last two, and never demanded service after servers had failed together.

## What was added
- **Filters.** The old payload clients knew only their own ids, which cannot judge a wide filter. A ledger now has every version of every point. A hit must be
  a version that its point can have had during the search, and a point that matched throughout must not be missing. Half of the searches ask for no payloads, because
  a server tests a payload that it reads, which would hide a wrong column. Every wrong hit below came from that half.
- **`rollback-among-few`.** Two replicas save writes while they reach a random few other servers. Those die, and one of the two is rolled back and meets only the rest.
- **`not-all-return` and `one-of-two-returns`.** `standing` also lost the 15 s that it had allowed for the witnesses.
- **Erasure.** It first finds a live point's bytes in the files, so that finding none later means something.

## Findings
24 runs on builds from 4dbdb40 up to the fixes recorded 705,712 requests amid 348 faults, with 127 rollbacks. None of 214,448 saved writes was lost. Three runs failed.

**Wrong filtered answers from a damaged disk.** Seed 20 at 7d19b17 had two hits that failed their filters, and two short replies that lacked a match, in 12,574 full replies.
The first guess was erasure, which only that run had. But all four came within 5 s of damage to a disk, and seed 33, with no other fault, had two more. A cursor noted
which block it held before reading it. After a failed read it parsed that block's rows from an earlier block, so columns got other points' values. 108c111 fixed it.

**A revival deleted an intact replica.** This came from the attempt on L17, and no fault of the audit stages it. Among six servers, a collection was created after the first had died, and four disks were then lost.
The sixth had the newest metadata and the last replica, but no vote on the metadata, and was down during `--revive`. The others went on in 3 s, and on its return it removed the replica.
Since ae4b74e a revival waits for every server. On a development build with that fix, it waited while the sixth was down, ran d7f54cc, or was frozen 4 to 32 ms after it began to listen, and all 400 writes were kept.

**Three dead servers of nine stop partitions that have two replicas.** With three of the metadata's voters dead, 12 of 28 such partitions refused writes at 4dbdb40, and two
servers saved nothing for 10 s, which is a breach of promise 9. 9712de3 chooses those voters as notaries last. The same seed then passed twice, but 5 and 8 partitions
still refused writes. In the second run a server had again chosen all three, just after other servers had restarted. So the check is too weak to show this every time. The cause and its fix are in
[notaries.md](notaries.md#choosing-notaries).

## The attempts on L17 and H18
Both used six real processes that began on d7f54cc. That is format 6, so the cases that were open only in older formats rest on the project's own tests.

- **L17.** A proxy swallowed the leader's appends, so that only its log had some creates. It died, the others created two collections, and four disks were lost. The new build
  migrated and revived the rest. With one abandoned create and with nine, every server had the two true collections and no other. A first try had cut the links too early, and left nothing in the log.
- **H18.** A drain began under the old build, and the drained server and its only heir died 0.7 s later. The rest were upgraded, and the heir returned on the old build. It never became
  ready or saved a write, and the drained server was not removed. With two new servers both dead ones were, and every partition then saved writes without each server in turn. The race with a leader that is behind was not staged.

## Replaced tests
Every changed test from 3b96171 to 8350802 was compared with its old form. No fault test's seed changed.

| Change | Judgement |
|---|---|
| Batched scores were compared within three sigmas, and not to the bit | Weaker. Restored in 0ac38a4. |
| A test of drift took another region | Weaker. Both regions since de04b12, the old one at the idle tolerance. |
| `a_vertex_is_linked_again_if_all_of_its_neighbours_were_deleted_during_its_search` runs real walks | **Still weaker.** Its two vertices may find each other, and need no second linking. |
| Three of six servers restart alone only with `--without-witness` | Weaker, as promise 8 allows and promise 9 does not say |
| Other tests of witnesses keep more servers alive | Weaker only where promise 8 now allows a wait |
| The visited set may miss 0.2% of the vertices that edges lead to | Inherent in a Bloom filter. Scans are still tested to be exact. |
| Two simulated revivals have another set-up | As strict: the seeds and assertions are the same, and the survivor misses writes again. |
| Since 3c39e6d, Miri skips two tests under AVX-512, whose instructions it lacks | Narrower. Only the sanitizer checks those kernels. |

## The runs at 83a962b
None had a breach, and seeds 19, 20 and 33 are those that had failed, with the same flags. Each was
`local -rows 10000 -rate 60 -calm 1s -hold 4s -k 1 -k 100` and then one of these. `OLD` is d7f54cc.

    -seed 11 -rate 20 -filters 4 -payloads 2 -for 100s -faults stutter,pausing,freeze,isolate,split,mute,deafen,slow,cut-link,kill-leaders,freeze-majority,rolling-restart,storm,kill-all,empty-disk,rollback-among-few
    -seed 12 -grow 60 -chase 3 -for 3m -own-disks -hold 2s -faults not-all-return,one-of-two-returns,rollback-among-few,rollback-among-few,rollback-among-few,rollback-among-few
    -seed 13 -servers 6 -rate 60 -threads 3 -chase 5 -census -grow 200 -for 2m -faults stutter,pausing,freeze,isolate,split,mute,deafen,slow,cut-link,kill-leaders,freeze-majority,rolling-restart,storm
    -seed 14 -for 3m -servers 6 -threads 2 -memory 768MiB -calm 4s -rows 50000 -rate 100 -grow 100 -chase 5 -bench-rows 1100k -bench-rate 5000 -faults stutter,pausing,freeze,isolate,split,mute,deafen,slow,cut-link,kill-leaders,freeze-majority,rolling-restart,storm,kill,kill-majority,kill-all,empty-disk,rollback
    -seed 15 -servers 6 -zones 3 -metric cosine -grow 100 -hold 2s -for 3m -faults not-all-return,one-of-two-returns,split-then-death,rollback-among-few,rollback-among-few,rollback-among-few,rollback-among-few,rollback-among-few
    -seed 16 -servers 7 -rate 30 -metric dot -threads 2 -grow 100 -long-vectors -filters 2 -for 2m -faults stutter,pausing,freeze,isolate,split,mute,deafen,slow,cut-link,kill-leaders,freeze-majority,rolling-restart,storm,rollback-among-few
    -seed 17 -servers 4 -own-disks -grow 60 -hold 2s -for 3m -faults not-all-return,one-of-two-returns,standing,restart-beside-hung,return-beside-dead,rollback-among-few,rollback-among-few,rollback-among-few
    -seed 19 -servers 9 -zones 3 -racks -metric cosine -once -for 4m -faults kill-each-zone,no-metadata,not-all-return,rollback-among-few,rollback-among-few
    -seed 20 -own-disks -grow 100 -filters 2 -serve --erase-within-s=30 -chase 3 -list 2 -for 3m -faults empty-witness,damaged-witness,old-disk-all-down,empty-in-turn,broken-rebuild,damage-live,power-cut-compacting,power-cut-all,full-disk,failed-disk,overlap
    -seed 22 -for 60s -rate 20 -servers 4 -memory 1GiB -calm 8s -data numbers,limits -faults kill,freeze
    -seed 23 -servers 4 -once -calm 3s -from OLD -faults upgrade,kill-all,not-all-return,rollback-among-few,empty-disk
    -seed 24 -servers 4 -once -calm 5s -serve --reassign-rate=0 -faults revive
    -seed 32 -once -serve --erase-within-s=30 -faults erasure
    -seed 33 -rate 10 -rows 2000 -filters 6 -hold 2s -calm 2s -for 150s -serve --erase-within-s=30 -faults damaged-witness,damage,damage-live
