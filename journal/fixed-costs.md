# What a search costs around its walk

**The aim** is 25 µs a search for messages and wake-ups, and 25 for the event loop. **It has not been reached.** A prototype measured 13 µs for a message over loopback, and 39 if its
receiver sleeps. At 0.7 batons and results a search, and a round of four probes for every 24 searches, that is a floor of about 13 µs on busy threads.

## Tried
Eight one-thread servers, 1M × 96, the old walk, 500 searches a second for 3 s, alternately, on a very busy host. Search threads' time in the kernel, µs a search:

| | Runs | |
|---|---|---|
| Before | 532, 530, 430 | |
| The driver writes to its links itself, and sets its timer only to sleep (044544b6) | 491, 382, 389 | Kept. Answers to probes now leave before the turn's walks. |
| Also polling for 30 µs before every sleep | 560, 478, 468 | Not kept |

Polling pays only if an event usually comes within the time that a wake-up costs. It could not be judged under load, because the host gave the threads half of the time that they asked for.
To try it again, have `Driver::run` call `yield_now` for that long while it is idle and its inbox is empty.

## Where the time is
`perf record` of the search threads with the new walk, on ten servers of three threads. The host was so overloaded that most searches were shed, so this shows only where to look.

| Walk, router and store | Kernel | Allocating and copying | Driver and tokio | API | Engine and scheduler | Encoding | Leases |
|---|---|---|---|---|---|---|---|
| 35% | 18% | 9% | 8% | 4% | 3% | 3% | 2% |

Still to do: a search clones its baton for its coordinator and again for each walk, it allocates its small lists, and a baton's arrays are encoded an element at a time.
The 2 ms and 24 searches of a [round of probes](lease-rounds.md), and the driver's turn of 400 µs, were chosen with the old walk.
