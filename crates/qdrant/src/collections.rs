//! The calls on collections, and on payload indexes, which are Trellis's declared fields.
//!
//! Settings that only tune Qdrant's own index or storage are accepted and ignored. So are those of replication,
//! unless they ask for more than Trellis gives.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use trellis_api::vectors::{by_name, no_such_vector};
use trellis_api::{
    Collection, CollectionSettings, CollectionUpdate, Datatype, Error, ErrorCode, FieldType,
    IdType, Metric, Result, Schema, SparseSettings, VectorSettings,
};
use trellis_filter::loose_path;

use crate::route::CollectionCall;
use crate::values::{Unsupported, bad_key, by_first_byte};
use crate::vectors::ByName;
use crate::writes::completed;
use crate::{Catalog, JsonBody, aliases, unsupported};

const DISTANCES: [(&str, Metric); 3] =
    [("Euclid", Metric::L2), ("Cosine", Metric::Cosine), ("Dot", Metric::Dot)];
/// Each point has so many copies, and a write is on so many before it succeeds.
const REPLICATION: Replication =
    Replication { replication_factor: Some(3), write_consistency_factor: Some(2) };
/// How long the creation of an index waits for it to be built. Filters are right meanwhile.
const INDEX_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, Deserialize)]
struct Replication {
    replication_factor: Option<u32>,
    write_consistency_factor: Option<u32>,
}

