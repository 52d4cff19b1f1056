//! Queries whose hits are grouped by a field. A point is in the group of each of its values.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer};
use serde_json::Value;
use trellis_api::{Error, Result, StoredPoint, limits};
use trellis_filter::{Dialect, GroupBy};
use trellis_query::{Grouping, Groups, Selection};
use trellis_types::PointKey;
use trellis_types::payload::Payload;

use crate::ids::PointId;
use crate::query::{Hit, QueryRequest, Ranking, Search, hits_of};
use crate::reads::{DEFAULT_LIMIT, Shown};
use crate::route::Form;
use crate::selection::{WithPayload, WithVector};
use crate::values::{bad_key, by_first_byte};
use crate::{Answer, Backend, Points, unsupported};

const DEFAULT_SIZE: usize = 3;

/// Some hits, and each group's name and the positions of its own.
type Grouped = (Vec<Hit>, Vec<(Value, Vec<usize>)>);

/// The collection whose points have the groups' names as ids, and what is wanted of those.
#[derive(Default, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct WithLookup {
    collection: String,
    with_payload: Option<WithPayload>,
    #[serde(alias = "with_vector")]
    with_vectors: Option<WithVector>,
}

impl<'de> Deserialize<'de> for WithLookup {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(
            deserializer,
            "give a name, or an object with a `collection`",
            |first, raw| match first {
                b'{' => Self::deserialize(raw),
                _ => Ok(Self { collection: String::deserialize(raw)?, ..Self::default() }),
            },
        )
    }
}

impl<B: Backend> Points<'_, B> {
    pub async fn groups(&self, mut request: QueryRequest, form: Form) -> Result<Answer> {
        let (limit, size) =
            (request.limit.unwrap_or(DEFAULT_LIMIT), request.group_size.unwrap_or(DEFAULT_SIZE));
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("group_size", size, 1..=limits::MAX_K)?;
        if request.offset.is_some_and(|offset| offset > 0) {
            return Err(unsupported("an `offset` of groups"));
        }
        request.group_size = Some(size);
        let key = request.group_by.take().ok_or_else(|| Error::invalid("give `group_by`"))?;
        let grouping =
            Grouping { by: GroupBy::new(Dialect::Qdrant, &key).ok_or_else(bad_key)?, size };
        let lookup = request.with_lookup.take();
        let selection = request.take_selection(self.target)?;
        let (groups, needed) = (Groups::new(grouping.clone(), limit), selection.with_member(&key));
        let (mut hits, groups) = match self.ranking(request, form, None, &needed).await? {
            Ranking::Search(search @ Search { near: Some(_), metric, .. }, None) => {
                let mut found = self.search(search, limit, Some(grouping), &selection).await?;
                let groups = std::mem::take(&mut found.groups);
                (hits_of(metric, found), groups)
            }
            Ranking::Search(search, None) => {
                self.group_first_matches(groups, search, &needed).await?
            }
            Ranking::Search(search, Some(mmr)) => {
                let all = (limits::MAX_K, limits::MAX_K);
                group_list(groups, self.find_diverse(search, mmr, all, &needed).await?)
            }
            Ranking::Scored(hits) => group_list(groups, hits),
            Ranking::Order(..) => return Err(unsupported("`order_by` in this query")),
        };
        hits.iter_mut().for_each(|hit| selection.trim(&mut hit.point));
        let names = Vec::from_iter(groups.iter().map(|(name, _)| name));
        let mut looked_up = match lookup {
            Some(lookup) => Box::pin(self.look_up(*lookup, &names)).await?,
            None => Vec::new(),
        }
        .into_iter();
        let mut shown = BTreeSet::new();
        let mut show = |at: usize| {
            if !shown.insert(at) {
                self.backend.hold_copy(&hits[at].point)?;
            }
            self.show(hits[at].point.clone(), Some(hits[at].score), &selection)
        };
        let show_group = |(id, places): (Value, Vec<usize>)| {
            Ok(Answer::Group {
                id,
                lookup: looked_up.next().flatten(),
                hits: places.into_iter().map(&mut show).collect::<Result<_>>()?,
            })
        };
        Ok(Answer::Groups { groups: groups.into_iter().map(show_group).collect::<Result<_>>()? })
    }

    /// The point that each name is the id of, if there is one.
    async fn look_up(&self, lookup: WithLookup, names: &[&Value]) -> Result<Vec<Option<Shown>>> {
        let target = &self.backend.other_target(&lookup.collection).await?;
        let other = Points { backend: self.backend, target };
        let selection = target.selection(lookup.with_payload, true, lookup.with_vectors)?;
        let is_id = |id: &PointId| id.to_new(&Default::default()).is_ok();
        let ids =
            Vec::from_iter(names.iter().map(|&name| PointId::deserialize(name).ok().filter(is_id)));
        let own_ids = other.own_ids(&Vec::from_iter(ids.iter().flatten().cloned())).await?;
        let found = other.present(&own_ids, &selection).await?;
        let found =
            BTreeMap::from_iter(found.into_iter().map(|point| (point.id().to_string(), point)));
        let mut own_ids = own_ids.iter();
        let point = |id: Option<PointId>| found.get(&id.and_then(|_| own_ids.next())?.to_string());
        ids.into_iter()
            .map(point)
            .map(|it| it.map(|point| other.show(point.clone(), None, &selection)).transpose())
            .collect()
    }

    /// With no query, the nearest points are the first in the order of a scroll.
    async fn group_first_matches(
        &self,
        mut groups: Groups,
        Search { mut filter, .. }: Search,
        selection: &Selection,
    ) -> Result<Grouped> {
        let (mut hits, mut places) = (Vec::new(), BTreeMap::new());
        while !groups.is_done() {
            let changing =
                || Error::unavailable("the points kept changing their groups; try again");
            let (of_round, k) = groups.next_round(None).ok_or_else(changing)?;
            filter.of_round = of_round;
            let candidates = self.first_matches(&filter, None, k, selection).await?;
            let is_all = candidates.len() < k;
            for point in candidates {
                let key = point.id().key(self.target.id_type)?;
                if groups.offer(key, 0.0, &stored(&point)) {
                    places.insert(key, hits.len());
                    hits.push(Hit::unranked(point));
                }
            }
            if is_all {
                groups.note_exhausted();
            }
        }
        let place =
            |(name, keys): (_, Vec<_>)| (name, keys.iter().map(|key| places[key]).collect());
        Ok((hits, groups.finish().into_iter().map(place).collect()))
    }
}

/// Groups all of these hits, in their order. Their positions serve as their keys.
fn group_list(mut groups: Groups, hits: Vec<Hit>) -> Grouped {
    for (at, hit) in (0u64..).zip(&hits) {
        groups.offer(at.into(), 0.0, &stored(&hit.point));
    }
    let places = |keys: Vec<PointKey>| keys.iter().map(|key| key.to_integer() as usize).collect();
    (hits, groups.finish().into_iter().map(|(name, keys)| (name, places(keys))).collect())
}

fn stored(point: &StoredPoint) -> Vec<u8> {
    Payload { id_text: "", json: point.payload() }.encode()
}
