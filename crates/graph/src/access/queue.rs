//! Finds the cards and the rows of a batch of vertices, as bare addresses. With slices and their bounds
//! checks, that took twice as many instructions.
//!
//! A row is four dependent loads away: its cell's owner, that graph's index, the card, and the row. The
//! last two are prefetched for the whole batch, in a loop of its own. A prefetch that misses the TLB holds up all that
//! follows it, so only those that are a few instructions apart overlap.

#![allow(unsafe_code)]

use std::hint::select_unpredictable;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ptr::{null, with_exposed_provenance};
use std::slice::from_raw_parts;

use trellis_types::CellId;
use trellis_vector::{Estimates, prefetch_addresses, prefetch_line};

use crate::cells::cards::{Card, card_lines};
use crate::graph::Graph;
use crate::slab::{CacheLine, Row, SlabId, VertexKey};

/// A partition that is elsewhere is not remembered if its number is higher, which costs only time.
const LIKELY_PARTITIONS: usize = 1 << 16;
/// A batch of rows this wide would not fit in the L1 cache. They are prefetched only so many ahead.
const WIDE_BYTES: usize = 144;
const AHEAD: usize = 16;

/// The graphs that an accessor can see.
#[derive(Clone, Copy)]
pub struct Graphs<'a> {
    /// By cell, a small number for its partition.
    pub owners: &'a [u32],
    /// Gives the graph of a cell's partition, if that is here.
    pub of: &'a dyn Fn(CellId) -> Option<&'a Graph>,
}

/// A partition's [cards](crate::cells::cards::Cards).
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Partition {
    /// The index, and the last cell that it has both ends for. That cell has no cards.
    starts: *const u16,
    last: u32,
    lines: *const CacheLine,
    /// The bytes that each of its vertices takes in the queue, which are none if it is elsewhere. This is
    /// negative if it has not been asked for.
    here: isize,
    /// Whether every slab that is here has a card.
    has_all: bool,
}

const ELSEWHERE: Partition =
    Partition { starts: [0; 2].as_ptr(), last: 0, lines: null(), here: 0, has_all: true };
const UNREACHED: Partition = Partition { here: -1, has_all: false, ..ELSEWHERE };

impl Partition {
    #[inline(always)]
    fn ends(&self, cell: CellId) -> *const [u16; 2] {
        self.starts.wrapping_add(cell.0.min(self.last) as usize).cast()
    }
}

/// A vertex that is here.
#[derive(Clone, Copy)]
struct Queued {
    key: VertexKey,
    card: *const CacheLine,
    row: *const u8,
}

#[derive(Default)]
pub(super) struct RowQueue<'a> {
    /// By owner. Each is asked for once, which locks it.
    partitions: Vec<Partition>,
    reached: Vec<u32>,
    /// The first `len` have cards, and rows of `row_bytes`. If any has, so has a group after them.
    queued: Vec<Queued>,
    len: usize,
    row_bytes: usize,
    card_bytes: usize,
    borrowed: PhantomData<&'a Graph>,
}

// SAFETY: its pointers stand for shared references into graphs.
unsafe impl Send for RowQueue<'_> {}

impl<'a> RowQueue<'a> {
    /// An empty queue, in the same memory.
    pub fn recycled<'b>(self, dim: usize) -> RowQueue<'b> {
        let Self { mut partitions, mut reached, queued, .. } = self;
        reached.drain(..).for_each(|owner| partitions[owner as usize] = UNREACHED);
        let (row_bytes, card_bytes) = (Row::bytes(dim), card_lines(dim) * size_of::<CacheLine>());
        RowQueue {
            partitions,
            reached,
            queued,
            len: 0,
            row_bytes,
            card_bytes,
            borrowed: PhantomData,
        }
    }

