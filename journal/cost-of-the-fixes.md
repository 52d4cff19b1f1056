# What the fixes of fcdde5a4's bugs cost the main job

Nothing that this run can show: the median CPU a search is 1.006 times the release's, and within its range.

21987bb4 has the changes to recall's evidence, versions, named vectors, columns and witnesses. It took turns with fcdde5a4, each run with a new cluster,
on a quiet 32-core AMD EPYC without AVX-512. Each run sent 799,767 searches, and saved all of its 120,180 writes.

    trellis cluster up --dir c --servers 10 --base-port 7700 --share-files
    trellis bench load --rows 10M --datatype f16 --seed 910417
    trellis bench run --traffic skewed --rate 15000 --seconds 15      # to warm the caches
    trellis bench run --traffic skewed --rate 20000 --seconds 40

| Three rounds | fcdde5a4 | 21987bb4 |
|---|---|---|
| Servers' CPU a search with its writes, µs | 737, 698, 696 | 748, 676, 702 |
| Recall | 0.983, 0.982, 0.984 | 0.982, 0.983, 0.981 |
| p99, ms | 7.8, 7.0, 7.1 | 8.0, 6.6, 7.2 |
| Partial replies | 6, 3, 3 | 5, 3, 15 |
| p99 of a write, ms | 86, 86, 86 | 117, 85, 86 |
| The host's CPUs were withheld for, s | 6.5, 1.7, 1.4 | 10.4, 1.7, 1.4 |

This is about half of the rated load, which was not measured again. Filters, counts, named vectors and versioned writes were not timed on real servers. Their bugs' pages say what work each fix adds.
