# Bug 2201: some searches of real text scan the whole collection (open)

**Found by** an independent test at the limits. Among 3M text embeddings on an idle cluster, 0.1% of searches for texts, 0.4% for phrases and 0.75% for single words were partial. At 1M none was. Made-up texts did not show it.

**Likely cause,** from reading the code. The fallback's length is a share of all cells' weight, with no bound (`search/src/walk/tail.rs`). The dearest searches scan every row, on one thread at a time, which took 20 ms at 1M and 50 ms at 3M.

**No fix has been tried.** Walk further before scanning, and split a long scan among workers.

**Test,** expected to fail: `test_searches_for_single_words_among_millions_of_texts_are_full`. CI skips it, since it needs such embeddings and an idle host. It follows the finder's steps, but has itself been run only on a few random rows, where it passes.
