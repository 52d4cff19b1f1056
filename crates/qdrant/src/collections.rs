//! The calls on collections, and on payload indexes, which are Trellis's declared fields.
//!
//! Settings that only tune Qdrant's own index, storage or replication are accepted and ignored.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use trellis_api::{
    Collection, CollectionSettings, CollectionUpdate, Datatype, Error, ErrorCode, FieldType,
    IdType, Metric, Result,
};
use trellis_filter::loose_path;

use crate::route::CollectionCall;
use crate::values::{Unnamed, Unsupported, bad_key, by_first_byte};
use crate::writes::completed;
use crate::{Catalog, JsonBody, aliases, unsupported};

const DISTANCES: [(&str, Metric); 3] =
    [("Euclid", Metric::L2), ("Cosine", Metric::Cosine), ("Dot", Metric::Dot)];

#[derive(Default, Deserialize)]
#[serde(default)]
struct Config {
    vectors: Option<Vectors>,
    sharding_method: Option<String>,
    sparse_vectors: Unsupported,
    strict_mode_config: Unsupported,
    metadata: Unsupported,
    init_from: Unsupported,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct VectorParams {
    #[serde(rename = "")]
    unnamed: Option<IgnoredAny>,
    size: Option<u32>,
    distance: String,
    datatype: Option<String>,
    multivector_config: Unsupported,
}

/// One vector's settings, given bare or under the empty name.
#[derive(Default)]
struct Vectors(VectorParams);

impl<'de> Deserialize<'de> for Vectors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "anything but one dense vector, with a `size`, a `distance` and no name, is not supported";
        by_first_byte(deserializer, expected, |_, raw| match VectorParams::deserialize(raw)? {
            bare @ VectorParams { unnamed: None, .. } => Ok(Self(bare)),
            _ => Unnamed::deserialize(raw).map(|Unnamed(params)| Self(params)),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewIndex {
    field_name: String,
    field_schema: IndexSchema,
}

/// Its type is given alone, or among settings that only tune Qdrant's own index.
#[derive(Deserialize)]
#[serde(remote = "Self")]
struct IndexSchema {
    r#type: String,
}

impl<'de> Deserialize<'de> for IndexSchema {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "give a type, or an object with a `type`", |first, raw| {
            match first {
                b'{' => Self::deserialize(raw),
                _ => Ok(Self { r#type: String::deserialize(raw)? }),
            }
        })
    }
}

pub async fn list(catalog: &impl Catalog) -> Result<Value> {
    let names = catalog.collections().await?.into_iter().map(|one| json!({"name": one.name}));
    Ok(json!({"collections": Vec::from_iter(names)}))
}

/// A request about one collection.
pub enum CollectionRequest {
    Describe,
    Exists,
    Aliases,
    Create(CollectionSettings),
    /// Changes only settings that Trellis lacks.
    Tune,
    Update(CollectionUpdate),
    Delete,
}

impl CollectionCall<'_> {
    pub async fn decode(self, body: &impl JsonBody) -> Result<CollectionRequest> {
        let declare = |field: &str, kind| {
            let fields = [(loose_path(field).ok_or_else(bad_key)?, kind)].into();
            Ok(CollectionRequest::Update(CollectionUpdate { fields, target_recall: None }))
        };
        match self {
            Self::Describe => Ok(CollectionRequest::Describe),
            Self::Exists => Ok(CollectionRequest::Exists),
            Self::Aliases => Ok(CollectionRequest::Aliases),
            Self::Delete => Ok(CollectionRequest::Delete),
            Self::Update => body.parse::<Config>().await.map(|_| CollectionRequest::Tune),
            Self::Create => settings(body.parse().await?).map(CollectionRequest::Create),
            Self::CreateIndex => {
                let NewIndex { field_name, field_schema } = body.parse().await?;
                declare(&field_name, Some(field_type(field_schema)?))
            }
            Self::DeleteIndex(field) => {
                declare(&percent_decode_str(field).decode_utf8_lossy(), None)
            }
        }
    }
}

pub async fn answer(
    catalog: &impl Catalog,
    name: &str,
    request: CollectionRequest,
) -> Result<Value> {
    match request {
        CollectionRequest::Describe => Ok(describe(&catalog.collection(name).await?)),
        CollectionRequest::Exists => {
            Ok(json!({"exists": was_found(catalog.collection(name).await)?}))
        }
        CollectionRequest::Aliases => aliases::list(catalog, Some(name)).await,
        CollectionRequest::Delete => Ok(json!(was_found(catalog.delete_collection(name).await)?)),
        CollectionRequest::Tune => catalog.collection(name).await.map(|_| json!(true)),
        CollectionRequest::Update(update) => {
            catalog.update_collection(name, update).await.map(|_| completed())
        }
        CollectionRequest::Create(settings) => {
            match catalog.create_collection(name, settings).await {
                Err(error) if error.code == ErrorCode::AlreadyExists => {
                    // Programs look for these words.
                    Err(Error { message: format!("Collection `{name}` already exists!"), ..error })
                }
                outcome => outcome.map(|_| json!(true)),
            }
        }
    }
}

fn was_found(outcome: Result<Collection>) -> Result<bool> {
    match outcome {
        Err(error) if error.code != ErrorCode::NotFound => Err(error),
        outcome => Ok(outcome.is_ok()),
    }
}

fn settings(config: Config) -> Result<CollectionSettings> {
    if config.sharding_method.is_some_and(|method| method != "auto") {
        return Err(unsupported("custom sharding"));
    }
    let Vectors(params) = config.vectors.unwrap_or_default();
    let dim = params
        .size
        .ok_or_else(|| unsupported("anything but one dense vector, with a `size` and no name,"))?;
    let distance = DISTANCES.into_iter().find(|known| known.0 == params.distance);
    let (_, metric) =
        distance.ok_or_else(|| unsupported("a `distance` other than Cosine, Euclid or Dot"))?;
    let datatype = match params.datatype.as_deref() {
        None | Some("float32") => Datatype::F32,
        Some("float16") => Datatype::F16,
        Some(_) => return Err(unsupported("a `datatype` other than float32 or float16")),
    };
    Ok(CollectionSettings {
        metric,
        datatype,
        id_type: IdType::String,
        ..CollectionSettings::new(dim)
    })
}

fn field_type(IndexSchema { r#type: name }: IndexSchema) -> Result<FieldType> {
    Ok(match &*name {
        "keyword" => FieldType::Keyword,
        "uuid" => FieldType::Uuid,
        "integer" => FieldType::Integer,
        "float" => FieldType::Float,
        "bool" => FieldType::Bool,
        _ => return Err(unsupported(&format!("an index of type `{name:.40}`"))),
    })
}

/// Clients insist on the settings of HNSW and of the optimizer. Trellis has neither, so they are zero.
fn describe(collection: &Collection) -> Value {
    let &Collection { dim, count, partitions, metric, .. } = collection;
    let distance = DISTANCES.into_iter().find(|known| known.1 == metric).map(|known| known.0);
    let datatype = (collection.datatype == Datatype::F16).then_some("float16");
    let index = |(path, kind)| (path, json!({"data_type": kind, "points": count}));
    json!({
        "status": match (collection.rebalancing, collection.count_is_current) {
            (false, true) => "green",
            _ => "yellow",
        },
        "optimizer_status": "ok",
        "points_count": count,
        "indexed_vectors_count": count,
        "segments_count": partitions,
        "payload_schema": BTreeMap::from_iter(collection.fields.iter().map(index)),
        "config": {
            "params": {
                "vectors": {"size": dim, "distance": distance, "datatype": datatype},
                "shard_number": partitions,
                "on_disk_payload": true,
            },
            "hnsw_config": {"m": 0, "ef_construct": 0, "full_scan_threshold": 0},
            "optimizer_config": {
                "deleted_threshold": 0.0,
                "vacuum_min_vector_number": 0,
                "default_segment_number": 0,
                "flush_interval_sec": 0,
            },
        },
    })
}
