# The audit of every part

Earlier audits of format 7 made some of the parts, often shortened. This one made all 59 at 1ee3939b, each once. The [totals](#totals) are at the end.

    scripts/audit promises -dir run -seed 9100 -from OLD -parts safety    # half-hour, and eight others at a time
    scripts/audit promises -dir run -seed 9100 -parts time

## What the audit could not see, and now can
| Gap | How we knew | What was added |
|---|---|---|
| The new arena on huge pages | Its code begins at 2 GiB of `--memory`, and no part had over 1. | `arena`, and 2 or 4 GiB in `half-hour` and `half-rated` |
| A bad graph | [100,000 vectors need no edges](audit-of-aliases-and-backups.md#findings). | The main job's recall is judged in each window with 90% full replies. In `million`, the 13 windows with no failure had 0.987 or more. Only a unit test shows that it can fail. |
| Most paths of a search through an alias | Since 3c7fecbd plain, refined and listed searches each prove the alias in their own way. | Seven forms of search, and a tally of failures by status |
| Whether cells changed under the filters | The record leaves that collection out. | A count: 6,000 to 14,000 reassignments in each four-minute run |
| 100 rollbacks, and one cluster for long | The last audit had 16, in runs of a few minutes. | `notaries-5`, `notaries-7`, `half-hour` |

The audit has no gRPC client, so a throwaway one sent six forms of search on `SearchStream`, through an alias and every server. None of 18,437 replies was stale, amid 158 switches, 14 pauses and 8 kills.

Reading the changes since 73e8fa9f found one slip, of cost alone: a filtered walk shrank only one of its two slacks. bec28a83 mends it.

## What failed: catching W20
The simulator found that [an exact search could miss a vector](bug-W20-receding-last-result.md) if a hit was overwritten meanwhile. `-census` cannot see that, since it asks for more hits than there are. We wrote `-exact`, and ran it under faults on a build with the bug.

| Overwrites | Full replies | Breaches |
|---|---|---|
| To a vector close by | 3,577 | 0 |
| To another partition, at about the same distance. This is kept. | 3,057 | 0 |

Presumably a whole overwrite must fall between two visits of one search, which takes a pause at just that moment. So the evidence for the fix is the simulator's and the unit tests', and not the audit's.

## Two things that took too long
**`half-rated` missed 4 and 7.** Twelve of 4,224 HTTP searches outside grace were partial or timed out, and two of those were late. All were sent from 0.63 to 1.32 s, through seven servers. The first fault came at 7.6 s, and the recorder was never held up.
The main job goes from nothing to 20,000 a second at 0 s, just after its import, so cold caches are the likely cause. We did not confirm that. The generator leaves out its warm-up and the audit does not. The part was neither changed nor repeated.

Its p99 was 15.4 to 18.8 ms in every window, with or without a fault. Slow searches spent 8.7 ms in hand-offs and 5.7 in the network, and every packet between servers crosses a Go proxy, so that is no measure of Trellis alone.

**Five of 171 demands for service took 12.5 to 14.3 s.** So narrow a range looked like a timer, and not a starved host. In the slowest, `one-of-two-returns`, the server that returned had been frozen seconds before.
It was admitted after 1.4 s, but the others called it too slow for 13 s, and the longest penalty is 12. In all five the record has no failed write after about 3 s, and five failed searches in all. What waits is evidently `/readyz`, which the check also demands.
The other 76 demands in `split-then-death`, `restart-beside-hung`, `not-all-return` and `one-of-two-returns` took at most 4.6 s.

## Again at e97e8a9e
One fix came later: checkpoints could starve a damaged replica's repair. The audit had passed that bug too. With the same seed we repeated `half-hour`, `disks`, `damaged-columns`, `stale-blocks`, `erasure`, `forged-batch`, `payloads`, `rollback-3` and `upgrade`. None had a breach.

`half-hour` was ended after 26 minutes and 151 faults, since a benchmark needed the host. Its disks were trimmed with `fstrim` during the second half, to save space. One of its 57 demands for service took 12.9 s, and the rest at most 8.

## Changed tests
| Change since 73e8fa9f | Judgement |
|---|---|
| F1's test is no longer expected to fail | Stricter, with the same setup |
| `a_search_waits_for_one_round_trip_of_probes_...` allows a coordinator's first 20 searches a hedge | **Looser for those,** 18 ms against 16, and stricter for the rest, at 12. A second round trip of probes would still fail it. |
| `checks_beside_writes` chooses the vertices to damage before the writes | As strict |
| The lossy zone from the end of grace, a vertex that differs, and a count through a list | They restore what [the last review](audit-of-aliases-and-backups.md#changed-tests) found lost. |

## Totals

**At 1ee3939b no write was lost, no answer was wrong and no cluster was wedged. One run missed targets for time, under 4 and 7.** Every part of `promises` was made once, with seed 9100 and
`-from` d7f54cc, on one 32-core host. The 59 runs recorded 1,643,433 requests amid 943 faults. One cluster, `half-hour`, met 165 of those faults in 30 minutes. Promises 10 to 12, 42 to 44 and 46
were not checked, and all others held.

**At e97e8a9e,** which only puts repairs before checkpoints, nine parts were repeated, with no breach in 357,696 requests and 276 faults. There `half-hour` was ended after 26 minutes, and time was not judged.

| Check | Result |
|---|---|
| Saved writes that were lost | 0 of 317,488, with 149 disks rolled back |
| Full replies that had the vector sought | All 303,986, and 61,759 of 61,761 with noise |
| Recall of full replies, in the worst 10 s window | 0.990, and 0.977 at k = 1 |
| Wrong full replies with a filter | 0 of 95,773, amid 42,277 changes of payload and 40,988 reassignments. The worst kind of filter had recall 0.980. |
| Wrong scrolls, counts and deletes by filter | 0 of 798, 870 and 220 |
| Wrong successes through Qdrant's API | 0 of 10,056 searches and 930 writes |
| Aliases | Linearizable over 1,445 switches, 46,474 reads and 3,772 writes |
| Backups | All 53 of `-census` had every id, and 8 restores were exact. All 12 damaged ones were refused. |
| Wrong full replies in `-census`, `-exact`, `-long-vectors` and `-payloads` | 0 of 9,774, 1,723, 21,716 and 32,341 |
| Service after a burst of faults, or while one stood | All 171 times, and 166 within 10 s |
| Wrong answers through gRPC, on 1.2 million vectors amid 41 faults | 0 of 4,319,307. On that busy host 27% failed, mostly as overloaded. |

In the five slower recoveries, which took 12.5 to 14.3 s, clients were served after about 3 s. The check also waits for every `/readyz`, and a server that had kept pausing was shunned for 12 s in that build.

### Time

Six short parts judged time. The rest ran beside builds and other tests. These six shared the host with one build, on four cores at idle priority.

| Check | Five parts at a light load | `half-rated` |
|---|---|---|
| Late replies from unharmed servers | 0 of 66,884 | **2 of 14,380,** by up to 10 ms |
| Partial, late or errors outside grace (at most 0.1%) | 1 of 23,817 | **12 of 4,224, or 0.28%** |
| The longest that a fault disturbed writes | 1.63 s | 1.42 s |

`half-rated` adds a minute of 20,000 searches and 3,000 writes a second through gRPC, on 1.5 million vectors and ten servers, with a kill, a freeze and a broken link. That is about half
the rated load at 10M. All its misses were HTTP searches in the first 1.4 s, as that load struck newly loaded servers, and before any fault.

After the generator's warm-up, none of its 1,199,761 searches failed or was wrong, and recall was 0.989. But p99 was 16.5 ms, with the audit's proxies between the servers, and 0.34% of the writes ended as unknown.
