# Overwrites that searches see at one moment

**Problem.** Each id is meant to be a linearizable register. An overwrite put its new vector and then removed the old, and
three replicas applied each step at slightly different times. So a search could return the new vector, and a later one
the old. The simulator's checker was made to take every hit as a read of its id, and **64 of 100 seeds then failed**
(`trellis-sim --count 100`, at a955399 with that checker).

## What has to hold
The old vector must be gone from every replica before any returns the new. But to remove it first would make the id vanish
for a while, which a client that looks for the old and then for the new can see. Inserts and deletes must pay nothing.

| Option | Why not, or why |
|---|---|
| Mark the old vector as in doubt, put the new, remove the old | Not built. A search must look again after waiting, and a hot id is in doubt again by then. If the new home is down, searches near the old one suffer. |
| Make every change visible only when it has settled | Not built. It would make absence a read too, but every search near a new vector would wait for the slowest replica. |
| Put the new vector as provisional, remove the old, confirm the new; **searches wait** for the confirmation | Built (09e9965). It was right, but the wait is two to four commits. 24 of 111 seeds had a partial reply in a calm time. |
| The same steps; **searches ask** the old vector's replicas | Chosen. It depends on no commit, and on no partition but the old vector's. |

An overwrite takes effect when the removal of its old vector has settled. A search that ranks a provisional vector sets it
aside, and at the end of its walk (`search/src/provisional.rs`):
- If it is not among the results, or the search has the old vector anyway, that is all.
- If the search never touched the old vector's partition, it could not have found the old vector, and its reply is what it
  would have been before the overwrite. So an overwrite that is stuck on a lost partition spoils no search far from that.
  A search for exactly the new vector is the exception.
- Otherwise the baton goes round that partition's replicas. One that still has the old vector proves that nobody has
  returned the new. One that knows the removal to be settled, usually the leader, proves that nobody will return the old. If neither is
  found it waits at the leader, and in the end it is partial.

A get waits for the whole write, as it always did. A move has the same vector in both places, and is never provisional.

At b6802fc, `trellis-sim --count 1200` passed every seed, with 1.7 million searches.
The planted bugs `early-overwrite` and `unsettled-drop` were caught at seeds 0 and 11.

