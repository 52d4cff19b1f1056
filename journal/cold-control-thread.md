# What a long hold's writes cost, and the bad minutes

## The problem
In [half an hour at 100M](first-hold-at-100m.md#half-an-hour-at-e7a5fe8), a third of the minutes had a p99 over 15 ms. The control threads took 132 µs for each search, where all writes and upkeep may take 70.
We suspected the upkeep that only shows in long runs.

## The bad minutes were the machine's
The report lists the pauses that the benchmark's real-time probes saw. By minute, their sum has a correlation of 0.92 with the p99.

| Minutes | Paused core-ms in each | Job threads, user µs a search | p99, ms |
|---|---|---|---|
| 17 and 18 | 510 | 4 | 4.5, 4.9 |
| 14 and 15, when the control threads did most | 1,000 | 8 to 9 | 8.4, 8.6 |
| 0 to 3 | 6,700 to 14,800 | 5 to 7 | 20 to 26 |
| 27 and 28 | 27,000 to 30,000 | 6 to 8 | 33, 31 |

Only 4% of the slow searches were in bursts that began with work behind the gate. Those were 31 stalls in a write or a link, of up to 44 ms, and one each in a sweep and in Raft.

## The stalls behind the gate
One server with 8M vectors in ten partitions was sampled every millisecond, with call stacks: for four minutes at 1,500 inserts and 750 deletes a second, and for five at 7,500 inserts.
We looked for runs of samples in one function.

| Found | Longest | Change |
|---|---|---|
| The hash table of a directory's recent changes doubled, into new pages | 6 ms | It is a B-tree. |
| Slabs that changed while a checkpoint listed them were copied, used up the one spare huge page, and faulted in more | 9 ms | A heap keeps a 64th of its size faulted in ahead, up to 16 MiB. |
| That copying itself, at 7,500 inserts a second | 11 ms | None. [Listing without a snapshot](upkeep-stalls.md#not-built) could lose records. |

## The control thread waits for memory
From here on, figures are from ten servers with 2M `f16` vectors on a RAM disk, on 16 cores of a busy host, at 8,000 searches, 3,000 inserts and 1,500 deletes a second.
One build varies by 15% there. So where we could, **five servers had a change and five did not, in one run,** and then the halves were swapped. That repeats to about 1%.

The profile is as flat as [before](writes-under-load.md#where-the-time-goes). Most of the cost is fixed: the control threads took about 2.5 cores for these writes, and 5.8 for 24,000 inserts a second.
The lightest turn of a beat reads three sockets, and still takes about 170 µs.

| Change | Control threads | Kept |
|---|---|---|
| The program's code on huge pages | +3% | No. Servers on one host then no longer share it. |
| mimalloc's heap collapsed into huge pages, as a probe | -5% | |
| ... and glibc's too | -7% | As an arena of up to 96 MiB, for the serving threads' objects of up to 16 KiB. |
| That arena, with the four changes below | **-8%** | Yes |

The four were not timed apart. By the first profile, these were their shares:
- **2.6%:** a replica worked its lease out again for every message. It now does so at a heartbeat, a tick or a change of membership.
- **1.7%:** every poll compared all replicas' summaries.
- **1.5%:** entries and batches were copied as their buffers doubled.
- **Over 1%:** outboxes, inboxes and queues were found in B-trees. They are now found by position, but the first cache miss remains, and that was most of it.

The second profile had page faults under `VecDeque::push_back`. Replaying the log at a start had left Raft's queue of outputs megabytes long, and **a ring moves on through all of its memory however little it holds.**
That queue and the sockets' buffers now go back to their start when they are empty. With that the gain was 9%, in runs whose two builds could not hand searches off to each other.

## Other beats
A probe build changed these while it ran. The first column is from single runs of 3 s. The second is from one run at 22,000 searches a second, which was overload, with each setting for 1.5 s in turn.

| | Control threads | In overload | Closings of the gate in a beat | A write's p99, ms |
|---|---|---|---|---|
| 14 ms and eight turns, as before | | | about 4.3 | 56 to 62 |
| 18 ms | -11% | -11% | | 74 |
| 28 ms | -24% | | | 108 |
| Twelve turns | +17% | | | 51 |
| Seven turns | -4% | | | 67 |
| No late entries in the middle of a beat | -3% | -4% | | 65 to 68 |
| Linking begins in every third beat | +3% | | | 61 |
| Followers hear of every commit at once | none | +2% | 3.4 | 59 |
| ... and a leader waits a turn, to apply with them | none | -1% | 2.7 | 60 |

A longer beat is the only large gain, and at 100M a write has no time to give for it. In the last row, which is commit d632029d, the closings were longer, so searches waited no less, and it was removed.
Followers that ack to each other would merge the same two closings, so they were not built.

Linking visits now start in the last quarter of a beat, and not with it. A search's p99 was 8.9 ms against 9.4 to 10.2 in one trial, the same in a second, and 27 against 39 in overload. That is weak evidence, but it costs nothing.

## Writes alone
- **Five minutes** on the one server, at the 7,500 inserts a second that each of ten applies when they take 25,000. All 2.25M were saved, with a p99 of 168 ms. Nothing grew: 150 vectors were unlinked
  early on and 230 late. An insert took 302 µs in the first minute and 299 in the last.
- **25,000 a second on the ten** took about 520 µs each. After 66 s the collection had twice the vectors that it was imported with, and its cells were [split](growth.md). Each upsert earns one reassignment,
  which 16 cores had no room for. Writes then waited up to 5 s, and 5% of the run's were refused. Five minutes at 10M add only three quarters, but that was not run.
- Those two were before the last changes. After them, the ten took 25,000 a second for 10 s, at about 410 µs each and with a p99 of 707 ms.
  **A repeat of the five minutes fell behind,** on cores that other work had filled. Linking got 0.9 of the 1.35 cores that it needs, and 94% of the writes were refused or timed out, though about half were stored.
  No long page fault showed behind the gate, but that run is poor evidence.

## Wrong guesses
- That checkpoints or sweeps made the bad minutes.
- That the number of the gate's closings mattered.
- That the cold thing was the code. Few samples fall on a function's first instruction, and many on loads.
