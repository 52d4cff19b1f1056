# Threads at the limit

**Problem.** The rated load came with a third of the machine idle and every driver 97% busy, and a search waited ten times as long as it walked. The guess was that other arrangements of threads and cores would give a third more.

**Method.** A throwaway build read switches from a file, and cores were assigned from outside. Ten servers, 10M × 96 as f16, no LTO, on a 32-core EPYC without AVX-512. Each figure is **one hold of 3 s** of the main job, with the hot region
moving every second, so gaps under 10% mean little. The switches and the designs that lost are in [threads-at-the-limit.patch](threads-at-the-limit.patch), against 8625bca6.

## The idle cores are not there to be had
These are of d1790f59 with [the throttle](bug-517-writes-crowd-searches-out.md), and searches pinned to rung 1.

| | Full replies a second | p99, ms | Idle | Search threads, µs a search |
|---|---|---|---|---|
| No writes, 768 in flight | 48,400 | 33 | 5% | 530 |
| No writes, open loop | 40,900 | 13.8 | 28% | 485 |
| With writes | 31,400 | 13.5 | 29% | 522 |
| With writes, offered 47,000, and half of the writes refused | 42,600 | the deadline | 10% | 518 |
| ... and none refused | 36,400 | the deadline | 11% | 548 |

With no writes, and so no gate, 72% of the cores give 85% of all that the host can answer. With writes it is about the same. A search gets dearer as more cores work, as it would if the 32 were 16 with two threads each.
So perfect scheduling could add about a fifth, and only less work for a search can add more.

## Cores and threads
At 31,400 a second. In some of these holds an early throttle refused up to 4% of the writes.

| Layout of a server | Threads | p99, ms | Search threads, µs | p99 at 35,800 |
|---|---|---|---|---|
| **Five overlapping cores, as it was** | 4 | 13.5 | 522 | 34 |
| No cores of its own | 4 | 47 | 571 | |
| Four overlapping cores | 3 | 14.1 | 519 | 26 |
| A core for each search thread; control and linking share the last | 3 | 13.4 to 17.8 | 523 to 537 | |
| A core for each search thread, and one for control and linking | 2 | 12.4 | 475 | overload |
| A core for the driver, and four overlapping others | 4 | 14.3 | 534 | overload |
| ... and three others | 3 | 11.4 | 476 | 21 |
| ... and two others | 3 | 11.5 | 472 | 12.3, but with 16% of writes refused |

A core for the driver looks a tenth better. But a driver that is tied to one core is at the mercy of whatever else is, such as a second local cluster. So we built a safe form, in which the others keep off the driver's core, and it may use theirs.
The run that was to confirm that met a host whose hypervisor withheld 3.6 cores on average: p99 swung from 7 to 117 ms at one rate. In its one calm stretch, at 14,900 a second, five overlapping cores, the tied form and the safe form gave 6.9, 6.7 and 7.4 ms.
**It was not kept,** for want of a gain. The tied form [was kept later](seats.md). Drivers wait only 4 to 8 µs a search for a core in any of these layouts.

## Other switches
With three pinned threads at 31,400, where no switch gave 13.4 to 17.8 ms and 523 to 537 µs:

| | p99, ms | Search threads, µs |
|---|---|---|
| The driver never walks | 50 | 689 |
| Turns of 150 µs, not 400 | 45 | 595 |
| Workers are woken at 250 µs of work, not 1,000 | 21 | 573 |
| No polling | 17.4 | 530 |
| Rounds of probes for 32 visits, not 12 | 17.2 | 538 |
| Workers do not yield | 15.5 | 537 |
| Clients linger for 2 ms and 48 searches | 17.8 | 548 |
| The gate waits 2 ms for a straggler, not 0.5 | 13.7 | 528 |

So keeping the driver free for its sockets is the worst of all. It fills the time with smaller packets, and a job costs more on a worker, whose caches are cold. The driver's 97% is work that it chooses, and no sign that it is the limit.

Only the spoilt run had these: one flush for each turn of jobs, turns at least 300 µs apart, turns that grow with the queue, and a generator whose connections' thread naps. The last saved 10 of the generator's 64 µs in the calm stretch, for 0.3 to 0.7 ms more at the median. None was kept.

## What was kept
- **The control thread waits for slow walks before it closes the gate.** Those are the later slices of long searches, and linking walks. It used to close first, so every quick walk stood still for up to 2.5 ms for one of them.
  Its gain is not established: two pairs of holds in the spoilt run gave 32 and 21 ms with it, and 46 and 67 without, and a third hold with it gave 104.
- **A refusal spends half a hedge,** so a client retries nothing while over a tenth of its searches are refused. Not timed by itself.

## Where the rest goes
Five servers on eight busy cores, 2M, rung 1, no writes, by `perf`:

| Search threads | Share | Generator | Share |
|---|---|---|---|
| Walk and rerank | 64% | HTTP/2, protobuf and sockets | 35% |
| Sockets for batons and probes | 8% | Routing | 19% |
| HTTP/2, gRPC and clients' sockets | 8% | The rest of the client's search | 15% |
| Engine, jobs and leases | about 12% | Making queries | 9% |
| Encoding and decoding messages | 3% | Sleeping and waking | 7% |

No function outside the walk has over 1%, apart from the kernel's sends. A search causes 3 TCP segments flat out, and 7 to 11 with writes below the limit. Fewer hand-offs and probes are the way to fewer.
Refusing a search before it is decoded was not built: all of a stream's decoding and starting is 2%.

## Faults and overload at ded8efdd
Six servers and the generator had 18 cores of an EPYC with AVX-512, whose other cores were busy. The build was a release, with 2M × 96 as f16 and skewed traffic. Each figure is one run of `scripts/outage`, in windows of 10 s.
`trellis bench rated` found 16,577 a second with holds of 10 s. That probably understates it, since the slow searches of its last hold came from a late generator. So the cases were also run at a load that the cluster cannot hold steadily.

| Case | At 13,200 a second: failed; p99, ms | At 22,400 a second |
|---|---|---|
| No fault | 0; 6.1 | 0.096%; 29.6 |
| A server is killed, and comes back | at most 0.001%; 7.0, 8.0 | at most 0.021%; 16.4, 26.7 |
| It is frozen, and wakes | 0; 8.1, 8.4 | 0.26%, 0.44%; 36.4, 37.4 |

Offered 33,100 a second, it answered 31,300 to 33,100 in full. Offered 56,000, it answered 26,700 to 29,400, so overload still costs about a sixth.
At 19,600 a second with ten times the usual writes, 4.0% of searches failed while 77% of the writes were refused.
