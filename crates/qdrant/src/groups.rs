//! Queries whose hits are grouped by a field. A point is in the group of each of its values, so Trellis's
//! own `group_by`, which returns a point once, will not do.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use trellis_api::{Error, Id, Result, StoredPoint, limits};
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

/// The groups so far. Each comes from another search, so a point may change between two of them. The
/// version that was taken first then stands for it in every group.
#[derive(Default)]
struct Filled {
    groups: Vec<Group>,
    /// Each point's first group, and its position there.
    places: BTreeMap<Id, (usize, usize)>,
    /// The points that have since been seen in another version.
    changed: Vec<Id>,
}

impl Filled {
    fn version_of(&self, id: &Id) -> Option<&Found> {
        self.places.get(id).map(|&(group, at)| &self.groups[group].1[at])
    }

    /// Returns whether any of these hits has changed.
    fn note_changes(&mut self, found: &[Found]) -> bool {
        let differs =
            |hit: &&Found| self.version_of(&hit.1.id()).is_some_and(|first| first != *hit);
        let changed = Vec::from_iter(found.iter().filter(differs).map(|(_, hit)| hit.id()));
        self.changed.retain(|id| !changed.contains(id));
        self.changed.extend_from_slice(&changed);
        !changed.is_empty()
    }

    fn without_changed(&self, search: &Search) -> Search {
        let mut search = search.clone();
        search.filter.excluded.extend_from_slice(&self.changed);
        search
    }

    fn add(&mut self, name: Value, found: Vec<Found>) {
        for (at, (_, hit)) in found.iter().enumerate() {
            self.places.entry(hit.id()).or_insert((self.groups.len(), at));
        }
        self.groups.extend((!found.is_empty()).then_some((name, found)));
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
        let needed = &selection.with_member(&wanted.key);
        let fill = |search: &Search, name: Value| {
            let search = wanted.narrowed(search, InGroups::Named(name.clone()));
            async move { Ok::<_, Error>((name, self.find(&search, wanted.size, needed).await?)) }
        };
        let mut filled = Filled::default();
        // A group may lose its points before they are searched for. Another is then sought.
        loop {
            let known = filled.groups.iter().map(|(name, _)| name.clone()).collect();
            let unchanged = filled.without_changed(search);
            let mut names = self.nearest_names(&unchanged, wanted, known).await?;
            let (expected, new) = (names.len(), names.split_off(filled.groups.len()));
            let searches = stream::iter(new).map(|name| fill(&unchanged, name));
            for (name, mut found) in searches.buffered(AT_ONCE).try_collect::<Vec<_>>().await? {
                while filled.note_changes(&found) {
                    (_, found) = fill(&filled.without_changed(search), name.clone()).await?;
                }
                for first in filled.changed.iter().filter_map(|id| filled.version_of(id)) {
                    if !found.contains(first) && wanted.names_of(&first.1)?.contains(&name) {
                        self.backend.hold_copy(&first.1)?;
                        found.push(first.clone());
                    }
                }
                found.sort_by(|a, b| a.0.total_cmp(&b.0));
                found.truncate(wanted.size);
                filled.add(name, found);
            }
            if filled.groups.len() == expected {
                break;
            }
        }
        let mut groups = filled.groups;
        groups.sort_by(|(_, a), (_, b)| a[0].0.total_cmp(&b[0].0));
        groups.iter_mut().flat_map(|(_, found)| found).for_each(|(_, hit)| selection.trim(hit));
        Ok(groups)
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
        let needed = selection.with_member(&wanted.key);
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
