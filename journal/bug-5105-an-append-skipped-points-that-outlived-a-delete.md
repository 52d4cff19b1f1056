# Bug 5105: an append skipped the rows of points that had outlived a delete

**Found by** an independent test of [the fix of bug 4201](bug-4201-an-upgrade-deletes-a-point-that-was-appended.md). An export with such points was appended to a copy that had no versions. All 20 rows were called stale, and the import exited 0.

**Cause.** Their stamps have a delete that is newer than the vector, and `Draft::restore` made that delete. It served both for rows and for a grave's remains, but an export has only points that exist.

**Fix.** The two are now separate. Such a row counts as an upsert with its delete's version, and then its newer changes. So older writes stay stale, and that delete still takes the point if it is sent again.

**Test.** `the_copy_of_a_point_that_outlived_its_delete_is_no_delete`.
