//! Serves Qdrant's REST API, by lending this server's calls to `trellis_qdrant`.

use std::collections::BTreeMap;
use std::future::ready;
use std::iter::repeat;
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
use tokio::time::timeout_at;
use trellis_api::{
    Alias, Collection, CollectionSettings, CollectionUpdate, Error, ErrorCode, GetReply, Id,
    Outcome, Point, PointPage, Result, StoredPoint, WriteReply, payload, vectors,
};
use trellis_cluster::CollectionMetadata;
use trellis_qdrant::{
    ADVICE, Answer, Backend, Catalog, Filter, JsonBody, PayloadEdit, PointCall, Route, Target,
    VectorChange,
};
use trellis_query::{Found, OrderBy, OrderedPage, Query, Selection};
use trellis_replica::Edit;
use trellis_types::FieldType;
use trellis_types::format::FormatVersion;
use trellis_types::patch;
use trellis_types::{CollectionId, PointSchema};

use super::call::{Call, REPLY_PATIENCE};
use super::connections::Charge;
use super::http::json::parse_body;
use super::pieces::MAX_INLINE_FLOATS;
use crate::query::reply_memory::ReplyMemory;
use crate::query::{STEPS_BYTES, Searches};
use crate::reads::{BYTES_PER_FLOAT, PAYLOAD_COPIES, POINTS_PER_READ, cursor_at};
use crate::reports::counts::Traffic;
use crate::service::Service;

/// What a point in a reply takes, with its JSON, apart from its vector and its payload.
const POINT_BYTES: usize = 256;
/// A body up to this size is kept, so that its call can be made again.
const MAX_KEPT_BYTES: usize = 128 << 10;
/// How long a call may overrun its `timeout`, so that a step that keeps the deadline can give its own error.
const GRACE: Duration = Duration::from_millis(100);

struct RequestBody<'a> {
    call: &'a Call,
    bytes: Mutex<Bytes>,
    /// Present if it is kept once it has been parsed.
    charge: Option<Charge>,
}

struct OwnCalls<'a> {
    service: &'a Arc<Service>,
    call: &'a Call,
    ends_at: Instant,
    /// Whether one of the server's own calls has failed, and so has counted that in the metrics.
    has_counted_failure: AtomicBool,
    /// For all the points that have been read. One request may make many calls, each of which replaces
    /// the charge of the one before.
    points: Mutex<ReplyMemory>,
}

pub async fn serve(
    service: &Arc<Service>,
    call: &Call,
    route: Route<'_>,
    query: &str,
    body: Bytes,
) -> Response {
    let print = |result, seconds, bytes| {
        // A buffer that grew would be held twice while it moved.
        let mut json = Vec::with_capacity(bytes);
        let printed = serde_json::to_writer(&mut json, &trellis_qdrant::success(result, seconds));
        printed.map(|()| json).map_err(Error::internal)
    };
    let json = async {
        let time = (Instant::now(), trellis_qdrant::deadline_ms(query)?);
        answer(service, call, route, time, body, print).await
    };
    json.await
        .map_or_else(refuse, |json| ([(CONTENT_TYPE, "application/json")], json).into_response())
}

/// Makes a call whose request is JSON. `encode` makes the reply of its result, the seconds that it took, and
/// the bytes that the reply is likely to take.
pub async fn answer(
    service: &Arc<Service>,
    call: &Call,
    route: Route<'_>,
    (began, deadline_ms): (Instant, u32),
    body: Bytes,
    encode: impl FnOnce(Answer, f64, usize) -> Result<Vec<u8>> + Send + 'static,
) -> Result<Vec<u8>> {
    let (body, ends_at) =
        (RequestBody::new(call, body), began + Duration::from_millis(deadline_ms.into()));
    let points = Mutex::new(ReplyMemory::of(call));
    let own = OwnCalls { service, call, ends_at, has_counted_failure: false.into(), points };
    let answer = timeout_at((ends_at + GRACE).into(), async {
        match route {
            Route::Points(name, it) => own.on_points(name, it, &body).await,
            Route::Catalog(it) => {
                Box::pin(async { it.decode(&body).await?.answer(&**service).await }).await
            }
        }
    });
    let result = answer.await.unwrap_or_else(|_| Err(trellis_qdrant::late()));
    let result = result.inspect_err(|error| own.count_failure(route, error))?;
    let seconds = began.elapsed().as_secs_f64();
    drop(body);
    let points = own.points.into_inner();
    let bytes = points.bytes();
    if route.changes_nothing() {
        points.leave_with(call, REPLY_PATIENCE).await?;
    }
    let encode = move || encode(result, seconds, bytes);
    if bytes <= BYTES_PER_FLOAT * MAX_INLINE_FLOATS {
        encode()
    } else {
        call.offload(encode).await?
    }
}

