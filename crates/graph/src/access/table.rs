//! The slabs that one query has met, numbered in that order.
//!
//! A walk follows some 2,000 edges into a tenth as many slabs. So a slab's partition, lock and rows
//! are looked up once. The table's size depends on the walk alone, and so it stays in the L1 cache.

use trellis_types::Address;

use crate::slab::{SLAB_SLOTS, Slab, SlabId};

const CHAIN_BITS: u32 = 11;
/// The number that stands for no slab.
pub(super) const UNMET: u32 = 0;

#[derive(Clone, Copy)]
pub(super) struct Met<'a> {
    key: u64,
    /// The rows that can be found by their index alone, and all have the main anchor.
    pub plain_rows: &'a [u8],
    pub slab: Option<&'a Slab>,
    /// The next slab in its chain.
    next: u32,
    pub is_elsewhere: bool,
    /// Whether an edge has led into it.
    pub is_reached: bool,
}

impl Met<'_> {
    fn new(key: u64) -> Self {
        let (plain_rows, is_elsewhere, is_reached) = Default::default();
        Self { key, plain_rows, slab: None, next: UNMET, is_elsewhere, is_reached }
    }

    #[inline]
    pub fn is_of(&self, address: Address) -> bool {
        self.key == key(address)
    }

    #[inline]
    pub fn id(&self) -> SlabId {
        SlabId::of(Address::from_word(self.key)).0
    }
}

#[derive(Default)]
pub(super) struct SlabTable<'a> {
    /// The first slab of each chain. That is the first to be met, which is the likeliest to be near.
    chains: Vec<u32>,
    pub met: Vec<Met<'a>>,
}

impl<'a> SlabTable<'a> {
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
        self.met.push(Met::new(u64::MAX));
        self.met.len() as u32 - 1
    }

    /// Gives the number that an address's slab most likely has, with no branch.
    #[inline]
    pub fn guesser(&self) -> impl Fn(Address) -> u32 {
        let chains = &self.chains[..1 << CHAIN_BITS];
        move |address| chains[chain(address)]
    }

    /// The number of an address's slab, or else the last number in its chain.
    #[inline]
    pub fn find(&self, address: Address) -> Result<u32, u32> {
        let (mut last, mut number) = (UNMET, self.chains[chain(address)]);
        while number != UNMET {
            let met = &self.met[number as usize];
            if met.is_of(address) {
                return Ok(number);
            }
            (last, number) = (number, met.next);
        }
        Err(last)
    }

    /// The number of an address's slab, which is the next one if the slab is new.
    #[inline]
    pub fn meet(&mut self, address: Address) -> u32 {
        self.find(address).unwrap_or_else(|last| {
            let number = self.met.len() as u32;
            match last {
                UNMET => self.chains[chain(address)] = number,
                _ => self.met[last as usize].next = number,
            }
            self.met.push(Met::new(key(address)));
            number
        })
    }
}

#[inline]
fn key(address: Address) -> u64 {
    address.word() & !((SLAB_SLOTS as u64 - 1) << u32::BITS)
}

#[inline]
fn chain(address: Address) -> usize {
    (key(address).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - CHAIN_BITS)) as usize
}
