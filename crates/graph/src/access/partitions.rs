//! The partitions that one query has reached. Each is asked for once, which locks it.

use trellis_types::CellId;

use crate::cells::cards::{Card, CardFinder};
use crate::graph::Graph;
use crate::slab::VertexKey;

/// A partition that is elsewhere is not remembered if its number is higher, which costs only time.
const LIKELY_PARTITIONS: usize = 1 << 16;

/// The position that stands for all partitions that are elsewhere.
const ELSEWHERE: u16 = 0;
const UNREACHED: u16 = u16::MAX;

/// The graphs that an accessor can see.
#[derive(Clone, Copy)]
pub struct Graphs<'a> {
    /// By cell, a small number for its partition.
    pub owners: &'a [u32],
    /// Gives the graph of a cell's partition, if that is here.
    pub of: &'a dyn Fn(CellId) -> Option<&'a Graph>,
}

#[derive(Clone, Copy)]
struct Partition<'a> {
    cards: CardFinder<'a>,
    /// The cards of all partitions are numbered together. This is its first number.
    first: u32,
}

/// A vertex of a batch, with the card that it would be on.
#[derive(Clone, Copy)]
pub(super) struct Sought<'a> {
    pub card: Card<'a>,
    pub number: u32,
    pub position: u32,
}

#[derive(Default)]
pub(super) struct Partitions<'a> {
    /// By owner, a position in `reached`.
    positions: Vec<u16>,
    reached: Vec<Partition<'a>>,
    /// How many cards they have.
    pub cards: usize,
}

impl<'a> Partitions<'a> {
    /// Starts again, in the same memory.
    pub fn recycled<'b>(mut self) -> Partitions<'b> {
        self.positions.clear();
        let mut reached = super::recycled(self.reached);
        reached.push(Partition { cards: CardFinder::empty(), first: 0 });
        Partitions { positions: self.positions, reached, cards: 0 }
    }

    /// The card that a vertex would be on, if its partition has been reached.
    #[inline]
    pub fn card(&self, graphs: Graphs, key: VertexKey) -> Option<Card<'a>> {
        Some(self.reached[usize::from(self.position(graphs, key.slab().cell)?)].cards.find(key).0)
    }

    /// Finds and prefetches the cards of the vertices at these `positions`. Returns those that are here,
    /// and leaves the positions of those that are elsewhere.
    #[inline(never)]
    pub fn seek<'s>(
        &mut self,
        graphs: Graphs<'a>,
        batch: &[VertexKey],
        positions: &mut Vec<u32>,
        sought: &'s mut Vec<Sought<'a>>,
    ) -> &'s [Sought<'a>] {
        let blank =
            Sought { card: CardFinder::empty().find(VertexKey(0)).0, number: 0, position: 0 };
        sought.resize(sought.len().max(batch.len()), blank);
        // Whether a vertex is here is too random for the branch predictor, so it is written to both lists.
        let (sought, elsewhere, mut here) = (&mut sought[..], &mut positions[..], 0);
        for at in 0..elsewhere.len() {
            let (position, cell) = (elsewhere[at], batch[elsewhere[at] as usize].slab().cell);
            let partition = self.position(graphs, cell).unwrap_or_else(|| self.reach(graphs, cell));
            (sought[here].number, sought[here].position) = (partition.into(), position);
            elsewhere[at - here] = position;
            here += usize::from(partition != ELSEWHERE);
        }
        positions.truncate(positions.len() - here);
        for Sought { card, number, position } in &mut sought[..here] {
            let Partition { cards, first } = self.reached[*number as usize];
            let (own, at) = cards.find(batch[*position as usize]);
            (*card, *number) = (own, first + at as u32);
        }
        sought[..here].iter().for_each(|sought| sought.card.prefetch());
        &sought[..here]
    }

    #[inline]
    fn position(&self, graphs: Graphs, cell: CellId) -> Option<u16> {
        let owner = *graphs.owners.get(cell.0 as usize)?;
        self.positions.get(owner as usize).copied().filter(|&position| position != UNREACHED)
    }

    #[cold]
    fn reach(&mut self, graphs: Graphs<'a>, cell: CellId) -> u16 {
        let Some(owner) = graphs.owners.get(cell.0 as usize).map(|&owner| owner as usize) else {
            return ELSEWHERE;
        };
        let position = match (graphs.of)(cell) {
            Some(graph) => {
                let cards = graph.cards().finder();
                self.reached.push(Partition { cards, first: self.cards as u32 });
                self.cards += cards.positions();
                u16::try_from(self.reached.len()).expect("a server has few partitions") - 1
            }
            None if owner < LIKELY_PARTITIONS => ELSEWHERE,
            None => return ELSEWHERE,
        };
        self.positions.resize(self.positions.len().max(owner + 1), UNREACHED);
        self.positions[owner] = position;
        position
    }
}
