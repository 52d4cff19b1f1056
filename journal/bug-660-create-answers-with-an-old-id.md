# Bug 660: a create was acknowledged with the id of an earlier collection

**Found by** seed 60000499 at ded8efdd. A create that waited through an outage was answered with collection 9, an import that had been given up, while the name meant collection 17. That breaks promise 14.

**Cause.** The server had [gone back to a snapshot with its memory](bug-120-snapshot-with-memory.md), which was taken in the instant after it started. A server notices a revert because the clocks that it trusts jump,
and this one trusted none yet. An echo of a heartbeat that it never sent would have given it away too, but it had restarted since, so its peers echoed a later boot.
It therefore went on with the same boot id, drew the same tickets, and was given the remembered outcome of another command.

The window is not only an instant: it lasts for as long as a restarted or woken server hears nobody. And tickets have siblings, which come from the same id: the numbers of writes, lookups and envelopes.
A write that the snapshot held could also have been sent a second time.

**The fix.** A boot that is waiting for its witnesses begins a *run* when it first trusts a clock. The run's id mixes in the heartbeats that it has heard, so it differs between two runs from one snapshot.
The server then does what it does on waking: it gives up the changes that it holds, and draws new numbers. Passes name the run, so peers drop whatever they were holding back from before it.

**Cost.** A change to the metadata that reaches a restarted server before its first round trip to a peer ends unknown or refused. Writes [wait](bug-629-writes-before-the-first-heartbeats.md) for the run to begin, for up to 0.8 s.

**A write that was waiting like that could still be made twice.** The snapshot holds it, and the second run passed it on as soon as it trusted a clock. Only a witness can tell that run that it is old, and none could if the first had
made the write without ever syncing its own log. We first knew that only by reading. With the server's log hung in the first run, a test then brought a deleted point back.

So such writes now wait until the notaries have saved a position from this boot. Every boot already logs its notaries and has that record notarised, so no message was added. Whichever run makes the write has thereby left proof
that any other run from the snapshot is old, and an old one gives its writes up. The wait grows by a sync and a round trip. If the server's witnesses never answer, a write from its first 0.8 s ends unknown at its deadline.

## What failed

| Option | Outcome |
|---|---|
| Add the time to each ticket | Not built. It mends this case alone, and would still send a held write twice. |
| A whole new boot at the first trust | Not built. Peers would see two boots for each start, and the witnesses would be asked twice. |
| Let the run's id replace the boot id everywhere outside Raft | Eleven simulator tests failed, with every search partial. The boot id also names the clock by which leases end. |
| Give up early writes too, and describe the server again only at its next review | Two tests of real processes failed: the first write through a restarted server ended unknown, and a drain overtook the record of a new certificate. |
| Refuse every write that came before the run began | Not built. It undoes 629. |
| Open the port only once the run has begun | Not built. A server that wakes has its connections open already. |
| Answer only to the run's id | Two servers that began their runs at once took each other for rivals, and greeted each other without end. Six fuzz tests found them spinning. |

**Tests.** `two_runs_from_a_snapshot_of_a_server_that_had_heard_nobody_differ`, and `a_write_in_a_snapshot_of_a_starting_server_is_not_made_twice`, which failed first. The seed passes too.
