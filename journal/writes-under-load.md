# Writes beside a full load of searches

## The problem
In [the first hold at 100M](first-hold-at-100m.md), writes and upkeep took 206 µs for each search where 70 are allowed. A write's p99 was 86 to 152 ms,
and the files grew by 3 KB an insert.

Unless they say otherwise, figures are single runs of 4 to 8 s on 16 cores of a busy host: ten servers, 2M `f16` vectors on a RAM disk, 5,000 inserts,
2,500 deletes and 10,000 to 12,000 searches a second. Times are µs over all servers for an insert and half a delete. One build varied from 372 to 604 µs
on the control threads with the host's other work, so only shares and large differences count. Only the old build had link-time optimisation.

## Where the time goes
From call stacks, at 14884cc0. The control threads took about 560 µs, and linking 320.

| Control threads | Share | Linking | Share |
|---|---|---|---|
| Applying and prefetching, without sweeps | 27% | Walking, seeds and the scan | 42% |
| Sockets | 15% | Planning back-edges, with finding their rows | 35% |
| Raft and leases | 11% | Pruning | 11% |
| Encoding and decoding | 11% | | |
| Gateway and leaders | 10% | | |
| Sleeping, and waking other threads | 7% | | |
| Sweeps; surveys | 5%; 3% | | |

Nearly all of it is cold memory: a lookup in a map of forty entries took 0.6 µs. The same work in large batches shows the roofline. One server with 8M vectors
took 120 µs of its control thread for one replica, and ten servers at 25,000 inserts a second took 213 to 242 for three. Partitions of a million vectors showed no new cost.

## Linking does less
The `hard` example, with 200,000 vectors imported and as many inserted, and 4,000 queries. Each line adds to the second.

| | µs | Visits | Back-edges | Recall | Steps |
|---|---|---|---|---|---|
| Before | 233 | 2.18 | 17.0 | 0.9891 | 96 |
| Begin on the replica whose server has the most near cells | 206 | 1.85 | 16.5 | 0.9898 | 96 |
| Expand the best 48 of the 96 candidates | 179 | 1.55 | 16.1 | 0.9881 | 95 |
| Expand the best 32 | 174 | 1.43 | 15.9 | 0.9876 | 95 |
| Expand 40 of only 64 | 163 | 1.50 | 16.1 | 0.9879 | 94 |
| Expand 48, and offer 14 back-edges of 21 | 160 | 1.56 | 12.5 | 0.9877 | 95 |

What was kept expands the candidates within 5% of the 32nd, which is more of them where distances differ little, and offers 15 back-edges. With 14, on graphs
that were grown wholly by inserts:

| Data | µs, before and after | Recall of the worst kind of query |
|---|---|---|
| Word vectors | 262, 181 | 0.9952, 0.9938 |
| Uneven clusters | 172, 107 | 0.9678, 0.9682 |
| Tight blobs | 129, 88 | 0.9996, 0.9996 |
| Gaussian noise in 128 dimensions | 460, 384 | 0.9996, 0.9996 |

So it costs about a tenth of a point of recall. Ordinary queries took within 4% of the same steps, and those between two clusters up to 19% more.
On real servers linking fell from about 320 µs to 240. Nearly a tenth of the rest was a prefetch of radii that lay on small pages.

## The wait
Timestamps at each step showed inserts keeping to their schedule, and deletes setting the p99. An ack that came one turn after a beat cost its delete a whole beat more.
A call of ten ids waits for the slowest of twenty partitions, so that was usual.

| Beat, ms | 10 | 12 | **14** | 16 | 20 |
|---|---|---|---|---|---|
| Control threads, µs | 701 | 664 | 663 | 662 | 598 |
| p50, p99 in ms | 36, 56 | 43, 66 | 50, 75 | 58, 93 | 66, 96 |

In those runs a late step was proposed at once. That made an entry, with three syncs, for each late ack, and a test of the number of entries failed.
Late steps now leave together in the middle of the beat, which gave 48 and 76 ms. A turn that overruns is followed by the next at once.

