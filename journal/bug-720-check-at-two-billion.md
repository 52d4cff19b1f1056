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

**Tests.** `a_check_beside_writes_ends_although_leaders_keep_changing`, and `sweeps_orphans_and_tallies_wait_for_a_checks_budget_and_it_says_how_far_it_has_got`.

## At size
Each is one run on [separate machines](hundred-million-and-a-billion.md), just after writes. The build from before these changes was not timed on them.

| | Draining, s | Reading | Counting | Elections | Result |
|---|---|---|---|---|---|
| 100M on 40, at rest | 40 | 25 | 6 | 4 | clean |
| 1B on 63, at rest, beside a rebuild | 277 | 86 | 90 | 879 | clean |
| 1B on 63, beside 3,000 writes a second | | over 463 | | not counted | **given up** |

**Two things stayed open.**
- **It still causes elections:** 115 a minute, against 25 under 50,000 searches a second. Half came in one minute, which began just as all partitions freed their tombstones' slots together.
  Our guess is that freeing 1,024 slots, scattered over as many slabs, costs far more than the 2 ms that it is booked at. Try slices of 256, and time them.
- **Beside writes, one slow machine held it up.** It did not start again, and had read 246 of 256 partitions after 280 s. Two more followed in three minutes, the last 40 s of them without writes, and then the machines were given back.
  All the rest had a replica on one machine, which lost 43% of its time to its host and was elected 40 times. When we looked it was auditing nothing. So suspect `Subject::follow`: each new leader makes it aim twice as far ahead,
  elections keep the log from standing still, and a server's other partitions wait their turn. That was not confirmed.

## The second round
A tester's hold of 100M on ten machines showed it again. Beside 3,000 writes a second `check` took 701 s, and stood still for 90 s after the writes had stopped, until single inserts made the logs grow. Another, beside moves and a new field, kept starting again.

| Cause | Now |
|---|---|
| Each election during an audit threw that census away, and doubled the lead, since the new leader had passed the aim. So the lead grew to thousands of entries. A log that then slowed to a trickle never got there, and never stood still either. | A census counts whichever aim it was for. The lead is a time, 8 s at most, which the log's recent pace turns into entries. An aim that is not reached in twice that time is taken afresh (`check/comparison.rs`). |
| It waited without end for a replica that was up. | A follower has 30 s more than its leader, or three times as long, since its server's last inventory. It is then left out as a dead one is, and counted in `uncompared_replicas`. That server is asked for no more clones. |
| A watch lived in one server's memory, so a move or a death of that replica started the whole check again. | In format 10 a watch is replicated state, begun and ended by log commands. Any leader answers for it. At rest too the check follows the leader. |
| Any new layout started it again, even for a field. | Only another version of the cells does. |
| The report, with its set of every slot filled meanwhile, was made on the control thread. So was the encoding of the protocol state, with all graves. | Both are jobs. |
| A waiting check freed 1,024 slots in one command, booked as if they lay together. | It frees 256, booked at four times as much each. |
| The comparison of named vectors' graphs kept [4203](bug-4203-stamps-make-small-reads-too-large.md)'s limit of 8 MiB. | Its reads may bring all that their points can hold. |

We first blamed replicas that miss one aim while they audit the last. But slow audits, a late server and dwindling writes did not stall the old code in virtual time. Adding elections did, as the first guess had said.

The two rows about the control thread are from reading. Elections do not show at the sizes that one host holds, so those rows have no test, and only a run at size can confirm them.

| Option that lost, on paper | Why |
|---|---|
| A log entry at which all replicas audit | It needs format 10, so the aim would have stayed for older ones. A replay would also audit for checks long gone. |
| The leader pads its log up to the aim | It adds entries, and older leaders would not. |
| Handing a watch's changes to the check as they come | Those since the last report are lost with a server. |

**Cost.** A watch holds 8 B for each insert and 16 B for each removal, now on every replica and in its checkpoints, until a minute after the check. Before format 10 is finalized, losing a watch's replica still starts a check again.
A change of cells still does in any format, and a slow server that stays a leader still sets the pace.

**Tests.** `replica/tests/write_path/checks_of_slow_replicas.rs`, in virtual time, and `test_check_compares_the_graphs_of_large_points_with_versions`.
