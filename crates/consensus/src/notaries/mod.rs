//! Making a position of the log safe from a rollback of the disk.
//!
//! A server logs a [`Committee`] of up to six others, its **notaries**. A position is **notarised**
//! once a write quorum of them has saved it. After a restart a read quorum must vouch for the disk
//! (see `probation`), so a disk from before a notarised position is always found to be old.
//!
//! All other running servers are logged as **deputies**. If too few notaries answer, half of the notaries
//! and deputies together are a write quorum too. So over half of them must also vouch after a restart.
//!
//! A committee is replaced in two steps. The log first names both, and once both have saved that
//! record's position it names only the new one. So whichever committee an old disk names, that one
//! either has every later notarised position, or knows of the record that replaced it. That holds for
//! removed notaries too: one that was cut off knows nothing of its removal, and would vouch for an old disk.
//!
//! A server that is dropped is also **embargoed**: it gets no receipt until a change has lifted the embargo. So a disk that
//! is proven not to be old, and has the embargo, knows as much of that server as a witness that has kept running.
//!
//! journal/notaries.md has the whole argument, and what the rule costs.

mod choice;
mod committee;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;

pub(crate) use self::choice::Candidates;
use self::choice::Choice;
pub(crate) use self::committee::{Committee, Committees};
use crate::log::{LogBatcher, LogRecord};
use crate::peers::Peers;
use crate::witness::{BootId, Incarnation};

/// After this long without a quorum, even the notaries that seem unable to save are asked.
const OVERDUE_TICKS: u32 = 2;
/// After this long, so are the deputies.
const DEPUTIES_TICKS: u32 = 10;
/// After this long, the wait is reported.
const STUCK_TICKS: u32 = 20;

/// A notary's word that it has saved this position of the addressee's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub boot_id: BootId,
    pub position: u64,
}

/// How far the latest record of the committees has got.
#[derive(Clone, Copy, Debug, Default)]
enum Record {
    #[default]
    Unlogged,
    InBatch(u64),
    SyncedAt(u64),
}

/// The last position that a notary was asked to save, and the last that it has saved.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    asked: u64,
    saved: u64,
}

/// This server's dealings with its own notaries, during one boot.
#[derive(Debug, Default)]
pub(crate) struct Notaries {
    /// `None` until this incarnation has had a peer. Nothing is notarised until then, and a restart
    /// waits for every server.
    committees: Option<Committees>,
    record: Record,
    choice: Choice,
    progress: BTreeMap<ServerId, Progress>,
    /// An operator has said that these are gone for good, so a committee can be retired without them.
    waived: BTreeSet<ServerId>,
    notarised: u64,
    /// For how long messages have waited without any further position's being notarised.
    waited_ticks: u32,
}

impl Notaries {
    pub fn new(committees: Option<Committees>) -> Self {
        Self { committees, ..Self::default() }
    }

    pub fn committees(&self) -> Option<&Committees> {
        self.committees.as_ref()
    }

    pub fn notarised(&self) -> u64 {
        self.notarised
    }

    /// Whether this server must give that one no receipt.
    pub fn has_embargoed(&self, server: ServerId) -> bool {
        self.committees.as_ref().is_some_and(|both| both.current.embargoed.contains_key(&server))
    }

    pub fn embargoes(&self) -> impl Iterator<Item = (ServerId, Incarnation)> {
        self.committees.iter().flat_map(Committees::embargoes)
    }

    fn saved_by(&self, notary: ServerId) -> u64 {
        self.progress.get(&notary).map_or(0, |progress| progress.saved)
    }

    /// Has the requests repeated, in case one or its receipt was lost.
    pub fn tick(&mut self, is_awaited: bool, peers: &Peers) {
        self.committees.iter().for_each(|both| self.choice.tick(both, peers));
        self.waited_ticks = if is_awaited { self.waited_ticks.saturating_add(1) } else { 0 };
        self.progress.values_mut().for_each(|progress| progress.asked = progress.saved);
    }

    /// Whether no change is under way, and every notary can save.
    pub fn are_well(&self, peers: &Peers) -> bool {
        self.committees.as_ref().is_some_and(|both| {
            both.next.is_none() && both.current.servers().all(|server| peers.can_save(server))
        })
    }

