# Backups

## The problem
The only backup was [an export](export.md): two random reads for each point, through one client, into one local file, always in full. A million points took 29 s,
so two billion would take 16 hours, by arithmetic. The roofline is one sequential read of each record, by all servers at once.

The hard part is that an overwrite, or growth, takes an id to another partition at any moment. If it goes from a partition that is yet to be read into one that has been, it is lost with no sign.

## What to copy
Only the last option of each table was built.

| Option | |
|---|---|
| Checkpoints' blobs, which are immutable and named by hash | It would restore without building a graph. But a merge renames a whole segment for a few changes, erasure merges everything three times a day, and replicas' blobs differ. And the partitions' outboxes, directories and edges would have to be of one moment. |
| Records whose version is above the last backup's | No record is read in vain. But deletes leave nothing to find, and a revival may give a version twice. |
| **Read every record, and write those whose digest the last backup lacks** | It trusts nothing but the records. Any replica can follow any other, and a wrong or damaged predecessor costs only bytes. The price is a full read each time. |

Packs never change. A backup lists those that it uses, with a bit for each row that has gone, so there is no chain to replay. Packs that are half gone are written anew, and so are small ones once there are 16.

## Missing no point that moves
| Option | |
|---|---|
| Stop writes while all partitions are pinned | Writes would wait for the slowest server, and for a coordinator that died. |
| Pin every partition twice, and take both | A hot id can dodge both passes. |
| Read loosely, then `get` whatever the directories list as written meanwhile | Ten minutes of the main job are three million gets, and a new generation moves a fifth of the collection. |
| **Watch all, then cut all** | Nothing waits, and nothing is logged. |

Take a moment T after the last watch has begun and before the first cut. A new record settles before the old one is removed, so at T each id has a live record on one of the chosen replicas, or one that has settled there.
That record is either still live at the cut, or was removed under watch. Three things must hold for that:

- A replica must be current when it is watched, or it could bring back a deleted point, and again when it is cut. A lease does not show that on a machine that was paused. A lease *that was asked for after the order came* does,
  and it is known by ending more than its own length from then. That costs two heartbeats, and no new message.
- No partition may be missing at T. So the coordinator looks the partitions up again, after the watches and before the cuts.
- Cuts of different rounds must not be mixed. So one failed server repeats the round for all. That is an incremental backup on top of the failed one.

An id may then have several records. Finding those while backing up would need a shuffle between servers, so the restore does it, from the keys alone.

## Who may write where
A call that named the place would let any writer's key make servers write to any path or bucket that they can reach, and send signed requests to any host. So the place is a setting of the server, and a call has only a collection's name.
Restoring, listing and pruning are done by the command with its caller's access. So a stolen key cannot delete backups, and they can be checked with no cluster. The price is that a restore passes through one machine, as an import does.

A directory that is not shared would scatter a backup over the servers' own disks. Each server first looks for the coordinator's mark, and the coordinator lists every file before it writes the manifest.

## Measured
3M vectors as f16, five servers and the generator on 16 cores of a busy host. The data was in RAM, and the backups went to a shared disk. **Nothing was measured with searches that read from disk.**
`scripts/p99-beside RATE SECONDS trellis backup create --full --collection bench` runs full backups back to back, here for 6 to 8 s.

| Ceiling, cores a server | Searches/s | p99 alone, ms | Beside backups | A backup, s |
|---|---|---|---|---|
| 0.5 | 14,000 | 6.8, 6.7, 7.1 | 7.1, 7.7, 7.6 | 1.8 to 2.4 |
| 0.5 | 28,000 | 11.5, 9.1, 12.8 | 13.3, 11.4, 15.1 | 3.0 to 4.0 |
| **0.15** | 28,000 | 10.8, 9.3, 10.4 | 11.9, 11.1, 11.8 | 2.7 to 3.1 |

So p99 rose by 16% to 26%, and then by 10% to 19%. The ceiling may not be the cause: backups were no slower under the lower one, and that was a later build.

A full backup wrote 626 MiB. After 28,000 inserts, which are 5.1 MiB, and 14,000 deletes, the next wrote 6.1 MiB. With no change it wrote 0.4, which is its lists of packs and their bits.

