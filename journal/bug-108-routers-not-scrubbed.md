# 108: routers were never scrubbed

**Found by** an independent test of storage.

**How it showed.** One bit of a collection's router was flipped on each server in turn. Nothing noticed, and after a restart of all servers the collection could not load.

**Cause.** The scrub listed only replicas' blobs, and a router was read only when loaded. Likewise the enrolment was read only at a start, and written only when the metadata changed.

**Fix.** The scrub reads the routers that the metadata names, within the same budget, and rewrites a damaged one from memory. The enrolment is written anew every third of `--erase-within-s`, which is eight hours by default.

**The log** was suspected too. It is already replaced as often, without being read, which is sooner than the scrub comes round on a large disk. Reading it as well was rejected: it takes a file's 16 MiB of
memory outside the budget, and races with the reuse of files. The second test shows that damage to it does not last.

**Cost.** Two small synced writes every eight hours. A router that cannot be rewritten is tried again in the next pass.

**Tests.** `a_router_that_is_damaged_on_every_server_is_rewritten` and `logs_and_enrolments_that_were_damaged_on_every_server_are_sound_at_a_later_restart`.
