//! Which peers a server will wait for after its next restart, and how that set changes safely.
//!
//! A restart must hear from every peer with which the server may have made a majority since its
//! disk was written. So the server logs a set of witnesses, and its replicas listen to no other
//! peer. Whatever moment a disk is from, the set on it then names a server that can tell it is old:
//!
//! - A peer is **dropped** as soon as that is logged. An older disk still waits for it.
//! - A peer is **added** in two steps. It is logged as pending, and is confirmed once a confirmed
//!   witness has saved the position of that record. An older disk lacks the new peer, but is known
//!   for old by that witness, or by the one that confirmed that witness.
//!
//! journal/bug-L1-old-disk.md has the whole argument, and what the rule costs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;

use crate::effects::Effects;
use crate::log::{LogBatcher, LogRecord};
use crate::membership::MemberId;
use crate::peers::Peers;
use crate::wire::{GroupEnvelope, GroupMessage};
use crate::witness::{BootId, Incarnation};

/// How long a witness is kept once it is silent, or shares no group. It may only be cut off, and
/// could not be added again if the other witnesses failed before it returned.
const IDLE_TICKS: u32 = 100;
/// The same for a witness whose connection has closed. It has probably stopped, and will then wait
/// for its own witnesses in any case. A silent one is kept no longer if two others could each confirm
/// its return.
const BRIEF_TICKS: u32 = 3;
/// Servers that share no group with this one make the running witnesses up to this many, so that
/// one failure leaves another to confirm additions.
const MIN_RUNNING: usize = 2;
/// An addition that has waited this long is reported.
const STUCK_TICKS: u32 = 20;
/// The most messages that are kept until their senders are confirmed. Others count as lost.
const MAX_EARLY_MESSAGES: usize = 256;

/// A server's witnesses, each with the incarnation in which it was last heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WitnessList {
    confirmed: BTreeMap<ServerId, Incarnation>,
    pending: BTreeMap<ServerId, Incarnation>,
}

impl WitnessList {
    /// Every witness. Pending ones count, since their confirmation is logged only after it has
    /// taken effect.
    pub fn all(&self) -> impl Iterator<Item = (ServerId, Incarnation)> {
        self.confirmed.iter().chain(&self.pending).map(|(&server, &known)| (server, known))
    }

    fn contains(&self, server: ServerId) -> bool {
        self.confirmed.contains_key(&server) || self.pending.contains_key(&server)
    }
}

/// The wait for a confirmed witness to save the position of the record that has the pending ones.
#[derive(Debug)]
struct Addition {
    batch: u64,
    /// Names the request, so that no reply to an earlier one is taken for its own.
    token: u64,
    is_asked: bool,
}

/// A server about which this boot has left a proxy. Only a boot of it that has answered a request from
/// after its confirmation is listened to. Any other may have a successor that has gone on by the proxy.
#[derive(Debug, Default)]
struct Proxied {
    answered_by: Option<BootId>,
    is_due: bool,
    request: Option<Addition>,
}

#[derive(Debug, Default)]
pub(crate) struct WitnessSet {
    /// `None` until a set has been logged, which takes a peer. Until then the replicas listen to
    /// every server, and a restart waits for every server.
    list: Option<WitnessList>,
    is_unlogged: bool,
    /// The batch in which this boot last logged the set.
    logged_in: Option<u64>,
    addition: Option<Addition>,
    pending_ticks: u32,
    /// How long each witness has been of no use, while another was running.
    idle_ticks: BTreeMap<ServerId, u32>,
    /// Messages from pending witnesses since the last tick, each with the boot that sent it.
    early: Vec<(BootId, GroupEnvelope)>,
    proxied: BTreeMap<ServerId, Proxied>,
    /// Witnesses that the cluster has removed, or that an operator does without.
    pub gone: BTreeSet<ServerId>,
}

impl WitnessSet {
    pub fn new(list: Option<WitnessList>) -> Self {
        Self { list, ..Self::default() }
    }

    /// Starts afresh, for a new incarnation.
    pub fn forget(&mut self) {
        *self = Self { gone: std::mem::take(&mut self.gone), ..Self::default() };
    }

    pub fn list(&self) -> Option<&WitnessList> {
        self.list.as_ref()
    }

    pub fn is_synced(&self, log: &LogBatcher) -> bool {
        !self.is_unlogged && self.logged_in.is_none_or(|batch| log.is_synced(batch))
    }

    /// Logs the set again, which takes the log's position past all that has been heard so far.
    pub fn log_again(&mut self) {
        self.is_unlogged |= self.list.is_some();
    }

