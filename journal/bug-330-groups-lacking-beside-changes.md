# 330: Qdrant's groups were too few while their field changed

**Found by** an independent test of the fix of 308.

**How it showed.** Beside two writers, 270 of 700 replies had fewer than five groups, though over 30 existed. At 54b9b63d 20 did.

**Cause.** The call finds the nearest values, and then searches for each. A group that had lost its points meanwhile was dropped, and none was sought in its place.

**Fix.** It seeks further values until the groups are full, for up to 32 rounds.

**Cost.** More searches, only when a group comes back empty.

**Test.** `test_qdrant_gives_as_many_groups_as_asked_while_their_values_change`.
