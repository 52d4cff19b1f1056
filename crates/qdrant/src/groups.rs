//! Queries whose hits are grouped by a field. A point is in the group of each of its values.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use trellis_api::{Error, Result, StoredPoint, limits};
use trellis_filter::{Dialect, GroupBy};
use trellis_query::{Grouping, Groups, Selection};
use trellis_types::PointKey;
use trellis_types::payload::Payload;

use crate::query::{Hit, QueryRequest, Search, hits_of};
use crate::reads::DEFAULT_LIMIT;
use crate::route::Form;
use crate::values::bad_key;
use crate::{Answer, Backend, Points, unsupported};

const DEFAULT_SIZE: usize = 3;

/// Some hits, and each group's name and the positions of its own.
type Grouped = (Vec<Hit>, Vec<(Value, Vec<usize>)>);

impl<B: Backend> Points<'_, B> {
    pub async fn groups(&self, mut request: QueryRequest, form: Form) -> Result<Answer> {
        let (limit, size) =
            (request.limit.unwrap_or(DEFAULT_LIMIT), request.group_size.unwrap_or(DEFAULT_SIZE));
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("group_size", size, 1..=limits::MAX_K)?;
        if request.offset.is_some_and(|offset| offset > 0) {
            return Err(unsupported("an `offset` of groups"));
        }
        let key = request.group_by.take().ok_or_else(|| Error::invalid("give `group_by`"))?;
        let grouping =
            Grouping { by: GroupBy::new(Dialect::Qdrant, &key).ok_or_else(bad_key)?, size };
        let (selection, mmr) = (request.take_selection()?, request.take_mmr());
        let search = self.search_for(request, form).await?;
        let (hits, groups) = if search.near.is_some() && mmr.is_none() {
            let mut found = self.search(search, limit, Some(grouping), &selection).await?;
            let groups = std::mem::take(&mut found.groups);
            (hits_of(self.target.metric, found), groups)
        } else {
            let (groups, needed) = (Groups::new(grouping, limit), selection.with_member(&key));
            let all = (limits::MAX_K, limits::MAX_K);
            let mut grouped = match mmr {
                Some(mmr) => {
                    group_list(groups, self.find_diverse(search, mmr, all, &needed).await?)
                }
                None => self.group_first_matches(groups, search, &needed).await?,
            };
            grouped.0.iter_mut().for_each(|hit| selection.trim(&mut hit.point));
            grouped
        };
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
                hits: places.into_iter().map(&mut show).collect::<Result<_>>()?,
            })
        };
        Ok(Answer::Groups { groups: groups.into_iter().map(show_group).collect::<Result<_>>()? })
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
