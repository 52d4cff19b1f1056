# What shadow searches may cost

**Problem.** A profile of d7f54cc at 4M vectors gave shadow searches 10% of the CPU flat out, where their comment said 2%, and 0.94 of a core at 500 searches a second.
Their pause was an estimate from counts, it shrank twenty-fold on an idle server, and each collection had its own.

**Options.**
- *Refit the estimate.* It would be wrong again after the next change to a kernel, or on another processor.
- *The shadow search's wall time.* It needs no plumbing, but on a busy thread it is 32 times the work, so recall would go unmeasured just when it matters.
- *0.5% of the time that clients' searches take.* Right for CPU a search, but a small user would wait for hundreds of thousands of searches to see `measured_recall`.
- **0.5% of one core for each server, by measured time.** Chosen. Each holder's thread adds the time of each piece of work to the search's trace. The coordinator's server
  then begins no other shadow search, in any collection, for 200 times the sum. Shadow searches are no longer hedged, since the loser's time would go uncounted.

**Its own gain.** Eight one-thread servers, 1M × 96, no writes, the old walk, `trellis bench run` for 6 s, alternately, on a busy host. Servers' CPU for a search, in µs:

| | Before | After |
|---|---|---|
| 500 a second | 3,462; 3,292; 3,377 | 1,847; 1,813; 1,640 |
| 256 in flight | 310; 356; 285 | 301; 311; 313 |

At the low rate that is 0.8 of a core. Flat out the gain is within the noise, where 10% had been expected.
