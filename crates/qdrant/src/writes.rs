//! Upserts, deletes and changes of payload. Each succeeds only once all of it is saved, whatever `wait` says.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use trellis_api::limits::{MAX_BATCH, MAX_PAYLOAD_BYTES, MAX_VECTORS, named_vector_bytes};
use trellis_api::{Error, ErrorCode, Id, Outcome, Point, Result, WriteResult, payload};
use trellis_query::Selection;
use trellis_types::patch;

use crate::filter::{Filter, FilterJson};
use crate::ids::PointId;
use crate::route::WriteKind;
use crate::values::{Checked, List, Unsupported};
use crate::vectors::{ByName, Given};
use crate::{Backend, JsonBody, PayloadEdit, Points, UpdateMode, VectorChange, unsupported};

/// A `key` is spelt out before each member that is set there. This allows a key of 64 bytes before as
/// many members as a payload can have.
const MAX_SPELT_KEY_BYTES: usize = 8 * MAX_PAYLOAD_BYTES;

type Json = Box<RawValue>;
type Members = BTreeMap<String, Option<Json>>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Operation {
    Upsert(Upsert),
    Delete(Selected),
    SetPayload(Selected),
    OverwritePayload(Selected),
    DeletePayload(Selected),
    ClearPayload(Selected),
    UpdateVectors(Upsert),
    DeleteVectors(Selected),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Operations {
    operations: List<Checked<Operation>>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Upsert {
    points: Option<List<NewPoint>>,
    batch: Option<Columns>,
    update_mode: Option<UpdateMode>,
    update_filter: Option<FilterJson>,
    shard_key: Unsupported,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewPoint {
    id: PointId,
    #[serde(alias = "vectors")]
    vector: ByName<Given>,
    payload: Option<Json>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Columns {
    ids: List<PointId>,
    vectors: ByName<List<Given>>,
    payloads: Option<List<Option<Json>>>,
}

/// Some points, by their ids or by a filter, and what is to change in their payloads.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Selected {
    points: Option<List<PointId>>,
    filter: Option<FilterJson>,
    payload: Option<Json>,
    keys: Option<List<String>>,
    #[serde(alias = "vectors")]
    vector: Option<List<String, { MAX_VECTORS + 1 }>>,
    key: Option<String>,
    shard_key: Unsupported,
}

pub fn completed() -> Value {
    json!({"operation_id": 0, "status": "completed"})
}

/// A request that changes points.
pub struct Write(Writes);

enum Writes {
    One(Operation),
    Batch(Operations),
}

impl WriteKind {
    pub async fn decode(self, body: &impl JsonBody) -> Result<Write> {
        let of_selected = match self {
            Self::Batch => return Ok(Write(Writes::Batch(body.parse().await?))),
            Self::Upsert => return Ok(Write(Writes::One(Operation::Upsert(body.parse().await?)))),
            Self::UpdateVectors => {
                return Ok(Write(Writes::One(Operation::UpdateVectors(body.parse().await?))));
            }
            Self::DeleteVectors => Operation::DeleteVectors,
            Self::Delete => Operation::Delete,
            Self::SetPayload => Operation::SetPayload,
            Self::OverwritePayload => Operation::OverwritePayload,
            Self::DeletePayload => Operation::DeletePayload,
            Self::ClearPayload => Operation::ClearPayload,
        };
        Ok(Write(Writes::One(of_selected(body.parse().await?))))
    }
}

impl<B: Backend> Points<'_, B> {
    pub async fn write(&self, Write(writes): Write) -> Result<Value> {
        match writes {
            Writes::One(operation) => self.carry_out(operation).await.map(|()| completed()),
            Writes::Batch(operations) => self.write_batch(operations).await,
        }
    }

    async fn write_batch(&self, Operations { operations }: Operations) -> Result<Value> {
        let mut results = Vec::new();
        for operation in operations.0 {
            let carry_out = async {
                self.backend.release_points();
                self.carry_out(self.backend.compute(|| operation.parse()).await??).await
            };
            carry_out.await.map_err(after_changes(!results.is_empty()))?;
            results.push(completed());
        }
        Ok(results.into())
    }

    async fn carry_out(&self, operation: Operation) -> Result<()> {
        self.time_left_ms()?;
        let ((set, has_paths), selected, replaces) = match operation {
            Operation::Upsert(upsert) => return self.upsert(upsert).await,
            Operation::UpdateVectors(update) => return self.update_vectors(update).await,
            Operation::DeleteVectors(selected) => return self.delete_vectors(selected).await,
            Operation::Delete(selected) => return self.change(selected, None).await,
            Operation::SetPayload(mut selected) => (selected.take_set_at_key()?, selected, false),
            Operation::OverwritePayload(mut selected) => {
                ((selected.take_set()?, false), selected, true)
            }
            Operation::DeletePayload(mut selected) => (selected.take_removed()?, selected, false),
            Operation::ClearPayload(selected) => ((Members::new(), false), selected, true),
        };
        let json = serde_json::to_string(&set).map_err(Error::internal)?;
        self.change(selected, Some(PayloadEdit { json, replaces, has_paths })).await
    }

    async fn upsert(&self, mut upsert: Upsert) -> Result<()> {
        let (mode, filter) = (upsert.update_mode.unwrap_or_default(), upsert.update_filter.take());
        if let Some(Columns { ids, vectors, .. }) = &upsert.batch {
            self.backend.claim(named_vector_bytes(ids.0.len() * vectors.0.len())).await?;
        }
        let (target, points) = (self.target, self.own_points(upsert.into_points()?).await?);
        let reply = match (mode, filter) {
            (UpdateMode::Upsert, None) => self.backend.upsert(target, points).await?,
            (mode, filter) => {
                let filter = self.filter(filter).await?;
                self.backend.upsert_if(target, points, mode, &filter).await?
            }
        };
        all_saved(&reply.results)
    }

    async fn own_points(&self, points: Vec<NewPoint>) -> Result<Vec<Point>> {
        let spellings =
            self.spellings(&Vec::from_iter(points.iter().map(|new| new.id.clone()))).await?;
        let point = |NewPoint { id, vector, payload }| {
            let payload = payload.map(|json| Box::<str>::from(json).into());
            let (vector, vectors) = self.target.to_own(vector.0)?;
            Ok(Point { payload, vectors, ..Point::new(id.to_new(&spellings)?, vector) })
        };
        points.into_iter().map(point).collect()
    }

    async fn update_vectors(&self, mut update: Upsert) -> Result<()> {
        let filter = self.filter(update.update_filter.take()).await?;
        let is_sound = |new: &NewPoint| new.payload.is_none() && !new.vector.0.is_empty();
        let points = update.points.filter(|list| list.0.iter().all(is_sound));
        let (Some(List(points)), None, None) = (points, update.batch, update.update_mode) else {
            return Err(Error::invalid("give `points`, each with just an `id` and some vectors"));
        };
        let change = |point: Point| VectorChange {
            id: point.id(),
            vector: point.vector,
            vectors: point.vectors,
            removed: Arc::default(),
        };
        let changes = Vec::from_iter(self.own_points(points).await?.into_iter().map(change));
        self.existing(&Vec::from_iter(changes.iter().map(|it| it.id.clone())), &Selection::NOTHING)
            .await?;
        self.backend.release_points();
        self.backend.change_vectors(self.target, changes, &filter).await
    }

    async fn delete_vectors(&self, mut selected: Selected) -> Result<()> {
        let names = selected.vector.take().filter(|names| !names.0.is_empty());
        let removed: Arc<[String]> =
            names.ok_or_else(|| Error::invalid("name some vectors"))?.0.into();
        removed.iter().try_for_each(|name| self.target.metric(name).map(drop))?;
        selected.check_no_others()?;
        let Self { backend, target } = *self;
        let remove = async |ids: Vec<Id>, filter: &Filter| {
            backend.release_points();
            let change = |id| VectorChange {
                id,
                vector: Vec::new(),
                vectors: Default::default(),
                removed: removed.clone(),
            };
            backend.change_vectors(target, ids.into_iter().map(change).collect(), filter).await
        };
        let filter = match (selected.points, selected.filter) {
            (Some(List(ids)), None) => {
                let ids = self.own_ids(&ids).await?;
                self.existing(&ids, &Selection::NOTHING).await?;
                return remove(ids, &Filter::default()).await;
            }
            (None, filter @ Some(_)) => self.filter(filter).await?,
            _ => return Err(Error::invalid("give either `points` or `filter`")),
        };
        trellis_api::GivenFilter::check_for_write(&filter)?;
        let mut from = None;
        loop {
            let has_begun = from.is_some();
            let remove_page = async {
                let page = backend
                    .scroll(
                        target,
                        &filter,
                        (from, MAX_BATCH as u32),
                        self.time_left_ms()?,
                        &Selection::NOTHING,
                    )
                    .await?;
                remove(page.points.iter().map(|point| point.id()).collect(), &filter)
                    .await
                    .map(|()| page.next)
            };
            let Some(next) = remove_page.await.map_err(after_changes(has_begun))? else {
                return Ok(());
            };
            from = Some(Id::String(next));
        }
    }

    /// Deletes the points if there is no `edit`.
    async fn change(&self, selected: Selected, edit: Option<PayloadEdit>) -> Result<()> {
        let Self { backend, target, .. } = self;
        selected.check_no_others()?;
        match (selected.points, selected.filter) {
            (Some(List(ids)), None) => {
                let Some(edit) = edit else {
                    let ids = self.own_ids_unless_absent(ids).await?;
                    return all_saved(&backend.delete(target, ids).await?.results);
                };
                let ids = self.own_ids(&ids).await?;
                // A point that has been deleted since it was read is as if it had been changed first.
                self.existing(&ids, &Selection::whole(false, false)).await?;
                backend.release_points();
                backend.edit_payloads(target, ids, edit).await
            }
            (None, filter @ Some(_)) => {
                let filter = self.filter(filter).await?;
                backend.edit_matches(target, &filter, self.time_left_ms()?, edit).await
            }
            _ => Err(Error::invalid("give either `points` or `filter`")),
        }
    }
}

impl Upsert {
    fn into_points(self) -> Result<Vec<NewPoint>> {
        let Columns { ids: List(ids), vectors: ByName(vectors), payloads } =
            match (self.points, self.batch) {
                (Some(List(points)), None) => return Ok(points),
                (None, Some(columns)) => columns,
                _ => return Err(Error::invalid("give either `points` or `batch`")),
            };
        let payloads = payloads.map_or_else(|| vec![None; ids.len()], |list| list.0);
        if ids.len() != payloads.len() || vectors.values().any(|list| list.0.len() != ids.len()) {
            return Err(Error::invalid("give as many `vectors` and `payloads` as `ids`"));
        }
        let mut columns =
            Vec::from_iter(vectors.into_iter().map(|(name, list)| (name, list.0.into_iter())));
        let point = |(id, payload)| {
            let vector =
                columns.iter_mut().filter_map(|(name, rest)| Some((name.clone(), rest.next()?)));
            NewPoint { id, vector: ByName(vector.collect()), payload }
        };
        Ok(ids.into_iter().zip(payloads).map(point).collect())
    }
}

impl Selected {
    /// Fails if the sender meant another call, which would lose less.
    fn check_no_others(&self) -> Result<()> {
        let given = [
            ("key", self.key.is_some()),
            ("keys", self.keys.is_some()),
            ("payload", self.payload.is_some()),
            ("vector", self.vector.is_some()),
        ];
        given
            .iter()
            .find(|it| it.1)
            .map_or(Ok(()), |(name, _)| Err(unsupported(&format!("`{name}` in this call"))))
    }

    fn take_set(&mut self) -> Result<Members> {
        let json = self.payload.take();
        let json = json.as_deref().map_or("", RawValue::get);
        payload::check_length(json)?;
        let set: Members = serde_json::from_str(json)
            .map_err(|_| Error::invalid("give an object as `payload`"))?;
        payload::validate(json, &Default::default())?;
        // Trellis would remove the member.
        match set.values().any(Option::is_none) {
            true => Err(unsupported("setting a key to null, other than by an upsert,")),
            false => Ok(set),
        }
    }

    /// This and the next also say whether the names are paths.
    fn take_set_at_key(&mut self) -> Result<(Members, bool)> {
        let set = self.take_set()?;
        let Some(key) = self.key.take().filter(|key| !key.is_empty()) else {
            return Ok((set, false));
        };
        if set.is_empty() || set.keys().any(|name| name.contains('.')) {
            return Err(unsupported("setting nothing at a `key`, or a name with a dot,"));
        }
        if set.len() * key.len() > MAX_SPELT_KEY_BYTES {
            return Err(Error::invalid(
                "`key` is too long for so many members; set fewer in a call",
            ));
        }
        let at_key = |(name, value)| Ok((plain_path(format!("{key}.{name}"))?, value));
        Ok((set.into_iter().map(at_key).collect::<Result<_>>()?, true))
    }

    fn take_removed(&mut self) -> Result<(Members, bool)> {
        let List(keys) = self.keys.take().ok_or_else(|| Error::invalid("give `keys`"))?;
        let has_paths = keys.iter().any(|key| key.contains('.'));
        Ok((
            keys.into_iter().map(|key| Ok((plain_path(key)?, None))).collect::<Result<_>>()?,
            has_paths,
        ))
    }
}

fn plain_path(key: String) -> Result<String> {
    match key.contains(['[', '"']) || patch::steps(&key).is_none() {
        true => Err(unsupported("changing a key with brackets, quotes or an empty name")),
        false => Ok(key),
    }
}

/// As in Trellis's own API, only a 504 or a 500 leaves it open whether something was written.
fn after_changes(has_changed: bool) -> impl Fn(Error) -> Error {
    move |error| match has_changed {
        true => Error::timed_out(format!("only a part of the call was carried out: {error}")),
        false => error,
    }
}

fn all_saved(results: &[WriteResult]) -> Result<()> {
    let Some(first) = results.iter().find(|one| one.outcome != Outcome::Saved) else {
        return Ok(());
    };
    let count = |outcome| results.iter().filter(|one| one.outcome == outcome).count();
    let [saved, refused, unknown] = [Outcome::Saved, Outcome::Refused, Outcome::Unknown].map(count);
    let code = match (saved + unknown, &first.code) {
        (0, None) => ErrorCode::Unavailable,
        (0, Some(_)) => ErrorCode::InvalidArgument,
        _ => ErrorCode::DeadlineExceeded,
    };
    let (id, reason) = (first.id(), first.reason.as_deref().unwrap_or_default());
    let counts =
        format!("{saved} points were saved, {refused} refused, and {unknown} may yet take effect");
    Err(Error::new(code, format!("{counts}; for point {id}: {reason}")))
}
