//! Makes a collection's next generation: samples its partitions, revises its plan, and has every
//! live server store the new router before the metadata names it.

use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::memory::Room;
use trellis_cluster::planner::ClusterHealth;
use trellis_cluster::{Generation, Metadata, MetadataCommand, REPLICAS};
use trellis_graph::{Frame, Router};
use trellis_import::{Plan, Shape, Tolerance};
use trellis_replica::GrowthProgress;
use trellis_store::BlobId;
use trellis_types::{CollectionId, LayoutVersion, Moment, PartitionId, ServerId};

use super::Done;
use crate::Lane;
use crate::job::JobResult;
use crate::member::changes::origin;
use crate::member::collections::Open;
use crate::member::{MemberContext, balance};
use crate::wire::{self, GrowthMessage};

/// A generation reads every record, so one begins only after at least one write for every this many
/// vectors.
const ROWS_PER_WRITE: u64 = 32;
/// The sample may take the server's memory divided by this.
const MEMORY_PER_SAMPLE_BYTE: u64 = 8;
/// One partition's sample must fit in a message.
const MAX_MESSAGE_BYTES: u64 = 32 << 20;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A draft that has made no progress for this long is abandoned, since it keeps other collections
/// waiting.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Draft {
    collection: CollectionId,
    from: LayoutVersion,
    deadline: Moment,
    step: DraftStep,
}

enum DraftStep {
    Sampling(Sampling),
    /// A job is making the new plan.
    Revising,
    /// Servers are fetching the new router.
    Offering(Generation),
}

struct Sampling {
    plan: Plan,
    shape: Shape,
    sizes: Vec<u64>,
    tolerance: Tolerance,
    one_in: u32,
    /// The partitions that have yet to send a sample. They are asked one at a time, from the end of
    /// the list.
    unsampled: Vec<PartitionId>,
    ask_at: Moment,
    points: Vec<f32>,
}

/// What a revised plan has that the present one lacks: new cells' owners, and new partitions.
pub struct PlanAdditions {
    router: BlobId,
    owners: Vec<u32>,
    placements: Vec<Vec<ServerId>>,
}

impl Draft {
    /// Begins a draft, if the collection needs one.
    pub fn begin(
        cx: &MemberContext,
        open: &Open,
        progress: &[&GrowthProgress],
        tolerance: Tolerance,
    ) -> Option<Self> {
        let (growth, layout) = (cx.config.growth?, &open.layout);
        let (collection, from, dim) = (layout.collection, layout.version, layout.router.dim());
        let rows_of = |progress: &&GrowthProgress| progress.rows();
        let rows: u64 = progress.iter().map(rows_of).sum();
        let writes: u64 = progress.iter().map(|progress| progress.writes).sum();
        let shape = Shape::new(rows * growth.magnification, cx.liveness.live_servers().len());
        // A collection is outgrown if its partitions were made for far fewer servers. Moving
        // replicas cannot mend that, so it needs a generation even without new writes.
        let is_outgrown = shape.outgrows(layout.partitions.len())
            && rows >= growth.min_writes
            && cx.metadata.draining.is_empty();
        if rows == 0 || !is_outgrown && writes < growth.min_writes.max(rows / ROWS_PER_WRITE) {
            return None;
        }
        // Servers' sizes are uneven while replicas move, and that is no reason to move vectors too.
        if !can_store_router(cx) || balance::is_sharing_out(cx) {
            return None;
        }
        servers_for_new_partitions(cx, collection)?;
        let mut sizes = vec![0; layout.owners.len()];
        for &(cell, rows) in progress.iter().flat_map(|progress| &progress.cells) {
            *sizes.get_mut(cell.0 as usize)? = rows;
        }
        let plan = open.plan(|partition| cx.metadata.voters(partition));
        if !is_outgrown && !plan.has_drifted(shape, &sizes, tolerance) {
            return None;
        }
        let largest_bytes = progress.iter().map(rows_of).max()? * 4 * dim as u64;
        let sample_bytes = cx.config.server.memory_bytes / MEMORY_PER_SAMPLE_BYTE;
        let one_in = rows.div_ceil(shape.sample_rows(dim, sample_bytes as usize));
        let one_in = one_in.max(largest_bytes.div_ceil(MAX_MESSAGE_BYTES)) as u32;
        let (unsampled, ask_at, points) = (layout.partitions.clone(), cx.now, Vec::new());
        let sampling =
            Sampling { plan, shape, sizes, tolerance, one_in, unsampled, ask_at, points };
        let step = DraftStep::Sampling(sampling);
        Some(Self { collection, from, deadline: cx.now + GIVE_UP_AFTER, step })
    }

    pub fn is_stale(&self, cx: &MemberContext) -> bool {
        let collection = cx.metadata.collections.get(&self.collection);
        let layout = collection.filter(|c| c.is_visible()).and_then(|c| c.layout.as_ref());
        cx.now >= self.deadline || layout.is_none_or(|layout| layout.version != self.from)
    }

    /// Returns a request for the next sample, if one is due. Once all samples are in, starts the
    /// job that revises the plan.
    pub fn advance(&mut self, cx: &mut MemberContext) -> Option<(ServerId, GrowthMessage)> {
        let DraftStep::Sampling(sampling) = &mut self.step else { return None };
        let Some(&partition) = sampling.unsampled.last() else {
            self.revise(cx);
            return None;
        };
        let leader = cx.groups.leader(partition).filter(|_| cx.now >= sampling.ask_at)?;
        // A sample is large, and may still be on its way. So each wait is as long as all before it.
        let waited = GIVE_UP_AFTER.saturating_sub(self.deadline - cx.now);
        sampling.ask_at = cx.now + ASK_AGAIN_AFTER.max(waited);
        Some((leader, GrowthMessage::WantSample { partition, one_in: sampling.one_in }))
    }

