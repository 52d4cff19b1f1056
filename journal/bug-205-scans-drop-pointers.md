# A filtered search lost an id that was being overwritten

**Found.** An independent check of clients' records: full filtered replies lacked the id in 194 of 569 searches during its overwrite, and 24 of 24 just after.

**Cause.** A scan of matches dropped every forwarding pointer whose vertex was in place, presuming that it would reach that cell. But it stops at its horizon.

**Fix.** A pointer is dropped only if its cell has been scanned, or is sure to be. A pointer does not say whether its vector matches, so under a narrow filter they
may fill the list. A scan whose list is half full therefore gives up its horizon, and finds the vertices itself. Any other filtered search that
overflows the list starts over as a scan, or as an exact search if the columns cannot judge the filter. It used to walk again, and overflow again.

**What failed.** Following pointers until the list was half full, and dropping the rest, only moved the bug to heavier writing.

**Cost.** A read for each near pointer beyond the horizon, and a visit to every partition for a narrow filter under heavy overwriting. Not measured.

**Test.** `a_scan_keeps_an_id_that_has_moved_beyond_its_horizon_however_many_others_move`.
