# L9: one flipped bit between import builders

**How it showed.** A proxy flipped one bit of a directory entry on its way between two builders. The import and `trellis check` both
passed. Deleting that id then removed another id's vector, and deleting the other id crashed the replicas at every start.

**Cause.** An import's messages go over gRPC, and not over the links between control threads, so only TCP's checksum covered them.
And `check` compared the number of ids in the directory with the number of live vertices, which a wrong address leaves equal.

**Fix.**
- Every `BuildMessage`, request or reply, has a checksum. Once the cluster is at format 4, one that lacks it is refused too. The
  batches of rows that an importer sends have one as well. A mismatch ends the import, which then leaves nothing behind.
- `check` compares the directory with the records. Each directory already keeps the exclusive or of its entries' hashes. Each
  leader now computes the same over the id, address and version of its live records, and over all partitions the two must cancel.
  If they do not, `unlisted` is at least 1. So damage that an earlier import suffered is found as well.

[L2](bug-L2-revival-that-missed-writes.md) has the last step: a command that does not fit its state halts one replica, and no longer the process.

**Tests.** `a_message_of_an_import_that_was_damaged_on_its_way_is_refused` and
`a_check_finds_ids_that_the_directory_has_at_each_others_addresses`. Every run of the simulator ends with the stricter check.

**Cost.** Two optional protobuf fields, and a field of the check's census in format 4. An import hashes its data twice more for
each hop. `check` now reads each leader's records from disk, about 410 bytes for each vector of 96 floats, where it read only RAM.
Neither was timed by itself.

Measured for [all the fixes together](runs-to-d7f54cc.md#the-cost-of-the-fixes), not for this one alone: an import of 10M vectors takes 159 s where it took 162, and
`check` of them 16 s where it took 3.6. We put that down to this fix, since `check` now reads every record.
