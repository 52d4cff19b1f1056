//! Writes. Every item ends saved, refused or unknown, whatever happens to the call.

use std::time::Duration;

use trellis_api::{Id, Outcome, PayloadChange, Point, Result, WriteResult, limits, proto};

use crate::Client;
use crate::call::{Failure, call};

/// Half the rate below which a server gives up on a request, so that the server decides.
const SLOWEST_BYTES_PER_S: u64 = 16 << 10;

fn points_request(collection: &str, points: Vec<Point>) -> Result<(Vec<Id>, proto::UpsertRequest)> {
    let ids = points.iter().map(Point::id).collect();
    let request =
        proto::UpsertRequest { collection: collection.to_owned(), points, ..Default::default() };
    limits::size(prost::Message::encoded_len(&request), limits::MAX_BODY_BYTES)?;
    Ok((ids, request))
}

impl Client {
    /// Inserts or overwrites points, and gives one result for each, in order.
    ///
    /// An error means that the request is at fault and changed nothing.
    pub async fn upsert(&self, collection: &str, points: Vec<Point>) -> Result<Vec<WriteResult>> {
        let is_new =
            points.iter().any(|point| point.version.is_some() || !point.vectors.is_empty());
        let (ids, request) = points_request(collection, points)?;
        let timeout = timeout(&ids, &request);
        self.write(&ids, is_new, async { call!(self, upsert(request), IfNotTaken, timeout) }).await
    }

    /// As [`upsert`](Self::upsert), but a point keeps the members of its payload, at any depth, that are
    /// not given. No other write can come in between.
    pub async fn merge(&self, collection: &str, points: Vec<Point>) -> Result<Vec<WriteResult>> {
        let (ids, request) = points_request(collection, points)?;
        let timeout = timeout(&ids, &request);
        results(&ids, call!(self, merge(request), IfNotTaken, timeout))
    }

    /// For `trellis import`: has a collection remember deletes, and returns the `fill` for [`upsert_rows`](Self::upsert_rows).
    pub async fn begin_fill(&self, collection: &str) -> Result<u64> {
        let request = proto::CollectionName { collection: collection.to_owned() };
        Ok(call!(self, begin_fill(request), Always, crate::CALL_TIMEOUT)?.number)
    }

    /// For `trellis import`: an upsert that gives way to other writes, as [`proto::UpsertRequest`] says. It needs format 10.
    pub async fn upsert_rows(
        &self,
        collection: &str,
        rows: Vec<Point>,
        fill: Option<u64>,
        spares_members: bool,
    ) -> Result<Vec<WriteResult>> {
        let (ids, request) = points_request(collection, rows)?;
        let request = proto::UpsertRequest { fill, spares_members, ..request };
        let timeout = timeout(&ids, &request);
        results(&ids, call!(self, upsert(request), IfNotTaken, timeout))
    }

    /// Merges changes into the payloads of points that exist, and gives one result for each, in order.
    ///
    /// An error means that the request is at fault and changed nothing.
    pub async fn set_payload(
        &self,
        collection: &str,
        points: Vec<PayloadChange>,
    ) -> Result<Vec<WriteResult>> {
        let ids: Vec<Id> = points.iter().map(PayloadChange::id).collect();
        let is_new = points.iter().any(|change| change.version.is_some());
        let request = proto::SetPayloadRequest { collection: collection.to_owned(), points };
        limits::size(prost::Message::encoded_len(&request), limits::MAX_BODY_BYTES)?;
        let timeout = timeout(&ids, &request);
        self.write(&ids, is_new, async { call!(self, set_payload(request), IfNotTaken, timeout) })
            .await
    }

    /// Deletes points, and gives one result for each, in order. Deleting an absent id is saved.
    ///
    /// An error means that the request is at fault and changed nothing.
    pub async fn delete(&self, collection: &str, ids: Vec<u64>) -> Result<Vec<WriteResult>> {
        self.delete_ids(collection, ids).await
    }

    /// As [`delete`](Self::delete), for ids of either type.
    pub async fn delete_ids(
        &self,
        collection: &str,
        ids: impl IntoIterator<Item: Into<Id>>,
    ) -> Result<Vec<WriteResult>> {
        let ids: Vec<Id> = ids.into_iter().map(Into::into).collect();
        self.delete_at(collection, ids, Vec::new()).await
    }

    /// Deletes each id unless it has a newer version, and has the cluster remember the version for a day.
    pub async fn delete_versioned(
        &self,
        collection: &str,
        deletes: impl IntoIterator<Item = (impl Into<Id>, u64)>,
    ) -> Result<Vec<WriteResult>> {
        let (ids, versions) = deletes.into_iter().map(|(id, version)| (id.into(), version)).unzip();
        self.delete_at(collection, ids, versions).await
    }

    async fn delete_at(
        &self,
        collection: &str,
        ids: Vec<Id>,
        versions: Vec<u64>,
    ) -> Result<Vec<WriteResult>> {
        limits::batch("ids", ids.len())?;
        let is_new = !versions.is_empty();
        let request =
            proto::IdsRequest { versions, ..proto::IdsRequest::new(collection, ids.clone()) };
        limits::size(prost::Message::encoded_len(&request), limits::MAX_QUERY_BYTES)?;
        let timeout = timeout(&ids, &request);
        self.write(&ids, is_new, async { call!(self, delete(request), IfNotTaken, timeout) }).await
    }

    /// Makes the call that `sends` a write, unless it `is_new` in format 9 and the cluster is not.
    async fn write(
        &self,
        ids: &[Id],
        is_new: bool,
        sends: impl Future<Output = Result<proto::WriteReply, Failure>>,
    ) -> Result<Vec<WriteResult>> {
        match self.require_format_9(is_new, "writes can have versions or named vectors").await {
            Ok(()) => results(ids, sends.await),
            Err(error) => results(ids, Err(Failure::NotTaken(error))),
        }
    }
}

/// The client's time-out for a write. It is a little longer than the server's, so that the server's
/// outcome for each item arrives first. The server's begins only once it has the request.
fn timeout(ids: &[Id], request: &impl prost::Message) -> Duration {
    let upload_s = request.encoded_len() as u64 / SLOWEST_BYTES_PER_S;
    limits::write_timeout(ids.len()) + Duration::from_secs(1 + upload_s)
}

fn results(ids: &[Id], reply: Result<proto::WriteReply, Failure>) -> Result<Vec<WriteResult>> {
    let (outcome, error) = match reply {
        Ok(reply) => return Ok(reply.results.into_iter().map(Into::into).collect()),
        Err(Failure::NotTaken(error)) if error.code.blames_request() => return Err(error),
        Err(Failure::NotTaken(error)) => (Outcome::Refused, error),
        Err(Failure::InDoubt(error)) => (Outcome::Unknown, error),
    };
    let reason = Some(error.message);
    let result = |id: &Id| {
        let (id, string_id) = id.clone().into_fields();
        WriteResult { id, string_id, outcome, partition: None, reason: reason.clone(), code: None }
    };
    Ok(ids.iter().map(result).collect())
}
