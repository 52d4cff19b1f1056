//! Keeps searches from a server that is too far away to answer them in time.
//!
//! Its late answers and its probes would keep readmitting it, and to a distant client its searches never look overdue
//! before their deadline. So after a search has had no answer, its server's round trip is compared with another's.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_types::timing::ROUTES_TIMEOUT;

use crate::routes::Routes;
use crate::server::{PROBE_INTERVAL, Server, Stub, answers_within};

/// A round trip is too long if it takes this share of a search's time, and so many times another server's.
const MOST_OF_DEADLINE: f32 = 0.8;
const MOST_OF_OTHERS: f32 = 1.3;
/// One long trip may only have met a stall.
const TRIPS_TO_AVOID: u32 = 2;

impl Server {
    /// Call this if a search has waited for this server for all of its `time`.
    pub fn check_distance(self: &Arc<Self>, routes: &Arc<Routes>, time: Duration) {
        if !self.health.is_being_timed.swap(true, Relaxed) {
            self.runtime.spawn(watch(Arc::downgrade(self), Arc::downgrade(routes), time));
        }
    }
}

/// Times round trips until one is short enough.
async fn watch(server: Weak<Server>, routes: Weak<Routes>, time: Duration) -> Option<()> {
    let health = server.upgrade()?.health.clone();
    for trips in 1.. {
        let own = server.upgrade().map(|server| (server.id, server.stub()))?;
        let other = routes.upgrade()?.any_server(&[own.0]).map(|other| other.stub());
        let trip = |stub: Option<Stub>| async move {
            let began = Instant::now();
            Some((answers_within(stub?, time + ROUTES_TIMEOUT).await, began.elapsed()))
        };
        let (Some((_, own)), Some((true, other))) = futures::join!(trip(Some(own.1)), trip(other))
        else {
            break;
        };
        if own < time.mul_f32(MOST_OF_DEADLINE).max(other.mul_f32(MOST_OF_OTHERS)) {
            break;
        }
        if trips >= TRIPS_TO_AVOID {
            health.is_too_far.store(true, Relaxed);
            sleep(PROBE_INTERVAL).await;
        }
    }
    health.is_too_far.store(false, Relaxed);
    sleep(PROBE_INTERVAL).await;
    health.is_being_timed.store(false, Relaxed);
    Some(())
}