pub fn refuse(error: Error) -> Response {
    let status = StatusCode::from_u16(error.code.http_status()).expect("a valid status");
    (status, Json(trellis_qdrant::failure(&error))).into_response()
}

impl<'a> RequestBody<'a> {
    fn new(call: &'a Call, bytes: Bytes) -> Self {
        let mut charge = call.new_charge();
        let is_kept = bytes.len() <= MAX_KEPT_BYTES && charge.resize(bytes.len()).is_ok();
        let bytes = Mutex::new(if bytes.is_empty() { "{}".into() } else { bytes });
        Self { call, bytes, charge: is_kept.then_some(charge) }
    }

    /// Whether it can be parsed more than once.
    fn is_kept(&self) -> bool {
        self.charge.is_some()
    }
}

impl JsonBody for RequestBody<'_> {
    async fn parse<T: DeserializeOwned + Send + 'static>(&self) -> Result<T> {
        let bytes = match self.is_kept() {
            true => self.bytes.lock().clone(),
            false => std::mem::take(&mut *self.bytes.lock()),
        };
        let parsed = parse_body(self.call, bytes, ADVICE).await;
        parsed.map_err(|error| Error {
            message: error.message.replacen(": unknown ", ": not supported: ", 1),
            ..error
        })
    }
}

impl OwnCalls<'_> {
    /// Makes a call on what this server takes `name` to stand for. All of its steps are on that collection, and
    /// none looks it up again. If the call is refused, and the name has come to stand for another, it is
    /// made again on that.
    async fn on_points(
        &self,
        name: &str,
        call: PointCall<'_>,
        body: &RequestBody<'_>,
    ) -> Result<Answer> {
        let mut target = self.resolve(name, body.is_kept()).await?;
        loop {
            let answer = async { call.decode(body).await?.answer(self, &target).await };
            let refusal = match answer.await {
                Err(error)
                    if error.code.blames_request() || error.code == ErrorCode::Unavailable =>
                {
                    error
                }
                outcome => return outcome,
            };
            target = match Box::pin(self.resolve(name, false)).await {
                Ok(now) if now.id == target.id => return Err(refusal),
                Ok(now) if body.is_kept() => now,
                Ok(_) => {
                    return Err(Error::unavailable(
                        "the collection was replaced during the call; try again",
                    ));
                }
                Err(error) if refusal.code.blames_request() || error.code.blames_request() => {
                    return Err(error);
                }
                Err(_) => return Err(refusal),
            };
            self.release_points();
        }
    }

    /// A target that `may_be_stale` costs no lookup, but may have been deleted long since. Calls on it then fail.
    async fn resolve(&self, name: &str, may_be_stale: bool) -> Result<Target> {
        let read = |stored: &CollectionMetadata| {
            let PointSchema { id_type, ref named, .. } = stored.point_schema;
            ready(Ok((stored.name.clone(), stored.schema, id_type, named.clone())))
        };
        let (CollectionId(id), (name, schema, id_type, named)) =
            self.service.resolve(name, may_be_stale.into(), read).await?;
        // Qdrant's clients would not try another server while this one opens the collection.
        self.service
            .handle
            .await_view(|view| view.collections.contains_key(&CollectionId(id)))
            .await;
        Ok(Target { name: format!("{name}@{id}"), id, schema, id_type, named })
    }

    /// Counts a search or a write that has failed in another of its steps, such as a lookup or a get.
    fn count_failure(&self, route: Route, error: &Error) {
        let Route::Points(name, call) = route else { return };
        let traffic = (call.is_search().then_some(Traffic::Searches))
            .or(call.is_write().then_some(Traffic::Writes));
        if let Some(traffic) = traffic
            && !self.has_counted_failure.load(Ordering::Relaxed)
        {
            self.service.count_failed(self.call, name, traffic, 1, error);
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
        PayloadEdit { json, replaces, has_paths }: PayloadEdit,
    ) -> Result<Edit> {
        let (patch, json) = match has_paths {
            true => {
                self.service.handle.require_format(
                    FormatVersion::EVIDENCE,
                    "a change of payload can have paths",
                )?;
                let patch = format!("[{json}]");
                let contents = patch::contents(patch.as_bytes())
                    .map_err(|_| Error::invalid("the change is too large"))?;
                (Some(Edit::Patch(patch.into())), contents)
            }
            false => (None, json),
        };
        let check = |stored: &CollectionMetadata| {
            let validate = if has_paths { payload::validate_part } else { payload::validate };
            ready(validate(&json, &stored.point_schema.fields))
        };
        self.service.resolve(&target.name, 1, check).await?;
        Ok(patch.unwrap_or_else(|| {
            if replaces { Edit::Replace(json.into()) } else { Edit::Merge(json.into()) }
        }))
    }

    /// Charges for points, given the number of floats and the payload of each.
    fn hold<'p>(&self, points: impl Iterator<Item = (usize, &'p str)>) -> Result<()> {
        self.points.lock().grow(points.map(bytes_of).sum())
    }

    /// Keeps and charges for only what is selected of the points.
    async fn hold_stored(
        &self,
        mut points: Vec<StoredPoint>,
        selection: &Selection,
    ) -> Result<Vec<StoredPoint>> {
        for point in &mut points {
            self.call.pay(selection.cost(point.payload().len())).await;
            selection.trim(point);
        }
        drop(self.call.take_charge());
        self.hold(points.iter().map(|point| (point.numbers(), point.payload()))).map(|()| points)
    }
}

