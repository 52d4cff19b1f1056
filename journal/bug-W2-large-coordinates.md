# W2: a large coordinate, or only tiny ones, hid saved vectors (open: some such searches are partial)

**How it showed.** With a Unix time beside a unit vector, 296 of 300 searches for a saved vector lacked it, and recall was 0.016, all in
full replies. Below about 1e-21, replies were out of order.

**Cause.** The rotation mixes all components in f32, so it moves a point by about 2.5e-7 of its length: its *blur*. At 1.7e9 that is
400, and nothing is left of a unit vector. Thousands of vectors then had the same point, code and fingerprint. The error of a score left
the blur out, so the search took them for equal vectors and read a few. One minus the cosine also lost all digits, even in f64.

**Fix.**

- **A frame** (`vector/src/frame.rs`). An import looks at its sample. If the blur would be a few thousandths of what the finer axes vary
  by, it subtracts each axis's median. Up to eight axes that are still large, or have had just one large value, are left out of the
  rotation. The frame is part of the router, so it reaches servers and clients as that does, and later generations keep it. Ordinary data
  gets none.
- **A collection that is created empty** has one cell, so at first only its one partition depends on the frame. Its leader chooses one from
  the first upserts and proposes it ahead of them (`replica/src/state/frame.rs`). The first router takes it from that partition's sample,
  and new partitions from the command that gives them their cells, since their servers' layouts may be old.
- **A code that has clipped a component** counts its error three times. On an axis that is not rotated the error is not spread evenly,
  and with 5,000 tenant numbers recall was 0.946 without that.
- **Sifting** (`search/src/sifting.rs`), for what has no frame or has outgrown it. A score's error now includes the blur. If that is as
  large as the gaps among the best vertices, or if more vertices have the query's fingerprint than a shortlist takes, the walk stops.
  The search then goes through every cell that can hold a result, and reads each record that its code does not rule out. It is partial if
  its time ends first, or after 262,144 records. Equal vectors end it early: it stops once `k` hits are as near as the query's own vector
  would be, and once a whole batch has been at one distance it reads only one of each run of equal points in that cell (see below).
- **Hits are ordered in f64**, only an exact match is at distance zero, and a small cosine distance is computed from differences.
- **An f32 vector shorter than 1e-20 is refused** under L2 and the dot product, since its distances have too few digits in f32. Queries
  are never refused for that, and tiny vectors that an older build stored are found by sifting.

In one process, at k = 10, on cases of `tests/hard/magnitudes.py`. "No frame" was filled by inserts:

| Case | Recall with no frame, before | and after | Reads | Recall in a frame | Reads |
|---|---|---|---|---|---|
| `one-time`, 20,000 rows | 0.002 | 1.000 | 20,036 | 1.000 | 16 |
| `tenants`, 60,000 | 0.536 | 1.000 | 2,750 | 0.999 | 19 |
| `far-offset`, 60,000 | 0.365 | 1.000 | 58,250 | 1.000 | 20 |
| `dates`, 100,000 | 0.018 | 1.000 | 62,186 | 1.000 | 16 |

**Tests.** `search/tests/searches/magnitudes.rs`, `trellis/tests/processes/magnitudes.rs`, and `only_a_vector_whose_distances_would_underflow_is_too_short`.

**Cost.** Format 4: the frame in the router, in a partition's log and state and in its sample, the baton's place in a sifting, and a hit's
precise distance. An older Rust client is sent no router that has a frame, and starts its searches anywhere. Until an upgrade is finalized a sifting travels as a list of
partitions, which an older build ignores, so its answers are as wrong as before. Every walk makes two more checks, whose time
was not measured.

## What an attack on the fix found

- **Equal vectors hid others, in full replies with a recall of 0.** After 256 records at one distance, a sifting took equal codes for equal
  vectors, though it sifts because rounding makes codes equal. It took 800 blank rows with a Unix time, no frame, and a query 128 s later or
  under the dot product. A record is now passed over only if its fingerprint is the same too, and rounding can hide under 1e-4 of its score.
  So more is read among equal vectors that have a large coordinate and no frame. Test: `equal_vectors_hide_no_others_...`.
- **Until an upgrade was finalized, an older build's tiny vectors had a recall of 0.29 in full replies**, since hits then travel without their
  precise distances. Such a reply is now partial until then. Test: `tiny_vectors_that_an_older_build_stored_...`.
- **A backup with a vector shorter than 1e-20 could not be restored.** Servers now import such rows, and `trellis import` refuses them only
  in a file that is no export. Test: `a_backup_is_restored_though_...`.
