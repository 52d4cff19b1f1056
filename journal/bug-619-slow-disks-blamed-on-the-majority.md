# Bug 619: on slow disks a large batch is refused for want of a majority (open)

**Found by** an independent test of the fix of 324. That fix's simulated test had shown it first, with 8,000 upserts, and was written with 5,000 instead.

**How it showed.** With every volume stalling for 200 ms at a time, 10,000 overwrites ended after 17 to 19 s of their 25. Up to 685 were refused as having no majority, and up to 712 were unknown. Every outcome was true.

**Likely cause,** by reading. Items that are not taken by three quarters of the deadline are refused, and blamed on the majority if leaders are changing. They change often when all disks are slow.

**Not fixed.** The test with 8,000 is back as an expected failure, `known_issue_619_a_larger_write_to_slow_disks_is_not_refused_before_its_deadline`. Its first refusal is now for overload, so it does not check the reason.
