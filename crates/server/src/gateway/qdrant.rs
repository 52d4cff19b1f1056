//! Serves Qdrant's REST API, by lending this server's calls to `trellis_qdrant`.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use trellis_api::{
    Alias, Collection, CollectionSettings, CollectionUpdate, Error, ErrorCode, GetReply,
    GivenFilter, Id, Outcome, Point, PointPage, Result, SearchReply, SearchRequest, StoredPoint,
    WriteReply, payload, string_key,
};
use trellis_cluster::CollectionMetadata;
use trellis_qdrant::{ADVICE, Backend, Filter, PayloadEdit, Route, Selection, Target};
use trellis_replica::Edit;
use trellis_types::CollectionId;
use trellis_types::payload::Payload;

use super::call::{Call, REPLY_PATIENCE};
use super::connections::Charge;
use super::http::json::parse_body;
use super::pieces::MAX_INLINE_FLOATS;
use crate::handle::from_node;
use crate::query::reply_memory::ReplyMemory;
use crate::query::search::RUNNING_BYTES;
use crate::reads::{BYTES_PER_FLOAT, PAYLOAD_COPIES, POINTS_PER_READ, cursor_at};
use crate::reports::counts::Traffic;
use crate::service::Service;

/// What a point in a reply takes, with its JSON, apart from its vector and its payload.
const POINT_BYTES: usize = 256;
/// A body up to this size is kept, so that its call can be made again.
const MAX_KEPT_BYTES: usize = 128 << 10;

struct OwnCalls<'a> {
    service: &'a Service,
    call: &'a Call,
    body: Mutex<Bytes>,
    /// Present if the body is kept once it has been parsed.
    body_charge: Option<Charge>,
    began: Instant,
    /// Whether one of the server's own calls has failed, and so has counted that in the metrics.
    has_counted_failure: AtomicBool,
    /// For all the points that have been read. One request may make many calls, each of which replaces
    /// the charge of the one before.
    points: Mutex<ReplyMemory>,
}

pub async fn serve(
    service: &Service,
    call: &Call,
    route: Route<'_>,
    query: &str,
    body: Bytes,
) -> Response {
    let mut charge = call.new_charge();
    let is_kept = body.len() <= MAX_KEPT_BYTES && charge.resize(body.len()).is_ok();
    let own = OwnCalls {
        service,
        call,
        body: Mutex::new(if body.is_empty() { "{}".into() } else { body }),
        body_charge: is_kept.then_some(charge),
        began: Instant::now(),
        has_counted_failure: false.into(),
        points: Mutex::new(ReplyMemory::of(call)),
    };
    let result = match trellis_qdrant::answer(&own, route, query).await {
        Ok(result) => trellis_qdrant::success(result, own.elapsed().as_secs_f64()),
        Err(error) => {
            own.count_failure(route, &error);
            return refuse(error);
        }
    };
    drop((own.body, own.body_charge));
    let points = own.points.into_inner();
    let bytes = points.bytes();
    if route.changes_nothing()
        && let Err(error) = points.leave_with(call, REPLY_PATIENCE).await
    {
        return refuse(error);
    }
    let is_small = bytes <= BYTES_PER_FLOAT * MAX_INLINE_FLOATS;
    let print = move || {
        // A buffer that grew would be held twice while it moved.
        let mut json = Vec::with_capacity(bytes);
        match serde_json::to_writer(&mut json, &result) {
            Ok(()) => ([(CONTENT_TYPE, "application/json")], json).into_response(),
            Err(error) => refuse(Error::internal(error)),
        }
    };
    if is_small { print() } else { call.offload(print).await.unwrap_or_else(refuse) }
}

pub fn refuse(error: Error) -> Response {
    let status = StatusCode::from_u16(error.code.http_status()).expect("a valid status");
    (status, Json(trellis_qdrant::failure(&error))).into_response()
}

