//! The slabs that one query has met, numbered in that order.
//!
//! A walk follows some 2,000 edges into a tenth as many slabs. So a slab's partition, lock and rows
//! are looked up once. The table's size depends on the walk alone, and so it stays in the L1 cache.

use trellis_types::CellId;

use super::queue::{Plane, RowQueue};
use crate::slab::{SLAB_SLOTS, Slab, VertexKey};

pub(super) const CHAIN_BITS: u32 = 11;
/// The number that stands for no slab.
const UNMET: u32 = 0;

#[derive(Clone, Copy)]
pub(super) struct Met<'a> {
    /// The key of its first slot.
    pub first: VertexKey,
    /// Empty until an edge has led into the slab.
    pub plane: Plane<'a>,
    pub slab: Option<&'a Slab>,
    /// The next slab in its chain.
    next: u32,
    pub is_elsewhere: bool,
    pub is_reached: bool,
}

impl<'a> Met<'a> {
    fn new(first: VertexKey) -> Self {
        let (plane, is_elsewhere, is_reached) = (Plane::EMPTY, false, false);
        Self { first, plane, slab: None, next: UNMET, is_elsewhere, is_reached }
    }

    /// Notes that an edge has led here for the first time.
    #[inline]
    pub fn reach(&mut self, rows: &RowQueue<'a>, reached: &mut Vec<CellId>) {
        self.is_reached = true;
        self.plane = self.slab.map_or(Plane::EMPTY, |slab| rows.plane_of(slab));
        reached.push(self.first.slab().cell);
    }

    #[inline]
    pub fn has(&self, key: VertexKey) -> bool {
        key.index_from(self.first) < SLAB_SLOTS as u64
    }
}

#[derive(Default)]
pub(super) struct SlabTable<'a> {
    /// The first slab of each chain. That is the first to be met, which is the likeliest to be near.
    pub chains: Vec<u32>,
    pub met: Vec<Met<'a>>,
}

impl SlabTable<'_> {
    /// A table in the same memory. It must be cleared before it is used.
    pub fn recycled<'b>(self) -> SlabTable<'b> {
        SlabTable { chains: self.chains, met: super::recycled(self.met) }
    }

    pub fn clear(&mut self) {
        self.chains.clear();
        self.chains.resize(1 << CHAIN_BITS, UNMET);
        self.met.clear();
        self.take_number();
    }

    /// Takes a number that no slab will have.
    pub fn take_number(&mut self) -> u32 {
        self.met.push(Met::new(VertexKey(u64::MAX)));
        self.met.len() as u32 - 1
    }

    /// The number of a vertex's slab, or else the last number in its chain.
    #[inline]
    pub fn find(&self, key: VertexKey) -> Result<u32, u32> {
        let (mut last, mut number) = (UNMET, self.chains[key.slab_hash(CHAIN_BITS)]);
        while number != UNMET {
            let met = &self.met[number as usize];
            if met.has(key) {
                return Ok(number);
            }
            (last, number) = (number, met.next);
        }
        Err(last)
    }

    /// The number of a vertex's slab, which is the next one if the slab is new.
    #[inline]
    pub fn meet(&mut self, key: VertexKey) -> u32 {
        self.find(key).unwrap_or_else(|last| {
            let number = self.met.len() as u32;
            match last {
                UNMET => self.chains[key.slab_hash(CHAIN_BITS)] = number,
                _ => self.met[last as usize].next = number,
            }
            self.met.push(Met::new(VertexKey::new(key.slab(), 0)));
            number
        })
    }
}
