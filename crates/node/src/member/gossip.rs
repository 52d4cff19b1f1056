//! How every server comes by the metadata, whether or not it votes on it.
//!
//! A version is saved to disk before it is used. So a server that restarts knows all that it ever
//! acted on, and can serve with no help from the metadata's group.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_types::{Moment, ServerId};

use super::Member;
use crate::Lane;
use crate::enrolment::Enrolment;
use crate::wire::{Message, MetadataMessage};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// How long a server makes do with a new copy. In a large cluster, changes can come faster than
/// the keepers could send each of them to everyone.
fn pause_after_copy(servers: usize) -> Duration {
    Duration::from_millis(10) * servers.saturating_sub(50) as u32
}

pub struct Gossip {
    /// The newest version that has arrived. It is in use once it has been saved.
    newest: Arc<Metadata>,
    /// The newest version that any peer has been heard to hold.
    rumoured: u64,
    ask_at: Moment,
    is_saving: bool,
    /// The version in use could not be saved.
    is_unsaved: bool,
}

impl Gossip {
    pub fn new(metadata: Arc<Metadata>) -> Self {
        Self {
            rumoured: metadata.version,
            newest: metadata,
            ask_at: Moment::ZERO,
            is_saving: false,
            is_unsaved: false,
        }
    }

    pub fn rumoured_version(&self) -> u64 {
        self.rumoured
    }
}

impl Member {
    pub(super) fn hear_of_version(&mut self, holder: ServerId, version: u64) {
        let gossip = &mut self.gossip;
        gossip.rumoured = gossip.rumoured.max(version);
        if version > gossip.newest.version && self.cx.now >= gossip.ask_at {
            gossip.ask_at = self.cx.now + ASK_AGAIN_AFTER;
            self.cx.send(holder, Message::Metadata(MetadataMessage::Want));
        }
    }

    pub(super) fn send_metadata(&mut self, to: ServerId) {
        self.cx.send(to, Message::Metadata(MetadataMessage::Copy(self.gossip.newest.clone())));
    }

    pub(super) fn offer_metadata(&mut self, metadata: Arc<Metadata>) {
        if metadata.version > self.gossip.newest.version
            && metadata.cluster == self.cx.metadata.cluster
            && !self.stop_if_outdated(metadata.format)
        {
            self.gossip.ask_at = self.cx.now + pause_after_copy(metadata.servers.len());
            self.gossip.newest = metadata;
            self.save_metadata();
        }
    }

    /// Tries again to save a version that is in use.
    pub(super) fn tend_gossip(&mut self) {
        if self.gossip.is_unsaved {
            self.save_metadata();
        }
    }

    fn save_metadata(&mut self) {
        if std::mem::replace(&mut self.gossip.is_saving, true) {
            return;
        }
        let enrolment = Enrolment { server: self.cx.me, metadata: self.gossip.newest.clone() };
        let disk = self.cx.disk.clone();
        let save = move || (enrolment.save(&disk), enrolment.metadata);
        self.cx.spawn(Lane::Quick, save, |member, (result, metadata)| {
            // A server with a full disk must still learn of the deletion that will make room.
            member.gossip.is_saving = false;
            member.gossip.is_unsaved = result.is_err();
            if result.is_ok() {
                member.cx.use_format(metadata.format);
            }
            if metadata.version > member.cx.metadata.version {
                member.adopt(metadata);
            }
            if member.gossip.newest.version > member.cx.metadata.version {
                member.save_metadata();
            }
        });
    }

    /// Starts to act on a version.
    pub(super) fn adopt(&mut self, metadata: Arc<Metadata>) {
        let servers: Vec<_> = metadata.servers.keys().copied().collect();
        self.cx.groups.set_servers(&servers);
        self.cx.post.set_metadata(metadata.clone());
        if self.cx.leads(METADATA_GROUP) {
            // The header tells of the new version sooner than the next heartbeat would.
            let others = servers.iter().filter(|&&server| server != self.cx.me);
            others.for_each(|&server| self.cx.post.greet(server));
        }
        self.cx.metadata = metadata.clone();
        metadata.groups().for_each(|group| self.cx.follow_placement(group));
        self.require_witnesses();
        if self.cx.metadata.has_removed(self.cx.me) {
            self.leaving_since.get_or_insert(self.cx.now);
        }
        self.forget_dropped_collections();
        self.answer_decided_proposals();
        self.answer_drops();
        self.answer_lookups();
        self.continue_moves();
        self.cx.is_stale = true;
    }
}
