# Bug 619: on slow disks a large batch is refused for want of a majority

**Found by** an independent test of the fix of 324. That fix's simulated test had shown it first, with 8,000 upserts, and was written with 5,000 instead.

**How it showed.** With every volume stalling for 200 ms at a time, 10,000 overwrites ended after 17 to 19 s of their 25. Up to 685 were refused as having no majority, and up to 712 were unknown. Every outcome was true.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A server was slow if its disk took twice as long as the majority's just then. Slow disks do that in turn, so leaders were deposed every few seconds. | The measure is at least ten times the majority's median wait in the last 32 ticks (`consensus/src/disk_waits.rs`). A disk that has hung for 2 s is not excused. |
| An election that took over 2 s counted as a lost majority, and ended all that waited for it. This was left at first, until another schedule showed one of 3 s. | It may take 8 s if most of the partition's disks have lately been slow. New writes are held back meanwhile, so that they can still be refused. |
| An item that ran out of time was blamed on the majority if its partition was between leaders at that moment, or had once waited for hung disks. | It is overloaded if that partition saved another write in the second half of its wait. |
| No item began in the last quarter of the deadline, which is 6.25 s of 25. | That reserve is at most 4 s. |

These are eight simulated runs of 12,000 upserts, which is more than fit in the deadline:

| | Changes of leader in 18 s | Runs that blamed a majority | Runs with unknown items |
|---|---|---|---|
| Before | 6 to 12 | 8 | 4 |
| With three times the median | 2 to 10 | 4 | 3 |
| With ten times, and the smaller entries tried for [612](bug-612-stalls-and-slow-recovery.md) | 0 to 3 | 0 | 0 |

**Tests.** `what_a_large_write_has_no_time_for_is_not_blamed_on_a_majority` has the first four of those runs. `a_larger_write_to_slow_disks_is_not_refused_before_its_deadline` was the expected failure.
Its 8,000 upserts are about as many as fit: in 3 of 12 other seeds, up to 414 were not saved after 21 s or more, the first of them for overload.
The case was not run again on real servers.

**Cost.** Where most disks usually take over some tens of milliseconds, writes wait for longer before a hung disk is done without, by up to 1.7 s. A slow link is found less readily there too, and a partition that can elect nobody refuses writes later.

**What is left.** Leaders can still be deposed in the first two seconds of slowness. A candidate's time-out does not grow with its disk's waits, so an election can take several terms.

## A wider window on slow disks

The test of 8,000 upserts failed again at 76d1d379, with 215 refused for overload after 21.5 s. We did not find the commit that changed its schedule: it had never had a margin.
A gateway lets a leader hold 128 of its writes, so on slow disks the window sets the rate, and not the CPU. It is now 256 while most of a partition's disks are slow. Sound disks keep 128, so their bursts are no larger.

Seed 1 then saves all 8,000 in 8.3 s. Of seeds 1 to 12, eleven save all in 7 to 17 s, and seed 9 still has 151 refused after 22.8 s.
Since 12,000 upserts now fit, `what_a_large_write_has_no_time_for_is_not_blamed_on_a_majority` sends 30,000, and asserts that some did not.
