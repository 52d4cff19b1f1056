# 103: an old disk that no witness remembered was vouched for

**Found by** an independent test of replication and membership.

**How it showed.** Server 0's directory was copied while the cluster grew. Points were deleted, and every disk was replaced in turn. When the copy was
restored, searches returned deleted ids for about a second.

**Cause.** A witness judged an incarnation that it had never heard of to be good, and remembered only eight of each server.

**Fix.** A witness tells a restarted server if it knew that server by another disk first. If one does, and no witness dates from the disk's own time,
the disk counts as old (`Probation::is_forgotten`). Witnesses remember 64 incarnations. The message is a heartbeat's hearsay, about its addressee, which
older builds ignore, so no format changes.

`--revive` had a sibling of the mistake: it let empty servers count as the notaries that they replaced, for every partition of the server. It no longer does.

**Cost.** Survivors that are restarted with `--revive` while a further server is down may wait for it, or for `--without-witness`. The test
`a_revived_partition_is_not_searched_until_it_has_heard_from_all_the_others` relied on the empty servers' word, and now gives that flag. It asserts the same.

**Test.** `a_disk_that_no_witness_remembers_is_rebuilt`.
