//! Upserts and deletes. Every item ends saved, refused or unknown, whatever happens to the call.

use std::time::Duration;

use trellis_api::{Outcome, Point, Result, WriteResult, limits, proto};

use crate::Client;
use crate::call::{Failure, call};

impl Client {
    /// Inserts or overwrites points, and gives one result for each, in order.
    ///
    /// An error means that the request is at fault and changed nothing.
    pub async fn upsert(&self, collection: &str, points: Vec<Point>) -> Result<Vec<WriteResult>> {
        let ids: Vec<u64> = points.iter().map(|point| point.id).collect();
        let request = proto::UpsertRequest { collection: collection.to_owned(), points };
        limits::size(prost::Message::encoded_len(&request), limits::MAX_BODY_BYTES)?;
        results(&ids, call!(self, upsert(request), IfNotTaken, timeout(&ids)))
    }

    /// Deletes points, and gives one result for each, in order. Deleting an absent id is saved.
    ///
    /// An error means that the request is at fault and changed nothing.
    pub async fn delete(&self, collection: &str, ids: Vec<u64>) -> Result<Vec<WriteResult>> {
        limits::batch("ids", ids.len())?;
        let request = proto::IdsRequest { collection: collection.to_owned(), ids: ids.clone() };
        results(&ids, call!(self, delete(request), IfNotTaken, timeout(&ids)))
    }
}

/// The client's time-out for a write. It is a little longer than the server's, so that the server's
/// outcome for each item arrives first.
fn timeout(ids: &[u64]) -> Duration {
    limits::write_timeout(ids.len()) + Duration::from_secs(1)
}

fn results(ids: &[u64], reply: Result<proto::WriteReply, Failure>) -> Result<Vec<WriteResult>> {
    let (outcome, error) = match reply {
        Ok(reply) => return Ok(reply.results.into_iter().map(Into::into).collect()),
        Err(Failure::NotTaken(error)) if error.code.blames_request() => return Err(error),
        Err(Failure::NotTaken(error)) => (Outcome::Refused, error),
        Err(Failure::InDoubt(error)) => (Outcome::Unknown, error),
    };
    let reason = Some(error.message);
    let result = |&id| WriteResult { id, outcome, partition: None, reason: reason.clone() };
    Ok(ids.iter().map(result).collect())
}