## What it costs
A search pays one atomic load for each of its holder's replicas. An overwrite pays two more commits. That made a hot id's
writes queue up until one was refused, in about one seed of 400. Now the last write that waits for an id stands for those
ahead of it. Nobody can ever see those, so the leader alone remembers them, and hands them back if it is deposed.
They [do leave forwarding pointers](#an-upsert-that-was-saved-but-never-stored).

On six real servers (a development build, on a shared host), with 30,000 vectors in 24 partitions, eight ids were overwritten
without pause for 20 s, 4,215 times in all. Their vectors lay at the border of two partitions, on either side by chance,
and six clients searched for that very spot with the default deadline. **Of 10,923 searches none was partial, none lacked
any of the eight, and none went back.** An overwrite took 34 ms at the median there, and a search over HTTP from Python 9 ms.

## A search that outlasts the overwrite
It can pass the new place before the put, and the old one after the removal. It then meets neither vector, and has no pending hit to
resolve. The audit missed an id in 8 of 47,000 replies that raced its overwrite.

| Option | Why not, or why |
|---|---|
| Keep the old vector for searches that began earlier | Not built. No two clocks can be compared, so every baton would carry a log position for each partition that it had seen. |
| Start again on meeting a recent tombstone | Not built. It charges searches near any delete, a hot id never lets them end, and no edge leads to the tombstone of a vertex that was never linked. |
| **The old place keeps a forwarding pointer** | Chosen. |

The removal's outbox message carries the new vector and its address, and each replica keeps those for a second
(`store/src/forwarding_pointers.rs`). At the end of a turn a search measures the forwarding pointers of the partitions that it has looked in.
If one would be a result, and the search still lacks that id when its walk is over, it goes and
reads the new address (`search/src/forwarded_hit.rs`). A forwarding pointer never makes a hit by itself, since the id may have been deleted
since. So it can cost a trip, but not a wrong answer.

With no overwrites a search pays one more atomic load for each replica. An overwrite across partitions logs its vector a third time.

`a_search_keeps_an_id_that_goes_from_where_it_has_yet_to_look_to_where_it_has_looked` makes the race, and fails without forwarded hits.
The simulator slows batons, starts a search for the old vector along with half of its overwrites, and requires the id in the reply if the
new vector is near enough. At first that **did not see the bug**: with no forwarding pointers 1,000 seeds passed. It held only overwrites that began
during a search to account, and their new vectors were seldom near enough. Now three overwrites in ten step aside from the old vector, and the id
is required for the whole second, unless a replica was loaded or the cells changed in that time. The planted bug `no-forwarding-pointers` then fails 60 of seeds 0 to 199.

Those searches also showed two weaknesses of resolutions, in 2 seeds of 3,000, both on the slowest network. With read replicas a partition has up to six replicas, and its
leader was asked last. And a second baton inherited the first one's reserve of time, so a late one gave up at once and its
partial reply won. The leader is now asked first, and a second baton sets its own reserve. One more seed in 2,000 ran out of time among
several overwrites at once. Forwarded hits are now followed while pending hits are still open.

## A resolution that went round and round
At c4f0a3e `trellis-sim 9263` failed: a search missed its deadline of 210 ms in a calm cluster, where a hop takes up to 10 ms and now and
then 80. A trace of that search showed three ids being overwritten near its query, and a partition of four replicas of which one lagged.
Its first baton took over 30 turns, where five would have done. There were four causes.

| Cause | Fix |
|---|---|
| The lagging replica showed that the old vectors still stood, which ended the pending hits. But the forwarded hits of the same ids were still open. Following one read the new vector, which raised the same pending hit again. | A pending hit ends the forwarded hit to the same vector. |
| Who had been asked was kept for one id at a time, so each id began a new round. | Each pending hit and forwarded hit has its own list, and every turn serves them all. |
| When all replicas had removed a vector, the baton went round them again, though only the leader could have news. | It waits at the leader. |
| Every turn took up the newest forwarding pointers, so overwrites that began long after the walk kept the search going. | Once the walk is over, a forwarding pointer only continues a forwarded hit. |

A turn on the server that already has the baton no longer waits in the queue. Without a limit on that, the simulator overflowed its stack. An old slot had been reused
for another provisional vector, which raised a new pending hit each time that it was read. A slot is now read once on each replica, and at most four such turns nest.

Any change to the protocol changes what a seed does, so seed 9263 passing shows nothing. Two scripted tests make the first three causes:
`a_replica_that_lags_is_asked_about_overwrites_once_and_for_all` and `a_search_waits_at_the_leader_for_a_removal_to_settle_and_does_not_go_round_and_round`.
A working copy of the simulator also ran that seed's conditions with no faults, for 150 seeds of 20 s: six servers, read replicas, 80 ids, and the slowest network and disks.

| Of about 411,000 searches | Partial or failed | Over 150 ms | 8 or more hand-offs | Mean hand-offs |
|---|---|---|---|---|
| Before | 7 | 173 | 3,316 | 0.89 |
| The four fixes | 0 | 2 | 329 | 0.88 |
| **And waiting at the leader for an eighth of the time left, before asking followers** | 0 | 1 | 287 | 0.76 |

One seed in the next 2,000 had a partial reply for another reason. All three replicas had removed the old vector, but only a leader could say so, and the leadership was being
handed over on slow disks, which took 165 ms. The rule for what has settled never mentions leaders, so now every replica applies it to the reports that it has
(`observe_settlement` in `consensus/src/group/settle.rs`). It counts only entries that every voter has applied, since those need no witnesses.
The old leader is still sent the reports that it asked for, so it finds out at once. See `an_entry_is_seen_to_settle_while_the_leadership_is_being_handed_over`.

## The id that a search missed, right beside its old vector
The audit once saw two searches for an old vector lack its id, whose new vector was all but equal to it and in the same partition. It was put down to searches being
approximate, and the guarantee was weakened. That was wrong twice over.

One guess was a border. But 15,000 searches for a fresh vertex, with noise of up to half the way to its nearest neighbour, all found it, though 1,317
began in another partition. Another was a coarse code on a slab anchored at an outlier. A script then overwrote ids in place on one server, with
the audit's kind of data, and searched for each old vector 70 ms later. With 600 vectors it missed none of 10,000, even when the first was an outlier. With 8,000 in one cell, which is
more than a search scans, **it missed 57 of 30,000**. A search for the new vector found those that were tried, and for some a beam of 256 did not: no edge led to them.

**The cause was in the write path.** A full vertex refuses a new edge if a shorter one already leads nearly as close to its target. Each neighbour of the new vertex had
such an edge, to the old vertex. But that was a tombstone, which is given no edge onward. So the new vertex stayed cut off until the next search for orphans, up to two minutes later. Now
an edge to a tombstone covers nothing (`graph/src/back_edge.rs`). With that change alone the script missed **none of 30,000**. In
`a_vertex_that_replaces_one_right_beside_it_is_given_edges_from_its_neighbours`, 82 of 500 new vertices had no edge to them, and now none.
The audit's history was not kept, so this is the one cause found that gives its symptoms, and not a replay of it.

**The forwarding pointer should have caught it anyway.** A search went only by forwarding pointers younger than its own deadline, trusting its walk for the rest. The promise says a second,
so now it takes them all. Two more holes were closed for the same promise. A vector that moves to a new cell leaves a forwarding pointer too, without the vector, so that a forwarded hit does not end at its
tombstone. And a search that has no room for a forwarded hit that matters is partial. The room was at first `2k + 8`, which a replica overran after a restart: it
has a forwarding pointer for every overwrite that it replays. It is now `k + 256`.

That is twenty times as many forwarding pointers to measure. This is the time for a search on the eight engines of the search tests, whose 32 partitions are tiny, so that a search looks in many.
It is from a development build on a busy host.

| Overwrites a second in each partition | 0 | 30 | 300 |
|---|---|---|---|
| Exact distances, at every holder | 234 µs | 325 µs | 1,107 µs |
| Distances between points, and older forwarding pointers only at a partition's first holder | 243 µs | 318 µs | 642 µs |
| **A scan of their codes first** | 245 µs | 266 µs | 360 µs |

## An upsert that was saved but never stored
The simulator failed `SavedIsFound` once. Two upserts of one id had queued at its directory, and the earlier had been coalesced into the later. Both were reported saved.
The earlier vector was never stored, so it was never removed, and nothing left a forwarding pointer in its partition. A full search for it then missed the id, whose final
vector was near but had no edges yet. To a client that is an overwrite that made its id vanish, which promise 3 forbids.

| Option | Why not, or why |
|---|---|
| Make every write in turn | That is what had a hot id's writes refused as overload. |
| Coalesce only an upsert into the same cell | Not built. A search that looks in the partition, but starts in another cell, would still have no forwarding pointer. |
| Coalesce only upserts into the old vector's partition, which gets a forwarding pointer anyway | Not built. It is right, but a queue then needs one whole overwrite for each partition that it mentions, so a hot id's queue can grow again. |
| **Leave a forwarding pointer in the partition of each coalesced upsert** | Chosen. |

The intent names those partitions. Once the new vector is stored, each is sent a `ForwardingPointer` outbox message, at the same time as the old vector's drop, and the `Confirm`
follows the last ack. So the write has at most the three steps of any overwrite across partitions, however long the queue was. A write that coalesces nothing sends nothing more.

The later write now needs the coalesced upsert's partition, as it would if that held its old vector. If the partition is known to take no writes, the coalesced upsert is
refused and the later one goes ahead. If it loses its majority after that, both end unknown. A coalesced write used to be refused when its own time to begin ran out, even
with the later one about to be saved. The simulator met that in a calm cluster, and it now counts as begun. The tests are in `replica/tests/write_path/hot_ids.rs`.

## Wrong guesses
- Waiting seemed cheap, since a write takes a few milliseconds. But it ties a search to the tail of four syncs.
- A resolution at first skipped servers that the search had shunned or ruled out. Those are the likeliest to have the answer.
- It took whatever lived in the old vertex's slot for the old vector. A review found that a slot could be reclaimed and
  reused before the confirmation came, and the id then vanished from a full reply. Now the record's id decides.
- The first fix for that (in 34c4c71) was worse. Having found the slot reused on one replica, it took every other to have made the
  drop, and trusted the last removal of one that was behind. A search then went back to the old vector, in seeds 747, 850 and 1560.
  An hour's audit of real processes had not seen it.
- It at first waited for the latest removal that any replica had seen. The earliest is the one that matters.

## Limits
- While a replica of the old vector's partition is dead and its lease has not run out, for about 1.1 s, searches that need
  to ask are partial. They are also while it is so slow that it answers neither them nor its leader.
- A baton is charged for the time that it spends on servers, and not on the network. On a slow network a resolution may therefore not give up in time,
  and the search then ends in an error where it could have been partial.
- A replica that has just caught up has a forwarding pointer for every overwrite that it missed, so for a second its searches are slower.
- Five of the audit's eight were in a collection of one partition, where one turn sees both places at once. They cannot have
  been this race, and were probably the missing edges described above.
- A vector that is overwritten without pause is never linked, so only searches that look in its cell find it.

## How long a forwarding pointer lasts

- An overwrite, or a reassignment to a new cell, that happens while a search is running does not make the search lose the id.
  The search may pass the new address too early and the old address too late, so the old partition keeps a forwarding pointer
  to the new address. It keeps the pointer for a second, or until it has pointers for 4 MiB of later vectors, and does not keep
  it across a restart. For searches with deadlines of a second or more, each replica keeps its last 512 KiB of expired pointers, which is 1,100 at 96 dimensions.
  If the pointer has gone, a search that had read either partition before the move starts over, at most once, or is marked partial.
  An exact search with such a deadline keeps up with the pointers on its server, so it can outlast any number of those.
  Log indexes decide that, and no clock. Any other search meets the vector as one that was already in place.
  A search that begins after the overwrite follows the pointer too, and so finds the id even if no edge leads to the new
  vector.
