# Bug 720: `check` did not finish at 2B, and caused elections

**Symptom.** On 143 servers with 576 partitions of 3.5M vectors, just after two minutes of writes, `check` had not answered in 7 min 47 s, when the machines had to be given back. It had finished in 11 s on 144 servers with 3M vectors.

- **At rest it never got past draining.** Elections rose from 200 a minute under load to 2,800 with no load. On the one server that we profiled, 80% of a core went on the search for orphans.
- **Beside writes it started again** at an election, of which there were about 20 a minute.

## Causes, and what was done
| Cause | Now |
|---|---|
| A waiting check took sweeps and the search for orphans out of the upkeep budget, for all of a server's leaders at once. A member is slow once its round trips take 30 ms more than twice the others', and each new leader searched afresh. | They share a budget of their own, of 0.2 to 0.4 of a core. |
| A watch ended with its leader's term, and the whole check with it. | Followers apply the same entries, so a deposed leader keeps watching. The new leader takes the census and the tally, and says how far the watch must have got. |
| By reading: the request for a tally had 220 bytes for every slab that a partition points into, and was made in one turn. | A slab that is nearly full is described by its free slots, and the list is made in slices. |
| By reading: a check that had seen an election and found a fault started again, so real damage in a large cluster was never reported. | It reports the faults that two attempts agree on. |
| It said nothing until the end. | `GET /v1/cluster` gives each partition's `check_step`, and the command prints the counts every 5 s. |

Handing a watch to the new leader was rejected: it would have had to follow the same entries anyway. A watch on every replica would also outlive a dead server, which still makes a check start again.

## A false alarm that the new test found
With an election every 100 ms, a sound collection was reported to have an unlisted id, twice in a row. Watches begin at different times. One had noted a removal, the slot was freed and filled again,
and only then did the new vertex's directory begin its watch. So the census counted that slot, and it was taken for the removed record. The same could happen before, whenever starting took longer than reclaiming.
Once all watches have begun, they now forget their removals so far, before any census is taken.

**Tests.** `a_check_beside_writes_ends_although_leaders_keep_changing`, and `sweeps_orphans_and_tallies_wait_for_a_checks_budget_and_it_says_how_far_it_has_got`. [The runs at size](hundred-million-and-a-billion.md) have its times.