impl OwnCalls<'_> {
    /// Counts a search or a write that has failed in another of its steps, such as a lookup or a get.
    fn count_failure(&self, route: Route, error: &Error) {
        let traffic = (route.is_search().then_some(Traffic::Searches))
            .or(route.is_write_of_points().then_some(Traffic::Writes));
        if let Some((name, traffic)) = route.collection().zip(traffic)
            && !self.has_counted_failure.load(Ordering::Relaxed)
        {
            self.service.count_failed(name, traffic, 1, error);
        }
    }

    /// Passes on the outcome of a call that counts itself.
    fn counted<T>(&self, outcome: Result<T>, is_whole: impl Fn(&T) -> bool) -> Result<T> {
        self.has_counted_failure.fetch_or(!outcome.as_ref().is_ok_and(is_whole), Ordering::Relaxed);
        outcome
    }

    /// Checks a change of payload against the collection's fields.
    async fn admit(
        &self,
        target: &Target,
        PayloadEdit { json, replaces }: PayloadEdit,
    ) -> Result<Edit> {
        let check = |stored: &CollectionMetadata| {
            ready(payload::validate(&json, &stored.point_schema.fields).map(drop))
        };
        self.service.resolve(&target.name, 1, check).await?;
        Ok(if replaces { Edit::Replace(json.into()) } else { Edit::Merge(json.into()) })
    }

    /// Charges for points, given the number of floats and the payload of each.
    fn hold<'p>(&self, points: impl Iterator<Item = (usize, &'p str)>) -> Result<()> {
        let bytes = |(floats, json): (usize, &str)| {
            POINT_BYTES + BYTES_PER_FLOAT * floats + PAYLOAD_COPIES * json.len()
        };
        self.points.lock().grow(points.map(bytes).sum())
    }

    /// Keeps and charges for only what is selected of the points.
    async fn hold_stored(
        &self,
        mut points: Vec<StoredPoint>,
        selection: &Selection,
    ) -> Result<Vec<StoredPoint>> {
        for point in &mut points {
            selection.trim(point);
            if selection.picks_members() {
                tokio::task::coop::consume_budget().await;
            }
        }
        drop(self.call.take_charge());
        self.hold(points.iter().map(|point| (point.vector.len(), point.payload()))).map(|()| points)
    }
}

fn is_saved(reply: &WriteReply) -> bool {
    reply.results.iter().all(|one| one.outcome == Outcome::Saved)
}

