//! Keeps the [marker](trellis_store::Marker) up to date, and holds back a disk that it shows to be old.
//!
//! The marker has only notarised positions, so some witness knows as much, and its word has the disk rebuilt.
//! Until one answers, the server waits. It does not discard its replicas by itself, since they may be the best
//! that are left, as when an operator has restored every disk.
//!
//! A marker that is still unread may be ahead. Until it is read, only witnesses that have run without a break can let the server in.
//!
//! The marker's key comes from the disk: it is its incarnation, and the *branch* of that incarnation's history. A copy has
//! the same key at any path, until it is known to have parted from its original and draws a new branch. From then on neither
//! holds the other back.

use std::sync::Arc;

use trellis_store::{Disk, read_small_file, write_small_file};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::MemberContext;

const BRANCH_FILE: &str = "branch";

pub struct Branch {
    /// Zero for a disk that has never parted from another.
    present: u64,
    /// The one to take if it parts before the next start.
    spare: u64,
}

impl Branch {
    pub fn read(disk: &Arc<dyn Disk>, seed: u64) -> Self {
        let saved = read_small_file(disk, BRANCH_FILE).ok().flatten().unwrap_or_default();
        let present = saved.try_into().map_or(0, u64::from_le_bytes);
        Self { present, spare: xxh3_64_with_seed(BRANCH_FILE.as_bytes(), seed) }
    }
}

fn key(cx: &MemberContext) -> u64 {
    cx.groups.incarnation().0 ^ cx.branch.present
}

/// Whether the server has yet to take part, and its disk lacks something that was notarised.
pub fn is_ahead(cx: &MemberContext) -> bool {
    !cx.groups.is_admitted() && cx.config.marker.position(key(cx)) > cx.groups.position()
}

fn is_awaited(cx: &MemberContext) -> bool {
    !cx.groups.is_admitted() && cx.config.marker.is_unread()
}

pub fn advance(cx: &mut MemberContext) {
    if cx.groups.is_admitted() && cx.config.marker.is_in_use(key(cx)) {
        tracing::warn!("going on from a copy of a disk that another server of this host is using");
        branch_off(cx);
    }
    if !is_awaited(cx) && !cx.config.marker.is_in_use(key(cx)) && !is_ahead(cx) {
        cx.config.marker.raise(key(cx), cx.groups.notarised_position());
    }
}

/// An operator has chosen to go on from this disk.
pub fn take_back(cx: &mut MemberContext) {
    if is_ahead(cx) {
        tracing::warn!("going on from a disk that is older than its marker");
        branch_off(cx);
    }
}

/// If the branch cannot be saved, the next start judges the disk by the one that it had.
fn branch_off(cx: &mut MemberContext) {
    cx.branch.present = cx.branch.spare;
    if let Err(error) = write_small_file(&cx.disk, BRANCH_FILE, &cx.branch.spare.to_le_bytes()) {
        tracing::warn!(%error, "cannot save the marker's branch");
    }
}

pub fn warning(cx: &MemberContext) -> Option<String> {
    if is_awaited(cx) && !is_ahead(cx) {
        return Some(format!(
            "server {} takes no part until it has read its marker, which may show that its disk is \
             old; mend the marker's device; only if this server's volume has not been restored, \
             restart it with another --marker-dir",
            cx.me
        ));
    }
    is_ahead(cx).then(|| {
        format!(
            "server {} takes no part, because its disk is older than its marker and may lack saved \
             writes; start every server with its own volume, and it is rebuilt; only if you mean to \
             go on from the old disk, run `trellis revive`; see docs/recovery.md",
            cx.me
        )
    })
}
