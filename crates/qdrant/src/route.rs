//! Which call a request's method and path name.

use trellis_api::{Error, Result, limits};

use crate::grpc;

/// The time that a call has if it gives no `timeout`.
const DEFAULT_TIMEOUT_S: u64 = 60;

/// A call of Qdrant's API, supported or not.
#[derive(Clone, Copy)]
pub enum Route<'a> {
    Catalog(CatalogCall<'a>),
    /// With the name of the collection, or of an alias.
    Points(&'a str, PointCall<'a>),
}

#[derive(Clone, Copy)]
pub enum CatalogCall<'a> {
    ListCollections,
    ListAliases,
    ChangeAliases,
    Collection(&'a str, CollectionCall<'a>),
    Unsupported,
}

#[derive(Clone, Copy)]
pub enum CollectionCall<'a> {
    Describe,
    Exists,
    Aliases,
    Create,
    Update,
    Delete,
    CreateIndex,
    DeleteIndex(&'a str),
}

#[derive(Clone, Copy)]
pub enum PointCall<'a> {
    Get(&'a str),
    Retrieve,
    Scroll,
    Count,
    Facet,
    Query(Form),
    QueryBatch(Form),
    Groups(Form),
    Write(WriteKind),
}

/// `search` and `recommend` are older forms of `query`, whose replies are bare lists.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Query,
    Older,
}

#[derive(Clone, Copy)]
pub enum WriteKind {
    Upsert,
    Delete,
    SetPayload,
    OverwritePayload,
    DeletePayload,
    ClearPayload,
    UpdateVectors,
    DeleteVectors,
    Batch,
}

impl<'a> Route<'a> {
    /// `None` if the path is not of Qdrant's API. A gRPC call has its names in its body, so they are empty here.
    pub fn of(method: &str, path: &'a str) -> Option<Self> {
        if path.starts_with(grpc::PATH_PREFIX) {
            return grpc::route(path, "", "").filter(|_| method == "POST");
        }
        let mut parts = path.trim_end_matches('/').split('/').skip(1);
        let root = parts.next()?;
        let others = ["aliases", "cluster", "snapshots", "telemetry", "issues", "quotas", "locks"];
        if root != "collections" && !others.contains(&root) {
            return None;
        }
        let unsupported = Self::Catalog(CatalogCall::Unsupported);
        Some(match (method, root, &Vec::from_iter(parts.take(5))[..]) {
            // Clients make `/collections/c/` of `/collections/c/index/..`.
            ("DELETE", ..) if path.ends_with('/') => unsupported,
            ("GET", "aliases", []) => Self::Catalog(CatalogCall::ListAliases),
            ("GET", "collections", []) => Self::Catalog(CatalogCall::ListCollections),
            ("POST", "collections", ["aliases"]) => Self::Catalog(CatalogCall::ChangeAliases),
            ("POST", "collections", [name, "facet"]) => Self::Points(name, PointCall::Facet),
            (_, "collections", [name, "points", rest @ ..]) => {
                point_call(method, rest).map_or(unsupported, |call| Self::Points(name, call))
            }
            (_, "collections", [name, rest @ ..]) => collection_call(method, rest)
                .map_or(unsupported, |call| Self::Catalog(CatalogCall::Collection(name, call))),
            _ => unsupported,
        })
    }

    pub fn changes_nothing(self) -> bool {
        use CatalogCall::{ChangeAliases, Collection, ListAliases, ListCollections, Unsupported};
        use CollectionCall::{Aliases, Describe, Exists};
        match self {
            Self::Catalog(ListCollections | ListAliases | Unsupported) => true,
            Self::Catalog(ChangeAliases) => false,
            Self::Catalog(Collection(_, call)) => matches!(call, Describe | Exists | Aliases),
            Self::Points(_, call) => !call.is_write(),
        }
    }

    pub fn deletes_collection(self) -> bool {
        matches!(self, Self::Catalog(CatalogCall::Collection(_, CollectionCall::Delete)))
    }

    /// The last part of the path of Trellis's own call whose limits this one has.
    pub fn limited_like(self) -> &'static str {
        match self {
            Self::Points(
                _,
                PointCall::Write(WriteKind::Upsert | WriteKind::UpdateVectors | WriteKind::Batch),
            ) => "upsert",
            Self::Points(_, PointCall::QueryBatch(_)) => "batch",
            Self::Points(_, PointCall::Count) => "count",
            Self::Points(..) => "search",
            _ => "",
        }
    }
}

