# Bug 905: revoking a certificate took a restart

**Found by** a review of the documented limits.

**Cause.** Servers read `revoked.pem` only as they started.

**Fix.** A thread reads it every second, and revokes each new key as a drain does, which also ends its open connections (`server/src/net/revocation.rs`). No key is trusted again before a restart.
So a file that is half written or missing does no harm, and need not be seen twice, as the file of API keys must. An unusable one is logged once.

**Cost.** A mistake takes effect at once: listing a certificate that running servers use cuts them off until the others restart without it.

**Test.** `test_a_certificate_is_revoked_without_a_restart` was the expected failure. It now also has an open connection and an unusable file.

**Still open under this id, and not tried.** Each Kubernetes node has every pod's key, backups keep deleted points until they are pruned, and filters compare strings by 64 bits of a hash.
`test_a_deleted_point_leaves_the_backups` is the second's expected failure.