impl Replication {
    fn check(self) -> Result<()> {
        if [self.replication_factor, self.write_consistency_factor].contains(&Some(0)) {
            return Err(Error::invalid(
                "give a `replication_factor` and a `write_consistency_factor` of at least 1",
            ));
        }
        if self.replication_factor > REPLICATION.replication_factor {
            return Err(unsupported("a `replication_factor` over 3"));
        }
        if self.write_consistency_factor > REPLICATION.write_consistency_factor {
            return Err(unsupported("a `write_consistency_factor` over 2"));
        }
        Ok(())
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Config {
    replication_factor: Option<u32>,
    write_consistency_factor: Option<u32>,
    /// An update has those two here.
    params: Option<Replication>,
    vectors: Option<Box<RawValue>>,
    /// Trellis chooses its own.
    shard_number: Option<NonZeroU32>,
    sharding_method: Option<String>,
    sparse_vectors: Option<ByName<SparseParams>>,
    strict_mode_config: Unsupported,
    metadata: Unsupported,
    init_from: Unsupported,
}

impl Config {
    fn check_replication(&self) -> Result<()> {
        let &Self { replication_factor, write_consistency_factor, params, .. } = self;
        Replication { replication_factor, write_consistency_factor }.check()?;
        params.unwrap_or_default().check()
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct VectorParams {
    size: Option<u32>,
    distance: String,
    datatype: Option<String>,
    multivector_config: Unsupported,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct SparseParams {
    modifier: Option<Modifier>,
    index: Option<SparseIndex>,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Modifier {
    None,
    Idf,
}

#[derive(Deserialize)]
struct SparseIndex {
    datatype: Option<String>,
}

/// The unnamed vector's settings, or each vector's by its name.
#[derive(Default)]
struct Vectors(BTreeMap<String, VectorParams>);

impl<'de> Deserialize<'de> for Vectors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "anything but dense vectors with a `size` and a `distance` is not supported";
        by_first_byte(deserializer, expected, |_, raw| match VectorParams::deserialize(raw) {
            Ok(bare @ VectorParams { size: Some(_), .. }) => {
                Ok(Self([(String::new(), bare)].into()))
            }
            _ => by_name(raw).map(Self),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewIndex {
    field_name: String,
    field_schema: IndexSchema,
}

/// Its type is given alone, or among settings. All but these only tune Qdrant's own index.
#[derive(Default, Deserialize)]
#[serde(remote = "Self")]
struct IndexSchema {
    r#type: String,
    tokenizer: Option<String>,
    lowercase: Option<bool>,
    ascii_folding: Option<bool>,
    min_token_len: Option<u64>,
    max_token_len: Option<IgnoredAny>,
    stopwords: Option<IgnoredAny>,
    stemmer: Option<IgnoredAny>,
    /// It makes conditions, such as `is_empty`, apply to each item of this list.
    nested: Option<IgnoredAny>,
}

impl IndexSchema {
    fn has_plain_words(&self) -> bool {
        self.tokenizer.as_ref().is_none_or(|name| name == "word")
            && self.lowercase != Some(false)
            && self.ascii_folding != Some(true)
            && self.min_token_len <= Some(1)
            && self.max_token_len.or(self.stopwords).or(self.stemmer).is_none()
    }
}

impl<'de> Deserialize<'de> for IndexSchema {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "give a type, or an object with a `type`", |first, raw| {
            match first {
                b'{' => Self::deserialize(raw),
                _ => Ok(Self { r#type: String::deserialize(raw)?, ..Self::default() }),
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
    /// Changes only settings that Trellis lacks. It says of these sparse vectors whether they have an IDF.
    Tune(Vec<(String, bool)>),
    Update(CollectionUpdate),
    Delete,
}

impl CollectionCall<'_> {
    pub async fn decode(self, body: &impl JsonBody) -> Result<CollectionRequest> {
        let declare = |field: &str, kind| {
            loose_path(field).ok_or_else(bad_key)?;
            let fields = [(field.to_owned(), kind)].into();
            Ok(CollectionRequest::Update(CollectionUpdate { fields, target_recall: None }))
        };
        match self {
            Self::Describe => Ok(CollectionRequest::Describe),
            Self::Exists => Ok(CollectionRequest::Exists),
            Self::Aliases => Ok(CollectionRequest::Aliases),
            Self::Delete => Ok(CollectionRequest::Delete),
            Self::Update => {
                let config: Config = body.parse().await?;
                config.check_replication()?;
                let sparse = config.sparse_vectors.into_iter().flat_map(|all| all.0);
                let idf =
                    sparse.filter_map(|(name, it)| Some((name, it.modifier? == Modifier::Idf)));
                Ok(CollectionRequest::Tune(idf.collect()))
            }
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
        CollectionRequest::Describe => {
            let collection = catalog.collection(name).await?;
            Ok(describe(&collection, &catalog.field_counts(&collection, Duration::ZERO).await?))
        }
        CollectionRequest::Exists => {
            Ok(json!({"exists": was_found(catalog.collection(name).await)?}))
        }
        CollectionRequest::Aliases => aliases::list(catalog, Some(name)).await,
        CollectionRequest::Delete => Ok(json!(was_found(catalog.delete_collection(name).await)?)),
        CollectionRequest::Tune(modifiers) => {
            let sparse = catalog.collection(name).await?.sparse_vectors;
            for (name, idf) in modifiers {
                if sparse.get(&name).ok_or_else(|| no_such_vector("sparse", &name))?.idf != idf {
                    return Err(unsupported("changing a `modifier`"));
                }
            }
            Ok(json!(true))
        }
        CollectionRequest::Update(update) => {
            let collection = catalog.update_collection(name, update).await?;
            // The change has been made, whatever comes of this wait.
            let _ = catalog.field_counts(&collection, INDEX_PATIENCE).await;
            Ok(completed())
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
    config.check_replication()?;
    if config.sharding_method.is_some_and(|method| method != "auto") {
        return Err(unsupported("custom sharding"));
    }
    let given = config.vectors.as_deref().map(Vectors::deserialize).transpose();
    let Vectors(given) =
        given.map_err(|error| Error::invalid(format!("`vectors`: {error}")))?.unwrap_or_default();
    let mut vectors: BTreeMap<_, _> =
        given.into_iter().map(|(name, it)| Ok((name, dense(it)?))).collect::<Result<_>>()?;
    let sparse = |(name, SparseParams { modifier, index })| match index
        .and_then(|it| it.datatype)
        .as_deref()
    {
        None | Some("float32") => {
            Ok((name, SparseSettings { idf: modifier == Some(Modifier::Idf) }))
        }
        Some(_) => Err(unsupported("a sparse `datatype` other than float32")),
    };
    let sparse_vectors: BTreeMap<_, _> = config
        .sparse_vectors
        .into_iter()
        .flat_map(|all| all.0)
        .map(sparse)
        .collect::<Result<_>>()?;
    let optional_vector = vectors.is_empty() && sparse_vectors.is_empty();
    let unnamed = vectors.remove("");
    Ok(CollectionSettings {
        metric: unnamed.map(|it| it.metric).unwrap_or_default(),
        datatype: unnamed.map(|it| it.datatype).unwrap_or_default(),
        id_type: IdType::String,
        vectors,
        sparse_vectors,
        optional_vector,
        ..CollectionSettings::new(unnamed.map_or(0, |it| it.dim))
    })
}

fn dense(params: VectorParams) -> Result<VectorSettings> {
    let dim = params
        .size
        .filter(|&size| size > 0)
        .ok_or_else(|| Error::invalid("give each vector a `size`, from 1"))?;
    let distance = DISTANCES.into_iter().find(|known| known.0 == params.distance);
    let (_, metric) =
        distance.ok_or_else(|| unsupported("a `distance` other than Cosine, Euclid or Dot"))?;
    let datatype = match params.datatype.as_deref() {
        None | Some("float32") => Datatype::F32,
        Some("float16") => Datatype::F16,
        Some(_) => return Err(unsupported("a `datatype` other than float32 or float16")),
    };
    Ok(VectorSettings { dim, metric, datatype })
}

fn field_type(schema: IndexSchema) -> Result<FieldType> {
    if schema.nested.is_some() {
        return Err(unsupported("an index with `nested`"));
    }
    let name = &*schema.r#type;
    Ok(match name {
        "keyword" => FieldType::Keyword,
        "uuid" => FieldType::Uuid,
        "integer" => FieldType::Integer,
        "float" => FieldType::Float,
        "bool" => FieldType::Bool,
        "datetime" => FieldType::Datetime,
        "geo" => FieldType::Geo,
        "text" if schema.has_plain_words() => FieldType::Text,
        "text" => return Err(unsupported("a `text` index with other than the default words")),
        _ => return Err(unsupported(&format!("an index of type `{name:.40}`"))),
    })
}

/// Clients insist on the settings of HNSW, the optimizer and the log, which Trellis lacks. They are given as
/// Qdrant's defaults, so that a tool can create a copy of the collection from them.
fn describe(collection: &Collection, field_counts: &[u64]) -> Value {
    let (&Collection { count, partitions, .. }, settings) = (collection, collection.settings());
    let params = |Schema { dim, metric, datatype }| {
        let distance = DISTANCES.into_iter().find(|known| known.1 == metric).map(|known| known.0);
        json!({"size": dim, "distance": distance, "datatype": (datatype == Datatype::F16).then_some("float16")})
    };
    let vectors = match &Vec::from_iter(settings.dense())[..] {
        &[("", only)] => params(only),
        all => all.iter().map(|&(name, schema)| (name, params(schema))).collect(),
    };
    let sparse = settings
        .sparse_vectors
        .iter()
        .map(|(name, it)| (name, json!({"modifier": it.idf.then_some("idf")})));
    let sparse = Some(BTreeMap::from_iter(sparse)).filter(|all| !all.is_empty());
    let index = |((path, kind), points)| (path, json!({"data_type": kind, "points": points}));
    json!({
        "status": match (collection.rebalancing, collection.count_is_current) {
            (false, true) => "green",
            _ => "yellow",
        },
        "optimizer_status": "ok",
        "points_count": count,
        "indexed_vectors_count": count,
        "segments_count": partitions,
        "payload_schema": BTreeMap::from_iter(collection.fields.iter().zip(field_counts).map(index)),
        "config": {
            "params": {
                "vectors": vectors,
                "sparse_vectors": sparse,
                "shard_number": partitions.max(1),
                "replication_factor": REPLICATION.replication_factor,
                "write_consistency_factor": REPLICATION.write_consistency_factor,
                "on_disk_payload": true,
            },
            "hnsw_config": {"m": 16, "ef_construct": 100, "full_scan_threshold": 10_000},
            "optimizer_config": {
                "deleted_threshold": 0.2,
                "vacuum_min_vector_number": 1000,
                "default_segment_number": 0,
                "flush_interval_sec": 5,
            },
            "wal_config": {"wal_capacity_mb": 32, "wal_segments_ahead": 0},
        },
    })
}
