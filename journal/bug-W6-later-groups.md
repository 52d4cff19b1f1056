# W6: tight groups that came after the cells were missed whole (open)

**How it showed.** While 64 groups of 375 near duplicates were upserted on ten servers, queries that were a faint likeness of a recent
group had a recall of 0.91 to 0.94, in full replies.

**Cause.** A later group lies far from every centroid, so the router cannot rank its cell, and few edges lead into it. A walk that settled in
another group looked finished. It was not the number of vertices found, as we first thought.

**Fix.** No estimate can know of a group that nothing leads to. So a search scans every cell if a few groups fill its reply, it is beside none
of them, and the collection is small: about 235,000 rows of 96 dimensions, or 78,000 of 768 (`walk/groups.rs`). The case now scores 0.997.

**Larger collections** at first seemed safe, since with several groups to a cell the stopping rule scans nearly everything. But where each cell
is one tight group, the walk trusts the centroids. So each partition now lists its *far groups*, and every server has their codes, as it has
those of [long vectors](long-vectors.md). They are the clumps whose squared distance from the centroid is 1.5 times the usual one, and lone
vertices at ten times (`graph/src/far_groups.rs`). A walk ends by scanning the cells of those that may be results, or by sending the baton there.

| In one process, ten servers, k = 10, the worst kind | Before | After |
|---|---|---|
| 130 imported groups of 3,000, then 24 of 375 | 0.64 | 0.989 |
| ... then 400 of 20 | 0.81 | 0.985 |
| ... then 200 of 8, which get no anchors | 0.53 | 0.993 |
| ... ten times as wide, by dot product | 0.86 | 0.996 |
| 600,000 ordinary rows, then 60 groups of 150 | 0.950 | 0.994 |

A list follows the writes by 100 ms, or longer if many slabs have such groups. It holds a partition's farthest 256, or 64 of 1,024 dimensions.
Until an upgrade is finalized there are none.
Lists are not saved, except under the dot product. So if all servers restart while a partition is lost, no search knows that it needs one of its far groups.

**A group with a cell of its own** misleads the router too, and only a holder of that cell sees its samples. In `clumps-later`, searches beside one
scored 0.91 at k = 10, once. So the lists also name the *tight cells*, with their radii, and the baton goes to a near one whose best vertices may be results.
A cell is tight beside the spacing of the centroids, or beside its partition's usual radius. The spacing alone is far too small where clusters have several cells.

**A group that is moving.** Recall at k = 100 dipped for some seconds after loading `clumps-later`. One cluster of about ten showed it again: replies full of the
group, with a recall of 0.56 and no hand-off, while vectors were being reassigned. In one process, a group that is half in its new cell on another server gives
0.51, since no edge joins the halves and the router ranks neither. So while cells change, a walk compares eight of its results. If some are much nearer to each
other than to the query, both of their homes are scanned. That is not done under the dot product. The dip is too rare on real servers for runs there to prove it gone.

**What a review broke.** Each of these has a test that fails without its mend.

| What went wrong | Mend |
|---|---|
| One huge vector hid the other groups in its list, whose codes were taken from their mean. Many raised the usual distance too. | Codes are taken from the median of the cells' centroids, and no sample counts for more than ten times the upper quartile. |
| If the best group was in a lost partition, the partial reply could lack the next best. | That one is visited too. |
| A server that restarted while a partition was lost never got its list. | It asks the others in turn. |
| A survey looked at only 256 of a slab's lone vertices, which a few dozen small groups use up. | It goes on until it has 256 groups. |

A replica's first pass now runs without pauses. The lists count towards the memory at which a server refuses upserts, though not in placing replicas. One
takes at most 17 KB at 96 dimensions and 150 KB at 4,096, and 8 bytes for each tight cell. With 16,000 rows of the stand-in or of Gaussian data every list was empty. Gaussian data
of rank 3 had tight cells, and data with log-normal lengths had far vectors. Neither's hand-offs, nor its partial replies with a partition lost, changed by 0.2%.

**Tests.** `tight_groups_that_came_after_the_cells_were_made_are_found`, `later_groups_are_found_in_a_collection_that_is_too_large_to_scan`,
and `far_groups.rs` among the tests of `graph` and of `node`.

**Cost.** A search that scans every cell visits every partition, even if the collection was imported and the router was right. In the case above that took
it from 1.0 hand-offs and 3,400 codes to 4.7 and 41,000. It is partial while any partition is lost. In one run, 3 of
1,000 such searches were not full while the cells changed.

The lists are a new field of format 4. A replica that takes writes looks at each slab's anchors and seven of its slots ten times a second. Every holder scores the listed codes, of which
ordinary data has few or none. The first case in the table went from 1.7 hand-offs to 2.1, and `heavy-tails` from 1.7 to 1.8.
Measured for [the later fixes together](../docs/benchmarks.md#the-later-fixes), not for this one alone: a search of the stand-in takes about 5% more CPU.

## When a list is full
Groups that are merely many were all found: with 20,000 lone vertices among 280,000 rows, the stopping rule sees the danger for itself. But 15,000 that were
much farther filled the lists, and 31 searches of 100 missed a nearer group. So if a list is full, a search scans that partition's cells, nearest first, up to the size
of a small collection in all. It does so only if the query is twice as far from every centroid as is usual, in squared distance, and is not beside its results.
At most 2 of 100 now miss (`later_groups_that_their_partitions_have_no_room_to_list_are_found`), and searches within the cells do no more. Those that scan take milliseconds, and
are partial if such a partition is lost. Among 400,000 rows of log-normal length, the mean search went from 27,000 codes to 38,000. With heavy tails it did not change.

Any other search still leaves the unlisted groups to edges (`known_issue_w6_a_partition_lists_all_of_its_far_groups`). Under the dot product, a query's distance
from the centroids says nothing. Two other ways were weighed and not built. Unbounded lists are sent to every server at each change, and scored by every holder. A bound from the
groups' distances alone rules out next to nothing in many dimensions, so ordinary searches would scan too.
