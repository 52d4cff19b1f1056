# Columns for declared fields

## The problem
A [filtered search](filters.md) asks three things of a field: whether one vertex matches, which slots of a slab do, and which slabs have any. Payloads are on disk, and change at up to half
the search rate. Only the chosen options were built, so the others have no figures but a C++ prototype's.

## Layout
| Option | Why not, or why |
|---|---|
| Eight bytes a slot | A flag would cost as much as a price, and nothing says which values a slab has. |
| One byte of quantiles, and the exact value beside it | The prototype's fastest scan, 132 µs against 160 for two bytes. But quantiles go stale as data drifts, and every type needs its own code. |
| A list of slots for each value | It cannot test one vertex, which a walk does hundreds of times. |
| **The slab's distinct values in order, and a two-byte rank a slot** | It is exact and the same for every type, and the values are the slab's set. A new value shifts the ranks in one SIMD pass. |

Every value is first made a 64-bit key that sorts as it does, so every comparison is a few spans of keys. A keyword's key is a hash, so replicas need no dictionary and a baton carries no strings.
Ids are not hashed so short, since any two of billions may collide. Here only a collision with the very keyword that is asked for matters. It is SHA-256, so that a tenant cannot craft another's.

A B-tree in each replica leads from a keyword or an integer to its slabs. With it a seller's search scores about 100 codes, and looks at no other slab.

## Not stored
Storing columns would add a component to checkpoints, with its own merging, copying and repair. Building them at load costs a read of every payload, and makes declaring a field later the same code.
It also lets replicas differ, because a column may answer "maybe", and the payload is then read. That one answer covers undeclared fields, a build under way, values of the wrong type and bad blocks.
Load time at 100M is not measured.

A field may be declared over values of another type, so a backup may hold such values. The first version then refused to restore it.

## Cache misses
Testing one slot is three misses in a row, and took 13% of a search at 10% matching and 17% at 0.1%. Prefetching each level for a whole batch was not timed by itself, since the walk changed at the same time.
Across both, the ratio to an unfiltered search's CPU went from 2.4 to 1.9 at 10%, and stayed at about 5 at 0.1%.

## Posting lists after all
At 3M on ten servers, the columns took about 40% of a search at 1% matching or less. Each slab cost a pass over 55 cache lines for the first condition, several passes over a mask of 512 bytes, and two
misses for each slot that a later condition tested.

- **Each column also keeps its slots in the order of their ranks,** for 2 B a slot and 2 B a distinct value. The first condition then reads only its own few slots. If it leaves over 256, the old passes run.
- **Sixteen of its keys lie in its header.** They place a range among the ranks to within a sixteenth, so seven slots in eight are tested by their rank alone.
- **Listed vertices are not judged again** as they are scored. With the first two changes, that was about 15% of a search at 1%, and cancelled their gain there.

These are servers' µs a search, from one run of 2 s each, flat out with no writes, on 16 cores of a busy host. Only the first row had LTO, and the last has other changes to the server too.

| | None | 1% | 0.1% | 0.01% | One seller |
|---|---|---|---|---|---|
| Before | 336, 319 | 1,532 | 1,740 | 3,411 | 956 |
| Lists and pivots | 370, 357 | 1,551 | 1,297 | 1,863 | 951 |
| No second verdict | 315, 401 | 1,262 | 1,174 | 1,915 | 1,001 |
| Throughput against none, before | | 0.33 | 0.29 | 0.14 | 0.43 |
| And after, against the faster run of none | | 0.37 | 0.39 | 0.24 | 0.34 |

Recall stayed between 0.979 and 0.996. At 0.01% the columns are now a fifth of the time. About a sixth is the router, since each of 4.7 holders ranks the cells anew. That order now
[travels in the baton](marketplace.md). Huge pages for the columns are untried. A seller still takes 5.2 hand-offs, where three would be the least that covers ten servers.

## Counting
Counting 15,100 matches of 3M by reading them did not end in 8 s. One replica of each partition now counts them in its columns, which took 0.15 to 0.19 s for 15,000 and for 150,000. Up to 0.1 s of that is by design: the
replica waits for a lease that was asked for after the call.

## The marketplace's mix
`trellis bench run --filter marketplace --change-share 0.5 --k 100 --p99-ms 25` filters seven searches in ten. Its changes move a price within its cent, so they rewrite the column that the filters read, and yet
every answer can be checked. On the cluster above, with 96 dimensions, one hold of 6 s at 1,500 searches a second had recall 0.990 and p99 20 ms. [marketplace.md](marketplace.md) goes on from there.
