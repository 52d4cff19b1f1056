//! An experiment: a quorum barrier in place of read leases, for groups of three voters.
//!
//! A write is acknowledged once any two replicas have applied it. Before a walk, its thread asks
//! one other replica how many vertices it has stored and dropped, and waits until its own has done
//! as much. One of the two has every acknowledged write. Batons that come while one round of
//! questions is out share the next. Leases are still granted, but only as a sign of life.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trellis_search::{BarrierWord, Endpoint, Message, View};
use trellis_store::SharedIndex;
use trellis_types::{Moment, PartitionId, ServerId};

/// After this, the third replica is asked too.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(3);
/// After this, a baton makes do with the replicas that are confirmed, or goes elsewhere.
const GIVE_UP_AFTER: Duration = Duration::from_millis(15);
const SHUN_FOR: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Barrier {
    next: Vec<Held>,
    rounds: VecDeque<Round>,
    last_round: u64,
    shunned_until: BTreeMap<ServerId, Moment>,
}

struct Held {
    message: Message,
    arrived: Moment,
    needs: Vec<PartitionId>,
}

struct Round {
    number: u64,
    began: Moment,
    held: Vec<Held>,
    awaited: Vec<ServerId>,
    has_asked_others: bool,
    /// The count that each replica here must reach.
    marks: Vec<(PartitionId, Arc<SharedIndex>, u64)>,
}

impl Round {
    fn unanswered(&self) -> Vec<PartitionId> {
        let mut needs: Vec<_> = self.held.iter().flat_map(|held| &held.needs).copied().collect();
        needs.retain(|&partition| self.marks.iter().all(|mark| mark.0 != partition));
        needs.sort_unstable();
        needs.dedup();
        needs
    }

    fn is_asking(&self) -> bool {
        !self.has_asked_others && !self.awaited.is_empty()
    }
}

impl Barrier {
    pub fn hold(&mut self, message: Message, needs: Vec<PartitionId>, arrived: Moment) {
        self.next.push(Held { message, arrived, needs });
    }

    /// Returns the reply to a question.
    pub fn hear(
        &mut self,
        view: &View,
        from: Endpoint,
        word: BarrierWord,
        now: Moment,
    ) -> Option<BarrierWord> {
        let replicas = view.collections.values().flat_map(|collection| &collection.local);
        match word {
            BarrierWord::Ask { round } => {
                // One that has restarted has no lease until it has applied all that it once had.
                let sound = replicas.filter(|(_, replica)| now < replica.lease_until());
                let counts = sound.map(|(&id, replica)| (id, replica.changes())).collect();
                return Some(BarrierWord::Tell { round, counts });
            }
            BarrierWord::Tell { round, counts } => {
                self.shunned_until.remove(&from.server);
                let round = self.rounds.iter_mut().find(|known| known.number == round)?;
                round.awaited.retain(|&server| server != from.server);
                for (&id, replica) in replicas {
                    let count = counts.iter().find(|count| count.0 == id);
                    round.marks.extend(count.map(|count| (id, replica.clone(), count.1)));
                }
            }
        }
        None
    }

    /// Asks what is due, and returns the batons that may go on, with the replicas that they may use.
    pub fn poll(
        &mut self,
        view: &View,
        me: ServerId,
        now: Moment,
        mut send: impl FnMut(ServerId, BarrierWord),
    ) -> Vec<(Message, Vec<PartitionId>)> {
        let mut cleared = Vec::new();
        for round in &mut self.rounds {
            let reached =
                round.marks.iter().filter(|(_, replica, mark)| replica.changes() >= *mark);
            let confirmed: Vec<_> = reached.map(|mark| mark.0).collect();
            let age = now - round.began;
            let is_clear = |held: &mut Held| {
                age >= GIVE_UP_AFTER || held.needs.iter().all(|need| confirmed.contains(need))
            };
            for Held { mut message, arrived, .. } in round.held.extract_if(.., is_clear) {
                message.spend(now - arrived);
                cleared.push((message, confirmed.clone()));
            }
            if !round.has_asked_others && age >= ASK_OTHERS_AFTER {
                round.has_asked_others = true;
                let silent = std::mem::take(&mut round.awaited);
                self.shunned_until.extend(silent.iter().map(|&server| (server, now + SHUN_FOR)));
                let cover =
                    cover(view, me, round.unanswered(), round.number, |s| silent.contains(&s));
                cover.into_iter().for_each(|to| send(to, BarrierWord::Ask { round: round.number }));
            }
        }
        self.rounds.retain(|round| !round.held.is_empty());

        if !self.next.is_empty() && !self.rounds.iter().any(Round::is_asking) {
            self.last_round += 1;
            let mut round = Round {
                number: self.last_round,
                began: now,
                held: std::mem::take(&mut self.next),
                awaited: Vec::new(),
                has_asked_others: false,
                marks: Vec::new(),
            };
            let is_shunned =
                |server| self.shunned_until.get(&server).is_some_and(|&until| now < until);
            round.awaited = cover(view, me, round.unanswered(), round.number, is_shunned);
            round.awaited.iter().for_each(|&to| send(to, BarrierWord::Ask { round: round.number }));
            self.rounds.push_back(round);
        }
        cleared
    }

    /// Whether a baton may be waiting for a replica here to apply something.
    pub fn awaits_changes(&self) -> bool {
        self.rounds.iter().any(|round| !round.marks.is_empty())
    }

    pub fn next_timeout(&self) -> Moment {
        let due = |round: &Round| {
            round.began + if round.has_asked_others { GIVE_UP_AFTER } else { ASK_OTHERS_AFTER }
        };
        self.rounds.iter().map(due).min().unwrap_or(Moment::NEVER)
    }
}

/// A few other servers that between them have all of these partitions.
fn cover(
    view: &View,
    me: ServerId,
    partitions: Vec<PartitionId>,
    turn: u64,
    is_shunned: impl Fn(ServerId) -> bool,
) -> Vec<ServerId> {
    let placements = view.collections.values().flat_map(|collection| &collection.layout.partitions);
    let mut left: Vec<_> = placements.filter(|placed| partitions.contains(&placed.id)).collect();
    let mut chosen = Vec::new();
    loop {
        let others = left.iter().flat_map(|placed| &placed.servers).copied();
        let merit = |&server: &ServerId| {
            let covered = left.iter().filter(|placed| placed.servers.contains(&server)).count();
            (!is_shunned(server), covered, (u64::from(server.0) + turn) % 16)
        };
        let Some(best) = others.filter(|&server| server != me).max_by_key(merit) else {
            return chosen;
        };
        left.retain(|placed| !placed.servers.contains(&best));
        chosen.push(best);
    }
}
