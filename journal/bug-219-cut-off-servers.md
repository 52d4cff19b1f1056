# Bug 219: a server that is cut off misses new outliers (still open)

**Found by** a review of what the documents admit. [A leader stops waiting](bug-219-outliers-before-their-lists.md) for a server that has owed a receipt for 200 ms. Until that server hears from it, a query that is only faintly like the new outlier can miss it in a full reply.

The server cannot tell a partition that is cut off from one that has died. So we looked at each side that could give way.

| Option | Result |
|---|---|
| A server that has lost most partitions takes itself for the one that is cut off, and marks queries that are off the data as partial. | No gain. We left the stand-in's servers just under half of the partitions, the nearest ones, but not the new group's. All 200 faint queries were partial already. So what is exposed is a server that has lost few. |
| Any lost partition marks such queries as partial. | Not built. By recorded signs, at least 1.4% of the stand-in's ordinary queries are off the data, 7% of real texts, and 31% of `scenes-with-objects`. They would be partial wherever the loss is, against promise 9. |
| A leader that reaches under half of the servers acknowledges no outlier. | Not built. With the first result, it would close the case of a split network. But writes that need no lost partition would fail once most servers are dead, against promise 8, and a slow server would still be exposed. |
| Lease the lists, as under `dot`. | Not built. It has the second option's cost, and a slow server would hold up outliers' writes. |

Each that would help breaks another promise, so nothing was changed. `known_issue_219_a_faint_likeness_finds_a_group_before_the_lists_have_it` shows the miss.
