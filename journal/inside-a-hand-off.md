# Where a hand-off's time goes

## The problem

At 100M the slowest 1% of searches spend 5.7 of their 14 ms in three hand-offs. That looks like 1.9 ms each. **But a hand-off takes about 0.6 ms, and the largest part is one wait for leases at the last holder.**

## Method

A throwaway build of 9a283a66 logged each search's events on every server, by the host's one clock. It is the last part of [exact-votes-lab.patch](exact-votes-lab.patch).
Ten servers of one search thread ran on 16 cores of an EPYC without AVX-512, with 1.5M vectors. They took 11,000 skewed searches a second, with writes. This is one run, and 99,000 searches.
Times are from when the coordinator read the request until it had the answer. Servers with workers were not traced.

| Mean µs, by hand-offs | None | One | Two | More (3.3) | The slowest 1% (3.2) |
|---|---|---|---|---|---|
| The first holder's queue | 302 | 296 | 297 | 290 | 1,570 |
| Its job | 139 | 189 | 264 | 410 | 576 |
| Batons and the result wait to be flushed | | 208 | 366 | 565 | 773 |
| Batons in sockets | | 182 | 370 | 608 | 899 |
| Later holders' queues | | 131 | 250 | 386 | 676 |
| Their jobs | | 61 | 150 | 368 | 646 |
| **The last holder waits for its leases** | 1,429 | 1,524 | 1,521 | 1,517 | **2,408** |
| The result in its socket | | 158 | 157 | 155 | 256 |
| The coordinator waits for earlier holders' leases | | 232 | 393 | 454 | 340 |
| All | 1,875 | 3,040 | 3,845 | 4,866 | 8,338 |

Of a hand-off's 0.6 ms, 0.43 is three waits for a driver's turn: to be flushed, to be read, and to be run. The job is about 0.1.

## What follows

- **Passing the baton on before the rerank was not built.** With a warm cache a search's reranks take 15 µs in all. And the hits would have to follow in a second message, which costs more than that, and leaves the baton without the search's whole state.
- **The wait for leases** is for the next round of probes, which can leave early for a baton that is already old. That belongs to the rounds, and not to hand-offs.
- Sending a later visit's messages at once [has been tried](price-of-distribution.md#on-real-servers), and gained nothing.

## The CPU

`perf` divided the same search threads' 596 µs a search like this, by the names of functions. There were 1.05 hand-offs a search.

| Walk | Kernel | `memmove`, `memset` | Encoding | HTTP/2 | Driver | Tokio | Engine | Gains | Rerank | Allocating | Cloning | Leases | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 223 | 88 | 33 | 31 | 29 | 29 | 29 | 25 | 21 | 15 | 15 | 10 | 10 | 38 |

`memmove` has dozens of callers. The largest, with about a tenth, is the cloning of batons.

**Every baton and result was encoded twice.** They have fields of format 9, and a value is first tried in its type's oldest format. A message now says which it needs (`Format::least_version`), and its bytes are the same.
In one process, with both ways on one core, the two encoding functions took 2.4 µs a search in place of 4.6, at 0.58 hand-offs. That is 4 µs a hand-off, which is too little to show on real servers.

## What stands in the way

Nothing else in a hand-off is both large and needless. Its CPU is spread over two or three packets and a dozen parts of a few µs each, and its time is the drivers' turns, which are what batches those packets.
