# 710: during an upgrade, replicas that were set aside were never erased

**Found by** an independent test of rolling upgrades. The rule that keeps a discarded replica caused it.

**How it showed.** With the format held, a server returned after its replicas had been rebuilt elsewhere. Its `kept-*` files still had deleted payloads 100 s later, with `--erase-within-s 30`, and `status` was silent.

**Cause.** Older servers do not know the question whether a group holds a replica's writes. So below format 8 a server asked only itself, and a replica that lives elsewhere never answered.

**Fix.** It asks the leader, or else any voter, whose heartbeat shows that it reads format 8.

**What is left.** While all of a group's servers are old, nobody can say that the files are spare, so they stay. A server that is rolled back just then keeps them, and the guide says to look.

**Cost.** None.

**Test.** `a_replica_that_was_rebuilt_elsewhere_is_not_kept_though_an_upgrade_is_not_finalized`.
