# Sharing out the directory as a collection grows

**Problem.** Ids were shared among the partitions that a collection began with. One that was created empty so listed them
all in its first partition for ever: every write went through that one log, and stopped if it lost its majority. An import
on 3 servers that grew to 40 kept 12 directories among 160 partitions.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| Create as many partitions as an import would, most without cells | No protocol at all. But it does nothing for a cluster that grows, and every empty collection costs dozens of Raft groups. |
| Switch at once, and let a new directory ask the old for ids that it lacks | Lookups cross partitions, and deleted ids must be remembered until the copy is done. |
| **Hand the directory entries over through the outbox, in order of id** | One command and one kind of message. Who has an id follows from a cursor on each side. |

Shares come from a jump hash, so an id only ever moves from an older partition to a new one, and no more move than must.
It happens in a generation's Switched phase, ahead of the vectors, whose moves then use all the directories.

A leader holds back the requests for the next range of about 1,400 ids, lets their writes finish, reads the range, and
commits its removal. That entry enqueues the directory entries, with the last version that the directory has given out. Gateways ask the
older partition, which sends them on if the id has left. The new one takes no request for an id before its message has come.
While any partition is down no range is begun or held, so a hand-over that cannot finish keeps nobody waiting.

## Measured
On six real servers (a development build, on a shared host), 30,000 vectors were written to an empty collection in batches
of 500, and all were saved. Its one directory became 24 in a Switched phase of 1.9 s; moving the vectors then took 32 s.
Nothing larger was timed.

Half of the simulator's seeds change generations under faults. A leader's first ranges are cut short, so that there too
a hand-over takes several. The planted bugs `two-directory-owners` and `unheld-id-range` were caught at seeds 0 and 22. A third, in
which a new directory numbered versions from the beginning again, got through 300 seeds. It is `restarted-versions`, and
[a directed test](simulator.md#planted-bugs) catches it.

## Memory
By construction, not measured: a replica keeps 8 bytes for each 170 ids of its table, and 32 bytes for each id that has
changed since the table was written, which a checkpoint cuts back when they pass a sixteenth. That is about 2 bytes for
each id of its own share, and the changes since its last checkpoint. Nothing grows with the other shares.

## Limits
- A directory hands over one range at a time, and waits for the acks.
- A new partition answers no listing of ids until it has its whole share, so an export waits for the hand-over, and fails
  if that outlasts its patience.
- Directories follow partitions, so a collection that gains servers but no generation keeps those that it has.
