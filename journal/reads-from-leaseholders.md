# Searches read from leaseholders

Dense searches used any replica with a lease. All else that a search read went to leaders through the write path, or used the scan of counts. So it was slow for long lists (2202), kept to a slow server (2303, 2309),
and waited for writes (1104). This page says how those reads now do without leaders, and why they are still not stale.

## Points

A replica of the id's directory gives the address and revision of its last *finished* write. A replica with a confirmed lease then reads that address. If the revision is still there, no later write has settled, so the record is current.
A stale directory can therefore cause only a mismatch. Those ids go to the leaders, as all did before.

An absence has no second check. An insert's first step leaves once its intent has settled or is on every voter's disk, so a voter can prove one if it also looks through the entries that it has yet to apply.
Waiting for those to be applied, as counts do, would wait for a sync. Sending all absent ids to the leaders would make a list of deleted ids as slow as before.

Leases are confirmed by the search threads' rounds of probes, and not by renewing them, which takes both control threads and a timer.

## What it costs

Five servers and 10,500 points, or three with 60,000 of 384 dimensions for the list. These are single runs on a host with a load of about 100 on 32 cores, so only large differences mean anything.

| Search | Median before | Median after | Full at the default deadline, before | After |
|---|---|---|---|---|
| dense | 6.5 ms | 4.2 ms | 40 of 40 | 40 of 40 |
| by `id` | 11 ms | 6.7 ms | 40 of 40 | 40 of 40 |
| sparse, with `idf` | 56 ms | 12 ms | 7 of 40 | 40 of 40 |
| the same beside overwrites | 279 ms | 15 ms | 0 of 40 | 40 of 40 |
| among 10,000 ids | 585 ms | 22 ms | 0 of 12 | 12 of 12 |

At first the sparse ones took 18 and 29 ms, and only 22 of the second were full. Each stage woke a thread of low priority even for a few keys, and each step waited for up to five servers.
Brief stages now run in place, and a scan prefers the servers that it already needs.

## Sparse vectors

A point can move while partitions are scanned. These were the ways to allow for that:

| Way | Why not |
|---|---|
| Keep the directories' watch, and peek at moved ids | It needs voters, and must wait until they have applied their logs. It peeks at every id that is being overwritten, whatever its terms, and a peek can wait for a write to settle. |
| Follow forwarding pointers, as a walk does | They have no terms, so each must be followed. They do not show a point that is counted twice. |
| Scan a snapshot of the index | Every write would copy a slab meanwhile. |
| **Watch for arrivals** | Chosen. |

None but the last was built. A move stores the new vertex, lets that settle, and then removes the old. So once all servers have selected, any point that was missed has arrived at some replica with a lease. Each server adds
its own arrivals, from the payloads that the watch has kept. A ranking may then have a point twice, or a version that is not yet in effect. It asks for spare candidates, and each hit is read as above.

`idf` needs each point exactly once. So its counts leave out every vertex whose successor some server has: those of arrivals, of provisional marks, and of reassignments that may be under way.
Letting them be off by the writes in flight would have been far simpler, but one point in twelve changes a rare term's weight by 1%, and rebalancing would cause that with no client's write.