impl Backend for OwnCalls<'_> {
    async fn body<T: DeserializeOwned + Send + 'static>(&self) -> Result<T> {
        let bytes = match self.keeps_body() {
            true => self.body.lock().clone(),
            false => std::mem::take(&mut *self.body.lock()),
        };
        let parsed = parse_body(self.call, bytes, ADVICE).await;
        parsed.map_err(|error| Error {
            message: error.message.replacen(": unknown ", ": not supported: ", 1),
            ..error
        })
    }

    fn keeps_body(&self) -> bool {
        self.body_charge.is_some()
    }

    fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await
    }

    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        self.call.offload(work).await
    }

    async fn collections(&self) -> Result<Vec<Collection>> {
        Ok(self.service.collections().await?.collections)
    }

    async fn collection(&self, name: &str) -> Result<Collection> {
        self.service.collection(name).await
    }

    async fn create_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> Result<Collection> {
        self.service.create_new_collection(name, settings).await
    }

    async fn update_collection(&self, name: &str, update: CollectionUpdate) -> Result<Collection> {
        self.service.update_collection(name, update).await
    }

    async fn delete_collection(&self, name: &str) -> Result<Collection> {
        self.service.delete_collection(name, false).await
    }

    async fn aliases(&self) -> Result<Vec<Alias>> {
        Ok(self.service.aliases().await?.aliases)
    }

    async fn switch_aliases(
        &self,
        changes: BTreeMap<String, Option<String>>,
        assumed: Vec<Alias>,
    ) -> Result<()> {
        self.service.switch_aliases_if(changes, assumed).await
    }

    async fn resolve(&self, name: &str, may_be_stale: bool) -> Result<Target> {
        let read = |stored: &CollectionMetadata| {
            ready(Ok((stored.name.clone(), stored.schema, stored.point_schema.id_type)))
        };
        let (CollectionId(id), (name, schema, id_type)) =
            self.service.resolve(name, may_be_stale.into(), read).await?;
        Ok(Target {
            name: format!("{name}@{id}"),
            id,
            metric: schema.metric,
            datatype: schema.datatype,
            id_type,
        })
    }

    fn distances(&self, target: &Target, query: &[f32], to: &[StoredPoint]) -> Result<Vec<f32>> {
        let view = self.service.handle.view();
        let open = view.collections.get(&CollectionId(target.id));
        let space = &open.ok_or_else(|| from_node(trellis_node::Error::not_served()))?.layout.space;
        let distance = |point: &StoredPoint| {
            Ok(space.distance(query, &space.restore(&point.vector).map_err(Error::internal)?))
        };
        to.iter().map(distance).collect()
    }

    async fn upsert(&self, target: &Target, points: Vec<Point>) -> Result<WriteReply> {
        self.counted(self.service.upsert(self.call, &target.name, points).await, is_saved)
    }

    async fn edit_payloads(&self, target: &Target, ids: Vec<Id>, edit: PayloadEdit) -> Result<()> {
        let edit = self.admit(target, edit).await?;
        self.counted(self.service.edit_ids(self.call, &target.name, &ids, edit).await, |()| true)
    }

    async fn edit_matches(
        &self,
        target: &Target,
        filter: &Filter,
        deadline_ms: u32,
        edit: Option<PayloadEdit>,
    ) -> Result<()> {
        let edit = match edit {
            Some(edit) => self.admit(target, edit).await?,
            None => Edit::Delete,
        };
        let edited =
            self.service.edit_by_filter(self.call, &target.name, filter, Some(deadline_ms), edit);
        self.counted(edited.await.map(drop), |()| true)
    }

    async fn delete(&self, target: &Target, ids: Vec<Id>) -> Result<WriteReply> {
        self.counted(self.service.delete(self.call, &target.name, ids).await, is_saved)
    }

    async fn count(&self, target: &Target, filter: &Filter, deadline_ms: u32) -> Result<u64> {
        Ok(self
            .service
            .count_matches(self.call, &target.name, filter, Some(deadline_ms))
            .await?
            .count)
    }

    async fn get(
        &self,
        target: &Target,
        ids: &[Id],
        filter: &Filter,
        selection: &Selection,
    ) -> Result<GetReply> {
        let filter = filter.parse(target.id_type)?.map(Arc::new);
        let (mut rest, mut at_once, mut all) = (ids, ids.len(), GetReply::default());
        loop {
            let (part, later) = rest.split_at(at_once.min(rest.len()));
            let GetReply { mut points, partial } =
                match self.service.get(self.call, &target.name, part.to_vec()).await {
                    // Trellis's own get returns whole points, and limits their size.
                    Err(error)
                        if error.code == ErrorCode::TooLarge && at_once > POINTS_PER_READ =>
                    {
                        at_once = POINTS_PER_READ;
                        continue;
                    }
                    reply => reply?,
                };
            if let Some(filter) = filter.clone() {
                let keep_matches = move || {
                    points.retain(|point| {
                        let stored = Payload { id_text: "", json: point.payload() }.encode();
                        filter.matches(string_key::key_of(&point.id().to_string()), &stored)
                    });
                    points
                };
                points = self.call.offload(keep_matches).await?;
            }
            all.points.extend(self.hold_stored(points, selection).await?);
            (all.partial, rest) = (all.partial.or(partial), later);
            if rest.is_empty() {
                return Ok(all);
            }
        }
    }

    fn cursor_at(&self, target: &Target, id: &Id) -> Result<Id> {
        Ok(cursor_at(id.key(target.id_type)?, target.id_type).into())
    }

    async fn scroll(
        &self,
        target: &Target,
        filter: &Filter,
        (from, limit): (Option<Id>, u32),
        deadline_ms: u32,
        selection: &Selection,
    ) -> Result<PointPage> {
        let page = self
            .service
            .scroll_matches(self.call, &target.name, filter, from, Some(limit), Some(deadline_ms))
            .await?;
        Ok(PointPage { points: self.hold_stored(page.points, selection).await?, ..page })
    }

    async fn search(
        &self,
        target: &Target,
        search: SearchRequest,
        filter: &Filter,
        selection: &Selection,
    ) -> Result<SearchReply> {
        let search = SearchRequest { with_payload: selection.has_payload, ..search };
        let members = selection.picks_members().then(|| Arc::new(selection.clone()));
        let found = self.service.search_selecting(self.call, &target.name, search, filter, members);
        let (reply, _charge) = self.counted(found.await, |(reply, _)| !reply.partial)?;
        self.hold(reply.hits.iter().map(|hit| (0, hit.payload()))).map(|()| reply)
    }

    fn hold_copy(&self, point: &StoredPoint) -> Result<()> {
        self.hold([(point.vector.len(), point.payload())].into_iter())
    }

    fn hold_batch(&self, bytes: usize, running: usize) -> Result<()> {
        self.points.lock().grow(bytes + running * RUNNING_BYTES)
    }

    fn release_points(&self) {
        *self.points.lock() = ReplyMemory::of(self.call);
    }
}