    /// Begins, redirects or abandons a change of committee.
    pub fn revise(&mut self, candidates: &Candidates, log: &mut LogBatcher) {
        let is_up = |server| candidates.peers.is_up(server);
        let Committees { mut current, next, .. } = self.committees.clone().unwrap_or_default();
        let best = self.choice.successor(&current, next.as_ref(), candidates);
        // This may have been lifted in a part of the log that is lost, and must not count again if the change is given up.
        for (server, life) in &mut current.embargoed {
            if best.embargoed.get(server) != Some(life) {
                *life = Incarnation::default();
            }
        }
        self.waived = candidates.required.waived.iter().copied().filter(|&id| !is_up(id)).collect();

        // A change that cannot end would only give a restart more servers to wait for.
        let can_end = best.has_write_quorum(is_up) && current.may_retire(is_up, &self.waived);
        // To drop a notary in one step may be safe, but only two show that the rest have working disks.
        let is_immediate = current.covers(&best)
            && (best.members.len() == current.members.len()
                || candidates.is_leaving
                    && current.has_write_quorum(|server| candidates.peers.can_save(server)));
        let revised = match &self.committees {
            None if !can_end => return,
            None => {
                // A disk from before the first committee never leaps, so however long it runs alone,
                // it stays behind what its peers learn from now on.
                log.leap();
                Committees::new(best, None)
            }
            Some(_) if !can_end => Committees::new(current, None),
            Some(_) if is_immediate => Committees::new(best, None),
            Some(_) => Committees::new(current, Some(best)),
        };
        if self.committees.as_ref() != Some(&revised) {
            (self.committees, self.record) = (Some(revised), Record::Unlogged);
        }
    }

    /// Ends a change that both committees have saved, and logs the committees if they are new to this
    /// boot.
    pub fn advance(&mut self, log: &mut LogBatcher) {
        let has_saved = |id| matches!(self.record, Record::SyncedAt(at) if self.saved_by(id) >= at);
        if let Some(Committees { current, next: Some(next), .. }) = &self.committees
            && current.may_retire(has_saved, &self.waived)
            && next.has_write_quorum(has_saved)
        {
            self.committees = Some(Committees::new(next.clone(), None));
            self.record = Record::Unlogged;
            self.count_receipts();
        }
        let Some(committees) = &self.committees else { return };
        self.record = match self.record {
            Record::Unlogged => {
                if committees.next.is_none() {
                    tracing::info!(servers = ?committees.servers(), "this server's notaries");
                }
                Record::InBatch(log.push(LogRecord::Notaries(committees.clone())))
            }
            Record::InBatch(batch) if log.is_synced(batch) => {
                Record::SyncedAt(log.synced_position())
            }
            unchanged => unchanged,
        };
    }

    /// The notaries that must now be asked to save the `synced` position, so that `wanted` and the
    /// record of the committees become notarised.
    pub fn take_requests(&mut self, wanted: u64, synced: u64, peers: &Peers) -> Vec<ServerId> {
        let Some(committees) = &self.committees else { return Vec::new() };
        let of_record = if let Record::SyncedAt(position) = self.record { position } else { 0 };
        let wanted = wanted.max(of_record);
        if wanted <= self.notarised && committees.next.is_none() {
            return Vec::new();
        }
        // Every sync takes some room, which a nearly full disk may need in order to catch up.
        let can_save = |notary| peers.can_save(notary);
        let are_too_few = !committees.both().all(|one| one.has_quorum_of_members(can_save));
        let asks_all = are_too_few || self.waited_ticks >= OVERDUE_TICKS;
        let mut notaries = committees.servers();
        if are_too_few || self.waited_ticks >= DEPUTIES_TICKS {
            notaries.extend(committees.both().flat_map(Committee::everyone));
        }
        notaries.retain(|&notary| {
            let progress = self.progress.entry(notary).or_default();
            let is_due = progress.asked < wanted && (asks_all || can_save(notary));
            if is_due {
                progress.asked = synced;
            }
            is_due
        });
        Vec::from_iter(notaries)
    }

    pub fn handle_receipt(&mut self, notary: ServerId, position: u64) {
        let Some(progress) = self.progress.get_mut(&notary) else { return };
        progress.saved = position.max(progress.saved);
        self.count_receipts();
    }

    fn count_receipts(&mut self) {
        let Some(Committees { current, .. }) = &self.committees else { return };
        let has_quorum = |&at: &u64| current.has_write_quorum(|id| self.saved_by(id) >= at);
        let positions = current.servers().map(|notary| self.saved_by(notary));
        if let Some(position) = positions.filter(|&at| at > self.notarised).filter(has_quorum).max()
        {
            (self.notarised, self.waited_ticks) = (position, 0);
        }
    }

    /// If messages have long been waiting, the servers of which more must answer.
    pub fn awaited(&self) -> Vec<ServerId> {
        let stuck = self.committees.iter().filter(|_| self.waited_ticks >= STUCK_TICKS);
        let asked = stuck.flat_map(|both| both.current.everyone());
        let awaited = asked.filter(|&notary| self.saved_by(notary) <= self.notarised);
        Vec::from_iter(BTreeSet::from_iter(awaited))
    }
}
