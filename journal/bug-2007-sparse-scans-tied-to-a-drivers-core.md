# Bug 2007: sparse scans could be tied to a driver's core

**Found by** an independent review. With `--cores`, if the first sparse search came under load, its threads could use only the driver's core from then on.

**Cause.** A thread inherits its parent's cores. Each background thread had to remember to undo that, and this pool did not.

**Fix.** Taking the background priority does it, for all of them.

**Test.** `busy_threads_keep_off_the_seat_of_a_driver_which_takes_it_under_load`.
