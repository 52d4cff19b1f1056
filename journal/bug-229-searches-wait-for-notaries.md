# 229: beside a dead server, searches waited for slow disks

**Found by** the simulator, once its check of liveness covered searches in slow runs again.

**How it showed.** One of four servers is dead, and syncs take up to 16 ms, or 160 ms one time in fifty. Amid overwrites, 20 of 3,373 searches were partial. With all up, none was.

**Cause.** A search that finds an overwrite's new vector, and the old one gone, waits until that removal has settled (`search/src/provisional.rs`). We first blamed the notaries, but they have
answered before the removal is committed, while the old vector can still be read. What came after was one more sync, of the commit index.

**Fix** (`consensus/src/group/settle.rs`). Searches may rely on an entry once a majority has reported it and has had its logs notarised that far. That is all that leases need: such a voter either comes back with the entry, and
then grants nothing to a replica that lacks it, or is found to be old. The commit index matters only after a fork, where it keeps an acknowledged write from being replaced. Acknowledgements still wait for it.
No format changes. None of 3,297 searches is now partial.

**Rejected.** Keeping the old vector readable until its removal has settled: a replica that has not heard of the settling cannot tell that it has not happened.
Applying an entry only once its commit index is synced would make every apply wait for a disk.

**Cost.** After a fork, which takes a false `--without-witness` or two bad disks, an overwrite that a search has shown but that was never acknowledged can be replaced without the fork being reported, if its other
holder lost power within that sync. That was already so for an insert or a delete.

**Test.** `searches_amid_overwrites_are_full_on_slow_disks_beside_a_dead_server` was an expected failure. Random runs no longer give searches more time while a server is down.
