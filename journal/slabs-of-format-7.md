# The slab of format 7

## The problem
Three things were missing from a slab.
- **Room for edges.** An edge is 12 bits of dictionary entry and 12 of index. A dictionary took 3,584 slabs of other cells, and further
  edges were dropped without a word. By estimate, true neighbours need 4,300 entries at 2B vectors.
- **A radius for each vertex**, which the walk's trigger and the demotion of hubs both need.
- **An interface.** The walk read rows and dictionaries itself, so neither could change alone.

Slabs, journals and logs of formats 3 to 6 must still open. The replicas of a partition have saved different prefixes of one log, and
should be equal when they have replayed the rest.

## Edges
| Option | Bytes for 21 edges | Reach | |
|---|---|---|---|
| 20 bits of cell and 12 of slot, with no dictionary | 84 | 1.8B | A C++ prototype found it 10% faster. It has no room for a cell's second slab. |
| The same, at degree 16 | 64 | 1.8B | Every stored graph would lose five edges, or be built again. |
| 13 bits of entry and 11 of index | 64 | 8,192 entries | It only moves the limit, and halves a slab. |
| Four bytes once the dictionary is full | 64, then 85 | any | At 2B most slabs would pay 21 bytes a vector for one bit. |
| **One more bit each time the dictionary doubles** | 64, 67, 70, ... | any | Chosen. |

The width is a function of the dictionary's size, so nothing records it, and at 24 bits a list has exactly its old bytes. A slab has at most
4,096 × 32 edges, so a dictionary that is compacted at twice that size always has room. A wide list straddles two cache lines. What that costs
has not been measured, since no collection that we have built has one.

## The radius
It is the mean squared length of a vertex's eight shortest edges, without those to its exact copies. It takes 16 bits: an `f32`'s exponent and
eight bits of mantissa. One byte, as in the prototype, cannot span squared distances from 1e-40 to 1e36. A vector now takes 132 bytes, up from 130.

The first plan was to derive radii as an old slab is loaded. That is wrong: a radius depends on the edges at that moment, so two replicas that
load different checkpoints would differ for good. So an old vertex's radius is *unknown*, only commands of format 7 set one, and a reader measures
an unknown one from the codes, without storing it. For the same reason a slab keeps the old limit on its dictionary until it gets its first radius,
which every new link gives it first. Until then its bytes and its digest are the old ones, so there is no migration step at all.

## What a row does not hold
Under the dot product, a simulation cut one hard case from 100 reads to 19 by storing the anchor's product with the code's error. That needs
the exact vector, so it cannot be derived for stored rows, and it takes two more bytes. It was left out.

## Components of a checkpoint
A manifest listed its directory and its sidecar by position, and refused a third blob. Each blob now has a `Component` as its name. An old
manifest gets the names as it is decoded.
