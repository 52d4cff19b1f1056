//! Queries whose hits are grouped by a field. A point is in the group of each of its values, so Trellis's
//! own `group_by`, which returns a point once, will not do.

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use trellis_api::{Error, Result, SearchRequest, limits};
use trellis_filter::Json;

use crate::query::{AT_ONCE, Request};
use crate::reads::DEFAULT_LIMIT;
use crate::selection::Selection;
use crate::values::plain_path;
use crate::{Answer, Backend, Points};

const DEFAULT_SIZE: usize = 3;
/// A search for more groups asks for this many hits for each that is lacking.
const HITS_PER_GROUP: usize = 3;
/// How often values are sought, since a group may lose its points before they are searched for.
const MAX_ROUNDS: usize = 32;

impl<B: Backend> Points<'_, B> {
    /// Finds the nearest values, and then searches for each by itself.
    pub async fn groups(&self) -> Result<Answer> {
        let mut request: Request = self.backend.body().await?;
        let (limit, size) =
            (request.limit.unwrap_or(DEFAULT_LIMIT), request.group_size.unwrap_or(DEFAULT_SIZE));
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("group_size", size, 1..=limits::MAX_K)?;
        let key = &plain_path(
            &request.group_by.take().ok_or_else(|| Error::invalid("give `group_by`"))?,
        )?;
        let (selection, threshold) = (&request.take_selection()?, request.score_threshold);
        let search = &self.search_for(&mut request).await?;
        let fill = |id: Value| async move {
            let search = narrowed(search, key, json!({"value": id}), size);
            Ok::<_, Error>((id, self.find(search, threshold, selection).await?))
        };
        let mut groups: Vec<(Value, Vec<_>)> = Vec::new();
        for _ in 0..MAX_ROUNDS {
            let known = groups.iter().map(|(id, _)| id.clone()).collect();
            let mut values = self.nearest_values(search, key, threshold, limit, known).await?;
            let (wanted, new) = (values.len(), values.split_off(groups.len()));
            let filled: Vec<_> =
                stream::iter(new).map(fill).buffered(AT_ONCE).try_collect().await?;
            groups.extend(filled.into_iter().filter(|(_, found)| !found.is_empty()));
            if groups.len() == wanted {
                break;
            }
        }
        groups.sort_by(|(_, a), (_, b)| a[0].0.total_cmp(&b[0].0));
        let show = |(id, found)| Ok(Answer::Group { id, hits: self.show_found(found, selection)? });
        Ok(Answer::Groups { groups: groups.into_iter().map(show).collect::<Result<_>>()? })
    }

    /// Adds the nearest other values to `values`, until there are `limit`.
    async fn nearest_values(
        &self,
        search: &SearchRequest,
        key: &str,
        threshold: Option<f32>,
        limit: usize,
        mut values: Vec<Value>,
    ) -> Result<Vec<Value>> {
        let mut seen = Vec::new();
        loop {
            let k = limits::MAX_K.min(HITS_PER_GROUP * (limit - values.len()));
            let search = narrowed(search, key, json!({"except": values}), k).without(&seen);
            let found = self.find(search, threshold, &Selection::of_member(key)).await?;
            for (_, hit) in &found {
                let payload = Json::parse(hit.payload()).map_err(Error::internal)?.value;
                add_values(&payload, &Vec::from_iter(key.split('.')), &mut values, limit);
                seen.push(hit.id());
            }
            if found.len() < k || values.len() == limit {
                return Ok(values);
            }
        }
    }
}

fn narrowed(search: &SearchRequest, key: &str, wanted: Value, k: usize) -> SearchRequest {
    let conditions =
        [json!({"key": key, "match": wanted}).to_string()].into_iter().chain(search.filter.clone());
    let filter = format!(r#"{{"must":[{}]}}"#, Vec::from_iter(conditions).join(","));
    SearchRequest { filter: Some(filter), k: k as u32, ..search.clone() }
}

/// Adds the new strings and integers at `path`, until there are `limit`.
fn add_values(value: &Value, path: &[&str], values: &mut Vec<Value>, limit: usize) {
    match (value, path) {
        (Value::Array(items), _) => {
            items.iter().for_each(|item| add_values(item, path, values, limit))
        }
        (Value::Object(_), [name, rest @ ..]) => add_values(&value[name], rest, values, limit),
        (_, [])
            if (value.is_string() || value.is_i64() || value.is_u64())
                && values.len() < limit
                && !values.contains(value) =>
        {
            values.push(value.clone())
        }
        _ => {}
    }
}