    /// A silent server that the replicas do not listen to, and would not after a restart either.
    ///
    /// There is none unless only a listed server could confirm its return. So no witness may be
    /// unlisted, or gone, which makes a confirmation needless.
    pub fn absent(&self, peers: &Peers, log: &LogBatcher) -> Option<ServerId> {
        let is_synced = self.is_synced(log);
        let is_bound = |(id, _)| peers.is_listed(id) && !self.gone.contains(&id);
        let list = self.list.as_ref().filter(|list| is_synced && list.all().all(is_bound))?;
        peers.listed().find(|&server| !list.contains(server) && !peers.is_heard(server))
    }

    pub fn note_proxy(&mut self, absent: ServerId) {
        self.proxied.insert(absent, Proxied { is_due: true, ..Proxied::default() });
    }

    /// Returns a message for a replica if its sender is a confirmed witness. Otherwise this begins
    /// to add the sender, and keeps the message until then.
    pub fn screen(
        &mut self,
        boot_id: BootId,
        envelope: GroupEnvelope,
        peers: &Peers,
    ) -> Option<GroupEnvelope> {
        use GroupMessage::{Absent, Expelled, Lost, Witnessed};
        let sender = envelope.from.server;
        // These come from servers that run no member, and so count towards no majority.
        let is_harmless = match envelope.message {
            Absent | Expelled | Lost(_) => true,
            Witnessed(_) => envelope.from == MemberId::outside_witness(sender),
            _ => false,
        };
        let Some(list) = self.list.as_ref().filter(|_| !is_harmless) else { return Some(envelope) };
        self.idle_ticks.remove(&sender);
        match self.proxied.get_mut(&sender) {
            Some(proxied) if proxied.answered_by != Some(boot_id) => proxied.is_due = true,
            _ if list.confirmed.contains_key(&sender) => return Some(envelope),
            _ => {}
        }
        self.add(sender, peers);
        if self.early.len() < MAX_EARLY_MESSAGES {
            self.early.push((boot_id, envelope));
        }
        None
    }

    fn add(&mut self, server: ServerId, peers: &Peers) {
        let Some(list) = self.list.as_mut().filter(|list| !list.contains(server)) else { return };
        let incarnation = peers.status(server).map(|peer| peer.incarnation);
        list.pending.insert(server, incarnation.unwrap_or_default());
        self.addition = None;
    }

    /// Moves the set towards the `partners`, which share a group with this server, that are running.
    pub fn revise(&mut self, partners: &BTreeSet<ServerId>, peers: &Peers) {
        let is_first = self.list.is_none();
        if is_first {
            if !peers.servers().any(|id| peers.is_up(id)) {
                return;
            }
            self.list = Some(WitnessList::default());
        }
        for &partner in partners.iter().filter(|&&partner| peers.is_heard(partner)) {
            self.idle_ticks.remove(&partner);
            self.add(partner, peers);
        }
        let running = |set: &Self| {
            let all = set.list.iter().flat_map(WitnessList::all);
            all.filter(|&(witness, _)| peers.is_up(witness)).count()
        };
        for spare in peers.servers().filter(|&spare| peers.is_up(spare)) {
            if running(self) >= MIN_RUNNING {
                break;
            }
            self.add(spare, peers);
        }
        self.drop_idle(peers);

        let Some(list) = &mut self.list else { return };
        for (&witness, known) in list.confirmed.iter_mut().chain(&mut list.pending) {
            if let Some(peer) = peers.status(witness) {
                self.is_unlogged |= std::mem::replace(known, peer.incarnation) != *known;
            }
        }
        // A disk with no set waits for every server, and so does one whose set has a server that was
        // removed. Neither needs a witness to have saved an addition.
        let is_gone = |witness: &ServerId| self.gone.contains(witness) && !peers.is_up(*witness);
        if is_first || list.confirmed.keys().any(is_gone) {
            self.confirm();
        }
    }

    /// Repeats the request for a confirmation, in case it or its reply was lost.
    pub fn tick(&mut self) {
        self.early.clear();
        self.pending_ticks = if self.addition.is_some() { self.pending_ticks + 1 } else { 0 };
        let requests = self.proxied.values_mut().flat_map(|proxied| &mut proxied.request);
        for addition in self.addition.iter_mut().chain(requests) {
            addition.is_asked = false;
        }
    }

