//! How busy other servers are at this very moment, which decides between a partition's replicas.
//!
//! A server's load is a mean that arrives some tenths of a second late. Steering by that alone
//! sends everything to one replica, and then everything to another. So every baton and every batch
//! of answers also carries its thread's **backlog**: the searches that it has in hand.
//! See journal/hot-regions.md.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_types::{Moment, ServerId};

/// A backlog of this many counts for as much as going from idle to fully loaded.
const SEARCHES_PER_LOAD: f32 = 15.0;
/// Beyond this a server is turning searches away, and one is as bad as another.
const MAX_BACKLOG: u32 = 200;
/// News counts for half at this age. A server that is avoided sends none, and must be tried again.
const HALF_STALE: Duration = Duration::from_millis(50);

/// A server's load from 0 to 1, raised by a backlog that was heard of `age` ago.
pub fn strain(load: f32, backlog: u32, age: Duration) -> f32 {
    let freshness = 1.0 / (1.0 + age.div_duration_f32(HALF_STALE));
    load.clamp(0.0, 1.0) + freshness * backlog.min(MAX_BACKLOG) as f32 / SEARCHES_PER_LOAD
}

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
