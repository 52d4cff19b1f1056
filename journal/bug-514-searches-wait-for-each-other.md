# Bug 514: searches with payloads waited for each other

**Found by** an independent test of the fixes. Of 16 searches at once, with `k` = 1,000 and payloads of 8 KB, none succeeded on an idle server of 1 GiB. Each ended at its deadline.

**Cause.** A search reads its payloads 120 at a time, and waited for the memory of the next read while it kept that of the earlier ones. Once such parts filled the pool, none could grow.
That came with paying for reads beforehand (504). The waits of a batch's searches, and of a gathered reply, had the same shape.

**Fix.** A request that must wait first trades its part of the pool for a claim on what the process has to spare (`Charge::leave_pool`), and then waits for all that it needs at once.
With nothing to spare it is refused without waiting.

**What is left.** There is still no queue, so smaller requests can overtake a large one until its deadline.

**Test.** `searches_that_each_have_some_of_their_payloads_do_not_wait_for_each_other`, which fails without the fix. In the finder's case all 16 then succeeded, in 3.6 s (one run).

**A wrong guess.** The fix was once undone because `the_largest_requests_are_refused_by_a_server_that_has_no_room_for_them` failed with it. That test then failed without it too.
It gave a server with fixed data a fixed 128 MiB, and expected room for a get of 6.3 MiB. What is left depends on how many of the program's own pages are resident.
With those data, release builds of 54b9b63d and de72e65f both had 83 MiB of their own, but 30 and 33 MiB of program. So the refusal was right.
The test now measures its server and gives it 20 MiB more, which is 132 MiB today. Its requests are the same, and the peak must stay within that budget.
