# W19: later rows along a line were missed under the dot product

**How it showed.** An import had 100,000 clustered rows of 48 dimensions, with columns scaled by 0.01 to 100. Then 3,000 rows along one line through the origin
were upserted. On a healthy cluster, full replies to Gaussian queries had a recall of 0.93 at k = 10 and 100, and 42 of 1,200 at k = 10 had no true result.

**Cause.** The import's [frame](bug-W5-dot-product.md) stretches the narrow axes, and the later rows are not small on them. Their points are thousands of times as long as
the others, and their codes err by many times a result's score. Rows on one line all err in the same direction, so the best of them can have the worst scores of all.
The walk did scan them, and a vertex is shortlisted by its own error. But two shortcuts dropped them first: a bound on the scores worth examining, which is taken from
the errors of the best vertices, and the thinning of the pool, once a holder has scored over about 120,000.

**Fix.** Under the dot product, a scan notes its slab's worst score. If even that is within twelve of its own standard deviations of the last result's, the slab is
scored again at the end, and each vertex beyond those cuts is judged by its own error (`search/src/walk/results.rs`). That is done for up to 16 slabs on a holder, the coarsest first.

| Recall on five servers, at k = 10 and 100 | Before | After |
|---|---|---|
| The case above | 0.935, 0.929 | 0.995, 0.999 |
| The same with 300,000 imported rows | 0.835, 0.881 | 0.992, 0.999 |
| Another seed, 600,000 and 9,000 rows in `f32` | | 0.993, 0.997 |
| Another, 150,000 and 9,000 of 96 dimensions | | 0.984, 0.995 |

In one process, other seeds, a ray, 5 lines and 200 lines scored 0.99 or more. A line that was imported with the rest was never missed.

When the errors flatter the line, it fills the beam, and a few ordinary results can be missed. That is most of what is still missed above. In one process, with later rows that
had no edges at all, it gave 0.945 to 0.99 at k = 10, each over only 100 or 200 queries. Choosing the cells to scan by a more cautious last score changed nothing, and was not kept.

**Tests.** `later_rows_along_a_line_are_found_by_dot_product_though_their_codes_score_worst` scores 0.926 without the fix.
`..._though_a_full_pool_drops_them` scores 0.74 if only the first cut is mended.

**Cost.** No format changes, and L2 and cosine are untouched. A scan under the dot product takes the maximum of its scores, and each scanned slab has one error worked out. That time was not
measured. On eight kinds of 160,000 rows on one server, among them heavy tails and log-normal lengths, the mean codes did not change, the mean reads rose by 0.1 at most, and no search was partial.
Beside a line, searches read up to about a sixth more records. A review found the same reads within 5% on 15 kinds, except up to 35 more a search among blocks of duplicates.
