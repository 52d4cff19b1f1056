# What a search pays for being distributed

**Problem.** A search takes about 200 µs in one process and 500 on ten servers, and waits far longer than it walks. Four remedies were proposed: cheaper hand-offs, cheaper confirmation of leases, fewer hand-offs, and fewer packets.
Each was first bounded, by taking its cost away or by an oracle. **Only leases among twenty one-core servers left a large prize, and no safe way to take it was found.**
The switches and the designs that lost are in [price-of-distribution.patch](price-of-distribution.patch), against 94f333c2. Its `lab` example also needs copies of the planner's files.

## On real servers
A 32-core EPYC without AVX-512 that ran nothing else, a release build, 10M × 96 as f16, and skewed traffic with writes. That was before writes got their longer beat. Switches changed in shuffled order on one running cluster.
A figure is the median of four windows of 2.3 s, at about the highest rate at which such a window had a p99 under 16 ms. **These are not rated loads.** "Writes" are those to other servers' search threads.

| | µs a search | p50, ms | p99 of each window | Hand-offs | Writes | Probes |
|---|---|---|---|---|---|---|
| **Ten default servers, 30,790 a second** | 621 | 4.5 | 10, 10, 14, 61 | 0.51 | 1.68 | 0.43 |
| No probes (unsafe) | 600 | 3.5 | 9, 10, 11, 38 | 0.51 | 0.85 | 0 |
| A thread that only answers probes | 643 | 4.1 | 11, 11, 20, 69 | 0.50 | 1.39 | 0.48 |
| Rounds of 32 visits | 627 | 5.3 | 10, 11, 32, 84 | 0.53 | 1.35 | 0.25 |
| Five copies (`--reach 0.5`) | 605 | 3.7 | 7, 10, 12, 82 | 0.18 | 1.90 | 0.85 |
| **Ten of one core, 12,523 a second** | 624 | 4.3 | 11, 11, 12, 18 | 0.52 | 2.31 | 0.68 |
| No probes (unsafe) | 627 | 2.4 | 7, 9, 14, 42 | 0.51 | 0.93 | 0 |
| A thread that only answers probes | 667 | 4.3 | 14, 14, 15, 32 | 0.58 | 1.84 | 0.71 |
| **Twenty of one core, 19,774 a second** | 812 | 5.1 | 13, 15, 15, 17 | 0.56 | 4.51 | 1.74 |
| No probes (unsafe) | 717 | 2.1 | 7, 8, 9, 10 | 0.53 | 1.01 | 0 |
| A thread that only answers probes | 884 | 5.4 | 15, 17, 18, 37 | 0.57 | 3.03 | 1.80 |
| ... with rounds 5 ms apart | 821 | 5.8 | 14, 14, 16, 38 | 0.62 | 2.49 | 1.24 |
| Rounds 1.5 ms apart, not 3 | 845 | 4.4 | 12, 12, 15, 20 | 0.60 | 6.13 | 2.60 |
| Rounds 5 ms apart | 840 | 6.9 | 15, 24, 38, 46 | 0.61 | 3.44 | 1.12 |
| A later visit's messages leave at once | 826 | 5.2 | 11, 12, 17, 30 | 0.58 | 4.54 | 1.74 |
| Every job's do | 819 | 5.2 | 12, 15, 15, 27 | 0.61 | 4.94 | 1.87 |
| Short time slices for the driver | 806 | 5.0 | 12, 13, 13, 13 | 0.57 | 4.65 | 1.78 |

The hypervisor withheld cores during the first group, so its p99s mean little, and its drivers poll, which hides savings of CPU. Five more switches there showed no gain: the two ways of sending at once, rounds that a baton's arrival hastens, less weight for load, and a client that never lingers.
Short slices look better on twenty, but gave 9, 12, 18 and 21 ms on ten, so they were not kept.

With no writes and flat out, ten default servers answered 51,316 a second, or 58,867 with five copies. Ten of one core answered 21,970, and twenty 38,028.
So twenty carried **1.73 times ten flat out, and 1.58 times in these windows.** The ten ran alone on the host, which favours them. `scripts/scaling` was not run.

Twenty spend 188 µs more on a search than ten. Probes are 95 of that, and the control thread 74. A round there asks 4.9 peers, against 2.3, since a read replica needs two voters' answers.

## What was kept
- **Tracking ends after eight batons for each server** (`search/src/schedule/tracking.rs`). Any overdue baton used to turn holders' reports of hand-offs on for a second, and near its limit a cluster has one in every second.
  Reports fell from 0.10 a search to 0.03 on default servers, and to 0.04 on those of one core. That is 4% of the writes, and too little CPU to show.
