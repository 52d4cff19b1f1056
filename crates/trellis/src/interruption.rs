//! The signals that end a command. One that has temporary files catches them, so as to remove those.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Catches the signals from now on. The future resolves at the first.
pub fn interruption() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