    /// Adds a partition's sample if it is valid and the one that was asked for. Returns whether it
    /// was.
    pub fn add_sample(
        &mut self,
        now: Moment,
        of: PartitionId,
        one_in: u32,
        new: Vec<f32>,
        frame: Frame,
    ) -> bool {
        let DraftStep::Sampling(sampling) = &mut self.step else { return false };
        let is_awaited = one_in == sampling.one_in
            && new.len().is_multiple_of(sampling.plan.router.dim())
            && new.iter().all(|x| x.is_finite())
            && frame.is_well_formed(sampling.plan.router.dim())
            && sampling.unsampled.pop_if(|asked| *asked == of).is_some();
        if is_awaited {
            let router = &mut sampling.plan.router;
            if router.frame().is_empty() && !frame.is_empty() {
                *router = Router::clone(router).in_frame(frame).into();
            }
            sampling.points.extend(new);
            sampling.ask_at = now;
            self.deadline = now + GIVE_UP_AFTER;
        }
        is_awaited
    }

    fn revise(&mut self, cx: &mut MemberContext) {
        let DraftStep::Sampling(sampling) = std::mem::replace(&mut self.step, DraftStep::Revising)
        else {
            unreachable!("a draft is revised after it has been sampled")
        };
        let Sampling { plan, shape, sizes, tolerance, points, .. } = sampling;
        let Self { collection, from, .. } = *self;
        self.deadline = Moment::NEVER;

        let able = servers_for_new_partitions(cx, collection);
        let metadata = cx.metadata.clone();
        let blobs = cx.blobs(Metadata::router_owner(collection));
        let revise = move || {
            let able = able.filter(|_| !points.is_empty())?;
            let servers = metadata.with_zones(&able);
            let revised = plan.revise(shape, &sizes, &points, &servers, tolerance);
            Some(PlanAdditions {
                router: blobs.write(&wire::encode(&*revised.router)).ok()?,
                owners: revised.owners[plan.owners.len()..].to_vec(),
                placements: revised.placement[plan.placement.len()..].to_vec(),
            })
        };
        cx.spawn(Lane::Plan, move || JobResult::Growth(Done::Revised(collection, from, revise())));
    }

    pub fn is_revising(&self, collection: CollectionId, from: LayoutVersion) -> bool {
        (self.collection, self.from) == (collection, from)
            && matches!(self.step, DraftStep::Revising)
    }

    /// Moves on to offering the new generation. Returns `None` if one of its new partitions cannot
    /// be created.
    pub fn revised(self, cx: &MemberContext, additions: PlanAdditions) -> Option<Self> {
        let PlanAdditions { router, owners, placements } = additions;
        let founded = |servers: Vec<_>| origin(cx, &servers, Bytes::new()).map(|o| (servers, o));
        let partitions = placements.into_iter().map(founded).collect::<Result<_, _>>().ok()?;
        let step = DraftStep::Offering(Generation { router, owners, partitions });
        Some(Self { step, deadline: cx.now + GIVE_UP_AFTER, ..self })
    }

    /// The new router, with its collection and the layout version at which servers should fetch it.
    pub fn offer(&self) -> Option<(CollectionId, LayoutVersion, BlobId)> {
        let DraftStep::Offering(generation) = &self.step else { return None };
        Some((self.collection, self.from, generation.router))
    }

    /// The command that begins the generation, to be proposed once every live server has its router.
    pub fn proposal(&mut self, cx: &MemberContext) -> Option<MetadataCommand> {
        let DraftStep::Offering(generation) = &mut self.step else { return None };
        if !can_store_router(cx) {
            return None;
        }
        // Refresh the initial members' incarnations. A server that has lost its disk since the plan
        // was made has a new one, and its partitions would otherwise begin with only two members.
        for (servers, first) in &mut generation.partitions {
            if let Ok(current) = origin(cx, servers, Bytes::new()) {
                *first = current;
            }
        }
        Some(MetadataCommand::Prepare(self.collection, self.from, generation.clone()))
    }
}

/// The servers that may hold new partitions: those that are up, large enough and not being drained.
/// Returns `None` if they span fewer zones than the collection does, because vectors would then move
/// to partitions with a narrower spread.
fn servers_for_new_partitions(cx: &MemberContext, id: CollectionId) -> Option<Vec<ServerId>> {
    let (metadata, mut able) = (&cx.metadata, cx.liveness.live_servers());
    able.retain(|&server| !metadata.draining.contains(&server) && !metadata.has_removed(server));
    let able = Room::of(metadata, cx).large_enough(metadata, able);
    let partitions = &metadata.collections.get(&id)?.layout.as_ref()?.partitions;
    let widest = partitions.iter().map(|&id| metadata.spread(metadata.voters(id))).max()?;
    (metadata.spread(&able) >= widest.min(able.len())).then_some(able)
}

/// Whether a new router can be stored. Every live server needs room for it, and enough must be up
/// for it to have as many copies as the vectors have.
fn can_store_router(cx: &MemberContext) -> bool {
    let live = cx.liveness.live_servers();
    live.len() >= REPLICAS.min(cx.metadata.servers.len()) && live.iter().all(|&s| cx.has_room(s))
}
