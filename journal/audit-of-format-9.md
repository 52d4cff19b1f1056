# Checking format 9 from outside

A model that wrote none of the code recorded what clients sent and got back while real servers failed, and checked the record against the
[promises](../docs/guarantees.md). **It found no lost write and no wrong answer** in 357be03d or ef03d063. The host's load average was 30 to 280 on 32 cores,
so the runs judge safety, and not time.

## The runs

Each server had one search thread, a network namespace and an ext4 volume of its own, and a whole cluster had two to five cores. Collections began with 15,000 vectors of 16 dimensions,
and grew while clients searched, overwrote, deleted, changed payloads, wrote by filter and switched aliases. Most runs also took exports and backups.
The counts of faults include drains and the restarts of an upgrade.

| Commit | Five servers under | Requests | Points saved or deleted | Faults | Searches at 50 ms not full, outside the grace period |
|---|---|---|---|---|---|
| 357be03d | Old disks across joins and drains | 72,609 | 73,268 | 15 | 86% |
| 357be03d | Pauses, and power cuts with an old or empty disk, with no markers | 69,217 | 67,111 | 19 | 87% |
| 357be03d | An upgrade from 5b5237a6, half rolled back, amid faults \* | 108,030 | 129,237 | 30 | 73% |
| ef03d063 | Pauses, old disks and upset drains | 49,608 | 55,477 | 14 | 84% |
| ef03d063 | Pauses and old disks, with no markers \* | 50,192 | 56,031 | 17 | 87% |
| ef03d063 | Old disks beside paused witnesses, and power cuts with an empty disk | 37,931 | 48,555 | 14 | 45% |
| ef03d063 | Power cuts with an old disk, and one disk rolled back twice | 26,666 | 33,680 | 12 | 34% |
| ef03d063 | Two replicas killed, paused or cut off, with string ids and cosine | 39,255 | 49,601 | 3 | 82% |
| ef03d063 | The upgrade, with no other fault | 61,187 | 91,796 | 10 | 32% |
| ef03d063 | The upgrade amid faults, on five cores and with no exports | 56,384 | 83,992 | 16 | 2.2% |
| ef03d063 | No fault (three servers, 3,000 vectors, eight shared cores) | 11,218 | 12,420 | 0 | 7.7% |
| 5b5237a6 | Control, beside the first row | 60,600 | 63,066 | 10 | 83% |
| 5b5237a6 | Control, beside the fifth row \* | 53,522 | 61,270 | 19 | 77% |

\* The run's time limit ended it before the final `trellis check`. Its record was whole, and was checked. The fifth row's last export was not.
One more upgrade of ef03d063 met that limit before it had written its record, so it has no verdict. The tenth row repeats its seed.

## Verdicts

| Promise | Verdict |
|---|---|
| 1, 3, 17: saved writes, deletes and payloads | Held. Every id was linearizable, and no refused write showed. |
| 2, 5: a saved vector is found, and hits are distinct and in order | Held. |
| 4: one reply by the deadline | **Not shown.** None came 500 ms late, but 0.1% to 26% came over 15 ms late. The controls had 17% and 27%. |
| 6: full replies are complete | Held. No exact search missed anything, and each kind of query had a recall of 0.996 or more. |
| 7: at most 0.1% partial or errors | **Not shown.** See the table. The new builds were 3 and 10 points worse than their controls, in one pair each. With a deadline of 2 s, up to 1.9% were not full. |
| 8, 9: a lost majority | Held. All 349 searches that needed a lost partition named it. Service always resumed by itself, twice only after over 15 s on overloaded servers. |
| 13: no dangling link | `trellis check` was clean in the nine runs that reached it. |
| 14, 15, 16: names, upgrades and backups | Held. |
| 18: erasure | Held. Nothing deleted was in any file after 30 s. |

The checker can fail: 27 kinds of falsified reply were each caught, in records of ef03d063.

Two things looked wrong:

- Servers logged "the replica is damaged". Each such line came during a power cut, which fails the file system's reads just before it kills the process.
- The scan for erasure looks for live points too, as a control. It missed 4 of 970 in two runs, and 1 of 700 in 5b5237a6. Those points were not read back, so the cause is unknown.
  A guess is that they lay across two blocks. A later run read all of its 410 back, and its scan missed none.

## Not tried

Machines that go back with their memory, two old disks at once, clocks that drift or stop, damaged files, `revive`, `end-wait` and `salvage`, zones, more than six servers,
losing the metadata's majority alone, the dot product, gRPC and the client libraries, TLS, hard data, a quiet host, and promises 10 to 12.
