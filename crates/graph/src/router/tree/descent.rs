//! The beam search that descends a router's levels.

use std::ops::Range;

use trellis_vector::{Scoring, TableBlock, TableQuery, lowest_positions, prefetch};

use super::{BLOCK, CodedLevel, Group, Precision, Tree};
use crate::router::stored::Stored;

/// A lookup's buffers, which the next lookup uses again.
#[derive(Default)]
pub struct Descent {
    shared: TableQuery,
    own: TableQuery,
    /// The groups to scan next, each as its slot and its score.
    beam: Vec<(u32, f32)>,
    /// Those of them that have their own anchors.
    anchored: Vec<Anchored>,
    /// The blocks of the beam's groups, the scores in each, and the positions of the best scores.
    blocks: Vec<TableBlock>,
    scores: Vec<[f32; BLOCK]>,
    kept: Vec<u32>,
}

struct Anchored {
    group: Group,
    number: u32,
    blocks: Range<usize>,
}

impl Descent {
    /// The numbers of the cells that score best by their codes, in no useful order. `width` says how
    /// many members of each level's groups are kept.
    pub fn run(
        &mut self,
        (tree, stored): (&Tree, &Stored),
        scoring: Scoring,
        point: &[f32],
        width: impl Fn(usize) -> usize,
    ) -> &[u32] {
        self.shared.prepare(scoring, point, stored.origin());
        self.beam.clear();
        self.beam.push((0, scoring.score(point, stored.origin())));
        for (level, coded) in tree.levels.iter().enumerate().rev() {
            let numbers = tree.levels.get(level + 1).map_or(&[0][..], |above| &above.members);
            self.scan(coded, numbers, scoring, point, |group| stored.centroid(level + 1, group));
            lowest_positions(&mut self.scores, width(level), &mut self.kept);
            if self.measure_blurred(coded, scoring, point, |member| stored.centroid(level, member))
            {
                lowest_positions(&mut self.scores, width(level), &mut self.kept);
            }
            self.beam.clear();
            self.beam.extend(self.kept.iter().map(|&at| {
                let (nth, lane) = (at as usize / BLOCK, at as usize % BLOCK);
                ((self.blocks[nth].number as usize * BLOCK + lane) as u32, self.scores[nth][lane])
            }));
        }
        self.kept.clear();
        self.kept.extend(self.beam.iter().map(|&(slot, _)| tree.levels[0].members[slot as usize]));
        &self.kept
    }

    /// Lists the blocks of the beam's groups, and scores their members. `numbers` has each group's
    /// stored number, by which its `centroid` is found.
    fn scan<'a>(
        &mut self,
        CodedLevel { groups, codes, .. }: &CodedLevel,
        numbers: &[u32],
        scoring: Scoring,
        point: &[f32],
        centroid: impl Fn(u32) -> &'a [f32],
    ) {
        let Self { shared, own, beam, anchored, blocks, scores, .. } = self;
        beam.iter().for_each(|&(slot, _)| prefetch(&groups[slot as usize]));
        anchored.clear();
        blocks.clear();
        for &(slot, score) in &*beam {
            let group = groups[slot as usize];
            if group.precision == Precision::Shared {
                group.list(
                    if scoring == Scoring::L2 { score + group.excess } else { score },
                    blocks,
                );
            } else {
                anchored.push(Anchored { group, number: numbers[slot as usize], blocks: 0..0 });
                prefetch(centroid(numbers[slot as usize]));
            }
        }
        let shared_blocks = blocks.len();
        for Anchored { group, number, blocks: listed } in anchored.iter_mut() {
            listed.start = blocks.len();
            group.list(scoring.score(point, centroid(*number)), blocks);
            listed.end = blocks.len();
        }
        scores.clear();
        codes.scan(shared, blocks, shared_blocks, scores);
        for group in anchored {
            own.prepare(scoring, point, centroid(group.number));
            codes.scan(own, blocks, group.blocks.end, scores);
        }
    }

    /// Measures the members of each group that codes cannot rank, if one of them has been kept.
    /// Returns whether there was such a group.
    fn measure_blurred<'a>(
        &mut self,
        coded: &CodedLevel,
        scoring: Scoring,
        point: &[f32],
        centroid: impl Fn(u32) -> &'a [f32],
    ) -> bool {
        let mut is_changed = false;
        for Anchored { group, blocks, .. } in &self.anchored {
            let is_member = |&at: &u32| blocks.contains(&(at as usize / BLOCK));
            if group.precision == Precision::Exact && self.kept.iter().any(is_member) {
                let members = &coded.members[group.first_block as usize * BLOCK..];
                let rows = members[..group.size as usize].iter().map(|&member| centroid(member));
                rows.clone().for_each(prefetch);
                for (score, row) in self.scores[blocks.clone()].iter_mut().flatten().zip(rows) {
                    *score = scoring.score(point, row).min(f32::MAX);
                }
                is_changed = true;
            }
        }
        is_changed
    }
}

impl Group {
    /// Appends the group's blocks. They are written four at a time, so that the loop's end is predicted.
    #[inline(always)]
    fn list(&self, base: f32, blocks: &mut Vec<TableBlock>) {
        let (end, mut next) =
            (blocks.len() + (self.size as usize).div_ceil(BLOCK), self.first_block);
        while blocks.len() < end {
            blocks.extend_from_slice(
                &[0, 1, 2, 3].map(|nth| TableBlock { number: next + nth, base }),
            );
            next += 4;
        }
        blocks.truncate(end);
    }
}
