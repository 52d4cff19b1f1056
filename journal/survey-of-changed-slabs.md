# Surveying only the slabs that have changed

## The problem
A replica that had any write looked at all of its slabs for [far groups](bug-W6-later-groups.md) every 100 ms, on the control thread. At 2 billion rows a
server has 39 replicas of about 2,200 slabs. At 0.9 to 2.6 ms a pass, that is from a third of the thread to all of it, for about one insert each.

## The change
The survey keeps what it has found, by slab. A pass looks again at the slabs that had an insert, and at those with a finding whose count of live vertices
has changed. No other delete can alter the list, so deletes need no hook. The list is encoded again only if its members have changed.

The limits for "far" come from a sample of the whole partition. They are taken again, in a whole pass, after writes to a thousandth of the rows, when the router
changes, and when deletes have used up the spares of a full list. So a small partition behaves as before.

## The gain
`cargo run --release -p trellis-graph --example survey -- 2200 GROUPS` has 3.85 million Gaussian rows of 96 dimensions. These are the ranges of three runs'
means over 1,000 passes, whole ones included, old and new alternately on a busy host.

| Inserts, and as many deletes, between passes | No far groups: before | After | 5,000 far groups: before | After |
|---|---|---|---|---|
| 1 | 0.86 to 1.7 ms | 1.0 µs | 38 to 45 ms | 45 to 56 µs |
| 10 | 1.8 to 2.6 ms | 21 to 22 µs | 45 to 82 ms | 0.51 to 0.58 ms |
| 100 | 1.8 to 3.7 ms | 0.21 to 0.28 ms | 45 to 47 ms | 5.2 to 5.5 ms |

The first row's runs were too short for a whole pass, which doubles its 1 µs. The cost now follows the writes, and not the size: about 2 µs for each, or
50 µs where every slab has a far group and all of its slots must be read. No server was run at that size.

## Not built
- **Comparing every slab's counts** needs no state, but is still a cache miss for each slab.
- **Keeping every slab's findings** needs no spares, but can take 512 points for each slab.
- **One budget for a server's surveys** would bound the cost by delaying new groups. It is not needed at these figures.

A pass still compares the counts of all slabs that have findings. Between whole passes, a list that has overflowed may hold a nearer group in place of a farther one.
