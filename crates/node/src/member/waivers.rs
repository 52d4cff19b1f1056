//! An operator's word that servers are gone for good, or that writes which only lost disks had may be given up.
//!
//! No server can check it, and it is true only of one emergency. So it comes as a call, is kept only in this
//! process's memory, and lapses as soon as it has done its work. No restart or snapshot of a disk brings it back.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_replica::Error;
use trellis_types::{Moment, PartitionId, ServerId};

use super::gossip::Gossip;
use super::refounding::groups_in_service;
use super::{MemberContext, marker};
use crate::Waiver;

/// How long nothing must have needed a waiver before it lapses. This is much longer than a leader takes to notice
/// that it has no majority.
const LINGERS_FOR: Duration = Duration::from_secs(3);
/// A waiver that has not ended its emergency by then must not be in force for the next one.
const LASTS_AT_MOST: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Waivers {
    /// The servers to do without, each with its waiver's term.
    servers: Vec<(ServerId, Term)>,
    revival: Option<Term>,
}

#[derive(Clone, Copy)]
struct Term {
    given: Moment,
    last_needed: Moment,
}

impl Term {
    fn is_over(&mut self, is_needed: bool, now: Moment) -> bool {
        if is_needed {
            self.last_needed = now;
        }
        now >= (self.last_needed + LINGERS_FOR).min(self.given + LASTS_AT_MOST)
    }
}

impl Waivers {
    pub fn servers(&self) -> BTreeSet<ServerId> {
        self.servers.iter().map(|&(server, _)| server).collect()
    }

    pub fn give(&mut self, cx: &mut MemberContext, waiver: Waiver) -> Result<(), Error> {
        let Waiver { without, revive } = waiver;
        let awaited = cx.groups.awaited_witnesses();
        let is_known = |id: &ServerId| {
            cx.metadata.servers.contains_key(id)
                || cx.metadata.has_removed(*id)
                || awaited.contains(id)
        };
        if let Some(server) = without.iter().find(|id| !is_known(id)) {
            return Err(Error::Invalid(format!("server {} knows of no server {server}", cx.me)));
        }
        tracing::warn!(
            ?without,
            revive,
            ?awaited,
            "an operator accepts the risk of losing saved writes"
        );
        let term = Term { given: cx.now, last_needed: cx.now };
        self.servers.retain(|(server, _)| !without.contains(server));
        self.servers.extend(without.into_iter().filter(|&id| id != cx.me).map(|id| (id, term)));
        if revive {
            self.revival = Some(term);
            cx.groups.allow_revival();
            marker::take_back(cx);
        }
        Ok(())
    }

    /// Ends the waivers that have lapsed. Returns whether any of them named a server.
    pub fn tick(&mut self, cx: &mut MemberContext, gossip: &Gossip) -> bool {
        if self.revival.take_if(|term| term.is_over(!is_whole(cx, gossip), cx.now)).is_some() {
            tracing::warn!("the order to revive has lapsed");
            cx.groups.forbid_revival();
        }
        let (groups, before) = (&cx.groups, self.servers.len());
        self.servers.retain_mut(|(server, term)| {
            let is_back =
                groups.peer(*server).is_some_and(|peer| peer.up) && !groups.lacks_word_of(*server);
            let is_needed = groups.may_revive()
                || !groups.is_admitted()
                || groups.notaries().contains(server)
                || groups.awaited_witnesses().contains(server);
            let has_lapsed = is_back || term.is_over(is_needed, cx.now);
            if has_lapsed {
                tracing::info!(%server, "the order to do without a server has lapsed");
            }
            !has_lapsed
        });
        self.servers.len() < before
    }
}

/// Whether there is nothing left to revive.
fn is_whole(cx: &MemberContext, gossip: &Gossip) -> bool {
    cx.groups.is_admitted()
        && gossip.is_current(cx)
        && groups_in_service(cx).all(|group| has_working_leader(cx, group))
}

/// A leader that cannot load its replica may yet be given up, and the group then needs reviving again.
fn has_working_leader(cx: &MemberContext, group: PartitionId) -> bool {
    let condition = cx.groups.leader(group).and_then(|leader| cx.liveness.condition(leader));
    cx.has_leader(group) && condition.is_none_or(|leader| !leader.unloaded.contains(&group))
}
