# Bug 2201: some searches of real text scan the whole collection (open)

**Found by** an independent test at the limits. Among 3M text embeddings on an idle cluster, 0.1% of searches for texts, 0.4% for phrases and 0.75% for single words were partial. At 1M none was. Made-up texts did not show it.

**Cause.** The fallback's length has no bound. It is twice the rank of the last useful cell (`search/src/baton/cell_queue.rs`), or a share of all cells' weight if that is more (`walk/tail.rs`). The dearest searches scan every row, on one thread at a time, which took 20 ms at 1M and 50 ms at 3M.

## What was tried

We searched 1M real texts (potion-base-8M) for 400 single words, on five servers in one process, with each part of the rule taken out in turn ([the patch](bug-2201-scan-lengths.patch)).
Searches for 10 began at rung 4, and those for 1,000 at rung 6. *Long* ones scan half of the rows or more.

| Rule | k = 10: long | Recall | Its worst tenth | k = 1,000: long | Recall | Its worst tenth |
|---|---|---|---|---|---|---|
| As it is | 34 | 0.991 | 0.970 | 20 | 0.989 | 0.978 |
| Without the share of the weight | 34 | 0.991 | 0.970 | 20 | 0.989 | 0.978 |
| Without the run of fruitless cells | 22 | 0.987 | 0.955 | 11 | 0.988 | 0.971 |
| Walking on and checking, with no fallback | 34 | 0.991 | 0.970 | 18 | 0.989 | 0.976 |
| That, and a check of only 64 cells | 0 | 0.981 | 0.905 | 0 | 0.987 | 0.969 |

- The first guess blamed the weights, but they decide nothing here. These searches keep finding good vertices far down the order.
- Walking further does not end them, since the check then grows as far.
- A fixed bound ends them, and the mean keeps the target. But the searches that it cuts are those that would miss it: at k = 10, the 48 that scanned 200,000 rows or more fall from 0.998 to about 0.91.
  A client that sent only such words would get that in full replies, so the bound was not kept.

**Not tried:** sharing one scan among threads. A walk owns its beam, and the finder's servers had one search thread each, so it would have to scatter the search over servers.


**Test,** expected to fail: `test_searches_for_single_words_among_millions_of_texts_are_full`. CI skips it, since it needs such embeddings and an idle host. It follows the finder's steps, but has itself been run only on a few random rows, where it passes.
