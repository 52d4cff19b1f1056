//! Authorization: who may make which call. It is decided from a request's method, path and headers,
//! before the body is read.

use std::sync::Arc;
use std::time::Duration;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method, Request};
use trellis_api::{CLUSTER_HEADER, Error, ErrorCode, Result};
use trellis_cluster::ClusterId;
use trellis_qdrant::Route;
use trellis_security::{Key, Right};

use super::call::Call;
use super::key_ring::KeyRing;
use crate::Handle;
use crate::net::transport::Trust;

const REVOCATION_POLL: Duration = Duration::from_millis(250);

/// How far a request's caller is trusted. `connection` is the trust that the TLS handshake
/// established, which an API key may raise.
pub fn trust(connection: Trust, keys: &KeyRing, key: Option<&Key>) -> Trust {
    match (connection, key.map(|key| key.grant().right)) {
        (Trust::Anonymous, _) if keys.is_empty() => Trust::Admin,
        (Trust::Anonymous, Some(Right::ReadOnly)) => Trust::Reader,
        (Trust::Anonymous, Some(Right::Write)) => Trust::Writer,
        (Trust::Anonymous, Some(Right::ReadWrite | Right::Admin)) => Trust::Admin,
        _ => connection,
    }
}

/// Fails unless a caller with this trust may make this request. A call that needs an admin is logged.
pub fn admit<B>(request: &Request<B>, trust: Trust, call: &Call) -> Result<()> {
    let (method, path) = (request.method(), request.uri().path());
    let (needed, key) = (needed(method, path), call.key());
    let is_confined = key.is_some_and(|key| !key.is_for_all())
        && needed >= Trust::Reader
        && !heeds_scope(method, path);
    if needed == Trust::Admin && trust >= Trust::Reader {
        let (client, key) = (call.connection().who().0, key.map(Key::name));
        let is_allowed = trust >= needed && !is_confined;
        tracing::info!(%method, path, %client, key, is_allowed, "a call needs an admin");
    }
    let (code, message) = match (trust, needed) {
        _ if is_confined => {
            (ErrorCode::PermissionDenied, "this call needs an API key that is for every collection")
        }
        (trust, needed) if trust >= needed => return Ok(()),
        (Trust::Exposed, _) => (ErrorCode::Unauthenticated, "this server needs TLS; use https://"),
        (_, Trust::Peer) => (ErrorCode::PermissionDenied, "only its servers may make this call"),
        (Trust::Anonymous, _) => (
            ErrorCode::Unauthenticated,
            "the API key is missing or unknown; send `Authorization: Bearer KEY`, or use --api-key",
        ),
        (Trust::Reader, _) => {
            (ErrorCode::PermissionDenied, "the API key is read-only; use one with more rights")
        }
        _ => (ErrorCode::PermissionDenied, "only an admin's API key may make this call"),
    };
    Err(Error::new(code, message))
}

/// The key as a call holds it, which [ends](check_unrevoked) if the key loses the right that the call needs.
pub fn held_by<B>(request: &Request<B>, key: Arc<Key>) -> Arc<Key> {
    match needed(request.method(), request.uri().path()) {
        Trust::Writer => key.needing(Right::Write),
        Trust::Admin => key.needing(Right::Admin),
        _ => key,
    }
}

/// Tells which collections the current call may list, by one reading of its key's line.
pub fn listable() -> Result<impl Fn(&str) -> bool> {
    let key = Call::current_key();
    check_unrevoked(key.as_deref())?;
    let grant = key.map(|key| key.grant());
    Ok(move |name: &str| grant.as_ref().is_none_or(|grant| grant.is_for(name)))
}

/// Fails unless the current call may use the collection that has this as its own name, or an alias of this name.
pub fn check_scope(name: &str) -> Result<()> {
    check_key(Call::current().as_ref().and_then(Call::key), name)
}

/// The same for a call with this key. The error does not say what an alias or an id stood for.
pub fn check_key(key: Option<&Key>, name: &str) -> Result<()> {
    check_unrevoked(key)?;
    match key {
        Some(key) if !key.lets_into(name) => {
            Err(Error::new(ErrorCode::PermissionDenied, "the API key is not for this collection"))
        }
        _ => Ok(()),
    }
}

/// The error for a name, or `NAME@ID`, that stands for nothing. If the key is not for that name, it is
/// the same as for a collection that exists, so that a key cannot tell which do.
pub fn absent(key: Option<&Key>, name: &str, error: Error) -> Error {
    check_key(key, name.split('@').next().unwrap_or_default()).err().unwrap_or(error)
}

/// Fails unless the key is for the collection `own_name`, which `name` stands for. The error is that of a name
/// which stands for nothing, so that a key cannot tell that one of its names is the alias of another's collection.
pub fn check_meaning(key: Option<&Key>, name: &str, own_name: &str) -> Result<()> {
    check_key(key, own_name).map_err(|_| absent(key, name, Error::no_such_collection(name)))
}

/// The error for a collection that the current call names, and that is [`absent`].
pub fn no_such_collection(name: &str) -> Error {
    absent(Call::current_key().as_deref(), name, Error::no_such_collection(name))
}

/// Fails if the key has been removed since its call began, or no longer allows that call.
pub fn check_unrevoked(key: Option<&Key>) -> Result<()> {
    match key {
        Some(key) if key.is_removed() => {
            Err(Error::new(ErrorCode::Unauthenticated, "the API key has been changed or removed"))
        }
        Some(key) if !key.has_needed_right() => {
            Err(Error::new(ErrorCode::PermissionDenied, "the API key no longer allows this call"))
        }
        _ => Ok(()),
    }
}

