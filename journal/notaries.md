# Notaries: a live majority serves by itself

## The problem

Since [L1](bug-L1-old-disk.md), a restarted server waited for every server with which it had shared a group, because any one of them might be alone in
knowing that its disk was old. That was safe, but on real processes a power cut after which one of ten servers stayed away left 12 of 40 partitions down, each with
two live replicas. A second restart took down all 40, and so did a missing zone. Three mechanisms had been added to shorten the wait: clearing single groups,
*doubts*, and [proxies](bug-H10-late-initial-member.md), in which reviews found seven holes. Two [wedges](dropping-witnesses.md) came on top.

L1 proved the wait unavoidable, but assumed that two replicas must go on saving when every other server is down. In terms of quorums, a position was written to
one witness and so had to be read from all. Nothing requires that corner of the trade.

## The rule

A server logs a committee of n ≤ 5 **notaries**. A position of its log is **notarised** once W = ⌈n/2⌉ of them have synced it. After a restart, R = n − W + 1 must vouch,
each in the incarnation that was logged. So a disk from before a notarised position never takes part again.

Then one sentence covers commits, settling and elections: **it takes all voters, or a majority whose word is notarised.**

| | With all voters | Otherwise |
|---|---|---|
| Commit | The entry is on every disk. | A majority that includes the leader has had it notarised. |
| Settle | Every voter reports that it and the holders of its grants have applied it. | A majority does, and *the same* majority has had it notarised. |
| Elect | Every voter has voted. | A majority that includes the candidate has had its votes notarised. |

In the first column, a voter that forgets might as well never have spoken, since the rest are still a majority. In the second it cannot forget.

**Changing the committee.** The log names the old and the new one, and once W of each have saved that position, only the new. A disk from before the change is
known for old by the old committee, and a disk from the middle asks both. A change begins only if it can end, since a restart in the middle needs more servers.
If notaries have been removed, or an operator has waived them, all that are left must save the change, and after a removal [every server](bug-117-drained-notaries.md). A disk that names too few notaries that still remember waits for every server.

**The first start after a migration** needs no code of its own. A former set of witnesses is a committee with W = 1, so R is all of it, and the usual change replaces it.

## What a model said, and what it lacked

A model of one group with idealised timers lost no write in 125,000 random runs. With R − 1 it lost one in 97 of 25,000, with W − 1 in 17, and with votes not notarised in 4 of 125,000.
It had no leases, snapshots or changes of voters. The real protocol differs from it in these ways.

| The model | Here | Why |
|---|---|---|
| Every vote is notarised. | A unanimous election needs no notary. | Healthy transfers of leadership would have gained two round trips and two syncs, and a partition with three running replicas could not have elected while half the cluster was down. |
| | A vote is given once, and to one boot of the candidate. | A candidate that won unanimously can be rolled back and stand in the same term again. Raft repeats a vote for the same candidate, which would give one term two logs. |
| No leases. | Settling by all needs every voter's *report*, not its disk. | Let C have an entry on its disk but not applied, and B forget it. B's grant has a low floor, and with C's own makes a lease. By reading, the old rule had this hole too, if the leader also lost power before it saved B's position. |
| A leader resends its whole log. | It forgets what a follower acknowledged if that one's log keeps ending sooner. | A harmless rollback can now go unnoticed, and Raft never sends an acknowledged entry again. |
| Claims are published in the metadata, for former notaries. | Each heartbeat passes on the last claim of one server that is down. | Every server already hears and saves every running server's claims. So no command and no stored field was needed. |
| A drain waits until no committee names the server. | It waits for nothing. | A drain must finish while a server is cut off. Running servers drop a draining one once it shares no group with them. |
| Only notaries judge. | Every server does, and a restart gives them all 0.8 s. | It is slack against a second bad disk, and was there already. |

## Choosing notaries

Any choice is safe, so it only decides who waits. Partners come first, since an old disk with an old notary defeats the rule, and two bad disks in one group are excluded anyway.
At most two are from a zone, and at most two are voters of the metadata, since the cluster must go on without either.
At first those voters only came last among partners, and [the audit](audit-of-notaries-and-filters.md) still found committees with three. We suspected restarts, but a test shows it without any. The metadata is a group too, so its voters are
each other's partners, even within a zone, where no partition makes any. Now a third gives way to a server that is no partner, but only if that brings the committee down to two, which takes nine servers.
In smaller clusters it would cost the slack against a second bad disk, and gain nothing.
Only the test in virtual time shows that gain. The audit had in fact been killing [any three servers that stopped the metadata](audit-of-aliases-and-backups.md), and with true voters it passes either way.
If three notaries of one server die together, [deputies](bug-607-dead-notaries.md) stand in.
A notary that is down gives way to a running server at once. With nobody to replace it:

