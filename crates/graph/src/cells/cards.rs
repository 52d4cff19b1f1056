//! A *card* has all that a walk needs to score a slab's codes: where the rows are, and the main anchor
//! rounded to bytes. At 96 dimensions that is two cache lines.
//!
//! A walk meets hundreds of slabs, most for a code or two. Through a hash table, the slab's header and
//! its anchor, each would cost nine lines and four waits. So cards are placed by a perfect hash, and a
//! card's address is known without a miss: the slab's hash, times a *pilot* that it shares with one or
//! two others, and that is chosen so that none of them collides.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ptr::with_exposed_provenance;
use std::slice::from_raw_parts;

use trellis_vector::{ROW_HEAD_BYTES, RoundedAnchor, prefetch_beyond};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::slab::{CacheLine, Row, Slab, SlabId, SlotState, VertexKey, lines_for};

const CARDS_PER_PILOT: usize = 4;
/// The table grows if so many pilots all fail.
const PILOTS_TRIED: u32 = 1 << 16;

/// Where a slab and its rows are in memory.
#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
pub(super) struct Whereabouts {
    slab: usize,
    rows: usize,
    /// How many [plain rows](Slab::plain_rows) it has.
    slots: u16,
    row_bytes: u16,
}

impl Whereabouts {
    pub fn of(slab: &Slab) -> Self {
        let rows = slab.plain_rows();
        Self {
            slab: std::ptr::from_ref(slab).expose_provenance(),
            rows: rows.as_ptr().expose_provenance(),
            slots: if rows.is_empty() { 0 } else { slab.slots() as u16 },
            row_bytes: Row::bytes(slab.dim()) as u16,
        }
    }
}

/// The start of a card, which the anchor's bytes follow. An unused card is zeros.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    /// The key of the slab's first slot.
    key: u64,
    at: Whereabouts,
    /// The anchor's unit, or zero if a code is too fine for the rounded anchor.
    unit: f32,
}

#[derive(Clone, Debug)]
pub(crate) struct Cards {
    pilots: Vec<u32>,
    lines: Vec<CacheLine>,
    card_lines: usize,
    used: usize,
}

impl Cards {
    pub(super) fn new(dim: usize) -> Self {
        Self::with_pilots(1, lines_for(size_of::<Head>() + anchor_bytes(Row::bytes(dim))))
    }

    fn with_pilots(count: usize, card_lines: usize) -> Self {
        let lines = vec![CacheLine::new_zeroed(); count * CARDS_PER_PILOT * card_lines];
        Self { pilots: vec![pilot(1); count], lines, card_lines, used: 0 }
    }

    #[inline]
    pub fn finder(&self) -> CardFinder<'_> {
        let lines = Card(self.lines.as_ptr(), PhantomData);
        CardFinder { pilots: &self.pilots, lines, card_lines: self.card_lines }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.pilots) + size_of_val(&*self.lines)
    }

    pub(super) fn add(&mut self, slab: &Slab) {
        let mut card = vec![CacheLine::new_zeroed(); self.card_lines];
        let (head, rest) = Head::mut_from_prefix(card.as_mut_bytes()).expect("a head");
        let bytes = &mut rest[..anchor_bytes(Row::bytes(slab.dim()))];
        let unit = RoundedAnchor::round(slab.main_anchor(), bytes);
        let unit = if (0..slab.slots()).all(|index| suits(unit, slab, index)) { unit } else { 0.0 };
        *head = Head { key: VertexKey::new(slab.id(), 0).0, at: Whereabouts::of(slab), unit };
        self.insert(&card);
    }

    pub(super) fn remove(&mut self, id: SlabId) {
        self.head_mut(id).zero();
        self.used -= 1;
    }

    pub(super) fn follow(&mut self, slab: &Slab) {
        self.head_mut(slab.id()).at = Whereabouts::of(slab);
    }

    pub(super) fn note_code(&mut self, slab: &Slab, index: usize) {
        let head = self.head_mut(slab.id());
        if !suits(head.unit, slab, index) {
            head.unit = 0.0;
        }
    }

    fn head_mut(&mut self, id: SlabId) -> &mut Head {
        let card = self.card_mut(VertexKey::new(id, 0));
        Head::mut_from_prefix(card.as_mut_bytes()).expect("a head").0
    }

    fn card_mut(&mut self, key: VertexKey) -> &mut [CacheLine] {
        let position = self.finder().position(key);
        &mut self.lines[position * self.card_lines..][..self.card_lines]
    }

    fn insert(&mut self, card: &[CacheLine]) {
        while 3 * self.used >= 2 * self.finder().positions() || !self.place(card) {
            let mut larger = Self::with_pilots(self.pilots.len() * 3 / 2 + 1, self.card_lines);
            let cards = self.lines.chunks(self.card_lines);
            cards.filter(|card| key_of(card).is_some()).for_each(|card| larger.insert(card));
            *self = larger;
        }
        self.used += 1;
    }

    /// Puts a card in its place. If that is taken, it and those that share its pilot get another.
    /// Returns false, with nothing changed, if none will do.
    fn place(&mut self, card: &[CacheLine]) -> bool {
        let (key, mut moving) = (key_of(card).expect("a used card"), card.to_vec());
        if key_of(self.card_mut(key)).is_some() {
            let (finder, cards) = (self.finder(), self.lines.chunks(self.card_lines));
            let group = finder.group(key);
            let all = cards.clone().filter_map(key_of).chain([key]);
            let keys = Vec::from_iter(all.filter(|&other| finder.group(other) == group));
            let Some(chosen) = (1..PILOTS_TRIED).map(pilot).find(|&pilot| {
                let places = keys.iter().map(|&key| finder.position_by(pilot, key));
                places.clone().enumerate().all(|(nth, at)| {
                    cards.clone().nth(at).and_then(key_of).is_none()
                        && places.clone().take(nth).all(|other| other != at)
                })
            }) else {
                return false;
            };
            for &other in &keys[..keys.len() - 1] {
                moving.extend_from_slice(self.card_mut(other));
                self.card_mut(other).zero();
            }
            self.pilots[group] = chosen;
        }
        for card in moving.chunks(self.card_lines) {
            self.card_mut(key_of(card).expect("a used card")).copy_from_slice(card);
        }
        true
    }
}

