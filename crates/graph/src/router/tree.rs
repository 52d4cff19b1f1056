//! The quantised form of a router's levels.
//!
//! Each member of a group has a 4-bit code of its offset from the group's *anchor*. That anchor is
//! the point that the group's own code stands for, one level up. So a member's score is its group's
//! plus one integer dot product, the query is rounded once, and no float centroid is read on the way.
//! Groups for which that is too coarse are scored more dearly: see [`Precision`].

mod descent;

use trellis_vector::{
    CodeTable, code_bytes, decode, dot, encode, squared_distance, squared_distances, squared_offset,
};

pub(super) use self::descent::Descent;
use super::stored::Stored;

// These decide which cell a vector is stored in, so changing any of them changes the file format.

/// A group's spread is its members' mean squared distance from its centroid. It has an anchor of its
/// own if its squared distance from the router's origin is more than this many spreads,
const FARTHEST_SHARED: f32 = 32.0;
/// or if its code misses its centroid by more than this many.
const MOST_MISSED: f32 = 0.5;
/// Codes cannot rank a group if their error exceeds this share of the squared distance from some
/// member to its [`CROWD`]-th nearest fellow.
const MOST_BLUR: f32 = 0.3;
const CROWD: usize = 8;

const BLOCK: usize = CodeTable::BLOCK;

#[derive(Clone, Debug)]
pub(super) struct Tree {
    /// One for each of the stored levels, in the same order.
    levels: Vec<CodedLevel>,
}

#[derive(Clone, Debug)]
struct CodedLevel {
    /// Each group is at the index of its slot in the level above.
    groups: Vec<Group>,
    codes: CodeTable,
    /// For each slot, the stored number of its member.
    members: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Group {
    first_block: u32,
    size: u32,
    /// Under L2, how much more the anchor scores than the score by which the group was ranked.
    excess: f32,
    precision: Precision,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Precision {
    /// The members' codes are scored with the query as it was rounded for the whole router.
    #[default]
    Shared,
    /// The group is tight. Its anchor is its exact centroid, about which the query is rounded again.
    OwnAnchor,
    /// As well as that, some members are too alike for codes to tell apart. So if any is among the
    /// best, all are measured exactly.
    Exact,
}

/// A group as the level above sees it.
#[derive(Clone)]
struct Member {
    slot: usize,
    number: u32,
    /// The point whose score the level above gives, less `excess`.
    anchor: Vec<f32>,
    excess: f32,
}

impl Tree {
    pub fn new(stored: &Stored) -> Self {
        let root = Member { slot: 0, number: 0, anchor: stored.origin().to_vec(), excess: 0.0 };
        let (members, mut groups, mut levels) = (stored.members(), vec![root], Vec::new());
        for level in (0..members.len()).rev() {
            let (coded, below) = CodedLevel::new(stored, level, &groups, &members[level]);
            levels.insert(0, coded);
            groups = below;
        }
        Self { levels }
    }

    pub fn memory_bytes(&self) -> usize {
        let bytes = |CodedLevel { groups, codes, members }: &CodedLevel| {
            size_of_val(&groups[..]) + codes.memory_bytes() + size_of_val(&members[..])
        };
        self.levels.iter().map(bytes).sum()
    }
}

impl CodedLevel {
    /// Codes the members of `groups`. Also returns those members, unless they are cells.
    fn new(
        stored: &Stored,
        level: usize,
        groups: &[Member],
        members: &[Vec<u32>],
    ) -> (Self, Vec<Member>) {
        let members_of = |group: &Member| &members[group.number as usize];
        let padded = |group| members_of(group).len().next_multiple_of(BLOCK);
        let slots = groups.iter().map(padded).sum();
        let mut coded = Self {
            groups: vec![Group::default(); groups.last().map_or(0, |last| last.slot + 1)],
            codes: CodeTable::new(stored.dim, slots),
            members: vec![0; slots],
        };
        let (mut code, mut offset) = (vec![0; code_bytes(stored.dim)], vec![0.0; stored.dim]);
        let (zero, mut first_slot, mut below) = (offset.clone(), 0, Vec::new());
        for group in groups {
            let centroid = stored.centroid(level + 1, group.number);
            let rows = stored.centroids(level, members_of(group));
            let precision = Precision::of(&rows, centroid, &group.anchor, stored.origin());
            let (anchor, origin) = match precision {
                Precision::Shared => (&group.anchor[..], stored.origin()),
                _ => (centroid, centroid),
            };
            let shift = Vec::from_iter(anchor.iter().zip(origin).map(|(a, o)| a - o));
            for ((slot, &number), &row) in (first_slot..).zip(members_of(group)).zip(&rows) {
                encode(row, anchor, &mut code);
                decode(&code, &zero, &mut offset);
                let length = squared_offset(&code);
                coded.codes.set(slot, &code, length + 2.0 * dot(&shift, &offset));
                coded.members[slot] = number;
                if level > 0 && precision == Precision::Exact {
                    below.push(Member { slot, number, anchor: row.to_vec(), excess: 0.0 });
                } else if level > 0 {
                    let anchor = anchor.iter().zip(&offset).map(|(a, d)| a + d).collect();
                    below.push(Member {
                        slot,
                        number,
                        anchor,
                        excess: dot(&offset, &offset) - length,
                    });
                }
            }
            let (size, excess) = (rows.len() as u32, group.excess);
            coded.groups[group.slot] =
                Group { first_block: (first_slot / BLOCK) as u32, size, excess, precision };
            first_slot += padded(group);
        }
        (coded, below)
    }
}

impl Precision {
    fn of(rows: &[&[f32]], centroid: &[f32], anchor: &[f32], origin: &[f32]) -> Self {
        // A code's error is a tenth of its offset. This is what that adds to a near query's score.
        let error = |row| 0.2 * squared_distance(row, centroid) / (centroid.len() as f32).sqrt();
        let mut gaps = vec![0.0; rows.len()];
        let is_blurred = |&row| {
            squared_distances(row, rows, &mut gaps);
            let error = error(row);
            gaps.iter().filter(|&&gap| error > MOST_BLUR * gap).count() > CROWD
        };
        let spread = spread(rows, centroid);
        if rows.iter().step_by(rows.len().div_ceil(64).max(3)).any(is_blurred) {
            Self::Exact
        } else if squared_distance(centroid, origin) > FARTHEST_SHARED * spread
            || squared_distance(centroid, anchor) > MOST_MISSED * spread
        {
            Self::OwnAnchor
        } else {
            Self::Shared
        }
    }
}

/// The mean squared distance of some rows from a centre.
pub(super) fn spread(rows: &[&[f32]], centre: &[f32]) -> f32 {
    rows.iter().map(|row| squared_distance(row, centre) / rows.len() as f32).sum()
}
