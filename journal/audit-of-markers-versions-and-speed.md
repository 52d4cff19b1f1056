# Checking markers, versions and the faster searches from outside

A model that wrote none of the code listed what the brief and the [guarantees](../docs/guarantees.md) promise, and tried real servers against that list.
It found three ways past the [marker](marker.md), which have been fixed, and **no other lost write or wrong answer.** The last build that it checked is ded8efdd.

## Attempts on the fixes

Each server had a network namespace, and a loop volume wherever a disk went back.

| Bug | Tried | Result |
|---|---|---|
| 104, 118 | An old volume beside an emptied one, in 13 variations | **Three gave a deleted id in a full search:** the keeper had been killed, the marker's file had been deleted, or the snapshot was mounted at another path. None does since 87b594b3. A new device, a link, 18 restarts, a trial copy and a false `end-wait` never did. |
| 117 | Nine servers with no markers, of which up to five were drained while cut off or dead. The old disk started among those. Five variations. | The far side neither answered nor saved. If the server had been down during the drains, nothing was saved without it, as documented. |
| 109 | Two old volumes among four to eight servers, with no markers, together and in turn. Five variations. | They waited, and all was right once the others were up. |
| 120 | A machine in QEMU went back with its memory: as leader, twice, beside a paused replica, while all others restarted, and with all up. Six variations, with clients asking throughout. | No wrong reply. |
| 121, 122 | Twin volumes. Three hosts fought over one directory for 57 turns. | No point was lost, and two were never ready at once. |
| 352 | Deletes by filter raced upserts from the first moment after a migration from format 7, and half way through one. | None of 15,000 was destroyed, against 90 of 5,000 under 5b5237a6. A cluster that is half migrated serves nothing. Its warning was still shown 30 s after the rest had followed. |
| 351 | Abandoned upserts behind unread replies, slow writes, pauses of 0.9 s, a hung disk and a cut | Two variations undid a delete at 9adb3ad8, and none at 6d97d617. |
| 430, 434 | 18 shapes of file, appended with and without `--keep-payloads`, and 12 mixtures of parts | Nine shapes erased members at 9adb3ad8, and none does now. A JSON `null` does replace a member under `--keep-payloads`, and a run's name that is used twice still passes. |
| 116 | 112 salvages, most of files that were cut, zeroed, overwritten or removed, compared with the saved writes | No point was invented or written twice. Whenever one was lacking or old, the doubts said that it might be. |

## New features, from the manual alone

| Feature | Tried | Result |
|---|---|---|
| Versions | 15,000 shuffled and repeated feeds, with paths and nulls. Replays after a backup, an export and an import. Bad input. | Every point ended as in order. Versions from 2^53 on were bare numbers, which JavaScript rounds. That is fixed. |
| Dates, places, words, facets and orders | 135 random filters on declared and other fields, before and after changes and a restore. 26 bad inputs. | Counts, hits, facets and orders all agreed with a model. Each bad input got a 400. |
| Keys with a list of collections | 131 calls through both HTTP APIs and the command line, by name, alias and `@ID`. A damaged file, and a removed key. | All as the manual says. |

A wrong guess: removing `a.b` where there is no `a` leaves `"a": {}`, which the test's model at first took for a fault. The manual says that a path makes its parents.

## Recall on unseen data

Seven collections were made for this check, and shown to nobody who wrote the code. Each had 21 to 28 rare kinds of query, such as midpoints, analogies, signs, spikes, faint likenesses, filters and other `k`.
A rare kind had 400 queries, and was under 0.5% of a stream that saturated three or four one-thread servers. Then the rare kinds ran by themselves. These are full replies, at the default deadline.

