# An import for billions

**Problem.** One client sent every row, which is 784 GB at 2B. One server planned while the rest stood idle, for 13 core-minutes at the least.
Any lost server ended the import. And vertex numbers had 32 bits, so 4.29B rows were the most.

## Many senders
| Option | |
|---|---|
| Every sender opens the same files, and reads a range | Each would download and check all of them, since bad rows shift the ranges. Not built. |
| The servers read the files | They would need the users' credentials and every format. Not built. |
| **Each sender makes the same call, with rows of its own** | The server adds up the counts, and samples each in proportion. A lone importer is the case of one. |

No sender leads. The first to call reserves the name, and the metadata tells other servers where to send the rest.

## A plan made beforehand
The file has the router and a placement on numbered servers, which take their zones in turn. The cluster checks every partition's zones, and
refuses a plan that would expose one. Placing again on the real servers would fit any cluster, but it needs the sample's neighbourhoods, which
are larger than the router, and cells are regrouped to suit the placement.

## Resuming
Linking is three quarters of an import, so only its result is worth keeping. A lost builder takes with it its rows, and also the directory entries and
back-edges that all the others sent it. Tracking who had sent what would need acknowledgements in every stage. Instead all builders go through
a new *round*, keeping only their rows and their whole cells' edges. Sealing again sends the directory entries again, and back-edges follow from the kept edges.

- Another of the partition's three servers becomes its builder, so the metadata does not change and nothing waits for the lost server.
- Kept edges name slots of the lost cells. Sealing does not depend on the order of arrival, but another kind of processor might round differently.
  So builders compare a hash of every address, and discard their edges if it has changed.
- A new round forks the spools that it keeps. What is still running of the old round cannot touch them, so nothing waits for it to stop.

In one process, a build that loses a builder half way through linking gives the same graphs, bit for bit, as one that does not.

**Not resumed:** the loss of the orchestrator, and any loss once partitions are being written. Builders free their rows and codes then, to make room on disk.

## Beyond 32 bits
Numbering the vertices of each batch afresh would cost two searches for every candidate. But a list's entry had 32 bits for a distance that comes from 8-bit
codes. It now has 24, and the number 40. Spooled edges take 21 more bytes a row, and an offer is no larger. Numbers begin just under 2^32, so every test crosses it.

**A mistake:** at first I shifted the distance's sign out, for one more bit. The AVX2 kernel compares entries as floats, so a vacant entry became the least, and lists stayed empty.
Every test passed on a host with AVX-512, and an import on one without it gave recall 0.72. The kernel now asserts its condition on every processor.

The halo's bitmaps covered the whole collection, which would have been 750 MB for each group of vertices at 2B. They now have pages only where there are members.

## On real processes
1.5M rows on five servers of a busy host, once: a builder was killed 5 s into linking, and the import was linking again 6 s later and ended after 31 s. `check` found no damage.
