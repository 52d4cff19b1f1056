# W14: searches missed the vectors that a survivor had never reassigned

**How it showed.** Seed 9204702 of the simulator. After `--revive` had made a collection read-only, a get returned an id, and a full search
for that very vector did not. Directed runs then showed the same in collections that took writes again. There, the next plan could also
panic, because every cell that the router named was empty.

**Cause.** A generation becomes stable once every partition has reported its vectors reassigned, and the former router is then forgotten. A
revival can take a partition back to before those reassignments. Its vectors are then *misplaced*, in cells that are not their homes or
are retired. The report may be acted on even after the revival. And if the reassignments stayed within the partition, no other had
acted on them, so it resumed.

**Fix** (`replica/src/state/revival.rs`). A revived partition records the first generation that its log has not seen to its end.
- A search of that generation or a later one must look through the partition, or is partial and names it. It checks every cell there for the
  query's fingerprint, and scans the 16 nearest (`search/src/walk/start.rs`). A sifting takes all of the partition's cells.
- In a read-only collection, each partition learns which those are before it is [searched again](bug-W10-searches-after-a-revival.md). That
  is in its log, so no search depends on a server's copy of the metadata.
- A partition that resumes can have lost only reassignments within itself, so a search finds the mark at its home. Its leader reads its
  records once more when the layout is stable, reassigns what is left, and removes the mark. The next generation waits for that.

| Instead | |
|---|---|
| Keep the layout from becoming stable | It may have done so before the disks were lost. |
| Reassign in a read-only collection too | That needs the directories, which cannot be trusted there. |

**Tests.** All three fail without the fix: `a_read_only_collection_finds_the_vectors_that_its_survivor_never_reassigned`,
`a_partition_that_resumes_makes_the_reassignments_that_its_survivor_missed` and
`every_search_looks_through_a_partition_with_misplaced_vectors_or_is_partial`.

**Cost.**
- In a read-only collection whose survivor missed a change of cells, every search visits that partition, and reads two bytes for each of its
  vectors. That lasts until the export and import, and was not measured. A search that sifts is partial if such partitions have over 1,024 cells.
- After any other revival, searches on the partition's own servers do the same during one generation, and its records are read once more.
- Format 4 has two more commands and three fields.

**Attack.** By reading only. A walk that is cut short before its scans is partial, and cells that a server's layout lacks are passed over. At first only a walk
read the mark, so a search that began to sift before it reached a resumed partition skipped its retired cells. A sifting now reads it too, and begins again
(`a_sifting_looks_through_a_resumed_partition_that_it_reaches_later`, which fails without that).

**Trying to break it.** All three tests fail with the marks and the look through the partition taken out. In 780 simulated revivals at random points of a change of
cells, of which 399 ended read-only, a search found every stored vector under `l2`. Those searches came once the cluster was whole.
