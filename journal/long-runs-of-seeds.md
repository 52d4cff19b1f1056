# Long runs of seeds, after the rewrite

The aim was 20,000 fresh seeds with no failure, on one commit. **It is missed: five of about 9,000 failed, and two of those are open.** None lost a write.

A seed now takes 4 to 5 s of CPU, so 20,000 fill 32 cores for 45 minutes. While the search, the leases and linking were being replaced we ran only hundreds at a time.
That was the mistake: each of these bugs needs about 2,000, and each fix changes every later trace. Runs that were stopped are counted from their CPU time.

| Commit | First seed | Seeds, about | Failures |
|---|---|---|---|
| 73e8fa9f | 4100000, 4200000 | 1,500 | 4200524: [an edge to a freed slot](slot-reuse.md#a-new-partition-linked-to-a-slot-that-was-being-freed), fixed |
| b296a65d | 4300000 | 700 | 4300421: [an exact search missed a vector](bug-W20-receding-last-result.md), fixed |
| 1ee3939b | 4400000 | 4,500 | 4404106: [a repair never began](bug-starved-repair.md), fixed |
| e97e8a9e | 4500000 | 2,200 | 4501303, the simulator's own fault, and 4501987, which is [bug 217](bug-217-prepared-cells.md) |

**4501303.** Server 0 of three has broken links from 50.6 s, and is dead by 53.6 s. Server 2's disk is slow until 54.7 s. Server 2 then installs snapshots of four partitions, and server 1 leads each straight afterwards.
For partition 6 it installs none, and nobody leads it by 64.7 s. Start with why that snapshot does not arrive.

**4501987.** An exact, filtered search visits two of six servers, and ends after 6 ms of its 130 as `Unreachable`, with no partition named. In `sifting.rs` and `result_set.rs`, that is what a holder says of a cell
that its layout does not have. So we guess at a holder that is a generation behind. This was not checked.

## 4501303 was the simulator's fault

An independent review traced it. A job's duration was drawn as it began: 12.5 s, on a slow disk that recovered 67 ms later. Jobs now get a second, ordinary duration when their disk recovers.
No check changed. On 54b9b63d the seed fails, and passes with this rule applied from second 54 only, which keeps the trace up to the failure.
`jobs_that_began_on_a_slow_disk_end_soon_after_it_recovers` tests the rule.

## With the restored checks

Of the 3,000 seeds from 30000000 at de72e65f, 17 failed. We replayed each, and some from other runs. None lost a write or gave a wrong answer.

| Seeds | Cause | Whose | Now |
|---|---|---|---|
| 30000297, 30000881, 30000942; by their messages also 30002351 and 30002527 | Three servers of four wait for the dead one | The product's | [627](bug-627-power-cut-beside-an-absent-notary.md). Such seeds still fail. |
| 30001449 | A running server is taken for a stand-in | The product's | [628](bug-628-once-unmounted-witness.md). It still fails. |
| 30001699 | Of three servers, one's connection was reset, so it was dropped as a notary. The other notary died before it was taken back. | The product's | [606](bug-606-five-waits.md), with an expected failure. It still fails. |
| 20010104, 30000611; 30001349, 30001586 and 30002564 pass by the same change | A queued write had too short a deadline | The simulator's | See below |
| 30000097, 30000578 | A dead server's messages arrived up to 3 s late, and its 11 s of silence were counted from its death | The simulator's | They count from its last message |
| 30002877 | A power cut came 11.07 s after a death, and 6 ms after the dead server was dropped | The simulator's | The 11 s allow for a clock that is 4% slow |
| 30000047 | Grace began when `status` counted two replicas, though a voter that had just restarted was still waiting | The simulator's | Only voters that take part count |
| 30001601 | A leader with no lease had reused a slot, and sent an edge to it. Three replicas with leases were one entry behind, and passed for all. | The simulator's | A partition is inspected only while its furthest replica has a lease |
| 30001993, 30003083 | A write with 400 ms was refused, or ended unknown | **Not settled** | [630](bug-630-writes-stall-after-grace.md) |

**20010104.** A write waited 240 ms behind another of its id. Its partition then changed leaders, and by our reading the write, which had been coalesced, had to be made again. A later write of the id was saved 20 ms after this one's 900 ms ran out.
No promise limits a write to that. [The check was replaced](restored-simulator-checks.md#a-second-reading).

**Not settled.** In 30001993, writes stalled for 0.3 s while cells were changing and a leader was being replaced, 4 s after the last fault. Servers' penalties for that fault seem to have ended at different times, so that the last ones looked slow.
In 30003083, under `dot` and beside a paused server, writes stalled for over 0.4 s after a change of leader. That fits [the wait for leases on summaries](bug-219-what-nothing-leads-to.md). Neither cause was confirmed, and neither has a directed test.

## At ef03d063

Of 1,200 fresh seeds, at about 15 s of CPU each, four failed. None lost a write.

| Seed | What the checker said |
|---|---|
| 50001447 | A partition never recovers. |
| 50000351 | An edge points at a free slot (bug 637). |
| 50000699, 50001202 | A search is partial by its deadline of 70 ms. |

## At 949c0c3d

Of 1,093 fresh seeds from 70000000, ten failed. None lost a write or gave a wrong answer. That is about twice the share of the runs above, and the difference was not traced.
The build had the [first form of the fix for 660](bug-660-create-answers-with-an-old-id.md), which could delay servers that started together.

| Seeds | What the checker said | Now |
|---|---|---|
| 70000457 | The metadata has no majority. | Fixed: [661](bug-661-two-voters-while-a-move-is-put-off.md). |
| 70000253, 70000557; by its message also 70000763 | A lookup is refused. | It was sent within the grace period, to a server whose syncs had been failing, and which retries its disk once a second. The promises allow that, so the checker was wrong. It now excuses a refusal within the grace period by a server that has no data directory open, and nothing else. Seed 21 later failed in the same way. |
| 70000632 | Three servers wait for a running one, which had twice started on a bare mount point. | Open: [628](bug-628-once-unmounted-witness.md#at-default-settings). |
| 70000366, 70000489, 70000861 | A write or a get misses a short deadline after the grace period. | Three causes of [630](bug-630-writes-stall-after-grace.md#traced). That of 70000861 is fixed. |
| 70000544 | A search is partial. | It had [slow disks](#searches-on-slow-disks). |
| 70000841 | A partition stays down while two servers of four are. | Fixed: [840](bug-840-a-start-behind-checkpoints.md). |

Those six were traced on a build of 949c0c3d. At dc664875 all six pass with no fix, since their traces have shifted.

## At dc664875

Ten of 2,673 fresh seeds failed, from 80000000, 81000000 and 82000000. The 824 from 81000000 were only those that rank by `dot`. None lost a write or gave a wrong answer.

| Seeds | Cause | Now |
|---|---|---|
| 82000987; by their logs also 82000417 and 82001135 | A restarted server saves its backlogs behind other checkpoints. | Fixed: [840](bug-840-a-start-behind-checkpoints.md). |
| 81001224, 81001274, 82000634 | Under `require_witness`, a paused server waits for the dead one, as [documented](bug-627-power-cut-beside-an-absent-notary.md). | The check was wrong. It excused that wait only if it had begun before `status` first looked well. It now applies the same conditions afterwards, and each late server must itself be waiting for the dead one alone. |
| 80000206, 81007849 | A write is late as a leadership is handed back. | Open: [630](bug-630-writes-stall-after-grace.md#traced). |
| 81001326 | A power cut just after a start on a bare mount point. | Open: [628](bug-628-once-unmounted-witness.md#at-default-settings). |
| 82000495 | A search is partial. | It had [slow disks](#searches-on-slow-disks). |

With those changes, all 526 seeds from 83000000 passed at 50a334cc.

A profile of three seeds was flat: allocating and copying had 6% each, and no other function had 3%. So seeds were not made cheaper.

## At 2d7b3099

**Five of the 3,215 seeds from 90000000 failed,** so the aim of 10,000 with no failure is missed. None lost a write or gave a wrong answer. The build was optimised, without debug assertions.

| Seed | What happened |
|---|---|
| 90000121 | A power cut came 1.3 s after a start on a bare mount point, and the others wait: [628](bug-628-once-unmounted-witness.md#at-default-settings). |
| 90000760, 90002321 | A search is partial, on [slow disks](#searches-on-slow-disks). |
| 90000835 | **Bug 841, open.** A restarted server was not ready after 10 s. Eight snapshots in a row failed, each for a blob that no peer had. Its peers took up to three checkpoints a second, so each offer was probably replaced before its blobs were pinned. That was not confirmed. |
| 90001097 | Under `dot`, a batch missed its 400 ms, 2.9 s after noise had ended. Two servers were still taken for slow, and replicas were moving. It is of [630](bug-630-writes-stall-after-grace.md)'s kind, and was traced no further. |

## Searches on slow disks

Four of the failures above are searches that were partial for their deadline, in runs whose disks take 16 ms. Three had made four hand-offs, with 54 or 70 ms, while replicas were moving. Each visit may read records.
The fourth read 34 records on one server, with 210 ms. An ordinary search's deadline in the simulator grows with the network's delay and not with the disk's. Where the time went was not measured, so the check stands, and such seeds fail.

## At 41af9798

**All 400 seeds from 91000000 passed,** about a third of them with a server that is [short of CPU](fitness.md) among their faults. So did 90000760, 90000835, 90001097 and 90002321, but that proves little, since any change of a message shifts what a seed does.
The causes of the middle two are fixed, as [841](bug-841-snapshots-that-keep-failing.md) and [5201](bug-5201-a-late-request-for-a-summary.md). Nothing was done about the others, which an independent tester has traced:
90000760 waits for slow reads, and in 90002321 a trial's search, which is never hedged, is handed to a dead server.

Two of the seeds that CI runs failed on the way there, and then shifted. Neither cause is fixed.

| Seed | What happened |
|---|---|
| 16, before it was merged | Of four servers, one ran on a bare mount point while a second crashed and a third was paused. The second then waited for the first: [628](bug-628-once-unmounted-witness.md#at-default-settings). |
| 103, at 3bb22d89 | Under `dot`, at 8 ms a hop, beside a dead server, just after a new plan of cells, a change of payload took 861 ms of its 830. No leader changed meanwhile. It is of [630](bug-630-writes-stall-after-grace.md)'s kind. It may have waited for a lease on a summary, or behind a reassignment. Neither was confirmed. |