fn bytes_of((floats, json): (usize, &str)) -> usize {
    POINT_BYTES + BYTES_PER_FLOAT * floats + PAYLOAD_COPIES * json.len()
}

fn is_saved(reply: &WriteReply) -> bool {
    reply.results.iter().all(|one| one.outcome == Outcome::Saved)
}

impl Catalog for Service {
    async fn collections(&self) -> Result<Vec<Collection>> {
        Ok(self.collections().await?.collections)
    }

    async fn collection(&self, name: &str) -> Result<Collection> {
        self.collection(name).await
    }

    async fn field_counts(&self, of: &Collection, patience: Duration) -> Result<Vec<u64>> {
        self.field_counts(of, patience).await
    }

    async fn create_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> Result<Collection> {
        self.create_new_collection(name, settings).await
    }

    async fn update_collection(
        &self,
        name: &str,
        mut update: CollectionUpdate,
    ) -> Result<Collection> {
        // Until then an index cannot keep the `[]` in its name, which does not change what it does. And a
        // `uuid` index is a `keyword` one, as it was in format 8's release.
        if self.handle.metadata()?.format() < FormatVersion::EVIDENCE {
            let fields = update.fields.into_iter();
            let known = |kind| if kind == FieldType::Uuid { FieldType::Keyword } else { kind };
            update.fields =
                fields.map(|(path, kind)| (path.replace("[]", ""), kind.map(known))).collect();
        }
        self.update_collection(name, update).await
    }

    async fn delete_collection(&self, name: &str) -> Result<Collection> {
        self.delete_collection_with_aliases(name).await
    }

    async fn aliases(&self) -> Result<Vec<Alias>> {
        Ok(self.aliases().await?.aliases)
    }

    async fn switch_aliases(
        &self,
        changes: BTreeMap<String, Option<String>>,
        assumed: Vec<Alias>,
    ) -> Result<()> {
        self.switch_aliases_if(changes, assumed).await
    }
}

