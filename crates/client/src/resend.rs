//! Sending a write's refused items again.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use trellis_api::{Outcome, WriteResult};

const PAUSE: Duration = Duration::from_millis(200);

/// Writes `items`, and then those that were refused, until none has been saved for `patience`.
/// `write` must give one result for each item, in order. Returns the results that are not saved.
///
/// It stops at the first unknown outcome. A second copy of that item could undo another client's
/// write, and its being saved would not stop the first from taking effect later.
pub async fn resend_refused<T: Clone, E>(
    mut items: Vec<T>,
    patience: Duration,
    write: impl AsyncFn(Vec<T>) -> Result<Vec<WriteResult>, E>,
) -> Result<Vec<WriteResult>, E> {
    let mut last_saved_at = Instant::now();
    loop {
        let results = write(items.clone()).await?;
        let sent = items.len();
        let unsaved: Vec<_>;
        (items, unsaved) =
            items.into_iter().zip(results).filter(|(_, of)| of.outcome != Outcome::Saved).unzip();
        if unsaved.len() < sent {
            last_saved_at = Instant::now();
        }
        let is_final = |one: &WriteResult| one.outcome == Outcome::Unknown || one.code.is_some();
        if unsaved.is_empty() || unsaved.iter().any(is_final) || last_saved_at.elapsed() > patience
        {
            return Ok(unsaved);
        }
        sleep(PAUSE).await;
    }
}
