# 703: deleted points were not erased in time

**Found by** independent tests of storage and of consensus, and a review of the documented limits, all on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A server that restarted every 8 s kept deleted payloads for over twice `--erase-within-s` | Each timer began again at each start | One timer for the server, whose age is saved in the file `erasure` (`node/src/member/eraser.rs`). The age goes back only when a whole pass has ended. |
| After one restart and no further write, they stayed for good | The checkpoint that the start found was not dropped for an erasing one of the same index | Checkpoints are dropped by their manifests |
| After `unlink` had failed for a while, they stayed for good | Blobs were collected once after each checkpoint | Ten times in each period, the directory is listed, and every blob that no checkpoint names is removed |
| With one of three servers down, imported vectors stayed | An import's blobs were kept for any initial member that was not serving | That ends with the replica's first erasure. A member that really is late votes without files, and is repaired. |

The age counts running time, since a node reads no wall clock. It is saved a step ahead, so that even the shortest boots add up.

**Cost.** One small file, written every 48 minutes by default. Older builds ignore it, so it needs no format. A server's replicas are now due together, and still checkpoint one at a time.

**Left.** A replica that has moved away keeps its files while one of its partition's voters is down, and one that was set aside until its writes are known to be held. They may be the last copy.

**Tests.** `restarts_do_not_put_erasure_off`, `the_checkpoint_that_a_start_found_is_replaced_by_one_of_the_same_index`, `a_blob_whose_removal_has_failed_is_found_and_removed`,
and on real processes `test_imported_vectors_are_erased_while_a_server_is_down`.
