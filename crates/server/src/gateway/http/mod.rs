//! The HTTP routes. `/openapi.json` is generated from the annotations here, so it cannot drift.

mod aliases;
mod by_filter;
pub mod json;
mod page;
mod servers;

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, Method, Request, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use bytes::Bytes;
use trellis_api::{
    BatchSearchReply, BatchSearchRequest, CheckReport, ClusterSettings, ClusterStatus, Collection,
    CollectionList, CollectionSettings, CollectionUpdate, DeleteRequest, Error, ErrorBody,
    ErrorCode, GetReply, Health, Id, IdPage, IdsRequest, ListIdsRequest, SearchReply,
    SearchRequest, SetPayloadRequest, SlowLog, UpsertRequest, WriteReply,
};
use trellis_qdrant::Route;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{Modify, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::json::{Deletion, Failed, Failures, JsonBody, Name, Since};
use super::call::Call;
use super::pieces::{self, MAX_INLINE_FLOATS, MAX_WHOLE_FLOATS};
use super::{qdrant, qdrant_grpc};
use crate::reads::exports::Copier;
use crate::service::Service;

type ServiceState = State<Arc<Service>>;
type HttpResult<T> = Result<Json<T>, Failed>;

const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(OpenApi)]
#[openapi(
    info(title = "Trellis", description = "Vector search over one graph on many servers."),
    components(schemas(ErrorBody)),
    modifiers(&Document),
    // A call needs a bearer key, or nothing if the cluster has no keys.
    security(("key" = []), ())
)]
struct Document;

impl Modify for Document {
    fn modify(&self, document: &mut utoipa::openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("key", bearer);
    }
}

pub fn routes(service: Arc<Service>) -> Router {
    let (router, document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(list_collections))
        .routes(routes!(create_collection, get_collection, update_collection, delete_collection))
        .routes(routes!(aliases::list_aliases))
        .routes(routes!(aliases::set_alias, aliases::get_alias, aliases::delete_alias))
        .routes(routes!(upsert))
        .routes(routes!(set_payload))
        .routes(routes!(delete))
        .routes(routes!(get_points))
        .routes(routes!(list_ids))
        .routes(routes!(by_filter::scroll))
        .routes(routes!(by_filter::count))
        .routes(routes!(by_filter::facet))
        .routes(routes!(by_filter::delete_by_filter))
        .routes(routes!(search))
        .routes(routes!(search_batch))
        .routes(routes!(check))
        .routes(routes!(cluster))
        .routes(routes!(configure))
        .routes(routes!(servers::drain))
        .routes(routes!(servers::end_wait))
        .routes(routes!(servers::revive))
        .routes(routes!(slow_log))
        .routes(routes!(healthz))
        .routes(routes!(readyz))
        .routes(routes!(metrics))
        .split_for_parts();
    let document = Bytes::from(document.to_json().expect("the document is plain data"));
    router
        .merge(page::routes())
        .route("/openapi.json", get(async move || ([(CONTENT_TYPE, "application/json")], document)))
        .fallback(other_route)
        .method_not_allowed_fallback(no_such_method)
        .with_state(service)
}

/// List the collections
#[utoipa::path(get, path = "/v1/collections", tag = "collections",
    responses((status = OK, description = "Every collection", body = CollectionList), Failures))]
async fn list_collections(State(service): ServiceState) -> HttpResult<CollectionList> {
    Ok(Json(service.collections().await?))
}

/// Create a collection
///
/// It takes writes and searches at once. Repeating the call with the same settings changes nothing.
#[utoipa::path(put, path = "/v1/collections/{collection}", tag = "collections", params(Name),
    request_body = CollectionSettings,
    responses((status = OK, description = "The collection", body = Collection), Failures))]
async fn create_collection(
    State(service): ServiceState,
    name: Name,
    JsonBody(settings): JsonBody<CollectionSettings>,
) -> HttpResult<Collection> {
    Ok(Json(service.create_collection(&name.collection, settings).await?))
}

/// Describe a collection
#[utoipa::path(get, path = "/v1/collections/{collection}", tag = "collections", params(Name),
    responses((status = OK, description = "Its settings and count", body = Collection), Failures))]
async fn get_collection(State(service): ServiceState, name: Name) -> HttpResult<Collection> {
    Ok(Json(service.collection(&name.collection).await?))
}

/// Change a collection's fields or target recall
///
/// A filter on a new field is right at once, and fast once the servers have read the payloads.
#[utoipa::path(patch, path = "/v1/collections/{collection}", tag = "collections", params(Name),
    request_body = CollectionUpdate,
    responses((status = OK, description = "The collection", body = Collection), Failures))]
async fn update_collection(
    State(service): ServiceState,
    name: Name,
    JsonBody(update): JsonBody<CollectionUpdate>,
) -> HttpResult<Collection> {
    Ok(Json(service.update_collection(&name.collection, update).await?))
}

