//! What the metadata adds to a restarted server's wait for the witnesses of its disk.
//!
//! A server normally waits for a quorum of the notaries that its log names. It waits for every other
//! server if its log names none, if too many of them have been removed or have lost their disks, or if
//! the cluster setting `require_witness` is on.
//!
//! An old disk may be from before a server joined, or before the setting was turned on. So every
//! envelope has the version of its sender's metadata, and says whether that has the setting. A server
//! that waits for all others first fetches metadata as new as its peers', and takes its list from that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_consensus::RequiredWitnesses;
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use super::gossip::Gossip;
use super::refounding::groups_in_service;
use crate::Lane;
use crate::job::JobResult;
use crate::waivers::Waiver;
use crate::wire::Header;

/// How long every group must have had a leader before `--revive` lapses. This is much longer than a
/// leader takes to notice that it has no majority.
const REVIVED_AFTER: Duration = Duration::from_secs(3);

pub struct Witnesses {
    /// The version of the metadata at each peer, and whether it has `require_witness` set.
    versions: BTreeMap<ServerId, (u64, bool)>,
    waivers: BTreeSet<Waiver>,
    unsaved_lapses: Vec<Waiver>,
    /// Since when every group has had a leader, while that is of interest.
    led_since: Option<Moment>,
}

impl Witnesses {
    pub fn new(waivers: BTreeSet<Waiver>) -> Self {
        Self { versions: BTreeMap::new(), waivers, unsaved_lapses: Vec::new(), led_since: None }
    }

    pub fn end_lapsed_waivers(&mut self, cx: &mut MemberContext, gossip: &Gossip) {
        let is_led = cx.groups.may_revive()
            && cx.groups.is_admitted()
            && gossip.is_current(cx)
            && groups_in_service(cx).all(|group| has_working_leader(cx, group));
        self.led_since = is_led.then(|| self.led_since.unwrap_or(cx.now));
        let is_revived = self.led_since.is_some_and(|since| cx.now >= since + REVIVED_AFTER);
        if is_revived {
            tracing::warn!("every group has a leader, so --revive has lapsed; remove the flag");
            cx.groups.forbid_revival();
        }
        let has_lapsed = |waiver: &Waiver| match *waiver {
            Waiver::Witness(server) => {
                cx.groups.peer(server).is_some_and(|peer| peer.up)
                    && !cx.groups.lacks_word_of(server)
            }
            Waiver::LostWrites => is_revived,
        };
        let lapsed = Vec::from_iter(self.waivers.extract_if(.., has_lapsed));
        if !lapsed.is_empty() {
            self.unsaved_lapses.extend(lapsed);
            self.require(cx);
            self.save_lapses(cx);
        }
    }

    pub fn save_lapses(&mut self, cx: &mut MemberContext) {
        for waiver in self.unsaved_lapses.drain(..) {
            let disk = cx.disk.clone();
            let save = move || waiver.save_lapse(&disk).is_ok();
            cx.spawn(Lane::Quick, move || JobResult::LapseSaved { waiver, is_saved: save() });
        }
    }

    pub fn handle_lapse_saved(&mut self, waiver: Waiver, is_saved: bool) {
        self.unsaved_lapses.extend((!is_saved).then_some(waiver));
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
        let MemberContext { me, metadata, config, groups, lone_wait, .. } = cx;
        if metadata.servers.len() > 1 {
            *lone_wait = Default::default();
        }
        let others = metadata.servers.keys().copied().filter(|server| server != me);
        let newer = || self.versions.values().filter(|(version, _)| *version > metadata.version);
        let is_waived = |&server: &ServerId| self.waivers.contains(&Waiver::Witness(server));
        let required = RequiredWitnesses {
            servers: others.filter(|_| metadata.settings.require_witness).collect(),
            is_incomplete: !lone_wait.is_over()
                || newer().any(|&(_, requires_witness)| requires_witness),
            may_lack_servers: newer().next().is_some(),
            draining: metadata.draining.clone(),
            dispensable: metadata.voters.iter().copied().collect(),
            waived: config.without_witnesses.iter().copied().filter(is_waived).collect(),
        };
        groups.require_witnesses(required);
    }
}

/// A leader that cannot load its replica may yet be given up, and the group then needs reviving again.
fn has_working_leader(cx: &MemberContext, group: PartitionId) -> bool {
    let condition = cx.groups.leader(group).and_then(|leader| cx.liveness.condition(leader));
    cx.has_leader(group) && condition.is_none_or(|leader| !leader.unloaded.contains(&group))
}
