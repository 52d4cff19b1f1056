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
`perf record -g` of the search threads, in µs a search, with 1.5M × 96 on 16 cores of a busy host and no LTO. The first two columns are five servers of three threads at 25,000 a second, with a beam of 16 and 0.2 hand-offs.
The first had writes too, but its kernel rows are from a run with none. The last is ten servers of two threads, flat out at 32,000 a second, with default settings and 0.85 hand-offs.

| | An engine on each thread | [Drivers and workers](drivers-and-workers.md) | Later, on ten servers |
|---|--:|--:|--:|
| The walk | 130 | 104 | 192 |
| Reranking from the cache | 13 | 10 | 12 |
| Rotating and routing | 12 | 9 | 9 |
| Kernel: sending to servers, and all receiving | 24 | 14 | 30 |
| Kernel: sending to clients | 9 | 6 | 7 |
| Kernel: sleeping, and waking other threads | 9 | 7 | 4 |
| HTTP/2, gRPC and the API | 16 | 9 | 13 |
| Encoding and decoding batons | 7 | 4 | 14 |
| Leases | 3 | 4 | 7 |

Everything is two or three times as slow as in a loop of its own, because each part finds the caches cold. No row outside the walk is large, but with the engine and the allocator they add up to 90 µs in the
middle column and 140 in the last. A hand-off brings two or three messages, and its visit counts towards a round of probes, so fewer hand-offs are now worth more than any of these rows.

A search still clones its baton for its coordinator, for 0.9 µs, and for each walk, for about 2. Removing the second would mean beginning the search again whenever a walk loses its progress.

Fat LTO with one codegen unit gained 6% at d7f54cc, but is off. Its last step runs on one core, and had not ended after 7 minutes of CPU on a busy host, which every user's first build and CI would pay.
To use it, build with `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

Thin LTO with one codegen unit looked like a cheaper way to the same gain, and is off too. On 24 seeds of the simulator, which runs the servers' own logic, it took 74 s of CPU against 83.
But two clusters of four servers, with 500,000 vectors each, then ran the main job at 6,000 a second at the same time on a busy host. In four runs they took 473 to 485 µs a search with it, and 476 to 490 without.
Real servers spend a quarter of their time in the kernel, and wait for memory where the simulator's small collections do not. The build took 5.5 minutes there.

Profile-guided optimisation took the same seeds to 61 s, with the same digest of their traces, so it is worth having for a long run of seeds. It was not tried on servers again: it gained 3% at d7f54cc,
and a profile belongs to one compiler and one `Cargo.lock`.

Moving the program's text onto huge pages gained nothing. Two clusters of four one-thread servers, with 400,000 vectors each, ran the main job at 4,000 a second at the same time on a busy host.
In four runs they took 561 to 609 µs a search with it, and 516 to 581 without. Their imports differed, so a small gain could be hidden.
