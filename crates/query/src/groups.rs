//! Finds the nearest groups of points, and the nearest points of each, in *rounds* of searches.
//!
//! While groups are lacking, a round seeks the points that have a value not yet seen. After that it seeks
//! the points of the groups that are incomplete. Either way its filter admits every point of the groups
//! that it seeks, so the first that it finds of each are the nearest. The caller does the searching.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use trellis_api::limits::MAX_K;
use trellis_filter::{Filter, GroupBy, GroupKey, GroupValue, MAX_VALUES};
use trellis_types::PointKey;

/// A round asks for at least this many hits for each group that is lacking.
const HITS_PER_GROUP: usize = 3;
/// A round that completes groups asks for this many times their size, since some are nearer than others.
const SPARE_HITS: usize = 2;
/// The most ids that a round's filter may leave out. It has to fit in a baton.
const MAX_SPENT_IDS: usize = 10 * MAX_VALUES;
/// About what an entry takes in a B-tree.
const BYTES_PER_ENTRY: usize = 32;

/// Which groups a search wants.
#[derive(Clone)]
pub struct Grouping {
    pub by: GroupBy,
    /// The most points in one.
    pub size: usize,
}

/// The groups that one search has so far.
pub struct Groups {
    grouping: Grouping,
    limit: usize,
    groups: Vec<Group>,
    /// Each value that has been seen, and its group unless that is left out.
    group_of: BTreeMap<GroupKey, Option<u32>>,
    /// As many of those values as a filter may list.
    listed: Vec<GroupValue>,
    members: BTreeMap<PointKey, Member>,
    /// The size of the members' lists of groups, and of the groups' names.
    variable_bytes: usize,
    /// The points that only their ids can keep out of later rounds.
    spent_ids: BTreeSet<PointKey>,
    /// Whether this round seeks new groups, and whether one has shown that there are no more.
    seeks_new: bool,
    has_seen_all: bool,
}

struct Group {
    value: GroupValue,
    /// Null unless groups have names.
    name: Value,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Incomplete,
    /// This round seeks it, and has found so many of its points.
    Sought(usize),
    Complete,
}

/// A point may change between rounds. The version that was taken first stands for it in every group.
struct Member {
    rank: f32,
    groups: Vec<usize>,
}

impl Groups {
    pub fn new(grouping: Grouping, limit: usize) -> Self {
        let (groups, group_of, listed, members, spent_ids) = Default::default();
        let (variable_bytes, seeks_new, has_seen_all) = (0, true, false);
        Self {
            grouping,
            limit,
            groups,
            group_of,
            listed,
            members,
            variable_bytes,
            spent_ids,
            seeks_new,
            has_seen_all,
        }
    }

    /// The most hits that any round asks for.
    pub fn largest_round(grouping: &Grouping, limit: usize) -> usize {
        MAX_K.min(HITS_PER_GROUP.max(SPARE_HITS * grouping.size) * limit)
    }

    pub fn is_done(&self) -> bool {
        !self.lacks_groups() && self.groups.iter().rev().all(|group| group.state == State::Complete)
    }

    fn lacks_groups(&self) -> bool {
        self.groups.len() < self.limit && !self.has_seen_all
    }

    /// Begins a round among the points that match `filter`. Returns the round's own filter, and how many
    /// hits to ask for. `None` if that filter would be too large.
    pub fn next_round(&mut self, filter: Option<&Filter>) -> Option<(Filter, usize)> {
        let filter = match self.spent_ids.len() {
            0 => filter.cloned().unwrap_or_default(),
            1..=MAX_SPENT_IDS => Filter::without(filter, &self.spent_ids),
            _ => return None,
        };
        self.seeks_new = self.lacks_groups();
        let Grouping { by, size } = &self.grouping;
        let most = if self.seeks_new { 0 } else { (MAX_K / (SPARE_HITS * size)).max(1) };
        let mut sought = Vec::new();
        for group in self.groups.iter_mut().filter(|group| group.state != State::Complete) {
            let is_sought = sought.len() < most;
            group.state = if is_sought { State::Sought(0) } else { State::Incomplete };
            sought.extend(is_sought.then(|| group.value.clone()));
        }
        let (filter, k) = if self.seeks_new {
            let lacking = self.limit - self.groups.len();
            (filter.and(by.outside(&self.listed)), HITS_PER_GROUP.max(*size) * lacking)
        } else {
            (by.within(&sought).and(filter), SPARE_HITS * size * sought.len())
        };
        Some((filter, k.min(MAX_K)))
    }