/// Delete a collection with all its points
///
/// It is refused while an alias stands for the collection.
/// It succeeds once no server can answer from the collection. If one of its partitions has no
/// majority the call times out, and the deletion finishes by itself once the majority is back.
#[utoipa::path(delete, path = "/v1/collections/{collection}", tag = "collections",
    params(Name, Deletion),
    responses((status = OK, description = "What it was", body = Collection), Failures))]
async fn delete_collection(
    State(service): ServiceState,
    name: Name,
    deletion: Result<Query<Deletion>, QueryRejection>,
) -> HttpResult<Collection> {
    let Query(deletion) = deletion.map_err(|_| Error::invalid("`force` must be true or false"))?;
    Ok(Json(service.delete_collection(&name.collection, deletion.force).await?))
}

/// Insert or overwrite points
///
/// If any point is invalid, none is written. Otherwise each has an outcome of its own.
#[utoipa::path(post, path = "/v1/collections/{collection}/upsert", tag = "points", params(Name),
    request_body = UpsertRequest,
    responses((status = OK, description = "Each point's outcome", body = WriteReply), Failures))]
async fn upsert(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<UpsertRequest>,
) -> HttpResult<WriteReply> {
    Ok(Json(service.upsert(&call, &name.collection, request.points).await?))
}

/// Change the payloads of points
///
/// Each member of `set` replaces the payload's member of that name or path, or removes it if it is null. The
/// change to an id that is absent is refused, with the `code` `not_found`.
#[utoipa::path(post, path = "/v1/collections/{collection}/payload", tag = "points", params(Name),
    request_body = SetPayloadRequest,
    responses((status = OK, description = "Each change's outcome", body = WriteReply), Failures))]
async fn set_payload(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<SetPayloadRequest>,
) -> HttpResult<WriteReply> {
    Ok(Json(service.set_payload(&call, &name.collection, request.points).await?))
}

/// Delete points
///
/// Deleting an id that is absent is saved, like any other delete.
#[utoipa::path(post, path = "/v1/collections/{collection}/delete", tag = "points", params(Name),
    request_body = DeleteRequest,
    responses((status = OK, description = "Each id's outcome", body = WriteReply), Failures))]
async fn delete(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<DeleteRequest>,
) -> HttpResult<WriteReply> {
    Ok(Json(service.delete(&call, &name.collection, request).await?))
}

/// Get points by id
#[utoipa::path(post, path = "/v1/collections/{collection}/get", tag = "points", params(Name),
    request_body = IdsRequest,
    responses((status = OK, description = "Those that exist", body = GetReply), Failures))]
async fn get_points(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<IdsRequest>,
) -> Result<Response, Failed> {
    let reply = service.get(&call, &name.collection, request.ids).await?;
    let floats = pieces::floats(&reply);
    if floats > MAX_WHOLE_FLOATS {
        return Ok(pieces::print(reply, call));
    }
    let print = move || Json(reply).into_response();
    Ok(if floats <= MAX_INLINE_FLOATS { print() } else { call.offload(print).await? })
}

/// List the ids, a page at a time
///
/// A page has every id in its range that exists throughout the call, and none that is absent
/// throughout.
#[utoipa::path(post, path = "/v1/collections/{collection}/ids", tag = "points", params(Name),
    request_body = ListIdsRequest,
    responses((status = OK, description = "Ids; integers are in ascending order", body = IdPage), Failures))]
async fn list_ids(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<ListIdsRequest>,
) -> HttpResult<IdPage> {
    let from = request.from.filter(|from| *from != Id::Integer(0));
    Ok(Json(
        service
            .list_ids(
                &call,
                &name.collection,
                from,
                request.allow_partial.unwrap_or(false),
                Copier::None,
            )
            .await?,
    ))
}

/// Find the nearest points
#[utoipa::path(post, path = "/v1/collections/{collection}/search", tag = "points", params(Name),
    request_body = SearchRequest,
    responses((status = OK, description = "Full or partial", body = SearchReply), Failures))]
async fn search(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<SearchRequest>,
) -> HttpResult<SearchReply> {
    Ok(Json(service.search(&call, &name.collection, request).await?))
}

/// Run many searches
///
/// Each has a result of its own: a reply, or an error. They are sent when the last search has ended.
#[utoipa::path(post, path = "/v1/collections/{collection}/search/batch", tag = "points",
    params(Name), request_body = BatchSearchRequest,
    responses((status = OK, description = "Each search's result", body = BatchSearchReply), Failures))]
async fn search_batch(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(batch): JsonBody<BatchSearchRequest>,
) -> Result<Response, Failed> {
    let reply = service.search_batch(&call, &name.collection, batch).await?;
    // A hit is two numbers.
    let floats = |one: &SearchReply| 2 * one.hits.len() + one.text_bytes() / size_of::<f32>();
    let is_small = reply.replies().map(floats).sum::<usize>() <= MAX_INLINE_FLOATS;
    let print = move || Json(reply).into_response();
    Ok(if is_small { print() } else { call.offload(print).await? })
}

