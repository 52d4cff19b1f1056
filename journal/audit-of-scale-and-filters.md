# Checking filters, named vectors and the new import from outside

A model that wrote none of the code checked the [promises](../docs/guarantees.md) as a user, on real processes. **It saw no lost write and no stale answer.** It found filtered searches that missed the target recall
in full replies, which are mended, and an import that hangs, which is not. Its servers had eight cores of a host whose load average was 15 to 310, so **nothing here judges time.**

| Id | What was seen | Now |
|---|---|---|
| [790](bug-790-narrow-filters-missed-parts.md) | With a random filter of 0.5% to 5%, queries like only a part of a row had a recall as low as 0.855 at 94f333c2, and 0.925 at 778dea0f. | 0.999 or more at f9f734c1 |
| [792](bug-792-filtered-walks-kept-rung-4.md) | With 30% matching, such queries had a recall@10 of 0.937 ± 0.010 at 63fe8474, and 0.999 with no filter. | 0.995 or more at f9f734c1 |
| [793](bug-793-import-waits-for-a-slow-server.md) | An import of 4 s does not end while one server of five keeps pausing. 778dea0f does the same. | **Open** |
| 791 | The simulator's scripted faults were left on [a beat that no server had](long-beat.md), after one failed with the real ones. | Mended, which exposed [761](bug-761-a-read-cut-short-was-taken-for-proof.md) |

The recorded runs below did not catch 761, a wrong answer, in the builds that had it.

## Recall (promises 6, 7 and 17)

Six servers of one thread were saturated with an easy kind of query for 4 to 25 s. Each other kind was then 1% of the stream, and then all of it, with a deadline of 1.5 s. Most sets were also overloaded at 50 ms.
A *cell* is one kind, one k (1, 10 and mostly 100) and one such traffic. It counts if at least 40 different queries had full replies, of at most 400. At 1% many had under 100, so their standard error reaches 0.04.

| Commit | Sets | Cells | Full replies | Cells under 0.95 | Worst with no filter | Worst with a filter |
|---|---|---|---|---|---|---|
| 778dea0f | 43 | 1,444 | 346,614 | 2 | 0.961 | 0.915 |
| 94f333c2 | 3 | 102 | 30,896 | 6 | 0.996 | 0.907 |
| 63fe8474 | 18 | 569 | 131,368 | 9 | 0.971 | 0.900 |
| f9f734c1 | 9 | 269 | 74,159 | 0 | 0.957 | 0.983 |
| 7bb001a6 | 12 | 475 | 117,048 | 0 | 0.960 | 0.987 |

The sets are 40 of the 148 in `tests/hard`, three of those at 3M rows (two on the last build), seven with random filters added, and twelve new ones, of which seven have filters. No reply had a duplicate, a deleted id, a wrong distance or a hit that failed its filter.
The fixes were made on the sets of 790 and 792. Five other filtered sets then had 0.983 or more.

**The least margin** is in `scenes-with-objects`. At 3M rows `pair` had 0.957 ± 0.006 in overload, and 0.960 at 7bb001a6. At 400,000, `strong` at k = 100 fell from 0.971 to 0.961 ± 0.003 between 63fe8474 and f9f734c1.

## Faults (promises 1 to 5, 8, 9 and 13 to 18)

Five or six servers each had a network namespace and an ext4 volume. Clients searched, wrote, changed payloads and switched aliases, and the record was checked against each promise. *Bursts* are kills, pauses, cuts,
lost packets, hung disks, power cuts, and empty or old disks, often several at once. An *upgrade* rolls from 5b5237a6, half back, forward again and finalizes, with bursts between. *Every client* is HTTP, gRPC, both Python clients and Qdrant's gRPC.

| Commit | Run | Requests | Faults | Rules broken |
|---|---|---|---|---|
| 778dea0f | Bursts, erasure, backups | 55,530 | 16 | none |
| 778dea0f | Upgrade; `check` had not ended after 60 s | 58,158 | 17 | none |
| 94f333c2 | Bursts, every client | 25,595 | 19 | 14 replies over 500 ms late |
| 63fe8474 | Upgrade | 60,344 | 17 | none |
| 63fe8474 | Old disks, upset drains, erasure, backups | 37,556 | 18 | none |
| Before 2d586dac | Bursts, named vectors | 12,154 | 16 | a "refused" write showed |
| Before 2d586dac | The same, with the recorder mended | 17,409 | 19 | none |
| f9f734c1 | Upgrade | 46,684 | 15 | none |
| f9f734c1 | Bursts, every client, named vectors, backups | 38,902 | 16 | none |
| **7bb001a6** | Upgrade | 55,137 | 16 | none |
| **7bb001a6** | Bursts, every client, named vectors, backups | 28,686 | 13 | 29 replies over 500 ms late |
| **7bb001a6** | Old disks, upset drains, named vectors, erasure | 39,543 | 11 | none |
| **7bb001a6** | Two replicas lost; all 271 searches that needed them said so | 13,524 | 3 | none |

- Every such late reply came through the recorder's one Python process, for several clients at once, and none over plain HTTP. Thirteen came while it imported a library. The rest were not traced.
- The "refused" write was a `PUT` during a power cut. The recorder's HTTP library repeats those, and a second try that cannot connect was counted as a refusal. That fits, but the record cannot prove it.
- The project's audit, beside its benchmark, found no breach in 63fe8474. Without the benchmark it found none in 7bb001a6, amid 11 faults and in the erasure of imported rows.
- In one pair on overloaded servers, writes resumed up to 10.1 s after repairs at 63fe8474, against 3.5 s at 778dea0f. At 7bb001a6 and a light load the longest was 2.1 s. **The comparison needs a quiet host.**

## New features

| Tried | Result |
|---|---|
| Qdrant's gRPC at 94f333c2: about 80 odd or bad requests, seven kinds of caller under TLS, `--extra-ports` | Clear refusals, and no right was passed. No malformed filter deleted anything. |
| Named and sparse vectors at f9f734c1: the docs' example, about 35 bad requests, export and backup, 180 queries against Qdrant's local mode | 167 agreed. 13 were refused, as `dbsf` under `Euclid` is, which the docs do not say. |
| Imports while builds are mixed, and beside a killed server, at f9f734c1 | Whole, with the same recall |
| At 63fe8474: 100 random filters amid writes against 778dea0f; 20,973 shuffled versioned writes | No difference |
| Scrolls of ids that follow their vectors | They passed at 778dea0f, so they do not show that 770 is mended. |

## Changed tests

All are as strict as before, except 791 and these:

- At 7bb001a6, `crowded()` in the hostile tests had 3 MiB more, after a failure. Its replacement has the old 20 MiB again, measured at the final budget.
- The simulator's check of names excuses a refusal within the grace period, by a server with no directory open. The promises allow that.
- The test of untried scans now requires the usual rung of the lowest, and not of all, since 790's fix lets some climb. Nothing there bounds how many do.

## Not judged

Promise 4, the 0.1% of promise 7, the 2 s of grace, and promises 10 to 12. In the recorded runs, up to 16% of replies came over 15 ms late. Not tried: the rest of `tests/hard`, more than 3M rows,
recall after minutes of traffic or of named vectors at size, BM25, tiers of routers, machines that go back with their memory, zones, and `revive`.
