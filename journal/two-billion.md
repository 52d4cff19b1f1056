# Two billion vectors

## The questions, written before any machine was borrowed
Nothing over 100M had run, and no one host can store more.

1. **Planning.** A plan for 2B needs more memory than our host can spare. How long does it take on one machine of 32 cores? And in its 1.1M cells, where are a vertex's
   true neighbours: are the 160 cells that linking visits enough, and how much would a builder fetch?
2. **Dense.** With 42M stored vectors on each of six machines, does an import stay within 24 GB of disk, what does a row cost, and are inserts accepted afterwards?
3. **Wide.** On 144 small machines, with the router for 2B and few rows: do the router, the metadata, linking's fetches, the outline and `check` work at that width?
4. **Full size.** Do recall, hand-offs and the import hold at 2B, at 50,000 searches a second beside writes, with a machine lost? At what load does it break, and where does the time go?

A fifth came at the end: what was the exact recall of the saved replies? That took 11,000 s of CPU, on one machine of 32 cores.

[where-the-time-goes.md](where-the-time-goes.md) answers the fourth. This page has the rest, and what was changed because of them. Every figure is from one run, on virtual machines (Zen 4, but Zen 5 at full size) whose
hosts had other tenants, and whose packets pass through a tunnel that uses the same cores. Data is the stand-in as f16.

## Planning
2B on 144 servers, from 23 rows a cell, took 589 s on 32 cores and 25 GB. It used 5,300 s of CPU, so it kept nine cores busy on average: drawing the sample and annealing the cut are serial.
The file has 455 MB. The fullest server stores 1.035 times the mean.

## 160 cells are enough
`cargo run --release -p trellis-import --example visits` finds the exact 20 neighbours of 600 vertices among all 2B rows, and ranks their cells by distance from the vertex.

| Share of the neighbours, among so many cells near the vertex's own | In its own | Within 16 | 80 | **160** | 320 | 640 |
|---|---|---|---|---|---|---|
| 1,024 | 0.216 | 0.763 | 0.896 | 0.910 | 0.913 | 0.913 |
| **4,096** | 0.217 | 0.774 | 0.926 | **0.951** | 0.962 | 0.965 |
| 16,384 | 0.217 | 0.776 | 0.936 | 0.966 | 0.983 | 0.989 |

Twice the visits would gain one neighbour in a hundred, so the limit stays. Skipped blocks and dropped cells, which this leaves out, lose some more.

## Linking would have fetched the whole collection, on every server
A cell's vertices visit about 1,400 other cells (counted for 24 cells, from a quarter of their rows). Taking each cell's nearest 1,024 or 2,048 instead, a partition's cells visit 120 or 185 times as many cells as it has.
So a builder of 14M rows would have fetched about **215 GB** of codes, over links that carry 100 to 400 MB/s. At 100M it had been 33 GB.

| Option | Traffic | |
|---|---|---|
| All of a builder's rows in one batch | 0.53 to 0.64 times | Needs 21 GB. |
| Batches in the order of cells' numbers, not of partitions | 1.1 to 1.3 times | We guessed that they would be more compact. |
| Drop the cells that few vertices want, at eight times the present cost | about 0.65 times, by estimate | Loses about 3% of neighbours, for every later search. |
| Four-bit codes | 0.53 times, by arithmetic | Too coarse where data has few dimensions. |
| **Send a cell its visitors, where they are smaller than it** (`link/sent_visits.rs`) | 92 GB, [measured at 2B](where-the-time-goes.md) | The same graph, bit for bit. |

A visitor takes 118 bytes, with the limits of its lists, and only hits come back. Visitors that left at the start of a batch had loose limits and came back with dozens of hits,
so a quarter of the fetched cells now go first. Requests no longer block a thread each: up to eight waves are under way, and back-edges and directory entries leave while the next are made.
That change was not timed alone.

## One slow machine set the pace
In every group of machines a few lost 40 to 60% of their time to their hosts, and which ones changed over minutes. Any builder can now link any cell (`link/backlog.rs`).

| Linking, in seconds: half of the servers, 90%, the last | Each links its own | With loans, and visitors sent |
|---|---|---|
| 30M rows in 1.1M cells, on 144 machines of 2 cores | 97, 126, 184 | 77, 83, 87 |
| 42M rows on six of 8 cores, of which one lost 54% | | 307, 328, 328 |

**Loans end the tail, but not the waiting.** The slow machine of the six still had to give everyone its codes, and the other five waited 87 to 136 s for answers, longest for its.
Copies of the codes on a partition's other two servers would let a builder go round it. They would triple the codes' memory, and were not built.

A sender now gives a server another batch of rows only once it has answered the last. In the first try at 2B the slowest machine was sent about a third fewer bytes than the rest.

## What 144 servers broke
- **The router had one source.** 143 copies of 455 MB would take five minutes. It now spreads in tiers of three (`node/src/member/router_tiers.rs`): 51 and 55 s in the two rehearsals.
- **The import never ended.** It waited for one moment at which every server saw all 1,728 replicas serving. None came in the three minutes that we waited. It now notes each replica that it has seen serve.
- **A third of the cluster was called slow, and then another third.** A bad link is blamed on the end whose zone has more of them, and amid noise one zone always has the most. The idle cluster had about 50 elections a second,
  and without zones about 5. A zone is now blamed only if it has an end of four bad links in five, and a server only for one link in 16 of its own. **That was not tried on these machines with zones:** the full run had none.
- **Every server began a batch of trials at once,** and each batch has all servers scan. By arithmetic that is four minutes of a core on each, past the scans' time-out. They now take turns at random, by whether they are scanning.
- **`check` started again after any election.** Its 600 s were no obstacle, since they count from its last progress. It now carries on unless a client has written, and starts again only if it then finds a fault. At full size it [still did not finish](bug-720-check-at-two-billion.md).

The dense rehearsal was cut from 83M rows to 42M, to try the loans sooner. Its disks peaked at 8.4 GB, for 7.8 GB at the end, and no insert was refused.

## Not mended
- A lost machine that is also a sender ends the import, and so does any loss once partitions are being written. The first try at 2B ended that way, at a cost of 170 core-hours. A lost sender has [since been mended](bug-820-import-ends-with-a-lost-sender.md).
- A client's outline misses the home of 14% of queries, which costs each a hand-off.
- Probes and sweeps still grow with the number of partitions.