| Committee | It is dropped after | Why |
|---|---|---|
| Five | 10 s | Servers do not lose power in the same instant, and the first to fall silent may be among those that return. |
| Three | `rebuild_after_s` | Three is the least of which a restart can miss any one. |
| Two or four | 0.2 s if its connection closed, and otherwise 10 s | One fewer lowers R and leaves W. Four were at first kept for 10 s, and three of five servers that restarted soon after two had ended then waited, where before they did not. |

## What cannot be had

**Three servers: A is cut off for long, then B for good, and A returns.** C has dropped A, so only B can notarise for it, and writes wait. Suppose that C and A went on. C could then be rolled back to
before A's return, and meet only B. The two would have the same disks, and hear the same, as if A had long been dead and C had merely crashed. They must resume in that run, which is far more common, so they
would lose writes in this one. A fourth server removes the dilemma, and so does a cut of under 10 s.

**Four servers, of which two die.** To restart without any one of three notaries takes R = 2, and so W = 2. The two that are left cannot have both.

## What went wrong on the way

- **A late verdict lost a partition.** As in the model, any "old" was believed however late it came. But a disk that lacks only what every voter had is now admitted, and catches up. A witness that
  then returned had it erased, and in 2 of the first 1,100 random runs that was just as the next disk went back. So a server that its notaries have vouched for is no longer judged by where it started.
  One that an operator let through still is.
- **What a peer remembers of a server can outlast a rollback.** By reading, a leader could settle an entry because a lease holder had once reported it, although that holder had since forgotten it and got a new lease.
  Before, the holder would have waited for that leader. Reports now count only for the boot that made them.
- **A revival forgot a collection.** The audit revived the metadata from a stale voter while the server with the newest copy was down, and that server then deleted its replica. The wait for witnesses had covered this only by
  accident, if the two shared a partition. The metadata's revival now waits for every server.
- **Slow disks made elections time out for ever.** With syncs of 0.6 s, a vote and its note took longer than the time-out. An election that waits only for notaries is now prolonged, by up to 3 s.
- **The second wedge came back.** A server that had just returned still had its count of silent ticks, and a hung disk with an idle log looked sound. So the sound one was dropped in favour of the hung one. Dropping
  from two to one is safe in a single step, but now takes both steps, since only a receipt shows that a disk works.
- The first committee held only the first peer to be heard. It now takes all listed servers.
- Every vote was notarised in case it was needed. Those syncs used up the room that a full disk keeps for dropping a collection. Now a vote is notarised at once only if a voter is silent or slow, and otherwise at the next tick.
- A repeated request logged the commit index again at every tick, and so took room from a disk that might be full.

## Evidence

`consensus/src/tests/ambushes.rs` lets a voter work beside one other, rolls it back, and has it meet only the third. R − 1, W − 1 and unnotarised commits each fail it within its first three seeds. It passed 5,000 seeds of six rollbacks,
and a second test, of rollbacks that no notary can notice, passed 5,000 of eight. In 40 seeds the first did not catch a committee that was replaced untold, so that and the rules for votes and leases have staged tests, in `quorums.rs`. Each
rule has a planted bug. `majorities.rs` tries each fault that the guarantees say is served, for every choice of servers among three to six and nine, and a write is saved within 3 s.

On six real servers and a busy host, all writes were saved again about a second after a power cut from which a zone did not return.

## A change of owner is not a copy

A directory was told from its copies by the inode and the change time of one file. Kubernetes runs `chown` over a volume at every mount, which changes that time. So every such restart waited for all of
its partners, and a new address needed `--moved`. The time of *creation* is now used. No tool on Linux can set it, and `chown` leaves it alone. File systems that do not keep it still use the change time, and
a log that names the old number is accepted once. To drop the check altogether would be safe for one old disk, but copies are often restored to several servers at once.

## Cost

In virtual time, with 1 ms for a message and 2 ms for a sync:

| | Before | Now |
|---|---|---|
| Packets for a healthy write, prompt and lazy | 8 and 4 | 8 and 4 |
| A write with a voter down | 6 messages and 3 syncs in series | The same |

The request to notarise travels with the entry, and one round serves both commit and settling, where there were two. That pays for the trip to the notaries. Each round does ask up to five servers to sync, but covers all of a server's groups.
A tick used to start a round whenever it found an entry on just two disks, even in a healthy cluster. Now the entry must be a tick old, so the first entry after a failure commits up to 0.1 s later.
An election with a voter down gains a round trip and a sync.

Availability is worse than before in three cases: two of four servers dying, three of one committee dying together, and a restart without R notaries, which now waits even in groups whose voters are all up.

## How long a restart waits

