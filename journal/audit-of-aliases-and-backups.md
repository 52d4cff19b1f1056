# The audit of aliases, backups and calls by filter

Since 83a962b, aliases, backups, calls by filter, Qdrant's API and imports from many senders were added, and the gate, lease probes, the write beat and the
search's effort were changed. Only their authors had tested them.

## What was added
- **One judge for scrolls, backups and exports.** The filters' ledger has every version of every point. A scroll is a list of the points during a span of time, and so is a restored backup.
- **A count of each backup.** A restore builds a graph, so few can be judged. But the 300 ids of `-census` always live, so `verify` must count 300 however they move.
- **Deletes by filter** name the stamps of six points, and also stamps that other points have lost. A stale column would delete those too.
- **Aliases.** Each target has ids of its own, so any reply names its collection. A write is looked for afterwards, which makes it a read of the alias too. Porcupine judges the register.
- **`no-metadata`** demands a saved write in every partition with two live replicas. It had asked for one through each server.

One build had two planted bugs. With no note of removals under watch, seed 41 had 28 breaches in a minute: 27 of 39 counts, but only 1 of 7 restores. With the fence ignored, seed 47 had 7.
Nothing was planted in calls by filter, Qdrant's API or imports. The judges of listings and counts have unit tests.

## Findings
Sixteen runs at 84af5d3 and sixteen at 435f49a found no lost write, wrong answer or wedge. Two at 84af5d3 failed, and both times the audit was wrong. In one it got 24,000 ids in a call that allows 10,000.

**`no-metadata` killed the wrong servers.** The stricter check failed at once on seed 19: 7 of 28 partitions saved nothing, so the fix of 30277bc seemed not to work. But the dead were 0, 2 and 4, and the voters 0, 1, 3, 4
and 6. The fault killed random triples until a create failed. These were three of server 3's five notaries, which stopped its partitions and the metadata too, as promise 8 allows.
The fault now reads the voters from the logs, and all nine outages since have passed.

