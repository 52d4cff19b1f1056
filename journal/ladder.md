# One ladder of effort

**Problem.** Every search paid for every rule that some data set had once needed. That halved the rated load ([224](bug-224-stray-misses.md)), and still missed ([231](bug-231-results-left-on-other-servers.md)).
After a lean walk, 231's queries look like ordinary ones of the stand-in: 56 steps against 54, and a farness of 1.38 against 1.31. So no rule on a query alone can tax the one and spare the other.
They stand out only against their own collection, which has to be measured.

**Decision.** Effort is one number, the *rung*. The first holder walks at rung 0, reads seven signs, and goes on at the rung that the collection's audits ask of those signs.

| Rung | Slack × | Votes × | Centroid's weight × | Cells scanned |
|---|---|---|---|---|
| 0 | 0.6 | 1 | 1 | 0 |
| 1 | 0.8 | 1.5 | 1 | 0 |
| 2 | 0.9 | 2 | 0.85 | 0 |
| 3 | 1 | 3 | 0.7 | 1 |
| 4 | 1.2 | 8 | 0.4 | 4 |
| 5 | 1.4 | 30 | 0 | 16 |
| 6 | 1.4 | 30 | 0 | The check: 64, and more if they add results |
| 7, 8, 9 | 1.4 | 30, 100, 300 | 0 | The whole fallback, and at least 64, 256 or 1,024 |
| 10 | | | | An exact search |

