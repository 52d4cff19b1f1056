//! How busy other servers are at this very moment, which decides between a partition's replicas.
//!
//! A server's load is a mean that arrives some tenths of a second late. Steering by that alone
//! sends everything to one replica, and then everything to another. So every baton and every batch
//! of answers also carries its thread's **backlog**: the searches that it has in hand.
//! See journal/hot-regions.md.

use std::collections::BTreeMap;

use trellis_routing::strain;
use trellis_types::{Moment, ServerId};

/// What one thread has last heard from each server.
#[derive(Default)]
pub(crate) struct Backlogs(BTreeMap<ServerId, (u32, Moment)>);

impl Backlogs {
    pub fn hear(&mut self, server: ServerId, backlog: u32, now: Moment) {
        self.0.insert(server, (backlog, now));
    }

    pub fn strain(&self, server: ServerId, load: f32, now: Moment) -> f32 {
        let (backlog, heard) = self.0.get(&server).copied().unwrap_or_default();
        strain(load, backlog, now - heard)
    }
}
