# Bug 429: a backup does not outlive its coordinator's loss of the store (open)

**Found by** reading, while fixing 424.

**Cause.** Other servers' work can go elsewhere, but only the called server writes the manifest. If S3 falls silent to it half way, the backup fails. If its directory hangs, the backup waits.

**Not fixed,** and it has no test yet.
