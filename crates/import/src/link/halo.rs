//! The halo of a group of vertices: the codes of exactly those vertices, from any partition, that
//! the group's have as candidates. Those vertices are the halo's *members*.

use std::ops::Range;

use trellis_types::CellId;
use trellis_vector::{prefetch, widest};

use super::Linker;
use super::fetch::Fetch;
use crate::codes::{code_bytes, decode};
use crate::error::Result;
use crate::peers::Wanted;

const PAGE_WORDS: usize = 64;

/// A set of vertex numbers, as a bitmap with pages only where it has members.
pub struct Members {
    first: u64,
    /// The position in `words` of each page's end, or zero if it has no member.
    pages: Vec<u32>,
    /// Each word is paired with the number of members before it, once they are ranked.
    words: Vec<(u64, u32)>,
    count: usize,
}

impl Members {
    pub fn new(all: Range<u64>) -> Self {
        let pages = vec![0; ((all.end - all.start) as usize).div_ceil(64 * PAGE_WORDS)];
        Self { first: all.start, pages, words: Vec::new(), count: 0 }
    }

    pub fn insert(&mut self, number: u64) {
        let page = &mut self.pages[(number - self.first) as usize / 64 / PAGE_WORDS];
        if *page == 0 {
            self.words.resize(self.words.len() + PAGE_WORDS, (0, 0));
            *page = self.words.len() as u32;
        }
        let (at, bit) = self.place(number);
        self.count += usize::from(self.words[at].0 & bit == 0);
        self.words[at].0 |= bit;
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// A number's position in `words`, and its bit there.
    #[inline]
    fn place(&self, number: u64) -> (usize, u64) {
        let (word, bit) = ((number - self.first) as usize / 64, (number - self.first) % 64);
        (self.pages[word / PAGE_WORDS] as usize - PAGE_WORDS + word % PAGE_WORDS, 1 << bit)
    }

    /// Ranks the members, and visits them in order.
    fn rank(&mut self, mut visit: impl FnMut(u64)) {
        let mut ranked = 0;
        for (page, &end) in self.pages.iter().enumerate().filter(|&(_, &end)| end > 0) {
            let firsts = (self.first + (page * PAGE_WORDS * 64) as u64..).step_by(64);
            let words = &mut self.words[end as usize - PAGE_WORDS..end as usize];
            for ((word, before), first) in words.iter_mut().zip(firsts) {
                *before = ranked;
                ranked += word.count_ones();
                let mut rest = *word;
                while rest != 0 {
                    visit(first + u64::from(rest.trailing_zeros()));
                    rest &= rest - 1;
                }
            }
        }
    }
}

widest! {
    fn decode_widely(code: &[u8], centroid: &[f32], point: &mut [f32]) {
        decode(code, centroid, point);
    }
}

pub struct Halo<'a> {
    linker: &'a Linker<'a>,
    members: Members,
    /// For each member, the position of its cell in `cells`.
    homes: Vec<u32>,
    /// Each cell that has members: how many members come before it, and its members' codes.
    cells: Vec<(CellId, u32, bytes::Bytes)>,
}

impl<'a> Halo<'a> {
    pub fn fetch(linker: &'a Linker<'a>, mut members: Members) -> Result<Self> {
        let mut wanted: Vec<Wanted> = Vec::new();
        let mut homes = Vec::with_capacity(members.count);
        let mut firsts = Vec::new();
        let mut numbers = 0..0;
        members.rank(|number| {
            if !numbers.contains(&number) {
                let cell = linker.numbering.address(number).cell;
                numbers = linker.numbering.of(cell);
                wanted.push(Wanted { cell, slots: None });
                firsts.push(homes.len() as u32);
            }
            let home = wanted.len() - 1;
            wanted[home].slots.get_or_insert_default().push((number - numbers.start) as u32);
            homes.push(home as u32);
        });
        let fetched = Fetch::start(linker, wanted).wait()?.into_iter().zip(firsts);
        let cells = fetched.map(|((cell, codes), first)| (cell, first, codes)).collect();
        Ok(Self { linker, members, homes, cells })
    }

    /// Decodes members into `points`, row after row.
    pub fn decode(&self, numbers: &[u64], points: &mut Vec<f32>) {
        let router = &self.linker.builder.plan.router;
        let (dim, size) = (router.dim(), code_bytes(router.dim()));
        // Each step is taken for all of the members before the next, so that its misses overlap.
        let places = Vec::from_iter(numbers.iter().map(|&number| self.members.place(number)));
        places.iter().for_each(|&(at, _)| prefetch(&self.members.words[at]));
        let position = |&(at, bit): &(usize, u64)| {
            let (word, before) = self.members.words[at];
            let member = before + (word & (bit - 1)).count_ones();
            prefetch(&self.homes[member as usize]);
            member
        };
        let members = Vec::from_iter(places.iter().map(position));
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
