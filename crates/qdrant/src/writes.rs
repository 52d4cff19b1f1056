//! Upserts, deletes and changes of payload. Each succeeds only once all of it is saved, whatever `wait` says.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use trellis_api::{Datatype, Error, ErrorCode, Outcome, Point, Result, WriteResult, payload};
use trellis_query::Selection;

use crate::filter::FilterJson;
use crate::ids::PointId;
use crate::route::WriteKind;
use crate::scores::as_stored;
use crate::values::{Checked, Floats, List, Unnamed, Unsupported};
use crate::{Backend, JsonBody, PayloadEdit, Points, UpdateMode, unsupported};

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
    update_mode: Option<UpdateMode>,
    update_filter: Option<FilterJson>,
    shard_key: Unsupported,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewPoint {
    id: PointId,
    #[serde(alias = "vectors")]
    vector: Unnamed<Floats>,
    payload: Option<Json>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Columns {
    ids: List<PointId>,
    vectors: Unnamed<List<Floats>>,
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
    key: Unsupported,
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
        let (set, selected, replaces) = match operation {
            Operation::Upsert(upsert) => return self.upsert(upsert).await,
            Operation::Delete(selected) => return self.change(selected, None).await,
            Operation::SetPayload(mut selected) => (selected.take_set()?, selected, false),
            Operation::OverwritePayload(mut selected) => (selected.take_set()?, selected, true),
            Operation::DeletePayload(mut selected) => (selected.take_removed()?, selected, false),
            Operation::ClearPayload(selected) => (Members::new(), selected, true),
        };
        let json = serde_json::to_string(&set).map_err(Error::internal)?;
        self.change(selected, Some(PayloadEdit { json, replaces })).await
    }

    async fn upsert(&self, mut upsert: Upsert) -> Result<()> {
        let (mode, filter) = (upsert.update_mode.unwrap_or_default(), upsert.update_filter.take());
        let Columns { ids: List(ids), vectors: Unnamed(List(vectors)), payloads } =
            upsert.into_columns()?;
        let payloads = payloads.map_or_else(|| vec![None; ids.len()], |list| list.0);
        if ids.len() != vectors.len() || ids.len() != payloads.len() {
            return Err(Error::invalid("give as many `vectors` and `payloads` as `ids`"));
        }
        let (target, spellings) = (self.target, self.spellings(&ids).await?);
        let point = |((id, Floats(vector)), payload): ((PointId, Floats), Option<Json>)| {
            let payload = payload.map(|json| Box::<str>::from(json).into());
            // Rounding a very short or long vector to 16 bits would lose its direction.
            let vector = match target.datatype {
                Datatype::F16 => as_stored(target.metric, vector),
                _ => vector,
            };
            Ok(Point { payload, ..Point::new(id.to_new(&spellings)?, vector) })
        };
        let points =
            ids.into_iter().zip(vectors).zip(payloads).map(point).collect::<Result<_>>()?;
        let reply = match (mode, filter) {
            (UpdateMode::Upsert, None) => self.backend.upsert(target, points).await?,
            (mode, filter) => {
                let filter = self.filter(filter).await?;
                self.backend.upsert_if(target, points, mode, &filter).await?
            }
        };
        all_saved(&reply.results)
    }

    /// Deletes the points if there is no `edit`.
    async fn change(&self, selected: Selected, edit: Option<PayloadEdit>) -> Result<()> {
        let Self { backend, target, .. } = self;
        // The sender meant another call, which would lose less.
        if selected.payload.is_some() || selected.keys.is_some() {
            let name = if selected.keys.is_some() { "keys" } else { "payload" };
            return Err(unsupported(&format!("`{name}` in this call")));
        }
        match (selected.points, selected.filter) {
            (Some(List(mut ids)), None) => {
                ids.retain(|id| edit.is_some() || !id.is_quoted_integer());
                let ids = self.own_ids(&ids).await?;
                let Some(edit) = edit else {
                    return all_saved(&backend.delete(target, ids).await?.results);
                };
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
    fn into_columns(self) -> Result<Columns> {
        match (self.points, self.batch) {
            (Some(List(points)), None) => {
                let rows = points.into_iter().map(|new| (new.id, new.vector.0, new.payload));
                let (ids, vectors, payloads) = rows.collect();
                Ok(Columns {
                    ids: List(ids),
                    vectors: Unnamed(List(vectors)),
                    payloads: Some(List(payloads)),
                })
            }
            (None, Some(columns)) => Ok(columns),
            _ => Err(Error::invalid("give either `points` or `batch`")),
        }
    }
}

impl Selected {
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

    fn take_removed(&mut self) -> Result<Members> {
        let List(keys) = self.keys.take().ok_or_else(|| Error::invalid("give `keys`"))?;
        match keys.iter().any(|key| key.contains(['.', '[', '"'])) {
            true => Err(unsupported("deleting a nested key")),
            false => Ok(keys.into_iter().map(|key| (key, None)).collect()),
        }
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
