//! The cluster's timing. The periods and time-outs that depend on each other are all derived here,
//! from the tick, the lease and the clocks' drift. The relations between them that safety and the
//! guarantees depend on are asserted at the end, so a change that breaks one does not compile.
//!
//! Consensus counts every time-out but the lease in ticks that the server really ran. A server that
//! was stalled therefore reads its waiting packets before it concludes that anyone is dead.

use std::time::Duration;

/// The heartbeat period between servers that share a Raft group.
pub const TICK: Duration = Duration::from_millis(100);
/// How long a read lease lasts. A dead replica stalls its groups' writes for about this long.
const LEASE_TICKS: u32 = 10;
/// One server's clock may run this much faster than another's.
const DRIFT_PERCENT: u64 = 10;
/// How long a fault may disturb service, by docs/guarantees.md.
const GRACE: Duration = Duration::from_secs(2);

pub const fn ticks(count: u32) -> Duration {
    TICK.saturating_mul(count)
}

/// How long to wait by this server's clock, for `span` to have passed by any other's.
pub const fn despite_drift(span: Duration) -> Duration {
    Duration::from_nanos(span.as_nanos() as u64 * (100 + DRIFT_PERCENT) / 100)
}

/// How long has surely passed by any other server's clock, while `span` has by this one's.
pub const fn net_of_drift(span: Duration) -> Duration {
    Duration::from_nanos(span.as_nanos() as u64 / (100 + DRIFT_PERCENT) * 100)
}

pub const TICKS_PER_SECOND: u64 = (1000 / TICK.as_millis()) as u64;
/// The shortest heartbeat period between servers that share no group.
pub const DISTANT_HEARTBEAT_TICKS: u32 = LEASE_TICKS / 2;

/// How long a grant lasts for its holder, from the moment that it asked.
pub const LEASE: Duration = ticks(LEASE_TICKS);
/// How long the grantor honours a grant, from the moment that it was asked.
pub const GRANT: Duration = despite_drift(LEASE);
/// A demoted member stays on as a learner for this long, until its grants have lapsed. Writes wait
/// for it until then, and would stall if it stopped receiving entries.
pub const LINGER_TICKS: u32 = (GRANT.as_millis() / TICK.as_millis()) as u32 + 3;

/// A server that has been silent for this long is taken for dead, by its followers, by its peers
/// and by a restarted server that does not need it as a witness. No lease lapses during a shorter
/// stall.
pub const SILENCE_TICKS: u32 = LEASE_TICKS - 2;
/// A leader steps down when it has not heard from a majority for longer than this.
pub const QUORUM_SILENCE_TICKS: u32 = SILENCE_TICKS - 1;
/// A replica that has lagged, or been slow, for this long gets no more grants. So a slow replica
/// holds up writes little longer than a dead one.
pub const LAG_TICKS: u32 = SILENCE_TICKS / 2;
/// For how long a server may use a partition's list of long vectors, from when it asked for it, and for
/// how long the leader honours that. It is shorter than a read lease because a new leader waits for both.
pub const SUMMARY_LEASE: Duration = ticks(6);
pub const SUMMARY_GRANT: Duration = despite_drift(SUMMARY_LEASE);
/// Such a lease is renewed at the first tick after this long.
pub const RENEW_SUMMARY_AFTER: Duration = SUMMARY_LEASE.checked_div(4).unwrap();
/// An idle log is synced at the first tick at which a read or a small write has waited this long.
/// If the disk has stalled, that sync makes the server slow.
pub const PROBE_DISK_AFTER: Duration = TICK.checked_div(2).unwrap();
/// Voters stand for election one after another, this far apart, so that votes seldom split.
pub const STAGGER_TICKS: u32 = 2;
/// If a group's servers are up but have elected no leader in this long, they are taken to lack a
/// majority. One of them may have lost its disk, and with it its vote.
pub const LONGEST_ELECTION: Duration = ticks(2 * LEASE_TICKS);

/// How long a server waits for a lookup in the metadata, which may have to elect a leader twice.
pub const LOOKUP_TIMEOUT: Duration = LONGEST_ELECTION.saturating_mul(2);
/// How long a server waits for a get, or for a small batch of writes.
pub const REQUEST_TIMEOUT: Duration = LOOKUP_TIMEOUT.saturating_add(LEASE);
/// How long a server tries to make a change to the metadata.
pub const CHANGE_TIMEOUT: Duration = LONGEST_ELECTION.saturating_mul(4);
/// How long a client waits for a read (`READ_TIMEOUT`), and for any other call except a write or a
/// check (`CALL_TIMEOUT`).
pub const READ_TIMEOUT: Duration = LOOKUP_TIMEOUT.saturating_mul(2);
pub const CALL_TIMEOUT: Duration = CHANGE_TIMEOUT.saturating_mul(5);

/// How often a client asks for routes.
pub const ROUTES_PERIOD: Duration = ticks(DISTANT_HEARTBEAT_TICKS);
/// A client ejects a server that takes this long to give it routes.
pub const ROUTES_TIMEOUT: Duration = ROUTES_PERIOD.saturating_mul(2);

const _: () = {
    const fn is_shorter(first: Duration, second: Duration) -> bool {
        first.as_nanos() < second.as_nanos()
    }
    // Safety: a write waits for a grant until its holder has certainly stopped answering by it.
    assert!(!is_shorter(GRANT, despite_drift(LEASE)) && is_shorter(GRANT, ticks(LINGER_TICKS)));
    // A leader that is cut off steps down before its followers give up on it. They do so while
    // their leases still run, and all three voters can have their turn.
    assert!(QUORUM_SILENCE_TICKS < SILENCE_TICKS && SILENCE_TICKS < LEASE_TICKS);
    assert!(is_shorter(ticks(SILENCE_TICKS + 3 * STAGGER_TICKS), LONGEST_ELECTION));
    // Writes resume within the grace period, whether a server is dead or slow.
    assert!(is_shorter(ticks(LAG_TICKS).saturating_add(GRANT), GRACE));
    // That is so even for a long vector, which waits for the summaries that a dead leader leased out.
    assert!(is_shorter(ticks(2).saturating_add(GRANT).saturating_add(SUMMARY_GRANT), GRACE));
    // They also do so after a job meets a stalled disk while the log is idle. The probe waits for a
    // tick, and so do the heartbeat that reports it and the peers' verdict.
    let found_slow = PROBE_DISK_AFTER.saturating_add(ticks(3 + LAG_TICKS));
    assert!(is_shorter(found_slow.saturating_add(GRANT), GRACE));
    assert!(!is_shorter(GRACE, LONGEST_ELECTION));
    // A server times out before its client does, so that the client gets the server's error.
    assert!(is_shorter(REQUEST_TIMEOUT, READ_TIMEOUT) && is_shorter(CHANGE_TIMEOUT, CALL_TIMEOUT));
};
