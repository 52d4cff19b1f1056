# Why a short stall is followed by many slow searches

**Problem.** At 100M a host answered 68,000 searches a second flat out. Yet at 38,300 it had bursts of 0.6 to 1.9 s that began with a stall of 5 to 37 ms, while a third of its cores were idle. The guess was that a stall feeds itself.

**It hardly does. The cluster has far less to spare than those figures suggest, and a stall of S ms at a utilisation of u leaves about S / (1 − u) ms of slow searches.** Two things did take part of what is spare, and are mended.
We did not see a burst of a second on a calm host, and traced nothing at 100M.

**Method.** A throwaway build kept counters, switches and a record of each search in shared memory: [recovery-from-stalls.patch](recovery-from-stalls.patch), against 9a283a66. A script sampled those and each thread's scheduling every 20 to 50 ms.
It changed the switches about once a second, in shuffled order, and stalled a thread from within, or processes by `SIGSTOP`. Ten servers held 10M × 96 as f16 (seeds 400101 and 400103) under the skewed main job, on 32 quiet cores of an EPYC without AVX-512, with no LTO.
A stall's *cost* is the number of searches that then took 15 ms or more, divided by the searches in a millisecond. A hold of a minute can afford 600.

## What a stall costs
At 35,650 a second, before any change, with five stalls or more of each kind:

| Stalled for 20 ms | Nothing | A worker, inside the gate | A driver | A control thread, with the gate closed | A server | The generator, or only its connections | Everything |
|---|---|---|---|---|---|---|---|
| Mean cost, ms | 1 | 1 | 2 | 2 | 1 | 35 | 42 to 65, by the hot region |

So hedging and avoidance hide any stall of one server. A stall of everything cost 4 ms if it lasted 5, and 119 if it lasted 40. This is the mean of sixteen of 20 ms:

| Searches due, ms after it began | 0 to 25 | 25 to 50 | 50 to 100 | 100 to 200 | 700 to 1,000 |
|---|---|---|---|---|---|
| Slow, % | 99 | 53 | 7 | 0 | 0 |
| Hedges by the client, in 1,000 | 1 | **67** | **23** | 0.2 | 0 |
| Second batons, in 1,000 | 5 | 2 | 2 | 1 | 2 |
| Hand-offs; steps | 0.48; 153 | 0.49; 155 | 0.50; 156 | 0.48; 155 | 0.48; 156 |
| Cores: search threads; control and linking | 21.8; 3.4 | 22.2; **4.3** | 17.5; 2.6 | 14.2; 2.7 | 14.4; 2.5 |
| The gate is closed, % of the time | 5 | 15 | 6 | 6 | 6 |

Hand-offs and steps stay as they were, so blame, steering and rungs do not feed it. Nothing is left after 100 ms.

## How little is spare
- **One rate flat out says little.** In runs of a few seconds, each after a restart, one collection answered from 52,400 to 70,600 a second, and the other from 44,800 to 62,200.
- **Hot regions differ.** At one rate a search took 149 to 180 steps and 0.46 to 0.62 hand-offs, and the search threads 14 to 17 cores. A hold meets a new region every 30 s, and the worst decides it.
- **The rate flat out leaves writes out.** With them, and 520 or 640 searches in flight, seven runs answered 44,300 to 52,000. We call that the *capacity*. In two open overloads at 40M, full replies were about 70% of the rate flat out.
- **Idle cores are not spare capacity.** At 94% of the capacity 17 to 21% of the cores were idle, and at 76% about 35%. The host's 32 [behave like 16](threads-at-the-limit.md#the-idle-cores-are-not-there-to-be-had) with two threads each.

By those ratios 38,300 at 100M was up to 80% of the capacity in the run that gave 68,000, and may well have been over 90% in another region. A scan for trials takes a further two cores while it lasts, which by estimate is one or two seconds at 100M. That would explain the bursts, but is not shown.

## What was kept
- **A client sends no hedge while the other servers are as slow.** Its budget allowed one in twenty even when all were late, which is half of what is spare at 90%. Nor does it then blame the server. A server that has been silent for half of the time until a search is overdue has no such excuse.
- **Linking and the scans of trials give way while searches queue,** for 250 ms at most, and for no longer than the server has been calm. That also puts off the new edges, for which the gate closes.

Each figure is from 7 to 14 windows. The first three rows are mean costs in ms, and the last two the share of slow searches.

| A second; share of the capacity | Stall | As it was | No such hedges | Giving way | **Both** | Workers do not yield | All three | Both, and less steering |
|---|---|---|---|---|---|---|---|---|
| 34,700; 78% | 20 ms | 57 | 50 | 50 | **46** | 48 | 48 | 47 |
| 41,600; 90% | 20 ms | 97 | 99 | 83 | **61** | 123 | 66 | 82 |
| 37,700; 82% | 35 ms | 135 | 136 | 103 | **102** | 111 | 114 | 108 |
| 43,400; 94% | none | 1.3% | 0.6% | 0.7% | **0.6%** | 0.9% | 0.6% | 0.7% |
| 45,300; 94% | none | 3.6% | 1.6% | 1.7% | **1.1%** | 5.7% | 7.1% | 6.2% |

Single windows differ by a factor of two after a stall, and a few bad ones decide the last rows. So the figure to trust is that both together won in all five. A server that was frozen for 20 or 200 ms cost 4 and 5 ms, with them and without.
In those runs the client compared a wait with the mean of all its searches. What was kept compares it with the other servers', so that one slow server cannot excuse itself.
A test then showed that the searches of a server that froze amid a backlog were left to the budget, and some failed. So an overdue search on a stalled server is now hedged for free.

The rules as they were kept ran on 16 cores of a busier host, with five servers and 1M vectors. At 31,800 a second, 86% of the capacity, everything was stalled for 30 ms, about thirty times for each column:

| | As it was | No such hedges | Giving way | Both |
|---|---|---|---|---|
| Cost in ms: median; mean; worst | 88; 101; 268 | 84; 86; 180 | 78; 85; 205 | **74; 75; 108** |
| The client's hedges, median | 67 | 23 | 49 | 18 |
| Failed, % | 0.10 | 0.00 | 0.06 | 0.00 |

At 72%, with stalls of 25 ms, the mean went only from 49 to 45. A server that was frozen for 100 ms had a median cost of 1 ms either way. On ten servers of one thread, at 62%, no median moved. No rated load was sought.

## What lost
- **Workers that do not yield.** They wait less for a core, but hold the gate up for longer. In one overload at 40M, on a host that withheld 8% of the CPU, full replies rose by a fifth. Near the rated load it lost as often as it won.
- **Less steering,** with no biases and 0.4 of the weight for backlogs. It saved up to 0.03 hand-offs, and no slow searches.
- **No second batons, any core for the workers, and a higher priority for the generator.** At 39,850 a second each left p99 within 0.4 ms of 10.8.
- **Holding new writes back in a backlog.** It was tried only in overloads, where it merely delays them. Clients wait for writes, and not for linking, so it was left out.

## A run that was lost
One import of 40M, with memory as tight as at 100M, was to show whether scans, checkpoints or the release of memory set bursts off. But the script took refusals for answers when it sought the capacity, so every hold was an overload.

## What stands in the way
At 10M, p99 now reaches 15 ms at about 94% of the capacity, so scheduling has little more to give. The rest of the gap to the rate flat out is CPU: the writes, the worst region, and the generator's two cores.
The generator's profile is flat, with no function over 5%, and its one thread for connections is 80% busy at 36,000 a second. A stall of that thread costs as much as one of the whole generator.