[Rungs 0 to 2 were reshaped later](spread-of-misses.md#the-low-rungs), [2 and 4 after that](rungs-at-scale.md), and [2 once more](what-the-ladder-spends.md). The lean walk keeps in its frontier all that the widest slack would expand, so climbing repeats no work.

## The check
A third of ordinary searches of real text fire the trigger, and the whole fallback grows with the collection. So a triggered search finishes its walk, and scans 64 cells. A cell at rank *r* that adds to the best
vertices extends that to 64 + 3*r*. Only when three cells have added a result does the fallback begin.

**It is wrong for small collections.** On `clips-dot` (186,500 rows), the check left 1.4% of `sparse` queries under a recall of 0.5, for 6.3 ms. The fallback left none, for 5.7 ms. So up to 256 cells, a triggered search
falls back at once. So does a filtered one, whose cells have too few matches to judge by.

## Which old rules stay
These are held-out rows of the 1M stand-in, on ten servers in one process, at rung 2. Each line also lacks the rules above it.

| Without | Recall | Steps | Codes scanned | Verdict |
|---|---|---|---|---|
| | 0.9958 | 124 | 8,801 | |
| The spot check | 0.9933 | 122 | 2,250 | **Deleted.** A rung's near cells do its job: a result in one of them begins the check. |
| The far side | 0.9918 | 122 | 948 | **Only from rung 3 on,** where searches scan anyway. |
| The slack's factors | 0.9920 | 117 | 1,043 | Kept. |

We expected the slack's factors to go too, but they cost nothing at equal recall, and they limit the high rungs. At rung 4 a constant slack takes 236 steps against 152, and at rung 6 it made 639 far searches partial beside a lost
partition, against 274. The scan of a confined walk also stays, since it saves work: without either, ordinary queries of `translated-topics` take 593 steps against 196.

## Spare time
An idle thread takes rung 6. Three limits keep that from hurting:

- **It counts as work.** A thread is idle while its jobs have taken under a fifth of the last 100 ms. The load in heartbeats is too late for that: a cluster would swing between idle and overloaded.
- **It ends by the clock,** at 4 ms or a tenth of the deadline. A limit on work would not cover a slow link or a cold disk. The search then drops to its earned rung, and is still full.
- **What it learns stays.** If its check has found three results, it falls back whatever the time.

## Lost partitions
A high rung visits nearly every server, so by its own votes nearly every search would need any lost partition. The table has searches with none of their 100 nearest in the one lost partition, of 3,725. At most 186 may be partial.

| Lost partitions are judged by | Rung 3 | Rung 6 |
|---|---|---|
| Rung 0's votes and centroid weight | 275 | |
| And the other partitions' gains at rung 0 too | 255 | |
| And a whole hand-off's worth, if only a visit could show the loss | 190 | 274 |
| And votes scaled back to the width of an ordinary walk | 153 | 151 |

The last step was the surprise. A wider walk follows more edges, and votes grow with the square of a candidate's sightings.

**Borders** ([218](bug-218-distant-searches.md)) cost 50 to 80 µs a search, and are now worked out only for a lost partition. But only the first holder has the leaders' codes, and a loss often shows only after it.
So a search that is about to be partial goes back to its first holder once. A first version did so even while it fell back. The holders disagreed on the fallback's length, and the baton went round until healthy partitions counted as lost.

## Mixed clusters
A baton of format 8 has no rung, so each holder that gets one makes its own lean walk and climbs. A check that is only a precaution is left out of it, since an older holder would take it for a whole fallback.
Raising the old `rigour` was rejected: it would add up from holder to holder, and older holders would judge lost partitions by it.

## On real servers
Ten servers of one thread each, with the 1M stand-in and 48 searches in flight. The build had debug assertions and the host was busy, so only the ratios mean much. Each rung was pinned by a temporary patch, and run twice for 3 s.

| Rung | Server CPU a search, µs | Hand-offs | Recall@10 | Codes scanned |
|---|---|---|---|---|
| 0 | 1,271; 907 | 0.87 | 0.986 | 1,200 |
| 1 | 1,209; 1,056 | 1.04 | 0.990 | 1,400 |
| 2 | 1,117; 1,032 | 1.28 | 0.992 | 1,100 |
| 3 | 1,476; 1,121 | 1.60 | 0.996 | 3,900 |
| 4 | 1,546; 1,633 | 2.37 | 0.999 | 10,500 |
| 5 | 2,013; 2,343 | 3.42 | 1.000 | 31,000 |
| 6 | 5,130; 4,521 | 3.44 | 1.000 | 115,000 |
| 7 | 6,946; 6,104 | 3.80 | 1.000 | 163,000 |
| As the import's trials had earned, once, on a quieter host | 855 | 1.04 | 0.989 | 2,900 |

`python -m hard run scenes-with-objects --servers 10 --ways import --saturated --settle-s 8 --deadline-ms 500` gave these recalls in full replies, at k of 1, 10 and 100:

| Kind | Four searches at a time | 1% of a saturating stream | The 10 s after a switch |
|---|---|---|---|
| `like` | 0.998, 0.999, 0.997 | 0.996, 0.993, 0.994 | |
| `object` | 1.000, 0.978, 0.993 | 0.996, 0.974, 0.992 | 0.994, 0.975, 0.992 |
| `pair` | 0.994, 0.979, 0.992 | 0.980, 0.968, 0.990 | 0.979, 0.968, 0.987 |
| `strong` | 0.992, 0.967, 0.989 | 0.984, 0.960, 0.987 | 0.983, 0.970, 0.978 |

Seven rows at k = 1 fail the tool's other limit, that at most 0.5% of searches score under a half. At that k it means a recall of 0.995. In the busiest moments, up to 70% of the searches for 100 were partial or refused.

The same command at k = 10 gave every kind of `joined-embeddings` at least 0.992, and every kind of `translated-topics` at least 0.980. About 1% of the latter's `topic` queries score under a half, which is over that limit too.

## Lone outliers (219)
Faint likenesses of lone rows that no list has room for get 0.835 at rung 5, 0.91 at rung 6, 0.955 at rung 7 and 1.0 from rung 8 on, among 280,000 rows. Once trials have met such queries, they earn a rung at which none is missed.
While they are rare, [blends](bug-219-blends.md) stand for them.
