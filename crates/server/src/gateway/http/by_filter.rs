//! The HTTP routes that take a filter and no query.

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use trellis_api::{FacetReply, FacetRequest, FilterRequest, PointCount, PointPage, ScrollRequest};

use super::json::{Failed, Failures, JsonBody, Name};
use super::{HttpResult, ServiceState};
use crate::gateway::call::Call;

/// List the points that match a filter, a page at a time
///
/// No id is in two pages. Every point that matches from the first call to the last is in one.
#[utoipa::path(post, path = "/v1/collections/{collection}/scroll", tag = "points", params(Name),
    request_body = ScrollRequest,
    responses((status = OK, description = "Points, in the order of `order_by`, or else of integer ids", body = PointPage), Failures))]
pub async fn scroll(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<ScrollRequest>,
) -> Result<Response, Failed> {
    let page = service.scroll(&call, &name.collection, request).await?;
    Ok(call.offload(move || Json(page).into_response()).await?)
}

/// Count the points that match a filter
#[utoipa::path(post, path = "/v1/collections/{collection}/count", tag = "points", params(Name),
    request_body = FilterRequest,
    responses((status = OK, description = "How many match", body = PointCount), Failures))]
pub async fn count(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<FilterRequest>,
) -> HttpResult<PointCount> {
    Ok(Json(service.count(&call, &name.collection, request).await?))
}

/// Count the matches that have each value of a field
#[utoipa::path(post, path = "/v1/collections/{collection}/facet", tag = "points", params(Name),
    request_body = FacetRequest,
    responses((status = OK, description = "The commonest values first", body = FacetReply), Failures))]
pub async fn facet(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<FacetRequest>,
) -> HttpResult<FacetReply> {
    Ok(Json(service.facet(&call, &name.collection, request).await?))
}

/// Delete the points that match a filter
///
/// It succeeds once all the deletes are saved. After a 504 only some may be, and others may follow.
#[utoipa::path(post, path = "/v1/collections/{collection}/delete-by-filter", tag = "points",
    params(Name), request_body = FilterRequest,
    responses((status = OK, description = "How many were deleted", body = PointCount), Failures))]
pub async fn delete_by_filter(
    State(service): ServiceState,
    Extension(call): Extension<Call>,
    name: Name,
    JsonBody(request): JsonBody<FilterRequest>,
) -> HttpResult<PointCount> {
    Ok(Json(service.delete_by_filter(&call, &name.collection, request).await?))
}
