//! Gives the space of removed files back a little at a time, and one file after another.
//!
//! A file system that discards (trims) freed blocks stalls every read while it does so, and folding
//! a graph's layers can remove twenty files at once. See journal/bursts.md.

use std::fs::File;
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use std::{io, thread};

const STEP_BYTES: u64 = 1 << 20;
const PAUSE: Duration = Duration::from_millis(6);
const MAX_WAITING_FILES: usize = 256;

static WAITING: LazyLock<SyncSender<File>> = LazyLock::new(|| {
    let (sender, files) = sync_channel(MAX_WAITING_FILES);
    let free_all = move || files.into_iter().for_each(|file| _ = shrink(&file));
    let _ = thread::Builder::new().name("freeing".into()).spawn(free_all);
    sender
});

/// Queues the last handle of a removed file for the freeing thread. If the queue is full or
/// anything fails, the handle is closed, which frees the rest of the file at once.
pub(super) fn free_gradually(file: File) {
    let _ = WAITING.try_send(file);
}

fn shrink(file: &File) -> io::Result<()> {
    for steps_left in (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        file.set_len(steps_left * STEP_BYTES)?;
        // Sync each step. A journalling file system discards at its next commit, which would
        // otherwise cover many steps at once.
        file.sync_all()?;
        thread::sleep(PAUSE);
    }
    Ok(())
}
