# Bug 1805: one key's sparse searches starved another's

**Found by** an independent test of the limits.

**How it showed.** One key kept 16 sparse searches going. Another key's searches of a collection of 200 points then failed 126 times in 141.

**Cause.** The scans' threads had one queue, and each turn could take 20 ms. A search needs several turns, and waited behind all 16 for each.

**Fix.** Each API key has a queue, and the queues take turns (`server/src/reads/scan_threads.rs`). While another key waits, a turn ends after half a millisecond, at the next slab or group of slabs.
A scan's first message carries the key's tag, so this holds on the servers that it is passed to. An older server ignores the tag, and its own scans count as one key's.

**Test.** `a_scan_waits_for_one_turn_of_another_key_and_not_for_all_of_its_scans`.

**Cost.** While keys compete, their scans change threads more often.
