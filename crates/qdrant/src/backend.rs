//! What this crate needs of a server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_api::vectors::no_such_vector;
use trellis_api::{
    Alias, Collection, CollectionSettings, CollectionUpdate, GetReply, Id, IdType, Metric, Point,
    PointPage, Result, StoredPoint, Vectors, WriteReply,
};
use trellis_query::{Found, OrderBy, OrderedPage, Query, Selection};
use trellis_types::{NamedVectors, PointSchema, Schema};

use crate::Filter;

/// The collection that a request's name or alias stood for.
pub struct Target {
    /// As `NAME@ID`, which stands for no later collection.
    pub name: String,
    pub id: u32,
    /// That of its own graph.
    pub schema: Schema,
    pub id_type: IdType,
    pub named: Option<Arc<NamedVectors>>,
}

impl Target {
    pub(crate) fn dense(&self, name: &str) -> Option<Schema> {
        PointSchema { named: self.named.clone(), ..PointSchema::default() }.dense(name, self.schema)
    }

    /// A sparse vector's is the dot product.
    pub(crate) fn metric(&self, name: &str) -> Result<Metric> {
        let is_sparse = self.named.as_ref().is_some_and(|named| named.sparse.contains_key(name));
        let metric =
            self.dense(name).map(|schema| schema.metric).or(is_sparse.then_some(Metric::Dot));
        metric.ok_or_else(|| no_such_vector("dense or sparse", name))
    }
}

/// The vectors that a point is to get, or else to lose. The unnamed one is `vector`, or has the empty name.
pub struct VectorChange {
    pub id: Id,
    pub vector: Vec<f32>,
    pub vectors: Vectors,
    pub removed: Arc<[String]>,
}

/// A JSON object that is merged into payloads, unless it `replaces` them.
pub struct PayloadEdit {
    pub json: String,
    pub replaces: bool,
    /// Whether its names are [paths](trellis_types::patch).
    pub has_paths: bool,
}

/// Which points an upsert may write.
#[derive(Clone, Copy, Default, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpdateMode {
    #[default]
    Upsert,
    InsertOnly,
    UpdateOnly,
}

/// A call that has yet to end.
pub trait Pending<T>: Future<Output = Result<T>> + Send {}

impl<T, F: Future<Output = Result<T>> + Send> Pending<T> for F {}

/// Trellis's own calls on collections and aliases.
pub trait Catalog: Sync {
    fn collections(&self) -> impl Pending<Vec<Collection>>;
    fn collection(&self, name: &str) -> impl Pending<Collection>;
    /// For each of its fields, how many points have been indexed. It waits for at most `patience` for the rest.
    fn field_counts(&self, of: &Collection, patience: Duration) -> impl Pending<Vec<u64>>;
    /// Fails if the name is taken, whatever the settings.
    fn create_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> impl Pending<Collection>;
    fn update_collection(&self, name: &str, update: CollectionUpdate) -> impl Pending<Collection>;
    fn delete_collection(&self, name: &str) -> impl Pending<Collection>;
    fn aliases(&self) -> impl Pending<Vec<Alias>>;
    /// Fails if the `assumed` aliases have changed.
    fn switch_aliases(
        &self,
        changes: BTreeMap<String, Option<String>>,
        assumed: Vec<Alias>,
    ) -> impl Pending<()>;
}

/// Trellis's own calls on points, on behalf of one request.
pub trait Backend: Sync {
    fn time_left(&self) -> Duration;
    /// Runs a long computation where it holds up no other request.
    fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Pending<T>;

    /// Lets other requests go on if this one has had a [turn](trellis_filter::COST_PER_TURN), before work of this cost.
    fn pay(&self, cost: usize) -> impl Future<Output = ()> + Send;

    fn search(&self, target: &Target, query: Query) -> impl Pending<Found>;
    fn upsert(&self, target: &Target, points: Vec<Point>) -> impl Pending<WriteReply>;
    /// Skips the points that `mode` rules out, and those that exist and do not match. They have no results.
    fn upsert_if(
        &self,
        target: &Target,
        points: Vec<Point>,
        mode: UpdateMode,
        filter: &Filter,
    ) -> impl Pending<WriteReply>;
    /// Skips the points that do not exist or do not match.
    fn change_vectors(
        &self,
        target: &Target,
        changes: Vec<VectorChange>,
        filter: &Filter,
    ) -> impl Pending<()>;
    /// Finds a collection that the request refers to.
    fn other_target(&self, name: &str) -> impl Pending<Target>;
    /// Skips the points that do not exist.
    fn edit_payloads(&self, target: &Target, ids: Vec<Id>, edit: PayloadEdit) -> impl Pending<()>;
    /// Deletes the matches if there is no `edit`.
    fn edit_matches(
        &self,
        target: &Target,
        filter: &Filter,
        deadline_ms: u32,
        edit: Option<PayloadEdit>,
    ) -> impl Pending<()>;
    fn delete(&self, target: &Target, ids: Vec<Id>) -> impl Pending<WriteReply>;
    fn count(&self, target: &Target, filter: &Filter, deadline_ms: u32) -> impl Pending<u64>;
    /// Those of the points that exist.
    fn get(&self, target: &Target, ids: &[Id], selection: &Selection) -> impl Pending<GetReply>;
    /// The `from` of a page that begins at this id.
    fn cursor_at(&self, target: &Target, id: &Id) -> Result<Id>;
    fn scroll(
        &self,
        target: &Target,
        filter: &Filter,
        from_and_limit: (Option<Id>, u32),
        deadline_ms: u32,
        selection: &Selection,
    ) -> impl Pending<PointPage>;

    fn scroll_in_order(
        &self,
        target: &Target,
        filter_and_order: (&Filter, &OrderBy),
        from_and_limit: (Option<Id>, u32),
        deadline_ms: u32,
        selection: &Selection,
    ) -> impl Pending<OrderedPage>;
    /// The commonest values of a key, with their counts.
    fn facet(
        &self,
        target: &Target,
        filter_and_key: (&Filter, &str),
        limit: Option<u32>,
        deadline_ms: u32,
    ) -> impl Pending<Vec<(serde_json::Value, u64)>>;

    /// Waits briefly until the server has room for what the call is about to allocate.
    fn claim(&self, bytes: usize) -> impl Pending<()>;
    /// Charges for one more copy of a point that has been read.
    fn hold_copy(&self, point: &StoredPoint) -> Result<()>;
    /// Charges for a batch's parsed queries, of which so many are `running` at a time.
    fn hold_batch(&self, bytes: usize, running: usize) -> Result<()>;
    /// Says that one point which was read has been dropped.
    fn release(&self, point: &StoredPoint);
    /// Says that the points read so far have been dropped, so that their memory no longer counts.
    fn release_points(&self);
}
