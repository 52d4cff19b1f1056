# Fewer packets

**Problem.** A search with its share of the writes took 4.7 packets on 10 machines, 7.3 on 20 and 10.1 on 40, and its CPU
followed ([scaling.md](scaling.md)). A third of the packets on one host were bare acknowledgements.

Unless it says otherwise, a figure is from `trellis bench run --rate R --seconds 6` on 1M vectors, on a RAM disk, with the whole
cluster and its generator in a network namespace of their own. Packets are that namespace's TCP counters, so they include the
client's. Other work shared the host. That spoils the times by a fifth from run to run, but hardly moves the counts.

## Both ways on one connection
Every connection between servers carried messages one way, so nothing flowed back for an acknowledgement to ride on.

| For a search, at 8,000 a second | 10 servers: messages, acknowledgements | 20 servers, overloaded |
|---|---|---|
| One way | 6.15, 3.05 | 7.85, 4.54 |
| **Both ways** (c7e8eb3) | 5.97, 1.20 | 7.59, 2.11 |

A baton is now acknowledged by the news of it, and one turn's envelope by the next from the other side. Asking the kernel to delay
its acknowledgements as well changed nothing (0.94 against 0.98), so that system call went.

Both control threads still dial, and one connection then lies idle. Answering on whatever connection a message came by would have been
simpler, but a newcomer with a wrong address could then have joined, or drawn another server's messages to itself. So each end shows a
random nonce, and a server writes to an accepted connection only if its own dialling has found that nonce at the address.

One connection for all of two servers' threads was not built. It would save more, but most news would then have to cross to another thread.

## Spacing turns by their packets
A write is about sixteen messages, and they share a packet only if they share a turn. On 10 servers, at 8,000 searches a second:

| Between turns | Messages a search | Control threads, a search | Write p50, p99 |
|---|---|---|---|
| 0.5 ms | 5.97 | 159 µs | 9, 21 ms |
| 2.5 ms | 5.37 | 126 µs | 31, 46 ms |
| 5 ms | 5.03 | 108 µs | 59, 77 ms |
| 10 ms | 4.58 | 87 µs | 129, 154 ms |

About 3.5 of those messages are the searches' own. A fixed spacing lets the rest grow with the number of peers. So a server that is crowded
with searches now waits 0.5 ms for each peer that it has just written to, from 2 to 10 ms (c79ecc6). **The price is a write's latency
near the rated load,** about a dozen spacings. While clients take under 30% of the search threads, nothing changes.

Spending part of the pause waiting for the turn's sync, so that the answer leaves in the same turn, cut a write's median on 20 servers from 37 to
31 ms, but woke the thread 2.0 times a search instead of 1.4. A shorter spacing buys as much, so it was not kept.

## Batching batons, against latency
A thread sends all that one turn has for a peer in one write, and never waits for more. The rival (de41446) held each message for
0.5 ms and then to the timer's next millisecond.

| | Sent at once | Held |
|---|---|---|
| 10 servers on all 32 cores, 30,000 a second: messages a search | 4.43 | 4.32 |
| ... CPU a search; p50, p99 | 590 µs; 1.8, 8.1 ms | 589 µs; 2.1, 9.0 ms |
| 100M on 20 machines, 24,000 a second, 15 s: CPU a search | 1,185, 1,174 µs | 1,172 µs |
| ... p50, p99 | 16, 83 and 11, 92 ms | 16, 88 ms |

In one more pair on the host, which other work disturbed, holding sent a fifth fewer messages but failed 13% of searches, against none.
**Batons are sent at once.** At those rates a thread has a message for any one peer only every 6 to 30 ms, so a wait that a search can afford finds it no company.

## What is left on one host
`perf record` of whole cores, at 14,000 searches a second: the kernel is 15% of the search threads, 25% of the control threads and
28% of the generator. HTTP/2, gRPC and protobuf are under 5% of the search threads. A first profile, of the processes alone, had put a third of the
control threads' time in waking up. Most of that was `perf` itself, switching its counters with each thread.

The rest is flat, with one exception. mimalloc goes round a page's blocks in turn, and four fifths of its time went on one load,
of a block that had left the cache. A few spares of each size in front of it (bea5c7b) took allocation from 11.5% of the control threads to about 7%.

**A write p99 of 25 ms is still missed at the promised rate of writes.** With 5,000 inserts, 2,500 deletes and 1,000 searches a second on 10 servers and
all 32 cores, for 20 s, the p50 was 14 ms and the p99 43 ms. Each control thread was then 54% busy, and no function had more than 6% of that. A batch of ten
passes through nearly every server, so it waits for the longest turn of any. Fewer turns for each write is what is left to try: a follower that
is sent an entry which the leader has already synced could apply it and report at once, and spare the round that settles it.