/// Resolves once the key [no longer allows its call](check_unrevoked). A call that may last for hours must end then.
pub async fn revocation(key: Option<Arc<Key>>) -> Error {
    loop {
        if let Err(error) = check_unrevoked(key.as_deref()) {
            return error;
        }
        tokio::time::sleep(REVOCATION_POLL).await;
    }
}

/// Whether a route's handler [checks](check_scope) every collection that it uses or shows. One that is not listed
/// is closed to a key for only some collections.
fn heeds_scope(method: &Method, path: &str) -> bool {
    match path.split('/').skip(1).collect::<Vec<_>>()[..] {
        ["v1", "collections" | "aliases", ..] | ["v1", "cluster"] => true,
        [
            "trellis.v1.Trellis",
            "CreateCollection" | "GetCollection" | "UpdateCollection" | "DeleteCollection"
            | "ListCollections" | "SwitchAliases" | "ListAliases" | "Upsert" | "Merge" | "Delete"
            | "SetPayload" | "Get" | "ListIds" | "Scroll" | "Count" | "Facet" | "DeleteByFilter"
            | "Search" | "BatchSearch" | "SearchStream" | "GetCluster" | "Check" | "GetRoutes"
            | "NoteExport" | "BeginFill",
        ] => true,
        ["trellis.v1.Import", "Run" | "SendRows"]
        | ["trellis.v1.Backup", "Run" | "RestoreDeletes"] => true,
        _ => Route::of(method.as_str(), path).is_some(),
    }
}

/// Fails if the call is meant for another cluster, one of whose servers once had this address. The
/// error is `unavailable`, since nothing is wrong with the call, and another server may take it.
pub fn check_cluster(headers: &HeaderMap, handle: &Handle) -> Result<()> {
    let Some(named) = headers.get(CLUSTER_HEADER) else { return Ok(()) };
    let malformed = || Error::invalid(format!("`{CLUSTER_HEADER}` must be a cluster's id"));
    let wanted: ClusterId =
        named.to_str().ok().and_then(|id| id.parse().ok()).ok_or_else(malformed)?;
    let own = handle.metadata()?.cluster;
    if wanted == own {
        return Ok(());
    }
    let endpoint = &handle.server.endpoint;
    Err(Error::unavailable(format!(
        "the call is for cluster {wanted}, but {endpoint} belongs to cluster {own}; use another server"
    )))
}

pub fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    // Qdrant's clients send it this way.
    if let Some(key) = headers.get("api-key") {
        return Some(key.as_bytes());
    }
    let (scheme, key) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(key.trim().as_bytes())
}

/// Whether a read-only key is enough for a call.
pub fn is_read(method: &Method, path: &str) -> bool {
    needed(method, path) <= Trust::Reader
}

/// The least trust that a call needs. A route that is not listed needs an admin's key, so a new
/// call cannot be left open by mistake.
fn needed(method: &Method, path: &str) -> Trust {
    if let Some(route) = Route::of(method.as_str(), path) {
        return match route {
            _ if route.changes_nothing() => Trust::Reader,
            _ if route.deletes_collection() => Trust::Admin,
            _ => Trust::Writer,
        };
    }
    let is_get = matches!(*method, Method::GET | Method::HEAD);
    match path.split('/').skip(1).collect::<Vec<_>>()[..] {
        // Load balancers and init systems call these without credentials. They reveal only a
        // server's id and readiness, and its cluster's id.
        ["healthz" | "readyz"] => Trust::Exposed,
        // These static files are the same in every cluster, so they need no key.
        ["" | "openapi.json"] | ["page", _] | ["qdrant.Qdrant", "HealthCheck"] => Trust::Anonymous,
        ["metrics"]
        | ["v1", "collections", _, "search" | "get" | "ids" | "scroll" | "count" | "facet"] => {
            Trust::Reader
        }
        ["v1", "collections", _, "search", "batch"] => Trust::Reader,
        ["v1", ..] if is_get => Trust::Reader,
        [
            "trellis.v1.Trellis",
            "Search" | "SearchStream" | "Get" | "GetCollection" | "ListCollections" | "GetCluster"
            | "GetUsage" | "GetSlowLog" | "GetTimes" | "ListIds" | "GetRoutes" | "BatchSearch"
            | "ListAliases" | "Scroll" | "Count" | "Facet" | "NoteExport",
        ] => Trust::Reader,
        ["trellis.v1.Import", "Run" | "SendRows"]
        | ["trellis.v1.Backup", "Run" | "RestoreDeletes"] => Trust::Writer,
        ["trellis.v1.Import" | "trellis.v1.Backup" | "trellis.v1.Recall", ..] => Trust::Peer,
        ["trellis.v1.Trellis", "CountReplicas" | "ScanReplicas"] => Trust::Peer,
        ["v1", "collections", _] if method == Method::DELETE => Trust::Admin,
        ["v1", "collections" | "aliases", ..] => Trust::Writer,
        [
            "trellis.v1.Trellis",
            "CreateCollection" | "UpdateCollection" | "SwitchAliases" | "Upsert" | "Merge"
            | "Delete" | "SetPayload" | "DeleteByFilter" | "Check" | "BeginFill",
        ] => Trust::Writer,
        _ => Trust::Admin,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_cannot_be_dressed_as_a_read() {
        for (method, path) in [
            (Method::GET, "/trellis.v1.Trellis/Upsert"),
            (Method::PUT, "/v1/collections/search"),
            (Method::DELETE, "/v1/collections/get"),
            (Method::POST, "/v1/collections/search/upsert"),
            (Method::POST, "/v1/collections/c/search/../upsert"),
            (Method::POST, "//v1/collections/c/upsert"),
        ] {
            assert!(needed(&method, path) >= Trust::Writer, "{method} {path}");
        }
    }
}