- **A round reuses the last choice of peers.** In `perf` on ten one-core servers, the greedy cover's loop was 0.6% of the search thread, and is gone.

## A hand-off
On a busy EPYC with AVX-512, ten one-core servers with 4M vectors took 342 µs of their search threads at 12,000 a second, and 275 µs when they never handed off. So each of the 0.67 hand-offs costs about 100 µs there, later walk included.
Flat out, `perf` divides a search thread like this. No function outside the walk and the kernel's waking has over 1%, but for `memmove`.

| Walk and rerank | Kernel | Allocating, copying | Engine | Tokio | HTTP/2 | Driver | Encoding | Leases | Other |
|---|---|---|---|---|---|---|---|---|---|
| 54% | 17% | 7% | 6% | 4% | 3% | 2% | 2% | 2% | 4% |

A baton has about 300 candidates and 7 KB. There is one `recv` for each `send`, so no system call is wasted.

## Fewer hand-offs
In one process, with 5M vectors on ten servers, 5,000 queries and rung 1, a search makes 0.577 hand-offs. Of all searches 61% make none, and 15% make two or more.

| Idea | Result |
|---|---|
| A better first server | An oracle that tries all three replicas of the home makes 0.535, and a random one 0.636. Other decays of the client's shares give 0.573 to 0.585. |
| Go only if the next server alone has a gain of 1 | 0.544 at recall 0.9841, which a higher threshold gives too: 0.577, 0.486, 0.429 and 0.343 have 0.985, 0.982, 0.980 and 0.974. |
| A better guess at a hand-off's worth | 54% of hand-offs add a result. A Poisson regression on seven more features, fitted to the same 17,812 hand-offs, finds as many results with 8% fewer. Whether the last one was fruitful adds nothing. |

Plans were scored by how many of each query's true 100 neighbours its first server lacks, turned into hand-offs by a curve that fits the searches above. Each figure is the mean of three seeds, which differ by up to 0.05.

| Plan | Hand-offs | Peers probed |
|---|---|---|
| Ten servers, as now | 0.542 | 2.3 |
| Neighbourhoods from the sample's own 16 nearest points, not from centroids | 0.572 | 2.3 |
| Eight times the passes of regrouping | 0.540 | 2.3 |
| 80 partitions | 0.536 | 2.8 |
| Twenty servers with six standing replicas each, as now | 0.468 | 5.2 |
| ... and 2, 4 or 8 times the penalty for a peer | 0.492, 0.510, 0.541 | 4.8, 4.6, 4.4 |
| ... with four of them; with eight | 0.567; 0.379 | 4.5; 5.9 |
| ... with 20 partitions | 0.516 | 4.6 |

On twenty a peer costs 19 µs a search, or about 0.1 hand-offs. So none of these is clearly better than today's.

**Ten servers still get no standing replicas.** Two more copies take two thirds more memory and disk. They save 43 µs of the workers, but add 17 to the control thread and double the probes. A cluster that is seldom written to gains 15% from `--reach 0.5`.

## Not built
| Idea | Why not |
|---|---|
| A reply from the last holder straight to the client | The coordinator must still hear of it, or it starts a second baton. To spare that message, the client would have to hedge batons and collect each holder's confirmation. |
| A probe and a reading on every baton and result | On twenty those are a fifth of the writes, spread over 19 peers. Two servers would have to exchange a packet about every 0.5 ms for that to beat a round. |
| The baton's sender reads its clock for the next holder | That is safe, but the baton comes for partitions that the sender does not hold. |
| One voter confirms a read replica | The two may be paused together. If that voter first asks another, the wait doubles. |
| No confirmation for a later holder that adds no result | A paused one would lack a saved vector, and the reply would be called full. |
| Clients collect the readings from other servers' answers | It would serve only a client that keeps every server busy, and would make clients answerable for freshness. |
| A round leaves early for a search that is already old | Untried. Halving every wait took only 0.8 ms off the median p99, which about bounds it. |

## What stands in the way
A packet between search threads costs 20 to 27 µs, mostly in the kernel and the runtime, and holding packets back costs more latency than it saves CPU. Twenty one-core servers send 3.5 of them for each search just to read clocks.
What is left to try is a cheaper packet for probes, such as authenticated datagrams sent in one system call, and a relay that gathers all servers' readings once for each round.