/// Audit a collection's graph
///
/// It first waits for backlogs to drain. If clients keep writing, it audits beside them.
#[utoipa::path(post, path = "/v1/collections/{collection}/check", tag = "cluster", params(Name),
    responses((status = OK, description = "What was found", body = CheckReport), Failures))]
async fn check(State(service): ServiceState, name: Name) -> HttpResult<CheckReport> {
    Ok(Json(service.check(&name.collection).await?))
}

/// Describe the servers and partitions
#[utoipa::path(get, path = "/v1/cluster", tag = "cluster",
    responses((status = OK, description = "As this server sees it", body = ClusterStatus), Failures))]
async fn cluster(State(service): ServiceState) -> HttpResult<ClusterStatus> {
    Ok(Json(service.cluster().await?))
}

/// Change the cluster's settings
///
/// A setting that is left out stays as it is. `GET /v1/cluster` shows the settings. Turning
/// `require_witness` on succeeds only once every server has saved it; if one is down, repeat the
/// call when it is back.
#[utoipa::path(put, path = "/v1/cluster/settings", tag = "cluster", request_body = ClusterSettings,
    responses((status = OK, description = "They are in force", body = ClusterSettings), Failures))]
async fn configure(
    State(service): ServiceState,
    JsonBody(settings): JsonBody<ClusterSettings>,
) -> HttpResult<ClusterSettings> {
    Ok(Json(service.configure(settings).await?))
}

/// This server's slow-search log
///
/// It says where the time of each slow or failed search went, and when a search thread was stalled.
/// A search's visits to other servers are in their logs, under the same ticket.
#[utoipa::path(get, path = "/v1/slow-log", tag = "cluster", params(Since),
    responses((status = OK, description = "The recent entries", body = SlowLog), Failures))]
async fn slow_log(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    since: Result<Query<Since>, QueryRejection>,
) -> Result<Response, Failed> {
    let Query(since) = since.map_err(|_| Error::invalid("`since_us` must be a whole number"))?;
    let log = service.slow_log(&call, since.since_us).await?;
    Ok(call.offload(move || Json(log).into_response()).await?)
}

/// Whether the process is alive
#[utoipa::path(get, path = "/healthz", tag = "cluster",
    responses((status = OK, description = "It is", body = Health)))]
async fn healthz(State(service): ServiceState) -> Json<Health> {
    Json(service.health())
}

/// Whether the server should be sent traffic
#[utoipa::path(get, path = "/readyz", tag = "cluster",
    responses((status = OK, description = "It has joined and caught up", body = Health), Failures))]
async fn readyz(State(service): ServiceState) -> HttpResult<Health> {
    match service.health() {
        health @ Health { ready: true, .. } => Ok(Json(health)),
        Health { server: None, .. } => Err(Error::unavailable(
            "this server has not joined a cluster yet; wait, or check --join. The first server of \
             a new cluster needs `trellis init --data DIR` once, before it starts",
        ))?,
        _ => {
            Err(Error::unavailable("this server's replicas are not current; use another for now"))?
        }
    }
}

/// This server's metrics, for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "cluster", responses(
    (status = OK, description = "OpenMetrics text", content_type = "application/openmetrics-text", body = String)))]
async fn metrics(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPENMETRICS)], service.render_metrics(&call).await)
}

pub fn is_grpc(headers: &HeaderMap) -> bool {
    headers.get(CONTENT_TYPE).is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

/// What builds the refusal of a request, in the shape that its protocol has for errors.
pub fn refuser<B>(request: &Request<B>) -> fn(Error) -> Response {
    if is_grpc(request.headers()) {
        return |error| tonic::Status::from(error).into_http();
    }
    match Route::of(request.method().as_str(), request.uri().path()) {
        Some(_) => qdrant::refuse,
        None => refuse,
    }
}

fn refuse(error: Error) -> Response {
    let wants_key = matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::PermissionDenied);
    (wants_key.then_some([(WWW_AUTHENTICATE, "Bearer")]), Failed::from(error)).into_response()
}

async fn other_route(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let body = to_bytes(body, usize::MAX).await.expect("its connection has read it whole");
    if uri.path().starts_with(trellis_qdrant::grpc::PATH_PREFIX) && method == Method::POST {
        return qdrant_grpc::serve(&service, &call, (uri.path(), &headers), body).await;
    }
    if is_grpc(&headers) {
        return tonic::Status::unimplemented(format!("there is no call {:.200}", uri.path()))
            .into_http();
    }
    if let Some(route) = Route::of(method.as_str(), uri.path()) {
        return qdrant::serve(&service, &call, route, uri.query().unwrap_or(""), body).await;
    }
    let message = format!("there is no route {:.200}; /openapi.json lists them", uri.path());
    Failed::from(Error::new(ErrorCode::NotFound, message)).into_response()
}

async fn no_such_method(method: Method, uri: Uri) -> Failed {
    let (path, method) = (uri.path(), method.as_str());
    let message =
        format!("{path:.200} does not take {method:.20}; use a method in the Allow header");
    Error::new(ErrorCode::MethodNotAllowed, message).into()
}
