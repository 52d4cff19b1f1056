# W6: tight groups that came after the cells were missed whole (open)

**How it showed.** While 64 groups of 375 near duplicates were upserted on ten servers, queries that were a faint likeness of a recent
group had a recall of 0.91 to 0.94, in full replies.

**Cause.** A later group lies far from every centroid, so the router cannot rank its cell, and few edges lead into it. A walk that settled in
another group looked finished. It was not the number of vertices found, as we first thought.

**Fix.** No estimate can know of a group that nothing leads to. So a search scans every cell if a few groups fill its reply, it is beside none
of them, and the collection is small: about 235,000 rows of 96 dimensions, or 78,000 of 768 (`walk/groups.rs`). The case now scores 0.997.

**Still open.** A larger collection has no such safeguard. With several groups to a cell the stopping rule scans nearly everything, but where each cell is one
tight group it trusts the centroids. With 130 imported groups of 3,000, faint likenesses of 24 later groups of 375 scored 0.64 in one process, and those of 200
groups of 8 scored 0.53 (`known_issue_w6_later_groups_are_found_in_a_collection_that_is_too_large_to_scan`). A dense group that gets a cell of its own misleads the
router too: beside one in `clumps-later`, searches once scored 0.91 at k = 10, and as little as 0.49 at k = 100.

**Test.** `tight_groups_that_came_after_the_cells_were_made_are_found`.

**Cost.** Such a search visits every partition, even if the collection was imported and the router was right. In the case above that took
it from 1.0 hand-offs and 3,400 codes to 4.7 and 41,000. It is partial while any partition is lost. In one run, 3 of
1,000 such searches were not full while the cells changed. Other searches are unchanged.
