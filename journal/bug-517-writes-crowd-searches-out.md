# Bug 517: writes crowd searches out

**Problem.** With ten times the usual writes, 88% of searches failed while 13% of writes were refused. An append failed up to a quarter of another collection's searches.
Writes were shed by the share of searches that had been *refused*, after two seconds. That is the wrong measure: starved searches mostly time out, and an equal share of a flood is still a flood.

## Options
| Option | Why not |
|---|---|
| Count time-outs too | The shares still balance where a tenth of searches fail. |
| Lower the priority of the control and link threads | Walks wait at the gate for them, leases depend on them, and a write that has been taken must be finished anyway. |
| Refuse all writes while searches are slow | A flood of searches would stop deletes altogether. |
| **Pace writes at the gateway, by their share of the CPU** | Chosen (`server/src/writes/throttle.rs`). |

Every 300 ms a server looks whether a twentieth of its searches were held up or refused. If so twice in a row, and its control and link threads took more than their share of its busy time, it cuts a limit on items a second.
A batch waits for its turn, which slows a loader with no error, and is refused only if that is over half a second away. Writes spread over all partitions, so a gateway's own CPU is a fair sample.

## Measurements
Searches were pinned to rung 1, with skewed traffic. These are single runs of 3 to 5 s, with the first version of the rule: one share, of a quarter.

| | Searches failed | Full replies a second | Writes refused |
|---|---|---|---|
| Five servers on eight busy cores, 6,000 searches and 13,500 writes a second: no limit | 68% | 1,900 | 2% |
| ... with it | 4.6% | 5,700 | 96% |
| ... with the usual writes, for comparison | 9.2% | 5,400 | 11% |
| Ten servers on a quiet 32-core EPYC, 10M, offered 47,000 searches with the usual writes: no limit, and no refusal on arrival | 23% | 36,400 | 0 |
| ... with both | 9.7% | 42,600 | 48% |

## A limit that is there before the flood
With that rule, ten times the writes still failed [4% of searches](threads-at-the-limit.md#faults-and-overload-at-ded8efdd). Nothing limited a flood for its first 600 ms, and searches counted as held up only once they had waited a quarter of their deadline.
So while searches are many there is now always a limit, half as much again as the last period's rate. It refuses nothing for 2.5 s, in which it can grow 25 times over, and it stands still in a period in which searches are pressed.
A search is held up at an eighth of its deadline, and writes then keep a third. The first tenth of a core does not count as theirs: with 1,000 idle collections, heartbeats alone had got writes cut.

## Writes that make searches dearer
A flood that began with the searches still failed [7% of them](long-beat.md#on-a-quiet-host) at 10M. On a smaller collection it failed 84%, and the limit was hardly cut: writes' share of the CPU was only a tenth to a fifth.
Their cost was showing in the searches, in a circle:

1. Linking yields to searches, so it falls behind a flood while searches are still well.
2. Once one vertex in 200 of a partition waits to be linked, every search there scores them all. That doubled the time of a walk.
3. Those codes counted in one of [the signs](ladder.md), the odds that an edge leads to a new vertex. Nearly every search so fell in a bin that no trial had had, and took rung 5 in place of 0. It scored four times the codes.
4. Dearer searches left linking still less, and writes' share fell further.

Five servers had two cores each, on a host whose other cores were busy with builds, without link-time optimisation. Each row is one run of `scripts/everyday writes`, and adds to those above it.

| | Rows | Searches a second | Failed | p99, ms |
|---|---|---|---|---|
| Before | 1M | 13,800 | 84% | 50 |
| Writes that have risen go back when searches are held up | 1M | 13,800 | 9.4% | 81 |
| | 3M | 9,300 | 48%, 35% | 61, 50 |
| Unlinked vertices do not count in the sign | 3M | 9,300 | 17% | 50 |
| The usual rate is learnt half as fast | 3M | 9,300 | 1.5% | 50 |
| **They also go back when 320 vertices of a replica wait to be linked** | 3M | 9,300 | 0.00% | 6.0, beside the control's 5.3 |

The host was quieter for the last row, and cells were changing in most. At 15,200 searches a second, [two later runs](everyday-operations.md#at-50a334cc) failed 0.06% and **3.9%**, where the build before failed 75%. So the bug stays open.

The backlog is the early sign: it crossed 320 over a second before any search was held up. The rule never takes writes below half as much again as their *usual* rate, which searches have borne for the last 10 s, or below 1,000 a second for each gateway.
If searches stay pressed all the same, writes grow back to their share. Until searches are pressed, a batch waits for up to 2.5 s, so that a loader which waits for its replies sees no error.

**What failed.**
- *A lower mark for the leaders' own congestion,* at 256 or at one vertex in 400, only halved the failures of the second and third rows, to 4.5% and 20%. Gateways release all that they have held at once, which overshot the mark by half, and writes timed out after 5 s.
- *Going straight back to the usual rate at every hard cut* left a steady flood half of the CPU that searches did not need. Only the first cut does that now.
- *Leaving out replicas whose cells are changing,* since reassignments have a backlog of their own. A flood soon starts such a change.

## Wrong guesses
- **That one bad period is evidence.** On the quiet host, a stall at the start of a healthy hold cut the limit, which grew back by a tenth each period. Up to 21% of that hold's writes were refused.
  So a cut takes two periods, writes keep two fifths unless searches are being refused, and the limit grows ever faster.
- **That a shorter queue is better in overload.** Refusing on arrival beyond a quarter of the deadline failed 12% of a closed loop of 768. It now refuses only what would have been shed after waiting.

**Not covered.** A batch is paced as a whole, so one of 10,000 points still arrives as a burst.

## Small servers and small partitions
Six servers had one core each, with 1M vectors. Under a flood, the backlog of linking grew throughout, for two reasons. The sign was the longest queue of one replica, and many short ones stayed under it.
And a gateway never went below 1,000 writes a second, which is more than one core can link beside searches.

Now half of a search thread's share of all the queues counts too, and a backlog that keeps growing takes writes down to 250 a second, or half as much again as is usual.

These runs alternated, each for 12 s at 5,600 searches a second, on cores that builds and tests shared. That host was too noisy for `bench rated`, so the rate is not known to be 70% of a rating. The controls failed 0.00% and 0.01%.

| | Searches failed | Vectors unlinked at the end | Writes saved | Writes' p99, ms |
|---|---|---|---|---|
| Before | 0.63%, 11% | 13,600, 17,600 | 70,800, 58,700 | 2,057, 4,776 |
| After | 1.0%, 0.01% | 3,100, 1,100 | 47,900, 61,900 | 659, 684 |

At 4,200 a second both builds failed 0.02% or less, though the earlier one had failed 4.4% on busier cores. So the backlog is bounded, and **0.1% is not shown**. The bug stays open.
An import of 100,000 rows failed none at that rate, so [515](imports-beside-searches.md) did not show, and was not changed. Its planning still has no pauses.

**Test.** `a_flood_goes_below_its_first_limit_while_many_short_queues_of_linking_grow`.
