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

**Seed 20010104 is unresolved.** With the restored checks, a write was unknown after 900 ms, amid two hand-overs of leadership. Nothing was lost.
