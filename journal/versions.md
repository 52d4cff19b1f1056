# Versioned writes

**Problem.** A queue that redelivers and reorders left 62 of 160 listings stale, and brought back 16 of 40 deleted ones. And no server can see that a write has been [delayed in the network](bug-351-writes-that-aged-in-a-socket.md).

[A later design](stamps-as-a-tree.md) replaced the list of paths, and the two special cases below.

## What a point remembers

| Option | Verdict |
|---|---|
| One version for each point | It loses data. A change of price at version 4 that arrives after a change of title at 5 would be called stale. |
| One for each top-level member | The same, for `seller.name` and `seller.banned`. |
| **A stamp for the vector, and one for each path that was written** | Chosen. A point that one version wrote whole stores only that version's digits, and four bytes. |

The stamps are in the stored payload, behind the top bit of the id's length. So checkpoints, repairs, reassignments and backups carry them with no change, and a point without them keeps its bytes. The price is
that a versioned overwrite fetches its record. In the directory's rows they would need no fetch, but every row of every collection would grow, and a list of paths does not fit a row.

**Equal versions.** Answering `saved` and doing nothing would lose a write silently, whenever two differ. Making the write again would let a delayed copy undo a later change that has no version. So a write with a
version that has been used is `saved` if it would change nothing, and otherwise stale. A deeper path wins a tie, and so does a delete, because sources often give one transaction's events one version.

**Two cases that the rule alone got wrong.** A removal of `a.b` that overtakes the write of `a.b` must make `a`, or the two orders differ by an empty object. And a delete that arrives after a newer *merge* is not simply stale:
the merge has kept members that the delete should have taken. So has one that is [yet to come](bug-760-delete-between-a-change-and-a-merge.md).

**A change of an absent point** is `not_found`. Keeping it until its upsert comes would need unbounded payloads in the directory, for ids that may never exist.

## Graves

| Option | Verdict |
|---|---|
| A directory row with a reserved cell | On disk, but listing, counting, `check`, relisting and salvage would each have to skip it, and salvage cannot derive it from records. |
| A second table on disk | It needs its own checkpoints and repair. |
| **B-trees in the partition's state, one for each three hours** | Chosen. No reader of the directory changes, expiry drops a whole tree, and a checkpoint's copy shares the trees. |

By arithmetic, 500 deletes a second for 28 hours are 50M graves, or 180 MB on each of 40 servers. Each checkpoint writes its partition's graves whole, as it does the directory's patch. If deletes come ten times as fast, the second table becomes worth its code.

**Backups.** Listing graves through the directories would have made a backup wait for every hand-over. Instead each replica's part has its own graves, and a donor keeps its copies until they expire. A copy may then be out of date,
so a restore buries only ids that are absent, and never deletes a point.

## Cost
The `catalogue` example gave these, in servers' µs for each write, in two alternating rounds on a busy host. The means are within 1.13 times of each other, and the aim was 1.3.

| | Insert | Overwrite | Change | Delete |
|---|---|---|---|---|
| Plain | 525, 462 | 846, 896 | 282, 363 | 220, 290 |
| With a version | 490, 624 | 716, 923 | 235, 302 | 260, 248 |

## Tests
`every_order_of_a_feed_leaves_the_same_point` tries all 5,040 orders of seven writes. `crates/sim/tests/feeds.rs` and the audit's `-races` replay feeds under faults, and `tests/test_versions.py` covers the client, imports and backups.