impl PointCall<'_> {
    pub fn is_search(self) -> bool {
        matches!(self, Self::Query(_) | Self::QueryBatch(_) | Self::Groups(_))
    }

    pub fn is_write(self) -> bool {
        matches!(self, Self::Write(_))
    }
}

fn collection_call<'a>(method: &str, path: &[&'a str]) -> Option<CollectionCall<'a>> {
    Some(match (method, path) {
        ("GET", []) => CollectionCall::Describe,
        ("GET", ["exists"]) => CollectionCall::Exists,
        ("GET", ["aliases"]) => CollectionCall::Aliases,
        ("PUT", []) => CollectionCall::Create,
        ("PATCH", []) => CollectionCall::Update,
        ("DELETE", []) => CollectionCall::Delete,
        ("PUT", ["index"]) => CollectionCall::CreateIndex,
        ("DELETE", ["index", field]) => CollectionCall::DeleteIndex(field),
        _ => return None,
    })
}

fn point_call<'a>(method: &str, path: &[&'a str]) -> Option<PointCall<'a>> {
    Some(match (method, path) {
        ("GET", [id]) => PointCall::Get(id),
        ("POST", []) => PointCall::Retrieve,
        ("POST", ["scroll"]) => PointCall::Scroll,
        ("POST", ["count"]) => PointCall::Count,
        ("POST", ["query"]) => PointCall::Query(Form::Query),
        ("POST", ["query", "batch"]) => PointCall::QueryBatch(Form::Query),
        ("POST", ["search" | "recommend"]) => PointCall::Query(Form::Older),
        ("POST", ["search" | "recommend", "batch"]) => PointCall::QueryBatch(Form::Older),
        ("POST", ["query", "groups"]) => PointCall::Groups(Form::Query),
        ("POST", ["search" | "recommend", "groups"]) => PointCall::Groups(Form::Older),
        ("PUT", []) => PointCall::Write(WriteKind::Upsert),
        ("POST", ["delete"]) => PointCall::Write(WriteKind::Delete),
        ("POST", ["payload"]) => PointCall::Write(WriteKind::SetPayload),
        ("PUT", ["payload"]) => PointCall::Write(WriteKind::OverwritePayload),
        ("POST", ["payload", "delete"]) => PointCall::Write(WriteKind::DeletePayload),
        ("POST", ["payload", "clear"]) => PointCall::Write(WriteKind::ClearPayload),
        ("PUT", ["vectors"]) => PointCall::Write(WriteKind::UpdateVectors),
        ("POST", ["vectors", "delete"]) => PointCall::Write(WriteKind::DeleteVectors),
        ("POST", ["batch"]) => PointCall::Write(WriteKind::Batch),
        _ => return None,
    })
}

/// Reads `timeout` from what follows the `?` of a URL. The other parameters ask for guarantees that Trellis always gives.
pub fn deadline_ms(query: &str) -> Result<u32> {
    let given = query.split('&').find_map(|pair| pair.strip_prefix("timeout="));
    timeout_ms(given.map(|text| text.parse().unwrap_or(0)))
}

/// The time that a call has, given its `timeout` in seconds.
pub fn timeout_ms(seconds: Option<u64>) -> Result<u32> {
    match seconds.unwrap_or(DEFAULT_TIMEOUT_S) {
        0 => Err(Error::invalid("give `timeout` in whole seconds, from 1")),
        seconds => Ok(seconds.saturating_mul(1000).min((*limits::DEADLINE_MS.end()).into()) as u32),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_collection_that_is_named_like_a_read_does_not_make_a_write_one() {
        for (method, path) in [
            ("POST", "/collections/aliases"),
            ("PUT", "/collections/exists"),
            ("POST", "/collections/query/points/delete"),
            ("POST", "/collections/c/points/batch/"),
            ("DELETE", "/collections/c/index/query"),
        ] {
            assert!(!Route::of(method, path).unwrap().changes_nothing(), "{method} {path}");
        }
        assert!(Route::of("POST", "/collections/c/points/query/batch").unwrap().changes_nothing());
        assert!(Route::of("GET", "/v1/collections").is_none());
    }
}
