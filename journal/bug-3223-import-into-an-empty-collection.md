# Bug 3223: an import into an empty collection undoes writes (open)

**Found by** an independent test of restores. An application created its collection as it started, and an export was imported into that, without `--append`. The import undid all of 100 upserts and deletes that were saved meanwhile, and exited 0. fcdde5a4 does the same.

**Cause.** `trellis/src/existing.rs` checks once that the collection is empty. The rows are then written in public, and not staged as a new collection's are.

**No fix has been tried.** An export could be refused there unless `--append` is given, but several senders of named vectors need that path.

**Test,** expected to fail: `test_an_import_into_an_empty_collection_undoes_no_write`.
