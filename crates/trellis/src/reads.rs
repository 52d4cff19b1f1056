//! Reads that outlast an outage, a slow link and large payloads, for commands that go through many points.

use std::cell::Cell;
use std::time::{Duration, Instant};

use trellis_client::{Error, ErrorCode, Id, StoredPoint};

/// After a get as quick as this, one of twice the size is still well within its time limit.
const QUICK_GET: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Gets points, fewer at a time from now on if their payloads make a reply too large. Any other
/// failure may be due to a slow link, so it too makes the gets smaller, until they prove quick.
pub async fn get(
    read: &impl AsyncFn(Vec<Id>) -> Result<Vec<StoredPoint>, Error>,
    patience_s: u64,
    ids: Vec<Id>,
    ids_per_get: &Cell<usize>,
) -> Result<Vec<StoredPoint>, Error> {
    let (mut points, mut rest, link_carries) = (Vec::new(), &ids[..], Cell::new(ids.len()));
    while !rest.is_empty() {
        let get_some = async || {
            let part = &rest[..rest.len().min(ids_per_get.get()).min(link_carries.get())];
            let began = Instant::now();
            match read(part.to_vec()).await {
                Ok(found) => {
                    if began.elapsed() < QUICK_GET {
                        link_carries.set(2 * part.len());
                    }
                    Ok((found, part.len()))
                }
                Err(error) if error.code == ErrorCode::TooLarge && part.len() > 1 => {
                    ids_per_get.set(ids_per_get.get().min(part.len() / 2));
                    Ok((Vec::new(), 0))
                }
                Err(error) => {
                    link_carries.set(part.len().div_ceil(4));
                    Err(error)
                }
            }
        };
        let (found, asked) = insist(patience_s, get_some).await?;
        points.extend(found);
        rest = &rest[asked..];
    }
    Ok(points)
}

/// Retries a read for up to `patience_s` seconds, unless the request itself is at fault.
pub async fn insist<T, F>(patience_s: u64, read: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let began = Instant::now();
    loop {
        match read().await {
            Err(e) if !e.code.blames_request() && began.elapsed().as_secs() < patience_s => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn gets_grow_again_after_an_outage() {
        let sizes = RefCell::new(Vec::new());
        let read = async |ids: Vec<Id>| {
            sizes.borrow_mut().push(ids.len());
            let is_down = sizes.borrow().len() <= 2;
            if is_down { Err(Error::new(ErrorCode::Unavailable, "down")) } else { Ok(Vec::new()) }
        };
        get(&read, 60, (0..16).map(Id::Integer).collect(), &Cell::new(16)).await.unwrap();
        assert_eq!(sizes.into_inner(), [16, 4, 1, 2, 4, 8, 1]);
    }
}
