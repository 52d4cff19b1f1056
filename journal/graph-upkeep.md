# Keeping the graph good without a rebuild

An insert picks its edges and offers each target an edge back. A full target must evict one, knowing nothing
of its neighbours in other partitions (over 40% of them). A sweep takes edges away. The aim was that after any
churn a search needs at most 1.2 times the work that it needs on a fresh import.

## The experiment
`cargo run --release -p trellis-import --example churn -- base.fbin` imports 100,000 stand-in vectors into 12
partitions, replaces the oldest vector again and again, and reclaims at 2%. It reports the steps, and the codes
scored after the scan of the home cell, that recall@10 0.95 takes over 4,000 queries. Each figure is one run, so
differences of about 3% mean little. The walk is a plain beam search, with no hand-offs. That is the example at d7f54cc.
[hub-demotion.md](hub-demotion.md) has what it measures now, and the later rules.

## Rules tried
After one replacement of everything, which is as bad as three. Commit a9038c2 has the switches for the rows
marked *; the others ran on working copies just before or after it.

| | Steps | Codes | Relinked for each insert |
|---|---|---|---|
| The import | 18.0 | 237 | |
| New edge in the middle of the list, last one evicted; 64 candidates | 24.9 | 281 | 0.09 |
| * Evict the longest covered edge, else the last; relink below 14 edges | 23.9 | 273 | 0.08 |
| * ... and mend each lost edge from its target's neighbours | 22.9 | 277 | 0.01 |
| * No mending, but 96 candidates, and relink below 18 | 21.7 | 265 | 0.15 |
| * ... and mending | 21.5 | 272 | 0.00 |
| * ... with tighter cover factors too | 20.9 | 274 | 0.07 |
| * No mending; a lot decides between local and remote edges | 22.3 | 269 | 0.20 |
| * ... with 128 candidates | 22.2 | 275 | 0.14 |
| * ... with 96, and remote edges evicted at random instead of by position | 23.3 | 285 | 0.20 |
| **Chosen**: the lot, 96 candidates, relink below 20; three replacements | **22.0** | **265** | 0.30 |

- **Eviction matters little under churn and much under growth.** The first rule took 28.5 steps when the same
  cells were filled from nothing, and the lot 21.7.
- **Evicting covered edges alone is a trap.** Only local edges can be seen to be covered, so under growth the
  share that cross partitions rose to 61%, against 46% on import. With the lot it is 49%.
- **Mending was the wrong guess.** It restores the degree but gains at most 5%, and all three replicas would do it
  for each of a deleted vertex's 28 in-edges. Relinking searches on one. Misses were spread over old and new
  vertices alike, so there was no small group to repair.
- **Fewer edges are worse**: an out-degree of 20 cost 19% more steps than 28, and 16 back-edges instead of 28, 13%.

## The result

| Steps / codes | Imported | Replaced | Grown from empty, in one cell |
|---|---|---|---|
| Stand-in, 100,000, three times | 18.1 / 237 | 22.0 / 265 | 25.2 / 476 |
| Stand-in, 400,000, once | 23.8 / 327 | 29.9 / 375 | |
| Fashion-MNIST, 28,000, three times | 9.6 / 33 | 9.7 / 35 | 10.1 / 135 |

**The aim is met in codes (1.12 to 1.15) and missed in steps (1.22 to 1.26)**, so a worn graph needs a beam about a
quarter wider. A single cell misses it on both counts, mostly because its scan is no head start: with only 256
seeds each, a rule close to the chosen one took 26.3 steps against the import's 23.4. Memory rises from 151 to
159 bytes a vector and levels off. One `link` took about 1.8 µs on a busy host, and an insert makes 28.
The leader does the measuring for all but two of them, and the other replicas only splice.

## The maximum degree
An import of 400,000, with `DEFAULT_MAX_DEGREE` changed. Below 28 steps rise quickly; above it, 8% more memory
buys 10% fewer steps and no fewer codes.

| Degree | Steps | Codes | Bytes a vector |
|---|---|---|---|
| 24 | 28.1 | 336 | 139 |
| **28** | 23.8 | 327 | 151 |
| 32 | 21.5 | 330 | 163 |

