# S4: certificates that were trusted too far, or expired unannounced

**How it showed.** A certificate for `*.trellis.internal` from the cluster's authority was taken for a server's, and needed no key. A drained
server's certificate stayed good. Nothing warned before certificates expired and stopped every link.

**Cause.** The peer's name was checked as a host name is, which allows wildcards.

**Fix.**
- A server's certificate must list `peer.trellis.internal` itself, whichever end dialled (`security/src/peers.rs`). A server does not start
  with one that does not.
- A certificate whose key is that of one in `revoked.pem` is not a server's. Draining does not revoke by itself: servers may share a
  certificate, as a local cluster's do, and a drained machine may be meant to join again. The guide makes it the last step of a drain.
- From 30 days before a server's certificate or an issuer's expires, the server logs a warning each hour, and every server's status shows it.
  `trellis_certificate_expiry_timestamp_seconds` always has the time.

**Tests.** `neither_a_wildcard_nor_a_revoked_certificate_is_a_servers`, `a_server_dials_no_peer_whose_certificate_is_revoked`,
`a_certificate_that_will_soon_expire_is_told_of_in_the_log_the_status_and_the_metrics` and `a_certificate_lasts_no_longer_than_its_authority`.

## Cost
A cluster whose servers use a wildcard must get new certificates before it upgrades. `Usage` has one more optional field. Revoking takes a
rolling restart.
