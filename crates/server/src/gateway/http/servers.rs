//! The HTTP routes that act on one server.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use serde::Deserialize;
use trellis_api::{DrainReport, Error, Result, WaiverReport};
use utoipa::ToSchema;

use super::json::{Failures, JsonBody};
use super::{HttpResult, ServiceState};

type ServerPath = Result<Path<u32>, PathRejection>;

fn id_of(server: ServerPath) -> Result<u32> {
    server.map(|Path(id)| id).map_err(|_| Error::invalid("name the server by its numeric id"))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Waiver {
    /// The ids of the servers that are gone for good.
    #[serde(default)]
    without: Vec<u32>,
}

/// Drain a server, and remove it from the cluster
///
/// Its replicas move to the other servers, of which there must be three. The call returns at once;
/// repeat it until it says `removed`.
#[utoipa::path(post, path = "/v1/servers/{server}/drain", tag = "cluster",
    params(("server" = u32, Path, description = "The server's id")),
    responses((status = OK, description = "How far it has got", body = DrainReport), Failures))]
pub async fn drain(State(service): ServiceState, server: ServerPath) -> HttpResult<DrainReport> {
    Ok(Json(service.drain(id_of(server)?).await?))
}

/// End a server's wait for witnesses that are gone for good
///
/// Send it to the waiting server itself. If that server's disk is old, saved writes may be lost.
#[utoipa::path(post, path = "/v1/servers/{server}/end-wait", tag = "cluster", request_body = Waiver,
    params(("server" = u32, Path, description = "The answering server's id")),
    responses((status = OK, description = "The order is in force", body = WaiverReport), Failures))]
pub async fn end_wait(
    State(service): ServiceState,
    server: ServerPath,
    JsonBody(Waiver { without }): JsonBody<Waiver>,
) -> HttpResult<WaiverReport> {
    Ok(Json(service.waive(id_of(server)?, &without, false).await?))
}

/// Let a server revive whatever has lost the disks of a majority
///
/// Send it to each server itself. Writes that only the lost disks had are lost.
#[utoipa::path(post, path = "/v1/servers/{server}/revive", tag = "cluster", request_body = Waiver,
    params(("server" = u32, Path, description = "The answering server's id")),
    responses((status = OK, description = "The order is in force", body = WaiverReport), Failures))]
pub async fn revive(
    State(service): ServiceState,
    server: ServerPath,
    JsonBody(Waiver { without }): JsonBody<Waiver>,
) -> HttpResult<WaiverReport> {
    Ok(Json(service.waive(id_of(server)?, &without, true).await?))
}
