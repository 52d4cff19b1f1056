# Bug 348: an export of long ids failed on a slow link

**Found by** an independent test of the fix of 344. At 1 Mbit/s, an export of 8,000 points with ids of 200 bytes failed after 73 s. 54b9b63d fails too.

**Cause.** Only an export's gets shrank. A page of ids had up to 7,000 strings, or 3.6 MB, and was asked for again and again with 8 s.

**Fix.** A server ends a page once it has 256 KiB of text. That export now takes 63 s.

**Cost.** Ids of over 37 bytes may take more pages. The time for that on a fast link was not measured.

**What is left.** By reading, a page of integers grows with the number of partitions, so that of a very large collection may still be too much for such a link. That was not tried.

**Test.** `test_a_page_of_long_ids_is_small_enough_for_a_slow_link`, which fails without the fix.