300,000 points with payloads were backed up from four servers under writes, backed up again afterwards, and restored onto three. Exports of both were equal.

## At 10M, the ceiling was too high
73e8fa9f with f32 vectors, on ten warm servers of an idle 32-core EPYC, under 19,000 skewed searches a second and their writes. Logs, records and backups shared one disk. Full backups ran back to back for 20 s, and then two
incremental ones in 12 s. [Appends](loading.md) between the runs grew the collection and made searches dearer.

| Points | p99 alone, ms | Beside full backups | Beside incremental ones | Writes' p99, alone; beside full ones | Servers' cores, likewise | A full one |
|---|---|---|---|---|---|---|
| 10.1M | 6.2 | 8.4, **+35%** | 6.9, +11% | 56; 76 | 11.8; 14.0 | 3.8 GiB in 9 s |
| 12.0M | 9.9 | 12.9, **+30%** | 11.6, +17% | 70; 293 | 16.6; 19.9 | 4.5 GiB in 10 s |
| 12.5M | 10.8 | 11.6, +7% | 12.2, +13% | 72; 291 | 17.8; 19.6 | 4.7 GiB in 10 s |

The last backup of each run wrote 4.5, 5.7 and 6.2 MiB. By their rate, the inserts since the one before were 3.3, 4.2 and 4.6.

The aim was a rise of a fifth at most. The budget gives spare cores until a server is half busy, so these ran near the ceiling, and synced 450 MiB a second to the logs' disk. The budget does not see that.
Incremental backups took as many cores and mostly did less harm, which points to the writing. A slice also takes about twice the CPU that it books.

So a backup now keeps to its floor, a fifth of the ceiling, on a server whose searches take 3% of their threads' time. Lowering the ceiling itself would have slowed backups that disturb nobody.
At the floor, five servers copied 10M f16 vectors in 42 s under 9,500 searches a second, with 0.4 more cores in all. That was on 16 cores of a busy host, **which cannot show the gain**:
p99 alone ranged from 8 to 16 ms, and waiting for cores held the old rule near its floor too.

On the idle machine, at 1ee3939b, the rises were then [26%, 9% and 18%](runs-after-d7f54cc.md#backups-and-appends), and a backup took 35 s instead of 10. A write's p99 stayed under 65 ms.

The f16 backup was restored onto one server, and its 10,058,062 ids were compared with listings from before and after the job. Each came once. None was missing that both listings had, and none was there that neither had.
Of the job's inserts it had the first 5,361 without a gap, and 32 of the next 112, which span an eighth of a second. Every exported vector equalled the generator's, rounded to f16.

## The rules in detail

- Every write that was saved before `create` began, unless a later write replaced it. That is so however ids move between partitions meanwhile.
- Each id once. One that was written in the backup's first second has its old state or its new one.
- If a server fails, the others begin again, and keep what has been written. So they do if its disk or its way to the place is silent, for 15 s at the start or 60 s later.
  If the server that was called fails, or loses the place for `--patience-s`, `create` begins again through up to two others.
- A server that has another place, such as an empty mount point, is gone round too. If most of those that answer do not share one place, there is no backup.
- If a partition has no majority for `--patience-s`, 60 by default, or is lost for good, there is no backup.
- A backup exists only once its last file, `NAME.json`, is written. Every file has a checksum, and `restore` refuses a backup with any that is damaged or missing.

- Before `prune` deletes a backup, it reads all of a newer one that it keeps. If none of those is whole, or one has lost its list of files, it deletes nothing and exits 1.
  If a kept backup's list is beyond repair, delete its `NAME.json`, and prune again.
- It refuses while a backup is running. One that has been silent for ten minutes, by the store's clock, counts as interrupted. If that one was only paused, it fails when it goes on.
  An empty `NAME.pruned` keeps it from being listed, should it still write its manifest.
- Backups that begin while it runs are safe. It needs no conditional writes, only a store whose reads and listings show finished writes.

A folder has several clusters' backups if they share a place, or after a restore onto a new cluster. `list` shows which cluster made each.
An empty file `NAME.CLUSTER.cluster` says so too, so a damaged manifest is never taken for another cluster's. Backups of earlier builds lack that file:
if the manifest of one cannot be read, and what is left of it does not name a later backup's cluster, mend or delete it, or give `--name`.