- **An older Rust client's `prepare` would fail** on a router with a frame, and it would fetch that router at every refresh. We found that by
  reading. `RoutesRequest` has a new field for the format that the client reads. Test: `a_client_is_sent_no_router_...`.
- **The test of real processes failed on a very busy host**, because it took a refusal for overload as a failure. It now sends those points
  again, as a client should, and accepts no other outcome.

Full replies kept the target on 19 kinds of scale and offset, imported (120,000 rows) or upserted after one vector, on 18 of them after nine
vectors unlike the rest, and on 63 mixes of metric, size and number of tags with no frame.

## Searches that were right but late

Sifting took about a microsecond for each record, so among tens of thousands it was partial at the default deadline, and could lack the
very vector that was sought. That happened with no frame that suits the data, and in a frame if the query's large coordinate was not its
neighbours', or was large under `dot`.

- **Records in RAM are measured where they lie** (`store/src/records/in_ram.rs`), a block at a time. Only those that beat the last hit
  are read in the usual way. This needs nothing of the codes, so it serves every metric, and what older builds stored.
- **A large coordinate is scored apart from the code** (`vector/src/apart.rs`), under L2. Unix times are 128 apart in f32, so a point
  that is nearer than that to its anchor has exactly the anchor's time. The rest is scored from a query that has that time too.
- **A large home is first searched for the query's own vector**, by its digest (see below). So a saved
  vector is found even if the reply is partial.
- Hits keep their precise distances while a search sifts. Two that were equal in f32 could come in either order.

Three real servers on a busy host, with 24 small components and one time, at k = 10 and the default deadline:

| Collection and query | Partial or errors of 60, before | and after | CPU for a search |
|---|---|---|---|
| 60,000 upserted after nine unlike them; a saved vector | 30 (25 lacked it) | 0 | 10 ms |
| 100,000 imported; a time 1,280 s later | 50 | 0 | 6 ms |
| 100,000 imported under `dot`; a weight of 1 for the time | 47 | 0 | 16 ms |

The last kind had 18 partial replies in another set of 60, while the host had four times as many busy threads as cores. With six clusters
on an otherwise idle host, three collections had 3 to 6 in their first 60 searches, probably while the cache filled, and none later.

**Linking was slow, but no wedge.** A linking search took all the vectors of one tenant, or all equal points, for copies. Its beam never
filled, so it scanned every cell of every server, and a load took quadratic time. After 1,024 copies it now tells them apart as any search
does. If they are truly equal, it stops looking for others once it has scanned 4,096 slots. Loading 60,000 rows of that
shape took 259 s of CPU before, and 101 s after.

**Tests.** In `search/tests/searches/magnitudes.rs`: `a_large_collection_with_no_frame_...`, `a_query_with_a_time_...`, `a_query_whose_large_...`,
`a_saved_vector_is_found_in_time_...` and `linking_...`.

**Cost.** One more field of a sifting in format 4. A visit that sifts holds the gate for up to about 2 ms.

## What an attack on those changes found

- **Distances that tie in f32 gave arbitrary hits in full replies**, with a recall near 0 in f64. It took a query that weighs a shared time
  under `dot`, or under L2 a value far from the shared one, in a frame too. Rounding was ignored there, so that equal vectors would tie. A
  score is now *dwarfed* if it is 10,000 times what the query's usual components would give. If such scores tie, the search sifts, and
  measures all that rounding may hide. Until an upgrade is finalized the reply is partial. Test: `vectors_whose_distances_tie_...`.
- **Under f16, a full reply could lack the vector that was sought.** If 60,010 is saved as 60,000, every vector with that value is 100 away
  in f32, and any `k` of them ended the sifting. Those distances are now compared in f64. Test: `a_saved_vector_is_found_though_f16_...`.
- **A partial reply could lack it if its record was not cached.** A replica with many equal points now keeps a two-byte hash of each of
  their vectors in RAM (`store/src/records/digests.rs`), made when a segment is written or loaded. The search goes to its home first, and
  reads the records whose digests match or are unknown. Tests: `..._that_are_not_in_the_cache` and `vectors_with_equal_points_...`.

