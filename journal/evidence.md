# Earning rungs by trials

## The problem

[The ladder](ladder.md) has cheap rungs and dear ones, and something must say which a search needs. The [recall monitor](recall-monitor.md) could not:

- It had one strictness for a whole collection, so a hard kind that was 1% of a stream moved nothing.
- It could only make searches stricter. Every search so paid for every rule that any data had needed (bug 224).
- Its truth was a scan of 1,024 cells for one query, at 7 ns a code. Within [0.5% of a core](shadow-budget.md) that gave a check every few seconds, and `measured_recall` was null in all 62 readings of one test.

## What the evidence says

The rule was chosen by replaying recorded searches of 214 kinds of query in 46 data sets, with ten servers in one process and k = 10. Each kind was a vanishing share of a stream of held-out rows.

| Controller | Kinds under 0.95 (the least) | The stand-in, µs a search |
|---|---|---|
| 5b5237a6's rules | 4 (0.870) | 346 |
| One rung for all, by the mean of the trials | 82 of 2,272 pairings of two kinds | |
| Bins, aiming at half of the allowed misses | 0, but 0.933 on sets regrown to 3.2M rows | 228 |
| Bins, aiming at a quarter | 0, and 0.956 at 3.2M | 281 |

So the aim is a quarter, and a half on saturated servers. Regression, trees and k-means over the signs were no better than bins, and their state does not add up across servers.
The stand-in cost 3,048 µs a search with no trials, 783 after 1,000, 309 after 4,000, and 231 after 24,000. That is why an import must earn its evidence beforehand, and why counts fade over 8,000 trials.

A kind that shares all seven bins with easier, commoner queries cannot be told apart. If it is a share *s* of each, it misses at most the aim divided by *s*.

No sign describes a filter, so filtered searches have their own table, which can only raise them above rung 4. The same rule serves a cluster that is being upgraded, so that finalizing takes none of its capacity.

## Queries for a collection that nobody has searched

| Option | Verdict |
|---|---|
| Hold rows out of the import, try them, and then upsert them | Not built. It needs a second way in for payloads, repeated ids and resumed rounds, and does nothing for upserts or upgrades. |
| Try a vector before it is inserted | Not built. The write would wait for a batch, or race with it. |
| **Try stored rows, with their own vertices hidden** | One mechanism for imports, restores, upserts, upgrades and lost evidence. |

A hidden vertex still took its neighbours' edges, so the graph around it is slightly worse than around a new query. That errs on the safe side. On five real servers, with 1.5M rows of the stand-in and k = 10:

| Queries | Mean bins of the seven signs | Misses at rungs 0 to 5, % |
|---|---|---|
| 5,183 hidden rows | 32.31 36.26 30.97 32.27 33.38 34.08 33.53 | 1.29 0.96 0.78 0.50 0.22 0.09 |
| 261 new ones | 32.34 36.30 31.00 32.23 33.43 34.29 33.52 | 1.07 0.80 0.69 0.34 0.11 0.04 |

The first version tried every row for 1, 10 and 100 results, and climbed until a rung missed nothing. A search for 100 rarely does, so those took 91 of the 107 s that shadow searches worked, a third of it above rung 5.
Now a climb ends at a fifth of the allowed miss, and a quarter as many trials are wanted for 100.

## Where the evidence lives

The first plan was a table in the metadata, merged every second. But every change of the metadata is sent whole to every server, and synced there twice. It would also stop learning whenever
that group had no majority, which is when a changed stream must still lose its cheap rungs. And applying trials would have become a frozen format.

Instead each batch's outcome goes to every server, and each adds it to its own copy. Counts commute, so the copies differ only by the order of fading. A server saves its copy every 10 s, and takes a peer's
when it starts, or finds that it is 2,000 trials behind. No copy is ever needed.

Writes fade a copy by a factor of e for each quarter of the server's rows. That one rule replaces rules for doubling, churn and new cells, since a reassignment is a write too. A new partition
fills from nothing, so its writes count against its share of the whole collection. Otherwise a new server would lose its evidence just as it took its load.

