# Changing a graph that is being searched

## The problem
Each replica has one lock. A walk holds it shared for its whole turn, about 300 µs, and the control
thread takes it alone for each change. On a quiet host, with 10M vectors on ten servers, that looked
fine at 5,000 inserts a second with few searches, and at 59,000 searches a second with no inserts.
Together they fell over at 30,000 and 3,000: writes took 2.4 s and 3.7% of searches were turned away,
while 30% of the processors were idle and the control threads ran for 29% of the time.

A server applies some 40,000 back-edges a second, each under its own lock, and for each it waited out
the walks in progress. Meanwhile the other search threads queued behind it.

    trellis bench run --rate 30k --seconds 10

## Options
| | Search p99 | Turned away | Write p50 |
|---|---|---|---|
| A lock for each change | the deadline | 3.7%, 6.5% | 2,372 ms, 2,671 ms |
| **One gate for a whole turn's entries** | 18.4 ms | 0.01% | 39 ms |

With the gate, the control thread waits for the walks once in a turn, and then finds every lock free.
Two other ways were weighed and not built. Walks could yield between strides, which shortens each wait
but gives up the single state that a walk sees (long walks [now do](hostile-requests.md#long-walks)). Or edges could be atomics, written with no lock at all.
Atomic edges would not do away with the gate, though. Nearly every turn also inserts a vertex, whose code
goes into a row that a scan may be reading, and whose slab may have to grow.

## Less to do behind the gate
A profile then showed a control thread busy 65% of the time at 5,000 inserts a second, nearly half of
it in measuring back-edges: decode the target's neighbours, sort them, find the one to evict. All three
replicas did that, behind the gate. Now back-edges wait in a replicated queue, the leader plans a batch
with the gate open, and the log carries only where each goes and what it evicts. The two nearest are
still linked at once, so that a vertex is never both unfresh and without an edge to it.

The first version let linking run ahead of that queue. A bulk load into one partition then overflowed it,
and recall on 20,000 Gaussian vectors fell from 0.954 to 0.795. No test noticed; `scripts/other-data`
did. Now linking pauses while 1,024 back-edges wait, which in turn slows writers. With the leader
planning, the churn experiment takes 22.3 steps where it took 22.0.

## A gate that gives way
As a plain lock, the gate made convoys wherever threads outnumber cores: one walk that lost its core kept the
control thread waiting, and every other search of the server waited behind that. Four servers with 2M vectors,
left a third of their cores by other work, failed 5.5% of 12,000 searches a second with no writes and 71% with them.

`server/src/search_threads/gate.rs` bounds the wait instead.
- It closes at the first change of a turn, and not at the first entry. Intents, acks and offers touch no index.
- If a walk has not ended in 0.5 ms, the gate opens for the others, and closes again once that one has gone.
- After 0.5 ms of changes, the walks that wait get as long for themselves.
- Whatever reads a whole partition does so with the gate open, or in slices, or not at all. Slabs list their tombstones, a
  round's slots are freed 1,024 at a time, and orphans are sought in the live graph. That used to take a clone, and every slab
  that was then written to was copied behind the gate.

**The first version (fbc85e5) starved writes.** With twice as many threads as cores, a third of all closings met a straggler,
and each bought only 0.5 ms of changes. A control thread spent 37% of its time closing the gate and 8% applying, and its turns
reached 113 ms. Now changes may go on for as long as the closing took, up to 4 ms.

What the gate costs one server that applies 1,500 inserts and 750 deletes a second, from timers put in for the purpose. Ten
servers of three threads held 3M vectors, on a host of which other work took over a third:

| Searches a second | Closings a second | Closing | Closed | A search thread is held up for |
|---|---|---|---|---|
| 1,000 | 1,321 | 3% of the time | 7.5% | 0.5% of its time |
| 40,000, which was overload there | 680 | 18% | 12% | 30%, mostly waiting for a core afterwards |

So near saturation the gate is still the largest thing that writes cost searches, apart from their CPU. It is why a busy
server spaces its turns out ([control-thread.md](control-thread.md)).

## Would no gate be better?
Before building walks that run beside changes, we measured the most that they could gain, with a build in which walks simply
ignored the gate and the locks. That is unsound, and its first version crashed within seconds, so it was never committed.
Four servers of three threads, 2M vectors, warm, on 13 cores of a busy host. Each server then has the work of one in ten at 2.5
times these rates. Two runs of each, alternately:

| | With the gate | With none |
|---|---|---|
| 18,000 a second: p50, p99 in ms | 2.1, 11.3; 2.5, 13.3 | 1.4, 10.4; 1.8, 7.5 |
| 24,000 a second | 3.3, 15.5; 6.5, the deadline | 2.3, 31.9; 2.5, 11.4 |
| Flat out, with 2,400 inserts a second | 32,457; 25,672 | 32,028; 32,749 |

The gate was closed for 9 to 15% of the time and closing for as long again, and a search thread waited for 12 to 34% of
its own. But where threads outnumber cores, others run meanwhile. So the gate costs about 0.7 ms of the median, and
somewhere between nothing and a fifth of the throughput.

It stays. Without it a walk would see many states of a replica, and the simulator, which runs each slice of a walk whole, could no
longer check what overwrites and moves rely on. That is too much to give for a gain that is hard to tell from noise.

## An overloaded disk
In the ssd profile, 13,000 searches a second against a disk that can
serve about 11,000:

| Reads in flight for each of 30 threads | Full replies a second |
|---|---|
| 64 | 2,438 |
| **8** | 10,720 |

The device queues 256 requests. Our reading is that beyond that they wait in the kernel, which sorts
them by position, so that nearly every search has one read of its twelve that waits very long. With a
shallow depth the queue stays in the server, first come first served, where admission can see it. At
6,000 a second the depth made no difference (p99 5.3 and 5.4 ms). `--read-depth` sets it, and thirty threads now get 4 each
([bursts.md](bursts.md)).

## Checkpoints
In the ssd profile, holds of 60 s kept failing at rates that probes of 5 s passed, in bursts of a few
hundred milliseconds. Sampling the device every 50 ms showed three causes. The log is a quarter of
`--memory`, so all ten logs fill together and every replica saves at once, at up to 1.4 GB/s. Removing
the old file makes the file system discard 40 MB, which stops the device for 15 to 28 ms. And after
any stall, second batons kept the disk saturated for 150 ms more. One run each, at 6,000 a second:

| | Partial or errors | p99 |
|---|---|---|
| Old files shrunk a megabyte at a time | 1.19% | the deadline |
| ... checkpoints' writes paced, and a burst of 24 second batons instead of 256 | 1.00% | 40 ms |
| ... and a sixth of memory left free instead of a tenth, so that pages are seldom released | 0.56% | 9.0 ms |

At 4,500 a second the three together took failures from 0.44% to none. The runs differ in how many
checkpoints they met, so the rows are weak evidence for each step. The last has a price: the cache is
left with about 1% of hits where it had 12%, until [it was rebuilt](record-cache.md). Two bursts remained at 6,000, and were explained only later ([bursts.md](bursts.md)).
Checkpoints have since been made small: see [checkpoints.md](checkpoints.md).

## Wrong guesses
- That holding the lock briefly was what mattered. It is the *waiting* for it that costs, and short
  holds multiplied the waits.
- That a deep queue is how to get the most from an SSD. It is, until it is shared by 30 threads.
