# Bugs 2102 and 2104: plans count on a server that can take nothing (open)

**Found by** an independent test of growth and read replicas. One full disk among eight kept a new collection on three servers, whose memory then refused upserts (2102). One hung disk stopped the drain of another server (2104). Neither happened if that server was dead.

**Likely cause,** from reading the code. `can_store_router` needs room on every live server (`node/src/member/growth/draft.rs`). And `sharers` (`cluster/src/balance.rs`) counts the hung server, which is the emptiest once its replicas
have been rebuilt elsewhere. So the target sends replicas there, and `can_receive` refuses them.

**No fix has been tried.** Leave out any server that cannot receive, and let it fetch the router later.

**Tests,** expected to fail: `test_a_new_collection_spreads_beside_a_bad_disk` and `test_a_bad_disk_holds_up_no_other_servers_drain`.
