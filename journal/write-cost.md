# What writes share, and what they wait for

**Problem.** Once a search is cheap, writes set the rated load. Two things were wrong at 5,000 inserts and 2,500 deletes a second.
A server with few searches made nearly two log entries and ten packets for each write, and its control thread was over half busy.
A server that was crowded with searches spaced its turns 4 to 5 ms apart ([packets.md](packets.md)), and a write's p99 was then over 100 ms.

**Method.** Ten servers with two search threads each ran on an otherwise idle 32-core EPYC, from a build without LTO. They held about a million f16
vectors in 40 partitions, on a RAM disk, so syncs are counted but cost almost nothing. The load was `trellis bench run --rate 200 --inserts 5000
--deletes 2500 --traffic skewed`, in batches of ten. A temporary patch counted, and switched the settings while the servers ran. So crowding was
forced, and not caused by searches. Counts and CPU are the means of three windows of a second, taken in turn. Each latency is from one run of 3 s.
**A write is an insert or a delete**, so multiply by 1.5 for an insert with its half a delete.

## Each step's gain

| | Entries | Turns | Packets | Syncs | Control thread, µs | p50, p99 in ms |
|---|---|---|---|---|---|---|
| Before, not crowded: turns 0.5 ms apart | 1.78 | 2.67 | 9.9 | 0.74 | 755, 766, 718 | 18, 31 |
| 1. The first message does not wait for settling | 1.81 | 2.67 | 9.6 | 0.74 | 690, 756, 772 | 22, 38 |
| 2. ... and entries 10 ms apart | 0.53 | 2.67 | 5.5 | 0.71 | 581, 632, 615 | 29, 47 |
| 3. ... and turns about 2 ms apart: **crowded, now** | 0.52 | 0.65 | 3.8 | 0.48 | 431, 462, 475 | 46, 66 |
| Before, crowded: turns about 4.6 ms apart | 0.74 | 0.29 | 2.4 | 0.29 | 385, 429, 465 | 84, 114 |
| As 3, with each server pinned to three cores | 0.52 | 0.65 | 3.8 | 0.48 | 444, 431, 431 | |

Beside that, the log's thread took 23 µs at first and 15 in step 3, and directory lookups 13 µs throughout. The search threads took 490 to 590 µs,
for linking with the old walk, the API and the 200 searches. The control thread's time includes pruning and back-edges.

**1. A write's first message leaves once its intent is on every disk.** A message waited for its entry to settle for two reasons: an old disk could
undo the entry, and a replica without it could still be answering searches. Settling takes an entry that every voter has synced to be safe from old
disks, with no witness, so the first reason is met by the same test. The second does not apply. No search reads an intent, and each step of the id's
previous write was acked, and so had settled, before this intent was proposed. If a voter lacks the entry, or any other kind of message is
held ahead of this one, it waits as before. Acks always wait.

This takes two turns out of every write. I expected it to save four messages too, but under load it saves **no CPU that can be measured**: probably most
entries also hold a `Deliver`, which must settle anyway. It took a lone write's p50 from 3.0 to 2.8 ms, and its packets from 50 to 46, heartbeats included.
With the old crowded spacing it took p50 and p99 from 84 and 114 ms to 78 and 109. With turns 0.5 ms apart, its one run was slower than the one without it,
in a period when all threads took a tenth more CPU. All of these are single runs.

**2. A server's leaders propose together** (since replaced by the [beat](beat.md)). An insert waits for about fifteen turns, but for only two entries, and a delete for three.
So waiting at the entries buys more batching for each millisecond of latency.

**3. Turns are spaced half as far.** Steps 2 and 3 cost about 7% more than the old crowded spacing, within the spread of the windows, and bring p99 well under 100 ms.
Crowding now sets in between 15% and 30% of the search threads' time, and not between 30% and 65%. That is from the budget, and not from a measurement: at 160 µs, 50,000 searches a second
take 27% of 30 threads, so the old range would never have begun. At such a load the saving is the first row less the fourth: **39% of the control thread, or 2.2 cores**.
The price is that a stream of writes beside a moderate load of searches takes 46 ms instead of about 20. Both spacings are waived after a lull, so a lone write pays nothing.

