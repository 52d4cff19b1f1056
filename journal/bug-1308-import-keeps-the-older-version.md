# Bug 1308: `--skip-bad-rows` kept an id's last row, and not its newest

**Found by** an independent test of the operator's tools.

**How it showed.** A feed's dump had two rows of each id, the newer first. All 100 points ended at the older version.

**Cause.** Screening ordered an id's rows by their place alone.

**Fix.** A later row replaces the one that is kept, unless both have versions and its own is older. A row with no version always does, as such a write would.

**Cost.** 16 more bytes of memory for each row whose id is repeated.

**Test.** `test_of_an_ids_rows_the_newest_is_kept`, which fails without the fix.
