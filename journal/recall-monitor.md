# Holding recall as data and queries change

*Calibration and this monitor were removed. They can be run at 48edeca. [stopping.md](stopping.md) has what replaced them.*

## The problem
An import's calibration sees the graph as it was built, and stored rows as queries. Neither lasts. A 50,000 vector
collection that was replaced once over fell from recall 0.982 to 0.962 at the same beam. And a collection created empty
was never calibrated at all: at 300,000 vectors it did 4.5 times the work of an import, and 2.5 times the hand-offs.

## Options
- **Always leave room for the worst.** A quarter more steps on every search of every collection.
- **Only watch live searches**, and scale one set of defaults by what they miss. This was the first design. It does
  nothing until there have been some 10,000 searches at each server, forgets all at a restart, and has one dial where
  calibration has three. It needed a guess at wear on top, and never came near an import's cost.
- **Calibrate again with live queries, centrally.** A smart client sends each server only the queries of its own region,
  so no one server has a fair sample, and a collection that has only been written to has none. Not built.
- **Calibrate again with stored rows, and watch live searches for the rest.** Chosen.

## Calibrating a live collection
The leader of the metadata asks each partition for its share of 1,500 rows, and its server runs the import's own
calibration on them (`server/src/calibrate.rs`). Two things differ. The truth comes from searches with a beam of 512 or
more, where an import has exact neighbours. And the searches are paced: about one core's worth in an idle cluster, and a
twentieth of that if any server is busy. The result goes into the metadata with its *basis*, the state that it was
fitted to (`cluster/src/tuning.rs`).

| Since the basis | What happens |
|---|---|
| A write for every fourth row | It is calibrated again. This replaced the allowance for wear. |
| Cells or replicas have moved | Likewise. Until then searches try 15% harder, and pass the baton more readily. |
| It has doubled or halved | The generous defaults return at once, until it is calibrated again. |

The truth ages while calibration runs, and a vector saved meanwhile would count as a hit and hide a miss. So each true
distance is looked for in the answer, and hits are not just counted. A row that has moved finds itself, and is left out.
If half have, the calibration is given up, as it is for most of a small collection's bulk load.

At first a neighbour that had been deleted counted as a miss, which was thought harmless. It is not: 3% of them put the
target out of reach, and `trellis bench replace` ended with the widest beam there is, at 20 times the work. Now each
neighbour that an answer lacks is looked up, and forgotten if it has gone. And a result with a beam as wide as the
truth's is never installed.

[growth.md](growth.md) has what this gains.

## The monitor
Each server repeats up to ten of the searches that it coordinates each second, and no more than one in five, with four
times the beam. Every such shadow search nudges its *effort*, a multiple of the calibrated settings from 0.7 to 8, towards 68% of
the misses that the target allows. It may go [down to 0.49](reranking.md) while records come from the cache. Nothing is agreed or saved. `trellis status` and `trellis_measured_recall` show what
it measures.

In a large cluster the thorough search goes to dozens of servers, and every server makes its own. That
[overwhelmed 200](scaling.md#200-servers). So the next shadow search also waits for 2 searches and 20 ms for each holder that the last one had,
and a server there learns more slowly.

The first monitor gave a verdict every 200 shadow searches, raised effort above 75% of the allowed misses, and lowered it below 45%
but never under 1. So few shadow searches measure that share only to about a tenth, and calibration aims at 80%. Chance therefore
raised the effort, and nothing brought it back.

## Limits
- A server's effort takes a few hundred shadow searches to settle, which is 30 s and 15,000 searches at least. A restart forgets it.
- The thorough search misses a little too, so the measured recall reads high. Where no beam finds the true neighbours,
  only an import's calibration would notice.
- Only searches for ten results are tried. The settings apply to all.
- A collection of fewer than 10,000 vectors is not calibrated, unless it was imported.
- Calibration waits for 10,000 writes. So when one half of the space was deleted from an import of 10,000 Gaussian
  vectors of 8 dimensions, recall fell from 0.963 to 0.945, and only the monitor would raise it. Nine like trials kept 0.955 or more.
- One collection is calibrated at a time.

## A mean hides its regions
The audit's data is easy, and calibrated to a beam of 13. Full replies scored 0.963 in all, but 0.93 to 0.95 in one
region, and with half of 150 searches a second aimed there the monitor took three minutes to bring windows of 0.940 back
above the target. So settings now have floors, a beam of 32 and a threshold of 0.4, below which next to nothing is saved.
And an idle server tries one search in five, where it tried one in fifty. The same data has 1% of far outliers, which
made every query familiar, so that limit now has a fence.

Deleting half of a collection of 10,000, all on one side, took recall from 0.963 to 0.945, where it stayed: that was too
few writes for a new calibration, and not quite enough loss to distrust the old. Now a third is enough. That case has not
been run again.

A test of rows that come and go once ended with a beam of 192, where it expects under 64. A shadow search looked up what its searches had
lacked only when all were over, so rows that were back by then counted as misses. We take that for the cause, and
it now looks after every 32 searches.
