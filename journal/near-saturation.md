# What sets the p99 near saturation

**Problem.** In [the first hold at 100M](first-hold-at-100m.md) overload began with a fifth of the cores idle, and a quarter of the slow searches were due to the gate.

Unless a line says otherwise, figures are from five servers of four threads with 3M × 96, under the skewed main job, on 16 cores of a busy EPYC host, without LTO.

## What the traces showed
At 30,000 searches a second a search waited 0.4 ms at the gate, and at 35,000 1.4 ms. The slow log had two kinds of stall there.

**Stalls of 8 to 12 ms in a write,** every few seconds on each server. In a profile, 25 samples in a row of one control thread were in a page fault. A slab had grown into a huge page
that nothing had touched. The memory thread now faults each heap's next page in ahead. That was not timed by itself.

**Stalls of 4 to 12 ms while waiting for a walk,** though a walk takes 0.2 ms. One second of `perf record -e sched:sched_switch -e sched:sched_waking` at 30,000 a second gave:

| Thread | Preempted, times a second | Then waited for a core: mean; p99, µs |
|---|---|---|
| Workers | 5,894 | 359; 2,371 |
| Drivers | 3,351 | 186; 1,243 |
| Control | 1,922 | 274; 1,700 |
| Linking | 1,097 | 368; 2,344 |

On average four cores ran none of our threads, and for 3.4 of them one of ours was queued on another core. Idle-priority work on that host makes this worse than on an idle one.
The benchmark's own probes for pauses caused two fifths of the preemptions.

## Lending a core, which was removed
A thread that is about to sleep, at the gate or for want of jobs, reads the CPU clock of each thread that is inside the gate, twice. One whose clock stands still has no core.
The sleeper narrows that thread's affinity to its own core, which moves it, and widens it again. That is commit f9c8d182.

[On the busy host](patience.md#patience) p99 was 10.8 ms with it and 11.9 without, and at 37,000 a second 15.7 and 16.6. Both are within the noise. On an idle host, below, it gained nothing and cost about 1% of the CPU.

## On an idle host
The one comparison on an idle 32-core EPYC, with ten servers at 10M, was spoilt: a bug in that build's import had left the graph almost without edges, so a search took 3 ms. It was thus an overload by long walks,
and says little about the main job. Settings changed every half second. These are the geometric means of the windows' p99 in ms, in two runs:

| Defaults | No lending | Three threads | Five | Control threads' turns staggered | Workers never yield |
|---|---|---|---|---|---|
| 55, 55 | 58, 56 | 54, 52 | 64, 60 | 57, 60 | 62, 58 |

In a third run, confining each server to four or eight cores, nicer workers and shorter time slices gained nothing either. Even there, 5.5 cores were idle on average, and for 5.4 of them a thread was queued
on another core. So fewer runnable threads, or fewer wake-ups, are the next thing to try.

## Longer closings
A closed gate lets walks in after 2 ms of changes now, and not 0.5, since each further closing must wait for the walks again.

## Walks that take no lock
None of these was built.

| Design | Why not |
|---|---|
| Two copies of each replica, written in turn | 39 GB more at 100M. |
| Publishing copies of changed slabs | By estimate a beat changes 250 slabs on a server, so it would copy 28 MB of edges. |
| Edges as atomics | Nearly every beat also inserts, so the gate would close as often. |
| A gate for each replica | A walk reads several replicas, and the writer would wait for stragglers at each of twelve. |