Pacing does not depend on the rate of writes alone, because that would slow a client that sends one batch after another to an idle cluster.

**A batch of the log is encoded once**, and not twice. Its gain was not measured alone. All encoding and decoding together are 5% afterwards.

**Pinning** saved about 7% of the control and search threads together, which three windows do not establish. It was not built.

## Where the time goes
`perf record` of the control threads in step 1, by symbol. Under `perf` they took 891 µs a write, and some of the waking is its own.

| | Share |
|---|---|
| Kernel: TCP and other system calls | 15% |
| Kernel: waking and switching threads | 13% |
| Graph and vector code: pruning, back-edges, codes | 15% |
| Gateway, outboxes, applying and polling | 10% |
| Raft and leases | 7% |
| Allocation | 7% |
| The node's and the server's loops | 6% |
| Encoding, decoding and checksums | 5% |
| Copying | 3% |
| Sweeps | 2% |
| Iterators and maps of the standard library, whose callers were not recorded | 17% |

No function of Trellis has more than 2.1%. That one is the allocator's, and nearly all of it is one load from the block that was freed last. So even that is out of the
cache, and I take the flat profile to mean that every step pays for cold memory. Polling every partition in each turn, which I had expected to matter,
is about 2% in the polling functions themselves, and was left alone.

## The roofline
These are estimates. Apart from linking, an insert must move its vector over six links and into six logs, which is about 2 µs of copying and checksums.
It applies three commands on three replicas each, at perhaps ten cache misses a command, and makes three codes. That is about 20 µs in all.

The rest is the price of latency. If every pair of ten servers exchanges a packet every 4.6 ms, there are 2.6 packets a write at this rate, and that spacing
already breaks the bound of 100 ms. The kernel takes about 15 µs for each. So the floor is near 60 µs a write, and only a shorter chain can lower it.
Crowded, the control thread takes 456, with its graph work. **The aim of 500 µs for a whole insert is missed.**

## What to build next
1. **Prune and plan back-edges on the search thread that found the neighbours,** while their codes are in its cache. The control thread then only splices.
   Profile the crowded setting with call stacks first, since packets no longer explain most of its cost.
2. **Do not replicate offers of back-edges.** Each offer to another partition is enqueued, delivered and acknowledged on three replicas each. One that is lost costs only an edge,
   and the orphan pass repairs the worst case. Send them from leader to leader, and log only the splice. Each would need its target's reclaim epoch, since the outbox's
   order now keeps it ahead of a `Condemn`.
3. **Give the directory one shard for each server**, and not one for each partition. Entries of intents would then be fuller and would never need settling, so step 1
   would save its four messages. Each partition would exchange batches and acks with ten shards instead of forty.
4. **Read the directory through the block cache.** A delete of an old id now waits a whole turn for another thread's read.
5. **Send an entry with the request to settle the one before,** as the only message of each beat. That halves the consensus packets, for one more beat of latency in each commit.

## At 10M, on an idle host
Ten warm servers on a 32-core EPYC, with real syncs. The builds took turns at `trellis bench run --rate 200 --inserts 5k --seconds 6`. Each figure is all servers' CPU, less that of the same searches with no writes, in µs an insert.

| | d7f54cc | 73e8fa9f |
|---|---|---|
| Inserts alone | 1,640, 1,770, 1,850 | 680, 940, 840 |
| With half a delete | 1,820, 1,920, 1,860 | 790, 1,040, 920 |
| Inserts alone, with nothing taken off | 2,160, 2,340, 2,470 | 790, 1,040, 1,040 |

The newer build's last two runs followed [appends that made every search dearer](loading.md). Six seconds leave out most checkpoints and sweeps.
