# 713: a drain stopped a cluster whose certificates shared a private key

**Found by** an independent test of the fix of [707](bug-707-trusted-too-long.md), which caused it. No release had it.

**How it showed.** Four hosts had a certificate each, all issued on one key. Five seconds after one was drained, the others refused each other, also after restarts.

**Cause.** Revocation is by public key, but for a member on another host `may_share` asked only whether the certificate named that host.

**Fix.** Keys are compared on every host, and a member that has not recorded its certificate may have any key. The members are read after the five seconds, not before,
and again whenever they change, so a key that was spared is revoked once nobody can have it. No server revokes the key that it runs with.

**Cost.** While a member that has not recorded its certificate is down, nothing is revoked, and a server that restarts does not renew earlier revocations. `revoked.pem` still holds.

**Tests.** `a_key_is_spared_on_whichever_host_a_member_uses_it` and `a_key_is_spared_while_a_member_has_not_recorded_its_own` failed before the fix.
`no_server_revokes_the_key_that_it_runs_with` fails without that rule.
The finder's case now keeps serving, also after restarts, and also when only two of the four hosts share a key.
