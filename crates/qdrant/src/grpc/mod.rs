//! Qdrant's gRPC API. A request is rewritten as the JSON of the same call in the REST API, and is then
//! decoded and answered like any other. So the two cannot differ in what they accept, or in what it means.
//!
//! The rewriting follows the descriptors of Qdrant's protobuf files, and the `rules` for where the two APIs
//! spell something differently. journal/qdrant-grpc.md compares that with generated types.

mod reply;
mod request;
mod rules;
mod schema;
#[cfg(test)]
mod tests;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use trellis_api::{Error, Result};

use self::schema::{Message, SCHEMA};
use crate::route::{CatalogCall, CollectionCall, Form, PointCall, WriteKind, timeout_ms};
use crate::{Answer, Route};

/// What the path of each of Qdrant's gRPC calls begins with.
pub const PATH_PREFIX: &str = "/qdrant.";
/// The call that gives the version, like `GET /`.
pub const HEALTH_CHECK: &str = "/qdrant.Qdrant/HealthCheck";
/// A gRPC message begins with a flag and its length.
const PREFIX_BYTES: usize = 5;

/// The minor version from which Qdrant leaves a vector's older fields empty.
const ONLY_NEWER_VECTORS_FROM: u32 = 17;

/// A supported call.
#[derive(Clone, Copy)]
pub struct Method {
    path: &'static str,
    request: &'static Message,
    reply: &'static Message,
    has_older_vectors: bool,
}

/// What the REST API has in a request's URL.
#[derive(Default)]
pub struct Head {
    collection: String,
    field: String,
    timeout_s: Option<u64>,
}

impl Method {
    pub fn of(path: &str) -> Option<Self> {
        let (path, &(request, reply)) = SCHEMA.methods.get_key_value(path)?;
        let is_supported =
            !matches!(route(path, "", "")?, Route::Catalog(CatalogCall::Unsupported));
        let messages = &SCHEMA.messages;
        is_supported.then(|| Self {
            path,
            request: &messages[request],
            reply: &messages[reply],
            has_older_vectors: true,
        })
    }

    /// The call as this client makes it. Unless it is known to be a recent one, its replies have each vector in
    /// the older fields too.
    pub fn for_client(self, user_agent: &str) -> Self {
        let is_recent = crate::client_minor_version(user_agent) >= Some(ONLY_NEWER_VECTORS_FROM);
        Self { has_older_vectors: !is_recent, ..self }
    }

    /// Splits a request's whole body into its head and its JSON.
    pub fn decode(self, body: &[u8]) -> Result<(Head, Vec<u8>)> {
        match body.split_first_chunk::<PREFIX_BYTES>() {
            Some((&[0, length @ ..], message))
                if u32::from_be_bytes(length) as usize == message.len() =>
            {
                let (mut head, json) = request::to_json(self.request, message)?;
                head.field = utf8_percent_encode(&head.field, NON_ALPHANUMERIC).to_string();
                Ok((head, json))
            }
            Some(([1, ..], _)) => Err(crate::unsupported("compression")),
            _ => Err(Error::invalid("send one whole gRPC message")),
        }
    }

    pub fn route(self, head: &Head) -> Route<'_> {
        route(self.path, &head.collection, &head.field).expect("it is supported")
    }

    /// A reply's whole body, which is expected to take about `bytes`.
    pub fn encode(self, answer: &Answer, seconds: f64, bytes: usize) -> Result<Vec<u8>> {
        let written = framed(bytes, |out| reply::write(out, self, answer, seconds));
        written.ok_or_else(|| Error::internal("the answer does not fit Qdrant's message"))
    }
}

impl Head {
    pub fn deadline_ms(&self) -> Result<u32> {
        timeout_ms(self.timeout_s)
    }
}

/// The body of the reply to [`HEALTH_CHECK`].
pub fn health(user_agent: &str) -> Vec<u8> {
    let about = crate::version(user_agent, "application/json").unwrap_or_default();
    let write = |out: &mut Vec<u8>| {
        for (number, name) in (1..).zip(["title", "version"]) {
            prost::encoding::string::encode(number, &about[name].as_str()?.to_owned(), out);
        }
        Some(())
    };
    framed(0, write).expect("it has both")
}

fn framed(bytes: usize, write: impl FnOnce(&mut Vec<u8>) -> Option<()>) -> Option<Vec<u8>> {
    let mut body = Vec::with_capacity(PREFIX_BYTES + bytes);
    body.resize(PREFIX_BYTES, 0);
    write(&mut body)?;
    let length = u32::try_from(body.len() - PREFIX_BYTES).ok()?;
    body[1..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
    Some(body)
}

/// The call of the REST API that does the same.
pub(crate) fn route<'a>(path: &str, collection: &'a str, field: &'a str) -> Option<Route<'a>> {
    let points = |call| Route::Points(collection, call);
    let write = |kind| points(PointCall::Write(kind));
    let about = |call| Route::Catalog(CatalogCall::Collection(collection, call));
    Some(match path.strip_prefix(PATH_PREFIX).filter(|_| path != HEALTH_CHECK)? {
        "Points/Query" => points(PointCall::Query(Form::Query)),
        "Points/QueryBatch" => points(PointCall::QueryBatch(Form::Query)),
        "Points/QueryGroups" => points(PointCall::Groups(Form::Query)),
        "Points/Search" | "Points/Recommend" => points(PointCall::Query(Form::Older)),
        "Points/SearchBatch" | "Points/RecommendBatch" => {
            points(PointCall::QueryBatch(Form::Older))
        }
        "Points/SearchGroups" | "Points/RecommendGroups" => points(PointCall::Groups(Form::Older)),
        "Points/Get" => points(PointCall::Retrieve),
        "Points/Scroll" => points(PointCall::Scroll),
        "Points/Count" => points(PointCall::Count),
        "Points/Facet" => points(PointCall::Facet),
        "Points/Upsert" => write(WriteKind::Upsert),
        "Points/Delete" => write(WriteKind::Delete),
        "Points/SetPayload" => write(WriteKind::SetPayload),
        "Points/OverwritePayload" => write(WriteKind::OverwritePayload),
        "Points/DeletePayload" => write(WriteKind::DeletePayload),
        "Points/ClearPayload" => write(WriteKind::ClearPayload),
        "Points/UpdateVectors" => write(WriteKind::UpdateVectors),
        "Points/DeleteVectors" => write(WriteKind::DeleteVectors),
        "Points/UpdateBatch" => write(WriteKind::Batch),
        "Points/CreateFieldIndex" => about(CollectionCall::CreateIndex),
        "Points/DeleteFieldIndex" => about(CollectionCall::DeleteIndex(field)),
        "Collections/Get" => about(CollectionCall::Describe),
        "Collections/CollectionExists" => about(CollectionCall::Exists),
        "Collections/ListCollectionAliases" => about(CollectionCall::Aliases),
        "Collections/Create" => about(CollectionCall::Create),
        "Collections/Update" => about(CollectionCall::Update),
        "Collections/Delete" => about(CollectionCall::Delete),
        "Collections/List" => Route::Catalog(CatalogCall::ListCollections),
        "Collections/ListAliases" => Route::Catalog(CatalogCall::ListAliases),
        "Collections/UpdateAliases" => Route::Catalog(CatalogCall::ChangeAliases),
        _ => Route::Catalog(CatalogCall::Unsupported),
    })
}