impl Backend for OwnCalls<'_> {
    fn time_left(&self) -> Duration {
        self.ends_at.saturating_duration_since(Instant::now())
    }

    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        self.call.offload(work).await
    }

    async fn pay(&self, cost: usize) {
        self.call.pay(cost).await;
    }

    async fn search(&self, target: &Target, query: Query) -> Result<Found> {
        let own = self.service.target(CollectionId(target.id), target.schema, target.id_type);
        let searches = Searches::on(self.service, self.call, &target.name, own);
        let (found, _charge) = self.counted(searches.run(query).await, |_| true)?;
        let floats = found.vectors.iter().map(|(unnamed, named)| vectors::numbers(unnamed, named));
        self.hold(floats.chain(repeat(0)).zip(found.reply.hits.iter().map(|hit| hit.payload())))
            .map(|()| found)
    }

    async fn upsert(&self, target: &Target, points: Vec<Point>) -> Result<WriteReply> {
        self.counted(
            self.service.upsert_for_qdrant(self.call, &target.name, points, None).await,
            is_saved,
        )
    }

    async fn upsert_if(
        &self,
        target: &Target,
        points: Vec<Point>,
        mode: trellis_qdrant::UpdateMode,
        filter: &Filter,
    ) -> Result<WriteReply> {
        let written = self.service.upsert_if(self.call, &target.name, points, (mode, filter)).await;
        let is_skipped = |code: &str| code == ErrorCode::NotFound.name();
        let tried = written.map(|mut reply| {
            reply.results.retain(|one| !one.code.as_deref().is_some_and(is_skipped));
            reply
        });
        self.counted(tried, is_saved)
    }

    async fn change_vectors(
        &self,
        target: &Target,
        changes: Vec<VectorChange>,
        filter: &Filter,
    ) -> Result<()> {
        self.counted(
            self.service.change_vectors(self.call, &target.name, changes, filter).await,
            |()| true,
        )
    }

    async fn other_target(&self, name: &str) -> Result<Target> {
        self.resolve(name, false).await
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
        let request = trellis_api::DeleteRequest { ids, versions: Vec::new() };
        self.counted(self.service.delete(self.call, &target.name, request).await, is_saved)
    }

    async fn count(&self, target: &Target, filter: &Filter, deadline_ms: u32) -> Result<u64> {
        Ok(self
            .service
            .count_matches(self.call, &target.name, filter, Some(deadline_ms))
            .await?
            .count)
    }

    async fn get(&self, target: &Target, ids: &[Id], selection: &Selection) -> Result<GetReply> {
        let (mut rest, mut at_once, mut all) = (ids, ids.len(), GetReply::default());
        loop {
            let (part, later) = rest.split_at(at_once.min(rest.len()));
            let GetReply { points, partial } =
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

    async fn scroll_in_order(
        &self,
        target: &Target,
        (filter, by): (&Filter, &OrderBy),
        from_and_limit: (Option<Id>, u32),
        deadline_ms: u32,
        selection: &Selection,
    ) -> Result<OrderedPage> {
        let Self { service, call, .. } = self;
        let mut found = service
            .scroll_in_order(call, &target.name, (filter, by), from_and_limit, Some(deadline_ms))
            .await?;
        found.page.points = self.hold_stored(found.page.points, selection).await?;
        Ok(found)
    }

    async fn facet(
        &self,
        target: &Target,
        (filter, key): (&Filter, &str),
        limit: Option<u32>,
        deadline_ms: u32,
    ) -> Result<Vec<(serde_json::Value, u64)>> {
        let wanted = (filter as _, trellis_filter::Dialect::Qdrant, key);
        self.service.facet_of(self.call, &target.name, wanted, limit, Some(deadline_ms)).await
    }

    async fn claim(&self, bytes: usize) -> Result<()> {
        self.call.claim(bytes).await
    }

    fn hold_copy(&self, point: &StoredPoint) -> Result<()> {
        self.hold([(point.numbers(), point.payload())].into_iter())
    }

    fn hold_batch(&self, bytes: usize, running: usize) -> Result<()> {
        self.points.lock().grow(bytes + running * STEPS_BYTES)
    }

    fn release(&self, point: &StoredPoint) {
        self.points.lock().shrink(bytes_of((point.numbers(), point.payload())));
    }

    fn release_points(&self) {
        *self.points.lock() = ReplyMemory::of(self.call);
    }
}