    /// Drops witnesses only while a confirmed one is running with a working disk, since only such a one
    /// can confirm their return. The smaller side of a split drops nobody: the others are probably alive,
    /// and one death on this side could leave no witness to take them back.
    fn drop_idle(&mut self, peers: &Peers) {
        let Some(list) = &mut self.list else { return };
        let mut running = list.confirmed.keys().filter(|&&witness| peers.can_save(witness)).count();
        for (witness, _) in Vec::from_iter(list.all()) {
            let counts = peers.can_save(witness) && list.confirmed.contains_key(&witness);
            if running <= if counts { MIN_RUNNING } else { 0 } {
                continue;
            }
            let idle_ticks = self.idle_ticks.entry(witness).or_default();
            *idle_ticks += 1;
            let is_brief =
                peers.has_hung_up(witness) || !peers.is_heard(witness) && running >= MIN_RUNNING;
            let is_due = *idle_ticks >= if is_brief { BRIEF_TICKS } else { IDLE_TICKS };
            if is_due && peers.outnumber_those_lost_with(witness, IDLE_TICKS) {
                tracing::info!(%witness, "a restart will no longer wait for this server");
                list.confirmed.remove(&witness);
                list.pending.remove(&witness);
                self.idle_ticks.remove(&witness);
                self.is_unlogged = true;
                running -= usize::from(counts);
            }
        }
        if list.pending.is_empty() {
            self.addition = None;
        }
    }

    /// Drops the silent witnesses at once, for a server that is about to stop. To keep them could only
    /// make its restart wait longer.
    pub fn drop_silent(&mut self, peers: &Peers) {
        let all = self.list.iter().flat_map(WitnessList::all);
        let silent = all.map(|(witness, _)| witness).filter(|&witness| !peers.is_heard(witness));
        self.idle_ticks.extend(silent.map(|witness| (witness, IDLE_TICKS)));
        self.drop_idle(peers);
    }

    fn confirm(&mut self) {
        let Some(list) = &mut self.list else { return };
        self.is_unlogged |= !list.pending.is_empty();
        list.confirmed.append(&mut list.pending);
        self.addition = None;
    }

    /// Logs the set if it has changed, and asks for an addition to be confirmed once it is synced.
    pub fn advance(&mut self, me: ServerId, boot_id: BootId, effects: &mut Effects) {
        let Some(list) = &self.list else { return };
        let is_new_addition = self.addition.is_none() && !list.pending.is_empty();
        if std::mem::take(&mut self.is_unlogged) || is_new_addition {
            let batch = effects.log.push(LogRecord::Witnesses(list.clone()));
            self.logged_in = Some(batch);
            if is_new_addition {
                let token = boot_id.draw("witnesses").wrapping_add(batch);
                self.addition = Some(Addition { batch, token, is_asked: false });
            }
        }
        // The packet that carries a request also carries the position that is to be saved.
        let request = |witness, token| GroupEnvelope {
            group: trellis_types::PartitionId(0),
            from: MemberId::outside_witness(me),
            to: MemberId::outside_witness(witness),
            message: GroupMessage::WitnessFromOutside(token, Vec::new()),
        };
        for (&server, Proxied { is_due, request: check, .. }) in self.proxied.iter_mut() {
            if *is_due && list.confirmed.contains_key(&server) {
                let batch = effects.log.next_batch();
                let token = boot_id.draw("proxied").wrapping_add(batch);
                let check = check.get_or_insert(Addition { batch, token, is_asked: false });
                if !std::mem::replace(&mut check.is_asked, true) {
                    effects.send(request(server, check.token));
                }
            }
        }
        let Some(addition) = &mut self.addition else { return };
        if effects.log.is_synced(addition.batch) && !std::mem::replace(&mut addition.is_asked, true)
        {
            for &witness in list.confirmed.keys() {
                effects.send(request(witness, addition.token));
            }
        }
    }

    /// `witness` has saved this server's position. Returns the messages that were waiting for that.
    pub fn handle_saved(
        &mut self,
        witness: ServerId,
        boot_id: BootId,
        token: u64,
    ) -> Vec<(BootId, GroupEnvelope)> {
        if let Some(proxied) = self.proxied.get_mut(&witness)
            && proxied.request.as_ref().is_some_and(|request| request.token == token)
        {
            *proxied = Proxied { answered_by: Some(boot_id), ..Proxied::default() };
            self.early
                .retain(|(sent_by, early)| early.from.server != witness || *sent_by == boot_id);
            return std::mem::take(&mut self.early);
        }
        let is_awaited = self.addition.as_ref().is_some_and(|addition| addition.token == token)
            && self.list.as_ref().is_some_and(|list| list.confirmed.contains_key(&witness));
        if !is_awaited {
            return Vec::new();
        }
        self.confirm();
        std::mem::take(&mut self.early)
    }

    /// If an addition is overdue, the witnesses of which one must confirm it.
    pub fn awaited(&self) -> Vec<ServerId> {
        let stuck = self.list.iter().filter(|_| self.pending_ticks >= STUCK_TICKS);
        stuck.flat_map(|list| list.confirmed.keys().copied()).collect()
    }
}
