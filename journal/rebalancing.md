# Adding and draining servers

**Problem.** A server that joined a full cluster stayed empty, and none could be removed. Replicas must move by
themselves, but where they go matters: a search hands off whenever its neighbourhood is split among servers, and the
import fitted its partitions to the servers that it had.

## The choices
| Question | Choice | Why not otherwise |
|---|---|---|
| When do replicas move? | When one move would empty a draining server, reach another zone, or narrow a gap of two replicas of a collection | Sizes and loads change all the time, and need thresholds to keep replicas from going back and forth. Counts change only with the metadata, and an import leaves them even. |
| Where to? | To a *target placement*, chosen whole and kept in the metadata | Adjacency is a property of the whole placement. A target placement also outlives its leader, and any server can say how much is left. |
| What is adjacent? | The 16 nearest cells of made-up queries, one near each centroid | The import's sample would have to be stored, and would go stale as cells split. |
| How does one move? | A fourth server is added with no vote, and takes an old one's vote when all four serve. See [Zones](#zones) | Naming the new server in place of the old takes one step, but searches would have two replicas for as long as the copy took. |
| How many at once? | One for each receiver, or two while it has under three quarters as many replicas as the fullest server. Four for each preferred leader, beginning with a draining server's partitions. None begins while a server with replicas is down, or a repair is due | There was also a limit of one for every four servers, which left most receivers idle. A move is [paced](#the-pace-of-a-move) by its receiver, but nothing paces the leader that sends it: with no limit, 3 servers growing to 40 were each planned to send 11 or 12 at once. The times on real processes below were taken with that limit. |
| When is a drained server removed? | When it says that it has no replica, or is dead, and every group is served by all of its placed voters and not by that server | A placement is only a wish, and the operator will throw the disk away. |

## Which replicas move
Counts alone say how many replicas each server gives and takes. The import's annealing then swaps them about, with a
*toll* on each one that would have to be copied. These are plans only, for 10M stand-in vectors, one run each:
`cargo run -p trellis-import --example regrow -- DATA 10 20 11 9`. *Further* and *busiest* are as in
[partitioning.md](partitioning.md), and *largest* is the fullest server over the mean.

| From 10 servers, where further is 0.267 | Copied, of 120 | Further | Largest | Busiest |
|---|---|---|---|---|
| To 20, by counts alone | 60 | 0.993 | 1.04 | 1.44 |
| ... annealed with no toll | 105 | 0.701 | 1.06 | 1.38 |
| ... a toll of 0.02 | 65 | 0.700 | 1.04 | 1.28 |
| ... **a toll of 0.1** | 60 | 0.728 | 1.05 | 1.30 |
| Imported on 20 | | 0.506 | 1.05 | 1.09 |
| To 11, by counts alone | 10 | 0.384 | 1.03 | 1.23 |
| ... **a toll of 0.1** | 10 | 0.359 | 1.03 | 1.20 |
| Imported on 11 | | 0.314 | 1.05 | 1.06 |
| To 9, by counts alone | 12 | 0.286 | 1.06 | 1.06 |
| ... **a toll of 0.1** | 12 | 0.279 | 1.07 | 1.11 |

Choosing well saves a quarter of the further servers after a doubling, with no more copying. It does not reach a fresh
import, even with no toll: that has twice the partitions, and fits their cells to its own servers.

The first toll was 0.02, which looks best above. On real servers with 1M vectors it then copied 45 replicas to drain a
server that had 6. The annealing starts hot enough to undo the placement, and so small a toll does not bring it back.
In a plan for 1M vectors going from 20 servers to 19, where 12 must be copied, 0.02 copied 42 and 0.1 copied 17, and
further was 0.804 and 0.797.

## On real processes
1M stand-in vectors, `--threads 1 --memory 256MiB`, the dev profile, one run. The load was
`trellis bench run --rate 500 --deadline-ms 2000`, which also writes 75 times a second. Ten servers were added during
one run, and were even 16 s later, after 60 copies. One was drained during another, in 9 s and 13 copies.

