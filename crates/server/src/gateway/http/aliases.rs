//! The HTTP routes of aliases.

use axum::Json;
use axum::extract::State;
use trellis_api::{Alias, AliasList, AliasTarget};
use utoipa::IntoParams;

use super::json::{Failures, JsonBody, Name};
use super::{HttpResult, ServiceState};

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
struct AliasName {
    #[param(pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]*$", max_length = 128, example = "live")]
    #[expect(dead_code, reason = "only its schema is used")]
    alias: String,
}

/// List the aliases
#[utoipa::path(get, path = "/v1/aliases", tag = "aliases",
    responses((status = OK, description = "Every alias", body = AliasList), Failures))]
pub async fn list_aliases(State(service): ServiceState) -> HttpResult<AliasList> {
    Ok(Json(service.aliases().await?))
}

/// Create an alias, or switch it to another collection
///
/// Every request that is sent after this has succeeded reaches the new collection, through any server.
#[utoipa::path(put, path = "/v1/aliases/{alias}", tag = "aliases", params(AliasName),
    request_body = AliasTarget,
    responses((status = OK, description = "The alias", body = Alias), Failures))]
pub async fn set_alias(
    State(service): ServiceState,
    Name { collection: alias }: Name,
    JsonBody(AliasTarget { collection }): JsonBody<AliasTarget>,
) -> HttpResult<Alias> {
    service.switch_aliases([(alias.clone(), Some(collection.clone()))].into()).await?;
    Ok(Json(Alias { alias, collection }))
}

/// Say which collection an alias stands for
#[utoipa::path(get, path = "/v1/aliases/{alias}", tag = "aliases", params(AliasName),
    responses((status = OK, description = "The alias", body = Alias), Failures))]
pub async fn get_alias(State(service): ServiceState, name: Name) -> HttpResult<Alias> {
    Ok(Json(service.alias(&name.collection).await?))
}

/// Remove an alias, and keep its collection
#[utoipa::path(delete, path = "/v1/aliases/{alias}", tag = "aliases", params(AliasName),
    responses((status = OK, description = "What it was", body = Alias), Failures))]
pub async fn delete_alias(State(service): ServiceState, name: Name) -> HttpResult<Alias> {
    let former = service.alias(&name.collection).await?;
    service.switch_aliases_if([(name.collection, None)].into(), vec![former.clone()]).await?;
    Ok(Json(former))
}
