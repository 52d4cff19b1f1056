# 707: a drained server stayed trusted, and `LocalClient` was open to every local user

**Found by** a review of the documented limits.

**A drained server.** Trust came from the authority alone, and the metadata did not know who had which certificate. In format 8 each server records its own, and
`Remove` keeps it. Every server then refuses that public key, as a caller and as a callee, and ends its open connections (`server/src/net/revocation.rs`). That waits five
seconds, since the drained server has yet to hear that it may exit.

Equal keys alone would not show that a certificate is shared: half way through a renewal, only the drained server may have the new one, and the others would then be
locked out. So a certificate that names another server's host counts as shared too.

**Connections that a server had dialled** outlived the revocation, since only accepted sockets were watched, and only when read. Now either kind fails at its next read or write.
The cached gRPC channels are dropped at each revocation. Those of a backup or an import last until it ends.

**The Helm chart's pods shared one certificate.** No server can revoke that for one holder: it is all that a joiner needs, so the drained machine cannot be told from a new one.
With the value `certificates`, which the guide now sets, each pod has its own, and mounts no other's key.

**A joiner with a member's key is refused,** and the chart requires `certificates`. A join request may never gain a field, so the certificate follows it, where older builds do not look. The joiner is
taken at its word, since one that would lie has a server's rights already. Servers on one host may share a key, and a member that has lost its disk is always taken back, so that a cluster which shares one can still heal.
Stopping members that share a key was not chosen: an upgrade would then take such a cluster down. The test is `a_joiner_on_another_host_is_refused_until_it_has_a_key_of_its_own`.

*Left:* keys that members shared before, or were given later, or with which two joined at once; and those of servers drained before format 8. A server that was drained while it was down cannot be told so.

**A server's former certificates** stayed trusted after its drain, though its machine may still have their keys, and a renewal leaves them valid for a while. From format 10 the metadata keeps each server's last eight, and a drain revokes
those too, unless a member may share them. Revoking one at its renewal was not chosen, since a renewal could then not be undone. *Cost:* about 0.5 KB of metadata for each.
The test is `the_keys_that_a_drained_server_had_before_are_revoked_unless_a_member_has_them`.

**Floods of handshakes** were not tried again. [Their page](bug-S1-callers-with-no-key.md) shows why no order of serving can help a client at the flood's own address.

**`LocalClient`** now starts its servers with `--tls`, which makes a private key and certificates in their directory. A key alone would not do: without TLS, anyone may speak as a server.
A directory from before is secured at its next start, and each start renews the certificate. *Cost:* other programs need the key and `ca.pem`.

**Tests.** `a_drained_servers_certificate_is_revoked_unless_others_have_it` was written after the fix, and fails with the revocation taken out.
So does `a_connection_that_was_dialled_carries_nothing_once_its_peer_is_revoked` without its own. Dropping the channels has no test.
`test_a_drained_pod_has_no_key_that_is_still_trusted` runs the chart's containers as processes. `test_a_local_clients_cluster_is_closed_to_other_programs` was the expected failure.
