# Fewer probes, and what a hand-off costs

**Problem.** A busy server [confirms its leases](lease-rounds.md) every 3 ms, with one other voter of each of its twelve partitions. That took four or five peers, and so about three messages for each search on a server of one core.
Its replies also wait for the slowest of those peers.

**What cannot be dropped.** A write goes on without a paused server once the other two voters have given up on it. So one of those two must speak after the search arrived.
Any smaller set of witnesses may be paused along with it, and any larger condition for giving up on it would stop writes that have a majority.

**Decision.** The protocol and its model are unchanged. Placement now pays for each peer that a server must ask, so that a few peers are voters in all of its partitions (`import/src/plan/peers.rs`).
Planner and server choose those peers with one function, which also drops a choice that later ones make needless. In [the model](standing-replicas.md#plans-in-a-model) ten servers then ask 2.2 peers instead of 4.0, for a tenth more hand-offs.
Clusters of under nine servers, which were not measured, are placed as before. An existing collection keeps its placement until its replicas move.

## Measured
A quiet 32-core EPYC, 941209c8 without LTO, 3M stand-in vectors as f16, even traffic with writes. Two clusters of ten ran at once, with one core for each server. Each row is one run with holds of 6 s, so **the rated loads are noisy.**

| | Rated, the two clusters | Flat out | Hand-offs | At a rate of | µs a search | Of that, search thread in the kernel | Packets a search | p50, p99 |
|---|---|---|---|---|---|---|---|---|
| Placed for coverage | 8,452; 9,617 | 19,810; 21,691 | 0.80 | 9,030 | 834 | 132 | 9.1 | 4.8, 11.5 |
| **For few peers too** | 11,871; 10,224 | 21,687; 21,160 | 0.87 | 11,041 | 754 | 95 | 6.9 | 5.3, 16.1 |
| The first, with rounds 1.2 ms apart | | | | 9,030 | 893 | 166 | 11.4 | 4.0, 11.6 |
| The first, with rounds 6 ms apart | | | | 9,030 | 757 | 101 | 7.1 | 6.4, 13.0 |

The second row's rate is higher, which alone spreads the probes over more searches. So its 80 µs are not all due to the placement. Servers of three threads were not measured.
Rounds stay 3 ms apart: twice that saves 9% of the CPU, but adds 1.5 ms to every search.

## Not built
A profile of seven one-core servers at 4,500 searches a second, on a busy host, gave the search thread 670 µs a search. Sending took 95, receiving and polling 41, the runtime 39, and **all encoding, decoding and checksums 21.** The leases' own logic took 7.
So a message costs by its number and not by its size, and a hand-off still costs about 200 µs.

| Idea | Why not |
|---|---|
| A smaller baton | It could save at most 10 µs of a hand-off on one host. It may matter with packets of 1,500 bytes. |
| Readings on batons and results | A round of four searches has about three such messages, spread over nine peers, and a reading counts only if it was asked for after the last of those searches arrived. |
| Each pair of servers takes turns, so that every answer is also a probe | For the same longest wait it saves a quarter of the messages, but only if both ask each other, which makes the sets larger. |
| A middle holder reports its hand-off together with its confirmation | By count it saves under 1% of a search. Reports could then arrive out of order, and the wrong server be blamed for a delay. |
