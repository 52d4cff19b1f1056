# Holding recall after calibration

## The problem
Calibration sees the graph as it was imported, and stored rows as queries. Neither lasts. A 50,000
vector collection that was replaced once over fell from recall 0.982 to 0.962 at the same beam, and a
collection created empty is never calibrated at all.

## Options
- **Calibrate again, centrally.** One server would sample queries and commit new settings to the
  metadata. But a smart client sends each server only the queries of its own region, so no one server
  has a fair sample, and exact truth means reading every vector. Not built.
- **Always leave room for the worst.** A quarter more steps on every search of every collection.
- **Each server watches what it coordinates.** Chosen. It repeats up to five searches a second, and no
  more than one in fifty, with four times the beam, and compares the answers. After 200 such trials it
  raises or lowers its *effort*, a multiple of the calibrated settings. Nothing is agreed or saved.

Wear is also allowed for outright: effort rises by up to 15% with the share of vertices that
were wired one at a time (graph-upkeep.md). Otherwise a collection that was churned while nobody
searched would start below its target.

## Limits
- A verdict takes at least 40 s and 10,000 searches at that server, and a restart forgets it.
- The thorough search misses a little too, so `trellis_measured_recall` reads high. The watch aims at
  45% to 75% of the allowed misses to make up for that.
- Only searches for ten results are tried. The effort applies to all.
