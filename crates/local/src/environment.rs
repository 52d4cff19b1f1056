//! Which of its caller's settings a local server inherits.

use std::process::Command;

/// These only tune a server. Any other setting may be meant for a real cluster's server on this host,
/// and could make a local one join that cluster, or take that server's address, certificate or zone.
const INHERITED: [&str; 14] = [
    "TRELLIS_ALLOW_HOST",
    "TRELLIS_BACKUPS",
    "TRELLIS_ERASE_WITHIN_S",
    "TRELLIS_FINALIZE_AFTER_S",
    "TRELLIS_LOG",
    "TRELLIS_LOG_JSON",
    "TRELLIS_MAX_CONNECTIONS",
    "TRELLIS_REACH",
    "TRELLIS_READ_DEPTH",
    "TRELLIS_REASSIGN_RATE",
    "TRELLIS_REBUILD_AFTER_S",
    "TRELLIS_REBUILD_RATE",
    "TRELLIS_RESERVE_DISK",
    "TRELLIS_TRUST_OLD_LOG",
];

/// Keeps every variable of Trellis's from `server`, but those in [`INHERITED`].
pub fn isolate(server: &mut Command) {
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in names.filter(|name| name.starts_with("TRELLIS_") && !INHERITED.contains(&&**name)) {
        server.env_remove(name);
    }
}