| | Searches | Partial or failed | Recall | Hand-offs | Busiest, by expansions | Largest afterwards |
|---|---|---|---|---|---|---|
| Imported on 10 | 3,956 | 0 | 0.972 | 0.78 | 1.10 | 1.02 |
| While growing to 20, and after | 22,448 | 0 | 0.966 | 1.45 | | 1.03 |
| Grown to 20 | 7,449 | 0 | 0.964 | 1.69 | 1.39 | 1.03 |
| Imported on 20 | 7,449 | 0 | 0.971 | 1.74 | 1.26 | 1.05 |
| While draining one, and after | 9,949 | 0 | 0.964 | 1.61 | 1.26 | 1.14 |

No write was refused or left unknown, no answer was wrong, and `check` was clean. The host's load average was above 140
on 32 cores, hence the long deadline: at 2,000 a second and 50 ms, most searches timed out on 20 servers with nothing
moving. So this says nothing of latency while replicas move, nor of the grown cluster's throughput. The plans above
suggest that at 10M it would fall short of a fresh import's.

That overloaded run also had 50 writes refused and 35 searches unavailable while servers joined. The logs showed each
newcomer looking for the router before it had heard any peer, and then waiting a second to try again, which is the
likely cause. It now tries again whenever a peer turns up.

## Cutting the partitions again
A cluster that has doubled has half the partitions of a fresh one, fitted to other servers. At first that was left so: a
[generation](growth.md) would move a third of the vectors, and on one machine the grown cluster had 0.92 of a fresh one's
throughput without it. But hand-offs cost more between machines, and the gap widens with the collection. These are plans for going
from 10 servers to 20, from a working copy of the example. *Lacking* is the share of a query's modelled neighbourhood that
its first server does not hold, and *busiest* is by the client's own choice, over 200,000 queries.

| | 10M: vectors moved | Further | Lacking | Busiest | 100M: vectors moved | Lacking | Busiest |
|---|---|---|---|---|---|---|---|
| Imported on 20 | | 0.507 | 11.6% | 1.07 | | 8.2% | 1.04 |
| Replicas move | none | 0.732 | 18.5% | 1.28 | none | 14.8% | 1.27 |
| **Then a generation, at a moving cost of 0.2** | 17% | 0.602 | 14.9% | 1.05 | 19% | 10.5% | 1.07 |

With slightly different constants for the bonus, these were tried too:

| 10M | Vectors moved | Further |
|---|---|---|
| **A moving cost of 0.1** | 37% | 0.559 |
| No new partitions, at 0.2, 0.1 and 0.05 | 13%, 22%, 35% | 0.626, 0.582, 0.544 |
| Replicas alone, with a smaller toll, more queries and four times the swaps; two seeds | none | 0.706, 0.690 |
| Replicas alone, of an import that skipped regrouping, which costs 0.397 for 0.279 on its own 10 servers | none | 0.690 |

So no choice of replicas gets near, and the first fifth of the moves closes more than half of the gap, and evens the work. A
generation now begins when a collection should have half as many partitions again, written to or not (4f3284e). It
has the usual costs: 0.2 while writes go on, and 0.1 if none do. Adding no partitions would do as well, but their
number is what tells that this has not been done yet, with nothing more to keep in the metadata.

The price is that searches hand off more readily for as long as it lasts, and it lasts longer the busier they are.

