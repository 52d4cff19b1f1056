# 709: a change of authority cut off running clients

**Found by** an independent test. Once the last server had a certificate of the new authority, every call failed.

**Cause.** Both clients read their file of authorities only when they were made.

**Fix.** The Rust client reads it for each handshake, and the Python client twice a second. If the file is missing or damaged by then, its last contents stand.
Python also read the file for `http` URLs, so a stale `TRELLIS_CA` stopped `LocalClient`. It no longer does.

**Tests.** `a_running_client_follows_a_change_of_authority`, in both languages. They were written after the fix, and both fail when the file is not read again.