The build before that fix, 14884cc, also passed three, and none of its committees then had three voters. So the audit has not shown what the fix gains. [The earlier finding](audit-of-notaries-and-filters.md#findings)
came from the same seed and also had 28 partitions, so it was probably this triple and not three voters. Its symptom remains.

**The audit cannot see a bad graph.** At 84af5d3 an import without AVX-512 made about one edge for each vertex, which a benchmark of 6 million vectors found by a recall of 0.72.
We hid AVX-512 from that build, by patching a copy's `xgetbv`, and expected a breach. On 100,000 vectors recall was 0.999 and `check` was clean. Presumably scans of cells find nearly everything
at that size. `-bench-rows` is large enough to need edges, but its recall is not judged.

**Unexplained.** With no fault, 3 of 1,380 requests through an alias failed or showed no target (seed 40). The audit does not keep their errors, and on that busy host a sixth of the ordinary searches were late, partial or errors.
At 84af5d3 none of 1,854 did.

## Changed tests
Every test that was changed from 14884cc to 435f49a was compared with its old form. No seed changed. Those not listed only follow a signature or a constant.

| Change | Judgement |
|---|---|
| A builder's death no longer fails an import | As strict. It demands the whole collection, and the old demand stands for the orchestrator and for one of three. |
| `match.text` and `values_count` have Qdrant's meaning | As strict. `substring` keeps the old case. A count through a list is now tested only against Qdrant's client. |
| `known_issue_a1_a_lossy_link_...` lost its margin of 10 points | It asks more of Trellis, and is still expected to fail. |
| `a_lossy_zone_holds_up_no_long_vector_...` counts from 0.66 s after grace | **Weaker than promise 8,** and than its draft, which failed on 1 of 921 items. The shortfall is listed under A1. |
| `assert_precise` allows three sigmas, where it had demanded the bits | Weaker: a bias of two sigmas, or a sigma of zero, passed. Since b9b5ab8 the bias, the error and the sigma are bounded. |
| `a_replica_that_differs_is_found` plants an empty slab, and not a tombstone | **Narrower.** A vertex that differs is now tested only at rest. |
| `the_burst_that_a_frozen_server_causes_...` has two servers, and not three | Slightly weaker: there are fewer to blame. It tests the benchmark's report, and no promise. |
| A test of the allocator was renamed. Those of `Scored::reached` and of lending cores went with their code. | Nothing is lost. |

## The runs at 435f49a
They recorded 311,904 requests amid 195 faults and 16 rollbacks, and did not judge time. Each was `local -rows 10000 -rate 60 -calm 1s -hold 4s -k 1 -k 100` and then one of these. Seeds 14 and 22 had no AVX-512. `OLD` is d7f54cc, and `JOLTS` is
`stutter,pausing,freeze,isolate,split,mute,deafen,slow,cut-link,kill-leaders,freeze-majority,rolling-restart,storm`.

    -seed 11 -rate 20 -filters 4 -all-calls -payloads 2 -for 100s -faults JOLTS,kill-all,empty-disk,rollback-among-few
    -seed 12 -grow 60 -chase 3 -for 2m -own-disks -hold 2s -faults not-all-return,one-of-two-returns,rollback-among-few,rollback-among-few,rollback-among-few,rollback-among-few
    -seed 13 -servers 6 -rate 60 -threads 3 -chase 5 -census -grow 200 -for 2m -faults JOLTS
    -seed 14 -for 2m -servers 6 -threads 2 -memory 768MiB -calm 4s -rows 50000 -rate 100 -grow 100 -chase 5 -bench-rows 1100k -bench-rate 5000 -faults JOLTS,kill,kill-majority,kill-all,empty-disk,rollback
    -seed 16 -servers 7 -rate 30 -metric dot -threads 2 -grow 100 -long-vectors -filters 2 -all-calls -for 2m -faults JOLTS,rollback-among-few
    -seed 19 -servers 9 -zones 3 -racks -metric cosine -aliases 1 -once -for 6m -faults kill-each-zone,no-metadata,no-metadata,no-metadata,not-all-return,rollback-among-few
    -seed 20 -own-disks -grow 100 -filters 2 -all-calls -backups 3 -serve --erase-within-s=30 -chase 3 -list 2 -for 150s -faults empty-witness,damaged-witness,old-disk-all-down,empty-in-turn,broken-rebuild,damage-live,power-cut-compacting,power-cut-all,full-disk,failed-disk,overlap
    -seed 22 -for 60s -rate 20 -servers 4 -memory 1GiB -calm 8s -data numbers,limits -faults kill,freeze
    -seed 23 -servers 4 -once -calm 3s -from OLD -faults upgrade,kill-all,not-all-return,rollback-among-few,empty-disk
    -seed 24 -servers 4 -once -calm 5s -serve --reassign-rate=0 -faults revive
    -seed 32 -once -serve --erase-within-s=30 -faults erasure
    -seed 40 -for 25s -rate 10 -rows 2000 -filters 3 -all-calls -backups 2 -aliases 1 -census -checks -senders 3 -faults none
    -seed 41 -for 2m -rate 10 -rows 2000 -filters 3 -all-calls -census -backups 6 -faults JOLTS,kill,kill-majority,kill-all,empty-disk,rollback
    -seed 42 -for 2m -rate 10 -rows 2000 -aliases 2 -hold 6s -faults JOLTS,kill-majority,kill-all,rollback-among-few
    -seed 43 -for 2m -rate 40 -senders 3 -checks -calm 3s -faults kill,kill,freeze,isolate,empty-disk,cut-link
    -seed 47 -for 100s -servers 6 -own-disks -rate 10 -rows 2000 -aliases 3 -hold 8s -faults hung-disk,hung-disk,deafen,cut-link,slow,stutter
