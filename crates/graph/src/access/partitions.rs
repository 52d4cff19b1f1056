//! The partitions that one query has reached. Each is asked for once, which locks it.

use trellis_types::CellId;

use crate::cells::cards::{Card, CardFinder};
use crate::graph::Graph;
use crate::slab::VertexKey;

/// A partition that is elsewhere is not remembered if its number is higher, which costs only time.
const LIKELY_PARTITIONS: usize = 1 << 16;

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
    is_here: bool,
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
    /// By owner, a position in `reached`, or else one beyond it.
    positions: Vec<u16>,
    /// The first stands for all that are elsewhere.
    reached: Vec<Partition<'a>>,
    /// How many cards they have.
    pub cards: usize,
}

impl<'a> Partitions<'a> {
    /// Starts again, in the same memory.
    pub fn recycled<'b>(mut self) -> Partitions<'b> {
        self.positions.clear();
        let mut reached = super::recycled(self.reached);
        reached.push(Partition { cards: CardFinder::empty(), first: 0, is_here: false });
        Partitions { positions: self.positions, reached, cards: 0 }
    }

    /// The card that a vertex would be on, if its partition has been reached.
    #[inline]
    pub fn card(&self, graphs: Graphs, key: VertexKey) -> Option<Card<'a>> {
        Some(get(graphs.owners, &self.positions, &self.reached, key)?.cards.find(key).0)
    }

    /// Finds and prefetches the cards of a batch. Returns those of the vertices that are here, and sets
    /// `elsewhere` to the positions of the others.
    pub fn seek<'s>(
        &mut self,
        graphs: Graphs<'a>,
        batch: &[VertexKey],
        sought: &'s mut Vec<Sought<'a>>,
        elsewhere: &mut Vec<u32>,
    ) -> &'s [Sought<'a>] {
        let blank =
            Sought { card: CardFinder::empty().find(VertexKey(0)).0, number: 0, position: 0 };
        sought.resize(sought.len().max(batch.len()), blank);
        elsewhere.resize(batch.len(), 0);
        let (mut done, mut here) = (0, 0);
        loop {
            (done, here) = self.seek_known(graphs.owners, batch, (done, here), sought, elsewhere);
            let Some(key) = batch.get(done) else { break };
            if !self.reach(graphs, key.slab().cell) {
                elsewhere[done - here] = done as u32;
                done += 1;
            }
        }
        elsewhere.truncate(done - here);
        &sought[..here]
    }

    /// Goes on until a vertex's partition is new. Whether one is here is too random for the branch
    /// predictor, so it is written to both lists.
    #[inline(never)]
    fn seek_known(
        &self,
        owners: &[u32],
        batch: &[VertexKey],
        (mut done, mut here): (usize, usize),
        sought: &mut [Sought<'a>],
        elsewhere: &mut [u32],
    ) -> (usize, usize) {
        while let Some(&key) = batch.get(done)
            && let Some(partition) = get(owners, &self.positions, &self.reached, key)
        {
            let ((card, at), position) = (partition.cards.find(key), done as u32);
            card.prefetch();
            sought[here] = Sought { card, number: partition.first + at as u32, position };
            elsewhere[done - here] = position;
            (done, here) = (done + 1, here + usize::from(partition.is_here));
        }
        (done, here)
    }

    /// Asks for a cell's partition, and returns whether it is now remembered.
    fn reach(&mut self, graphs: Graphs<'a>, cell: CellId) -> bool {
        let Some(owner) = graphs.owners.get(cell.0 as usize).map(|&owner| owner as usize) else {
            return false;
        };
        let position = match (graphs.of)(cell) {
            Some(graph) => {
                let cards = graph.cards().finder();
                self.reached.push(Partition { cards, first: self.cards as u32, is_here: true });
                self.cards += cards.positions();
                u16::try_from(self.reached.len()).expect("a server has few partitions") - 1
            }
            None if owner < LIKELY_PARTITIONS => 0,
            None => return false,
        };
        self.positions.resize(self.positions.len().max(owner + 1), u16::MAX);
        self.positions[owner] = position;
        true
    }
}

#[inline(always)]
fn get<'p, 'a>(
    owners: &[u32],
    positions: &[u16],
    reached: &'p [Partition<'a>],
    key: VertexKey,
) -> Option<&'p Partition<'a>> {
    let owner = *owners.get(key.slab().cell.0 as usize)?;
    reached.get(usize::from(*positions.get(owner as usize)?))
}
