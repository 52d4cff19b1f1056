//! The order in which a new collection is filled by upserts. Its frame is chosen from the first batch that has
//! any vector, which must not be one that has only a few among many points without.

use std::pin::pin;

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use trellis_client::Point;

use crate::append::next_batch;

/// So many points are brought forward. A server chooses a frame from no more.
const LEADING_POINTS: usize = 256;

/// The points that `batches` gives each time, beginning with some that have the collection's `first` dense vector.
pub async fn vectors_first<S: Stream<Item = Result<Vec<Point>>>, F: Fn() -> S>(
    batches: F,
    first: Option<&str>,
) -> Result<impl Stream<Item = Result<Vec<Point>>> + use<S, F>> {
    let wanted = if first.is_some() { LEADING_POINTS } else { 0 };
    let name = first.unwrap_or_default().to_owned();
    let has_it = move |point: &Point| match &*name {
        "" => !point.vector.is_empty(),
        name => point.vectors.contains_key(name),
    };
    let (mut leading, mut all) = (Vec::new(), pin!(batches()));
    while leading.len() < wanted
        && let Some(batch) = all.try_next().await?
    {
        leading.extend(batch.into_iter().filter(&has_it).take(wanted - leading.len()));
    }
    let (mut to_skip, mut leading) = (leading.len(), leading.into_iter());
    let rest = batches().try_filter_map(move |mut batch| {
        batch.retain(|point| {
            let was_sent = to_skip > 0 && has_it(point);
            to_skip -= usize::from(was_sent);
            !was_sent
        });
        std::future::ready(Ok(Some(batch).filter(|batch| !batch.is_empty())))
    });
    Ok(stream::iter(std::iter::from_fn(move || next_batch(&mut leading)).map(Ok)).chain(rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_batch_has_only_points_with_vectors_and_each_point_is_sent_once() {
        for (one_in, leading) in [(1, 256), (10, 256), (100, 50)] {
            let point = |id: u64| Point::new(id, vec![1.0; (id % one_in == one_in - 1).into()]);
            let batch = |nth: u64| Ok(Vec::from_iter((100 * nth..100 * (nth + 1)).map(point)));
            let batches = vectors_first(|| stream::iter((0..50).map(batch)), Some("")).await;
            let batches: Vec<_> = batches.unwrap().try_collect().await.unwrap();
            assert!(batches[0].iter().all(|point| !point.vector.is_empty()));
            assert_eq!(batches[0].len(), leading);
            let mut ids = Vec::from_iter(batches.concat().iter().map(|point| point.id));
            ids.sort_unstable();
            assert!(ids.into_iter().eq(0..5000));
        }
    }
}