**Cost.** No format changes. Searches that tied now sift, so they can be partial. A replica with many equal points, as among exact duplicates,
takes two more bytes for each record, and reads the records of those slabs once when it loads.
Measured for [the later fixes together](runs-to-d7f54cc.md#the-later-fixes), not for this one alone: a search of the stand-in takes about 5% more CPU, and a restart no longer. It has no equal points.

On four real servers, some 1,600 overwrites and deletes while cells changed, under each metric and f16, gave no deleted, old or repeated hit and
missed no saved vector. After 40,000 upserts of tenants, equal vectors or tight clumps, every vertex was reachable and recall was 1.0. A linking
search does drop an earlier holder's copies at a hand-off, and equal points get only two or three edges each. Neither showed in any answer, since
such vertices are found by scans, and orphans are adopted.

## What a second attack found

- **Under `cosine`, a query that lacks the large coordinate got arbitrary hits in a full reply**, and so did a query of ordinary size among tiny
  vectors under L2. Recall was 0.02 and 0. The query shows nothing unusual there. So when a walk's best scores tie, the records that it reads are
  examined too. If the last hit's score is 1e8 times what their own small components would give, the search sifts. Until an upgrade is finalized the
  reply is partial instead. Tests: `cosines_that_tie_...`, `vectors_that_are_far_shorter_...` and `vectors_that_have_only_the_large_coordinate_...`.
- **Plain duplicates made searches sift** if the query's components were very uneven, as probabilities are. With eight copies of each row, and
  components that were fifth or ninth powers of normal numbers, a quarter or all of the searches did. In a large collection they would be partial.
  A tie that one point makes, with at most 128 vertices, is now read whole instead. Larger groups still make such a query sift. Tests:
  `plain_duplicates_...` and `a_few_equal_points_...`.
- By reading, the digests count towards `--memory`. A start reads records for them only if a slab has 1,024 slots and a sixteenth share a point.

**Cost.** One more field of a sifting in format 4. Every visit under L2 or `cosine` sorts its best scores once more, whose time was not measured.

## Blank rows, and a third attack

Blank rows have the large coordinate and nothing else. They filled the shortlist and showed nothing unusual when they were read, so a query as long
as they are got only them, in a full reply. Sifting at every large tie would have made plain duplicates partial. Instead, a walk that ends in
a tie now also reads *witnesses*: up to eight different vectors that tie, from the same cell (`search/src/walk/doubts.rs`). If one of them shows
small components, the search sifts as before. Equal vectors give no witness.

- A witness has another fingerprint, or the same point and another digest. Digests are compared only if undoing the rotation shows a component that
  is zero or erased, so dense duplicates and zero vectors skip that. A slab gets digests from 32 equal points, and those with none are read.

The attack mixed 0 to 6,000 blank rows with 12 to 2,000 others, with one large axis or ten, at seven scales from 1e-9 to 1e16 and in f16, under each
metric, with and without a frame, for six kinds of query. Of 3,024 such cases, nearly 490 had full replies with a recall under 0.93 in f64. Besides blank rows:

- **Under `dot`, a long query** hid the tie, since only the query's components were examined. The records' are now, too.
- **If most components were large**, a vector's usual one showed nothing. Two vectors that are read are now also judged by the axes where they differ.
- **Up to 128 equal points** were read whole only if the query showed the large coordinate. They now are if their digests differ, or as above.
- **Scoring apart** left rounding out, so in a frame a query that is large on the other axes had a recall of 0.2 to 0.9.

Of some 1,400 cases that were run again, two still failed (see below). Zero vectors among tiny ones were right before and after. So were 8 to 3,000 copies of
dense, half-zero, two-hot, byte and uneven rows, none of them partial, but for one set of nearly equal queries that had 0.90 both times. Copies that
differ only in their last bit still count as tied: hits among them can be a rounding error from the best.

**Tests.** `blank_rows_hide_...`, `any_number_of_blank_rows_...`, `vectors_that_tie_are_ranked_though_...`, `a_query_that_dwarfs_...` and, for the
cost, `sparse_duplicates_...`.

**Cost.** No format changes. A search that ends in a tie undoes one rotation, and among sparse duplicates compares their digests. That time was
not measured. Under `dot`, copies of two-hot or very uneven rows take up to 2.5 times the reads from disk. More replicas with duplicates keep digests, and read those slabs when they load.

**An attack with ordinary data.** Real servers with and without witnesses took 16 kinds of 20,000 rows: exact and near duplicates, sparse, binary,
small integers, probabilities, zero rows and one dimension. That was under each metric, and in f16 under `dot`. Recall was 1.0 and reads were much the
same. Nothing panicked at k = 1 or 1,000, or after the tied rows were deleted. But among 200,000 rows with 200 copies each, three kinds now sift:

| Copies, with a new query | Codes scanned, before | and after | Reads, before | and after |
|---|---|---|---|---|
| Exact, of very uneven probabilities, under `dot` | 203,000 | 275,000 | 204 | 251 |
| Half zeros, with 1e-7 added on one axis, under L2 (`dot` is alike) | 185,000 | 385,000 | 22 | 210 |
| Binary, with noise of 1e-8, under `dot` | 200,000 | 402,000 | 10 | 753 |

So these turn partial at about half the size. On a very busy host, 3 of 80 searches of the first kind were, and none before.

## Ties across servers, and rows with and without a large coordinate

**Twelve rows among 6,000 blank ones had a recall of 0.72**, under `dot` in a frame. They had cells of their own. A tie was seen only if four
more vertices followed the last result, so the first holder did not examine them. The next had only blank rows, and left those unread, since
rounding had scored them a little worse. Three other ways to miss witnesses had been found by reading, and all were real.

- A tie now counts the hits so far, and the fine codes on both sides of the last result. A holder reads one tied vertex for each tied hit.
- Cells whose centroids tie are scanned, if they score no worse than the last result. That finds witnesses in other cells.
- Equal points with a zero or erased component are all read if they have no digests, and all digests are compared.

We then compared some 1,850 random collections of up to 12,000 rows with an exact search in f64. They mixed each metric, f16, up to ten large axes of
seven kinds, small components down to 1e-17, and up to 99.7% of placeholders. They had a frame, none, or rows unlike those that the frame or the
cells were made from. Each had eight kinds of query at k = 1, 10 and 100. These full replies were wrong:

| What went wrong | Recall | Fix |
|---|---|---|
| Under `dot`, some rows had a time that the query gave no weight. Rounding gave them a poor score, and none was read | 0.3 | The router keeps its 32 longest cells. Blurred ones are scanned, and a shortlist allows for their rounding. If they are large, the search sifts |
| Under `dot`, long rows that came later filled their partition, so they were its usual ones and on no list | 0.45 | A group is far once it is far beyond the router's spacing |
| Placeholders had two cells with one centroid, and only the empty one was scanned | 0 | Their home is scanned |
| Rounding had made many centroids alike, and their cells were taken for wide ones | 0.13 | As for cells that tie |
| The coarse first codes of upserted equal points scored well by luck, and hid the tie | 0.58 | They count with their error |
| Under `cosine`, vectors that tie differed on ten large axes | 0.33 | Their erased components are examined |
| Under f16, a sifting ended at a hit that was as near as the query's own vector only in f32 | lacked it | It compares in f64 |
| Scores near 1e-42 made the query's own vector look far | lacked it | That check includes the blur |
| Two hits of different servers were equal in f32 | out of order | Hits always travel with their precise distances |

**Tests.** In `search/tests/searches/magnitudes.rs`, from `a_few_rows_are_found_...` to `cosines_are_ranked_among_...`.

**Cost.** No format changes. More batons are encoded in format 4. Sparse duplicates in groups of under 32 are read whole. Replicas with larger groups
keep digests, and read those slabs when they load. A search whose last result is one of very many sparse duplicates compares all their digests, and is
partial beyond a million. Every walk ends with a few more checks. None of these times was measured.

## Scores that underflow, and copies that hid themselves

- **Under `dot`, a frame shrinks all scores,** so with components of 1e-15 or less beside large ones they underflowed. If all were zero, the walk saw no
  tie, and recall at k = 100 was 0.8 in full replies. It now sifts. If they were near 1e-42, a code's step had underflowed and its error was
  thirty times what was allowed for, with a recall of 0.08. Tests: `tiny_components_...` and `codes_whose_steps_underflow_...`.
- **Upserted copies that had most of their partition's vertices** set its usual distance from a centroid, so they were on no list of far groups.
  Of 14 searches that should have had them, 4 had none. A group now counts once in that distance. Tests: `copies_that_came_later_...` and
  `a_group_is_listed_though_...`. We met that in one of 1,000 random collections with many unlinked upserts. In another, three queries had a recall
  of 0.77, but 180 had 0.99: its copies lay well inside their cell, so they are not listed. Five more differed only in last bits (see below).

**Cost.** No format changes. Searches whose scores underflow now sift, so they can be partial.

**Ordinary data** is hardly touched by the last two sections, or by the latest fixes of W5 and W6. We compared them with 1055a453 in one process, on 16 kinds of
30,000 rows under each metric, half in f16, at k = 1, 10 and 100. Recall was 0.999 before and after, and no reply was partial. Steps, codes, hand-offs and the
share of partial replies beside a lost partition were within 1% on average. Reads rose by 3%, and up to twice under `dot` with a common mean. Messages grew by 8%.

## Blurred cells that were scanned in vain, or not at all

Under `dot` with no frame, a query that gave a time no weight missed the rows that had one, with a recall near 0.2 at k = 100 in full replies.

- **Their equal points were dropped.** Rows with one time have one point and one score. A scan of a slab with 1,024 slots or more took them for equal
  vectors that could not improve the results, so none was read. They are now kept if rounding hides how their score compares with the last that is
  listed. Test: `long_rows_with_equal_points_...`.
- **No cell counted as blurred if the last result scored exactly zero,** as sparse rows often do. A cell now does if its centroid is also far longer
  than the router's spacing. Test: `long_rows_are_ranked_by_dot_product_though_...`.

Of 120 random collections of that kind, 14 had wrong full replies before the first fix, and none after. The second cause showed in one of 137 more.

**Cost.** No format changes. Such searches now read those rows, so they can be partial. On ten collections of dense, sparse and uneven rows with
thousands of copies, the codes scanned and the reads were the same as before.

## Copies of a rounded query under cosine

A sifting ended once it had `k` hits as near as the query's own vector, since nothing could be nearer. Under `cosine` in f16 that is false: rounding
turns the query, and a vector of another length may be at a smaller angle. So with 2k + 16 copies of the rounded query, recall was 0.3 to 0.8 in full
replies, in three dimensions or with tiny queries. The search now goes on, and passes over further copies. Tests: `copies_of_the_querys_rounded_vector_...`.

That was found among 700 random collections of 28 new kinds, with up to 70 dimensions. They had scales by axis, by row or by component, a large value on any axis, large axes that
cancel, common offsets, rays, lattices, nested clusters, counters and subnormals, alone or mixed, and were imported, upserted and linked, or a third deleted. Each had twelve kinds of
query. No saved vector was missed. The next section has the other wrong replies, but for [ties in f32](#what-is-left).

**Cost.** No format changes. Such a search also scans its six nearest cells, but for slabs that have only copies.
With 2,000 vectors of 60 copies each, it went from 1,500 codes and no hand-off to 9,700 and two. One in ten was partial while a partition without its results was lost, where none had been.

## Queries that one or two components dominate

Under `dot`, such queries all have one direction, as when rows are ranked by a time. A code then errs alike for them all, and what it hides is missed every time.
In four of those 700 collections, one kind of query had a recall of 0.8 to 0.9 in full replies. A query is now *dominated* if two components have 99% of its
squared length (`search/src/walk/results.rs`), and that mends three causes.

- Its margins were those for searches whose misses even out. They are now those of a query with a large common mean.
- A long vector's code could score too badly for its error to be looked at. Each vertex is now judged by its own error.
- A vertex that had been expanded was forgotten if luckier codes pushed it out of the beam. Those are now judged too.

**Tests.** `rows_are_ranked_by_dot_product_though_...`, `a_long_row_is_found_by_dot_product_...` and `rows_are_ranked_by_dot_product_along_...`, one for each.

**Cost.** No format changes. Dominated searches read more: up to 40% on average in those collections, and up to 4% on ten ordinary ones. In one or two dimensions,
every query is dominated. Every walk keeps a list of those vertices.

## What is left

A search among vectors that share a large value still takes time in proportion to their number. Going by CPU times, it is partial
beyond about 300,000 short vectors or 70,000 of 384 dimensions, or if their records are not in the cache (`known_issue_w2_...`). By estimate, it can
lack a saved vector among millions of equal points. Exporting and importing gives the collection a frame.

- Scoring apart does not help under `dot`, whose frame rotates every axis, or with numbers so small that f32 has values between them and their
  neighbours', such as tenant 500,000. The code cannot then show that a point has its anchor's value. Those records are measured in place.
- A new frame for an existing collection would mend the rest, but every code and home depends on the frame. That was not built.
- Vectors that differ only in the last bits of a large component still count as tied, so hits among them can be 1e-7 of their distance from the best.
  So do vectors whose distances f32 cannot tell apart for other reasons: a tight cluster seen from a thousand times its length away, or multiples of one vector under `cosine`.

**Since then,** a7b6aead [replaced the walk](fast-walk.md), and removed `doubts.rs`. The searches that are still partial are known issue 220.
