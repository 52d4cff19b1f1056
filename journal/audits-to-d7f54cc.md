# The audits up to d7f54cc

These are the runs of [the audit](../docs/audit.md), newest first, as they were written up at the time. A bare number is that of a
[promise](../audit/PROMISE-LIST.md). Later ones are in [audit-of-format-7.md](audit-of-format-7.md).

The last commit that changes the program is 1ff4231. Two later ones under `crates/` only add expected failures.

## The targets for time, at 1ff4231

**Two targets were narrowly missed. No write was lost and no answer was wrong.** The five parts that judge time were made once, on a host with nothing else to do.
They made 112,716 requests amid 17 faults, and promises 7 and 32 held.

- **8:** writes resumed 2.10 s after `lossy-server`, where 2 s is allowed. README lists such writes under A1.
- **4:** one of 24,034 replies from unharmed servers was late, by under a millisecond. That was over plain HTTP, without a client library's own deadline, and was not traced.

## The simulator and the other checks, at 6564c74 and 1ff4231

The two commits differ only by the fix of W19.

| Check | At 6564c74 | At 1ff4231 |
|---|---|---|
| Fresh seeds | **19,999 of 20,000** passed, from 12100000 | **3,499 of 3,500** passed, from 12300000 |
| Planted bugs | all 43 were caught | all 43 were caught |
| The scripts that first showed the bugs of e9ff9b4, other than those that judge time | 56 of 57 passed | the 8 about searches and Parquet passed |
| Both of README's commands, in a fresh clone | not run | passed |

No seed lost a write or gave a wrong answer. In each of the two that failed, one search missed its deadline with no fault under way, which is
[A14](bug-A14-probes-while-cells-change.md). The scripts are not in the repository, and were run through a wrapper that adds `trellis init`.
The 57th, of H3, can no longer set itself up, since its import is now refused as too large. A copy that lowers the memory after the import passed at 1ff4231.

## Every promise of safety, at 1ff4231

**No saved write was lost and no answer was wrong.** The 30 parts that judge safety were repeated for 30 minutes without a break, two or three times each with
seeds from 9401, on a busy 32-core host. `upgrade` began on e9ff9b4. The 72 runs made 1,207,247 requests amid 531 faults, and 236,961 items were saved,
73,340 refused and 7,396 unknown. None had a breach, and none was made again. The last three were interrupted when the time was up, and their records were checked.
That cost the third run of `dead-witness` its last fault, so the exit status was 2. The other 71 were staged in full.

| Verdict | Promises |
|---|---|
| Held | 1 to 3, 5, 6, 8, 9, 13 to 16, 21 to 31, 33 to 38, 40 and 41, 39 for the parts' loads, and 45 for `measured_recall`. [parts.go](../audit/parts.go) says what each leaves out, and the [known issues](../docs/known-issues.md) break some of them in cases that no part tries. |
| Not checked | 4, 7, 32 and every other target for time; 10 to 12 and 46, which need a benchmark; and 42 to 44 |

- All 208,165 full replies held the vector sought, as did all 38,107 with noise. The lowest recall of full replies was 0.987. The fullest server took 239 of 256 MiB.
- **37 runs missed targets for time,** which these parts do not judge. Writes were disturbed for up to 11 s after `hung-and-lossy`, and throughout the 25 s of bursts that `revive-behind` sends on purpose.
  The host was busy, but that is not proven to be the cause.
- As few as 29% of the searches with no true neighbour in a lost partition stayed full. The target is 50% (see A4).

The scripts that showed the last three wrong answers were each run once more:

| Bug | Before its fix | At 1ff4231 |
|---|---|---|
| [W17](bug-W17-oversized-cell.md) | a recall of 0.56 to 0.79 | 0.997 or more |
| [W18](bug-W18-short-replies.md) | short replies in 5 of 18 changes of cells | none in 11 changes and 29,369 searches |
| [W19](bug-W19-rows-along-a-line.md) | a recall of 0.935 at k = 10, and 0.929 at k = 100 | 0.987 and 0.999, each over 1,200 queries. Every reply had a true result. |

## The targets for time, at ba0378c

**No target was missed, no write was lost and no answer was wrong.** The five parts that judge time were made once, on a host with nothing else to do.
They made 112,651 requests amid 17 faults, and promises 4, 7 and 32 held. Writes resumed within 1.48 s after `slow`, and within 1.55 s after any fault.

## Every promise of safety, at 6564c74

**No saved write was lost, and no part had a breach. A separate script found one kind of data that broke promise 6 (W19, which has since been fixed).**
The 30 parts that judge safety were repeated for 32 minutes without a break, three or four times each with seeds from 9201, on a 32-core host with a load average of about 100. `upgrade` began three
times on cc1b5db, and twice each on e9ff9b4 and e00af80. The 103 runs made 1,686,815 requests amid 744 faults, and 312,480 items were saved, 109,461 refused
and 9,151 unknown. Each run was staged in full, and none was made again.

| Verdict | Promises |
|---|---|
| Broken | 6, and so 7, by the later rows under `dot` below (W19, since fixed). No part has such data, and 6 held in all of them. |
| Held | 1 to 3, 5, 8, 9, 13 to 16, 21 to 31, 33 to 38, 40 and 41, 39 for the parts' loads, and 45 for `measured_recall`. [parts.go](../audit/parts.go) says what each leaves out, and the [known issues](../docs/known-issues.md) break some of them in cases that no part tries. |
| Held, in the separate record | 42, and 44 but for its deadline |
| Not checked | 4, 32 and every other target for time, those of 7 among them; 10 to 12 and 46, which need a benchmark; and 43 |

- **Later rows under `dot`.** An import had 100,000 clustered rows of 48 dimensions in `f16`, with columns scaled by 0.01 to 100. Then 3,000 rows along one line through
  the origin were upserted. On a healthy cluster, full replies to Gaussian queries had a recall of **0.929** at k = 100 and **0.935** at k = 10, each over 1,200 queries with a
  standard error of 0.006. Most of the rows missed were later ones, and 42 of the replies at k = 10 had no true result. In `f32` the recalls were 0.949 and 0.947.
  At e00af80 it was no better. That is [W19](bug-W19-rows-along-a-line.md), which has been fixed since.
- All 275,793 full replies held the vector sought, as did all 52,707 with noise. The fullest server took 239 of 256 MiB.
- **Many runs missed targets for time,** which these parts do not judge. Outside grace, 4.6% of the searches that count towards 7 were partial, late or errors.
  Writes were disturbed for up to 11 s after `hung-and-lossy`, and 26 s after `restart-drained`. The host was busy, but that is not proven to be the cause.
- As few as 26% of the searches with no true neighbour in a lost partition stayed full. The target is 50% (see A4).
- **The separate record** of gRPC and the Python client, through an upgrade from e00af80 and other faults, had no wrong answer and no lost write in 31,480 calls.
- No part pauses a machine with its clock (W9), or fills a server's memory (H13). None is aimed at read replicas: `hot-spot` was last run at ee3c272, with no breach.

**Other scripts,** which are not in the repository, tried what the parts leave out. At e00af80 all 30 parts had passed, and these found two wrong answers.

| Script | At e00af80 | At 6564c74 |
|---|---|---|
| Imports of up to 300,000 rows, of 14 shapes, with later rows of another shape. Six kinds of query are compared with exact answers, also after mass deletes and with two servers dead. | [W17](bug-W17-oversized-cell.md), in 2 of 131 collections | W17's three cases scored 0.99 or more. Of 52 new collections, one had the low recall above. |
| Searches for more results than there are vectors, while cells merge | [W18](bug-W18-short-replies.md), in 5 of 18 changes of cells | no short reply in 26 changes and 57,454 searches |
| The same searches, with gets and listings, while 300 ids are overwritten amid faults, also with mixed builds | W18, in one of four runs | no breach in three runs |
| Random overlapping faults, drains, imports and exports, on clusters that may begin on an older build | no breach in five runs | no breach in five runs |

