//! Keeps the [marker](trellis_store::Marker) up to date, and holds back a disk that it shows to be old.
//!
//! The marker has only notarised positions, so some witness knows as much, and its word has the disk rebuilt.
//! Until one answers, the server waits. It does not discard its replicas by itself, since they may be the best
//! that are left, as when an operator has restored every disk.

use super::MemberContext;

/// Whether the server has yet to take part, and its disk lacks something that was notarised.
pub fn is_ahead(cx: &MemberContext) -> bool {
    !cx.groups.is_admitted()
        && cx.config.marker.position(cx.groups.incarnation().0) > cx.groups.position()
}

pub fn advance(cx: &MemberContext) {
    let (incarnation, notarised) = (cx.groups.incarnation().0, cx.groups.notarised_position());
    if notarised > cx.config.marker.position(incarnation) {
        cx.config.marker.set(incarnation, notarised);
    }
}

/// An operator has chosen to go on from this disk.
pub fn take_back(cx: &MemberContext) {
    if is_ahead(cx) {
        tracing::warn!("going on from a disk that is older than its marker");
        cx.config.marker.set(cx.groups.incarnation().0, cx.groups.position());
    }
}

pub fn warning(cx: &MemberContext) -> Option<String> {
    is_ahead(cx).then(|| {
        format!(
            "server {} takes no part, because its disk is older than its marker and may lack saved \
             writes; start every server with its own volume, and it is rebuilt; only if you mean to \
             go on from the old disk, run `trellis revive`; see docs/recovery.md",
            cx.me
        )
    })
}
