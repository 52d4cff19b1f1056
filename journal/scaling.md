# Scaling: 100M vectors, 40 machines, 200 servers

**Problem.** Nothing above 10M had been run, and nothing had been timed on separate machines.
[docs/benchmarks.md](../docs/benchmarks.md#separate-machines) has the figures. This is what broke, and why they are as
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
A search costs more on more servers. These are the holds of the main job at each size's limit:

| Servers | 10 | 20 | 40 |
|---|---|---|---|
| Searches/s | 15,062 | 19,613 | 37,568 |
| Hand-offs | 0.38 | 0.66 | 1.12 |
| Vertices expanded | 141 | 150 | 153 |
| Reads, and the share of blocks that were cached | 12.4, 8% | 13.8, 5% | 14.8, 8% |
| Packets that servers send, for a search and its share of writes | 4.7 | 7.3 | 10.1 |
| Trellis's CPU for that | 1.17 ms | 1.64 ms | 1.77 ms |
| All the machines' CPU for that | 1.6 ms | 2.4 ms | 2.7 ms |
| Idle, on average | 29% | 28% | 28% |
| Stolen by the host: mean, worst machine | 10%, 32% | 14%, 43% | 8%, 39% |
| Busiest server over the mean: expansions, CPU | 1.20, 1.04 | 1.30, 1.08 | 1.30, 1.11 |

Every size gave out with as much idle, and the walk itself hardly grew. What grew is messages. Each hand-off is a packet
and its acknowledgement, and wiring hands off too. And with more peers, fewer of a turn's messages share a packet. On
these VMs a packet goes through a tunnel in user space, which is most of the difference between the two rows of CPU.

The step from 10 to 20 is the poor one, and not all of it is ours. The two ran on different machines, of which the 20
lost more to their hosts. With searches alone the same step was 1.65. One run of each cannot separate these causes.

So the thing to design for next is fewer packets. A server keeps a connection for batons from each thread to each peer,
which is so thinly used that every baton is acknowledged alone. One two-way connection for each pair of servers would
carry several batons, and the acknowledgements, in one packet. It has not been built.

## What was tried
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
[docs/benchmarks.md](../docs/benchmarks.md#200-servers) has the last.

The first two collapsed. At 500 searches a second the median was 183 ms, and at 3,000 nearly all failed, with 28 cores
busy. Over half of the CPU was in search threads, and much of that went on weighing long lists of partitions, which pointed to the
[recall watch](recall-watch.md). Its limit of ten trials a second is for each server, so on 200 only its other limit applied, one
search in five, and a thorough search goes wherever there is anything at all to gain. With trials spaced by how far the last one
went (8ada74b), 1,000 a second and their writes were served with one partial reply in 19,923. The first trial on every
server still comes at once, which cost the first ten seconds after a restart a p99 of 635 ms.

### Idle: a wrong guess
An idle server with a collection took 3.7% of a core. That was put down to every change of a lease or a lead being told
to all at once, and redrawing every view. So beyond 50 servers, strangers now hear of changes within 300 ms, together, and
views are redrawn once a tick (5d5097d). A server's leaders also make their rounds in one waking (56ad671).

**That did not make it smaller.** It is 3.2 to 4.2% on the host, 5.4% just after a restart, and 1.7% with no collection. An
idle cluster has no changes to tell, and a profile has no peak. The control thread is simply woken for each heartbeat, of
which about 200 a second come from the servers that share its twelve groups and 100 from the rest, and with 200 processes on
one machine its caches are cold each time. Neither number grows with the cluster. The gathering is kept because it bounds
what a storm of changes costs, but no run shows that.

What does grow is reclaiming: each partition's round writes to every other, so mail grows with the square of the partitions.
