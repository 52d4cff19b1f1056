//! Makes a worker whose disk has hung fail its calls, as a dead server would. Its server still answers
//! pings, and a stage may rightly take hours, so nobody else could tell.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use trellis_api::{Error, Result};
use trellis_store::{Disk, PAGE_BYTES, Pages, TemporaryFile};

const TICK: Duration = Duration::from_secs(1);
/// An import keeps a disk busy, so one write may be slow. Counting ticks leaves out a pause of the process.
const MOST_TICKS: u32 = 10;

/// The disk is watched while a clone of this exists.
#[derive(Clone)]
pub struct DiskWatch(watch::Receiver<bool>);

impl DiskWatch {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (has_hung, receiver) = watch::channel(false);
        tokio::spawn(async move {
            while !has_hung.is_closed() {
                if !answers(disk.clone()).await {
                    has_hung.send_replace(true);
                    return;
                }
                sleep(TICK).await;
            }
        });
        Self(receiver)
    }

    pub async fn unless_hung<T>(mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            _ = self.0.wait_for(|&has_hung| has_hung) => Err(Error::unavailable("its disk has hung")),
            outcome = work => outcome,
        }
    }
}

/// Whether a small write ends in time. If it fails, so do the import's own, which say why.
async fn answers(disk: Arc<dyn Disk>) -> bool {
    let mut write = pin!(spawn_blocking(move || {
        let temporary = TemporaryFile::new(&disk)?;
        temporary.file.write_at(&Pages::zeroed(PAGE_BYTES), 0)?;
        temporary.file.sync()
    }));
    for _ in 0..MOST_TICKS {
        if timeout(TICK, &mut write).await.is_ok() {
            return true;
        }
    }
    false
}