## At degree 21
Edges now fill one cache line ([walk-speed.md](walk-speed.md)), so the rules were tried again, for a cheaper insert as much as for a
better graph. One run each, on working copies. The import takes 23.0 steps and 231 codes. "Doubled" is an import of half, and
then inserts of the other half.

| Steps / codes | Replaced once | Relinked for each insert | Doubled |
|---|---|---|---|
| The rules above | 28.3 / 248 | 0.29 | 24.9 / 241 |
| **Chosen**: a full vertex refuses a back-edge that one of its edges covers | **27.8 / 245** | 0.29 | **24.5 / 240** |
| 96 candidates, of which only the best 32 are expanded | 33.6 / 270 | 0.31 | 28.4 / 262 |
| 64 candidates | 29.3 / 245 | 0.33 | 25.6 / 239 |
| 160 candidates | 27.1 / 250 | 0.26 | 24.0 / 243 |
| 14 back-edges, and none on relinking | 29.6 / 241 | 0.83 | 25.5 / 245 |
| Up to 12 more back-edges, from candidates that have room | 28.1 / 253 | 0.07 | 24.9 / 241 |
| Pruning from a cover factor of 1.2, or of 0.9 | 28.7 / 244, 28.2 / 247 | 0.33, 0.28 | 25.8 / 243, 24.8 / 240 |

- **There is no cheap linking search.** Expanding fewer vertices was the guess, and the worst row. A narrow search stays near
  its home cell, so edges that cross partitions fell from 44% to 38%, and the graph that results leads the next search no better.
- **Fewer back-edges cost more than they save**, because they are what refills the edges that sweeps take.
- A worn graph takes 1.21 times the steps and 1.06 times the codes. Its vertices have 19.4 edges, so it follows 1.12 times the edges.
- Offering edges to candidates with room saves most relinking, but only when deletes keep up with inserts, and each linking baton
  would have to carry degrees. It was left out.

On three real servers, `trellis bench load --rows 300k --seed 92` and then `trellis bench replace --times 1 --count 3k` ended at 48.2 vertices
expanded for a recall of 0.965, against 48.3 for 0.974 on a fresh import. So the work is the same, for a point less recall. One pass cannot show
that disk and memory level off, and the run of three passes at 1M has not been repeated at this degree.

## Dot product
Edges are chosen by Euclidean distance. When lengths vary, a search ends among the longest vectors, whose
neighbours are all shorter and cover each other, so pruning left them few edges. Recall@10 of the real search (the
`handoffs` example, with its metric changed) on 43,000 stand-in vectors times exp(σ · normal), at beams 32, 128 and 512:

| An import's spare edges go to | σ = 0.3 | σ = 1 |
|---|---|---|
| nothing | 0.60, 0.78, 0.91 | 0.54, 0.71, 0.88 |
| the nearest | 0.70, 0.89, 0.99 | 0.86, 0.98, 1.00 |
| **the greatest dot products** | 0.77, 0.94, 1.00 | 0.93, 1.00, 1.00 |

Such data still needs a far wider beam than data of one length. Live linking fills its spare edges by the same rule, from
candidates found by Euclidean distance. What that gains under churn has not been measured.

## Vertices with no edges of their own
A linking search that had failed used to look like one that had found the vertex alone: both gave an empty list. So the leader guessed. It repeated such a
search 30 times, or not at all if its partition had one vertex, and then marked the vertex as linked. Three seconds of overload were enough to leave vertices with no edges for good.
Now a failed search says so, and is repeated without limit. A vertex whose chosen neighbours have all been deleted meanwhile is searched for again too.
`replica/tests/write_path/linking.rs` makes both cases, and every run of the simulator ends by looking for such vertices.

## Orphans
About one insert in 200 leaves a vertex that nothing in its partition leads to. A reachable neighbour adopts it. If
that one is full, the orphan is spliced into one of its edges, so nothing else is cut off and one pass ends with no
orphans, also among 5,000 duplicates.

The leader searches its live graph 512 vertices at a time (`leader/orphans.rs`). A vertex that is linked meanwhile looks like an orphan, so
before adopting one it checks whether a neighbour that was reached leads back to it. Only a search that no edit has disturbed counts for `check`.
