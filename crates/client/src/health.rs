//! The client's view of one server: how busy it is, and whether to avoid it. The rules are in
//! [`FailureDetector`]. This module adds a clock and a lock.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trellis_routing::FailureDetector;
use trellis_types::{Moment, ServerId};

/// All of a client's servers share one failure detector, because it finds outliers by comparing
/// them.
pub type SharedDetector = Arc<Mutex<FailureDetector>>;

pub fn new_detector() -> SharedDetector {
    // An ejection never expires while the server stays silent. The client probes ejected servers,
    // so it need not risk a search to learn that one has recovered.
    Arc::new(Mutex::new(FailureDetector::new(Duration::MAX)))
}

pub fn now() -> Moment {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment::ZERO + EPOCH.elapsed()
}

pub struct ServerHealth {
    server: ServerId,
    pub detector: SharedDetector,
    /// Whether the routes say that the server is down or stopping, in which case its leases are
    /// running out.
    reported_down: AtomicBool,
    /// The server's last reported load, as the bits of an `f32`.
    load: AtomicU32,
    /// Whether its [round trips](crate::distance) are being timed, and whether they are too long for searches.
    pub is_being_timed: AtomicBool,
    pub is_too_far: AtomicBool,
}

impl ServerHealth {
    pub fn new(server: ServerId, detector: SharedDetector) -> Self {
        let (reported_down, load, is_being_timed, is_too_far) = Default::default();
        Self { server, detector, reported_down, load, is_being_timed, is_too_far }
    }

    /// The server's load raised by its backlog, or `None` if it should be avoided.
    pub fn load_score(&self, now: Moment) -> Option<f32> {
        let (load, detector) = (f32::from_bits(self.load.load(Relaxed)), self.detector.lock());
        let is_avoided = self.is_reported_down()
            || self.is_too_far.load(Relaxed)
            || detector.is_ejected(self.server, now)
            || detector.stalls.has(self.server);
        (!is_avoided).then(|| detector.load_score(self.server, load, now))
    }

    pub fn is_usable(&self) -> bool {
        self.load_score(now()).is_some()
    }

    /// Whether the server has failed this client, whatever its peers say of it.
    pub fn has_failed(&self) -> bool {
        let detector = self.detector.lock();
        detector.is_ejected(self.server, now()) || detector.stalls.has(self.server)
    }

    /// The client has left this address. Calls that still wait there end if it is silent, and the
    /// server starts afresh at its next.
    pub fn retire(&self) {
        self.hear_report(None);
        self.detector.lock().forget(self.server);
    }

    /// Records an answer that came with no word of the server's load.
    pub fn hear(&self) {
        self.detector.lock().hear(self.server, 0, now());
    }

    /// Records the load and backlog that the server sent with a batch of answers.
    pub fn hear_answers(&self, load: f32, backlog: u32) {
        self.load.store(load.to_bits(), Relaxed);
        self.detector.lock().hear(self.server, backlog, now());
    }

    /// Records this server's load as the routes give it. `None` means that it is down or stopping.
    pub fn hear_report(&self, load: Option<f32>) {
        self.reported_down.store(load.is_none(), Relaxed);
        self.load.store(load.unwrap_or_default().to_bits(), Relaxed);
    }

    pub fn is_reported_down(&self) -> bool {
        self.reported_down.load(Relaxed)
    }
}

impl Drop for ServerHealth {
    /// Removes the server from the detector. It will not be probed again, so an ejection would
    /// otherwise never end.
    fn drop(&mut self) {
        self.detector.lock().forget(self.server);
    }
}
