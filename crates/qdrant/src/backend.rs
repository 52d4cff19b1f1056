//! What this crate needs of a server.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use trellis_api::{
    Alias, Collection, CollectionSettings, CollectionUpdate, FilterRequest, Id, IdType, Metric,
    Point, PointPage, Result, ScrollRequest, SearchReply, SearchRequest, StoredPoint, WriteReply,
};

use crate::Selection;

/// The collection that a request's name or alias stood for.
pub struct Target {
    /// As `NAME@ID`, which stands for no later collection.
    pub name: String,
    pub id: u32,
    pub metric: Metric,
    pub id_type: IdType,
}

/// A JSON object that is merged into payloads, unless it `replaces` them.
pub struct PayloadEdit {
    pub json: String,
    pub replaces: bool,
}

/// A call that has yet to end.
pub trait Pending<T>: Future<Output = Result<T>> + Send {}

impl<T, F: Future<Output = Result<T>> + Send> Pending<T> for F {}

/// One request, and Trellis's own calls on its behalf.
pub trait Backend: Sync {
    /// Parses the request's body, which can be done once.
    fn body<T: DeserializeOwned + Send + 'static>(&self) -> impl Pending<T>;
    fn elapsed(&self) -> Duration;
    fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Send;
    /// Runs a long computation where it holds up no other request.
    fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Pending<T>;

    fn collections(&self) -> impl Pending<Vec<Collection>>;
    fn collection(&self, name: &str) -> impl Pending<Collection>;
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

    /// The target may have been deleted long since. Calls on it then fail.
    fn resolve(&self, name: &str) -> impl Pending<Target>;
    /// The id of the collection that `name` stands for now.
    fn id_of(&self, name: &str) -> impl Pending<u32>;
    /// The distances that a search for `query` would give these points.
    fn distances(&self, target: &Target, query: &[f32], to: &[StoredPoint]) -> Result<Vec<f32>>;
    fn upsert(&self, target: &Target, points: Vec<Point>) -> impl Pending<WriteReply>;
    /// Skips the points that do not exist.
    fn edit_payloads(&self, target: &Target, ids: Vec<Id>, edit: PayloadEdit) -> impl Pending<()>;
    fn edit_payloads_by_filter(
        &self,
        target: &Target,
        request: FilterRequest,
        edit: PayloadEdit,
    ) -> impl Pending<()>;
    fn delete(&self, target: &Target, ids: Vec<Id>) -> impl Pending<WriteReply>;
    fn delete_by_filter(&self, target: &Target, request: FilterRequest) -> impl Pending<u64>;
    fn count(&self, target: &Target, request: FilterRequest) -> impl Pending<u64>;
    /// Fails if an absent point may have been lost.
    fn get(
        &self,
        target: &Target,
        ids: Vec<Id>,
        selection: &Selection,
    ) -> impl Pending<Vec<StoredPoint>>;
    /// The `from` of a page that begins at this id.
    fn cursor_at(&self, target: &Target, id: &Id) -> Result<Id>;
    fn scroll(
        &self,
        target: &Target,
        request: ScrollRequest,
        selection: &Selection,
    ) -> impl Pending<PointPage>;
    fn search(
        &self,
        target: &Target,
        search: SearchRequest,
        selection: &Selection,
    ) -> impl Pending<SearchReply>;
    /// Says that the points read so far have been dropped, so that their memory no longer counts.
    fn release_points(&self);
}
