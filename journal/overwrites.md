# Overwrites that searches see at one moment

**Problem.** Each id is meant to be a linearizable register. An overwrite put its new vector and then dropped the old, and
three replicas applied each step at slightly different times. So a search could return the new vector, and a later one
the old. The simulator's checker was made to take every hit as a read of its id, and **64 of 100 seeds then failed**
(`trellis-sim --count 100`, at a955399 with that checker).

## What has to hold
The old vector must be gone from every replica before any returns the new. But to drop it first would make the id vanish
for a while, which a client that looks for the old and then for the new can see. Inserts and deletes must pay nothing.

| Option | Why not, or why |
|---|---|
| Mark the old vector as in doubt, put the new, drop the old | Not built. A search must look again after waiting, and a hot id is in doubt again by then. If the new home is down, searches near the old one suffer. |
| Make every change visible only when it has settled | Not built. It would make absence a read too, but every search near a new vector would wait for the slowest replica. |
| Put the new vector as provisional, drop the old, confirm the new; **searches wait** for the confirmation | Built (09e9965). It was right, but the wait is two to four commits. 24 of 111 seeds had a partial reply in a calm time. |
| The same steps; **searches ask** the old vector's replicas | Chosen. It depends on no commit, and on no partition but the old vector's. |

An overwrite takes effect when the drop of its old vector has settled. A search that ranks a provisional vector sets it
aside, and at the end of its walk (`search/src/provisional.rs`):
- If it is not among the results, or the search has the old vector anyway, that is all.
- If the search never touched the old vector's partition, it could not have found the old vector, and its reply is what it
  would have been before the overwrite. So an overwrite that is stuck on a lost partition spoils no search far from that.
  A search for exactly the new vector is the exception.
- Otherwise the baton goes round that partition's replicas. One that still has the old vector proves that nobody has
  returned the new. A leader that knows the drop to be settled proves that nobody will return the old. If neither is
  found it goes round again each millisecond, and in the end it is partial.

A get waits for the whole write, as it always did. A move has the same vector in both places, and is never provisional.

At b6802fc, `trellis-sim --count 1200` passed every seed, with 1.7 million searches.
The planted bugs `early-overwrite` and `unsettled-drop` were caught at seeds 0 and 11.

## What it costs
A search pays one atomic load for each of its holder's replicas. An overwrite pays two more commits. That made a hot id's
writes queue up until one was refused, in about one seed of 400. Now the last write that waits for an id stands for those
ahead of it. Nobody can ever see those, so the leader alone remembers them, and hands them back if it is deposed.

On six real servers (a development build, on a shared host), with 30,000 vectors in 24 partitions, eight ids were overwritten
without pause for 20 s, 4,215 times in all. Their vectors lay at the border of two partitions, on either side by chance,
and six clients searched for that very spot with the default deadline. **Of 10,923 searches none was partial, none lacked
any of the eight, and none went back.** An overwrite took 34 ms at the median there, and a search over HTTP from Python 9 ms.

## A search that outlasts the overwrite
It can pass the new place before the put, and the old one after the drop. It then meets neither vector, and has no doubt to
inquire about. The audit missed an id in 8 of 47,000 replies that raced its overwrite.

| Option | Why not, or why |
|---|---|
| Keep the old vector for searches that began earlier | Not built. No two clocks can be compared, so every baton would carry a log position for each partition that it had seen. |
| Start again on meeting a recent tombstone | Not built. It charges searches near any delete, a hot id never lets them end, and no edge leads to the tombstone of a vertex that was never wired. |
| **The old place keeps a forward** | Chosen. |

The drop's letter carries the new vector and its address, and each replica keeps those for a second
(`store/src/forwards.rs`). At the end of a turn a search measures the forwards of the partitions that it has looked in, as far
back as its own deadline. If one would be a result, and the search still lacks that id when its walk is over, it goes and
reads the new address (`search/src/trail.rs`). A forward never makes a hit by itself, since the id may have been deleted
since. So it can cost a trip, but not a wrong answer.

With no overwrites a search pays one more atomic load for each replica. An overwrite across partitions logs its vector a third time.

`a_search_keeps_an_id_that_goes_from_where_it_has_yet_to_look_to_where_it_has_looked` makes the race, and fails without trails.
The simulator now slows batons, starts a search for the old vector along with half of its overwrites, and requires the id in the reply if the
new vector is near enough. That guards against a wrong fix, but **does not see the bug**: with no forwards 1,000 seeds passed. A search for
the old vector looks in the old place first, and for any other query a checker cannot know that it should have looked there.

Those searches also showed two weaknesses of inquiries, in 2 seeds of 3,000, both on the slowest network. With readers a partition has up to six replicas, and its
leader was asked last. And a second baton inherited the first one's reserve of time, so a late one gave up at once and its
partial reply won. The leader is now asked first, and a second baton sets its own reserve. One more seed in 2,000 ran out of time among
several overwrites at once. Trails are now followed while doubts are still open, and each id begins a new round, with the server that has the baton.

## Wrong guesses
- Waiting seemed cheap, since a write takes a few milliseconds. But it ties a search to the tail of four syncs.
- An inquiry at first skipped servers that the search had shunned or ruled out. Those are the likeliest to have the answer.
- It took whatever lived in the old vertex's slot for the old vector. A review found that a slot could be reclaimed and
  reused before the confirmation came, and the id then vanished from a full reply. Now the record's id decides.
- The first fix for that (in 34c4c71) was worse. Having found the slot reused on one replica, it took every other to have made the
  drop, and trusted the last drop of one that was behind. A search then went back to the old vector, in seeds 747, 850 and 1560.
  An hour's audit of real processes had not seen it.
- It at first waited for the latest drop that any replica had seen. The earliest is the one that matters.

## Limits
- While a replica of the old vector's partition is dead and its lease has not run out, for about 1.1 s, searches that need
  to ask are partial. They are also while it is so slow that it answers neither them nor its leader.
- With readers, an inquiry that finds the drop made but not settled goes round every replica before it asks the leader again. On the
  simulator's slowest network, where a hop can take 80 ms, one search in 7,500 seeds missed its deadline in a calm cluster, amid such rounds.
  To wait a little at the leader first would save those hops. That is not built.
- Five of the audit's eight were in a collection of one partition, where one turn sees both places at once. They cannot have
  been this race, and were probably walks that missed the nearby vector, as promise 2 allows.
- A vector that is overwritten without pause is never wired, so only searches that look in its cell find it.
