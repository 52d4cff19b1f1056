//! The halo of a group of vertices: the codes of exactly those vertices, from any partition, that
//! the group's have as candidates. Those vertices are the halo's *members*.

use trellis_types::CellId;
use trellis_vector::{prefetch, widest};

use super::Linker;
use crate::builder::Wanted;
use crate::codes::{code_bytes, decode};
use crate::error::Result;

/// A set of vertex numbers.
pub struct Members {
    words: Vec<u64>,
    count: usize,
}

impl Members {
    pub fn new(total: u32) -> Self {
        Self { words: vec![0; (total as usize).div_ceil(64)], count: 0 }
    }

    pub fn insert(&mut self, number: u32) {
        let word = &mut self.words[number as usize / 64];
        let bit = 1 << (number % 64);
        self.count += usize::from(*word & bit == 0);
        *word |= bit;
    }

    pub fn count(&self) -> usize {
        self.count
    }

    fn iter(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.words).flat_map(|(at, &word)| {
            let remaining =
                std::iter::successors(Some(word), |&rest| Some(rest & rest.wrapping_sub(1)));
            remaining.take_while(|&rest| rest != 0).map(move |rest| at * 64 + rest.trailing_zeros())
        })
    }
}

widest! {
    fn decode_widely(code: &[u8], centroid: &[f32], point: &mut [f32]) {
        decode(code, centroid, point);
    }
}

pub struct Halo<'a> {
    linker: &'a Linker<'a>,
    /// The bitmap of members. Each word is paired with the number of members before it.
    words: Vec<(u64, u32)>,
    /// For each member, the position of its cell in `cells`.
    homes: Vec<u32>,
    /// Each cell that has members: how many members come before it, and its members' codes.
    cells: Vec<(CellId, u32, bytes::Bytes)>,
}

impl<'a> Halo<'a> {
    pub fn fetch(linker: &'a Linker<'a>, members: Members) -> Result<Self> {
        let mut wanted: Vec<Wanted> = Vec::new();
        let mut homes = Vec::with_capacity(members.count);
        let mut firsts = Vec::new();
        let mut numbers = 0..0;
        for number in members.iter() {
            if !numbers.contains(&number) {
                let cell = linker.numbering.address(number).cell;
                numbers = linker.numbering.of(cell);
                wanted.push(Wanted { cell, slots: None });
                firsts.push(homes.len() as u32);
            }
            let home = wanted.len() - 1;
            wanted[home].slots.get_or_insert_default().push(number - numbers.start);
            homes.push(home as u32);
        }
        let fetched = linker.fetch(wanted, |_, codes| codes)?.into_iter().zip(firsts);
        let cells = fetched.map(|((cell, codes), first)| (cell, first, codes)).collect();

        let mut before = 0;
        let count = |word: u64| {
            before += word.count_ones();
            (word, before - word.count_ones())
        };
        Ok(Self { linker, words: members.words.into_iter().map(count).collect(), homes, cells })
    }

    /// Decodes members into `points`, row after row.
    pub fn decode(&self, numbers: &[u32], points: &mut Vec<f32>) {
        let router = &self.linker.builder.plan.router;
        let (dim, size) = (router.dim(), code_bytes(router.dim()));
        // Each step is taken for all of the members before the next, so that its misses overlap.
        numbers.iter().for_each(|&number| prefetch(&self.words[number as usize / 64]));
        let position = |&number: &u32| {
            let (word, before) = self.words[number as usize / 64];
            let member = before + (word & ((1 << (number % 64)) - 1)).count_ones();
            prefetch(&self.homes[member as usize]);
            member
        };
        let members = Vec::from_iter(numbers.iter().map(position));
        let locate = |member: u32| {
            let (cell, first, codes) = &self.cells[self.homes[member as usize] as usize];
            let code = &codes[(member - first) as usize * size..][..size];
            prefetch(code);
            (code, router.centroid(*cell))
        };
        let located: Vec<_> = members.into_iter().map(locate).collect();
        points.resize(numbers.len() * dim, 0.0);
        for ((code, centroid), point) in located.into_iter().zip(points.chunks_exact_mut(dim)) {
            decode_widely(code, centroid, point);
        }
    }
}
