//! The writes that a stopping server has to answer before it exits.
//!
//! The node knows of a write only from when it is decoded until its outcome is decided. A large one spends
//! long in arriving and in being answered, and a client whose connection closed then could not learn its outcome.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use trellis_types::timing::ROUTES_TIMEOUT;

const POLL_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct OpenWrites(Mutex<OpenWrite>);

/// Held from a write's headers until its reply has been sent.
#[derive(Clone, Default)]
pub struct OpenWrite(Arc<()>);

impl OpenWrites {
    pub fn begin(&self) -> OpenWrite {
        self.0.lock().clone()
    }

    /// Reports, again and again, whether any is open. Those that begin after clients have had time to turn
    /// elsewhere do not count, or a client that never does would keep the server from stopping.
    pub async fn watch(&self, report: impl Fn(bool)) {
        let counted = Arc::downgrade(&self.0.lock().0);
        let while_clients_turn = async {
            loop {
                report(counted.strong_count() > 1);
                sleep(POLL_EVERY).await;
            }
        };
        timeout(ROUTES_TIMEOUT, while_clients_turn).await.ok();
        *self.0.lock() = OpenWrite::default();
        while counted.strong_count() > 0 {
            report(true);
            sleep(POLL_EVERY).await;
        }
        report(false);
    }
}
