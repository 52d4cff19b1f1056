# 111: a revival chose a survivor with no files

**Found by** an independent test of the operator's procedures, on real processes.

**How it showed.** A server died during an import, and one of its partitions later lost the other two disks. After the guide's steps three servers stayed unready,
and even `export --allow-partial` failed.

**Cause.** A replica with a log and no readable checkpoint still votes. It revived its group and led it, so the partition was never given up, and nobody could repair it.

**Fix.** Under `--revive`, the leader of a revived group is set aside if it cannot be loaded, fetching its files has failed, and for five seconds no peer has had a state or been
loading one (`node/src/member/replicas/repair.rs`). Its files are kept. The next best survivor then goes on, or the partition is given up. The flag does not lapse while
a leader is unloaded. Passing such a replica over before the revival was rejected: its log and a peer's checkpoint may together hold writes that no other survivor has.

**Cost.** A sole survivor with one unreadable block in what it must load is given up whole, where its collection used to hang.

**Tests.** `a_partition_whose_last_replica_has_no_files_is_given_up`, and on real processes `test_a_partition_whose_survivor_has_no_files_is_given_up`.
