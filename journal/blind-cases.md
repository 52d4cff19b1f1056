# Ten cases that were written blind

Recall is promised on data that no rule was fitted to, and every older case in `tests/hard` had been seen by the search's authors.
So `tests/hard/blind.py` was written from the harness and the list of cases alone, and not shown to them until the ladder's design was fixed.
Each case has about 200,000 rows, and three or four kinds of 1,500 queries. None was changed after it was first run.

    cd tests; python -m hard run --set blind --ways import --saturated

## First results

Five servers of one search thread each, loaded by import. Each cell is the recall of the worst kind.

| Case | 5b5237a6, k = 1, 10, 100 | ef03d063, k = 1, 10, 100 | ef03d063, saturated, k = 10: as 1%, and switched to |
|---|---|---|---|
| wifi-survey | 1.000, 0.995, 0.985 | 1.000, 0.998, 0.999 | 0.997, 0.997 |
| picture-hashes | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 | 1.000, 1.000 |
| weighted-homes | 1.000, 0.989, 0.967 | 1.000, 0.998, 0.988 | 0.997, 0.996 |
| hybrid-catalogue | 0.977, 0.992, 0.995 | 0.989, 0.997, 0.999 | 0.995, 0.995 |
| fund-returns | 1.000, 0.998, 0.997 | 0.996, 0.997, 0.999 | 0.997, 0.995 |
| board-positions | 0.999, 1.000, 0.999 | 0.998, 1.000, 1.000 | 1.000, 1.000 |
| knowledge-graph | 1.000, 1.000, 0.997 | 1.000, 1.000, 0.999 | 0.999, 1.000 |
| chirp-bank | 1.000, 1.000, 0.998 | 1.000, 1.000, 1.000 | 1.000, 1.000 |
| street-scan | 0.999, 1.000, 1.000 | 1.000, 1.000, 1.000 | 1.000, 1.000 |
| bucketed-tokens | 1.000, 0.999, 0.997 | 1.000, 0.999, 0.999 | 1.000, 1.000 |

The two builds' columns are not a fair race. Both are release builds. 5b5237a6 had a deadline of 2 s, and all its replies were scored.
ef03d063, which has the ladder, had the default deadline and the first 700 queries of each kind, and only its full replies were scored (at least 421 of a kind).
The host was overloaded, and up to four clusters shared eight cores. Saturating streams were cut to 25 s, and switches to 5 s.
As 1% of a stream each kind had at least 98 full replies, except in `bucketed-tokens`, where one had only 14.

## What they show

- No kind is under 0.95. The guess that many would be hard was wrong: at this size 5b5237a6 reaches the target on all ten.
- `hybrid-catalogue` misses the harness's limit of 0.5% of searches under 0.5. A query for a rare keyword beside another topic (`brand-elsewhere`)
  lacked its one nearest row in 7 of 651 full replies, in 19 of 1,467 on a dev build of the ladder, and in 34 of 1,500 on 5b5237a6.
  A second run at k = 1 gave a recall of 0.986 (21 of 1,500), 0.979 as 1% of a saturating stream, and 0.983 after a switch. No other case was saturated at k = 1.
- `weighted-homes` is costly. With four searches in flight, 16% of its two unevenly weighted kinds were partial or errors at k = 10, against 4% of the even kind.
  On a calmer host that was 31 of 1,500 for `sliders`, and 2 for each other kind, so `sliders` probably misses the limit of 0.1%.
  On 5b5237a6, 14 of 1,500 `sliders` searches were partial even with 2 s.

Not shown: the limit of 0.1% on partial replies and errors, which needs an idle host; saturation at k = 100; loading by upserts; filters; millions of rows.
