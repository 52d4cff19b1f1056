# Dates, places, words, facets and orders

**Problem.** No filter could ask for last week or for within 5 km. A rare word made every search partial, since each payload had to be read. Ten counts took the place of a facet, at 0.2 s each.

## Fields
All three are keys in the columns that existed, so nothing new is stored.

- **A date** is its microseconds. A range of dates is `Test::InAs`, which also serves UUIDs and Qdrant's [indexes](bug-354-uuids-by-spelling.md), and means the same whether or not the field is declared.
- **A place** interleaves its two coordinates. An area is covered by at most 16 squares, or twice that across the 180th meridian, and each key in them is then put to the shape. A finer cover with *maybe* along the border was the
  other design. It would have read a payload for every point in a border square, where now only those within 2 cm of the border are read.
- **A polygon** is covered by its bounding box, and each key there is put to every edge. So a filter may have 500 corners, and no index of edges was built.
- **A text** has a key for each word. One condition for each word would have passed the limit on a filter's nodes, so the test keeps its words, and the column checks each in turn.

**A trap.** `list_all` trusts the first condition's keys, and a search takes what it lists as the matches. For an area, or for several words, the keys are only a first sieve, so those are judged again there. The property test of columns checks that.

## Facets and orders
Both are the scan that counts, with one more condition at the filter's end: that the field has a key. Then a slot that surely matches has its keys in the column, and any other is read, with no further rule for odd values or unbuilt columns.
A vertex that moves meanwhile is left out, and its point is fetched. Keywords are hashes, so a last step reads one payload for each value that is returned.

An order's cursor is a value and an id, so that no page repeats a point. The price is that every id that ties with a page's first or last value is read.

A scan waited twice for a heartbeat, to know that its replicas were current. It now asks for those leases at once, as a lookup does.

## What Qdrant's engine showed
`tests/qdrant/check_engine.py` found three faults of the engine, which are not copied. Its header lists them. A box and a circle exclude their borders, and a point with several values comes once for each in an order. Trellis's own API lists it once.

## What they cost
These are two runs of the `catalogue` example with 5M points on one server of eight threads, built without LTO, while the host's load average was over 100. No answer was partial. 10M is untried.

| Server's µs a search, by the points that match | 50% | 10% | 1% | 0.1% |
|---|---|---|---|---|
| A range of prices | 245, 230 | 1,297, 1,215 | 1,036, 907 | 1,208, 1,125 |
| A range of dates | 220, 233 | 1,098, 1,175 | 980, 932 | 1,147, 1,195 |
| A circle | 647, 666 | 1,627, 2,123 | 2,061, 2,016 | 1,901, 1,872 |

**A date costs what a price does, but a circle costs 1.3 to 2.9 times as much, which misses the aim.** It was not profiled at this size. [An earlier build](runs-after-d7f54cc.md#dates-places-words-and-facets) took up to 4.3 times, with 1M points.

A facet of 100 values over 1M matches took 87 ms in the median of 15 calls (66 to 98), and the aim is 100. Over four pairs of rounds, versioned inserts, overwrites, changes and deletes cost 1.02, 1.05, 0.97 and 1.20 times
what plain ones did. The aim is 1.3, which one pair of deletes exceeded, with 91 µs against 56.

## Pages at an offset
Five pages of ten through Qdrant's API, with no writes, repeated no hit in 454 queries, of which 132 ran under load. That is no guarantee: a later page runs the earlier searches again, and their effort varies with load.
