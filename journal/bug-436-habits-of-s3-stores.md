# 436: a truncated listing was taken for a whole one

**Problem.** `object_store` reads a page's continuation token, and not its `IsTruncated`. A store that leaves the token out had 1,000 of 1,200 files imported, with exit
status 0. Backups and prunes list the same way.

**Fix.** One HTTP layer under the library reads each page of every listing first (`backup/src/bucket.rs`). It fails such a page. Going on by `start-after` was not chosen: a store
that ignores version 2's tokens may ignore that too. The same layer asks again for a page that breaks off, which replaces the loop of [432](bug-432-listing-cut-short.md) at four callers,
and no longer repeats the pages before it.

**Two more habits.** Object Lock refuses a put with no checksum, so puts have SHA-256. `Content-MD5` would suit more stores, but the library cannot add it before it signs.
Stores that refuse the checksum are served by the variable that AWS's own tools read. Some stores refuse `DeleteObjects`, which was only ever sent with one key, so deletes are plain `DELETE`s.

**Tests.** Three in `tests/test_s3.py` fail on 5b5237a6. All use a proxy with the habit. No real store that has one was tried.
