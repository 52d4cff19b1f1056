//! Authorization: who may make which call. It is decided from a request's method, path and headers,
//! before the body is read.

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method, Request};
use trellis_api::{CLUSTER_HEADER, Error, ErrorCode, Result};
use trellis_cluster::ClusterId;
use trellis_qdrant::Route;
use trellis_security::{Keys, Right};

use crate::Handle;
use crate::net::transport::Trust;

/// How far a request's caller is trusted. `connection` is the trust that the TLS handshake
/// established, which an API key may raise.
pub fn trust(headers: &HeaderMap, connection: Trust, keys: Option<&Keys>) -> Trust {
    match (connection, keys) {
        (Trust::Anonymous, None) => Trust::Writer,
        (Trust::Anonymous, Some(keys)) => {
            match bearer(headers).and_then(|key| keys.right_of(key)) {
                Some(Right::ReadOnly) => Trust::Reader,
                Some(Right::ReadWrite) => Trust::Writer,
                None => Trust::Anonymous,
            }
        }
        _ => connection,
    }
}

/// Which key a request shows, if it shows a known one.
pub fn key_number(headers: &HeaderMap, keys: Option<&Keys>) -> Option<usize> {
    keys?.number_of(bearer(headers)?)
}

/// Fails unless a caller with this trust may make this request.
pub fn admit<B>(request: &Request<B>, trust: Trust) -> Result<()> {
    let (code, message) = match (trust, needed(request.method(), request.uri().path())) {
        (trust, needed) if trust >= needed => return Ok(()),
        (Trust::Exposed, _) => (ErrorCode::Unauthenticated, "this server needs TLS; use https://"),
        (_, Trust::Peer) => (ErrorCode::PermissionDenied, "only its servers may make this call"),
        (Trust::Anonymous, _) => (
            ErrorCode::Unauthenticated,
            "the API key is missing or unknown; send `Authorization: Bearer KEY`, or use --api-key",
        ),
        _ => (ErrorCode::PermissionDenied, "the API key is read-only; use a read-write one"),
    };
    Err(Error::new(code, message))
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

fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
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

/// The least trust that a call needs. A route that is not listed needs a read-write key, so a new
/// call cannot be left open by mistake.
fn needed(method: &Method, path: &str) -> Trust {
    if let Some(route) = Route::of(method.as_str(), path) {
        return if route.changes_nothing() { Trust::Reader } else { Trust::Writer };
    }
    let is_get = matches!(*method, Method::GET | Method::HEAD);
    match path.split('/').skip(1).collect::<Vec<_>>()[..] {
        // Load balancers and init systems call these without credentials. They reveal only a
        // server's id and readiness, and its cluster's id.
        ["healthz" | "readyz"] => Trust::Exposed,
        // These static files are the same in every cluster, so they need no key.
        ["" | "openapi.json"] | ["page", _] => Trust::Anonymous,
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
            | "ListAliases" | "Scroll" | "Count" | "Facet",
        ] => Trust::Reader,
        ["trellis.v1.Import", "Run" | "SendRows"]
        | ["trellis.v1.Backup", "Run" | "RestoreDeletes"] => Trust::Writer,
        ["trellis.v1.Import" | "trellis.v1.Backup" | "trellis.v1.Recall", ..] => Trust::Peer,
        ["trellis.v1.Trellis", "CountReplicas" | "ScanReplicas"] => Trust::Peer,
        _ => Trust::Writer,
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
            assert_eq!(needed(&method, path), Trust::Writer, "{method} {path}");
        }
    }
}
