//! How every server gets the metadata, whether or not it is a metadata voter.
//!
//! A version is saved to disk before it is used, unless the save fails. So a server that restarts
//! knows all that it acted on, and can serve with no help from the metadata's group.
//!
//! A [lone disk](super::lone_disk) that admits new servers begins another history. The two have different
//! [marks](HistoryMark), and ignore each other. A cluster that grew before format 5 has none, so a server that offers a
//! version which contradicts this one's is *shunned*. That ends when either side hears of a revival.
//!
//! So is a server that offers a revival which knew nothing of this one. That revival never heard this side, which
//! may have an intact majority.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{Endpoint, FIRST_SERVER, HistoryMark, Metadata};
use trellis_types::{Moment, ServerId};

use super::MemberContext;
use crate::Lane;
use crate::enrolment::Enrolment;
use crate::job::JobResult;
use crate::wire::{Header, Message, MetadataMessage};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// How long a server waits after receiving a copy before it asks for another. In a large cluster,
/// changes can come faster than the metadata voters could send each of them to everyone.
fn pause_after_copy(servers: usize) -> Duration {
    Duration::from_millis(10) * servers.saturating_sub(50) as u32
}

fn offer_of(header: &Header) -> (u64, u32) {
    (header.boot_id, Metadata::revivals_before(header.metadata_version))
}

pub struct Gossip {
    /// The newest version that has arrived. It is in use once it has been saved.
    newest: Arc<Metadata>,
    /// The newest version that any peer has been heard to hold.
    newest_heard: u64,
    ask_at: Moment,
    is_saving: bool,
    /// Whether the version in use could not be saved.
    is_unsaved: bool,
    /// The newest server in the last version that was saved.
    pub last_saved_server: Option<ServerId>,
    /// The boot of each server that has offered a version from another history, and that version's revivals.
    shunned: BTreeMap<ServerId, (u64, u32)>,
    /// The latest about a server of another history, and when it was logged.
    complaint: Option<(String, Moment)>,
}

impl Gossip {
    pub fn new(metadata: Arc<Metadata>) -> Self {
        Self {
            newest_heard: metadata.version,
            last_saved_server: metadata.servers.keys().next_back().copied(),
            newest: metadata,
            ask_at: Moment::ZERO,
            is_saving: false,
            is_unsaved: false,
            shunned: BTreeMap::new(),
            complaint: None,
        }
    }

    /// Whether the version in use is as new as any that a peer is known to hold.
    pub fn is_current(&self, cx: &MemberContext) -> bool {
        cx.metadata.version >= self.newest_heard
    }

    pub fn newest(&self) -> &Arc<Metadata> {
        &self.newest
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    pub fn hear_of_version(&mut self, cx: &mut MemberContext, holder: ServerId, version: u64) {
        self.newest_heard = self.newest_heard.max(version);
        if version > self.newest.version && cx.now >= self.ask_at {
            self.ask_at = cx.now + ASK_AGAIN_AFTER;
            cx.send(holder, Message::Metadata(MetadataMessage::Want));
        }
    }

    pub fn send_copy(&self, cx: &mut MemberContext, to: ServerId) {
        cx.send(to, Message::Metadata(MetadataMessage::Copy(self.newest.clone())));
    }

    pub fn is_news(&self, metadata: &Metadata) -> bool {
        metadata.version > self.newest.version && metadata.cluster == self.newest.cluster
    }

    pub fn is_of_another_history(&self, metadata: &Metadata, me: ServerId) -> bool {
        let has_left_me_out = metadata.revivals() > self.newest.revivals()
            && self.newest.servers.contains_key(&me)
            && !metadata.servers.contains_key(&me);
        self.is_news(metadata) && (has_left_me_out || self.newest.cannot_lead_to(metadata))
    }

    pub fn shun(&mut self, header: &Header) {
        self.shunned.insert(header.from, offer_of(header));
        self.newest_heard = self.newest.version;
    }

    /// Whether to ignore an envelope.
    pub fn shuns(&mut self, header: &Header, now: Moment) -> bool {
        let is_shunned = self.shunned.get(&header.from) == Some(&offer_of(header))
            || self.is_from_server_left_out(header);
        if is_shunned {
            self.complain_of(&header.endpoint, now);
        }
        is_shunned
    }

    /// Whether the sender joined after all that a revival here knew of.
    fn is_from_server_left_out(&self, header: &Header) -> bool {
        !self.newest.has_removed(header.from)
            && !self.newest.servers.contains_key(&header.from)
            && Metadata::revivals_before(header.metadata_version) < self.newest.revivals()
    }

    /// Whether an envelope has the mark of another history, and must be ignored.
    pub fn is_from_fork(&mut self, header: &Header, now: Moment) -> bool {
        let differs = match header.history {
            Some(mark) => mark != self.newest.history,
            // A lone disk has no mark, and must hear that it is old.
            None => header.from != FIRST_SERVER && self.newest.history != HistoryMark::default(),
        };
        let is_from_fork = differs && self.newest.servers.len() > 1;
        if is_from_fork {
            self.complain_of(&header.endpoint, now);
        }
        is_from_fork
    }

    fn complain_of(&mut self, endpoint: &Endpoint, now: Moment) {
        if self.complaint.as_ref().is_none_or(|&(_, at)| now >= at + COMPLAIN_EVERY) {
            let complaint = format!(
                "{endpoint} has another history of this cluster's metadata, and is ignored; see \
                 \"Two histories\" in docs/recovery.md"
            );
            tracing::error!("{complaint}");
            self.complaint = Some((complaint, now));
        }
    }

    pub fn warnings(&self, cx: &MemberContext) -> Vec<String> {
        let recent = self.complaint.iter().filter(|&&(_, at)| cx.now < at + 2 * COMPLAIN_EVERY);
        recent.map(|(complaint, _)| format!("server {} finds that {complaint}", cx.me)).collect()
    }

    /// Saves a version that [is news](Self::is_news).
    pub fn accept(&mut self, cx: &mut MemberContext, metadata: Arc<Metadata>) {
        self.ask_at = cx.now + pause_after_copy(metadata.servers.len());
        if metadata.revivals() > self.newest.revivals() {
            self.shunned.clear();
        }
        self.newest = metadata;
        self.save(cx);
    }

    /// Called when a save has ended and its version is in use. Starts the next save if a newer
    /// version has arrived meanwhile.
    pub fn handle_saved(&mut self, cx: &mut MemberContext, is_saved: bool) {
        self.is_saving = false;
        self.is_unsaved = !is_saved;
        if is_saved {
            self.last_saved_server = cx.metadata.servers.keys().next_back().copied();
        }
        if self.newest.version > cx.metadata.version {
            self.save(cx);
        }
    }

    pub fn retry_failed_save(&mut self, cx: &mut MemberContext) {
        if self.is_unsaved {
            self.save(cx);
        }
    }

    pub fn save(&mut self, cx: &mut MemberContext) {
        if std::mem::replace(&mut self.is_saving, true) {
            return;
        }
        let enrolment = Enrolment { server: cx.me, metadata: self.newest.clone() };
        let disk = cx.disk.clone();
        cx.spawn(Lane::Quick, move || {
            let is_saved = enrolment.save(&disk).is_ok();
            JobResult::MetadataSaved { metadata: enrolment.metadata, is_saved }
        });
    }
}
