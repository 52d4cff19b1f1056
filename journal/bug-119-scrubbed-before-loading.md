# 119: a survivor that would have loaded was given up

**Found by** a second reading of the tests of [116](bug-116-damaged-only-survivor.md), and by an independent test of operations.

**How it showed.** A revival's only survivor had one bad block in each of twelve segments. Eight partitions went on. Four were set aside and marked as lost, so the collection was read-only for good.

**Cause.** The scrub's first round read sixteen blobs before any replica was loaded. A replica whose damage was known was never loaded, and a revival took one that was not in memory for one that could not be.

**Fix.** Damage keeps a replica from loading, and lets a revival give it up, only once a load has failed on it. Holding the scrub back would have left the same race with a peer that fetches a bad blob.

**Cost.** One attempt to load a replica that is known to be damaged.

**Test.** `test_a_survivor_with_a_bad_block_answers_rightly_and_is_healed_by_upserts`, seen to fail.
