# Creating and dropping collections

**Problem.** A drop removed the collection from the metadata, waited for the servers that looked alive, and was acknowledged.
Searches and writes never ask the metadata, so a server that had not heard went on as before. An audit of 48edeca showed three results:

- In a network split, the far side returned dropped ids in full replies, and saved upserts that were gone after healing (190 of 408).
- A drained server that was restarted rejected vectors by the `dim` of an earlier collection of that name.
- A create was followed by a 404. A search that could not resolve a name within its deadline assumed that there was none.

All three have one cause: a server answered from its own copy of the metadata, which may be any way behind.
Promise 9 rules out the plain cure of asking the metadata first.

## Stopping the old collection
None of the rejected options was built. Each fell to the argument beside it.

| Option | Why not, or why |
|---|---|
| Every server holds a lease on the metadata | Searches would stop a second after the metadata lost its majority. |
| Wait until every server has heard | One dead server would block every drop. |
| Wait until enough servers have heard that no partition has a majority among the rest | The metadata does not know who votes, only who should. Servers would have to report memberships, committed or not, and keep them across restarts. That is a second safety argument about reconfiguration, beside Raft's. |
| A fence command in each partition's state machine | It works, but only on replicas whose state is loaded, and it adds to the checkpoint's format. |
| **Close each partition's Raft group, as a change of membership** | Memberships are already in the log and in checkpoints, and already decide who may hold a lease. |

So a drop has three steps, which `node/src/member/drops.rs` lists. The metadata marks the collection, each partition's leader closes
its group, and the metadata frees the name when the last has reported. Closing is an ordinary entry that has *settled*, so the
[lease rules](read-leases.md) and the [witnesses](old-disks.md) already cover cut-off replicas, moves, power cuts and old disks. A search
checks its replica's lease as before, and nothing else.

The drop takes effect at the moment that the name is freed. Whatever the old collection answered was sent before that, and whatever
shows it gone was answered after. In between, the servers that know say "unavailable", which promises nothing.

- **Nobody drives it.** Leaders close whatever the metadata marks, at every tick, so there is no coordinator to crash.
- **A generation** cannot be prepared once the collection is marked. The partitions that one has already added are closed like the rest.
- **A write is never moved** from the old collection to the new. One that a stale server sends to a closed partition ends refused or unknown.
- **A drop names the collection's id**, so one that is delayed cannot hit a later collection of that name.
- **A partition with no majority** holds the drop up. From outside, servers that are dead look like servers that are cut off and serving, so
  nobody's word is taken for it. `?force=true` at first took the operator's, which made promise 14 depend on a guess. Now it gives up
  such a partition only once every server has saved the metadata that marks the drop, so lost servers must first be started again, empty.
  Even then the ordinary drop is tried first.

## Replies that no partition takes part in
A 404, a description, a list, an empty batch's reply and a complaint about a vector's length rest on the metadata alone. One rule covers them:
**a server's own copy may accept a request, but never answer one.** A request that the copy would reject is judged again after a
linearizable lookup (`node/src/member/lookups.rs`), and goes ahead if it passes then. So no write has to be retried under another collection.

A lookup is a Raft read at the metadata's leader. Alone, that would have made `GET` of a collection, and so every export, depend on the
metadata's majority. But a replica that holds a lease proves that its collection has not been dropped, so any of them can confirm a name too,
and most servers can confirm it for themselves. Only a 404 and the list need the metadata's majority.

**What cannot be had.** A server that reaches no replica must reply "partial", by promise 9. It cannot tell whether the others have died, or
have dropped the collection without it. So a partial reply with no hits says nothing about the name, and neither does a refused write.

## What it costs
`DELETE` of an empty collection on three local servers, timed by `curl`, four times each. It was the dev profile, on 32 cores at a load average of about 70.

| | Seconds |
|---|---|
| All servers up | 0.14 to 0.19 |
| One killed just before | 1.17 to 1.30 |
| One frozen just before | 1.13 to 1.24 |

