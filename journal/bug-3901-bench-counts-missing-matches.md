# Bug 3901: `bench run` counted hits that do not exist as missed

**Found** while `scripts/known-issue-load` was tried on 20,000 rows. With `--filter 0.1% --k 100`, which about 20 points match, recall was 0.20. With `--filter 1%` it was 1.00.

**Cause.** `bench/src/answers/score.rs` divided by `k`, even if fewer points match. The recorded runs have 10M rows, where every filter has over 100.

**Fix.** It divides by the number of true neighbours. A search that nothing matches scores 1.

**Test,** which was an expected failure: `test_bench_scores_a_reply_that_has_every_match_in_full`.
