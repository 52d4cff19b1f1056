# Bug 432: a listing of S3 that broke off was not made again

**Found by** following a lead about backups, with a proxy that cuts every other listing half way. The import exited 1. Backups list in the same way.

**Cause.** The library repeats a request that gets no reply, but reads a listing's body outside that loop.

**Fix.** Every listing, of imports and of backups, is repeated up to five times, unless the library has already given up on it.

**Cost.** A listing of many pages begins again at the first. A store that always sends nonsense fails 3 s later.

**Test.** `test_a_listing_that_breaks_off_is_made_again`, which fails without the fix.
