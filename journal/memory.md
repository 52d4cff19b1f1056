# Where a server's memory went

**Problem.** After half an hour of writes on 40 servers the cache had shrunk to nothing, and servers were up to 96 MiB over
`--memory`. And with 30M vectors a server, the ssd profile took no upserts at all.

## Holes between the slabs
A slab grows by being copied, and is copied again if it changes while a checkpoint holds a clone of the graph. The heap counted
what was free by taking each allocation off and adding each release, as if every new slab had gone into a hole. One that has grown never
fits its own, so the count stayed near nothing, and no hole was ever given back.

On three servers with 1M vectors, on a RAM disk of a busy host, 140 MiB of slabs took 160 MiB after two minutes of writes.
A throwaway model of 1,700 slabs, as holes for each hundred bytes in use, after a tenth and after two fifths of growth:

| | Slabs only grow | A twelfth of them are also copied in turn |
|---|---|---|
| Best fit, with padding for alignment and dictionaries among the columns, as it was | 5.0, 4.3 | 12.3, 12.0 |
| **Best fit, exact, with dictionaries apart** | 2.8, 3.1 | 11.2, 11.1 |
| First fit, by address | 8.1, 7.4 | 14.7, 14.3 |

So no way of placing them does away with holes. The heap now lists them exactly, apart from its memory (`allocator/src/holes.rs`), and the
largest are released. That breaks up huge pages, which slows walks ([walk-speed.md](walk-speed.md)). When holes were held to a sixteenth of
the cache, half of the graph was on small pages within minutes. They may now take a 24th of the budget, and less as the cache runs out.

Ten servers with about 3.2M vectors each were given 500 MiB, which leaves no cache, and 85 s of `trellis bench run --rate 500 --inserts 5000
--deletes 2500`. One run each, on a busy host. The old heap ran second, with some 2% more vectors.

| | One server's heap, resident | Peak of each server | Items refused |
|---|---|---|---|
| Before | 462 MiB | 558 to 580 MiB | 10,341 |
| After | 429 MiB, of which 420 in use | 527 to 533 MiB | 0 |

## Headroom
Upserts stopped when the replicas left a tenth of `--memory`. The rest of a server hardly grows with them, so that is now at most 256 MiB, and
the slack above the cache at most 64 MiB. By the arithmetic in [disk-layout.md](disk-layout.md), 30M vectors then fit the profile with room to grow.

## What is left
**A server with under 1 GiB could pass its budget,** as both did above, until [H13](bug-H13-small-servers-exceed-memory.md) kept more back. Under heavy writes the rest of the process takes about 100 MiB: 49 in
the system's allocator, 18 in mimalloc, and 14 for the program. A tenth of a small budget does not cover that. With 658 MiB and more, where the cache
had room to give, no server passed its budget in any of our runs.

Writes also cost the cache about 50 MiB of its 220 at 3M vectors a server, in unsaved changes, holes and buffers. By
[record-cache.md](record-cache.md) that is a sixth more reads, and it has not been won back.

## The ssd profile at 100M, again
In format 7 it [refused inserts](separate-machines.md#the-ssd-profile-has-no-room-for-inserts-at-100m) on 10 and 20 servers. Nothing had leaked: the caches still had room. Those runs had 572 B of files for each vector. Records and the directory take 434 of them,
and a slot 132. The other 6 are dictionaries, of about 1,300 entries for each slab, which grow with the collection.

| B for each stored vector, by arithmetic | 10 servers | 20 |
|---|---|---|
| The profile, less the headroom | 143.0 | 144.8 |
| ... and less 77 MB for routers: the mark for inserts | 140.4 | 139.7 |
| The replicas | 140.2 | 140.2 |
| **The replicas, with entries of four bytes and not eight** | 137.2 | 137.2 |
| **The mark, once the headroom covers routers** | 143.0 | 144.6 |

A large server keeps back 256 MiB where its work takes 88, so half of the difference now goes to routers. A third of their charge is for a second generation, which is seldom there.
Simply lowering the headroom would have taken the same slack from servers with small routers too.

The first decoding of the short entries had a branch for each edge, and cost a search 5 µs. A list's entries are now decoded together.

A test builds such a slab, and checks for 3% of room. **No 100M collection was run again,** and tombstones can take that room in a long stream of deletes.

## The rules in detail

Replicas may take 90% of a server's `--memory`, but leave at least 88 MiB and need never leave more than 256. A server that is too small for
that holds 58 MiB of them, and with under 128 MiB it does not start. Replicas are placed only within 87%, and at
least 6 MiB short of the limit. Vectors of over 512 dimensions lower the limit by up to 31 MiB, on servers of 128 MiB or more. Near it, upserts wait for
checkpoints. Every collection
also takes about 300 bytes a dimension on every server, even if it is empty. Upserts can fill a server further, so a server may also be
given as much as a partition's other servers hold, if it is no smaller than they are. Read replicas make way for a rebuild or a move.

Until replicas take 90%, a server still takes an overwrite whose old vector it holds.
