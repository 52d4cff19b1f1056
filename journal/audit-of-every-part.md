# The audit of every part

Earlier audits of format 7 made some of the parts, often shortened. This one made all 59 at 1ee3939b, each once. [docs/audit.md](../docs/audit.md#results) has the totals.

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
