# Bugs that the fault tests found

## The simulator
Any change to the protocol changes what a seed does, so the seeds that showed these are not kept. The counts are of
the run in which each was first seen.

| What was seen | Cause | Fix |
|---|---|---|
| **Replicas of one partition had committed different entries** (1 seed in 1,000) | Only a leader saved what it had heard of its peers before settling. After a power cut to all, a *leader* with an old disk had no witness, and the replica that had missed the same entries elected it. | Every batch saves what its server has heard, and an entry that some voter lacks settles only once a follower has durably witnessed the leader. Test: `a_follower_is_a_witness_for_its_leader_…` |
| **A full reply had 9 hits of 10** (1 in 500; the audit saw it first) | An id that is being moved is stored twice and counts once. Near this query there were more of those than the beam had spares. | The search goes round again with more, and is partial if that is not enough. |
| A rebuilt replica never caught up (3 in 40) | The leader's tail moved on while the snapshot was fetched, so another was needed, for ever. | The tail may grow eightfold for a member that is running. |
| A group stayed without a majority for good (3 in 1,000) | A server refused snapshots of a partition that the placement had moved away. But it was still a voter, and after another's loss the move needed its vote. | It takes any snapshot that a leader offers. |
| A partition was stranded by one lost disk (5 in 7,000) | A read error that lasted 150 ms made a sound replica give itself up, while `status` showed all well. The next loss then took the majority. | `status` warns of damage, and a damaged replica now keeps its vote while it is repaired. |
| A new collection was stranded by one lost disk (1 in 7,000) | A server that had not been heard since a restart was left out of the initial members, leaving two. | Creation waits for all three. |
| Writes stalled for a second after a move had finished | The node dropped a demoted replica at once, while writes still waited for its grants to lapse. | It leaves that to the group's leader. |
| Writes took over 400 ms at a routine change of leader | A batch or ack went to the former leader, and was sent again only after 500 ms. | Outbox messages that a client waits for are sent again within 170 ms. This and the row above took such seeds from 41 in 1,000 to 3. |
| Writes stalled for 400 ms as a rebuild began (2 in 1,000) | The leadership was handed to a voter that had not applied the latest change of membership. Raft would not let it stand, and proposals were refused until the transfer was abandoned. | The heir must have applied it. |
| Writes resumed 2.5 s after a leader's death (2 in 7,000) | Followers kept only a short tail, so the new leader had to send the other survivor a snapshot. | Followers keep what a lagging member lacks. |
| **A search returned an id's old vector after another had returned its new one** (64 in 100, once hits counted as reads) | Both were live between an overwrite's two steps, and replicas apply each step at different moments. | The new one is [provisional](overwrites.md) until the old has gone. |
| A full reply had 9 hits of 10 (1 in 300) | Vertices that gave no hit made the beam look full enough, so even the second try went to no other partition. | The second try goes on until it has as many vertices as it may read. |
| A write was refused for want of a majority that was there (1 in 420) | A server that had just been sent a replica went by the voters in its snapshot, of which one was down and one long removed. | It goes by the placement until it is a voter itself. |
| A hot id's write was refused as overload (1 in about 400) | Overwrites had become two commits longer, and queued. | The last write that waits stands for those ahead of it. |
| Writes failed just after the grace when a disk filled at once (2 in 6,250) | The server noticed up to a second late, and its replicas lost their leases only when its log stopped. | Groups do without a full server at once. That still left 1 seed in 1,500, so free space is now measured at every tick: none in 1,200. |
| A search was partial, and a write took 100 ms, in a calm cluster (1 in 300 with read replicas) | Two requests to settle reached a follower out of order. The older cancelled the report that the newer had asked for, so the entry settled only at the next heartbeat. | The follower keeps the higher index. |
| A write ended unknown 2.1 s after a leader's disk stalled (1 in 10,000) | Its group was idle, and learnt of the stall only at its next write. | Heartbeats tell all of a server's groups: [slow-servers.md](slow-servers.md). |
| A leader whose disk had stalled was never replaced (1 in some 3,000, after that fix) | With ticks in step, its heartbeat arrived in the middle of every pre-vote. | It is ignored during the election. |
| Writes stalled for 0.7 s during a drain (1 in 3,000) | A demoted replica looked for its leader at the instant of a hand-over, found none, and left with its grants running. | It leaves only after 1.6 s with no leader. |
| A new partition was stranded by one lost disk (1 in some 3,000) | One initial member was away as it began, and the placement moved on. That server was still a voter, but would no longer found its replica. | It does so if the group has no leader. |
| Another was, too (1 in 10,000) | Its initial members were named when it was planned, and one lost its disk before it began. | They are named again as it begins. |
| An imported partition was, too (1 in 1,500) | One initial member was stalled through the import. The others checkpointed and removed the blobs that it had to begin with, and then one of them lost its disk. | They keep those blobs while an initial member in the placement is not serving. |
| **A search went back to an id's old vector** (3 in some 1,600, at 34c4c71 only) | A fix for a reused slot trusted the last drop of a replica that was behind. | A replica's last drop counts only once its own slot is known to be empty or reused: [overwrites.md](overwrites.md). |
| A partial reply did not name the lost partition of its second home (4 in 3,000, once that was checked) | No server could begin the search, and until one does only the former router's cells were considered. | Both homes are, from the start. |
| **A committed entry was replaced** (1 in 6,000; the new check for forks showed it) | A volume went back by one entry that had not settled, and so had no witness. After a power cut to all it elected a replica that lacked the entry. | The longest log wins that election: [old-disks.md](old-disks.md). |
| Replicas were still moving 30 s after the last fault (1 in 2,500) | Nothing was stuck. Two of five servers were drained, wiped and filled again, and a move waited up to a second for each offer of a snapshot. | Offers come at every tick for 5 s. Enough work in one seed could still outlast the limit. |
| A search near an overwrite was partial in a calm cluster (2 in 3,000, once searches raced overwrites) | Its resolution asked the leader last of six, and a second baton gave up at once. | [overwrites.md](overwrites.md) |
| A search missed its deadline in a calm cluster (1 in 10,000) | Its resolution went round the same four replicas again and again. | Each is asked once: [overwrites.md](overwrites.md#a-resolution-that-went-round-and-round). |
| A search near an overwrite was partial while a leadership was handed over (1 in 2,000) | Only a leader could tell that the old vector had left every replica. | Any replica can: [overwrites.md](overwrites.md#a-resolution-that-went-round-and-round). |
| Replicas were again still moving 30 s after the last fault (1 in 2,000) | A server takes one checkpoint a tick, in turn. Each move's snapshot waited for the routine checkpoints of all its other replicas. | One that a member waits for goes first. Twelve moves then took 8 s instead of 24, in `a_replica_that_is_moving_does_not_wait_…`. |
| **A full search for an old vector lacked its id** (3 in 100, once that was checked for a whole second) | It ignored forwarding pointers that were older than itself. | It takes them all. |
| A search waited too long to learn that an overwrite's drop had settled | Before the next heartbeat only the leader knew, and searches do not go to a leader that is being moved away or has no lease. | Every replica is told at once (ea3dd30). |
| A write was refused for a partition that its id had left | A delete was acknowledged before its last ack was recorded. Then the directory's leader died, and the old vector's partition was lost. | No finished write ties an id to such a partition (ed606b7). |
| A server was done without after packet loss had ended | Several had been stalling, and the last to recover looked like the only one. | It is not singled out (5790e77). |
| **A full reply under the dot product had not considered some partitions' long vectors** | Its server had just started, and had no list of them yet. | A search goes to each partition whose list it lacks (624baea). |
| **A search panicked** | A replica had fresh vertices in a cell of a generation that its server had yet to load. | The walk passes over them (90c4815). |
| A search for an id that was being overwritten was partial just after the grace (1 in 10,000) | The first round trips of a disk's stall pass for quick, so its server was excluded late. | A stall is timed from its start, which is 0.2 s sooner (118777f). |
| A leader removed a sound voter (1 in 10,000) | Its server had shown another disk, and had the original back by the time that the leader could act. | A voter whose disk has come back is kept (118777f). |
| **`--revive` could give up a sound voter's writes** (found by reading that fix) | The loss of the disk was only overlooked, by the leader and while the server was up. It counted again once the server was down. | The loss is forgotten. Tests: `a_group_is_not_revived_without_…` and `a_voter_whose_disk_has_come_back_…` |
| Replicas were once more still moving 30 s after the last fault (1 in some 7,500) | A drain waited for the draining server to hold a lease, and there were five lesser waits. | [rebalancing.md](rebalancing.md#what-the-simulator-found) |
| Over one search in 1,000 failed just after the grace, while a server lost packets | It was marked only once two links had each spiked twice, and overwrites waited for its lease for a second after that. | One long stall seconds another server's report: [slow-servers.md](slow-servers.md). |
| A write was refused for want of a majority, with every server up (1 in 10,000) | Both followers stood against a slow leader at the same instant. That leader had the longest log, and voted for neither. | A candidate that learns of a rival in its term, and has the better claim, stands again after 0.3 s. |
| A search was partial 2.15 s after a leader's disk stalled (1 in 10,000) | A disk was judged only by its log's syncs. The leader's writes were stuck in directory lookups, so its log had nothing to sync for 0.6 s. | An overdue lookup makes an idle log sync: [slow-servers.md](slow-servers.md#a-disk-that-stalls-while-the-log-is-idle). Test: `one_hung_directory_lookup_is_enough_…` |

No run showed a saved write lost, a refused one applied, or a deleted vector returned. The two rows about committed entries could have led there.

## Fuzzing
`crates/fuzz` garbles requests to a real server, the messages between live nodes, and a stopped server's files
with their checksums mended. Its tests run a few seeded inputs, and `scripts/fuzz` runs libFuzzer.

| What was seen | Fix |
|---|---|
| One changed byte in a well-formed command stopped the replicas that applied it. Only TCP's 16 bits stood in the way. | Peer frames and batons carry a CRC-32. |
| A linking search's answer named a cell that does not exist, and the leader committed an edge to it. | The leader drops such neighbours. |
| A graph file gave a live vertex no record, and the first search to reach it panicked. | Loading checks every place. |
| Metadata with a dimension of 0 panicked as the collection was opened. | A schema is checked as it is decoded. |
| A log whose batches were not numbered as its records panicked at the next write. | It counts as damaged. |
| A `.npy` header of a few bytes made its parser allocate 662 MB. | Its length is checked first. |
| A `.npy` header with dozens of open braces took its parser over two minutes. | Brackets are counted first. |
| A command to begin an import that nobody had reserved was never answered. | It fails after 20 s. |
| The Parquet library panics on a data page that lacks its header. | `trellis import` catches it, and says that the file is damaged. |

**Out of scope:** bytes that pass their checksum, decode, and contradict a replica's state, such as a command to drop
a vertex that does not exist. Servers do not lie, so the state machine stops at an assertion, and the targets excuse that.
A target that needs a live cluster runs only some ten inputs a second, so each has seen a few thousand at most.
The JSON target has seen 150,000.

Shortly before 760b51f each of the 14 targets had 7 minutes under libFuzzer on a busy host, and nothing new was found. That was 1,000 to
2,000 inputs for those that need a cluster, and 20,000 to 4 million for the rest. `parquet` ended after a minute, at the
panic of the last row above: libFuzzer stops at any panic, even one that is caught.

## The audit
[docs/audit.md](../docs/audit.md) lists its findings, open and fixed. The causes of those that were fixed:

| What was seen | Cause | Fix |
|---|---|---|
| **Full replies had recall 0.92** in a collection of 600 | Its first write was a far outlier, and became the anchor of the next 63 codes. | A small slab is left as soon as a third point shows its anchor to be adrift. |
| **Saved writes were lost** after one disk was restored from a copy | No server that could recognise it was up, and after 0.8 s it took part anyway. | A copied directory is recognised by its inode, and waits for all its partners. |
| Replies came seconds late behind slow searches | One queue, first come first served. | Walks are served by how long each can wait. |
| Searches were turned away, or never restarted, after their holder died or froze | A restart counted as a new search, and patience grew with a backlog. | A replacement is always admitted, and a holder that is down is noticed within 0.4 s. |
| Healthy partitions refused writes as overload | They queued behind an overwrite whose *old* vector was in a lost partition, behind a gateway's window of such writes, or behind a slow server. | They name the lost partition, the window is freed, and a slow server is done without. |
| Writes took 5 s after a disk failed | The gateway forgot what it had sent to a leader that was replaced before it was seen to be down. | Each write remembers its server. |
| Writes failed for as long as one link was cut | Outbox messages between the leaders at its ends had no other way. | It goes through a third server. |
| An id was missing from a full reply during its overwrite | The search passed the new place too early and the old one too late. | The old place keeps a [forwarding pointer](overwrites.md). |
| Writes took up to 3.6 s when a server became slow | Its proposals were void, but it learnt that only by catching up, over its slow links. | One heartbeat of its successor tells it. |
| Writes were refused seconds after files were damaged | Each was the first to read a bad block of a directory. | It waits the tick that the leadership takes to move. |
| A search could name a healthy partition as missing (found by reading) | A server that could do nothing about one partition was passed over for all. | It is passed over for that one. |
| A count that was called current was up to a sixth short, just after a restart | A replica that was replaying its log spoke for the partition, because Raft had handed it the most entries. | Only a replica that holds a lease is current. |
| A count that was called current was 9% short, while a server stuttered | Probably vectors that moved between one server's figures and another's, 0.8 s later. | No count of a changing collection is current ([W9](bug-W9-admitted.md)). |
| A search for an id's old vector missed the new one, right beside it, once in 68,545 | The old vertex's tombstone kept its neighbours from taking edges to the new one, and the search ignored a forwarding pointer that was older than itself. | Tombstones keep no edge out, and forwarding pointers count for their whole second: [overwrites.md](overwrites.md). The guarantee was at first weakened instead, and has been restored. |

The test of real processes that loses every disk in turn found one that the audit had not. A metadata voter that was being rebuilt saw its former self
among the metadata's voters, and said that it was ready. The next disk was then wiped a tenth of a second too soon, and the metadata had no majority for
good. It now asks whether its own member votes (32439fd). A scripted scenario fails every time without that.

By accident, an upgrade showed one more: a log in a changed format passed its checksums, failed to decode, and was erased
as damaged, on every server at once. A server now refuses to start on such a log.