    /// Whether a point has been taken, so that it can be offered again without its payload.
    pub fn has(&self, id: PointKey) -> bool {
        self.members.contains_key(&id)
    }

    /// Offers the round's next candidate, and returns whether it is newly taken. Candidates come in the
    /// order of their `rank`, which is usually their distance, and then of their keys.
    pub fn offer(&mut self, id: PointKey, rank: f32, stored: &[u8]) -> bool {
        if let Some(member) = self.members.get(&id) {
            if !count_in(&mut self.groups, &member.groups, self.grouping.size) {
                self.spent_ids.insert(id);
            }
            return false;
        }
        let groups = self.groups_of(stored);
        self.spent_ids.extend((self.listed.len() == MAX_VALUES).then_some(id));
        let is_taken = count_in(&mut self.groups, &groups, self.grouping.size);
        if is_taken {
            self.variable_bytes += size_of_val(&groups[..]);
            self.members.insert(id, Member { rank, groups });
        }
        is_taken
    }

    /// The groups that a payload is in. Its new values make new groups, while any are lacking.
    fn groups_of(&mut self, stored: &[u8]) -> Vec<usize> {
        let (mut own, had) = (Vec::new(), self.groups.len());
        for (value, name) in self.grouping.by.values(stored) {
            let key = value.key;
            if !self.group_of.contains_key(&key) {
                // Unless groups have names, all of a point's new values are one group.
                if self.grouping.by.has_names() || self.groups.len() == had {
                    if !self.seeks_new || self.groups.len() == self.limit {
                        continue;
                    }
                    let name = name.unwrap_or_default();
                    self.variable_bytes += name.as_str().map_or(0, str::len);
                    self.groups.push(Group { value: value.clone(), name, state: State::Sought(0) });
                }
                self.note_value(value, Some(self.groups.len() as u32 - 1));
            }
            own.extend(self.group_of[&key].map(|group| group as usize));
        }
        own.sort_unstable();
        own.dedup();
        own.shrink_to_fit();
        own
    }

    /// Leaves out the groups of a point, such as a hit of an earlier page. It must come before any round.
    pub fn leave_out(&mut self, stored: &[u8]) {
        for (value, _) in self.grouping.by.values(stored) {
            self.note_value(value, None);
        }
    }

    fn note_value(&mut self, value: GroupValue, group: Option<u32>) {
        if self.group_of.insert(value.key, group).is_none() && self.listed.len() < MAX_VALUES {
            self.listed.push(value);
        }
    }

    /// Says that the round has offered every point that its filter admits.
    pub fn note_exhausted(&mut self) {
        self.has_seen_all |= self.seeks_new;
        for group in self.groups.iter_mut().filter(|group| group.state != State::Incomplete) {
            group.state = State::Complete;
        }
    }

    /// Each group's name and points. Both the points and the groups are nearest first.
    pub fn finish(self) -> Vec<(Value, Vec<PointKey>)> {
        let mut members = Vec::from_iter(&self.members);
        members.sort_by(|(_, a), (_, b)| a.rank.total_cmp(&b.rank));
        let mut groups = Vec::from_iter(self.groups.into_iter().map(|it| (it.name, Vec::new())));
        let mut order = Vec::new();
        for (&id, member) in members {
            for &group in &member.groups {
                let ids = &mut groups[group].1;
                order.extend(ids.is_empty().then_some(group));
                ids.extend((ids.len() < self.grouping.size).then_some(id));
            }
        }
        order.into_iter().map(|group| std::mem::take(&mut groups[group])).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        let entries = self.group_of.len() + 2 * self.members.len() + self.spent_ids.len();
        BYTES_PER_ENTRY * entries + size_of_val(&self.listed[..]) + self.variable_bytes
    }
}

/// Counts a point in those of its `own` groups that are sought, and returns whether there were any.
fn count_in(groups: &mut [Group], own: &[usize], size: usize) -> bool {
    let mut is_counted = false;
    for &at in own {
        if let State::Sought(found) = groups[at].state {
            let state = if found + 1 == size { State::Complete } else { State::Sought(found + 1) };
            (groups[at].state, is_counted) = (state, true);
        }
    }
    is_counted
}

#[cfg(test)]
mod tests;
