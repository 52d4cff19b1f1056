# The leads on replication and membership

An independent test left eight suspicions, all from reading. Six were reproduced by a test that was seen to fail, and are fixed.

| Lead | Outcome | Test |
|---|---|---|
| A volume that came back empty, and then as itself, was remembered as the empty one. | Fixed. The incarnation that last took part is the newest. | `a_volume_that_came_back_empty_and_then_as_itself_is_remembered_as_itself` |
| A revived sole voter could be rolled back and answer alone. | Ruled out by reading. The fix of [101](bug-101-sole-voter-rollback.md) goes by the votes, however they came about. | |
| An unreadable log was given up if the groups of its *placement* had leaders. | Fixed. Passing read errors on two draining voters cost their partition its majority. Every partition with files on the server now counts. | `read_errors_are_waited_out_by_voters_that_the_placement_has_given_up` |
| A voter that was emptied during its drain was ready at once, though its partition had two replicas. | Fixed. A draining server is not ready at first while a partition that it lacks waits for a copy. | `a_voter_that_is_emptied_during_its_drain_is_not_ready_while_its_replica_is_missed` |
| Losing two empty receivers refused writes. | Already fixed with [602](README.md#bugs). | `replicas_are_searched_and_written_through_a_rolling_restart_during_a_drain` |
| A new disk's first committee took long-dead servers, so it might get none, and then notarised nothing. | Fixed. It leaves out those that have been down for 10 s. | `a_server_that_is_emptied_after_most_have_died_one_by_one_gets_notaries` |
| Batons went only to the metadata's address of a server, which cannot change without a majority. | Fixed. They and scans of matches go where the server was last heard. Backups and clients' routes still go by the metadata. | `test_searches_reach_servers_that_move_while_the_metadata_has_no_majority` |
| A drained server with a damaged log joined again. | Fixed. A server whose log was set aside does not count as new. | `a_drained_server_with_a_damaged_log_does_not_join_again` |

The third lead also said that a sole voter sets a *damaged* log aside while its partition grows, where a lone server refuses to start. By reading that is so, but it loses nothing more: the partition is down either way,
and the log and the blobs stay until every group has a leader. To refuse would also keep the server from its other partitions.
