# Making the way in cheap

**Problem.** A walk should take about 60 µs, and a profile of d7f54cc showed the client and the load generator taking 92 µs a search.
[Batches that form by themselves](client-protocol.md) seldom do: a generator thread sent 6,000 searches a second over 30 streams,
so nearly every search had a packet and a wake-up to itself, each way.

All figures are from an idle 32-core EPYC, with ten servers of three search threads holding 1M stand-in vectors. The servers still had the
old walk. Each run is `trellis bench run --insert-share 0 --delete-share 0` for only 2 s, so differences of 5% mean little.

## The rule
The client [no longer lingers](seats.md#what-was-kept), since that had stopped saving the servers anything.

New searches for a server join one stream's batch. It leaves as soon as one of these holds:

- No more searches are at the server than are waiting. So one or two in flight never wait, and a closed loop keeps the server supplied.
- It has 16 searches, or one with under 30 ms left.
- A millisecond has passed, to which Tokio's timer adds up to one more.

There is still a stream for each search thread. One for the whole server would use one thread, or need a hop between threads.

## Each change's own gain
`--rate 20k --k 1 --beam 1`, one run each unless two are given. Times are in µs a search.

| Generator threads | Wakes every | Linger | Generator | Search threads | p50 / p99, ms |
|---|---|---|---|---|---|
| 4, and the old router | 100 µs | none | 105 | 644 | 2.5 / 6.2 |
| 1 | 100 µs | none | 50, 49 | 597, 604 | 3.2 / 7.0, 2.9 / 6.6 |
| 1 | 500 µs | none | 45 | 587 | 3.2 / 6.8 |
| 1 | 1 ms | none | 44 | 591 | 3.7 / 8.3 |
| 1 | 100 µs | the rule | 44 | 548 | 3.3 / 7.1 |
| **1** | **500 µs** | **the rule** | **38** | **531** | 3.4 / 7.2 |
| 1 | 500 µs | while any search is at the server | 36 | 509 | 3.7 / 7.5 |
| 1 | 500 µs | the same, for 0.2 ms | 39 | 546 | 3.3 / 6.8 |
| 1 | 500 µs | the same for 1 ms, and answers linger too | 35 | 521 | 4.3 / 8.0 |

The guess was that lingering would be the client's largest gain. It is the servers': about 55 µs, most of it user time. The generator gains
most from having fewer threads, since a thread that seldom sleeps pays for few wake-ups. At 20,000 a second it was 80% busy, so the default is 17,000.

**What it costs.** A closed loop that leaves the servers idle is limited by latency. With 32 in flight, no lingering gave 15,100 searches a second,
the rule 12,700, and lingering while any search is at the server 10,300. That is why the rule is the cautious one. Lingering at the server cost 0.6 ms
and gained nothing. Neither variant was committed; the first is `count < self.unanswered` in `Queues::may_linger`.

## Before and after
`--rate 17k` at default settings, alternately against the same servers. The new generator still woke every 100 µs.

| | Generator, µs | Search threads, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 108 / 106 / 108 | 880 / 866 / 887 | 3.3 / 3.2 / 3.4 | 6.1 / 6.1 / 6.7 |
| After | 51 / 51 / 51 | 763 / 792 / 770 | 4.4 / 4.6 / 4.5 | 7.9 / 8.2 / 8.0 |

Asked for 200,000 a second on a collection of 50 vectors, ten threads sent them all with a p99 lateness of 0.3 ms, for 31 µs each. The few servers
that held it answered 182,000. The old generator's 34 threads took 67 µs, and got 65,000 answered.

## The roofline
Of those 51 µs, the kernel has 35%, HTTP/2 and gRPC 12%, Tokio 9%, routing 13%, making the query 8%, allocation 7%, the client's own code 5%, protobuf 3%
and checking and counting the reply 1.5%. So about 25 µs is spent on packets and wake-ups, and 25 on the search itself. A thread that had fallen
behind, and so had large batches and warm caches, took 11 to 13 µs, though its searches were failing. That is near the floor. The API takes 3.6% of the search
threads' time, or about 30 µs, apart from the kernel, and two thirds of that is HTTP/2. Its own code is 0.7%, so it was left alone.

Both ends are thus limited by packets. A client that sends 1,700 searches a second to each server cannot gather more than three in 2 ms. Larger batches need
one set of connections for all of the generator's threads, which was not tried.

## Other findings
- **Tokio's budget made a backlog quadratic.** A task may take 128 ready answers in a turn. The rest wake themselves, so a `FuturesUnordered` polled
  thousands in every turn. That was about a fifth of an overloaded generator's samples. A search now runs unconstrained.
- **A changed router had one second to arrive**, on a connection shared with searches, and was decoded on their thread. The time-out ejected the server.
  A refresh now carries only the map's version, and a new map has its own connection and task.
- **The first server is chosen as before.** A C++ prototype found that adding a slowly learnt bias brought the busiest of ten servers from 1.04 to 1.02 times
  the mean, and of forty from 1.21 to 1.05. Here the preference for a low load gives 1.04 to 1.07 on ten. The bias is worth trying on twenty or more.

## The batch call
Python spent 224 µs on a search with d7f54cc's client, and reached 4,400 a second. With batches it spends 25 to 30 µs, and reached 19,800, 31,300 and
24,700 a second on the 50 vectors, on a busy host. So JSON is enough, and raw bytes were not added. On the 1M vectors that host's starved servers
gave only 1,900 to 4,500 a second, and it has not been timed there on an idle one.

A deadline counts from the arrival of the call, so that the reply comes within it. With the usual 50 ms, a thousand searches would then mostly fail,
so the default grows with the batch. For the same reason `search_many` has no fixed size of batch: it starts with two searches, and aims for a twentieth of the deadline.