[On separate machines](runs-to-d7f54cc.md#growth) 19% of the vectors moved, and the cluster ended at 0.89 of an import's
throughput. It had 1.3 times the hand-offs, where the plans said 1.19, and 1.15 to 1.19 times the expansions, which is more wear than was
expected of so few moves. It was not timed before they moved, so **that the generation pays has not been shown on real servers.** It
also raised the p99 from 30 to 83 ms while it ran. Moves are paced by clients' share of the search threads, which was small there, and
not by what they do to latency. That is the next thing to change.

## The pace of a move
Three servers grew to six on one 8-core machine, with 1.5M vectors and `trellis bench run --rate 2500`.

| Copying at | p99 before | p99 in the first 30 s of moving | Failed | Moves took |
|---|---|---|---|---|
| 64 MiB/s | 4.7 ms | 14.3 ms | 0.18% | 19 s |
| 64 MiB/s, again | 7.2 ms | 5.4 ms | none | 19 s |
| 16 MiB/s | 3.0 ms | 3.5 ms | none | 48 s |

The machine's other tenants cause as much noise as that, so this proves little. A move can wait, so it now goes at a
quarter of a rebuild's pace. At that, 60 replicas of 10M vectors moved between machines with the p99 going from 30 to 32 ms.

## Zones
**Problem.** An audit drained a server of a cluster with four healthy zones, and saw 6 of 128 partitions with two of their three
replicas in one zone, for up to 6 s. Losing that zone then left one down. Every target placement had three zones for every partition, but nothing
looked at the steps towards it. There were four causes.

1. **The wrong replica was dropped.** Annealing may change two replicas of a partition. When the first newcomer served, the planner
   dropped the draining server, though the newcomer shared a zone with a third that was to leave later.
2. **Four voters.** The newcomer was promoted before the old one was demoted. If two of the four share a zone, the other two are
   no majority. With three zones *every* move is within a zone. On 32 real servers in four zones, three drains in a row had that state in
   9, 15 and 16 of 128 partitions, and the first cause in one. On six servers in three zones, killing the zone at that moment left a partition down for the 90 s that the test waited.
3. **A rebuild outlived its reason.** A replica of a dead zone was rebuilt in another zone, and took the vote even if the dead server
   had returned during the copy.
4. **A generation** that was planned while a zone was down put its new partitions in two zones, and moved vectors into them.

For the second, these were the options. A, B and C are zones, and the vote is to pass from A1 to A2.

| Option | |
|---|---|
| Promote and demote in quick succession | The window is shorter, but a zone that fails within it takes the partition down until it returns. |
| Demote first | Two voters, B and C, survive the loss of neither. |
| Go by way of a fourth zone | Most clusters have three, and it copies twice. |
| Swap in one entry | {A1, B} and {A2, C} are both majorities. The lease model finds the stale read. |
| **Joint consensus** | Chosen. A quorum is a majority of {A1, B, C} and of {A2, B, C}, so any two zones make one. Every majority of the four voters is such a quorum too, so nothing is lost. |

It cost less than feared. The `raft` crate has joint configurations, and leases, witnesses and the check of quorum all ask one function,
`Membership::majority_value`. The newcomer waits as a read replica, so a partition still has three replicas to search throughout. Three
things did have to be added:

- The group goes to the whole wanted set of voters at once. It knows nothing of zones, and could otherwise pair the wrong servers.
- Its membership records the version of the placement. A new leader with older metadata would otherwise swap the voters back.
- "It serves" no longer implies "it votes". Heartbeats now say which replicas have no vote, and a drained server is removed only after its successors have theirs.

The other three causes share one rule, in `cluster/src/zones.rs`: **a vote passes only within its zone, or to a zone that the partition
lacks.** The balancer, the annealing and the planner all keep it. The planner begins only a move for which some unwanted replica can be dropped
under the rule, and gives up a target placement that has none left. Comparing numbers of zones, as annealing used to, is not enough: going from A, A, B to A, B, B
keeps the number, but makes the loss of B fatal. The price is that a cluster with two zones is balanced only within each.

A rebuild may break the rule, because a partition with a dead replica survives the loss of neither of its other zones. But the dead server
keeps its vote until the copy serves, and if it is back by then the copy is dropped. A drain that could not keep the rule is refused.

**Checks.** A property test runs the planner through joins, drains, failures and arbitrary target placements. It found two ways in which my first
version never finished: a rebuild onto a draining server that the replica could not leave again, and, once in 36,000 cases, a target placement that
waited for a server which had been removed. In three seeds of seven the simulator's servers have zones, and it checks every membership that
any replica applies. That failed 19 of the first 100 seeds before the change. The same three drains on real processes now show no partition
with two replicas of `/v1/cluster` in a zone, and took 6.3 to 7.6 s each, where they had taken 5.1 to 7.4 s. The planted bugs `fourth-voter` and
`crowded-zone` put the second and the first cause back, and were caught at seeds 4 and 147. The audit's run that shows the defect now loses a zone in each of
nine drains with no breach: `scripts/audit local -dir run -seed 1403 -for 4m -rate 60 -servers 8 -zones 4 -calm 1s -faults zone-loss-in-drain`.

## What the simulator found
Its servers now join and are drained amid other faults, and a removed server's disk is thrown away at once. A cluster
counts as whole only when nothing is left to move. Three seeds in 600 were not whole within the 30 s allowed, though
they were making steady progress: each move took about 2 s, mostly waiting for snapshots that were offered once a
second. A new member is now offered one at once.

With zones there is more to move, since a returning zone needs its whole share. At ed54d79, seed 1043 was again not whole in time: on the
slowest network and disks it was steadily working through two drains, two joins and some twenty moves. Its log showed two needless waits. With no
target placement left, the last steps of a drain were planned only once a second. And when two moves were under way, a third began a tick after one had ended.
The planner now also runs at every tick of a drain, and as soon as its last commands are applied. That changes the seed's whole run, so its passing shows
little.

At 53082df seed 7857 was late in the same way, so this time the whole distribution was measured. The slowest recoveries are a chain: a drain, the
server's removal, its return as a new one, and its refilling. Their logs showed these waits, all now gone:

| Wait | Now |
|---|---|
| A partition moved only while all three of its replicas held leases. The draining server had [lost packets](slow-servers.md), and was given no lease for 8 s after that. | A draining server is not waited for. It may well be drained *because* it is slow. That holds only for a move that may replace it: any other would block its repair, and if it stayed dead, its vote would pass to the wrong zone. |
| Only two replicas moved at once, however many servers were to receive them. | Each receiver takes one. |
| A draining server's replicas queued behind moves that only evened the shares, and it was removed only when nothing at all was moving. | Its partitions go first, and other moves do not hold up its removal. |
| Every server had to have been up for 3 s, both before the drain and before the refilling. | 1 s. |
| A generation could begin during the last moves of an abandoned target placement, and add partitions to be moved. | It waits for those moves. |
| Removing one demoted replica made the next linger for another 1.4 s. | Both have lingered together. |

The table is of the 300 seeds below 8,000 that have drains, growth, the slowest disks and at least four servers. Each counts with its longest wait in
`wait_until_whole`, as printed by a temporary line there, less the second for which the cluster must stay whole.

| | Median | 9 in 10 | Longest | Over 15 s | Over 20 s |
|---|---|---|---|---|---|
| At b1270f0 | 8.9 s | 17.5 s | over 30 s | 52 | 15 |
| Without those waits | 6.3 s | 12.0 s | 25.8 s | 14 | 2 |

What remains in the tail is real work, or the end of a fault. A lone receiver took its replicas one after another, at about a second each on such disks, which failed
seed 6229 at 4cd4d95. Most of that second is waiting, and a receiver's copies share one pace, so a server with few replicas now takes two at a time.
A server that stays, and has lost packets, gets no lease for up to 12 s, and until then it can receive nothing and no drained server is removed. And a
removed server stops only when its jobs have ended, which took 14 s in one seed, after its disk had been slow. The audit's drains of 100 s on a crowded
host have not been timed again.

## Not done
- Replicas are counted and not weighed, and all servers count as equal. With few replicas to a server, one more is a
  large step: 1M vectors on 19 servers left the largest at 1.14 times the mean.
- Partitions are not cut again for a cluster that has shrunk, or grown by less than half, unless writes call for a [generation](growth.md).
- Voters do not move for load. A hot region gets extra replicas instead ([hot-regions.md](hot-regions.md)).
- A drain cannot be taken back. It waits, with no limit, while another server is down or its receiver is full, or if a failure
  since it began has left it no way to keep the spread over zones. `status` says so.
