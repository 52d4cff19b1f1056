//! What heartbeats say of each server, this one included.

use std::collections::BTreeMap;

use trellis_cluster::Metadata;
use trellis_consensus::Groups;
use trellis_types::format::{self, FormatVersion, Unreadable};
use trellis_types::timing::REQUEST_TIMEOUT;
use trellis_types::{Moment, PartitionId, ServerId};

use crate::Vitals;
use crate::wire::{self, Condition, HeartbeatPayload};

pub struct LivenessTable {
    me: ServerId,
    started: Moment,
    /// What this server tells the others.
    own: HeartbeatPayload,
    /// The replicas that the host last called cold.
    pub cold: Vec<PartitionId>,
    up: BTreeMap<ServerId, Present>,
    /// The servers that hold a lease in each group though the metadata no longer has them there.
    outgoing: BTreeMap<PartitionId, Vec<ServerId>>,
    /// Since when each other server has been down. One may be down though its heartbeats arrive.
    down_since: BTreeMap<ServerId, Moment>,
    /// Since when each disk has been known to hang.
    hung_since: BTreeMap<ServerId, Moment>,
    /// Rises when a server comes or goes, or its condition changes.
    version: u64,
}

struct Present {
    since: Moment,
    heartbeat: HeartbeatPayload,
}

impl LivenessTable {
    pub fn new(me: ServerId, newest_format: FormatVersion, now: Moment) -> Self {
        let own = HeartbeatPayload { newest_format, ..HeartbeatPayload::default() };
        let (up, outgoing, down_since, hung_since) = Default::default();
        Self {
            me,
            started: now,
            own,
            cold: Vec::new(),
            up,
            outgoing,
            down_since,
            hung_since,
            version: 0,
        }
    }

    pub fn set_load(&mut self, load: f32) {
        // Steps of 5% keep an idle cluster from making a new view at every heartbeat.
        self.own.load_percent = 5 * (load.clamp(0.0, 1.0) * 20.0).round() as u8;
    }

    pub fn set_vitals(&mut self, Vitals { strain, cold, .. }: Vitals) {
        self.own.strain_percent = (100.0 * strain.clamp(0.0, 1.0)) as u8;
        self.cold = cold;
    }

    pub fn set_hints(&mut self, digest: u64) {
        self.own.hints = digest;
    }

    pub fn hints(&self, server: ServerId) -> Option<u64> {
        self.up.get(&server).map(|present| present.heartbeat.hints)
    }

    /// Puts this server's condition in its heartbeats, and reads the conditions of the others. A
    /// server whose heartbeat payload cannot be decoded counts as down. Returns one such server and
    /// its error, if there are any.
    pub fn refresh(
        &mut self,
        own: Condition,
        metadata: &Metadata,
        groups: &mut Groups,
        now: Moment,
    ) -> Option<(ServerId, Unreadable)> {
        groups.set_disk_full(own.disk_full);
        self.own.condition = own;
        groups.set_payload(wire::encode(&self.own));
        let mut unreadable = None;
        self.up.retain(|server, _| metadata.servers.contains_key(server));
        for &server in metadata.servers.keys() {
            let mut heard = || match groups.peer(server).filter(|peer| peer.up)?.payload {
                // A server's first heartbeat may be sent before its payload has been set.
                payload if payload.is_empty() => Some(HeartbeatPayload::default()),
                payload => format::decode(payload).map_err(|e| unreadable = Some((server, e))).ok(),
            };
            let heartbeat = if server == self.me { Some(self.own.clone()) } else { heard() };
            let before = self.up.remove(&server);
            let condition = heartbeat.as_ref().map(|heartbeat| &heartbeat.condition);
            self.version +=
                u64::from(condition != before.as_ref().map(|before| &before.heartbeat.condition));
            let since = before.map_or(now, |before| before.since);
            self.up.extend(heartbeat.map(|heartbeat| (server, Present { since, heartbeat })));
        }
        let down = metadata.servers.keys().copied().filter(|server| !self.up.contains_key(server));
        self.down_since = lasting(&self.down_since, down, now);
        let hung = lasting(&self.hung_since, groups.hung_disks(REQUEST_TIMEOUT, now), now);
        self.version += u64::from(hung != self.hung_since);
        self.hung_since = hung;
        self.outgoing.clear();
        for &server in self.up.keys() {
            for &group in groups.leases_of(server) {
                if !metadata.placement(group).contains(&server)
                    && !metadata.read_replicas(group).contains(&server)
                {
                    self.outgoing.entry(group).or_default().push(server);
                }
            }
        }
        unreadable
    }

    pub fn down_since(&self, server: ServerId) -> Option<Moment> {
        self.down_since.get(&server).copied()
    }

    pub fn hung_since(&self, server: ServerId) -> Option<Moment> {
        self.hung_since.get(&server).copied()
    }

    pub fn outgoing(&self, group: PartitionId) -> &[ServerId] {
        self.outgoing.get(&group).map_or(&[], Vec::as_slice)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn started(&self) -> Moment {
        self.started
    }

    /// Whether this server has told the others that its disk is full.
    pub fn is_own_disk_full(&self) -> bool {
        self.own.condition.disk_full
    }

    pub fn live_servers(&self) -> Vec<ServerId> {
        self.up.keys().copied().collect()
    }

    /// The other servers that are up.
    pub fn live_peers(&self) -> impl Iterator<Item = ServerId> {
        self.up.keys().copied().filter(|&server| server != self.me)
    }

    /// The servers that are up.
    pub fn heartbeats(&self) -> impl Iterator<Item = (ServerId, &HeartbeatPayload)> {
        self.up.iter().map(|(&server, present)| (server, &present.heartbeat))
    }

    /// The servers that are about to stop.
    pub fn leaving(&self) -> impl Iterator<Item = ServerId> {
        self.heartbeats().filter_map(|(server, beat)| beat.condition.leaving.then_some(server))
    }

    pub fn is_up(&self, server: ServerId) -> bool {
        self.up.contains_key(&server)
    }

    pub fn up_since(&self, server: ServerId) -> Moment {
        self.up.get(&server).map_or(Moment::NEVER, |present| present.since)
    }

    /// `None` if the server is down.
    pub fn condition(&self, server: ServerId) -> Option<&Condition> {
        self.up.get(&server).map(|present| &present.heartbeat.condition)
    }
}

/// Since when each of `servers` has been in a state, given that for the ones that were in it before.
fn lasting(
    before: &BTreeMap<ServerId, Moment>,
    servers: impl Iterator<Item = ServerId>,
    now: Moment,
) -> BTreeMap<ServerId, Moment> {
    servers.map(|server| (server, before.get(&server).copied().unwrap_or(now))).collect()
}
