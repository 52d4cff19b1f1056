//! Lets an export with `--allow-partial` leave out the points that are in bad blocks.
//!
//! A get of such a point times out, as one does in an outage. So a point is left out only if it cannot be got
//! by itself either, while every partition has a leader and one is known to be damaged.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use trellis_client::{Client, Error, ErrorCode, Id, StoredPoint};

/// Each point in a bad block takes up one of these until its get times out.
const GETS_AT_ONCE: usize = 256;

pub struct SkippingReader<'a> {
    client: &'a Client,
    collection: &'a str,
    skipped: RefCell<Vec<Id>>,
}

impl<'a> SkippingReader<'a> {
    pub fn new(client: &'a Client, collection: &'a str) -> Self {
        Self { client, collection, skipped: RefCell::default() }
    }

    pub async fn get(&self, ids: Vec<Id>) -> Result<Vec<StoredPoint>, Error> {
        let error = match self.get_all(ids.clone()).await {
            Err(error) if self.is_due_to_damage(&error).await => error,
            outcome => return outcome,
        };
        let get_one = async |at: usize| (at, self.get_all(vec![ids[at].clone()]).await);
        let replies = stream::iter(0..ids.len()).map(get_one).buffer_unordered(GETS_AT_ONCE);
        let replies: BTreeMap<_, _> = replies.collect().await;
        let (mut points, mut unread) = (Vec::new(), Vec::new());
        for (id, reply) in ids.into_iter().zip(replies.into_values()) {
            match reply {
                Ok(found) => points.extend(found),
                Err(error) if is_time_out(&error) => unread.push(id),
                Err(error) => return Err(error),
            }
        }
        if !unread.is_empty() && !self.is_due_to_damage(&error).await {
            return Err(error);
        }
        self.skipped.borrow_mut().extend(unread);
        Ok(points)
    }

    /// Names the points that were left out, and returns whether there were any.
    pub fn report(&self) -> bool {
        let skipped = self.skipped.borrow();
        skipped.iter().for_each(|id| eprintln!("warning: left out id {id}, which cannot be read"));
        !skipped.is_empty()
    }

    async fn get_all(&self, ids: Vec<Id>) -> Result<Vec<StoredPoint>, Error> {
        Ok(self.client.get_surviving(self.collection, ids).await?.points)
    }

    async fn is_due_to_damage(&self, error: &Error) -> bool {
        is_time_out(error)
            && self.client.cluster().await.is_ok_and(|status| {
                let own = || status.partitions.iter().filter(|it| it.collection == self.collection);
                own().all(|it| it.leader.is_some()) && own().any(|it| it.damaged)
            })
    }
}

fn is_time_out(error: &Error) -> bool {
    matches!(error.code, ErrorCode::DeadlineExceeded | ErrorCode::Unavailable)
}
