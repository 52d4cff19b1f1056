//! What a generation is planned from. A survey first asks each partition for its cells' sizes. If those
//! show that the collection has drifted, it asks each for a sample of its points.

use trellis_cluster::memory::Room;
use trellis_cluster::{REPLICAS, disks};
use trellis_graph::{Frame, Router};
use trellis_import::{Plan, Shape, Tolerance};
use trellis_replica::GrowthProgress;
use trellis_types::{CellId, PartitionId, ServerId};

use super::draft::{has_disks_for_generation, servers_for_new_partitions};
use crate::member::collections::Open;
use crate::member::{MemberContext, balance};
use crate::wire::GrowthMessage;

/// A generation reads every record, so one begins only after at least one write for every this many
/// vectors.
const ROWS_PER_WRITE: u64 = 32;
/// A collection spreads, however few its rows, once a copy of it takes this share of a server.
const HEAVY_SHARE: f64 = 0.25;
/// The sample may take the server's memory divided by this, if the replicas leave that much.
const MEMORY_PER_SAMPLE_BYTE: u64 = 8;
/// One partition's sample must fit in a message.
const MAX_MESSAGE_BYTES: u64 = 32 << 20;

/// The share of a typical server that one copy of these partitions takes.
pub fn share_of_a_server(cx: &MemberContext, room: &Room, partitions: &[PartitionId]) -> f64 {
    let bytes = |of: &dyn Fn(PartitionId) -> u64| {
        partitions.iter().map(|&id| of(id)).fold(0, u64::saturating_add)
    };
    room.share_of_a_server(
        bytes(&|id| cx.sizes.get(id).unwrap_or(0)),
        bytes(&|id| disks::footprint_bytes(&cx.metadata, cx, id)),
    )
}

/// Whether a collection is large enough to spread, by its rows or by its share of a server.
pub fn is_large(cx: &MemberContext, rows: u64, share: impl FnOnce() -> f64) -> bool {
    cx.config.growth.is_some_and(|growth| {
        rows >= growth.min_writes
            || cx.liveness.live_servers().len() > REPLICAS && share() >= HEAVY_SHARE
    })
}

pub struct Survey {
    pub plan: Plan,
    shape: Shape,
    tolerance: Tolerance,
    is_outgrown: bool,
    partitions: Vec<PartitionId>,
    /// How many of the partitions have yet to answer. They are asked one at a time, from the end.
    unanswered: usize,
    sizes: Vec<u64>,
    /// Whether the sizes have been judged, so that the partitions are now asked for samples.
    pub is_sampling: bool,
    one_in: u32,
    points: Vec<f32>,
}

impl Survey {
    /// Begins a survey, if the collection may need a new generation.
    pub fn begin(
        cx: &MemberContext,
        open: &Open,
        progress: &[&GrowthProgress],
        room: &Room,
        tolerance: Tolerance,
    ) -> Option<Box<Self>> {
        let (growth, layout) = (cx.config.growth?, &open.layout);
        let (collection, dim) = (layout.collection, layout.router.dim());
        let rows_of = |progress: &&GrowthProgress| progress.rows;
        let rows: u64 = progress.iter().map(rows_of).sum();
        let writes: u64 = progress.iter().map(|progress| progress.writes).sum();
        let others = cx.metadata.partitions.len().saturating_sub(layout.partitions.len());
        let servers = cx.liveness.live_servers().len();
        let share = share_of_a_server(cx, room, &layout.partitions);
        let shape = Shape::beside(others, rows * growth.magnification, share, servers);
        // A collection is outgrown if its partitions were made for far fewer servers. Moving
        // replicas cannot mend that, so it needs a generation even without new writes.
        let is_outgrown = shape.outgrows(layout.partitions.len())
            && is_large(cx, rows, || share)
            && cx.metadata.draining.is_empty();
        if rows == 0 || !is_outgrown && writes < growth.min_writes.max(rows / ROWS_PER_WRITE) {
            return None;
        }
        // Servers' sizes are uneven while replicas move, and that is no reason to move vectors too.
        if !has_disks_for_generation(cx, collection) || balance::is_sharing_out(cx) {
            return None;
        }
        let able = servers_for_new_partitions(cx, collection)?;
        let mut voters = layout.partitions.iter().flat_map(|&id| cx.metadata.voters(id));
        let are_able = voters.all(|server| able.contains(server));
        let tolerance = if are_able { tolerance } else { tolerance.by_replicas() };
        let largest_bytes = progress.iter().map(rows_of).max()? * 4 * dim as u64;
        let sample_bytes = (cx.config.server.memory_bytes / MEMORY_PER_SAMPLE_BYTE)
            .min(cx.partitions.affordable_work_bytes());
        let one_in = rows.div_ceil(shape.sample_rows(dim, sample_bytes as usize));
        let one_in = one_in.max(largest_bytes.div_ceil(MAX_MESSAGE_BYTES)) as u32;
        Some(Box::new(Self {
            plan: open.plan(|partition| cx.metadata.voters(partition)),
            shape,
            tolerance,
            is_outgrown,
            partitions: layout.partitions.clone(),
            unanswered: layout.partitions.len(),
            sizes: vec![0; layout.owners.len()],
            is_sampling: false,
            one_in,
            points: Vec::new(),
        }))
    }

