# Stamps as a tree, and points that are derived from it

**Problem.** Independent tests of versioned writes found a dozen bugs with two causes. A write edited the JSON at once, so it could fail on,
or leave behind, what a late write would have replaced. And each stamp spelt its whole path, in the payload's own room.

## What a write does

| Option | Verdict |
|---|---|
| Edit the JSON, and put back whatever has a newer stamp beneath the path | What [the first design](versions.md) did. Each late write visits all that is beneath it, and every special case is a way for order to show. |
| The same, with marks for "an object since this version" | It converged in a model, and still costs the whole subtree for each write. Not built. |
| **Record the write at its own node, and work the JSON out afterwards** | Chosen. A node keeps only its newest write and its newest mark, and a maximum does not depend on order. A write costs its own length. |

The marks are needed: after `a.b` is set at 3 and removed at 5, `a` is an empty object, in whichever order those come. Format 9 has no place for
a mark. It is stored as the removal of a member with a reserved name, which older servers already treat as "make the objects on the way".

## Existence

A point exists if its vector is newer than its last delete. Members that are newer than the delete stay with the grave as its *remains*, since the upsert
between the two may still come. Dropping them brings back [bug 760](bug-760-delete-between-a-change-and-a-merge.md).

So a change of a deleted point is saved, and a later merge shows it. To void it instead, the directory would have to know the first upsert after the
delete, whatever delete comes later. That needs the version of every merge, without bound. A change of an id with no point and no grave is still `not_found`.

## Room

Names are 64-bit hashes, and a stamp is its distance from the newest. They have room of their own, [which they cannot outgrow](bug-3025-deep-removals-are-forgotten-early.md). A point remembers up to 4,096 removals. Beyond that the oldest
quarter is folded into the stamp of each one's object, so an older write within that object is stale: the removed member cannot come back, but a very late change of its neighbour is dropped.
Expiry by time would be kinder, but a record has no clock, and its partition is not the one that counts the graves' ticks.

## Declared types

Only a place has parts, so only `geo` fields need the result. Other collections pay nothing. A versioned write is refused for good only if it would spoil a sound place.
Half of a place [is stored](bug-3023-3024-halves-of-a-place.md).

## What is still open

- `too_large` [depends on order](bug-3401-too-large-depends-on-order.md): a change that fits only after a late removal is refused if it comes first.
- In format 9 a grave has no remains, so [the point stays](bug-3403-a-late-delete-dropped-newer-changes.md) for the changes that overtook its delete.
- Whoever can read the files can confirm a guess at a removed name from its hash.