| What happened | Then |
|---|---|
| A server restarts, and all others are up, even if a disk hangs | It waits for one round trip. |
| Servers restart, and enough of their notaries are up | They wait about a second. |
| One of three servers dies, and another restarts | It waits for the dead one, unless that had ended 0.3 s earlier. If the dead one only fell silent, that is 1 s for an orderly restart, and 11 s for a crash. These times are by the restarting server's own clock, so on one that runs 4% slow the 11 s take 11.46 s. |
| A server restarts, and its disk knows of no other server | It waits until every other address in its `join` list has been started, with or without data. Take out any that never joined. With no such address it needs `--alone`. |
| A server restarts while it has the only vote of a partition or the metadata, as when a cluster grows from one server | It waits for every server of the cluster. |
| One of four or five servers dies, and two others restart together | They wait for the dead one, with the same exceptions as among three. |
| A server starts without its data, on another volume or a bare mount point | It vouches for nobody until it has been rebuilt. If others wait for it, mount its volume, or end the wait. |
| A server starts from a directory in format 3 | It waits for every server of the cluster. |
| A server starts from a directory in formats 4 to 6 | It waits for every server with which it shared a partition or the metadata, unless it knew that one to be dead. |

## The rules in detail

A witness is another server that remembers how far this server's log had got, and so can tell that a disk is out of date. Each
server chooses up to five witnesses as its **notaries**, or six in a cluster of eight or more. It prefers those that share a partition with it, and takes at most two from a zone. With ten servers or more,
at most two are voters of the metadata. All other running servers are its **deputies**. A *quorum* is half of the notaries, or four of six, or half of the notaries and deputies together.

- A write or an election that some replica misses waits until, for each of the others, a quorum has saved its position.
- A restarted server takes no part until one server of every quorum has vouched for its disk. If that one has restarted too, its own disk may be old, so a second must vouch: the **spare**.
- Notaries are replaced only with a quorum of the present ones. A drain waits for that.

For a server that returns, the cluster's size is what it was when that server left. A server that has been down for 10 s no longer counts.
A notary that was emptied or removed while a server was down cannot vouch for it. If that leaves too few, it waits for every server, even
one that has long been down, unless that has been drained. So does a disk that has a group's only vote. If most of its notaries were removed, it also saves no write that a replica misses until an operator does without them.
If no server dates from a disk's time, and they have known its server by another disk, it counts as old.

**A disk counts as lost only if its server answers without it from the same volume and path.** That is what "returns empty" means in the table. From anywhere else, such as
a bare mount point or a new volume, it is as if the server had not returned, until a partition or the metadata has rebuilt it. From then on that is its volume, and the former one is "anywhere else". A volume is known by its file system and its device's serial number.

A disk from before the cluster's second server joined names no notary. After a restart it answers nothing unless
its settings say that the cluster never grew: by `--alone`, or by a `join` list whose servers all turn out to be new. A snapshot from before the first start founds nothing, unless it is restored in the same boot,
on a device that stays attached, and to a file system other than ext4 or XFS.

**Most copies are recognised.** A server can tell that its data directory has been restored by `cp`, `tar` or the like. It
then takes no part until every server that shares a partition with it, even one that has long been dead, has said whether the
copy is old. It does the same if its files were moved to another file system. A change of owner or mode counts too, but only on a file
system that keeps no times of creation.

In each row below, both runs leave the same bytes on every disk that answers.

| Bug | The harmless run | The harmful run |
|---|---|---|
| 104 | C falls silent, the power fails, and B's directory is deleted. | C falls silent, and A and B save writes. A goes back to before them, and B's directory is moved aside on its volume, or is on a clone that has no serial number. |
| 118 | B is down, the power fails, and C returns empty. | B is down, and D and E join and save writes with A. A goes back to before they joined, C is emptied with no finished drain, and D and E stay down. |
| 109 | The power fails, and some servers do not return. | Three or more volumes go back at once, and every other server that knows of the later writes stays down. |
| 115 | B is gone for good, and an operator ends A's wait for it. | A has gone back, and B alone knows that. Or B is only cut off, and later vouches for an old disk. |
| 115 | A cluster's only server restarts with `--alone`. | The cluster had grown, and its first server goes back to before that, together with its settings. |
| 115 | A stopped cluster's volumes are moved to new addresses. | They are cloned, and the originals are started too, where they cannot hear the clones. |
| 120 | A and C are paused together with their clocks, and B dies. | C is paused with its clock, and A and B save writes. B dies, and A goes back with its memory as C resumes. They go on until they hear another server. |
| 120 | A server that has a group's only vote is paused. | The group gains voters and saves writes, and that server goes back with its memory. It answers until it hears a peer. |
