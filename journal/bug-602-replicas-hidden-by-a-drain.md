# A rolling restart during a drain left no replica searchable

**Found.** An independent test of replication drained three servers and restarted them in turn. All 45 searches afterwards were partial, with every server up.

**Cause.** A draining server that is down leaves the placement at once, before its successor has a copy. Searches, and the gateways' count of a majority, went by the placement.

**Fix.** Heartbeats already say who holds a lease. A replica that the placement has given up now counts for searches, lookups, backups, `status` and that majority, until its successor serves.

**Cost.** Each refresh reads every peer's list of leases.

**Test.** `serving::replicas_are_searched_and_written_through_a_rolling_restart_during_a_drain`.
