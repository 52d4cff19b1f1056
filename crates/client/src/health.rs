//! What a client believes about one server: how busy it is, and whether to avoid it. The rules are
//! those of [`FailureDetector`], to which this adds a clock and a lock.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_routing::FailureDetector;
use trellis_types::{Moment, ServerId};

/// One detector judges all of a client's servers, because it compares them.
pub type SharedDetector = Arc<Mutex<FailureDetector>>;

pub fn new_detector() -> SharedDetector {
    // An ejected server is probed, so no search need be risked on one that is still silent.
    Arc::new(Mutex::new(FailureDetector::new(Duration::MAX)))
}

pub fn now() -> Moment {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment::ZERO + EPOCH.elapsed()
}

pub struct ServerHealth {
    pub server: ServerId,
    pub detector: SharedDetector,
    /// The other servers have stopped hearing from it, so its leases are running out.
    reported_down: AtomicBool,
    /// The bits of an `f32`.
    load: AtomicU32,
}

impl ServerHealth {
    pub fn new(server: ServerId, detector: SharedDetector) -> Self {
        Self { server, detector, reported_down: false.into(), load: 0.into() }
    }

    /// The server's load raised by its backlog, or `None` if it should be avoided.
    pub fn load_score(&self, now: Moment) -> Option<f32> {
        let (load, detector) = (f32::from_bits(self.load.load(Relaxed)), self.detector.lock());
        let is_avoided = self.is_reported_down() || detector.is_ejected(self.server, now);
        (!is_avoided).then(|| detector.load_score(self.server, load, now))
    }

    pub fn is_usable(&self) -> bool {
        self.load_score(now()).is_some()
    }

    /// Takes in what comes with a batch of the server's answers.
    pub fn hear_answers(&self, load: f32, backlog: u32) {
        self.load.store(load.to_bits(), Relaxed);
        self.detector.lock().hear(self.server, backlog, now());
    }

    /// Takes in what another server says of this one.
    pub fn hear_report(&self, load: Option<f32>) {
        self.reported_down.store(load.is_none(), Relaxed);
        self.load.store(load.unwrap_or_default().to_bits(), Relaxed);
    }

    pub fn is_reported_down(&self) -> bool {
        self.reported_down.load(Relaxed)
    }
}

impl Drop for ServerHealth {
    /// Nobody probes the server any more, so an ejection would never end.
    fn drop(&mut self) {
        self.detector.lock().forget(self.server);
    }
}
