# 100M on 10, 20 and 40 machines, and a billion on 64

## The questions, written before any machine was borrowed
On one host, servers share a memory bus and a message costs no network. And no one host can store a billion vectors.

1. **At 100M, with default settings, do 20 machines carry 1.7 times the rated load of 10, and 40 more again?** The [last such run](separate-machines.md) had no standing read replicas, fewer probes or holds of 60 s.
   It needs 70 servers of 4 cores, since ten need 16 GiB each, and six generators.
2. **Are 1B vectors searched 50,000 times a second beside writes, at recall 0.95 and with under three hand-offs, while a machine is lost? Is `check` clean afterwards?** [At 2B](where-the-time-goes.md) it never finished.
   Disks of 24 GB need about 64 servers.

**The first answer is no: 1.65, and then 1.55. The second is yes, but only with a fixed `beam`.** Both took 816 core-hours. The machines were virtual, with an AMD EPYC without AVX-512, on hosts that had other tenants.
Their packets pass through a tunnel that uses the same cores. Data is the stand-in as f16, traffic is even, and no run gave a wrong answer.

## 100M
These are runs of 50b028d6, with seed 620110 and `--memory 14GiB`. Each size had its own machines and its own import, and the sizes took turns.

    trellis bench rated --deadline-ms 250 --p99-ms 150 --probe-seconds 4 --seconds 60 --samples 2000 --assistants ... --save-replies replies
    trellis bench run --concurrency 1600 --inserts 0 --deletes 0 --seconds 8 --deadline-ms 1000     # 80 for each server

**By the method's own bound we found no rated load.** That is 5 ms over the echo's p99. At only 3,000 searches a second, ten servers had a p99 of 39 ms and twenty of 45, where the echo had 19 to 24. At 9,000 they missed too.
So p99 was bounded at 150 ms, as in the last run, and every other condition stood.

| Servers | 10 | 20 | 40 |
|---|---|---|---|
| Copies of each partition | 3 | 5 | 9, then 8 |
| **Held for 60 s with writes** | 21,374; 19,658; 17,253 | 32,452; 32,442; 31,503 | 56,791; 50,220; 46,310 |
| ... over the size before, by the medians | | **1.65** | **1.55** |
| ... by round | | 1.52; 1.65; 1.83 | 1.75; 1.55; 1.47 |
| Recall | 0.982; 0.982; 0.981 | 0.982; 0.981; 0.981 | 0.980; 0.983; 0.984 |
| The sparsest tenth's | 0.962 to 0.965 | 0.963 to 0.970 | 0.963 to 0.970 |
| p50, ms | 10; 12; 11 | 16; 16; 15 | 24; 22; 22 |
| p99, ms | 39; 43; 51 | 91; 101; 60 | 123; 108; 93 |
| The echo's p99 before each round, at about that rate | 11; 12; 20 | 19; 34; 33 | 24; 29; 43 |
| Share over 50 ms, % | 0.4; 0.5; 1.1 | 4.8; 4.4; 2.1 | 12; 9; 8 |
| Hand-offs | 0.36 | 0.61 to 0.67 | 0.56 to 0.70 |
| Servers' µs a search | 878; 907; 971 | 1,071; 1,053; 1,098 | 1,184; 1,297; 1,358 |
| ... of that, search threads; control threads, in round 2 | 727; 100 | 821; 138 | 968; 212 |
| Written for an insert, KB | 6 to 10 | 11 to 13 | 17 to 20 |
| Searches alone, flat out | 37,422; 39,238; 40,181 | 57,802; 54,970; 55,772 | 93,960; 89,886; 71,894 |
| ... over the size before | | 1.42 | 1.61 |
| Import, with its planning, s | 1,422 | 858 | 617 |

Every record was cached, at about 385 B for a stored vector. Recall's standard error is 0.001. The generators' lateness had a p99 under 3 ms in each of these holds.

**Without extra copies twenty gain almost nothing.** Restarted with `--reach 0`, they held 21,067 a second once, at recall 0.981, with 1.11 hand-offs and 1,467 µs a search.
Flat out and alternately, they answered 39,152, 42,667 and 40,296 against the ten's 37,636, 35,438 and 39,058, which is 1.07 times. But their cells had been grouped for five copies, so [a fresh import would do better](standing-replicas.md#plans-in-a-model). The ssd profile was not run.

