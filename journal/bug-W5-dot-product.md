# W5: three kinds of data missed the target under the dot product

**How it showed.** Full replies scored 0.23 with features of unequal scale, 0.77 with a large common mean, and 0.87 when one row in twenty
was 1.6 times as long.

**Unequal scales.** A code's error is a share of the whole offset, which the widest features make up, and the rotation spreads it over
all axes. A query that weighs the narrow features sees mostly that error. An import, or a first batch of upserts, now gives such data a
[frame](bug-W2-large-coordinates.md) that scales each axis by a power of two, and queries inversely. With no frame, the walk sees that the
error is near half of the deviation of the scores on a slab, where a tenth is usual, and the search sifts. On `raw-features-dot`, 100,000
rows, that reads nearly every record, and the frame brings it to 31.

**A common mean, and longer rows,** have one cause. The results owe their rank to their length, so they are far apart, and edges from one
do not lead to the next. The stopping rule took a walk that had converged in one place for a finished search, and the lists of long vectors
hold only 64 a partition. Now, if a list is full or the samples' lengths vary enough to matter, each holder estimates how many vectors of
each cell beat the last result. It takes a cell's scores to be normal about its centroid's, with a share of them as long as any unlisted
vector. The likeliest cells, up to 160, must be scanned (`search/src/walk/doubts.rs`).

| In one process, k = 10 | Recall before | after | Codes scanned before | after |
|---|---|---|---|---|
| 400,000 rows, 5% of them 1.6 times as long | 0.823 | 0.991 | 12,000 | 114,000 |
| 300,000 rows, 2% twice as long | 0.919 | 0.993 | 113,000 | 202,000 |
| 120,000 rows of 24, mean 100 on an axis | 0.781 | 1.000 | 5,000 | 27,000 |
| 120,000 rows of 56, mean 25 | 0.957 | 1.000 | 6,000 | 116,000 |

The weight of the long vectors in that estimate was chosen on such data.

**One unlucky code.** With a common mean, one collection in thirty still scored 0.949. A single vector was missed in half of the searches. The walk had scored it,
but its code erred by over three standard deviations, so it was not read. Other searches usually make up for that. Here all queries point the same way, so they have
the same results and the code errs alike for all. Where arbitrary centroids score nearly as well as the best vertex, the reads now have the margins of a search for
a tenth as many results (`search/src/walk/results.rs`). So has the choice of cells, for about 100,000 slots of 56 dimensions. That takes two to three times the reads
(27 to 60, 58 to 138), and up to 2.6 times the scanning at 120,000 rows, but no more at 500,000. Two collections of five still missed one vector now and then, and scored 0.995 and 0.997.

Eighteen other collections of 100,000 to 500,000 rows scored 0.993 or more before that change, at k = 1, 10 and 100. They had common means (also under cosine and in f16),
features of unequal scale under each metric, or 0.5 to 20% of longer rows.

**Tests.** `one_unlucky_code_does_not_spoil_all_searches_among_vectors_with_a_common_mean`,
`features_of_unequal_scale_are_ranked_by_dot_product_and_cheaply_in_a_frame`,
`more_long_vectors_than_the_lists_hold_are_found` and `a_large_common_mean_does_not_end_a_search_by_dot_product_early`.

**Cost.** Searches by dot product among vectors of unequal length scan more, as above, and hand off more often. Three older cases that
already reached the target scan 1.1 to 4 times as many codes (`varied-norms-dot`, `weighted-ranking` and `social-graph`). Beyond 160 cells the search
relies on edges as before. Nothing was measured above 500,000 rows. The frame is W2's, and so takes format 4.

**Since then,** a7b6aead [replaced the walk](fast-walk.md), and removed `doubts.rs`.
