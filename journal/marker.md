# A marker on another device

**Problem.** An old disk beside an emptied witness ([104](bug-104-unmounted-volume.md), [118](bug-118-emptied-drained-witness.md)), or after a false order ([115](bug-115-waivers-clones-and-returned-disks.md)),
has the same bytes and hears the same messages as a sound one after a power cut. Only something that did not go back with the volume can tell.

**Chosen.** A file on another device has the last *notarised* position of each of the directory's last 16 incarnations. A restarted server whose log is behind it takes no part.

| Question | Chosen | Rejected |
|---|---|---|
| Which positions? | Notarised ones. Some witness is then sure to know too, so the marker adds no wait unless something that clients saw may be at stake. A healthy cluster hardly writes it, and an only server never does, so its restore works as before. | Every synced one. It would hold a harmless rollback for which no witness could order a rebuild, and write all the time. |
| What does an old disk do? | It waits, until a witness has it rebuilt or an operator runs `trellis revive`. | Discarding its replicas at once. After a restore of every volume, all servers would do that. |
| Does a write wait for it? | No. It is written at once and synced within about 100 ms. It need only be ahead of the snapshot, and not up to date. | Syncing before the acknowledgement, which puts the system's disk on the path of writes. |
| Which file? | One for each path, so that each has one writer, but [all are read](#a-disk-at-another-path). Incarnations are random, so another cluster matches none, and a stand-in leaves the real disk's entry. | One for each cluster and server. A trial copy on the same host would write to it too. |
| Where? | The user's state folder, the service's, and beside the volume's mount point, which is another device by construction. | `/var/tmp`, which is shared with other users and is swept. |

**What failed.** At first a thread wrote it. With the marker's file system frozen, the server went on serving, but `kill -9` could not end it: the thread slept in the kernel, and kept the
port and the directory's lock. An io_uring worker or a mapped page would do the same. So a process of its own keeps the file, at the end of a pipe.

**Cost.** Three servers of the dev profile had their data in memory, and their markers on a virtual disk. Four clients upserted single points, for 3 s in each state. Runs without and with a marker alternated.

| | Upserts/s without | With | The keeper |
|---|---|---|---|
| All up | 566, 563, 482, 465 | 565, 542, 451, 433 | No CPU and no writes |
| One server down | 192, 192, 163, 179 | 193, 175, 161, 166 | 11 to 15 ms of CPU and 42 kB a second |

The keeper takes 2.4 MB. The pairs differ by up to 9%, but by up to 7% where the keeper is idle, and the host drifted by 18%. So a cost of a few percent is not ruled out. It has not been measured at the rated load.

**What is left** is in [guarantees.md](../docs/guarantees.md#what-no-server-can-tell-apart). A held server still vouches for others, as any old disk does.

**Tests.** `node/tests/scenarios/markers.rs`, and `tests/known_issues/test_markers.py` on real volumes. The other tests of old disks and the audit run with no marker, so that they still test the witnesses.
One run of the audit with markers, through six rollbacks, emptied disks and kills, found no breach.

## A disk at another path

**Problem.** A server read only the file for its own path, in a folder beside its own mount point. A snapshot is often mounted somewhere new. It then met no marker, and a false `end-wait` lost saved writes.

**Chosen.** The keeper reads every file in every usual folder, and writes to all of those folders. The highest position for the disk's key counts. The key is the incarnation and a *branch*, which is in the data directory.
A copy draws a new branch when it is revived, or when it is admitted while another keeper holds the lock on a file with its key. So a position never has to be lowered.

| Rejected | Why |
|---|---|
| The path's own entry wins where there is one | A disk that moved, saved writes, and went back to its first path would meet a stale entry. |
| The highest position, with no branch | Reviving a trial copy would either lower the original's marker, or be forgotten at the next start. And a trial that got ahead would hold its original back. |
| The branch in the marker, by path | A revived disk that moves again cannot say which branch it is. |

**What is left.** A copy that runs while its original is stopped has the bytes of a disk that moved, and the original then has those of a snapshot. So the original waits for `trellis revive`, which loses nothing of its own.

## A keeper that dies

**Problem.** A keeper that was killed, as by the kernel for want of memory, stayed dead, and nothing said so. The marker then fell behind for good. On real volumes, a rollback after that gave 104's and 118's lost writes again.

**Chosen.** The thread that talks to the keeper checks it every 100 ms, logs its end, and starts another, at most once a second. Each new keeper is sent the present positions at once, and not only the next change.

A file that was deleted under its keeper, as by a cleaner of caches, did the same harm. The keeper now checks its paths at each write and once a second, and fails if one has gone. Its successor makes the file again.

## The rules in detail

A server keeps a 264-byte *marker* on another device than its data, which says how far its log has got. If the data's volume goes back to a snapshot, the server then knows by itself.
A small second process, `trellis keep-marker`, writes it, so a hung device holds nothing up. The server restarts that process if it dies, and makes the file again if it is deleted. Without a marker only witnesses can notice an old disk.

So **give the data a volume of its own.** The marker then goes in `~/.local/state/trellis`, in `.trellis-markers` beside the volume's mount point, and in `/var/cache/trellis` if that exists. The server's log says where.
`--marker-dir DIR` names one place instead, which servers may share, and `--marker-dir off` does without. It must not be snapshotted together with the data.

A marker knows a disk at any path, and so a copy of it too. A copy that is behind its original waits for `trellis revive`. One that has been revived, or was started while its original ran, has a marker of its own from then on.
Any other copy is taken for the disk itself, having moved. So to try out a copy of a stopped cluster on the same host, give it another `--marker-dir`, or the original will need a revival.
