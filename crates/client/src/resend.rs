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
    items: Vec<T>,
    patience: Duration,
    write: impl AsyncFn(Vec<T>) -> Result<Vec<WriteResult>, E>,
) -> Result<Vec<WriteResult>, E> {
    resend(items, patience, false, write).await
}

/// The same for items that all have versions, which are also sent again if their outcome is unknown. It returns
/// the results that are neither saved nor stale. While any is unknown it does so even if a later try fails.
pub async fn resend_versioned<T: Clone, E>(
    items: Vec<T>,
    patience: Duration,
    write: impl AsyncFn(Vec<T>) -> Result<Vec<WriteResult>, E>,
) -> Result<Vec<WriteResult>, E> {
    resend(items, patience, true, write).await
}

async fn resend<T: Clone, E>(
    mut items: Vec<T>,
    patience: Duration,
    has_versions: bool,
    write: impl AsyncFn(Vec<T>) -> Result<Vec<WriteResult>, E>,
) -> Result<Vec<WriteResult>, E> {
    let mut is_in_doubt = vec![false; items.len()];
    let mut last_saved_at = Instant::now();
    let mut unsaved = Vec::new();
    loop {
        let results = match write(items.clone()).await {
            // An error would say that none of them can take effect.
            Err(_) if is_in_doubt.contains(&true) => return Ok(unsaved),
            results => results?,
        };
        let sent = items.len();
        unsaved.clear();
        let tried = items.into_iter().zip(is_in_doubt).zip(results).filter(|(_, of)| !of.is_done());
        (items, is_in_doubt) = (Vec::new(), Vec::new());
        for ((item, was_in_doubt), result) in tried {
            // An earlier copy may still take effect, whatever became of this one.
            let outcome = if was_in_doubt { Outcome::Unknown } else { result.outcome };
            items.push(item);
            is_in_doubt.push(outcome == Outcome::Unknown);
            unsaved.push(WriteResult { outcome, ..result });
        }
        if unsaved.len() < sent {
            last_saved_at = Instant::now();
        }
        let is_final = |one: &WriteResult| {
            one.outcome == Outcome::Unknown && !has_versions || one.code.is_some()
        };
        if unsaved.is_empty() || unsaved.iter().any(is_final) || last_saved_at.elapsed() > patience
        {
            return Ok(unsaved);
        }
        sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[tokio::test]
    async fn a_later_error_does_not_hide_an_unknown_outcome() {
        let has_tried = AtomicBool::new(false);
        let write = async |_| {
            let (string_id, partition, reason, code) = (None, None, None, None);
            let outcome = Outcome::Unknown;
            let unknown = WriteResult { id: 1, string_id, outcome, partition, reason, code };
            if has_tried.swap(true, Ordering::Relaxed) { Err("refused") } else { Ok(vec![unknown]) }
        };
        let unsaved = resend_versioned(vec![1], Duration::MAX, write).await.unwrap();
        assert_eq!(Vec::from_iter(unsaved.iter().map(|it| it.outcome)), [Outcome::Unknown]);
    }
}
