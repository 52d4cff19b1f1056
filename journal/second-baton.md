# A second baton, and overload

**Problem.** A frozen server swallows batons, and heartbeats take 0.8 s to notice, which is sixteen deadlines. So the
coordinator starts another baton when one is overdue. But a busy server looks the same, and more batons are just what a
busy cluster cannot afford. The budgets and the shedding below were later merged with the client's rules, and
[overload-and-slow-servers.md](overload-and-slow-servers.md) has them as they are now.

## When to start it
The rule is in `search/src/coordinator.rs`: wait 1.5 times the mean search and five deviations, and at least 6 ms. A baton that
replaces a lost one, or one whose holder has been silent, is free. To race any other is rationed, then to 2% of searches.
A thread that is itself behind races hardly any, and takes none: [bursts.md](bursts.md) says why.
The alternatives were that code with other constants.

Six servers, each pinned to one core of an 8-core VM, with 500,000 vectors and a rated load of about 15,000 searches/s.
Each figure is one run of `trellis bench run --rate R` on a new import, of 10 s with a server frozen for 6, or else of 8 s.

| Wait | Frozen, at 12,000/s: p99, p99.9 | Failed, of 120,000 | At 30,000/s: full replies a second |
|---|---|---|---|
| 400 ms, so only a heartbeat or a closed connection counts | 9.6 ms, the deadline | 366 | 16,670 |
| At least 15 ms | 16.6, 42.5 ms | 107 | 20,742 |
| **At least 6 ms** | 7.4, 13.3 ms | 0 | 18,695 |
| Half as long, at least 3 ms, and no budget | 8.6, 17.1 ms | 0 | 14,966 |

Never to race fails the searches that a frozen server holds. To wait 15 ms puts every rescued search over the target for p99.
To race eagerly gains nothing in a fault, and cost a fifth of the throughput in overload. The VM's speed varied by a tenth
or more from run to run, so the last column says no more than that. A run at 3 ms with the budget was spoilt by the host.

## One server lost at 80% of the rated load
Ten servers pinned to a core each, on a shared 32-core host, 500,000 vectors, a rated load of 21,543/s held for 12 s.
At 17,200/s, with the fault about 10 s into a run of 20:

| Fault | p99 in the 10 s before | In the 10 s after | Failed or partial | Slowest write |
|---|---|---|---|---|
| Killed | 8.6, 8.1 ms | 7.9, 11.0 ms | 0, 0 | 1.15, 1.18 s |
| Frozen | 9.3, 14.2 ms | 7.6, 12.5 ms | 0, 0.009% | 1.51, 1.91 s |

The slowest writes in a freeze are those sent to the frozen server. They took 6 s until the client learnt to stop waiting
for a server that neither it nor the others can hear.

With six servers, 80% leaves the other five at 96%, and there is no room for a noisy host. On the VM, at 11,000 to
14,000/s, three freezes passed, but three of four kills did not: p99 was 29 ms or more, and up to 4.6% of searches were
turned away. Those runs lost 5 to 9% of their CPU time to other tenants.

## Twice the rated load
Searches that wait too long are turned away. Writes were not. At twice the traffic they took twice their
usual share of the CPU, and searches got what was left: at 45,000/s, five runs answered 8,800 to 20,000 a second in full.

Now a search is turned away before its vector is routed. And a server that has turned away over a tenth of its searches
for two seconds refuses about the same share of writes. A stall is too short for that, and a
bulk load has too few searches. One run then answered 32,800 a second, and refused 15% of writes. Its build also had
cheaper linking, so not all of that gain is due to this.

## Margins on the deadline
The client library, the API and the engine each took a margin, which left a search 39 ms of its 50. Now a twelfth is taken
once, where the deadline is first known, and the engine keeps a fortieth for its timers. That leaves 44.7 ms.
