//! Upserts, deletes and changes of payload. Each succeeds only once all of it is saved, whatever `wait` says.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use trellis_api::{
    Error, ErrorCode, FilterRequest, Id, Outcome, Point, Result, StoredPoint, WriteResult, payload,
};

use crate::route::WriteKind;
use crate::values::{Checked, Filter, List, PointId, Unnamed, Unsupported};
use crate::{Backend, PayloadEdit, Points, Selection, unsupported};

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
    update_mode: Option<String>,
    update_filter: Unsupported,
    shard_key: Unsupported,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewPoint {
    id: PointId,
    #[serde(alias = "vectors")]
    vector: Unnamed<Box<[f32]>>,
    payload: Option<Json>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Columns {
    ids: List<PointId>,
    vectors: Unnamed<List<Box<[f32]>>>,
    payloads: Option<List<Option<Json>>>,
}

/// Some points, by their ids or by a filter, and what is to change in their payloads.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Selected {
    points: Option<List<PointId>>,
    filter: Option<Filter>,
    payload: Option<Json>,
    keys: Option<List<String>>,
    key: Unsupported,
    shard_key: Unsupported,
}

pub fn completed() -> Value {
    json!({"operation_id": 0, "status": "completed"})
}

impl<B: Backend> Points<'_, B> {
    pub async fn write(&self, kind: WriteKind) -> Result<Value> {
        let operation = match kind {
            WriteKind::Batch => return self.write_batch().await,
            WriteKind::Upsert => Operation::Upsert(self.backend.body().await?),
            WriteKind::Delete => Operation::Delete(self.backend.body().await?),
            WriteKind::SetPayload => Operation::SetPayload(self.backend.body().await?),
            WriteKind::OverwritePayload => Operation::OverwritePayload(self.backend.body().await?),
            WriteKind::DeletePayload => Operation::DeletePayload(self.backend.body().await?),
            WriteKind::ClearPayload => Operation::ClearPayload(self.backend.body().await?),
        };
        self.carry_out(operation).await.map(|()| completed())
    }

    async fn write_batch(&self) -> Result<Value> {
        let (Operations { operations }, mut results) = (self.backend.body().await?, Vec::new());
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
        let Self { backend, target, .. } = self;
        let (set, selected, replaces) = match operation {
            Operation::Upsert(upsert) => {
                return all_saved(&backend.upsert(target, upsert.into_points()?).await?.results);
            }
            Operation::Delete(selected) => return self.delete(selected).await,
            Operation::SetPayload(selected) => (selected.to_set()?, selected, false),
            Operation::OverwritePayload(selected) => (selected.to_set()?, selected, true),
            Operation::DeletePayload(selected) => (selected.to_remove()?, selected, false),
            Operation::ClearPayload(selected) => (Members::new(), selected, true),
        };
        let json = serde_json::to_string(&set).map_err(Error::internal)?;
        self.change_payloads(selected, PayloadEdit { json, replaces }).await
    }

    async fn delete(&self, selected: Selected) -> Result<()> {
        match (selected.points, selected.filter) {
            (Some(ids), None) => {
                let ids = ids.0.iter().map(PointId::to_own).collect();
                all_saved(&self.backend.delete(&self.target, ids).await?.results)
            }
            (None, Some(filter)) => {
                let filter = Some(filter.for_write()?);
                let request = FilterRequest { filter, deadline_ms: Some(self.time_left_ms()?) };
                self.backend.delete_by_filter(&self.target, request).await.map(drop)
            }
            _ => Err(no_selection()),
        }
    }

    async fn change_payloads(&self, selected: Selected, edit: PayloadEdit) -> Result<()> {
        let Self { backend, target, .. } = self;
        match (selected.points, selected.filter) {
            (Some(ids), None) => {
                // A point that has been deleted since it was read is as if it had been changed first.
                let ids = self.all_existing(&ids.0).await?.iter().map(StoredPoint::id).collect();
                backend.release_points();
                backend.edit_payloads(target, ids, edit).await
            }
            (None, Some(filter)) => {
                let filter = Some(filter.for_write()?);
                let request = FilterRequest { filter, deadline_ms: Some(self.time_left_ms()?) };
                backend.edit_payloads_by_filter(target, request, edit).await
            }
            _ => Err(no_selection()),
        }
    }

    async fn all_existing(&self, ids: &[PointId]) -> Result<Vec<StoredPoint>> {
        let ids = Vec::from_iter(ids.iter().map(PointId::to_own));
        let found =
            self.backend.get(&self.target, ids.clone(), &Selection::whole(false, false)).await?;
        let is_at = |at: usize, id: &Id| {
            found.get(at).is_some_and(|one| one.id().to_string() == id.to_string())
        };
        match ids.iter().enumerate().find(|&(at, id)| !is_at(at, id)) {
            Some((_, id)) => {
                Err(Error::new(ErrorCode::NotFound, format!("there is no point {id:.60}")))
            }
            None => Ok(found),
        }
    }
}

impl Upsert {
    fn into_points(self) -> Result<Vec<Point>> {
        if self.update_mode.is_some_and(|mode| mode != "upsert") {
            return Err(unsupported("an `update_mode` other than `upsert`"));
        }
        let point = |((id, vector), payload): ((PointId, Box<[f32]>), Option<Json>)| {
            let payload = payload.map(|json| Box::<str>::from(json).into());
            Ok(Point { payload, ..Point::new(id.to_new()?, vector.into()) })
        };
        match (self.points, self.batch) {
            (Some(points), None) => points
                .0
                .into_iter()
                .map(|new| point(((new.id, new.vector.0), new.payload)))
                .collect(),
            (None, Some(Columns { ids: List(ids), vectors: Unnamed(List(vectors)), payloads })) => {
                let payloads = payloads.map_or_else(|| vec![None; ids.len()], |list| list.0);
                if ids.len() != vectors.len() || ids.len() != payloads.len() {
                    return Err(Error::invalid("give as many `vectors` and `payloads` as `ids`"));
                }
                ids.into_iter().zip(vectors).zip(payloads).map(point).collect()
            }
            _ => Err(Error::invalid("give either `points` or `batch`")),
        }
    }
}

impl Selected {
    fn to_set(&self) -> Result<Members> {
        let json = self.payload.as_deref().map_or("", RawValue::get);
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

    fn to_remove(&self) -> Result<Members> {
        let List(keys) = self.keys.as_ref().ok_or_else(|| Error::invalid("give `keys`"))?;
        match keys.iter().any(|key| key.contains(['.', '[', '"'])) {
            true => Err(unsupported("deleting a nested key")),
            false => Ok(keys.iter().map(|key| (key.clone(), None)).collect()),
        }
    }
}

fn no_selection() -> Error {
    Error::invalid("give either `points` or `filter`")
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
