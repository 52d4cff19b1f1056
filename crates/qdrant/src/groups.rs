//! Queries whose hits are grouped by a field. A point is in the group of each of its values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Deserializer};
use serde_json::Value;
use trellis_api::{Error, Result, StoredPoint, limits};
use trellis_filter::{Dialect, GroupBy};
use trellis_query::{Grouping, Groups, Selection};
use trellis_types::payload::Payload;

use crate::filter::Filter;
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
#[derive(Clone, Default, Deserialize)]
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
        let needed = selection.with_member(&key);
        let (hits, groups) =
            self.find_groups((request, form), (grouping, limit), (&selection, &needed)).await?;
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

    /// Makes the whole query once for each of the [rounds](Groups), prefetches included, with the round's filter.
    /// The hits have only the `selection`. `needed` is that with the field that is grouped by.
    async fn find_groups(
        &self,
        (request, form): (QueryRequest, Form),
        (grouping, limit): (Grouping, usize),
        (selection, needed): (&Selection, &Selection),
    ) -> Result<Grouped> {
        let (mut groups, has_prefetch) =
            (Groups::new(grouping.clone(), limit), request.prefetch.is_some());
        let (mut hits, mut places) = (Vec::<Hit>::new(), BTreeMap::new());
        let (mut is_first, grouped) = (true, grouping.by.outside(&[]));
        while !groups.is_done() {
            let changing =
                || Error::unavailable("the points kept changing their groups; try again");
            let (of_round, k) = groups.next_round(None).ok_or_else(changing)?;
            let (mut round, mut may_drop_hits) = (request.clone(), has_prefetch);
            round.limit = Some(k);
            let outer = Some(Arc::new(Filter::of_round(of_round)));
            let most = if has_prefetch { k } else { limits::MAX_K };
            // The last says whether distances can be compared between rounds. If not, hits keep the order that they came in.
            let (candidates, asked, is_by_distance) =
                match self.ranking(round, form, outer, needed).await? {
                    // One search can make its own rounds, and reads less.
                    Ranking::Search(mut search @ Search { near: Some(_), metric, .. }, None)
                        if !has_prefetch =>
                    {
                        search.filter.outer = None;
                        let mut found =
                            self.search(search, limit, Some(grouping), selection).await?;
                        let groups = std::mem::take(&mut found.groups);
                        return Ok((hits_of(metric, found), groups));
                    }
                    Ranking::Search(search, None) => (self.find(search, k, needed).await?, k, true),
                    Ranking::Search(mut search, Some(mmr)) => {
                        // Points that are in no group still have a say in the order of the first candidates.
                        search.filter.outer.take_if(|_| is_first);
                        // It chooses among one set of candidates.
                        may_drop_hits = false;
                        let asked = if mmr.candidates_limit.is_some() { usize::MAX } else { most };
                        let all = (limits::MAX_K, limits::MAX_K);
                        (self.find_diverse(search, mmr, all, needed).await?, asked, false)
                    }
                    Ranking::Scored(scored) => (scored, most, true),
                    Ranking::Fused(mut fused) => {
                        // What an earlier round did not find scores no more than what it did.
                        let least = hits.last().map_or(f32::INFINITY, |hit| hit.score);
                        fused.iter_mut().for_each(|hit| hit.score = hit.score.min(least));
                        (fused, most, false)
                    }
                    Ranking::Order(..) => return Err(unsupported("`order_by` in this query")),
                };
            let (is_short, known) = (candidates.len() < asked, places.len());
            for hit in candidates {
                let key = hit.point.id().key(self.target.id_type)?;
                let rank = if is_by_distance { hit.distance } else { hits.len() as f32 };
                let stored = stored(&hit.point);
                self.backend.pay(grouped.cost(&stored)).await;
                if groups.offer(key, rank, &stored) {
                    places.insert(key, hits.len());
                    hits.push(hit);
                } else {
                    self.backend.release(&hit.point);
                }
            }
            // A query may drop some of its prefetch's hits, so there a short list need not be the last.
            if is_short && (!may_drop_hits || places.len() == known) {
                groups.note_exhausted();
            }
            is_first = false;
        }
        for Hit { point, .. } in &mut hits {
            self.backend.pay(selection.cost(point.payload().len())).await;
            selection.trim(point);
        }
        let place =
            |(name, keys): (_, Vec<_>)| (name, keys.iter().map(|key| places[key]).collect());
        Ok((hits, groups.finish().into_iter().map(place).collect()))
    }
}

fn stored(point: &StoredPoint) -> Vec<u8> {
    Payload { id_text: "", json: point.payload() }.encode()
}
