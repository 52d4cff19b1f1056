# Bug 505: declared fields took every replica to twice `--memory`

**Found by** independent tests of storage and of stress. Changes of payload, or declaring a field afterwards, took servers of 128 MiB to 259, and again at each start.

**Cause.** Only upserts were refused for memory. Columns grew by any other way, and were built at any size.

**Fix.** All of a server's columns share a `ColumnRoom`, which is what the rest of its replicas leave, counting graphs that are yet to be loaded. Keys that do not fit leave their slot odd,
so filters read that payload and give the same answers. A replica builds its columns again once there is room.

**Rejected.** Refusing changes and declarations would not help a server that already has too much, or that restarts with less memory.

**Cost.** Filters on such a server are as slow as on an undeclared field. A build now adds each slab's holders as it goes. Neither was measured.

**Tests.** `fields_that_do_not_fit_in_memory_are_filtered_by_their_payloads` with a real server, and `keys_that_find_no_room…` in `crates/store/tests/columns.rs`.