**The checker was tried on a real record,** with one reply altered at a time. It reported all ten alterations: a lost insert, overwrite and delete, a damaged vector, a refused
write that appears, a stale hit, a missing one, a short reply, an id twice, and a distance that was off by 1 part in 10,000.

## The targets for time, at 45f256a

**No write was lost and no answer was wrong. Promises 7 and 8 were missed (A1).** The five parts that judge time were made once, on a host with
nothing else to do. They made 113,163 requests amid 17 faults. Promises 4 and 32 held.

- Writes resumed 4.23 s after a server became slow, which has [since been fixed](bug-A1-partial-faults.md). After `lossy-server` they took 1.04 s, and after `lossy-zone` 1.56 s.
- In the same part, one window's searches at k = 1 had a recall of 0.9375. All the full replies were right, and none was partial or late outside a grace period.

Of the simulator's fresh seeds, 2,800 were run at this commit, and all passed.

## Every promise of safety, at 9dbddcf

**No saved write was lost and no answer was wrong. Dead servers blocked drains and the metadata (H18, H23 and H24).** The 30 parts that judge
safety were made once, with seed 7301, on a 32-core host with a load average of 110 to 420. Six were begun again and interrupted, and one of those left no report.
Thirteen were repeated at 71eec08, and eight at 9d017be, which has format 5. `upgrade` began on 1055a45 each time, and also on e9ff9b4 at the first and the
last commit. The 58 runs made 973,613 requests amid 370 faults, and none had a breach. The parts that judge time were not made.

| Verdict | Promises |
|---|---|
| Broken | 23, 31 and 33, by H18, H23 and H24. No part stages those. Their scripts failed at 9dbddcf, and passed at 71eec08, which fixed all but a part of H18. |
| Held | 1 to 3, 5, 6, 9, 13 to 16, 21, 22, 24 to 30, 34 to 38, 40 and 41, and 45 for `measured_recall`. [parts.go](../audit/parts.go) says what each leaves out, and the [known issues](../docs/known-issues.md) break some of them in cases that no part tries. |
| Held, but incomplete | 8 and 39. The host was too busy to stage `long-outage` at 9dbddcf. It was staged at 71eec08. See also the floods below. |
| Held, in the separate record | 42, and 44 but for its deadline |
| Not checked | 4, 7, 32 and every other target for time; 10 to 12 and 46, which need a benchmark; and 43 |

- Every full reply held the vector sought, also with noise. The lowest recall of full replies was 0.992. The fullest server took 240 of 256 MiB.
- **The separate record** of gRPC and the Python client had no wrong answer and no lost write in 93,592 calls. One of its five runs upgraded from 1055a45. In
  another, at 71eec08, three servers of 128 MiB were filled until they refused vectors, and peaked at 117 MiB. With 1,024 dimensions they peaked at 126, but were not yet full.
- **Other scripts** made 26 more runs of revivals, drains, old disks, changes of address, and zero queries among unit vectors that were being written. None had a wrong answer
  or a lost write. In one, at the host's busiest, 13,000 vectors took 88 s to be reassigned, and the script gave up waiting. A server that seems busy slows
  that work on purpose, but this is not proven to be the cause. Five more tries took about 30 s at most, four of them amid pauses.
- **Floods by a read-only key,** of twelve kinds at 71eec08, ended no server and took none past 139 of 256 MiB. At a load average of about 240, the two with ten-minute searches
  had 11 of another key's calls refused as overloaded (see S8). At under 160 none was, in two more tries of each.
- No part reassigned a vector to a new cell at the first two commits. Only the scripts did that amid faults.

## Every promise of safety, at 0d59016

**No saved write was lost and no answer was wrong. A full server of 128 MiB stayed over its `--memory` (H13).** The 30 parts that judge safety were
repeated for 29 minutes, three to five times each with seeds from 5901, on a 32-core host with a load average of up to 100 or so. The release build was used,
and e9ff9b4 was the older build. The 112 runs made 1,825,315 requests amid 754 faults, and 362,143 items were saved, 123,259 refused and 10,222 unknown.
Every run was staged in full, and none had a breach. The five parts that judge time were run afterwards, once, on a quiet host.

| Verdict | Promises |
|---|---|
| Broken | 39, by the known issue H13, in the separate record below. In the parts, the fullest server took 241 of 256 MiB. |
| Held | 1 to 3, 5, 6, 8, 9, 13 to 16, 21 to 31, 33 to 38, 40 and 41, and 45 for `measured_recall`. Their targets for time were not judged. [parts.go](../audit/parts.go) says what else each leaves out, and the [known issues](../docs/known-issues.md) break some of them in cases that no part tries. |
| Held, in the separate record | 42, and 44 but for its deadline |
| Held, in the parts for time | 4, 7 and 32 |
| Missed, in the parts for time | 8, by the known issue A1: in `bad-network`, writes resumed 2.14 s after a server began to lose packets. The target is 2 s. |
| Not checked | 10 to 12 and 46, which need a benchmark; and 43 |

- At this commit, 4,750 fresh seeds of the simulator passed, from 9700000, and all 42 planted bugs were caught.
- All 324,838 full replies held the vector sought, as did all 58,184 with noise. The lowest recall of full replies was 0.967.
- **H17 did not recur** in `changes` with seed 4803, which first showed it. A seed does not fix the timing, so its script was run too, three times. The drain
  ended in about 5 s, and no zone had two replicas of a partition.
- **Nor did S9.** In its script none of 20 zero queries held up another search, where all 20 had.
- **Many runs missed targets for time,** which these parts do not judge. In one upgrade, 4.6% of searches were partial, late or errors. In two runs of
  `overlaps`, a few writes took 0.5 to 1.2 s, as late as 10 s after a repair. The host was busy, but that is not proven to be the cause.
- In `dot-loss` and `long-outage`, as few as 30% of the searches with no true neighbour in a lost partition stayed full. The target is 50% (see A4).
- No part aims at the moment of L16, at a cut during W15's hold, at W2's ties, or at the read-only keys of S6 to S8. Those rest on their own tests.
  A1's relays are judged only by the parts for time. As before, no part stages W9, H14 or L15.

**The separate record** of gRPC, the Python client, hurried searches and full memory was made by the same script as at 29c00db. It had no wrong answer and no
lost write in 109,960 calls. Of its three runs, one upgraded from e9ff9b4, one had no gRPC client, and one wrote 537,000 vectors to four servers of 128 MiB.
There **one server was full while the cells changed and `check` waited for them. It took 128 to 141 MiB in every sample over six minutes, and
peaked at 142.** So H13 can last for more than a moment. That run was stopped before the cells had settled, so its ids were read back but its graph was not checked.

## Every promise, at 29c00db

**No saved write was lost and no answer was wrong. A drain stalled (H17), and one search held up others (S9).** The 30 parts that judge safety were
repeated for 29 minutes, three to five times each with seeds from 4801, on a 32-core host with a load average of up to 210. The release build was used, and
e9ff9b4 was the older build. The five parts that judge time were made once, with the host to themselves and under 20% busy while they recorded. The 120 runs
made 2,022,927 requests amid 717 faults, and 360,333 items were saved, 132,446 refused and 12,700 unknown.

