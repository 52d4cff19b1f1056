# Two processes kept one id after they swapped addresses

**Found.** An independent test of operations swapped the addresses of two servers of four, and emptied one. Both then had one id, and half the partitions had no leader.

**Cause.** The fix of [604](bug-604-ids-after-new-addresses.md) repeats a moved server's claim to its id. It asked `Groups::has_restarted` each time, which is true only until
the server is admitted. If the empty server joined just as the moved one stopped listening, the claims ended before it could give way. Host names delay a join by just those 2 s.

**Fix.** That is asked once, at the start, so the claim is repeated until the move is recorded. The other callers already asked at the start.

**Cost.** None beyond that of 604.

**Test.** `serving::two_servers_that_swap_addresses_get_an_id_each_whenever_the_emptied_one_joins`. Of delays from 0 to 16 s in steps of 0.1 s, only 2.0 s failed before the fix, and none
after. The test keeps those near 2 s.
