# What a search costs around its walk

**Problem.** At 100M the search threads spent 143 µs a search outside walks. Figures are as in [near-saturation.md](near-saturation.md).

A driver that was kept from walking still took 80 to 87 µs a search. The kernel had a quarter of that. The rest was flat, and looked like cache lines moving between cores: allocating and
freeing took 21 µs over all search threads, taking and checking leases 9, and the router about 9.

## Doing less
- **A search is routed once.** The client sends its near cells, sealed with a hash of its router and the point. The server uses them only if it computes the same seal, so the home
  is the one that it would have found. A version number would not have covered outlines, frames, or searches by id.
- **A visit copies its leases' grantors,** where it took a mutex and a counted reference for each replica.
- **A job frees its shortlist, and the lists that no later holder will need,** on the thread that made them.
- **Objects of up to 2 KiB come from mimalloc.**
- **A busy generator thread naps for 500 µs,** not 250.

## Patience
Waiting lets searches share a round of probes, or a thread's wake-up. A worker is now woken by how much *time* is queued, and one that is spare sleeps before the queue is empty.

Single runs drifted by more than any setting gained. So a throwaway build changed its settings every half second of one run, in shuffled order. At 32,000 a second, with six windows each:

| | Search threads, µs | Generator, µs | Context switches a search | p50; p99, ms |
|---|---|---|---|---|
| Wake a worker at 600 µs queued for each thread; sleep when none is | 241 | 47 | 1.47 | 4.7; 10.8 |
| Sleep below 300 µs | 238 | 47 | 1.49 | 5.0; 12.2 |
| Wake at 1,200, and sleep below 400 | 224 | 48 | 1.34 | 4.8; 12.3 |
| Naps of 500 µs | 228 | 44 | 1.39 | 4.5; 10.5 |
| The server routes again | 239 | 47 | 1.45 | 4.3; 10.1 |
| No lending of cores | 239 | 47 | 1.48 | 4.8; 11.9 |
| Rounds of 32 visits | 235 | 47 | 1.46 | 5.1; 12.0 |
| Three threads; five | 233; 235 | 48; 47 | 1.40; 1.49 | 4.7; 11.6 and 4.8; 12.2 |

Only the longer wait for a worker and the naps show in the count of switches. The rest is within the noise.

**A fixed wait harms a server that has CPU to spare.** With waits of 2 ms for a round and 1 ms for a worker, these are searches a second, and the servers' µs for each. Two runs of 3 s, alternately:

| | d7f54cc | Fixed waits |
|---|---|---|
| HTTP, `wrk`, 20,000 queries, 320 in flight | 27,900 and 30,200; 478 and 428 | 48,800 and 51,900; 228 and 210 |
| Unary gRPC, `h2load`, 20 queries, 320 in flight | 35,400 and 37,700; 337 and 316 | 57,500 and 60,000; 176 and 161 |
| HTTP, 20 in flight | 10,000 and 10,300; 810 and 793 | **9,000 and 9,300**; 425 and 376 |
| HTTP, one at a time | 890 and 980 | 1,250 and 1,340 |

So the wait for a round is now 12 ms times the square of the search threads' load, up to 3 ms. The wait for a worker is half of that, from 0.25 to 1 ms.
Two later runs, on a busier host and with a faster walk, gave 12,900 and 10,500 with 20 in flight, and 35,200 and 41,400 with 320.

## Together
14884cc0 against 9916ddd9 with the wait that follows the load, alternately, twice, for 3 or 4 s. The newer build also has a faster walk and cheaper writes, still lent cores, and had no LTO, which the older had.

| | Before | After |
|---|---|---|
| 320 in flight: searches a second; search threads' µs | 58,000 and 52,000; 219 and 210 | 63,000 twice; 172 and 178 |
| 30,000 a second with writes: search threads' µs; p99 in ms | 282 and 270; 11.1 and 19.6 | 239 and 252; 15.0 and 6.7 |
| ... the generator's searching and connection threads, µs | 41 and 36 | 37 and 41 |
| 38,000 a second: full replies a second; p99 | 34,000 and 31,000; the deadline | 36,000 and 38,000; 66 and 23 |

So a p99 under 15 ms with 85% of the cores busy has not been shown.
