//! What heartbeats say of each server, this one included.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::Metadata;
use trellis_cluster::planner::Health;
use trellis_consensus::Groups;
use trellis_types::format::{self, Unreadable};
use trellis_types::{Moment, PartitionId, ServerId};

use super::{Context, Member};
use crate::wire::{Condition, Pulse};

pub struct Roster {
    started: Moment,
    up: BTreeMap<ServerId, Present>,
    /// Rises when a server comes or goes, or its condition changes.
    version: u64,
}

struct Present {
    since: Moment,
    pulse: Pulse,
}

impl Roster {
    pub fn new(now: Moment) -> Self {
        Self { started: now, up: BTreeMap::new(), version: 0 }
    }

    /// A server whose pulse cannot be decoded counts as down. Returns one such, if there are any.
    pub fn refresh(
        &mut self,
        cx: &Context,
        metadata: &Metadata,
        groups: &Groups,
        own: &Pulse,
    ) -> Option<(ServerId, Unreadable)> {
        let mut unreadable = None;
        self.up.retain(|server, _| metadata.servers.contains_key(server));
        for &server in metadata.servers.keys() {
            let mut heard = || match groups.peer(server).filter(|peer| peer.up)?.payload {
                // A server's first heartbeat may leave before it has made its pulse.
                payload if payload.is_empty() => Some(Pulse::default()),
                payload => format::decode(payload).map_err(|e| unreadable = Some((server, e))).ok(),
            };
            let pulse = if server == cx.me { Some(own.clone()) } else { heard() };
            let before = self.up.remove(&server);
            let condition = pulse.as_ref().map(|pulse| &pulse.condition);
            self.version +=
                u64::from(condition != before.as_ref().map(|before| &before.pulse.condition));
            let since = before.map_or(cx.now, |before| before.since);
            self.up.extend(pulse.map(|pulse| (server, Present { since, pulse })));
        }
        unreadable
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// The servers that are up.
    pub fn pulses(&self) -> impl Iterator<Item = (ServerId, &Pulse)> {
        self.up.iter().map(|(&server, present)| (server, &present.pulse))
    }

    /// The servers that are about to stop.
    pub fn leaving(&self) -> impl Iterator<Item = ServerId> {
        self.pulses().filter(|(_, pulse)| pulse.condition.leaving).map(|(server, _)| server)
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.up.contains_key(&server)
    }

    pub fn up_since(&self, server: ServerId) -> Moment {
        self.up.get(&server).map_or(Moment::NEVER, |present| present.since)
    }

    /// `None` if the server is down.
    pub fn condition(&self, server: ServerId) -> Option<&Condition> {
        self.up.get(&server).map(|present| &present.pulse.condition)
    }
}

impl Health for Member {
    fn down_for(&self, server: ServerId) -> Option<Duration> {
        let never_heard = self.cx.now - self.roster.started;
        let silence = || self.groups.peer(server).map_or(never_heard, |peer| peer.silent_for);
        (!self.roster.is_up(server)).then(silence)
    }

    fn has_room(&self, server: ServerId) -> bool {
        self.roster.condition(server).is_some_and(|condition| !condition.disk_full)
    }

    fn has_memory(&self, server: ServerId) -> bool {
        self.roster.condition(server).is_some_and(|condition| !condition.memory_full)
    }

    fn is_empty(&self, server: ServerId) -> bool {
        self.roster.condition(server).is_some_and(|condition| condition.empty)
    }

    fn serves(&self, server: ServerId, group: PartitionId) -> bool {
        let is_loaded = |condition: &Condition| !condition.unloaded.contains(&group);
        self.groups.holds_lease(server, group)
            && self.roster.condition(server).is_some_and(is_loaded)
    }

    fn votes(&self, server: ServerId, group: PartitionId) -> bool {
        let has_vote = |condition: &Condition| !condition.non_voting.contains(&group);
        self.serves(server, group) && self.roster.condition(server).is_some_and(has_vote)
    }

    fn has_leader(&self, group: PartitionId) -> bool {
        self.groups.leader(group).is_some()
    }
}