fn pilot(nth: u32) -> u32 {
    nth.wrapping_mul(0x85eb_ca6b) | 1
}

fn key_of(card: &[CacheLine]) -> Option<VertexKey> {
    let (head, _) = Head::ref_from_prefix(card.as_bytes()).expect("a head");
    ({ head.at.slab } != 0).then_some(VertexKey(head.key))
}

/// One for each level of a code.
#[inline]
fn anchor_bytes(row_bytes: usize) -> usize {
    2 * (row_bytes - ROW_HEAD_BYTES)
}

fn suits(unit: f32, slab: &Slab, index: usize) -> bool {
    slab.state(index) == SlotState::Free
        || slab.anchor_number(index) != 0
        || RoundedAnchor::suits(unit, slab.dim(), slab.code(index))
}

#[derive(Clone, Copy)]
pub(crate) struct CardFinder<'a> {
    pilots: &'a [u32],
    lines: Card<'a>,
    card_lines: usize,
}

impl<'a> CardFinder<'a> {
    /// Gives an unused card for every key.
    pub fn empty() -> Self {
        static UNUSED: CacheLine = CacheLine([0; _]);
        Self { pilots: &[0], lines: Card(&UNUSED, PhantomData), card_lines: 0 }
    }

    #[inline]
    pub fn positions(self) -> usize {
        self.pilots.len() * CARDS_PER_PILOT
    }

    #[inline]
    fn group(self, key: VertexKey) -> usize {
        share_of(key.slab_hash(), self.pilots.len())
    }

    #[inline]
    fn position_by(self, pilot: u32, key: VertexKey) -> usize {
        // The first slab's hash is zero, which no pilot would move.
        share_of((key.slab_hash() ^ (u64::MAX / 7919)).wrapping_mul(pilot.into()), self.positions())
    }

    #[inline]
    fn position(self, key: VertexKey) -> usize {
        // SAFETY: there is a pilot, and a share of a positive count is below it.
        self.position_by(unsafe { *self.pilots.get_unchecked(self.group(key)) }, key)
    }

    /// The only card that can be that of a vertex's slab, and its position. This does not read it.
    #[inline]
    pub fn find(self, key: VertexKey) -> (Card<'a>, usize) {
        let position = self.position(key);
        (Card(self.lines.0.wrapping_add(position * self.card_lines), PhantomData), position)
    }
}

/// Takes a hash as a fraction of one.
#[inline]
fn share_of(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> u64::BITS) as usize
}

/// A card of a borrowed graph. That holds the card's slab, which therefore cannot change or move.
#[derive(Clone, Copy)]
pub(crate) struct Card<'a>(*const CacheLine, PhantomData<&'a Slab>);

// SAFETY: it stands for shared references to bytes and to a slab.
unsafe impl Send for Card<'_> {}

impl<'a> Card<'a> {
    #[inline]
    fn head(self) -> &'a Head {
        // SAFETY: the card begins with a whole line, and any bytes are a head.
        unsafe { &*self.0.cast() }
    }

    /// Prefetches its first two lines.
    #[inline]
    pub fn prefetch(self) {
        prefetch_beyond(self.head().as_bytes(), 0);
        prefetch_beyond(self.head().as_bytes(), size_of::<CacheLine>());
    }

    /// The slab's plain rows, and how many they are.
    #[inline]
    pub fn plain_rows(self) -> (&'a [u8], usize) {
        let Whereabouts { rows, slots: slots @ 1.., row_bytes, .. } = self.head().at else {
            return (&[], 0);
        };
        let bytes = usize::from(slots) * usize::from(row_bytes);
        // SAFETY: the slab has so many rows there.
        (unsafe { from_raw_parts(with_exposed_provenance(rows), bytes) }, slots.into())
    }

    /// A vertex's slab, if this is its card.
    #[inline]
    pub fn slab(self, key: VertexKey) -> Option<&'a Slab> {
        // SAFETY: the address is that of the slab, or zero.
        let slab = unsafe { with_exposed_provenance::<Slab>(self.head().at.slab).as_ref() };
        slab.filter(|_| VertexKey(self.head().key).slab() == key.slab())
    }

    #[inline]
    pub fn anchor(self) -> Option<RoundedAnchor<'a>> {
        let &Head { unit, at, .. } = self.head();
        (unit > 0.0).then(|| {
            let start = self.0.cast::<i8>().wrapping_add(size_of::<Head>());
            // SAFETY: the card is used, and `Cards::add` has made sure that it has so many bytes.
            let bytes = unsafe { from_raw_parts(start, anchor_bytes(at.row_bytes.into())) };
            RoundedAnchor { unit, bytes }
        })
    }
}
