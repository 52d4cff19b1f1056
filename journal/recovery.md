# Recovery with no operator

**Problem.** Disks come back empty, old or damaged, fill up, or fail a sync, and servers die for good. Each must cost
time and nothing else. [old-disks.md](old-disks.md) says how a lost memory is noticed. This is what happens next.

| What happened | What the server does |
|---|---|
| An empty or old disk, or a damaged log | It begins a new incarnation, and each of its groups rebuilds it as a new member. Blobs that are still sound are not copied again. A damaged log is set aside until that is done. |
| A damaged log where a group has fewer than three replicas | It refuses to start. Nobody could rebuild it, and the files may be all there is. |
| A bad block or a missing blob | It refetches the blob from a peer that has the same one. If none has, it starts the replica again from a peer's checkpoint. It never stops voting. |
| A failed write or sync of the log | It gives up its leases, ends open writes as unknown, and reads its disk again as after a crash, each second until that works. A second sync could succeed without having written anything. |
| Little free space | Upserts are refused, it shortens its log ([H1](bug-H1-pinned-log.md)), and it passes its leaderships to servers with room. |
| Replicas that reach [their limit](../docs/operations.md#when-memory-runs-short) of memory | New vectors are refused. Deletes and searches go on. |
| Silence for `--rebuild-after-s` | Its replicas are rebuilt elsewhere, one at a time for each receiver. If it returns, it deletes its own once all the others serve, and is given a share again. |
| SIGTERM | It passes its leaderships on, finishes the writes that it has taken, and waits 0.8 s for clients to turn away. Then it gives its leases back. |

## Copying
The receiver asks for each chunk of 1 MiB, so it alone sets the pace, 64 MiB/s by default. A blob's name is its hash,
so it can turn to another source in the middle of a blob, which gets it past a source's own bad block. Chunks travel on
a connection apart from heartbeats. A source keeps the checkpoint that a peer is copying, or a busy leader
could checkpoint faster than any copy ends.

Five servers with 1M stand-in vectors and 385 MiB each, release build, `--threads 2 --memory 256MiB`, after 90 s of
`trellis bench run --rate 2000 --inserts 2000 --deletes 1000`. Times are those of `trellis cluster start`, which
returns when every replica serves. The host's load average was about 150 on 32 cores.

| One server | Seconds until it serves |
|---|---|
| Killed | 2.5, 3.8, 3.3 |
| Killed, and its directory deleted | 7.9, 8.3, 8.1, of which the pace accounts for 6.0 |
| Killed, and only its log deleted, with no write since its last rebuild | 2.4, 2.0 |

## A bad block
Refetching comes first. It works for what an import wrote, which is the same everywhere. Replicas checkpoint at different
times, so later blobs seldom match.

For those, the first design gave the replica up and had it rebuilt as a new member, once the other two looked well. That
costs the group a vote for a while. The simulator showed the price: reads failed for 150 ms, a replica with sound files
was given up, another server then lost its disk, and the partition never had a majority again.

But blobs hold nothing that Raft promised: that is in the log. So now the replica stays the member that it is, and takes
a peer's checkpoint instead. It keeps the entries that it applies from some index on, asks a sound peer for a
checkpoint at or after that index, applies the kept entries to it, and checkpoints the result. This needs one sound
peer instead of two, and no change of membership. In 100 s of scribbling on the blobs of four real servers under write
load, damage was found 104 times. It was refetched 58 times, 46 peers' checkpoints were taken, no partition changed its members, and
`check` was clean.

A replica whose checkpoint cannot be loaded still votes, since its log is whole. It answers nothing, and its peers are
told to send it no searches.

We expected reads to find bad blocks. The first test damaged a follower's copy and read from the collection for 90 s,
and nothing noticed, because none of those reads went to that copy. Such a block would have turned up during a
rebuild, when it is one of the last two. Now each server reads through its blobs at 1 MiB/s.

## A full disk
Refusing writes below a margin of free space is not enough when something else fills the disk between two looks. We put
three servers on one 300 MB `tmpfs`, wrote 500 vectors a second, and filled it with `cat /dev/zero`. Then we killed all
three and restarted them with the disk still full.

| | Writes left unknown | Partitions with no leader, of 12 | Searches after the restart |
|---|---|---|---|
| The margin alone | 88 | 5 | partial: an election must write its vote |
| And 4 MiB set aside for the log | 0 | 0 | full |

Both recovered by themselves once there was room, and `check` was clean. The reserve is a file that the log moves into,
not one that is deleted to make room, because whatever filled the disk would take that room too. It will not help on a
file system that copies on write.

## One memory budget
The block cache gets what the rest of the process leaves, and the rest is measured as resident size, since no sum of
our own structures counts the allocator's waste or clients' buffers.

The first version cut the cache at every measurement by which the process was over its target. But an evicted block
stayed resident until the allocator was told to release pages, so the same excess could be paid for again and again.
Under steady load the resident size swung between 249 and 351 MiB, of 384. A second, higher mark cured that, at the
price of much slack. Now the cache has memory of its own, and one mark is enough ([record-cache.md](record-cache.md)).

## Found by running real processes
`crates/trellis/tests/processes/recovery.rs` has a test for most rows of the first table, and
`crates/node/tests/scenarios` for the rest. We also ran 35 random faults in 3 minutes under `trellis bench run`:
kills of one, two and all servers, pauses, wipes, old copies, and scribbles on logs and blobs. No answer was wrong and
`check` was clean. One search was told that its collection did not exist. A server that is starting or stopping has an
empty view, and said so; now it says that it is unavailable.

## Not done
- A group that has lost two of its three disks for good stays down until an operator [revives it](../docs/recovery.md#when-two-of-a-partitions-disks-are-lost).
- Two servers are no safer than one: either's loss stops both.
- A replica whose graph is damaged on disk cannot be loaded, and then cannot help a damaged peer
  ([bug-L13-three-damaged-replicas.md](bug-L13-three-damaged-replicas.md)).
- A disk with under 1 MiB free refuses deletes too, since they take room in the log. Deleting a collection still works.

## The rules in detail

If a replica's checkpoints keep failing, `trellis status` warns that its server "cannot take a checkpoint", and that server's log says why. The replica stops following its group, and catches up
once a checkpoint succeeds. If no majority is left, upserts to the partition are not saved meanwhile.

If a replica is far behind, and its disk cannot hold both its old files and a peer's, it removes the old ones first. It does so only while a majority serves the partition without it.

The metadata goes on from the newest copy that any server has. Changes that are only in a survivor's log are kept if they follow from that
copy and begin no drop, since they may never have been committed.

A revived partition takes writes, gets and searches only once all other partitions of its collection have leaders.

The server renames the log's files to `set-aside-N-*`, starts with an empty log, and is rebuilt by its peers. It removes those
files once it votes again wherever it should, and every partition has a leader. If its disk is too full for the
rebuild, it removes them as soon as every partition has had a leader for five seconds. If one of its partitions has fewer than three
replicas, it refuses to start instead, and changes nothing. The empty file `reached-log-N` is part of the log: it is how the
server notices that the log's end is missing.

If the log gives read errors, the server keeps trying, and is not ready. It sets the log aside only when the errors have lasted
for five seconds, and each of its partitions has a leader without it. If a file of the log keeps refusing writes, the
server goes on in a new one. If that fails too, it is not ready, and its peers replace it as they do a dead server.

## When a server is ready

200 once the server has joined a cluster and all of its replicas can answer searches, except those whose majority has been down for 10 s, and collections whose router it cannot get and that nobody has served for as long. After that, 503 only if for 3 s a replica has stopped answering while others answer, or the server has reached neither most servers nor half of the partitions. A server with a full disk leaves searches to the other replicas, and is ready while it keeps up with them.
