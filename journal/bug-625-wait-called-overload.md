# 625: a wait for notaries was called overload

**Found by** the simulator, once it [no longer excused that](restored-simulator-checks.md).

**How it showed.** With half of the servers dead, a write was refused as `Overloaded` by an idle partition. That advises less load, where servers must be started.

**Cause.** It was behind a write of its id that waited for notaries. Any write that ran out of time with no known obstacle was taken for overload.

**Fix.** If a partition that it waited for has a replica down, and some server lacks notaries, the refusal is `NoMajority` and names that partition. Only the reason changes.

**What is left.** While any server lacks notaries, real overload of another partition with a replica down can get that reason too.

**Test.** `no_write_is_refused_as_overload_while_its_partition_waits_for_notaries`, seen to fail.
