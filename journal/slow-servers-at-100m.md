# Slow servers at 100M, on separate machines

## The questions, written before any machine was borrowed
A hold of fcdde5a4 at 100M failed up to 14% of its writes while some machines were short of CPU, and its `check` stalled. The fixes of bugs [1501](bug-1501-a-server-short-of-cpu.md),
[720](bug-720-check-at-two-billion.md), [908](bug-908-cold-caches.md) and [5281](bug-5281-orphans-waited-for-minutes.md) were tried only on one host, with a hundredth of the data.
There a cache fills at once, an audit takes seconds, and no server can be starved without the others gaining its cores. So these are open:

1. **Under load with writes, do at most 0.1% of searches and of writes fail while one server is starved of CPU?** Is that server worse than a dead one?
2. **Do at most 0.1% fail while all servers are restarted in turn?**
3. **Does `check` finish beside writes, and is it clean at rest?** Can searches reach the vectors that "await an edge"?
4. **Afterwards, is every saved insert there, and every saved delete gone?**

Ten servers of 8 cores and two generators answer them, as in the earlier hold, so that the figures can be compared.

**All four answers are yes, and the starved server was no worse than the dead one. But a drain beside a slow disk failed 0.25% of writes.** Each step was run once, and all took 89 core-hours.
The load was 20,000 searches a second, so this says nothing of the 32,000 at which the earlier hold failed.

## Method
The machines were virtual, with an AMD EPYC of family 25 with AVX-512, on hosts that had other tenants. Packets pass through a tunnel that uses the same cores, so the deadline was 250 ms.
*Steal* is the share of a machine's time that its host withheld. The import took 638 s from twelve senders, after 95 s of planning, and made 40 partitions. Every record was cached.

    trellis serve --memory 26GiB --insecure --data ... --listen ... --advertise ... --join ...
    trellis bench plan --rows 100M --datatype f16 --seed 515101 --servers 10 --out plan
    trellis bench load --rows 100M --datatype f16 --seed 515101 --sender 1/12 --plan plan
    trellis bench run --json --traffic skewed --rate 20000 --seconds ... --warm-up 0 --deadline-ms 250 --p99-ms 150 --threads 4 --samples 600 --save-replies replies
    trellis check --collection bench --json

That is 2,000 inserts and 1,000 deletes a second, and no write is repeated within a run. We did not find these machines' rated load, nor time a bare echo.
A first run of 25 s used both generators, and failed 5 searches of 499,998 and no write. One of the two had 35% steal and sent 36 ms late, so the other sent everything from then on, with a p99 under 2 ms late.

## Starved, dead and restarted
These are runs of 41af9798's code. Each of the three faults lasted 90 s, and hit a different server, whose own machine had little steal.

- **Stopped:** signals let the server run for 3 ms in every 33, as in the case of bug 1501.
- **Cores taken:** a real-time process on each of its machine's cores spins for about 20 ms in every 30.
- **Dead:** SIGKILL. It was ready 27 s after its next start.
- **In turn:** SIGTERM, a start, and a wait for `/readyz` before the next server.

| | Control | Stopped | Cores taken | Dead | In turn |
|---|---|---|---|---|---|
| Seconds | 50 | 110 | 110 | 110 | 330 |
| Searches failed | 8 | 50 | 22 | 1,458 | 1,095 |
| ... in % | 0.0008 | 0.0023 | 0.0010 | 0.066 | 0.017 |
| ... **outside the grace period** | 0.0008 | **0.0023** | **0.0010** | 0.068 | **0.0028** |
| ... in the worst 10 s, grace included | 0.002 | 0.005 | 0.003 | 0.26 | 0.48 |
| Searches' p50, p99, ms | 12, 56 | 10, 65 | 10, 47 | 15, 126 | 11, 49 |
| **Writes not saved** | 0 | **0** | **0** | 330, or 0.1% | **0** |
| Writes' p50, p99, ms | 219, 507 | 266, 1,320 | 169, 537 | 430, 1,623 | 182, 650 |
| Recall; its worst 10 s | not scored | 0.984; 0.977 | 0.985; 0.974 | 0.986; 0.973 | 0.985; 0.968 |
| Elections | 17 | 29 | 39 | 55 | 131 |
| The three highest steals, % | 39, 34, 18 | 38, 24, 11 | 32, 19, 16 | 58, 33, 32 | 52, 22, 19 |

Both starved servers judged themselves so within 2 s. The dead server's 330 writes ended unknown, all at the kill, going by their numbers.

**The comparison with the dead server flatters the starved ones.** Just before the kill, another machine's steal rose to 58%, and its server was left out as starved. Two more had over 30%.
So that run had eight servers at best. Most of its failures came 40 to 80 s after the kill, and a third of all were refusals for overload. There was no control with that steal and no dead server.

In the rolling restart, nine servers were ready 13 to 39 s after their starts. Of the failures, 918 came within 3 s of the SIGTERM of a server with 15 to 25% steal, while the one with 52% was left out.
**That one, the tenth, was not ready until the load had ended,** 127 s after its start by its log, since a starved server answers `/readyz` with 503. The manual's rolling restart would have waited for it, as for a dead one.

## Fifteen minutes, with a check
All servers were then killed together, and started on c85e864d. Nine were ready within 24 s of the kill, and the tenth after more than 32. One unbroken run followed, with no fault injected.
To save time, `check` ran inside it, from minute 7 to minute 11.

