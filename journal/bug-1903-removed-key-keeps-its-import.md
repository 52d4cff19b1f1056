# Bug 1903: a removed key's import went on

**Found by** an independent test of keys.

**How it showed.** 20 s after its key was removed, a waiting sender still held the name. Another import published its collection 7 s after.

**Cause.** The key was checked only when the stream began. A backup did the same.

**Fix.** Both end within a quarter of a second of the server's noticing the change (`revocation` in `server/src/gateway/access.rs`). An import checks every sender's key once more before it publishes.

**Cost.** Changing a key's right or collections also ends its running imports and backups.

**Test.** `test_an_import_ends_when_its_key_is_removed`, which fails without the fix. No test removes the key of a running backup.
