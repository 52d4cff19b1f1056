//! What the metadata adds to a restarted server's wait for the witnesses of its disk.
//!
//! A server normally waits for a quorum of the notaries that its log names. It waits for every other
//! server if its log names none, if too many of them have been removed or have lost their disks, or if
//! the cluster setting `require_witness` is on.
//!
//! An old disk may be from before a server joined, or before the setting was turned on. So every
//! envelope has the version of its sender's metadata, and says whether that has the setting. A server
//! that waits for all others first fetches metadata as new as its peers', and takes its list from that.

use std::collections::BTreeMap;

use trellis_consensus::RequiredWitnesses;
use trellis_types::ServerId;

use super::gossip::Gossip;
use super::waivers::Waivers;
use super::{MemberContext, marker};
use crate::wire::Header;
use crate::{Error, Waiver};

#[derive(Default)]
pub struct Witnesses {
    /// The version of the metadata at each peer, and whether it has `require_witness` set.
    versions: BTreeMap<ServerId, (u64, bool)>,
    waivers: Waivers,
    /// As of the last tick.
    marker_warning: Option<String>,
}

impl Witnesses {
    pub fn waive(&mut self, cx: &mut MemberContext, waiver: Waiver) -> Result<(), Error> {
        self.waivers.give(cx, waiver).map(|()| self.require(cx))
    }

    pub fn tick(&mut self, cx: &mut MemberContext, gossip: &Gossip) {
        let warning = marker::warning(cx);
        let has_changed = warning != self.marker_warning;
        warning.iter().filter(|_| has_changed).for_each(|text| tracing::warn!("{text}"));
        self.marker_warning = warning;
        // The marker is read by another thread, so it may have changed since `require` last looked.
        if self.waivers.tick(cx, gossip) || has_changed || !cx.groups.is_admitted() {
            self.require(cx);
        }
    }

    /// Notes a peer's metadata. This must be called before the messages that follow `header` are
    /// handled, since one of them may vouch for the disk.
    pub fn hear(&mut self, cx: &mut MemberContext, header: &Header) {
        // Each peer's latest version counts, and not the highest ever heard. A peer may itself come
        // back with an old disk, and then no server may have the higher version.
        let heard = (header.metadata_version, header.requires_witness);
        if !cx.groups.is_admitted() && self.versions.insert(header.from, heard) != Some(heard) {
            self.require(cx);
        }
    }

    /// Tells Raft which servers to wait for, and which are gone.
    pub fn require(&self, cx: &mut MemberContext) {
        // In this order, a marker that is read meanwhile is seen as unread or as ahead.
        let is_marker_unread = cx.config.marker.is_unread();
        let is_marker_ahead = marker::is_ahead(cx);
        let MemberContext { me, metadata, groups, lone_wait, .. } = cx;
        if metadata.servers.len() > 1 {
            *lone_wait = Default::default();
        }
        let others = metadata.servers.keys().copied().filter(|server| server != me);
        let newer = || self.versions.values().filter(|(version, _)| *version > metadata.version);
        let required = RequiredWitnesses {
            servers: others.filter(|_| metadata.settings.require_witness).collect(),
            is_incomplete: is_marker_ahead
                || !lone_wait.is_over()
                || newer().any(|&(_, requires_witness)| requires_witness),
            may_lack_servers: newer().next().is_some(),
            needs_firsthand: is_marker_unread,
            draining: metadata.draining.clone(),
            dispensable: metadata.voters.iter().copied().collect(),
            waived: self.waivers.servers(),
        };
        groups.require_witnesses(required);
    }
}
