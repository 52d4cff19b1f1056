# Scaling: 100M vectors, 40 machines, 200 servers

**Problem.** Nothing above 10M had been run, and nothing had been timed on separate machines.
[runs-to-d7f54cc.md](runs-to-d7f54cc.md#separate-machines) has the figures. This is what broke, and why they are as
they are.

## 100M
The first import worked, in 1,178 s on 20 VMs. Faster planning ([router.md](router.md)) and linking
([bulk-build.md](bulk-build.md)) brought that to 746 s. On 40 it is still 634 s, because 160 s of planning use one
server, and linking waits for the slowest machine. The load generator needed more work than the servers did
([load-generator.md](load-generator.md)). It also waited for an empty backlog before each trial, which the trickle from
a sweep of large partitions denied it for two minutes at a time (631a3f2).

With 30M vectors a server, the ssd profile held the index but refused upserts, since those stopped at nine tenths of the
budget. And on 40 servers the cache's share of blocks fell from 16% to nothing over half an hour of
writes, after which servers went up to 96 MiB over their budget. [memory.md](memory.md) has the causes of both.

## Why twice the servers are not twice as fast
A search costs more on more servers. These are the holds of the main job that were met at each size's limit, one each at 8c95db7 and three at 5df2ddb:

| | 8c95db7: 10 | 20 | 40 | 5df2ddb: 10 | 20 |
|---|---|---|---|---|---|
| Searches/s | 15,062 | 19,613 | 37,568 | 17,239 to 20,848 | 33,480 to 36,498 |
| Hand-offs | 0.38 | 0.66 | 1.12 | 0.33 | 0.56 |
| Vertices expanded | 141 | 150 | 153 | 113 | 126 |
| Reads | 12.4 | 13.8 | 14.8 | 13.0 | 13.8 |
| Packets that servers send, for a search and its share of writes | 4.7 | 7.3 | 10.1 | 3.1 to 3.4 | 4.1 to 4.3 |
| Trellis's CPU for that, ms | 1.17 | 1.64 | 1.77 | 0.93 to 1.05 | 0.98 to 1.08 |
| All the machines' CPU for that, ms | 1.6 | 2.4 | 2.7 | 1.3 to 1.5 | 1.5 to 1.6 |
| Idle, on average | 29% | 28% | 28% | 27% | 27% |
| Stolen by the host, on average | 10% | 14% | 8% | 6% | 6% |

At 8c95db7 the walk itself hardly grew. What grew was messages: each hand-off was a packet and its acknowledgement, and with more peers, fewer of a
turn's messages shared a packet. On these VMs a packet goes through a tunnel in user space, which is most of the difference between the two rows of CPU.
[packets.md](packets.md) says what was done. The step from 10 to 20 now adds one packet, where it added 2.6.

**Not all of the gain from 1.30 to about 1.7 is ours.** The first 20 machines lost more to their hosts than the first 10, and the sizes ran one after
another. On the later 20 machines, alternately at 24,000 searches a second, the code from before these changes took 1,302 and 1,255 µs a search, and
bea5c7b took 1,185 and 1,174, which includes a faster walk. The older had the better p99 there, 70 and 50 ms against 83 and 92, but its generator also ran less late, by 5 to 10 ms.

What still grows is the search itself: a quarter of a hand-off, a tenth more steps and most of a read. And every size gives out with a quarter of its CPU idle.
Our reading is that the limit is then set by whichever machine is most starved at that moment, and that 20 have a worse worst than 10.

**Growing is not enough without cutting again.** The 20 grown to 40, with their 80 partitions as they were, made 1.4 hand-offs and 156 steps, and carried
42,000 a second but not 50,000. An import on 40 had made 1.1 hand-offs. See [rebalancing.md](rebalancing.md).

## What was tried at 8c95db7
- **Acknowledging two messages at a time** (680ffe8). Half of all packets were bare acknowledgements: 0.94 for each
  message. On the control connections that is now 0.49. Its effect on throughput was lost in the noise.
- **Longer turns, and holding messages back** for 2.5 to 10 ms, at 16,000 searches/s on 20 servers. With turns of 5 ms a
  search took 1,631 µs instead of 1,799, and writes were slower. But the hosts took 4 to 32% of the CPU from one
  run to the next, and failures ranged from 0.4 to 28% with them. Nothing could be concluded, so nothing was kept.

## A wrong guess
Ten and twenty servers both stopped at 7,100 packets a second each, which looked like the tunnel's ceiling. Forty then
sent 9,500.

## 200 servers
On one VM of 8 cores, with one thread and 256 MiB each. Four things grew with the square of the cluster.

| | Before | After |
|---|---|---|
| Heartbeats between servers that share no group went twice a second. Now a server sends about 100 a second in all (86c4e12). | 2.4 to 3.2% of a core, 105 KB/s | 1.2 to 1.3%, 28 KB/s |
| Placing replicas looked at every server for every share, in a million swaps (58aee91, 8d764d5). | 267 s with the first fix alone | 45 s |
| Every server fetched every version of the metadata. Now it skips some (0e4ca4f). | the import timed out | it still did |
| One slow change of the metadata ended an import. Now it is tried again (c28031d). | | it finishes |

The second row is partly the first, since both competed for the same cores. The price of the first is that beyond 60
servers, one that shares no group with a dead server is slower to learn of it: in about 4.5 s among 200.

### Serving
These three runs had 2M vectors on the host, in a RAM disk, with builds running beside them at a low priority.
[runs-to-d7f54cc.md](runs-to-d7f54cc.md#200-servers) has the last.

The first two collapsed. At 500 searches a second the median was 183 ms, and at 3,000 nearly all failed, with 28 cores
busy. Over half of the CPU was in search threads, and much of that went on weighing long lists of partitions, which pointed to the
[recall monitor](recall-monitor.md). Its limit of ten shadow searches a second is for each server, so on 200 only its other limit applied, one
search in five, and a thorough search goes wherever there is anything at all to gain. With shadow searches spaced by how far the last one
went (8ada74b), 1,000 a second and their writes were served with one partial reply in 19,923. The first shadow search on every
server still comes at once, which cost the first ten seconds after a restart a p99 of 635 ms.

### Idle: a wrong guess
An idle server with a collection took 3.7% of a core. That was put down to every change of a lease or a leadership being told
to all at once, and redrawing every view. So beyond 50 servers, strangers now hear of changes within 300 ms, together, and
views are redrawn once a tick (5d5097d). A server's leaders also make their rounds in one waking (56ad671).

**That did not make it smaller.** It is 3.2 to 4.2% on the host, 5.4% just after a restart, and 1.7% with no collection. An
idle cluster has no changes to tell, and a profile has no peak. The control thread is simply woken for each heartbeat, of
which about 200 a second come from the servers that share its twelve groups and 100 from the rest, and with 200 processes on
one machine its caches are cold each time. Neither number grows with the cluster. The gathering is kept because it bounds
what a storm of changes costs, but no run shows that.

What does grow is reclaiming: each partition's round writes to every other, so outbox traffic grows with the square of the partitions.

### In format 7 both aims are missed
On an idle VM of 32 Zen 5 cores, 200 servers with 2M vectors idled at **7.6%** of a core each, where the aim is 3. Every server sent its usage to every other
each second, and went through all 800 partitions several times a tick. Beyond 50 servers a report now goes to 25 peers in turn, and those passes are made twice a second.
That gave **6.1%** on the same data, one run each, and 304 wakings of the control thread a second in place of 430.

What is left is flat: a turn costs 185 µs with cold caches, a quarter of it in sockets. So only fewer turns can halve it. An idle server could sleep 10 ms between them,
but that would add 20 ms to round trips by which peers are judged slow at 30. It was not built.

Nor did they serve: at 1,000 searches a second with writes, 77% failed, and at 500 with a deadline of 250 ms, 55%. The cause was not found there. On 16 cores of a busy host,
80 servers with 600,000 vectors served 500 a second with no failure, but a search made 4.8 hand-offs and took 7.9 ms of the search threads, with no peak in the profile but
waking up. Our guess is that each hand-off's round of lease probes wakes twenty sleeping processes.
