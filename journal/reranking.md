# Which records to look at

*Reads now have their own part of a search's allowance, and the monitor never lowers effort: see [stopping.md](stopping.md).*

## The problem
A search loses recall in three ways: its beam is too narrow, it does not hand off, or it does not read a record whose
estimate was just too high. One threshold governed the last two, as if a read always cost half a hand-off. At 100M, warm,
searches took 130 steps for a recall of 0.963, and we wanted to know where the misses came from.

One server's share of 100M stand-in vectors (f16, seed 7301), in one process, with the 3,000 queries that a client would
send to it. The truth is a beam of 800 on that same server, so hand-offs play no part. A record is read if its estimate is
within so many standard deviations of the tenth distance.

| Steps | Deviations | Records | Recall |
|---|---|---|---|
| 123 | −1 | 10.4 | 0.920 |
| 123 | 0 | 11.7 | 0.954 |
| 123 | 0.5, about what was in force | 12.8 | **0.970** |
| 123 | 1.2 | 14.5 | 0.981 |
| 123 | 1.7 | 15.7 | 0.983 |
| 123 | 2.5 | 17.3 | 0.984 |
| 87 | 2.5 | 17.1 | **0.970** |
| 184 | 0.5 | 12.8 | 0.979 |

So nearly half of the misses were records that had been found and not read. Four more records buy as much as 36 steps.
A step takes about 1.6 µs. A record takes under 1 µs from the cache, and from a disk that is the limit it takes far more.

## Options
- **Read more in the warm profile**, by a setting. But a cache is seldom all or nothing, and an operator should not have
  to know.
- **Calibrate for the cache as it is.** After a restart it is cold, and recall would be 0.013 short until it had filled.
- **Ask, for each record, whether it is cached.** Chosen. The page's slot has been prefetched anyway, so the question is free.

A cached record is looked at if it is within two deviations, and in the first round, where it may spare a read in the
second. One on disk is read by the old rule. Calibration's searches leave the gift alone, so the settings hold for a cold
cache. What turns the extra recall into fewer steps is [the monitor](recall-monitor.md). It could take 30% off the calibrated
effort, and may now take up to 51%, in proportion to the share of records that its shadow searches found in the cache. If the cache
goes cold, that allowance is gone within some twenty shadow searches, or two seconds.

## What it does not do
- Where the disk is the limit and the processors are idle, the opposite trade would pay: half as many steps again would
  save about 0.6 reads of 12.8, by the rows above. It is not made.
- Which records are cached now has a say in a reply's last places, so two servers may differ there a little more often.

## A wrong guess
That the remedy for 130 steps was a faster step. Rewriting its loops took a fifth off ([walk-speed.md](walk-speed.md)).
This is thirty lines.