| Minute | p50, ms | p99, ms | Searches failed, of 1.2M | Elections | The three highest steals, % | Most memory, GiB |
|---|---|---|---|---|---|---|
| 1 | 11 | 43 | 5 | 12 | 44, 16, 16 | 10.6 |
| 2 | 10 | 39 | 12 | 8 | 39, 24, 12 | 10.9 |
| 3 | 9 | 38 | 9 | 0 | 34, 12, 11 | 11.0 |
| 4 | 9 | 40 | 7 | 0 | 36, 11, 8 | 11.0 |
| 5 | 9 | 39 | 6 | 0 | 38, 13, 11 | 11.1 |
| 6 | 8 | 42 | 8 | 11 | 35, 21, 12 | 11.1 |
| 7 | 8 | 37 | 5 | 0 | 27, 15, 7 | 11.3 |
| 8 | 11 | 47 | 11 | 0 | 25, 19, 19 | 11.4 |
| 9 | 9 | 40 | 7 | 0 | 25, 20, 9 | 11.4 |
| 10 | 12 | 52 | 12 | 21 | 37, 33, 10 | 11.6 |
| 11 | 9 | 41 | 16 | 4 | 24, 22, 12 | 11.5 |
| 12 | 10 | 40 | 9 | 0 | 37, 28, 9 | 11.6 |
| 13 | 10 | 42 | 20 | 0 | 42, 26, 18 | 11.6 |
| 14 | 11 | 37 | 17 | 2 | 36, 20, 18 | 11.6 |
| 15 | 8 | 31 | 10 | 8 | 29, 18, 11 | 11.6 |

**Of 18M searches 0.0009% failed, and all 2.7M writes were saved,** with a p99 of 592 ms. Recall was 0.985, and 0.973 in the sparsest tenth. The worst 10 s had 0.950, from a handful of samples. A search cost 1,207 µs.

| `check` | Seconds | Faults | Await an edge | Elections |
|---|---|---|---|---|
| Beside those writes | 249 | none | 13,033, or 0.013% | about 25, against 41 in the other 11 minutes |
| At rest, from 38 s after the last write | 181 | none, and no vector unreachable | | 8 |
| fcdde5a4's, beside as many writes a second, after a heavier hold | 701 | none | 384,642 | |

**Searches reach the vectors that await an edge, as far as a sample shows.** The check at rest cannot show that, since it first waits for their adoption, and no report names them.
So as soon as the writes had ended we searched for 150,000 inserted vectors and 147,574 imported ones, chosen at random. Each query had 1% of noise, so that no hash could find its vector.
Four were missed at the default effort, and **none with a beam of 4,096.** At the check's share, about 38 of the sample were waiting, though that share was counted four or more minutes earlier.

Then we listed all 101,635,000 ids, in 22 s. **None of the 3,270,000 inserts or of the imported rows was missing, and none of the 1,635,000 deletes was back.** `count` agreed.

## A drain beside a slow disk
Under the same load, on c85e864d, one machine's disk was held to 50 operations and 5 MiB a second, so that its log waited about 80 ms. Ten seconds later `trellis drain` began on another server.
Three machines had 19 to 29% steal. **The drain ended after 419 s,** the last 30 of them without load.

| In 400 s | Failed | p50, p99, ms |
|---|---|---|
| 8M searches | 2,725, or 0.034%, and 0.88% in the worst 10 s | 13, 59 |
| 1.2M writes | **2,769 unknown and 220 refused, or 0.25%** | 321, 1,625 |

There were 293 elections, and no wrong answer. Recall was not scored. A second listing, of 102,034,503 ids, again had every saved insert and no saved delete. `check` was not run again.

## What was found
Each was seen in one run, and has no script. Only the first failed requests that we could see.

- **5153: a server fell silent as it installed a replica that had been moved to it.** Of the drain's first seven installations, five were followed, 1.4 to 2.8 s after "installing a snapshot", by "no other server of the cluster answers" from that server.
  One of those machines had 2% steal, and none had the slow disk. All unsaved writes, and 95% of the failed searches, fell in those moments. The 19 later installations logged no such line.
  We did not find the cause, and it may be the machines. There was no control without the slow disk. Time the control thread's turn at an installation first.
- **5154: finished copies are thrown away.** In that drain 13 of 26 replicas were retired by their receivers within 3 s of being installed, those five among them. One partition was copied six times.
  The planner shared the replicas out ten times, with a changing list of servers. We guess that a receiver which looks slow for a moment loses its move.
- **5151: a starved server is forgiven while its trouble lasts.** The one whose cores were taken measured 25 to 33% withheld once it was spared. It was readmitted four times in 90 s, and relapsed within about 2 s.
  The last two times it went straight from starved to normal, and led four groups for a second. By reading, the wait to lead doubles only on a sign that comes after that wait has ended, so the wait to serve outgrows it (`consensus/src/pace.rs`).
- **5152: `status` blames the disk of a server that is short of CPU.** It said "has a slow disk" of the stopped server in 16 of 18 readings, though that server's own verdict was starved throughout. The disk is looked at first (`node/src/member/status.rs`).

Real steal brought no false alarm. From the first run to the end of the fifteen minutes, four servers called themselves starved 41 times with no fault injected. Each time their machine had 34% steal or more over 5 s.
