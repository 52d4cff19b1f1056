# Pages that repeated hits and groups

## Groups
**Problem.** A next page left out the ids so far. With `group_by`, the second nearest point of each group then stood for it again: 8 of 40 second pages of a
shop's listings repeated one.

| Option | Verdict |
|---|---|
| Any id in `must_not` leaves out its group | Mends every client with no new field. But a filter that hides sold items would silently hide their whole listings. |
| Clients read the payloads, and add `except` to the filter | Works with old servers. Every client needs the rules for paths and lists, and users of HTTP get nothing. |
| A list of ids, `after` | Repeats the ids that are already in the filter, and a list inside a batch of searches needs new limits on decoding. |
| **A flag, `exclude_groups`** | The ids are the filter's own, within its limits. Both clients set it whenever they page through groups. |

The server reads those points, 120 at a time, and marks their values as seen before the first round. A point that has been deleted has no values, so its group may come again.
`pages_of_groups_have_each_group_once` shows both meanings of the filter.

## Qdrant's `offset`
**Problem.** Page `n` was the tail of one search for all the hits so far. A wider search finds a point that the narrower one missed, which pushes every later hit down by one.
The last hit of the page before then comes again, and the missed point never does.

| Option | Verdict |
|---|---|
| Search exactly if there is an `offset` | The first page was not exact, so it still overlaps the second. |
| Always search for many more than `limit` | Makes every first page dearer, and only moves the overlap further on. |
| Repeat each earlier page's search in turn | Page 100 takes 100 searches. |
| **Blocks that double** | The first is the first page, and each search leaves out the blocks before it. Page 100 takes eight searches, and only the last reads payloads. |

Five pages of ten for each of 200 queries, among 50,000 vectors of 64 dimensions on three servers. The machine was very busy, so the times are rough.

| | Queries with a repeated hit | Recall of the five pages | ms for pages 1 to 5 |
|---|---|---|---|
| One search | 42 | 0.991 | 2.9, 2.0, 2.3, 2.2, 2.4 |
| Blocks | 0 | 0.999 | 3.3, 3.4, 4.9, 4.9, 6.9 |

The counts were the same whether one server was asked, or another for each page.

**What is left.** No state is kept, so this rests on a repeated search finding the same hits. It may not after a write, or if the collection's effort has changed between two pages.
Paging by the ids so far has no such gap.
