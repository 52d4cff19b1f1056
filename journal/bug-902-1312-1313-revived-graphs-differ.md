# Bugs 902, 1312 and 1313: a revival left a point's graphs different

**Found by** an independent test of the operator's tools. 902 was a known issue.

**Symptoms.** A head was revived without 50 inserts that its sibling had. `check` passed, new deletes of those ids were saved, and the second vector still found them all. If a sibling's partition was lost instead, upserts ended unknown, and reached only the head.

**Cause.** A revived partition compared itself only with its own collection, a seal spread only within that, and `check` looked at each graph alone.

**Fix.**
- A revived partition that resumes is marked *unmatched*, in its log. Its leader lists its directory's ids in the head and the siblings, and has each synced again (`replica/src/leader/matcher.rs`).
  Meanwhile a sibling's partition is not searched, a head's takes no delete of an absent id, and `check` waits.
- A sealed partition seals its head or its siblings. The message is one that earlier formats have.
- `check` compares every point of every graph, and reports those that differ as `mismatched` (`server/src/admin/check.rs`).

Sealing the family after every revival would have been simpler, but would make a collection read-only although its survivor had lost nothing. That is done only before format 10, which has the mark.

**Tests.** `node/tests/scenarios/family_revivals.rs`.

**Cost.** `check` of such a collection gets every point from every graph. After a revival, searches that need a sibling's revived partition are partial until it has been matched.

**Left.** A sibling that is sealed or lost is not rebuilt from the head. In a read-only collection the graphs may differ by the writes that the revival lost, or that were under way.
A delete by filter that runs before a head has been matched does not wait for points that only a sibling has, though they go all the same.