On a real disk the log's thread took 75 µs and lookups 34. A server's own entries now wait a turn, and share the sync of those that it follows. With the
fewer late entries, that took the log's wake-ups on a RAM disk from 0.63 an insert to 0.44. Sharing jobs among a server's leaders took those of lookups from 0.46 to 0.28.

An idle 32-core Zen 3 then ran 14884cc0 and c4a1685b alternately, with 6M vectors on a real disk. **The second had a broken import** (below), so its graph had
hardly any edges. Its linking was too cheap to count, and in its first run searches overloaded the cluster, which refused half of the writes.

| Three runs each | Before | After |
|---|---|---|
| 4,000 inserts alone: control threads, µs | 447, 449, 470 | 382, 392, 415 |
| Beside 30,000 searches: control threads, µs | 601, 605, 670 | overloaded, 613, 528 |
| Beside 30,000 searches: a write's p99, ms | 98, 98, 106 | 166, 74, 63 |
| 25,000 inserts alone for 20 s: p99, ms | 347, 451, 593 | 56, 59, 68 |

With a sound graph, the 16 cores took 24,900 inserts a second for 10 s, at 569 µs each and with no growing backlog. Before a waiting linking walk stopped counting as
a reason to reopen the gate, they took 24,500 and fell behind, though under a profiler. With those cores about 85% busy, a write's p99 beside searches was 95 to 125 ms.

At a166e769, on the 16 cores:

| A second | Control | Linking | Log and lookups | All threads | p50, p99 in ms |
|---|---|---|---|---|---|
| 10,000 searches, 5,000 inserts, 2,500 deletes | 683 | 222 | 44 | | 55, 85 |
| The same with 14,000 searches | 616 | 200 | 39 | | 52, 88 |
| 4,000 inserts | 673 | 219 | 23 | 1,016 | 39, 51 |
| 25,000 inserts, for 15 s | 237 | 209 | 6 | 522 | 167, 276 |

That is 86 to 95 µs for each search of the main job, so **the aim of 70 is missed** even at 2M.

A change of payload took 651 µs where an insert took 981, each at 4,000 a second through HTTP. The aim is half, and the beat costs both alike.

## The files
By arithmetic, the 9 GiB were about 3 of logs, which stop growing, and 650 bytes an insert on each replica: 215 of record and the rest of layers. The greater danger lay
ahead. After some 7M inserts each replica would fold its graph, and three new copies would replace the one that they share by hard links: up to 30 GB more.
A shared layer is now folded only when the layers above it are about as large. A back-edge takes 9 bytes of a layer instead of 13, and there are a quarter fewer.

So we project 22 GB for 9M inserts and 4.5M deletes at 100M: 14 of records and layers, 5 of directory tables that are no longer shared, and 3 of logs. That has not been measured.

## What did not work, or was not built
- **Fewer turns.** We took the control thread's cost to be in its turns and packets. But six turns of 3 ms saved little, and doubling the beat only 15%.
- **Small savings:** a cache of untroubled partitions, a kept buffer, an encoder for short numbers, rarer whole surveys, and no announcement that a mere delete has settled.
  The gateway's share fell from 3.9% to 1.9%. The others cannot be told from noise. **Beside searches, the control thread costs about what it did.**
- **Answering a delete before its ack is logged** would save about 20 ms at p99. If its directory's leader then died and its partition were lost, the id could not be written again.
- **A cache of the directory's blocks** would seldom hit, since deletes are spread over all ids.
- **Collapsing the heaps into huge pages** saved 7% of the control threads and 4% of the search threads, on five servers of ten in one run. But a new huge page can stall a server for 8 ms.
- **Pinning a control thread** saved 8% in the same way. A server cannot know which cores others will use.
- **Followers that ack to each other** could apply in the same turn as their leader, and so close the gate once a beat instead of twice. It is the next thing to try.

## An import with no edges
The run on the Zen 3 had a recall of 0.72 and 0.81, and no partial reply. The importer had begun to use the top bit of its lists' entries, which its AVX2 kernel compares
as floats. Every kernel passed its own test, and whole imports were tested only with AVX-512. `scripts/other-processors` now compares the graphs that emulated processors build.