    fn asked(&self) -> Option<PartitionId> {
        self.partitions[..self.unanswered].last().copied()
    }

    /// What to ask next, and of which partition, unless all have answered.
    pub fn question(&self) -> Option<(PartitionId, GrowthMessage)> {
        self.asked().map(|partition| match self.is_sampling {
            true => (partition, GrowthMessage::WantSample { partition, one_in: self.one_in }),
            false => (partition, GrowthMessage::WantSizes(partition)),
        })
    }

    /// Adds a partition's sizes if they are valid and were asked for. Returns whether they were.
    pub fn add_sizes(&mut self, of: PartitionId, sizes: &[(CellId, u32)]) -> bool {
        let is_awaited = !self.is_sampling
            && self.asked() == Some(of)
            && sizes.iter().all(|(cell, _)| (cell.0 as usize) < self.sizes.len());
        if is_awaited {
            sizes.iter().for_each(|&(cell, rows)| self.sizes[cell.0 as usize] = rows.into());
            self.unanswered -= 1;
        }
        is_awaited
    }

    /// Goes on to sampling, if the sizes call for a generation. It passes over every cell.
    pub fn judged(mut self: Box<Self>) -> Option<Box<Self>> {
        (self.is_sampling, self.unanswered) = (true, self.partitions.len());
        let has_rows = self.sizes.iter().any(|&rows| rows > 0);
        let has_drifted = self.plan.has_drifted(self.shape, &self.sizes, self.tolerance);
        (has_rows && (self.is_outgrown || has_drifted)).then_some(self)
    }

    /// As [`Self::add_sizes`], for a sample.
    pub fn add_sample(
        &mut self,
        of: PartitionId,
        one_in: u32,
        new: Vec<f32>,
        frame: Frame,
    ) -> bool {
        let router = &self.plan.router;
        let is_awaited = self.is_sampling
            && (self.asked(), one_in) == (Some(of), self.one_in)
            && new.len().is_multiple_of(router.dim())
            && new.iter().all(|x| x.is_finite())
            && frame.is_well_formed(router.dim());
        if is_awaited {
            if router.frame().is_empty() && !frame.is_empty() {
                self.plan.router = Router::clone(router).in_frame(frame).into();
            }
            self.points.extend(new);
            self.unanswered -= 1;
        }
        is_awaited
    }

    /// The next generation's plan, whose new partitions may be on these servers.
    pub fn revise(&self, servers: &[(ServerId, Option<&str>)]) -> Option<Plan> {
        let Self { plan, shape, sizes, points, tolerance, .. } = self;
        (!points.is_empty()).then(|| plan.revise(*shape, sizes, points, servers, *tolerance))
    }
}
