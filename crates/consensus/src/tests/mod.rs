//! Whole clusters in virtual time, and a model of the lease protocol.

mod absences;
mod ambushes;
mod cluster;
mod deputies;
mod dilemmas;
mod disks;
mod dropped_witnesses;
mod embargoes;
mod failover;
mod garbage;
mod halting;
mod host;
mod lease_model;
mod majorities;
mod membership;
mod memory_snapshots;
mod quorums;
mod random;
mod replication;
mod revival;
mod slow_elections;
mod unnoticed_disks;
mod witnesses;
