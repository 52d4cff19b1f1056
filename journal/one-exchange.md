# One exchange in each beat

**Problem.** On twenty servers of one core, writes took about 220 µs for each search, and on ten about 150. Applying them on read replicas was blamed for the difference.
**Writes now take about 30% less on twenty, and 20% less on ten. That hardly moves the ratio of the two, and gains little on larger servers.**

**Method.** Ten and twenty real servers of one search thread held 2M `f16` vectors, on 16 cores of an EPYC without AVX-512 whose other cores were full, without link-time optimisation.
They took the skewed writes of their rated loads (1,400 and 2,200 inserts a second), and 6,000 to 11,500 searches. Ten had a core each, and twenty shared all 16. Switches changed on the running cluster, about once a second.
Figures are for one server and one second. CPU is that of the control, log, lookup, linking and background threads. It varied by a tenth from window to window, and counts of packets by a few per cent. **No rated load was sought.**

## Where the time went
By `perf`, on twenty with a beat of 25 ms, before any sweep had begun:

| | ms a second |
|---|--:|
| Linking | 36 |
| Decoding, prefetching and applying entries | 33 |
| Sending and receiving, in the kernel | 33 |
| Envelopes, frames and their encoding | 19 |
| Raft and leases | 19 |
| Leaders, the gateway and their messages | 15 |
| Sleeping and waking | 14 |
| The log | 7 |
| The rest | 26 |

So applying on all twelve replicas is a sixth. About half is paid for each beat, whatever it holds. And a server with one thread kept the beat of 50 ms only below 500 writes a second: twenty see 1,000, and ten 630.

## Each change
CPU is against the beat of 50 ms in the same round: the median of ten rounds, with its quartiles. For twenty, the first row is from another run, of four rounds.

| Twenty | CPU | Packets | Turns | Wake-ups |
|---|---|--:|--:|--:|
| A beat of 25 ms, as they had | 1.30 | 1,999 | 532 | 795 |
| **A beat of 50 ms** | 1 | 1,385 | 382 | 701 |
| ... first steps, linking's messages and heartbeats wait for the *exchange* | 0.94 (0.89 to 0.99) | 1,186 | 383 | 699 |
| ... the control thread sleeps through empty turns | 0.97 (0.92 to 1.03) | 1,186 | 371 | 628 |
| ... read replicas answer once, and hold linking searches | 0.95 (0.90 to 1.03) | 1,106 | 371 | 623 |
| **... acks wait for the exchange, and answers for the beat** | 0.92 (0.82 to 1.01) | 998 | 333 | 588 |

| Ten | CPU | Packets | Turns | Wake-ups |
|---|---|--:|--:|--:|
| A beat of 25 ms | 1.20 (1.13 to 1.26) | 1,218 | 449 | 632 |
| **A beat of 50 ms** | 1 | 878 | 329 | 529 |
| ... everything waits for the exchange | 0.98 (0.90 to 1.00) | 661 | 301 | 576 |
| **... and the other changes** | 0.95 (0.91 to 1.03) | 650 | 277 | 473 |

These runs were before early acks ceased to be answered at once. Only the longer beat's gain of CPU is beyond doubt. For the others the counts are the evidence. In two quieter pairs of windows on ten, they together saved 9% and 22%.

- **The exchange** is one turn, a quarter of a beat before the entries. Requests leave then anyway, and by then most servers have something for most others. Overwrites and reassignments keep their old, quicker steps.
- **A read replica's ack** leaves with its report, so an entry costs it three packets and not four. No commit waits for it, and settling goes by reports alone, so to the leader this is a slow link and no rule of leases changes.
  It never puts off two acks in a row, nor one that a leader may need before it sends more.
- **Linking** chose its holders among voters, though a visit walked read replicas too. Twenty now make 1.33 visits for an insert, and made 1.50.
- **A sweep** opened the gate for its search and closed it again. It now comes first in its entry, and is searched before the gate closes. Ten servers of three threads closed their gates 144 times a second for 157, in one run on an overloaded host.

**The price** is paid only beside many searches. A write's p50 at the longest beat is 139 ms and was 109, and its p99 178 for 165. One-thread servers come from 64 and 96.
A client that waits for each reply gets one in three beats, not two. Lone inserts on twenty idle servers took 6.8 and 6.6 ms at the median, against 7.8 and 10.6 before.

## What failed

| Idea | Result |
|---|---|
| The exchange four turns before the beat | It overran, so steps came late and got entries of their own: 272 for 240. That took the whole gain. |
| Answering an early ack at once | Its packet took the waiting acks along, and those brought more answers. |
| A beat of 100 ms | 9% less CPU than with 50 in one run, for twice the latency and twice the bursts. In a model of one core's queue it carries fewer searches. |
| Linking waits, up to 50 ms, for a moment with no search queued ([patch](one-exchange-spreading.patch), against 718234cc) | The model promised 2% more load. A search's mean time on ten was 0.97 of what it was (0.85 to 1.08, in 34 pairs). |
| ... and entries settle in a fixed turn, to spread the beat's work (the same patch) | 1.02 (0.90 to 1.16), with 5% more CPU. |

**Turns of 6.25 ms in the longest beat would save another tenth:** ten took 0.85 (0.82 to 0.94), with 154 turns, 249 wake-ups and a quarter fewer closings of the gate. On a busy core the short turns smear, and each step takes several.
It was not kept, because gets and fetches pass through four or five turns in a row, and round trips between heartbeats are how servers find distant peers and full links. It needs a way to wake a server for those alone, such as a second connection.

## Not built
- **Read replicas that get only committed entries, and none of the directory's.** They would have to apply an entry before it is synced, or sync twice in a beat. By the profile that saves about 8 ms of 145, or 1% of a server.
- **Fewer standing replicas.** Each costs its server about 5 ms a second, which is 4.6 µs a search. By [the plans](price-of-distribution.md#fewer-hand-offs), two fewer add 0.1 hand-offs, or 10 to 20 µs. So the last two about pay for themselves.
- **No heartbeats between read replicas.** They are a fifth of the groups' heartbeats and about 1 ms a second, and a revival relies on them.
- **Slower mopping up while deletes go on.** By the count of closings it made most of this small collection's sweeps. But it also keeps the tombstones few, which searches pay for.

## What stands in the way
Take a server to be full at 860 ms a second. Writes took about 186 of those on twenty and 160 on ten, and now take about 135 and 125. What is left for searches on twenty, over that on ten, goes from 0.96 to 0.99.
So **writes that cost both sizes alike would add under 2% to the ratio.** The rest of the gap is in the searches themselves, which took 560 µs on twenty and 477 on ten with no writes.

Servers with four threads already had the longest beat, so at 100M only the smaller changes apply. There, linking is half of what writes cost, and it was not made cheaper.
What happens behind the gate is no shorter, but for sweeps. Over a quarter of it is the directory's commands and the survey of far groups, which change nothing that a walk reads. Moving them out needs entries that are applied in two parts.

No long hold was run. In these short ones sweeps added 9 ms a second once they began, whole surveys 3, and checkpoints up to 4.

## Two tests that depended on their traces
- `an_edge_to_an_empty_slot_is_found` planted edges that back-edges then evicted, the last after 24 s. The check beside elections took 25, and rightly found none. It now also plants one that no write comes near.
- `a_deleted_id_stays_out_if_its_survivor_missed_both_the_delete_and_the_next_insert` wiped two disks, and gave the order to revive only to one partition's servers. A second partition had the same two, and its survivor rightly waited.
  `trellis revive` tells every server. The test now tells every survivor that needs it.
