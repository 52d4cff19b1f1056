# W6: tight groups that came after the cells were missed whole (open)

**How it showed.** While 64 groups of 375 near duplicates were upserted on ten servers, queries that were a faint likeness of a recent
group had a recall of 0.91 to 0.94, in full replies.

**Cause.** A later group lies far from every centroid, so the router cannot rank its cell, and few edges lead into it. A walk that settled in
another group looked finished. It was not the number of vertices found, as we first thought.

**Fix.** No estimate can know of a group that nothing leads to. So a search scans every cell if a few groups fill its reply, it is beside none
of them, and the collection is small: about 235,000 rows of 96 dimensions, or 78,000 of 768 (`walk/groups.rs`). The case now scores 0.997.

**Larger collections** at first seemed safe, since with several groups to a cell the stopping rule scans nearly everything. But where each cell
is one tight group, the walk trusts the centroids. So each partition now lists its *far groups*, and every server has their codes, as it has
those of [long vectors](long-vectors.md). They are the groups whose squared distance from the centroid is 1.5 times the usual one, and
[lone vertices](#small-groups) at three to ten times (`graph/src/far_groups.rs`). A walk ends by scanning the cells of those that may be results, or by sending the baton there.

| In one process, ten servers, k = 10, the worst kind | Before | After |
|---|---|---|
| 130 imported groups of 3,000, then 24 of 375 | 0.64 | 0.989 |
| ... then 400 of 20 | 0.81 | 0.985 |
| ... then 200 of 8, which get no anchors | 0.53 | 0.993 |
| ... ten times as wide, by dot product | 0.86 | 0.996 |
| 600,000 ordinary rows, then 60 groups of 150 | 0.950 | 0.994 |

A list follows the writes by 100 ms, or longer if many slabs have such groups. It has room for 256, or 64 of 1,024 dimensions.
Until an upgrade is finalized there are none.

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
Measured for [the later fixes together](runs-to-d7f54cc.md#the-later-fixes), not for this one alone: a search of the stand-in takes about 5% more CPU.

## Small groups

The hardest queries are *blends*: 0.55 or 0.6 of a later group, and the rest an ordinary row. The group is nearer, but the walk begins beside the row and
looks finished. The figures below are their recall in full replies, in one process with eight servers, at k = 10 unless it says otherwise.

A group of under twelve gets no anchor, and was listed only at ten times the usual squared distance. In the stand-in, a random vector is at about twice.
So the survey now seeks *twins* among a slab's outer vertices, by the signs of their codes, and lists them from 1.5 times on. A lone vertex is listed from
three times on. Both limits rise towards ten as the partition's distances vary more, which keeps ordinary tails out.

| 700,000 rows, then | Before | After |
|---|---|---|
| The stand-in, 50 groups of 10 | 0.77 | 0.98 |
| Gaussian clusters, 50 groups of 10 | 0.75 | 1.0 |
| ... 200 lone vectors, at k = 1 | 0.84 | 1.0 |

**Tests.** `groups_that_are_too_small_for_an_anchor_...` in `search/tests/searches/later_groups.rs`, and the two of twins in `graph`.

**Cost.** No format changes. A slab is read again by the next pass if it has taken an outer vertex, as up to a tenth of the stand-in's are. The stand-in's
lists stay empty. Among 16 kinds of 40,000 rows under each metric, those with duplicates, few dimensions or uneven lengths listed up to 300 more in all. Steps, codes,
reads, hand-offs and the share of partial replies beside a lost partition changed by under 0.1%. Nor did they on `edited-sentences`, `word-sums-with-copies` or `log-lines`, where no list is full.
A large collection with many duplicates can now fill its lists, so that each holder scores 256 codes for each partition. With 40 partitions, that is 650 KB on each server and
about 0.25 ms of CPU for a search. In one with 600,000 rows, all in pairs and a twentieth far out, the mean search went from 31,000 codes to 41,000. Of the searches with no result in a lost
partition, 6% were partial, where 3% had been.

## When a list is full

Groups that are merely many were all found: with 20,000 lone vertices among 280,000 rows, the stopping rule sees the danger for itself. But 15,000 that were
much farther filled the lists, and 31 searches of 100 missed a nearer group. There are two mends.

- **Lone vertices take no more than half of the room from groups.** Each kind lists its farthest. With 9,000 lone vectors among the stand-in's 700,000,
  later groups went from 0.72 to 0.99.
- **A search scans the cells of partitions whose lists are full,** nearest first, up to the size of a small collection in all. It does so only if the query is
  twice as far from every centroid as is usual, in squared distance, and is not beside its results. Under the dot product, the query is first given the length of the
  vectors near it. That took blends among 840,000 rows from 0.39 to 1.0.

**Tests.** `later_groups_that_their_partitions_have_no_room_to_list_are_found`, `groups_that_full_lists_leave_out_...` and `lone_vertices_and_groups_...`.

**Cost.** Searches that scan take milliseconds, and are partial if such a partition is lost. Among 400,000 rows of log-normal length, the mean search went from
27,000 codes to 38,000 under L2. Under the dot product it rose by 2%. With heavy tails it did not change.

## Scattered rows under the dot product

Rows that belong to no cluster get cells of their own, if they are many. They are usual in those cells, so no list has them. Their centroids are short, so under `dot` the router
ranks them behind half of the tight cells. But a query that is unlike every cluster has most of its results there. Under L2 and cosine those centroids are the nearest, and nothing was missed.

Such a query now also scans the cells with short centroids among the 16 that are nearest to it by distance (`Shell`). It does not if the best centroids differ in length,
since a short one may then be a cluster of short vectors. Without that condition, ordinary searches among such clusters scored 80% more codes.

| Unit rows in tight clusters, and random queries at k = 10 | Before | After | Codes |
|---|---|---|---|
| 400,000, of which 3% are scattered | 0.57 | 1.0 | 192,000 to 269,000 |
| 300,000, 15% | 0.79 | 0.999 | 216,000 to 272,000 |
| 900,000, 10% | 0.17 | 0.98 | 42,000 to 374,000 |

Three such collections with rows of unequal length had 0.998 or more before and after.

**What an attack broke.** If all rows have a common offset, no centroid is short. With 440,000 unit rows and an offset 1, 1.5 or 3 long, random queries had 0.78, 0.71 and 0.67, and
with the last, sums of two ordinary queries had 0.51. So lengths are now also measured from the mean of the best centroids, and those cases have 0.98 or more.
The same rows without an offset had 0.98 or more under L2 and cosine, and under `dot` if the scattered ones were upserted.

**What a second attack broke.** There were three more ways to miss those cells.

- If over a quarter of the best centroids were themselves of scattered rows, they were taken to differ in length.
- A long offset is most of any query, which so seemed to be beside its results.
- Scattered rows can fill more than 16 cells.

In those cases a cell inside the shell is now scanned if its best row may beat the last result, were its rows spread evenly over the shell (`Shell::best_score`).
Half of the best centroids must still be on the shell. The cells are sought among the nearest, up to the size of a small collection.

| Rows, scattered ones, offset | Queries | Before | After | Codes |
|---|---|---|---|---|
| 890,000, 90,000, 1.5, without the lists of long vectors | Sums of two | 0.93 | 0.997 | 105,000 to 140,000 |
| ... with them, as in the other cases | Sums of two | 0.999 | 0.999 | 161,000 to 168,000 |
| 890,000, 90,000, 3 | Ordinary | 0.88 | 0.99 | 146,000 to 231,000 |
| ... | Sums of two | 0.88 | 1.0 | 72,000 to 122,000 |
| 355,000, 15,000, 12 | Sums of two | 0.72 | 1.0 | 14,000 to 24,000 |
| 1,010,000, 330,000, 3 | Sums of two | 0.88 | 0.96 | 308,000 to 347,000 |
| 1,025,000, 600,000, 3 | Sums of two | 0.96 | 0.99 | 853,000 to 614,000 |

These are from one process, in which a scan takes no time. Larger collections were not tried, and the last two have more scattered rows than are scanned for this.
Without the test against the last result, ordinary searches in the second row scored 53% more codes. Without any condition on the best centroids, those
among clusters of log-normal length scored 14% more.

**Tests.** `scattered_rows_beside_tight_clusters_...` and `scattered_rows_are_found_..._an_offset`, which score 0.82 and 0.71 without their fixes.
`..._most_of_the_query` and `..._fill_many_cells` score 0.60 and 0.86 without theirs.

**Cost.** No format changes. Such searches need those cells' partitions, and are partial if one is lost. Other searches by `dot` decode 32 samples and ask the router once more at each holder.
Their work did not change on the stand-in, `document-chunks` or `recommendations`, and by under 0.2% on `log-lines`. On 280,000 rows of log-normal length, with an offset or
with no negative component, it changed by under 2% for any kind of query. Where tight clusters do have scattered rows beside them, noisy queries and sums of two score up to 80% more codes.
The second mend changed the codes of ordinary searches by under 1% on 15 kinds without scattered rows, and those of random queries by up to 14%. Beside scattered rows, ordinary
searches that were right already score up to 16% more. Sums of two among 475,000 rows that were normalized after the offset score 140,000 for 38,000, and gain nothing.
On real servers, with other data of those shapes, recall rose only from 0.97 to 0.99, and such a search took 1 to 2.6 ms more CPU. On an overloaded host 69 of 6,400
searches, many of them of the costly kinds, were then partial, and 44 before.

## A restart while a partition is lost

If all servers restarted, none had the lost partition's list, so searches for its groups were full without them. A server now saves that list when the
partition falls silent, in the file that has those of [long vectors](bug-W15-stale-long-vectors.md). After a restart it asks two others, whose lists may be newer.
Then it takes its saved one, or that of its own replica. Tests: `the_far_groups_of_a_lost_partition_...` and `a_lone_replica_tells_...` in `node`.

**Cost.** No format changes. One small write at a loss, and one at the return. The list is missing for the first second or so after a restart of all.

## What is left

| Blends of | Recall | Expected failure |
|---|---|---|
| A group that the lists do not have yet, in the stand-in (under 0.1 among tight clusters) | 0.42 | `..._before_the_lists_have_it` |
| A lone vector at about twice the usual squared distance in the stand-in, at k = 1 | 0.8 to 0.9 | `..._too_near_to_be_listed` |
| A group that 8,000 farther pairs keep off the lists, if the query lies within a cell | 0.65 | `..._from_within_a_cell` |
| A group that is kept off too, among 840,000 rows, if its cell is among the farthest from the query | 0.5 | `..._too_many_rows_have_full_lists` |

Without a list, the group's own vectors with a tenth of noise were still found every time under L2. Plain blends passed the last case, since their group's cell is among the nearer ones.

Each of these was built, and none was kept. The ordinary searches were made in one process with ten servers. "Beside a loss" is the share that was partial although the lost partition had none of their results.

| Case | Attempt | Its recall | Ordinary searches |
|---|---|---|---|
| New group, lone vector | Scan beyond the lists in every partition, once the query is farther from the centroids than is usual | 1.0 | The stand-in's 700,000 rows: 105,000 codes for 8,800, and 22% beside a loss for 13% |
| Lone vector | Give a list's spare room to the farthest vertices beyond 1.5 times | 0.99 | The same: 520 KB of lists for none, and over a third more CPU. That grows with the partitions |
| Within a cell | Scan full partitions from the usual distance on, and not from twice that | 1.0 | `photos-zipf`: 39,000 codes for 23,000. 1.5 million rows of log-normal length: 20% beside a loss for 14% |
| Within a cell, too many rows | Lists with 16 times the room | 0.89, 0.98 | Not measured. It only moves the limit, and each holder scores every listed code |
| Too many rows | Scan all cells of full partitions | 0.997 | The log-normal rows: 257,000 codes for 76,000, and up to the whole collection for one search |
| Too many rows | Say partial if cells are left | All partial | 16% of those searches were partial with all servers up, though their recall was 0.998. Promise 7 allows 0.1% |

The scans are also bounded by the size of a small collection, so in a larger one they would mend only a part.

- **Holding a new group's ack** until all servers have the list was not built. While data drifts that is every write, and it needs receipts that older builds do not send under L2.
- **A coarser summary** does not exist for unrelated groups in many dimensions, and a bound from their distances alone rules out next to nothing. Unbounded lists would be sent to every server at each change.
- **A power cut that takes all three replicas** left no list, until [lists were saved as they change](leased-summaries.md)
  (`far_groups_are_known_after_a_power_cut_...` in `node`).

**Since then,** a7b6aead [replaced the walk](fast-walk.md), and removed `groups.rs`. What is left is part of [219](bug-219-what-nothing-leads-to.md).
