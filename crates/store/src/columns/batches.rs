//! Putting a filter to many slabs or vertices at once.
//!
//! A column's header, its ranks and its keys are three cache misses in a row. So each is a loop of its
//! own over the batch, in which the misses overlap.

use trellis_filter::Filter;
use trellis_graph::{Slab, SlabId};
use trellis_types::Address;
use trellis_vector::prefetch;

use super::matching::FEW_SLOTS;
use super::{Columns, SlotMask};

impl Columns {
    /// Appends what [`Self::select`] gives for each of these slabs, which may be of different replicas.
    pub fn select_all(filter: &Filter, slabs: &[(&Self, &Slab)], masks: &mut Vec<SlotMask>) {
        let known = masks.len();
        masks.extend(slabs.iter().map(|(_, slab)| SlotMask::first(slab.slots())));
        let masks = &mut masks[known..];
        let numbers = slabs.iter().map(|&(columns, slab)| (columns, columns.number_of(slab.id())));
        let mut open = Vec::from_iter(numbers.enumerate());
        let (mut single, mut whole) = (Vec::new(), Vec::new());
        for condition in filter.root().1 {
            open.retain(|&(at, (columns, number))| {
                let count = masks[at].len();
                if let Some((field, spans)) = columns.question(condition.0).filter(|_| count > 0)
                    && let Some(column) = field.columns.get(number).inspect(|&it| prefetch(it))
                {
                    match count <= FEW_SLOTS {
                        true => masks[at].for_each(|slot| single.push((column, slot))),
                        false => whole.push((column, spans)),
                    }
                }
                count > 0
            });
            single.iter().for_each(|(column, slot)| column.prefetch_rank(*slot));
            whole.iter().for_each(|(column, _)| column.prefetch_probes());
            single.drain(..).for_each(|(column, slot)| column.prefetch_key(slot));
            whole.drain(..).for_each(|(column, spans)| column.prefetch_ranks_if_any(spans));
            for &(at, (columns, number)) in &open {
                columns.narrow(condition, number, true, &mut masks[at]);
            }
        }
    }

    /// Prefetches all that the [verdicts](Self::verdict) on these vertices will read.
    pub fn prefetch_verdicts<'a>(
        filter: &Filter,
        vertices: impl Iterator<Item = (&'a Self, Address)>,
    ) {
        let mut single = Vec::with_capacity(256);
        for (columns, vertex) in vertices {
            let (slab, slot) = SlabId::of(vertex);
            let number = columns.number_of(slab);
            let fields = filter.tests().filter_map(|test| columns.question(test)).take(3);
            let found = fields.filter_map(|(field, _)| field.columns.get(number));
            single.extend(found.inspect(|&column| prefetch(column)).map(|column| (column, slot)));
        }
        single.iter().for_each(|(column, slot)| column.prefetch_rank(*slot));
        single.iter().for_each(|(column, slot)| column.prefetch_key(*slot));
    }
}
