# Measuring a collection that changes under the measurement

## The problem

Recall has to be scored against the data that was live when each search ran, while thousands of writes a second
change it. The generator shares its cores with the servers, so whatever it spends is taken from the result. And a
rated load takes a dozen trials on one collection, which is too slow to import again for each.

## Choices

**No stored vectors.** A stand-in row is a function of the seed and its number. Making one takes 3.3 µs (100,000 rows
in 0.33 s on one thread), so the importer, the writer and the scorer each make the rows that they need. Seven seeds all
passed the recipe's gauge of difficulty, at an intrinsic dimension of 16.3 to 16.8 (at least 15 is required) with 0.44
to 0.46 of the top ten in the query's own cell (at most 0.52).

**The live set is two counters.** Inserts take the next ids, and deletes follow an invertible shuffle. So an id leads
straight to the numbers of its insert and its delete, and so to their times in a flat array. That is cheap enough to do
for every hit of every reply, with no lock and no hash table. Deleting in id order would be simpler still, but it would
walk the id directory in its own sort order and make it look faster than it is.

**Truth afterwards, in one pass.** Keeping exact neighbours up to date during a run would take CPU from the servers.
Instead a uniform sample is kept, and one brute-force pass serves all of it, each query skipping the rows that were not
live during its own search. The top 100 of 10,000 queries over 10M rows took 20 s on 32 cores, including making the
rows. On 100 queries over 1M rows the neighbours were the same as faiss's.

At 100M that pass was the larger part of a measurement, so it now gives up on 128 pairs at a time as soon as their
first 16 or 32 components put them all beyond the tenth neighbour (`standin/src/exact/sieve.rs`). That is still exact.
Scoring 4,000 searches against 100M rows takes 54 s on 8 cores, and making the rows is about half of it. The first
version of the sieve was 30 times slower, because the compiler had not vectorised it.

**Several generators.** One VM's network gave out near 25,000 searches/s, long before its cores. With `--assistants`,
other machines send equal shares of the searches, and their histograms are merged. Only the principal writes, so only
its share is checked against the write history and sampled for recall. The others' replies are checked for order and duplicates.

**A kernel timer for pacing.** Tokio's timers round up to a millisecond. Latency runs from the scheduled send, so that
rounding would be added to searches whose median is about half a millisecond. With a timerfd, the median send was
0.13 ms late at 10,000 searches/s, on a host that was busy with other work.

## What the generator costs

`trellis bench run --rate R --insert-share 0 --delete-share 0 --beam 10`, against 3 servers holding 300 vectors so that
they do next to nothing, on the same busy host:

| Searches/s | Generator threads | Generator CPU a search |
|---|---|---|
| 10,000 | 1 | 43 µs |
| 15,000 | 1 | 30 µs |
| 40,000 | 2 | 18 µs |

It falls because more searches share each wake-up and each write to a socket. A profile at 15,000 is flat: 30% in the
kernel, 17% making queries, and 0.5% checking replies. The first default was 20,000 searches/s for a thread, which
at the unbatched cost leaves the thread almost no idle time; 12,500 was next. With the router of 10M vectors a search
costs the generator 76 to 100 µs, and at 8,000 to 12,500 a thread it ran late, so it became 6,000. With
[batches and a quicker router](client-batches.md) it is 17,000.

## Wrong guesses

- Plain Poisson arrivals seemed the honest choice, but in 20 s they delivered 133 deletes/s where 150 were asked for,
  and with a fixed seed every such trial would have been light in the same way. Arrivals are now as random, but their
  number is exact.
- One failed probe was taken as proof of overload. In an early search 1,965/s had a p99 of 4 ms in one trial and 23 ms
  in the next, with much the same median. A probe that fails now [gets a second try](bug-810-one-probe-capped-a-rating.md). A hold does not.