**What spoils these figures.**
- The ten's third round, and the runs without copies, ran while the billion was being imported nearby. So 1.83 flatters. By the first two rounds the ratio is 1.58.
- The twenty had worse machines. Under load three lost 15, 22 and 35% of their time to their hosts, and none of the ten over 7%. Three of the forty lost 23 to 43%.
- The twenty had room for five copies, and not the default's six. Their searches also earned rung 2, where the ten's earned rung 1.
- After their first round the forty were restarted, on the same build with an experiment's settings added and unused. That [cost them a copy](bug-821-restart-drops-standing-replicas.md).
- With one thread each, the generators were the limit for forty servers, at 8,300 searches a second and 127 µs a search. The forty's runs above had `--threads 3`.

**What stands in the way.** Hand-offs no longer grow from 20 to 40, and yet a search costs a fifth more. Every copy applies each write, which doubles the control threads' share from 10 to 40.
The servers got little over half, at most, of their machines' cores. Holds were lost to bursts of late replies: on ten servers, 4 s passed at 27,800 a second, and 60 s failed at 20,900.

**A restart that did not end.** Restarted on a later build, the twenty were not all ready after five minutes, and we gave them back without reading their logs. That build had added a field to format 9, which was not yet frozen.
On one host, servers whose records need format 9 then exit with "the server record cannot be decoded", while those without standing replicas start. We infer the same cause. No released format was touched.

## A billion
The build was c169da62, with the fixes of bugs [720](bug-720-check-at-two-billion.md), 793, 820 and 821, and the rungs of 6b5dedb2. The seed was 620111. There were 64 servers of 8 cores with `--memory 28GiB`, 256 partitions, no room for extra copies, and seven generators.
**We chose the machines:** of 72, the eight that lost most time to their hosts in a test of 8 s were dropped. Under load others then lost up to 45%.

The plan was made beforehand, in 472 s on 8 cores. The import took **1,760 s** from 33 senders: 288 for the rows, 79 for sealing, 1,130 for linking, 159 for writing and copying, and 80 for trials.

| With 10% inserts and 5% deletes | Default effort | Default effort | `beam` 200 |
|---|---|---|---|
| Searches a second; for how long | 20,000; 100 s | 50,000; 10 s, twice | **50,000; 180 s** |
| Half way | | | a machine was destroyed |
| Recall; the sparsest tenth's | 0.983; 0.953 | not scored | **0.968**; 0.876 |
| The worst 10 s | 0.966 | | 0.913 |
| Hand-offs: mean, p99 | **3.48**, 27 | | **1.95**, 13 |
| Steps; the servers' CPU | 320; 5.4 ms | 3.9 and 4.1 ms | 258; 2.2 ms |
| p50, p99, ms | 21, 171 | 60 and 70, over 250 | 20, 114 |
| The echo's, with 3.3 or 1.8 hand-offs | 6, 29 | | 5, 33 |
| Share over 50 ms | 19% | | 14% |
| Partial or failed | **0.29%** | **8% and 15%** | **0.065%** |
| Writes refused; of unknown outcome | 0; 0 | | 0; 366 of 1.35M |

Recall is against exact truth for 1,200 and 2,502 replies, with a failed search as 0. Its standard error is 0.002, and the sparsest tenth's 0.01. At default effort 92% of searches were at rung 3, 2% at rung 4, 5% at rung 5 and 1% higher.

Losing the machine cost about 1,450 searches over 1.5 s. **The worst 10 s came before that:** 3,585 searches failed in bursts around second 53, and we did not find why. The report counted the dead server's lag as a growing backlog.

**`check` was clean.** It counted 1,000,682,000 vectors, which is exactly what was imported and inserted, less what was deleted, once the unknown writes had been repeated. It took 453 s, while the lost machine's replicas were rebuilt.
All 63 servers were then restarted at once, and were ready in about 40 s. A second check, [beside writes](bug-720-check-at-two-billion.md#at-size), did not finish.

**What stands in the way** is default effort, as at 2B, though it makes 3.5 hand-offs where that run made 12.6. The size, the number of servers and the rungs all differ, so we cannot divide the gain.
A typical search with `beam` 200 walked for 0.5 ms on its first server, and spent 7.6 ms in the network to and from it, 7.1 in hand-offs and 3.8 waiting for leases.
