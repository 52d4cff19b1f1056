# 229: beside a dead server, searches wait for slow disks (open)

**Found by** the simulator, once its check of liveness covered searches in slow runs again.

**How it showed.** One of four servers is dead, and syncs take up to 16 ms, or 160 ms one time in fifty. Amid overwrites, 13 of 3,415 searches were partial. With all up, none of 5,728 was.

**Cause.** A search that finds an overwrite's new vector, and the old one gone, waits until that removal has settled (`search/src/provisional.rs`). With all voters up, that takes a message.
With one down it takes notaries, and so syncs (`consensus/src/group/settle.rs`).

**No fix was tried.** To show the new vector sooner would let a rollback undo what a reply has shown. A replica would have to keep the old vector readable until its removal has settled.

**Test.** `known_issue_229_searches_amid_overwrites_are_full_on_slow_disks_beside_a_dead_server`. Random runs with such disks give a search 30 disk delays while a server is down, and it must be full.
