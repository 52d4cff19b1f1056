# Bug 905: revoking a certificate takes a restart (open)

**Cause.** Servers read `revoked.pem` only as they start.

**No fix has been tried.**

**Test,** expected to fail: `test_a_certificate_is_revoked_without_a_restart`.