| Collection | Rows | Metric | Build | Worst kind's recall |
|---|---|---|---|---|
| Sheets of rank 2 to 80, fog, and bursts of near copies | 400,000 | `l2` | 312fe43b | over 0.975 |
| Overlapping clouds of rank 13 to 96 | 500,000 | `l2` | 312fe43b | over 0.975 |
| A random network's outputs | 200,000 | `cosine` | 9adb3ad8 | over 0.975 |
| Items with long-tailed lengths | 300,000 | `dot` | 9adb3ad8 | over 0.975 |
| Topics and strays, a tenth of them upserted after the warm-up | 250,000 | `cosine` | 8625bca6 | 0.997, and 0.996 at ded8efdd with all imported |
| Easy clusters, and a few hard ones that look alike; also with a server dead | 2,000,000 | `l2` | 8625bca6 | 0.989 |
| Lines of code comments, under Minish Lab's potion-base-8M | 330,000 | `cosine` | 8625bca6 | 0.985, and 0.970 ± 0.009 at ded8efdd |

Real text is the costly one. On three saturated threads, 13 to 34% of its ordinary searches were partial or refused. With two clients, at least 99.9% of every kind were full.

## Recorded faults

Clients searched, overwrote, deleted, changed payloads, wrote by filter and switched aliases, while servers were killed, paused, cut off, powered off, rolled back, emptied, added and drained.
Seven runs of earlier builds, on five to thirteen servers, were as clean as these six. Faults include the restarts of an upgrade.

| Build | Servers | Under | Requests | Faults |
|---|---|---|---|---|
| 76d1d379 | 5 | An upgrade from 5b5237a6, half rolled back, amid faults, exports and backups | 36,119 | 19 |
| 76d1d379 | 5 | Old disks and upset drains, with string ids, feeds, facets and erasure | 34,660 | 30 |
| 76d1d379 | 6 in three zones | Several faults at once, with feeds, exports and backups | 36,674 | 22 |
| ded8efdd | 3 | One fault at a time, at 500 searches a second with the default deadline | 126,532 | 14 |
| ded8efdd | 5 | Old disks and a drain, with no markers | 24,852 | 12 |
| ded8efdd | 5 | Slow and hung disks, pauses and power cuts, under bursts of overwrites | 25,511 | 19 |

| Promise | Verdict |
|---|---|
| 1, 2, 3, 5, 17 | Held. Every id was linearizable, no refused write showed, and every saved vector that was sought was found. Feeds ended as in order, and counts, facets and orders were exact while points moved. |
| 4 | No reply came 500 ms late. Among three servers on four cores, 13 of 70,559 came over 15 ms late. With two or three cores for five or six servers, 6 to 10% did. |
| 6 | Held. No exact search missed anything, and full replies met the target for each kind in each 10 s. |
| 7 | **Narrowly missed** in the one run with CPU to spare: 51 of 45,314 searches outside the grace period were not full, which is 0.11% against 0.1%. The share was the same with and without a fault. 34 were refused for overload, and 16 had a filter of listed ids. The host was shared. |
| 8 | Service always resumed by itself, within 7 s of the repair. |
| 13, 14, 15, 16 | Held. `trellis check` was clean after each of the six. |
| 18 | Held for 5,290 deleted values. The scan's control again missed a few live points, 4 of 1,410. In the run that read all of its own back, they were there. |

## Changed tests

Every line that the tests lost since 9adb3ad8 was read. No check of a lost write or a wrong answer became weaker.

- The simulator's check of edges is blind for longer after a leader dies ([637](bug-637-edge-to-a-free-slot.md)), rightly. It still catches `early-slot-reuse`, though by another of its rules.
- The unit tests of evidence follow a rule that is less wary: 600 hard trials among 50,000 easy ones now give the usual rung, and not the strict one. The table of recall shows no harm.
- The test of a write that is too large for slow disks sends 30,000 upserts and not 12,000, which now fit. It also asserts that some do not, so it is stricter.
- The test that a stall, a slight overload or a bulk load refuses no write went with the mechanism that it tested.

## Not judged

- **Time on starved hosts.** The host's load average was 50 to 165 on 32 cores. With five servers on four cores and no fault, 7 to 43% of 50 ms searches were not full, against 1 to 21% for 5b5237a6,
  which did better in each of three pairs. With three servers it was the other way round, in one pair: 0.05% against 1.4%. So a loss on starved hosts is likely, but not shown.
- Promises 10 to 12, and whether partial replies name a lost partition (9). gRPC and the client libraries, clocks that drift, real NFS, and what is left of bug 219.