## Exact truth

A batch lies in the lanes of the import's integer kernel, so the scan needed no new `unsafe` code. A query comes with the last distance of its answer. A code that is within four standard deviations of that is decided
by its record. Where codes are too coarse to rule anything out, a query is given up after 131,072 records on one server.

A first version bounded the codes' errors again for every 128 codes, which took a seventh of its time. It now does so once for each anchor.

Writes race with a trial in two ways, and both would have been more than noise:

- A client that searches for a vector and then saves it would have had a measured recall of 0 at k = 1. So if a true neighbour is newer than its replica's last checkpoint, the search is made again at its rung, and judged by that.
- An id that is overwritten all the time would be missed at every rung, and make its bins exact. So a recent neighbour that rung 4 misses is read again, and the trial is dropped if it has changed.

A shadow search that fails counts as no better than the rung below, but only up to the fallback. Counting it as missing everything would let two stalled batches make a whole collection's searches exact.

## The budget

Each server charges its scans and its shadow searches to 3% of its search threads, and tells the caller how long it will take to pay. The caller waits for the slowest. So servers take turns with no agreement,
and one server that gets all of the traffic may use all of the budget.

## What it gained: nothing yet against 5b5237a6

Ten servers on 32 cores of an AMD EPYC, 10M rows of the stand-in as f16, each run straight after its own import. The builds took turns. This is the ladder as it first landed, with the spot check still in the walk.

```sh
trellis cluster up --dir c --servers 10 --base-port 7700 --share-files
trellis bench load --rows 10M --datatype f16
trellis bench run --concurrency 384 --seconds 15 --insert-share 0 --delete-share 0
trellis bench run --rate 20000 --seconds 15
```

| | 5b5237a6 | With evidence |
|---|---|---|
| Import, s | 97, 93, 93 | 116, 103, 101, of which 11 for trials |
| Flat out: CPU a search, µs | 883, 763, 715 | 916, 807, 804 |
| Hand-offs | 0.57 | 0.75 |
| Recall | 0.9885, 0.9889, 0.9889 | 0.9889, 0.9886, 0.9903 |
| `measured_recall` after those 15 s | none | 0.9884, 0.9902, 0.9887, each ± 0.004 |
| 20,000 a second with writes: CPU, µs | 1,180, 941, 994 | 1,178, 1,032, 1,033 |
| Partial or failed, % | 0.88, 0.01, 0.43 | 2.13, 0.21, 0.06 |

The aim was two thirds of the CPU, and the ratio of the medians is 1.06. So bug 224 stays open. The guess was that the replayed walks' saving would carry over to servers. What is known of why it did not:

- The monitor's thread took about 8% of the servers' CPU in the first run after each import. The budget counts 40 search threads on these 32 cores, and all ten servers begin a batch before any has paid.
- A scan took about 1.9 ns a code for each query at import, records for 100 results included. The estimate, from a bare AVX-512 kernel, was 0.5.
- Searches hand off a third more often, and each hand-off costs a real server about 220 µs.
- Replaying the trials of 1.5M rows gives 78% of a saturated server's searches rung 0, but 6.4% rung 4 and 1.2% more, for their rare bins. On a server that is not saturated only 2% get rung 0.

[spread-of-misses.md](spread-of-misses.md) has the counts at 10M, and the rule that replaced the two aims.

### The rated load at ef03d063

The same servers and data, on an EPYC without AVX-512, with the spot check gone from the walk. Traffic was skewed, holds lasted 20 s, and the builds took turns.

| | 5b5237a6 | ef03d063 |
|---|---|---|
| Rated load, searches a second, lowest first | 18,340; 19,152; 22,185 | 17,056; 17,563; 17,563 |
| Recall and hand-offs at that load | 0.988; 0.63 | 0.994; 1.1 to 1.2 |
| Searches alone, flat out: CPU, µs, and hand-offs | 780; 0.63 | 646; 0.95 |

So a search got cheaper flat out, and the rated load still fell to 0.92 of the release's.
