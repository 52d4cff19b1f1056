# Ten cases that were written blind

Recall is promised on data that no rule was fitted to, and every older case in `tests/hard` had been seen by the search's authors.
So `tests/hard/blind.py` was written from the harness and the list of cases alone, and not shown to them until the ladder's design was fixed.
Each case has about 200,000 rows, and three or four kinds of 1,500 queries. None was changed after it was first run.

    cd tests; python -m hard run --set blind --ways import --saturated

## First results

Five servers of one search thread each, loaded by import. Each cell is the recall of the worst kind.

| Case | 5b5237a6, k = 1, 10, 100 | Ladder, k = 1, 10, 100 | Ladder, saturated, k = 10: as 1%, and switched to |
|---|---|---|---|
| wifi-survey | 1.000, 0.995, 0.985 | 0.999, 0.999, 0.999 | 0.997, 0.995 |
| picture-hashes | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 | 1.000, 1.000 |
| weighted-homes | 1.000, 0.989, 0.967 | 1.000, 0.998, 0.990 | 0.996, 0.994 |
| hybrid-catalogue | 0.977, 0.992, 0.995 | 0.987, 0.995, 0.998 | 0.990, 0.993 |
| fund-returns | 1.000, 0.998, 0.997 | not run | not run |
| board-positions | 0.999, 1.000, 0.999 | not run | not run |
| knowledge-graph | 1.000, 1.000, 0.997 | not run | not run |
| chirp-bank | 1.000, 1.000, 0.998 | not run | not run |
| street-scan | 0.999, 1.000, 1.000 | not run | not run |
| bucketed-tokens | 1.000, 0.999, 0.997 | not run | not run |

The two builds' columns are not a fair race. 5b5237a6 was a release build with a deadline of 2 s, and all its replies were scored.
The ladder was a dev build with trials and without the spot check. It had the default deadline, and only its full replies were scored.
The host was overloaded, and several clusters shared eight cores. Saturating streams were cut short, which left 140 to 1,900 full replies for each kind.

## What they show

- No kind is under 0.95. The guess that many would be hard was wrong: at this size 5b5237a6 reaches the target on all ten.
- `hybrid-catalogue` misses the harness's limit of 0.5% of searches under 0.5. A query for a rare keyword beside another topic (`brand-elsewhere`)
  lacked its one nearest row in 19 of 1,467 full replies, and in 34 of 1,500 on 5b5237a6.
- `weighted-homes` is costly. With four searches in flight, 13% and 16% of its two unevenly weighted kinds were partial or errors at k = 10, against 2% of the even kind.
  On 5b5237a6, 14 of 1,500 `sliders` searches were partial even with 2 s.

Not shown: the limit of 0.1% on partial replies and errors, which needs an idle host; loading by upserts; filters; millions of rows.
