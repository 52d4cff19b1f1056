# W6: tight groups that came after the cells were missed whole

**How it showed.** While 64 groups of 375 near duplicates were upserted on ten servers, queries that were a faint likeness of a recent
group had a recall of 0.91 to 0.94, in full replies.

**Cause.** A later group lies far from every centroid, so the router cannot rank its cell, and few edges lead into it. A walk that settled in
another group looked finished. It was not the number of vertices found, as we first thought.

**Fix.** No estimate can know of a group that nothing leads to. So a search scans every cell if a few groups fill its reply, it is beside none
of them, and the collection is small: about 235,000 rows of 96 dimensions, or 78,000 of 768 (`walk/groups.rs`). The case now scores 0.997.

A larger collection has no such safeguard. We could not make one fail: 540,000 imported rows in such groups, with 60,000 upserted after them,
scored 0.9995 in one process, because the stopping rule itself scanned nearly everything.

**Test.** `tight_groups_that_came_after_the_cells_were_made_are_found`.

**Cost.** Such a search visits every partition, even if the collection was imported and the router was right. In the case above that took
it from 1.0 hand-offs and 3,400 codes to 4.7 and 41,000. It is partial while any partition is lost. In one run, 3 of
1,000 such searches were not full while the cells changed. Other searches are unchanged.
