//! Queries whose hits are grouped by a field. A point is in the group of each of its values, so Trellis's
//! own `group_by`, which returns a point once, will not do.

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use trellis_api::{Error, Result, StoredPoint, limits};
use trellis_filter::{Json, MAX_SPENT_IDS, group_names, strict_path};

use crate::filter::InGroups;
use crate::hits::{Found, Search};
use crate::query::{AT_ONCE, Mmr, Request};
use crate::reads::DEFAULT_LIMIT;
use crate::route::Form;
use crate::values::bad_key;
use crate::{Answer, Backend, Points, Selection, unsupported};

const DEFAULT_SIZE: usize = 3;
/// A search for more groups asks for this many hits for each that is lacking.
const HITS_PER_GROUP: usize = 3;
/// How often values are sought, since a group may lose its points before they are searched for.
const MAX_ROUNDS: usize = 32;

/// A group's name, and its hits.
type Group = (Value, Vec<Found>);

/// Which groups are wanted.
struct Grouping {
    key: String,
    path: String,
    limit: usize,
    size: usize,
}

impl Grouping {
    fn narrowed(&self, search: &Search, to: InGroups) -> Search {
        let mut search = search.clone();
        search.filter.groups = Some((self.key.clone(), to));
        search
    }

    fn names_of(&self, point: &StoredPoint) -> Result<Vec<Value>> {
        let Some(json) = &point.payload else { return Ok(Vec::new()) };
        let payload = Json::parse(json).map_err(Error::internal)?.value;
        Ok(group_names(&payload, &self.path).into_iter().cloned().collect())
    }

    fn add_new(&self, names: &[Value], known: &mut Vec<Value>) {
        for name in names {
            if known.len() < self.limit && !known.contains(name) {
                known.push(name.clone());
            }
        }
    }
}

impl<B: Backend> Points<'_, B> {
    pub async fn groups(&self, form: Form) -> Result<Answer> {
        let mut request: Request = self.backend.body().await?;
        let (limit, size) =
            (request.limit.unwrap_or(DEFAULT_LIMIT), request.group_size.unwrap_or(DEFAULT_SIZE));
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("group_size", size, 1..=limits::MAX_K)?;
        if request.offset.is_some_and(|offset| offset > 0) {
            return Err(unsupported("an `offset` of groups"));
        }
        let key = request.group_by.take().ok_or_else(|| Error::invalid("give `group_by`"))?;
        let wanted = &Grouping { path: strict_path(&key).ok_or_else(bad_key)?, key, limit, size };
        let (selection, mmr) = (&request.take_selection()?, request.take_mmr());
        let search = &self.search_for(request, form).await?;
        let groups = match mmr {
            Some(mmr) => self.diverse_groups(search, mmr, wanted, selection).await?,
            None => self.nearest_groups(search, wanted, selection).await?,
        };
        let show = |(id, found)| {
            Ok(Answer::Group { id, hits: self.show_found(search, found, selection)? })
        };
        Ok(Answer::Groups { groups: groups.into_iter().map(show).collect::<Result<_>>()? })
    }

    /// Finds the nearest names, and then searches for each by itself.
    async fn nearest_groups(
        &self,
        search: &Search,
        wanted: &Grouping,
        selection: &Selection,
    ) -> Result<Vec<Group>> {
        let fill = |name: Value| async move {
            let search = wanted.narrowed(search, InGroups::Named(name.clone()));
            Ok::<_, Error>((name, self.find(&search, wanted.size, selection).await?))
        };
        let mut groups: Vec<Group> = Vec::new();
        for _ in 0..MAX_ROUNDS {
            let known = groups.iter().map(|(name, _)| name.clone()).collect();
            let mut names = self.nearest_names(search, wanted, known).await?;
            let (expected, new) = (names.len(), names.split_off(groups.len()));
            let filled: Vec<_> =
                stream::iter(new).map(fill).buffered(AT_ONCE).try_collect().await?;
            groups.extend(filled.into_iter().filter(|(_, found)| !found.is_empty()));
            if groups.len() == expected {
                groups.sort_by(|(_, a), (_, b)| a[0].0.total_cmp(&b[0].0));
                return Ok(groups);
            }
        }
        Err(Error::unavailable("the groups kept losing their points; try again"))
    }

    /// Adds the nearest other names to `names`, until there are enough.
    async fn nearest_names(
        &self,
        search: &Search,
        wanted: &Grouping,
        mut names: Vec<Value>,
    ) -> Result<Vec<Value>> {
        // Only before format 8 can a hit be in no group.
        let mut nameless = Vec::new();
        while nameless.len() <= MAX_SPENT_IDS {
            let k =
                limits::MAX_K.min(HITS_PER_GROUP * (wanted.limit - names.len()) + nameless.len());
            let mut search = wanted.narrowed(search, InGroups::OtherThan(names.clone()));
            search.filter.excluded.extend_from_slice(&nameless);
            let found = self.find(&search, k, &Selection::of_member(&wanted.key)).await?;
            for (_, hit) in &found {
                let own = wanted.names_of(hit)?;
                wanted.add_new(&own, &mut names);
                nameless.extend(own.is_empty().then(|| hit.id()));
            }
            if found.len() < k || names.len() == wanted.limit {
                return Ok(names);
            }
        }
        Err(Error::invalid(
            "too many points have values that name no group; finalize the upgrade first",
        ))
    }

    /// Groups all the candidates, in the order that `mmr` gives them.
    async fn diverse_groups(
        &self,
        search: &Search,
        mmr: Mmr,
        wanted: &Grouping,
        selection: &Selection,
    ) -> Result<Vec<Group>> {
        let needed = match selection.has_payload {
            true => Selection::whole(true, false),
            false => Selection::of_member(&wanted.key),
        };
        let (mut names, mut hits) = (Vec::new(), vec![Vec::new(); wanted.limit]);
        for mut hit in
            self.find_diverse(search, mmr, (limits::MAX_K, limits::MAX_K), &needed).await?
        {
            let own = wanted.names_of(&hit.1)?;
            wanted.add_new(&own, &mut names);
            selection.trim(&mut hit.1);
            for (name, hits) in names.iter().zip(&mut hits) {
                if hits.len() < wanted.size && own.contains(name) {
                    self.backend.hold_copy(&hit.1)?;
                    hits.push(hit.clone());
                }
            }
        }
        Ok(names.into_iter().zip(hits).collect())
    }
}
