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