    /// A slab's card, or a blank one if it is absent or elsewhere. It is `None` if only `graphs` can tell.
    #[inline]
    pub fn card(&self, graphs: Graphs, id: SlabId) -> Option<Card<'a>> {
        let partition = self.partitions.get(*graphs.owners.get(id.cell.0 as usize)? as usize)?;
        let (ends, bytes) = (partition.ends(id.cell), self.card_bytes);
        // SAFETY: the ends are those of the partition's cards, which are borrowed.
        partition.has_all.then(|| unsafe { Card::at(card_at(partition.lines, ends, id, bytes)) })
    }

    /// Asks for a cell's partition, unless that has been done, and prefetches the cell's part of its index.
    #[inline]
    pub fn open(&mut self, graphs: Graphs<'a>, cell: CellId) {
        prefetch_line(self.reach(graphs, cell).ends(cell).cast());
    }

    #[inline(never)]
    fn reach(&mut self, graphs: Graphs<'a>, cell: CellId) -> &Partition {
        let Some(&owner) = graphs.owners.get(cell.0 as usize) else { return &ELSEWHERE };
        if self.partitions.get(owner as usize).is_none_or(|known| known.here < 0) {
            let partition = match (graphs.of)(cell) {
                Some(graph) => {
                    assert_eq!(Row::bytes(graph.dim()), self.row_bytes);
                    let (starts, lines, has_all) = graph.cards().parts();
                    let last = starts[2..].len() as u32;
                    Partition {
                        starts: starts.as_ptr(),
                        last,
                        lines: lines.as_ptr(),
                        here: size_of::<Queued>() as isize,
                        has_all,
                    }
                }
                None if (owner as usize) < LIKELY_PARTITIONS => ELSEWHERE,
                None => return &ELSEWHERE,
            };
            self.partitions.resize(self.partitions.len().max(owner as usize + 1), UNREACHED);
            self.partitions[owner as usize] = partition;
            self.reached.push(owner);
        }
        &self.partitions[owner as usize]
    }

    /// Queues those of a batch that are here, prefetches their rows, and lists the positions of those
    /// that are `elsewhere`. Any that has no card goes to `cardless` instead.
    #[inline(never)]
    pub fn fill(
        &mut self,
        graphs: Graphs<'a>,
        batch: &[VertexKey],
        elsewhere: &mut Vec<u32>,
        cardless: &mut Vec<VertexKey>,
    ) {
        self.len = 0;
        let here = self.divide(graphs, batch, elsewhere);
        let (queued, row_bytes) = (&mut self.queued[..here], self.row_bytes);
        for one in &*queued {
            prefetch_line(one.card.cast());
            prefetch_line(one.card.wrapping_byte_add(row_bytes).cast());
        }
        let (mut at, mut len) = (0, here);
        loop {
            let is_odd = |one: &mut Queued| {
                // SAFETY: `divide` has found the card.
                let (rows, slots) = unsafe { Card::at(one.card) }.rows();
                one.row = with_exposed_provenance(rows + one.key.index() * row_bytes);
                one.key.index() >= slots
            };
            let Some(plain) = queued[at..len].iter_mut().position(is_odd) else { break };
            at += plain;
            // SAFETY: as above.
            let (key, slab) = (queued[at].key, unsafe { Card::at(queued[at].card) }.slab());
            cardless.extend(slab.is_none().then_some(key));
            match slab.filter(|slab| key.index() < slab.slots()) {
                Some(packed) => (queued[at].row, at) = (packed.row(key.index()).0.as_ptr(), at + 1),
                None => (queued[at], len) = (queued[len - 1], len - 1),
            }
        }
        let rows = queued[..len].iter().map(|one| one.row);
        match row_bytes {
            32 | 64 => rows.for_each(|row| prefetch_line(row.cast())),
            ..WIDE_BYTES => rows.for_each(|row| prefetch_row(row, row_bytes)),
            _ => rows.take(AHEAD).for_each(|row| prefetch_row(row, row_bytes)),
        }
        let padding = [self.queued[0]; Estimates::GROUP];
        self.queued[len..len + Estimates::GROUP].copy_from_slice(&padding);
        self.len = len;
    }

    /// Returns how many are here.
    #[inline(never)]
    fn divide(
        &mut self,
        graphs: Graphs<'a>,
        batch: &[VertexKey],
        elsewhere: &mut Vec<u32>,
    ) -> usize {
        let blank = Queued { key: VertexKey(0), card: null(), row: null() };
        self.queued.resize(self.queued.len().max(batch.len() + Estimates::GROUP), blank);
        elsewhere.clear();
        elsewhere.reserve(batch.len());
        let (mut done, mut here) = (0, 0);
        loop {
            let (queued, others) = (&mut self.queued[here..], elsewhere.spare_capacity_mut());
            let known = (graphs.owners, &self.partitions[..], self.card_bytes);
            let (end, more) = divide_known((batch, done), known, queued, others);
            // SAFETY: so many more have been written.
            unsafe { elsewhere.set_len(elsewhere.len() + more) };
            (done, here) = (end, end - elsewhere.len());
            let Some(key) = batch.get(done) else { return here };
            if self.reach(graphs, key.slab().cell).here == 0 {
                elsewhere.push(done as u32);
                done += 1;
            }
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Gives each vertex from `first` on.
    #[inline(always)]
    pub fn run(&self, first: usize) -> impl Fn(usize) -> (VertexKey, Card<'a>, Row<'a>) + Copy {
        let (run, row_bytes) = (&self.queued[first..self.len], self.row_bytes);
        assert!(row_bytes >= Row::bytes(1));
        move |at| {
            let Queued { key, card, row } = run[at];
            // SAFETY: `fill` has found the card and the row.
            unsafe { (key, Card::at(card), Row(from_raw_parts(row, row_bytes))) }
        }
    }

    /// Gives each row of the group that begins at `first`, and its rounded anchor.
    #[inline(always)]
    pub fn group(&self, first: usize, row_bytes: usize) -> impl Fn(usize) -> (&'a [u8], &'a [u8]) {
        assert!(first < self.len && row_bytes == self.row_bytes);
        if row_bytes >= WIDE_BYTES {
            let later = self.queued[..self.len].iter().skip(first + AHEAD).take(Estimates::GROUP);
            later.for_each(|one| prefetch_row(one.row, row_bytes));
        }
        let group = &self.queued[first..first + Estimates::GROUP];
        // SAFETY: `fill` has found or padded each, and a card is as long as two rows.
        move |nth: usize| unsafe {
            let Queued { row, card, .. } = group[nth];
            (from_raw_parts(row, row_bytes), from_raw_parts(card.cast(), 2 * row_bytes))
        }
    }
}

/// Divides a batch from `first` up to any vertex whose partition has not been asked for. Returns where it
/// has stopped, and how many `others` it has written.
#[inline(never)]
fn divide_known(
    (batch, first): (&[VertexKey], usize),
    (owners, partitions, card_bytes): (&[u32], &[Partition], usize),
    queued: &mut [Queued],
    others: &mut [MaybeUninit<u32>],
) -> (usize, usize) {
    assert!(batch[first..].len() <= queued.len().min(others.len()));
    let (mut next, mut at, mut count) = (queued.as_mut_ptr(), first, 0);
    while let Some(&key) = batch.get(at)
        && let Some(&owner) = owners.get(key.slab().cell.0 as usize)
        && let Some(partition @ Partition { here: 0.., .. }) = partitions.get(owner as usize)
    {
        // Which list it is in is too random for the branch predictor, so it is written to both.
        // SAFETY: only one of the two advances, by one, and each has room for the rest of the batch. The ends
        // are those of the partition's cards.
        unsafe {
            let ends = partition.ends(key.slab().cell);
            ((*next).key, (*next).card) =
                (key, card_at(partition.lines, ends, key.slab(), card_bytes));
            others.get_unchecked_mut(count).write(at as u32);
            next = next.byte_add(partition.here as usize);
        }
        (at, count) = (at + 1, count + usize::from(partition.here == 0));
    }
    (at, count)
}

/// The address of a slab's card, or of a blank one.
///
/// # Safety
/// `ends` are those of the slab's cell, in the index of the cards that begin at `first`.
#[inline(always)]
unsafe fn card_at(
    first: *const CacheLine,
    ends: *const [u16; 2],
    id: SlabId,
    card_bytes: usize,
) -> *const CacheLine {
    // SAFETY: the caller has promised that.
    let [start, end] = unsafe { &*ends };
    let position = usize::from(*start) + id.number as usize;
    let own = first.wrapping_byte_add(position * card_bytes);
    select_unpredictable(position < usize::from(*end), own, Card::BLANK)
}

#[inline(always)]
fn prefetch_row(row: *const u8, row_bytes: usize) {
    prefetch_addresses(row.addr()..row.addr() + row_bytes);
}