## How aliases can use this
An alias switch must stop the *name* from reaching a collection that goes on living, so the group cannot simply be closed. The same three steps
work with a number in place of the flag. The metadata marks the alias as switching, at version *v*. Each partition of the old target
settles a membership entry that says "nothing that was resolved through an alias before *v*". Then the metadata completes the switch. Batons and
write requests would carry the version by which their alias was resolved, and a replica would compare it where it checks its lease.
Lookups carry over, with the same comparison added where a lease holder confirms a name. [aliases.md](aliases.md) has what was built.

## In the simulator
Every other seed creates, imports and drops collections under a second name, amid all the faults, while clients use that name. The first
collection lasts, and is checked as before, which also shows that a drop disturbs no other collection. `checks/names.rs` is the checker.
With one server in trouble, it also requires lookups and drops to be answered within a second of the grace period's end.

With the changes of 6da93af and 9d91d71 on top of dd9788d, `trellis-sim --count 4000` passes, with none excused. It had 46,224 faults, and 9,471 creates,
6,773 imports and 12,714 drops succeeded. Of the drops that were sent, 494 came while cells or replicas were moving.

These are the planted bugs, and the first seed that failed at f16decb, always on `NameIsLinearizable`. The first is the old behaviour.

| Bug | Seed | Bug | Seed |
|---|---|---|---|
| `unclosed-drop` | 1 | `stale-not-found` | 1 |
| `unsettled-close` | 9 | `stale-description` | 1 |
| `lease-when-closed` | 1 | `lookup-before-version` | 5 |

One more was **missed** in 600 seeds, and is not kept: a closed group's leader that goes on taking writes. A majority would have to be cut off
in the moment between reporting the close and hearing that the name is free. `a_closed_group_takes_no_write_or_read_and_gives_no_lease_after_a_power_cut` catches it.

The audit's runs G and H ([docs/audit.md](../docs/audit.md)) had found breaches under 12 of 13 and 16 of 17 names. At f16decb they found none, under 12 and 15.

## What went wrong
- That last check failed 2 of the first 200 seeds. A new group waited 3 s for its preferred leader even when that server was known to be down,
  and a group with no leader cannot be closed. It now waits only for one that is up.
- One more of those seeds was the checker's mistake. It held the second name's searches to finding a vector during an outage, though it had not
  recorded which partitions they needed. They are now held to that, and to the rest of the availability check, while one server at most is in trouble.
- Seven of seeds 0 to 3,999 failed at f16decb, none with a wrong answer. Only the first cause below was new. The others were older, and the new runs happened to meet them.

  | Seeds | Cause | Fix |
  |---|---|---|
  | 2677 | Only members that may hold a lease were judged slow, and in a closed group none may. A leader whose disk filled as it closed the group was never voted out. | Voters and read replicas are judged, closed or not. |
  | 2729 | Between two leaders, a gateway guessed that the replica with a full disk led, and refused a write. | Only a reported leader's full disk refuses writes. |
  | 1557, 2255, 2517, 3741 | Replicas were still moving after 30 s. In 2517 the checkpoint that a new replica needed took its turn behind 17 others: 2.5 s of a 3.2 s move. | dd9788d: see [bugs-found.md](bugs-found.md). |
  | 1046 | A leader handed over with an overwrite's drop applied but not settled. For 77 ms no replica could tell a search which vector stood, and it ended partial. | dd9788d: see [overwrites.md](overwrites.md). |

- Seed 31 of an intermediate tree, where a drop took 3.7 s, had the same cause as 2677. With that one fix added, the run is the same until
  the leader is judged slow, 0.4 s into the drop, and then passes. `a_group_is_closed_even_if_its_leaders_disk_stalls_as_it_proposes_that` scripts it.
- `SavedIsFound` failed once in a working copy, in the burst of writes that follows an import. It had nothing to do with names: see
  [overwrites.md](overwrites.md#an-upsert-that-was-saved-but-never-stored).
- A search's 404 or 400 now costs a visit to the control thread, and perhaps a round trip. If the deadline passes first the reply is a 504.

## Not done
- The server's half of the rule, in `server/src/admin/collections.rs`, is tested with real processes only. The simulator has no API, and imitates it.
- `force` is not in the simulator, whose servers all come back.