| Verdict | Promises |
|---|---|
| Broken | 8, 26 and 33, by H17 alone |
| Missed | 4 and 7, by S9 alone. The slow log shows nothing of that wait, which 45 promises too. |
| Held | 1 to 3, 5, 6, 9, 13 to 16, 21 to 25, 27 to 32, and 34 to 41, and 45 for `measured_recall`. [parts.go](../audit/parts.go) says what each leaves out, and the [known issues](../docs/known-issues.md) break some of them in cases that no part tries. |
| Held, in the record below | 42, and 44 but for its deadline |
| Not checked | 10 to 12 and 46, which need a benchmark, and 43, which was last checked [at dd54392](#every-promise-of-safety-at-dd54392) |

- **[H17](bug-H17-a-move-blocks-a-replacement.md),** which has been fixed since. In `changes`, with seed 4803, a server was killed and drained while one of its partitions was moving a replica within another zone. The move waited for the
  dead server, and its repair for the move, so the drain had not ended after two minutes. A script showed the same at once, also on e9ff9b4. There the drain ended
  only at `rebuild_after_s`, and left the partition with two replicas in one zone.
- **[S9](bug-S9-sifting-holds-the-thread.md),** which has been fixed since. In `costly`, one of 137 ordinary searches took 55 ms. It had waited for another client's zero query, since a search that sifts cached records
  kept its thread from serving its sockets. A script showed that for 20 of 20 such queries, and for none with the format held at 3.

| Promise | Target | Seen |
|---|---|---|
| 2, all parts | every full reply holds the vector sought; with noise, 99% | all 329,900; with noise, all 67,798 |
| 4, timed parts but `costly` | no late reply from an unharmed server | none of 63,155. In the parts with faults, p99 was under 4 ms |
| 6, all parts | recall of full replies 0.95 | 0.949 under `dot` with a common mean and seed 4804, which is within sampling error; at least 0.961 for every other hard collection |
| 7, `large` | recall 0.95, and at most 0.1% partial, late or errors | 0.960 for the worst kind of query, and none of 1,414. The 9% and 25% that were seen at af85126, on a busy host, did not recur |
| 7, timed parts with faults | the same, outside grace | 0.993 at worst, and none of 20,259 |
| 8, timed parts | writes resume within 2 s | 1.82 s after `lossy-zone`, 1.59 s after `slow`, 1.49 s after `hung-disk`, and 0.78 s after lossy links of 42 s |
| 9, `one-down` | searches in a lost partition are partial and name it; most far ones stay full | all 132; 280 of 368 (76%, see A4) |
| 15, `upgrade` | no breach from e9ff9b4, back, forward again and finalized | none in four runs |
| 23 and 32, `one-down` | at most 0.1% suffer from a rolling restart | none of 1,247 searches and 269 writes |
| 39, all parts | within `--memory` | at most 241 of 256 MiB |

- The recall of 0.949 came again with no fault, so it lies in that data. Of 29 other seeds none gave under 0.986.
- `long-outage` was staged in one run of three. In the others the busy host let it save only about 50,000 of its 60,000 writes in time. None had a breach.
- No part stages a machine that is paused with its clock (W9), a disk that the data itself fills (H14), or a fork (L15).

**gRPC, the Python client, hurried searches and full memory** were recorded by a separate script, which is not in the repository. Sixteen writers used HTTP, gRPC,
`SearchStream` and the Python client, and got and sought what they had written, mostly with deadlines of 10 to 50 ms among 250,000 or more Gaussian vectors. Servers were
paused, killed, restarted in turn, and given empty and old disks. One of the four runs upgraded from e9ff9b4, and one filled three servers of 128 MiB until
they refused vectors. **There was no breach** in 171,404 calls, which saved 95,122 items and got 21,202 partial replies with hits. The full servers peaked at
126 MiB. The script rejects a doctored record. On that busy host a Python search ended up to 142 ms past its deadline, which was not judged.

## The guide's procedures, at cc1b5db

These were each followed on four, five and nine real servers with TLS, keys and configuration files. Each server had a network namespace and a host name, and
the script stood in for `ssh` and systemd. An HTTP client and the Python client upserted, deleted, got and searched among 9,000 ids meanwhile. The runs
used all three metrics and both datatypes. Every id was read back after each step, and each run ended with `trellis check` and an export.

| Section | Steps |
|---|---|
| Adding, draining and replacing | add; drain; replace a dead machine; empty the first server's disk; a new address; a name's new IP address; all new addresses; `--moved` |
| Zones | a zone down and back; draining a zone's last server; giving up a zone |
| Two disks lost | `--revive` with the survivor up to date, and with it behind; export and import of the read-only collection |
| No replica left | the partial export; reading the lost disks when they turn up. The collection's writers stopped at the loss. |
| Two histories | with 1 to 90 writes saved in the fork, keeping the servers that were down |
| Witnesses | both ways to end the wait for a dead server; `--require-witness`, and a drain under it |
| Logs set aside, and deleting | putting back two logs, and three; `?force=true` |
| Upgrading | from e9ff9b4 with the format held, back, and forward again; finalizing; the old build's refusal |
| Certificates | renewing; revoking |

**All passed,** with about 200,000 saved writes. Ids went back only where the guide says that they may: when the survivor was behind, and
when a history was given up. Those ids were checked only for holding a value that they once had. The guide had left out that `join` must follow drains.

Other scripts mixed these faults at random, and added crashes during start-up and revival, failing system calls and damaged packets. They lost none of
about 1.9 million further saved writes, and found [H25](bug-H25-ctrl-c-closes-the-client.md) and [H26](bug-H26-damaged-length.md).

## The guide's procedures, at 28a1cac

These procedures of [operations.md](../docs/operations.md) were each followed on four, five and nine real servers with TLS and keys, while two
clients upserted and deleted in a collection of 60,000 vectors. Processes on loopback addresses stood in for `ssh` and systemd. After each
step the cluster had to be whole, with no warning, and every id was read back. Each run ended with `trellis check`.

| Section | Steps |
|---|---|
| Adding, draining and replacing | add; drain; replace a dead machine; an empty disk, also the first server's; one new address; all new addresses; `--moved` |
| Bad disks | a restored copy; a damaged log; a damaged blob; both `enrolment` files lost |
| Zones | a zone down and back; draining a zone's last server; giving up a zone |
| Witnesses | killing all; both ways to end the wait for a dead server; `--require-witness`, and a drain under it |
| Restarting and upgrading | a rolling restart; from e9ff9b4 with the format held, back, and forward again; finalizing; the old build's refusal |
| Keys and certificates | changing a key; renewing; revoking; a new authority |
| Backing up | export under writes, import, compare, delete |

**All passed, and none of about 165,000 saved writes was lost.** The guide had left out that a new address needs a certificate for it,
and that clients must trust a new authority too. The revivals are in [L2](bug-L2-revival-that-missed-writes.md) and
[L14](bug-L14-no-survivor.md).

These were followed later, once each, on real servers without TLS, with 6,300 vectors and no writes during the steps. Every id was read back.

| Procedure | Servers | Result |
|---|---|---|
| Two histories, with 300 writes saved in each | three, keeping either side | exactly the kept side's writes; the collection took writes, and `check` was clean |
| Two histories, with 300 and 28 | five, keeping the servers that were down | the same |
| Putting back logs that were set aside | two logs of three servers; three of five, under `--revive` | nothing lost, and `check` was clean |
| When a lost disk turns up | three disks of five | each server exited, and all of the 893 vectors that had been given up were exported |

The third of three logs was gone before its turn, since its server had been rebuilt meanwhile. The guide then had the operator remove the
server's only log. It now says to look first.

## Every promise, at 8342024

**No saved write was lost and no answer was wrong. Promise 8 was missed for time, in two ways, both under packet loss (A1).** All 29 parts
were made once each, with seed 1, and the four that judge time had the host to themselves. Writes resumed only **2.13 s** after `lossy-zone`.

**The miss after `lossy-zone` is Trellis's.** The recorder was never held up. The healthy servers began to do without the lossy ones after 0.4
to 0.6 s, and the last leader had moved after 1.2 s. Nine writes that were sent within the first 1.8 s were saved only 2.07 to 2.13 s after the
fault. All 147 that were sent after the grace period were saved promptly.

**Longer faults** were tried by separate scripts, which are not in the repository. Each held one fault for 42 s, under 200 searches and 50 writes a
second, and counted what was sent after the grace period. Their limit was 1% of the writes, and none of 8,000 searches failed in any run.

| Fault | Of 2,000 writes: not saved | Took over 0.5 s |
|---|---|---|
| one zone loses 15% of its packets | 0 | 0 |
| one server pauses for 0.85 s in every 3 | 0 | 0 |
| one link loses 15% of its packets | 4 | 15 |
| the same again, to see when those writes fail | **5** | **32** |

**So a lossy link disturbs writes again long after the grace period.** In the second run all 37 were sent between 38.6 and 39.6 s into the
fault, on a nearly idle host, and the link's two ends then reported each other afresh, and nobody else. The likely cause is that the detour
ends when no probe has been late for 6 s, which can happen by chance while the loss goes on. Relays are not logged, so that is not proven.
The audit's `lossy-link` lasted only 12 s, and did not see it. The part `long-lossy-link` now tries it.

## Every promise of safety, at dd54392

**No saved write was lost. One wrong answer was found, W10, which breaks promises 3 and 38 after a revival.** All 25 parts that judge safety
were made by one command, once each, with seed 1 and the release build, and with e9ff9b4 as the older build. They made 420,477 requests
amid 157 faults, in under eight minutes. The host's load average was 100 to 255, so the four parts that judge time were left out.

| Verdict | Promises |
|---|---|
| Broken | 3 and 38, in `revive-behind` alone. An overwrite that was under way stayed half done, and searches returned the new vector and then the old one (W10). |
| Held | 1, 2, 5, 6, 8, 9, 13 to 16, 21 to 31, 33 to 37, 39 to 41, and 45. Their targets for time were not judged, and [parts.go](../audit/parts.go) says what else each leaves out. |
| Held, in the record below | 42, 43 and 44 |
| Not checked | 4, 7 and 32, which need a quiet host, and 10 to 12 and 46, which need a benchmark |

The command also reported four breaches of promise 2, in `zones` and `overlaps`, and those were the audit's own error. Each of the four
replies has the id first, at distance 0. The id had had an upsert with an unknown outcome, of a vector so near that under `cosine` only
rounding tells the two apart, and the checker credited the hit to that one. It now accepts either, if the vector sought may then have been
in force. The same two records were judged again, and have no breach.

**gRPC and the two clients** were recorded by a separate script, which is not in the repository. Five servers held 20,000 vectors, and each
way in had ten writers with ids of their own, who got and sought what they had written. The faults were two rolling restarts, kills of one,
two and all five servers, pauses of one, two and three, an empty disk and an old one. Every get and hit was checked against the outcomes
of the writes, so that a saved write must show, a refused one never, and an unknown one at most once. The script rejects a doctored record.

| Through | Calls | Items saved, refused, unknown | Breaches | Also |
|---|---|---|---|---|
| gRPC, with generated stubs | 27,591 | 12,031, 340, 3,439 | none | Of 8,302 searches by `SearchStream`, none was answered twice, or left unanswered on a stream that lived. |
| the Rust client | 31,037 | 13,872, 3,026, 75 | none | The slowest search took 0.97 s of its 1 s. None of 5,104 calls in the rolling restarts failed. |
| the Python client | 21,506 | 11,603, 47, 55 | none | The slowest search took 0.94 s of its 1 s. None of 4,425 calls in the rolling restarts failed. |

## Every promise, at e9ff9b4

The audit had passed this commit, which has every bug of the ids L1 to A6. **With its new faults and
data it fails it.** The parts were made in several batches, with seed 1 and the release build, on a 32-core host whose load average
was 60 to 200. Parts that are not in the table had no breach, except as noted below it.

| Part | Promises | What was seen | Bug |
|---|---|---|---|
| `rollback-3`, `rollback-5`, `upgrade` | 1, 2, 3, 6, 8, 13, 21 | saved writes lost and deletes returned: 162, 256 and 557 breaches, and no recovery | L1 |
| `revive-behind` | 1, 2, 3, 8, 13, 38, 39 | old vectors returned, two servers panicked, and no export | L2 |
| `revive-in-rebuild` | 1, 8, 13, 21, 38 | a partition stayed down | L3 |
| `empty-founder`, `revive-founders` | 24; and 1, 8, 13, 38 | 345 and 9,352 false 404s, and the second never recovered | L4 |
| `strangers` | 16 | exports succeeded with another cluster's rows | L5 |
| `stale-blocks` | 1, 8, 13, 39 | 84 panics, and no recovery | L6 |
| `forged-batch`, `locked-files` | 1, 8, 13 | nothing could be read back | L7, L8 |
| `numbers`, `dated` | 2, 3, 5, 6, 45 | recall of 0.01 beside a Unix time, 0.07 for tiny vectors, and 0.91 and 0.57 as f16; `measured_recall` said 0.9 to 1 | W2, W4, W7 |
| `dot` | 6 | recall of 0.22 with features of unequal scale | W5 |
| `long-outage` | 39 | 528 MiB of log, and as much memory, with `--memory 128MiB` | H1 |
| `zones`, `revive-metadata` | 26; 8, 16, 38 | no create with one zone down, nor after two disks of four were lost | H2 |
| `secured` | 39 | 1,269 MiB of 256 under a flood with no key | S1 |
| `large` | 4, 7, 45 missed | 53% of ordinary searches were partial, late or errors, and 98% of those for noise | W3, W7 |
| `costly` | 4, 7 missed | 7% of other clients' searches failed | S2 |
| `bad-network`, `one-down` | 2, 4, 7, 8, 23 missed | 3.5% of searches failed; writes stalled for as long as a zone lost packets, and for 7 s with a lossy link or a pausing server | A1 |

- The host was busy, so part of each miss may be its doing. The recorders of those four parts were held up for 24 ms at most.
- **The audit still does not see** the memory of S2 (`costly-burst` passed), the common mean and the longer rows of W5, the damage of
  L10 (`clone` passed), or H5 (`hung-and-lossy` passed). It does not try L9, L11 to L13, W1, W6, W8, W9, H3, H4, H6 to H12,
  S3 to S5, or A2 to A6. Each of those rests on its own tests.
- Two findings were the audit's own errors, and are mended. It took a duplicate vector in the last place of a reply for a lost id, if
  the server had rounded its distance up. And it wanted three zones for a collection that it created while one was down.

Once L2 was fixed, `revive-behind` found **W10**, in four runs of four. A revival that makes a collection read-only left the writes
that were then under way half done, though they were sent after the disks were lost. A get showed the new vector or none, while
searches went on returning the old one, which breaks promise 3.

## The audit of 12996a2

**It found no breach in 129 faults, of all 46 kinds and packet loss, and missed four targets for timeliness.** Separate scripts
found that queries near the mean now reach their recall, and that the limit on a request's headers is looser than documented.
Each run was made once, with the release build, and at most three ran side by side. The 32-core host was reserved for them, and
was 40% busy at the median and 66% at most. The sections above are of later commits.

    local -rate 150 -chase 20 -grow 100 -names 3 -list 3 -exports 2 -calm 500ms, and
      N   -seed 2101 -for 7m, and the other flags and the faults of K below
      O   -seed 2102 -for 4m, and those of L
      P   -seed 2103 -for 8m, and those of M
    Q     remote -seed 2104 -for 130s -rate 150 -chase 20 -grow 100 -names 3 -list 3 -exports 2

In Q, five servers ran on the loopback of a network namespace, with an MTU of 1,500. For each in turn, nftables dropped 15%, 15%,
5%, 30% and 15% of the packets of all its connections, both ways, for 13 s in every 25. A script added those times to the record.

| | Target | N, processes and links | O, disks | P, zones and moves | Q, packet loss |
|---|---|---|---|---|---|
| Breaches | none | none | none | none | none |
| Faults | | 47 | 44 | 33 | 5 |
| Requests | | 271,222 | 158,575 | 358,396 | 84,678 |
| Items saved, refused, unknown | | 67,930, 7,805, 2,087 | 37,363, 5,245, 419 | 75,726, 12,827, 132 | 23,359, 152, 505 |
| Calls on collections that come and go | | 71,755 | 38,128 | 125,637 | 24,449 |
| 2: a saved vector not found outside grace | none | none | none | none | none |
| 4: late replies from unharmed servers | none | **61 of 151,257**, by up to 51 ms | none | **10 of 165,673**, 79 ms | none |
| 6: recall of full replies, in the worst window | 0.95 | 0.992 | 0.991 | 0.988 | 0.994 |
| 7: recall of all searches, in the worst window | 0.95 | 0.973 | 0.990 | 0.983 | 0.984 |
| 7: partial, late or errors, outside grace | 0.1% | 0.06% | **0.11%**, 2 of 1,847 | 0.07% | none |
| 8: writes resumed within | 2 s | 1.62 s | 1.26 s | 1.22 s | **2.01 s**, at 15% |
| 23: searches or writes that suffered from a planned change | 0.1% | none | | none | |
| p99 at default settings, outside grace | | 17 ms | 8.5 ms | 9.7 ms | 6.6 ms |

Missed targets are in bold. The figures for 6 and 7 are for the worse of the two collections.

- **Drains and joins.** Each time is for a drain, the join that follows it, and 5 s of waiting to see that no more replicas move.
  `drain` took 17 s to 29 s, and the server had no replica left after the first 1.2 s to 4.2 s. `replace` took 19 s to 23 s,
  `zone-loss-in-drain` 18 s to 33 s, `restart-drained` 25 s and 42 s, and `drain-in-storm` 37 s and 45 s. The audit of 04ffff0 saw
  up to 123 s, but on an overloaded host, so the difference is not all Trellis's.
- **Zones and elections.** No partition was seen in fewer than three zones, and none stayed down when a zone was lost in a drain, which
  happened four times. Writes resumed within 1.21 s of `kill`, and within 1.28 s of the repair of `kill-leaders`.
- **A slow server comes back slowly.** The cluster was whole again 8 s to 12 s after `slow` and `stutter`. In Q no server was
  ready within 11 s of the end of its packet loss, which was as long as the script waited.
- **Q's figures for timeliness leave out the harmed server's own clients**, during the loss and for those 11 s. Judged with no faults
  in it, and so with them and with no grace, the record has no breach and six misses: 5.4% of searches were partial, late or errors.
- **Promise 9.** All 332 searches for a vector in a lost partition were partial and named it. Of the 714 with no true neighbour
  in a lost partition, 550 (77%) stayed full. That meets the audit's target, but at c9ff9f5 it was 126 of 131.
- All 300 damaged exports were refused, and none of 6,705 pages of ids was wrong. N had up to six read replicas, and P nine. One
  export failed, because it began during `kill-all`. N's mixed workload saw no wrong answer.

**Each kind of query by itself.** [The script below](#each-kind-of-query-by-itself-at-04ffff0) was written again, and run on six
servers with a deadline of 2 s. No reply was partial, short or an error, or had an id twice, hits out of order or a wrong distance.

| Queries | Seeds | Recall, in the worst collection |
|---|---|---|
| near the mean, 300 each with noise of 0.05 and of 0.2, for 10 results | 1 to 6 | 0.998 and 0.993 |
| the same | 2105 to 2110 | 0.995 and 0.981 |
| near the mean with noise of 0.05, with one server paused | 4 and 2105 | 0.999 |
| 3,000 of Gaussian noise, for one result, under `cosine` as f16 | 2111 and 2112 | 0.999, in at most 1,105 steps |

**Hostile requests.** Another script sent 50 invalid or extreme requests to each of three servers, and each got a fitting status.
They included empty batches, broken JSON, values just past the limits of [api.md](../docs/api.md), and batches with one bad item. It then sent
a foreign `Origin` and `Host`, which got 403, and 3,000 empty upserts and deletes, which got 200. One server also got 2,000 idle,
unfinished or garbled connections, and 24 invalid upserts of 30 MiB at once. Meanwhile all 889 of another client's writes were saved
and found. No server died or passed 122 MiB of its 512, no invalid request changed anything, and `trellis check` was clean.

- **A header of 100,000 bytes was accepted**, though [operations.md](../docs/operations.md#limits) gives the limit as 64 KiB. One of 120,000
  bytes got 431.

## The audits before it

**The audit of 04ffff0 found no breach in 172 faults of all 46 kinds, and missed 39 targets for timeliness. A separate
script found [one kind of query whose recall breaches promises 6 and 7](#each-kind-of-query-by-itself-at-04ffff0).** The audit
was runs K, L and M, whose commands are below, once each and side by side. They shared a 32-core host with other work, mostly
a simulation at idle priority, and its median load average was 123.

| | Target | K | L | M |
|---|---|---|---|---|
| Breaches | none | none | none | none |
| Missed targets | none | **22** | **9** | **8** |
| Faults | | 47 | 107 | 18 |
| Requests | | 399,392 | 402,244 | 428,655 |
| Items saved, refused, unknown | | 107,127, 8,782, 2,519 | 97,022, 12,684, 2,513 | 108,011, 15,177, 135 |
| Calls on collections that come and go | | 96,917 | 88,229 | 170,958 |
| Creates, imports and drops: acknowledged, unknown | | 987, 34 | 800, 83 | 1,036, 57 |
| 2: a saved vector not found outside grace, in a partial reply or an error | none | **445 of 77,731** | **23 of 64,584** | **86 of 82,450** |
| 4: late replies from unharmed servers | none | **2.79%**, by up to 620 ms | **0.82%**, 271 ms | **0.56%**, 188 ms |
| 6: recall of full replies, in the worst window | 0.95 | 0.987 | 0.988 | 0.976 |
| 7: recall of all searches; in the worst window | 0.95 | **0.809; 0.454** | **0.948; 0.743** | 0.965; **0.678** |
| 7: partial, late or errors, outside grace | 0.1% | **17.1%** | **5.3%** | **3.9%** |
| 8: kinds of fault or repair that disturbed writes for over 2 s | none | **14** | **3** | **1** |
| 23: searches partial, late or errors in a planned change | 0.1% | **5.3%** in rolling restarts, **2.4%** in clock jumps | | **1.0%** in drains |
| p99 at default settings, outside grace | | 108 ms | 74 ms | 68 ms |

The figures for 6 and 7 are for the worse of the two collections, and both collections missed both targets of 7 in every run.

- **The misses of promise 8.** In K the last disturbed write came 34.4 s after `restart-drained`, 7.1 s after `clock-back`, 6.9 s
  after `restart`, 5.7 s after `kill`, 4.7 s after `mute` and 4.1 s after `slow`, and 2.4 s to 5.9 s after eight kinds of repair.
  In L it came 2.1 s to 2.8 s after the repairs of `empty-disk`, `old-witness` and `rollback-unwitnessed`, and in M 6.2 s after
  `drain`. Writes did not stop for that long. Of the 7,246 that K sent to unharmed servers outside grace, while every majority
  lived, 55 took over 0.5 s and 34 were refused for overload.
- The host was too busy to tell how much of the lateness is Trellis's own. So these runs do not show that 04ffff0 meets the targets.
- Drains are still slow on such a host. K's two `drain-in-storm` faults took 123 s and 111 s, storms included, and M's drains up to 102 s.
- All 300 damaged exports were refused, and none of 10,715 pages of ids was wrong. K and M each had up to two read replicas.
- One check of promise 9 had no case: no search was for a vector known to be in a lost partition. All 40 replies that lacked a
  vector which may have moved named a partition.

**The audit of dd9788d and ea77063 found no wrong answer, and one drain that took too long.** It covered all 46 kinds
of fault. The servers were built with the `dev` profile, and ran at low priority, on a 32-core host with a load average of
about 100.

| Run | Commit | Faults | Requests | Calls on collections that come and go | Creates, imports and drops: acknowledged, unknown | Breaches |
|---|---|---|---|---|---|---|
| K, ended after 4 minutes | dd9788d | 15 | 164,979 | 21,270 | 205, 24 | **3** |
| L | dd9788d | 73 | 396,201 | 58,459 | 573, 100 | none |
| M | dd9788d | 16 | 443,036 | 109,815 | 651, 61 | none |
| K | ea77063 | 46 | 389,026 | 77,253 | 733, 40 | none |

    local -for 10m -rate 150 -chase 20 -grow 100 -names 3 -list 3 -exports 2 -calm 500ms, and
      K   -seed 1411 -hold 8s -tls -damage-exports 300 -bench-rows 50k -bench-rate 1000 -faketime ...
          -faults kill,restart,freeze,stutter,kill-leaders,kill-majority,freeze-majority,kill-all,isolate,split,mute,deafen,
          cut-link,slow,storm,rolling-restart,clock-jump,clock-back,restart-drained,drain-in-storm
      L   -seed 1412 -hold 4s -own-disks
          -faults empty-disk,old-disk,empty-witness,old-witness,empty-in-turn,broken-rebuild,old-disk-all-down,damaged-witness,
          damage,damage-live,full-disk,failed-disk,power-cut,power-cut-all,old-disk-late,old-unwitnessed,rollback,
          rollback-witness,rollback-unwitnessed,kill-compacting,power-cut-compacting
      M   -seed 1413 -hold 8s -servers 8 -zones 4 -faults zone-loss-in-drain,drain,replace,no-metadata,hot-spot

- **The breach of promise 8.** In run K at dd9788d, the server that `drain-in-storm` was draining had not been removed two
  minutes after the other faults had stopped. The drain was slow, but not stuck: it ended 174 s after it began, while vectors
  were moving to new cells. The server then exited, so two restores that were sent to it failed, and those are the other two
  breaches. 48edeca exceeded the same limit under the same command. No change between dd9788d and ea77063 was meant to make a
  drain quicker, so the clean run does not show that this is fixed.
- At ea77063 all 300 damaged exports were refused, and all four undamaged ones were restored. The four runs listed 11,570
  pages of ids, and none was wrong. In run M no partition was ever in fewer than three zones, and none stayed down when
  either zone was lost. Every server kept serving in all nine windows in which the metadata had no majority.
- **The targets for timeliness were missed widely, but the host was so busy that these runs say nothing about timeliness.**
  Outside grace, 21% to 51% of searches were partial, late or errors. So were 26% at 48edeca, which ran at the same time as
  the last K.

**The audit before that, of 49c81f0, found no breach.** It was two runs of four minutes, side by side on
the 32-core host, with 36 of the 43 kinds of fault:

| Run | Faults | Requests | Items saved, refused, unknown | Misses | Breaches |
|---|---|---|---|---|---|
| `-seed 7101`, the faults of A below, but for the clocks | 47 | 162,825 | 35,750, 2,855, 1,281 | 5 late replies; writes took 2.95 s after `slow` | none |
| `-seed 7102 -own-disks`, the faults of B below | 60 | 165,899 | 35,890, 3,435, 1,213 | 3 late replies | none |

    local -for 4m -rate 150 -chase 20 -hold 3s -calm 500ms -grow 100 -bench-rows 50k -bench-rate 1000

The same two commands had failed at 32439fd:

- In the first, three counts that were reported as current were 9% short, while one server was being paused repeatedly. We
  believe that vectors moved between partitions while the servers were reporting their counts, and 49c81f0 no longer calls
  such a count current. The failure depended on timing, so one clean run is only modest evidence.
- In the second, the audit itself was at fault. It fills a disk with a large file, and a power cut undid the removal of that
  file, so a server stayed full until the run was stopped. The audit now syncs the removal (5cc2416), and a second model
  found it as strict as before. None of the audit's faults restarts a server on a disk that is still full.

**A fuller audit, of c9ff9f5, found no breach either.** Between it and 49c81f0, only two things changed: when a count is
called current, and when a rebuilt server says that it is ready. That audit covered all 43 kinds of fault with its servers on
one machine, and 13 more faults on separate machines. The next two sections are about it. The audits of the commits just
before it made [three findings](#findings): two were fixed, and one was answered by correcting a document.

**On separate machines the targets for timeliness were met, except for 13 late replies. Where servers, disks and clients
shared one machine, some were [missed](#timeliness).** The runs were short: six minutes at most, and 28 minutes in all.

| Run | Faults | Requests | Items saved, refused, unknown | Misses | Breaches |
|---|---|---|---|---|---|
| A, processes, links, clocks and drains | 67 | 334,526 | 74,201, 6,309, 2,998 | 3 | none |
| B, disks and power | 56 | 333,094 | 69,414, 9,887, 1,947 | 6 | none |
| C, compaction and moving replicas, with TLS | 16 | 584,542 | 91,276, 1,420, 1,135 | 6 | none |
| D, failed disks | 118 | 258,826 | 29,923, 3,078, 135 | 1 | none |
| E, hot spots, to which no read replica came | 2 | 339,308 | 5,480, 0, 0 | 0 | none |
| F, on separate machines | 13 | 254,166 | 64,354, 2,845, 631 | 1 | none |

The benchmark's mixed workload ran alongside A, B, C and F, at 2,000 searches a second. Its requests are not counted in the
table, and it saw no wrong answer. A rolling restart counts as one fault for each server. A to E each ran on an 8-core VM,
and F's clients ran on the same VM as D.

    local -own-disks -memory 1GiB -faketime ... -for 6m -rate 200 -chase 30 -hold 4s -calm 1s -grow 150 -exports 2
          -bench-rows 100k -bench-rate 2000, and
      A   -seed 51 -faults kill,restart,freeze,stutter,kill-leaders,kill-majority,freeze-majority,kill-all,isolate,split,
          mute,deafen,cut-link,slow,storm,rolling-restart,clock-jump,clock-back,drain
      B   -seed 52 -faults empty-disk,old-disk,empty-witness,old-witness,empty-in-turn,broken-rebuild,old-disk-all-down,
          damaged-witness,damage,damage-live,full-disk,failed-disk,power-cut,power-cut-all,old-disk-late,old-unwitnessed,
          rollback,rollback-witness,rollback-unwitnessed
      C   -seed 53 -tls -servers 6 -memory 512MiB
          -faults kill-compacting,power-cut-compacting,replace,drain-in-storm,hot-spot,failed-disk
    D     local -own-disks -seed 54 -for 3m -rate 600 -hold 1s -calm 500ms -faults failed-disk
    E     local -servers 6 -seed 6 -for 100s -rate 150 -hold 5s -calm 1s -faults hot-spot
    F     remote -seed 55 -for 5m -rate 200 -chase 20 -grow 150 -exports 2 -bench-rows 100k -bench-rate 2000

**The separate machines** of run F were six 2-core VMs, and had these faults:

- One lost power. All lost power at once three times, the last time 5 s after they had started.
- The network was split, and was also cut one way in each direction.
- One server was paused. One was cut off while its date was set back an hour, and later forward.
- One disk was filled, and one was rolled back after a power cut, in a way that its server could not see.
- The machine that had created the cluster was replaced by a new one.

So that timeliness could be judged, the times of these faults were added to the record by hand, and the time of the
replacement is an estimate. The record has no breach without those times either.

## What was checked

These are the totals of runs A to F. Of the 272 faults, 77 came while vectors were moving to new cells, and 179,944 vectors
moved in all.

| Promise | Operations | Found |
|---|---|---|
| 1 | 334,648 saved writes, and every id read back | none lost |
| 2 | 388,580 full searches for a saved vector; 76,976 with noise | all found it; all but 5 |
| 3 | 168,583 searches for a vector that had been deleted or overwritten; 381,051 hits that raced a write | never returned; all linearizable |
| 3 | 201,192 full searches for a vector that was being overwritten, over 16,000 of them into another partition | all had the id |
| 4 | 2,104,462 requests | no reply to another request; some were [late](#timeliness) |
| 5 | 17.8 million hits | distinct, in order and exact |
| 6 | full replies, in every 10 s window | recall 0.967 at worst |
| 7 | searches while every majority lived | [below](#timeliness) |
| 8 | 23,539 refused writes; 584 sent while a partition had no majority | none appeared; each was saved by others, or refused and named it |
| 9 | 107 searches for a vector in a lost partition, and 5 that lacked one that may have moved | all partial, and named it, or one |
| 9 | 131 searches with no true neighbour in a lost partition | 126 stayed full |
| 13 | `trellis check` of every collection | clean, and its counts agree |
| 16 | 8 exports, 7 of them during a fault | all restored, and right |
| 21 | 34,704 counts that were called current | none short |
| 22 | 787 requests without the right | all denied |
| 23 | 3 drains and 3 rolling restarts | clean stops; 0.02% and 0.04% of searches suffered, and no write |
| 24 | 36,768 errors | none with a code that blames the request |

## Timeliness

Missed targets are in bold. A late reply counts as recall 0. Each figure is for the worse of the two collections, except p99,
which covers both.

| Run | Recall | Worst window | Partial, late or errors, outside grace | p99 | Late replies from unharmed servers | Writes resumed within |
|---|---|---|---|---|---|---|
| target | 0.95 | 0.95 | 0.1% | | none | 2 s |
| A | 0.989 | 0.957 | 0.098% | 19 ms | **107 of 227,580**, by up to 135 ms | **3.5 s**, of `slow` |
| B | 0.987 | **0.860** | **0.55%** | 32 ms | **113 of 189,809**, by up to 88 ms | **3.7 s**, of `rollback-unwitnessed`'s repair |
| C | 0.983 | **0.833** | **0.29%** | 18 ms | **47 of 146,449**, by up to 114 ms | 2 s |
| D | 0.989 | 0.983 | 0 of 258 | 3 ms | **48 of 174,564**, by up to 26 ms | 2 s |
| F | 0.987 | 0.979 | 0.02% | 23 ms | **13 of 196,890**, by up to 461 ms | 1.2 s |

- In A, B and C, four searches in all lacked a saved vector outside grace, because they were partial or errors.
- Lateness was measured over plain HTTP. Promise 4 is kept by the client library, which these clients do not use.
- Only D's p99 is under the benchmark's target of 15 ms. These latencies are for JSON over HTTP, and the runs on one machine
  also went through proxies.
- Heavier runs at 5dfd7ee, which differs by one fix, missed by more. With the mixed workload at 4,000 searches a second, 1.1%
  of searches were partial, late or errors, and the worst window had recall 0.77. With a million vectors and 256 MiB a
  server, at 6,000 a second, that share was 0.43%, and 0.61% during rolling restarts. On two cores it was 10%. Writes took up
  to 4.1 s to resume after all servers had been down.
- Of the failures that we investigated, most were searches that were refused for overload, or were late, while a server was
  coming back or being drained.
- A host that starves servers of CPU makes searches late with no fault at all. At 34c4c71, 4.9% were late on a VM that lost
  36% of its CPU time.

## Scenarios at 5dfd7ee

None had a breach.

| Scenario | Result |
|---|---|
| `freeze-in-flight -rate 50 -in-flight 3200` | The frozen server had 2,054 searches, and on waking answered each or turned it away. All 9,101 of the others' were full. None was late. |
| `kill-in-flight`, the same | The killed server had only 244, which failed loudly, and all 651 of the others' were full. At c4f0a3e it had 1,949, and all 7,737 of the others' were full. |
| `majority-down -servers 10 -for 30s` | 85% of writes were saved, and 91% of fresh searches stayed full. All 117 for a vector in a lost partition were partial and named it. |
| `zone-down -servers 6 -rate 20 -for 30s -bench-rows 200k -bench-rate 20000` | All 359,870 searches were full. In every window recall was at least 0.969, and p99 at most 5.5 ms. |
| `overload`, the same | **Missed:** 13,763 full replies a second, or 69% of the rated load, where 80% is the target. No server passed 142 MiB of 512. |

The [rated load](../docs/benchmarks.md) of 20,000 searches a second was an estimate, and the
load generator shared the servers' eight cores. At c9ff9f5 the two in-flight scenarios were run three times on one VM, and
**showed nothing**, because no search was still in flight when the fault came.

## Findings

| Commit | Finding | What was done |
|---|---|---|
| up to c4f0a3e | 21: a server that had just restarted called a count current while it was still replaying its log. It was short by up to 17%, in 26 replies of three runs. | Fixed by 6a77d7c. The same three commands then had none. |
| up to 5dfd7ee | 24: for up to 70 ms after one server's disk failed, the others could answer a search with 404, "the collection does not exist". At 5dfd7ee 10 replies did, in four runs. Until then the audit took it for any other error. | Fixed by c9ff9f5. None did in 124 failed disks. |
| c4f0a3e | 3, as guarantees.md then had it: a full search for a vector lacked its id, which was being overwritten with one right beside it in the same partition. So did another just after that was saved. Searches for the new vector found it. It was seen once, and a script of 35,000 such searches did not repeat it. | At first only the document was changed. The symptom was later reproduced, [its cause fixed](overwrites.md#the-id-that-a-search-missed-right-beside-its-old-vector), and the promise restored. |
| 044bbda | 8: at idle priority on a 32-core host with a load average of 130, the cluster was not whole for two minutes after a kill. Its leaders kept finding one another too slow. No answer was wrong. | Servers now wait longer when several are slow. It did not recur on VMs, even on two cores, but that host was not tried again. |

## Earlier runs

| Commit | Runs | Faults | Requests | Breaches |
|---|---|---|---|---|
| 5dfd7ee | 7, one on separate machines; two met every kind of fault, in 10 and 12 minutes | 358 | 3,383,002 | the 404s |
| 5df2ddb | 1, on separate machines | 17 | 347,082 | none |
| c4f0a3e | 6 | 342 | 2,122,911 | the counts, the 404s and the overwritten id |
| a build between that and 044bbda | 6 | 246 | 1,814,608 | a count, and the 404s |
| 044bbda | 3 on VMs, and 2 on the starved host | 153 | 2,075,990 | no recovery, on that host |

At 044bbda a separate script also tried `--revive` after two of three disks were lost, the metrics cosine and dot, the
datatype f16, and bad input. All behaved as the documents say.

The git history of this file has the runs from 63e8349 to 4b7245b, one of which was an hour long. They found that an old disk
with no witness lost saved writes, that recall fell if a collection's first write was an outlier, and that a full reply could
have too few hits. They also missed several targets for timeliness. Each of those was fixed. They did not catch a search that
went back to an id's old vector, which [the simulator found](overwrites.md). So a clean audit is evidence, but not
proof.

## Each kind of query by itself, at 04ffff0

[The audit of 12996a2](#the-audit-of-12996a2) saw neither the breach nor the miss of this section.

**Queries near the mean of clustered data breached promises 6 and 7: their full replies had recall as low as 0.83, with no fault.**
The audit program does not send such queries, so a separate script did. It imported four collections of 60,000 vectors into six
servers: clustered under `l2`, under `cosine` as f16, and under `dot` with uneven lengths, and one Gaussian under `l2`. Each got 300
queries of seven kinds, with a deadline of 2 s: like the data, between two points, scaled by five, negated, Gaussian noise, along an axis,
and near the mean. It asked for 10 results with every server up, with one paused and with two killed, and for 1 and 100 with every server up.

- Full replies had recall of at least 0.98 for 27 of the 28 pairs of collection and kind, in each condition in which they had any. No reply had an
  id twice, hits out of order or a distance that was off by over 0.1%, and no full reply was short.
- The exception was the clustered `l2` collection with queries near its mean, for 10 results: **0.918**, and **0.903** with a server paused.
  The standard error was 0.005. Six more collections, from the seeds 1 to 6 below, gave **0.907, 0.922, 0.886, 0.834, 0.898** and 0.996. With
  noise of 0.2 in place of 0.05 they gave **0.925, 0.892, 0.885, 0.905, 0.936** and 0.974.
- The servers notice, but slowly. Over 6,000 such queries to a new import of seed 4, recall rose from 0.849 in the first 300 to 0.948 in the last.
- **A miss of promise 7.** Of 3,000 searches for the one nearest neighbour of Gaussian noise in the `cosine` collection, 79 (2.6%) were partial
  with every server up. None took over 75 ms of its 2 s. The four that we looked at named no partition, and had made over 11,000 steps.

```python
g = np.random.default_rng(seed)
centres, basis, n = g.normal(size=(200, 96)), g.normal(size=(16, 96)) / 4, 60_000
rows = centres[g.integers(200, size=n)] + 0.7 * g.normal(size=(n, 16)) @ basis + 0.15 * g.normal(size=(n, 96))
queries = rows.mean(axis=0) + 0.05 * g.normal(size=(300, 96))
```

## The checks fail on a build that has the faults

Commit 48edeca was known to break promises 14, 16, 25 and 26. To show that the checks detect this, we ran them on that build,
which `-trellis` selects:

    G  local -seed 1401 -for 90s -rate 60 -rows 10000 -names 4 -list 5 -damage-exports 100 -hold 10s -calm 1s
             -faults split,isolate,restart-drained,kill
    H  local -seed 1402 -for 2m -rate 60 -rows 10000 -names 6 -hold 12s -calm 1s -faults split
    I  local -seed 1403 -for 4m -rate 60 -servers 8 -zones 4 -calm 1s -faults zone-loss-in-drain
    J  local -seed 1404 -for 60s -rate 100 -rows 10000 -servers 7 -calm 1s -faults no-metadata

| Check | Run | Breaches |
|---|---|---|
| 14, names with any breach | G, H | 12 of 13, and 16 of 17 |
| 14, an answer from the wrong instance; an id that should have been gone | H | 1,145; 527 |
| 14, a save into the wrong instance; a saved write that was lost | H | 271; 672, of 5,796 saved upserts |
| 14, a 404 for a collection that existed; a 400 by the wrong `dim` | H | 852; 188 |
| 14, a create, import or drop that does not fit, or that described another collection | H | 26 |
| 14, a drained server that was started again | G | it described a dropped collection, and judged requests by its `dim` |
| 16, a damaged file restored with wrong ids or vectors | G | 51 of 100 files; 43 were refused, and 6 restored exactly |
| 16, an empty collection's export could not be restored | G | 2 of 2 |
| 25, an id was listed after its delete was saved | G | 3,885, in 992 pages |
| 26, two replicas in one zone; a partition left down by the loss of a zone | I | 2; 1, in 9 drains |

The counts for promise 14 include replies that an earlier wrong reply made impossible to explain. Five other checks were
added at the same time as these, and that build passes them. Three of the five have been seen to fail only in unit tests:
promise 9 without the metadata's majority (run J, six windows), a refused import that leaves a collection, and a listing that
leaves an id out. The other two have never been seen to fail: a name that cannot be dropped, and a drained server that goes
on running.

`power-cut-all` was also run on servers whose `fsync` had been made to do nothing, and the audit reported breaches of 1, 8 and 13.

## Exceptions, caveats and limits that weakened one of the goals at e9ff9b4

The sources are abbreviated as in [the list of promises](../audit/PROMISE-LIST.md).

| # | Weakens | What the documents say | Source |
|---|---|---|---|
| X1 | 1, 3 | "A write can then be lost": by default, a rolled-back volume (or an `rsync` restore) whose witnesses do not answer in 0.8 s, or 30 s if most are silent, loses saved writes and brings back deletes. The log forks, and the partition is down until an operator discards one history. Tested only with three servers. | G, O |
| X2 | 7-9 | `require_witness` cures X1, but then a restarted server waits for *every* other: one dead server and one restart take partitions down although a majority is running, and after a power cut nothing resumes until the last is back. | G, O |
| X3 | 1, 8 | Only one of a partition's disks may be bad at a time. With two it stays down until `--revive`, which may lose saved writes. | G, O |
| X4 | 3 | A virtual machine paused together with its clock may give stale answers for 1 s; clocks must run within 10% of each other. | G |
| X5 | 2 | Under `dot` a saved vector need not be found, beyond what recall gives. Only *full* replies must hold a saved vector. | G |
| X6 | 3 | The forwarding pointer of an overwrite lasts one second or 4 MiB, and not across a restart, so a slower search can lose the id. An id's absence is not counted as a read. | G |
| X7 | 4 | The deadline is kept only by the client libraries; "a plain HTTP client needs a time-out of its own". The Python client's default is 1 s, not 50 ms. Unharmed servers have replied up to 79 ms late, and 461 ms on separate machines. | G, Py, Au |
| X8 | 4, 7, 8 | Grace, and the allowance of 0.1% partial replies or errors, are concessions. Even that was missed: 0.11% in the last audit, 0.14% and 0.22% in ten-minute runs with no fault. | G, Au, R |
| X9 | 6, 7 | The stopping rule is statistical, and some kinds of query "still fall short" in full replies (journal/stopping.md). | G |
| X10 | 7 | Recall holds only if "the remaining servers have enough CPU time to spare". Several stalling servers are left out only after 2.5 s. Packet loss is handled for one server only, and figures leave out that server's own clients (5.4% of all searches failed with them). | G, Au |
| X11 | 8 | Writes take "up to 2.3 s" when a server becomes slow, and have taken 2.01-4.1 s to resume: longer than grace. | G, Au |
| X12 | 7, 8 | A server that starts while most of the cluster is silent waits 30 s, even if its partition's majority is up. A restored copy waits for every server that shares a partition with it. | G |
| X13 | 8 | A write needs up to three partitions, and more while cells change, not just "the owning partition": one lost partition refuses writes of vectors that it would not store. | G |
| X14 | 8 | A write under way when a majority is lost is unknown, not refused, and takes effect later. Until then no partition frees deleted vectors' memory. | G |
| X15 | 9 | A search "needs" any partition that it would visit at half its allowance, so only 77% of searches with no true neighbour in a lost partition stayed full. The audit's target is 50%. | G, Au |
| X16 | 9, 26 | The metadata's voters are not chosen by zone, so losing one zone can stop creates, drops, listings, 404s, drains, rebuilds and growth. | G, A |
| X17 | 8 | After 2 s of overload by searches a server refuses writes too, though every majority is live. Clients do not share CPU fairly. | G, O |
| X18 | 33 | Nothing moves while any server with replicas is down; a drain cannot be cancelled; a dead server's replicas are rebuilt only after 300 s. | A |
| X19 | 23 | During a SIGTERM, clients other than the Rust one get 503 for writes for a second. | O |
| X20 | 21 | A "current" count may count a vector that is being overwritten or reassigned twice, or not at all. | A |
| X21 | 16 | An export is not a snapshot, and fails if a partition has no majority for 60 s. | O |
| X22 | 10 | 20 servers against 10 measured 1.68 by medians, at a deadline of 250 ms; 40 against 20 measured 1.2-1.45 when grown. | docs/benchmarks.md |
| X23 | 46 | 18,600 searches a second at 100M for a minute, and no rate held for ten; 42,000 on 40 machines at p99 134 ms. The present code takes over twice the CPU. Nothing above 100M has run. | R, docs/benchmarks.md |
| X24 | 12 | With skewed traffic the busiest server does up to 1.6 times the mean work. | docs/capacity.md |
| X25 | 22, 5 | A key is valid for every collection; a certificate cannot be revoked, and expires with no warning; files are not encrypted; an import's messages have no checksum but TCP's. | R, O, G |
| X26 | 39 | Headers of 100,000 bytes pass a limit of 64 KiB; the largest upsert (130 MiB) is admitted beyond the budget; a small server has passed `--memory` by 30 MiB. | O, Au, journal |
| X27 | 1 | With fewer than three servers, writes are acknowledged with no redundancy; `status` only warns. | G |
| X28 | 7, 8 | Not gone round: one lossy link (at 15%, 1% of writes end unknown and 0.3-0.8% of searches fail), one slow link, two lossy servers, and a server that keeps pausing for just under a lease. | journal/slow-servers.md |
