# Bug 219: rare queries that are faintly like a lone outlier

**The problem.** Among 280,000 rows under `dot`, 8,000 far rows fill the lists of outliers, and 25 lone ones get no room. A query of 0.55 times such a row and 0.45 times an ordinary one had a recall of 0.835 at rung 5, in full replies.
The evidence raised the rung only once trials had met such queries, and while they are rare it seldom does.

**What the signs show.** These queries are not ordinary. Their bins of farness are 34 to 36 against 32 and 33, and those of the home's depth 33 against 34 to 36. After 2,000 or 4,000 ordinary trials their rare bins gave them rung 7, and a recall of 0.955 or 0.95.
But that was luck: more trials fill the tails' bins, and the fallback of rung 7 stops by a sample that has no outliers in it.

## The fix
A collection makes such queries up, and tries them like any other. A *blend* is 0.55 times the farthest unlisted vertex of a sample of 512, and 0.45 times an ordinary row. About 128 are kept counted, for 1 and for 10 results.

They have a table of their own. In the common table they would be diluted in the bins that they share with ordinary queries, and would tax those too.
A search takes the blends' rung if its seven bins together are 30 times as likely among the blends as among its own kind. If clients really send such queries, they become likely among their own kind, and earn their own rung.

| Blends | Missed by 175 at rungs 0, 5, 6, 7, 8 | Recall of the 200 |
|---|---|---|
| None | | 0.955 |
| The farthest of 64 in one slab. Those were mostly listed | not counted | 0.95 |
| The farthest of them that no list has. Half were ordinary rows, since outliers gather in a few cells | 21, 3, 2, 1, 0 | 0.955 |
| The same of 512 from all of a server's replicas | 26, 10, 6, 2, 0 | 0.955 |
| And a rung must miss at most a tenth of what is allowed, not a half. **Kept** | the same | 1.0 |

Of 200 ordinary searches, 16 scanned over 50,000 codes both before and after.

**Not built.** Lists that grow with the outliers would have every query that is off the data score all of them. Scanning whenever a list is full would tax every large collection, whose ordinary tail fills the list of strays.

**Still open.** A server that a leader cannot reach lacks that partition's newest outliers until it can, and blends do not measure that.

**Tests.** `a_faint_likeness_finds_a_lone_row_that_farther_ones_keep_off_the_lists` was an expected failure at a pinned rung. It now lets searches choose their rung, with no evidence and with that of ordinary queries, and requires 0.98 of the latter.
