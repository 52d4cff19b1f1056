//! Founding a Raft group again after all of its replicas have been lost, when an operator has asked
//! for a revival.
//!
//! A replica that is only down or cut off must never be taken for lost. So *every* server of the
//! cluster has to answer, several times over, that it has no replica of the group and cannot start
//! one, and all must have the same version of the metadata. A log that was set aside may hold a
//! replica, so no server with one gives that answer.
//!
//! - The metadata begins again from that version. Only its first voter may found it, so that two
//!   servers that were asked cannot found two groups.
//! - A partition begins again marked as lost. It then seals its collection, whose other partitions
//!   can be searched and exported (see `replica::leader::custodian`). It is empty, unless a server has
//!   rescued records from a damaged replica. That server lets no other found it.

use std::collections::{BTreeMap, BTreeSet};

use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{METADATA_GROUP, MetadataCommand};
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;
use super::changes::{self, MetadataChanges};
use super::metadata_voter::MetadataVoter;
use super::replicas::Replicas;
use super::roll_call::RollCall;
use crate::wire::{Message, RefoundingMessage};

/// How many polls must find no replica. The answers to one poll are not given at one moment, so one
/// alone could miss a replica that was on the move.
const UNANIMOUS_POLLS: u32 = 3;
/// A reason not to go on is logged once in so many polls.
const POLLS_PER_COMPLAINT: u64 = 10;

pub struct Refounding {
    /// Starts from a random number, so that an answer to an earlier boot does not count.
    round: u64,
    /// The groups that may be lost, each with how many polls in a row have found no replica.
    suspects: BTreeMap<PartitionId, u32>,
    /// The servers that have yet to answer this round.
    awaited: BTreeSet<ServerId>,
    /// The version of the metadata that they must have.
    version: u64,
    /// The groups that each server lacked, by its last answer.
    lacked: BTreeMap<ServerId, Vec<PartitionId>>,
}

impl Refounding {
    pub fn new(seed: u64) -> Self {
        let (suspects, awaited, lacked) = Default::default();
        Self { round: seed, suspects, awaited, version: 0, lacked }
    }

    /// Asks every server about the groups that have no leader, and no replica here.
    pub fn poll(&mut self, cx: &mut MemberContext, replicas: &Replicas, roll_call: &RollCall) {
        let suspects = groups_in_service(cx)
            .filter(|&group| cx.groups.may_revive() || replicas.rescued(group).is_some())
            .filter(|&group| has_no_trace_of(cx, replicas, group));
        let polls = |group| (group, self.suspects.get(&group).copied().unwrap_or(0));
        self.suspects = suspects.map(polls).collect();
        let silent = std::mem::take(&mut self.awaited);
        if self.suspects.is_empty() {
            return;
        }
        self.round = self.round.wrapping_add(1);
        let may_complain = self.round.is_multiple_of(POLLS_PER_COMPLAINT);
        let groups = Vec::from_iter(self.suspects.keys().copied());
        if let Some(why) = roll_call.obstacle(cx) {
            if may_complain {
                tracing::warn!(?groups, "not reviving the group if no replica is left: {why}");
            }
            return;
        }
        if may_complain && !silent.is_empty() {
            tracing::warn!(
                ?groups,
                servers = ?silent,
                "not reviving the group if no replica is left: these servers have not answered; \
                 start them, with empty data directories if their disks are lost"
            );
        }
        self.version = cx.metadata.version;
        self.awaited = cx.metadata.servers.keys().copied().collect();
        for &server in &self.awaited {
            let ask = RefoundingMessage::Ask { round: self.round, groups: groups.clone() };
            cx.send(server, Message::Refounding(ask));
        }
    }

    pub fn handle_message(
        &mut self,
        cx: &mut MemberContext,
        replicas: &Replicas,
        metadata_voter: &mut MetadataVoter,
        changes: &mut MetadataChanges,
        from: ServerId,
        message: RefoundingMessage,
    ) {
        match message {
            RefoundingMessage::Ask { round, mut groups } => {
                groups.retain(|&group| has_no_trace_of(cx, replicas, group));
                // Two servers with rescued records would refuse each other, so the higher one yields.
                let refuses = |group| self.lacked.get(&from).is_some_and(|it| !it.contains(&group));
                let may_found = |group| from == cx.me || from < cx.me && refuses(group);
                groups.retain(|&group| replicas.rescued(group).is_none() || may_found(group));
                if cx.has_old_log && !groups.is_empty() {
                    if round.is_multiple_of(POLLS_PER_COMPLAINT) {
                        tracing::warn!(
                            ?groups,
                            "not reviving the group if no replica is left: this server has a log \
                             that was set aside; put it back, or to give it up, move the \
                             `set-aside-*` files out of the data directory and restart the server"
                        );
                    }
                    groups.clear();
                }
                let answer =
                    RefoundingMessage::Lacks { round, version: cx.metadata.version, groups };
                cx.send(from, Message::Refounding(answer));
            }
            RefoundingMessage::Lacks { round, version, groups } if round == self.round => {
                self.suspects.retain(|group, _| groups.contains(group));
                self.lacked.insert(from, groups);
                let is_current = version == self.version && version == cx.metadata.version;
                if is_current && self.awaited.remove(&from) && self.awaited.is_empty() {
                    self.conclude(cx, replicas, changes);
                }
            }
            RefoundingMessage::FoundMetadata { version, founder }
                if (version, founder) == (cx.metadata.version, cx.groups.incarnation())
                    && has_no_trace_of(cx, replicas, METADATA_GROUP) =>
            {
                metadata_voter.refound(cx)
            }
            RefoundingMessage::Lacks { .. } | RefoundingMessage::FoundMetadata { .. } => {}
        }
    }

    /// Every server has answered that it lacks all of the suspects.
    fn conclude(
        &mut self,
        cx: &mut MemberContext,
        replicas: &Replicas,
        changes: &mut MetadataChanges,
    ) {
        self.suspects.values_mut().for_each(|polls| *polls += 1);
        for (group, _) in self.suspects.extract_if(.., |_, polls| *polls >= UNANIMOUS_POLLS) {
            let manifest = replicas.rescued(group).unwrap_or_default();
            let Ok(mut origin) = changes::origin(cx, cx.metadata.voters(group), manifest) else {
                continue;
            };
            if group == METADATA_GROUP {
                let (to, founder) = origin.initial_members[0];
                let found = RefoundingMessage::FoundMetadata { version: self.version, founder };
                cx.send(to, Message::Refounding(found));
            } else if cx.has_leader(METADATA_GROUP) {
                tracing::error!(
                    partition = %group,
                    "no server has a replica, so the partition's vectors are given up for lost"
                );
                origin.losses = cx.metadata.losses(group) + 1;
                changes.propose_unasked(cx, MetadataCommand::Refound(group, origin));
            }
        }
    }
}

/// The metadata, and the partitions of all collections that are not still being imported.
pub fn groups_in_service(cx: &MemberContext) -> impl Iterator<Item = PartitionId> {
    cx.metadata.groups().filter(|group| {
        let partition = cx.metadata.partitions.get(group);
        let collection = partition.and_then(|p| cx.metadata.collections.get(&p.collection));
        collection.is_none_or(|collection| collection.is_visible())
    })
}

fn has_no_trace_of(cx: &MemberContext, replicas: &Replicas, group: PartitionId) -> bool {
    !cx.has_leader(group) && cx.groups.status(group).is_none() && !replicas.may_start(cx, group)
}
