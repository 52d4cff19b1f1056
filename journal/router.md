# The router: finding a point's cell among 50,000

This is the router of formats 3 to 6. [router-in-levels.md](router-in-levels.md) has its successor.

Every write and every search asks for the nearest centroids. The answer need not be exact, but it must be
the same everywhere: a search finds a saved vector because both arrive at the same home cell.

## The choice
Centroids are clustered into about 2√cells groups. A lookup measures all the groups, scans the 4-bit codes
of the centroids in the nearest 16, and measures the best 6 exactly. Codes reuse the walk's kernel and are
a sixth of the size of the centroids. Home is chosen from those 6 however many cells are asked for, so a
longer list always begins with it.

Training clusters the sample coarsely, clusters each part by itself, and refines all cells together for six
rounds. The router is asked once for each point's 16 nearest cells, and the point then chooses among those,
and among the new halves of any that split. No round compares every point with every centroid, so it
needs no matrix library. In the early rounds the smallest cells are given up to halve any that is three
times larger.

## Measured
`RAYON_NUM_THREADS=4 cargo run --release -p trellis-graph --example speed -- CELLS`: stand-in data, 40 sample
points a cell, on a host with a load average near 90 on 32 cores. Sizes are of 40 new points a cell, so chance
alone would spread them from about 26 to 55.

| Cells | Training | Home | 16 nearest | Home is the nearest | Size at 1%, 50%, 99%, most |
|---|---|---|---|---|---|
| 5,000 | 6.6 s | 9.9 µs | 11.2 µs | 98.5% | 17, 39, 74, 99 |
| 50,000 | 175 s | 25.8 µs | 37.3 µs | 97.8% | 16, 39, 73, 106 |

The aim was 10 µs at 50,000 cells, and this misses it; it has not been timed on a quiet host. The largest
cell is about 2.6 times the mean, so a few cells of an import need a second slab. No other design, and no
other number of groups, was measured.

## At 100M, training was a third of the import
The first import of 100M spent 412 of its 1,178 s planning, on one server's four cores while 19 others waited. Training
asked the router about every point in every round, and a quarter of the time went on folding one distance at a time
out of a register. `speed -- 12000`, on an 8-core VM, one run each:

| | Training | Home | 16 nearest | Mean squared distance to home | Size at 1%, 50%, 99%, most |
|---|---|---|---|---|---|
| A lookup in every round | 10.7 s | 16.9 µs | 17.9 µs | 0.3628 | 16, 39, 73, 92 |
| One lookup, then 16 choices | 4.5 s | 17.7 µs | 20.2 µs | 0.3631 | 16, 39, 74, 93 |
| **And centroids scored 64 at a time** (603b0e0) | 2.6 s | 10.6 µs | 12.9 µs | 0.3631 | 16, 39, 74, 93 |

Planning 100M then took 163 s.

## Twice for every search
The client and the server each route a search, for 23 and 30 µs in a profile of d7f54cc. The client could send its cells, but the server would have to
check them, since a wrong home loses a saved vector, and the only check of a home is the lookup itself. So the lookup was made cheaper instead,
with the same results to the bit. `speed -- CELLS` on a busy 32-core EPYC, where runs differ by a fifth; µs for the 16 nearest:

| | 5,700 cells | 57,000 | 5,700, from memory | 57,000, from memory |
|---|---|---|---|---|
| Codes in rows | 8.0 | 17.4 | 23 | 31 |
| Sixteen codes to a register, and whole groups prefetched | 5.5 to 6.8 | 8.5 | 15 to 22 | 20 |
| **And the lowest picked with no branches** | 3.8 to 5.4 | 8.4 | 17 to 19 | 26 |

At 57,000 cells a lookup reads 183 KB of groups' centroids and about 110 KB of codes. At some 12 GB/s for one core that is 24 µs from memory, so a cold
lookup is at its roofline, and only reading less can help. The groups' centroids in 8 bits, with an exact second look at close calls, were not tried.

- **The first ranking by counting was no quicker than a sort.** The compiler vectorised the comparisons, and then added up their mask one bit at a time.
  Keeping a count for each key in a lane of its own mended that.
- **Fewer groups for the client**, whose choice is only a hint: 4, 6 and 8 groups found the home 85%, 91% and 95% of the time, and saved 2 to 3 µs when warm
  and 4 to 15 from memory. A wrong server costs a message each way, so the client keeps all 16.
