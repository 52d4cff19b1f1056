# 707: a drained server stayed trusted, and `LocalClient` was open to every local user

**Found by** a review of the documented limits.

**A drained server.** Trust came from the authority alone, and the metadata did not know who had which certificate. In format 8 each server records its own, and
`Remove` keeps it. Every server then refuses that public key, as a caller and as a callee, and ends its open connections (`server/src/revocation.rs`). That waits five
seconds, since the drained server has yet to hear that it may exit.

Equal keys alone would not show that a certificate is shared: half way through a renewal, only the drained server may have the new one, and the others would then be
locked out. So a certificate that names another server's host counts as shared too.

*Left:* shared certificates, as in the Helm chart; those of servers drained before format 8; and a server's earlier ones. A server that was drained while it was down cannot be told so.

**`LocalClient`** now starts its servers with `--tls`, which makes a private key and certificates in their directory. A key alone would not do: without TLS, anyone may speak as a server.
A directory from before is secured at its next start, and each start renews the certificate. *Cost:* other programs need the key and `ca.pem`.

**Tests.** `a_drained_servers_certificate_is_revoked_unless_others_have_it` was written after the fix. `test_a_local_clients_cluster_is_closed_to_other_programs` was the expected failure.
