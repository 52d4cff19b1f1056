//! Makes a collection's next generation: samples its partitions, revises its plan, and has every
//! live server store the new router before the metadata names it.

use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::planner::Health;
use trellis_cluster::{Command, Generation, Metadata, REPLICAS};
use trellis_graph::State;
use trellis_import::{Plan, Shape, Tolerance};
use trellis_replica::Progress;
use trellis_store::BlobId;
use trellis_types::{CollectionId, Moment, PartitionId, ServerId, Stage};

use crate::Lane;
use crate::member::Member;
use crate::member::changes::origin;
use crate::wire::{self, GrowthMessage};

/// A generation reads every record, so it waits for writes to one in this many of them.
const ROWS_PER_WRITE: u64 = 32;
/// The sample may take this share of the server's memory.
const MEMORY_PER_SAMPLE_BYTE: u64 = 8;
/// One partition's sample must fit in a message.
const MAX_MESSAGE_BYTES: u64 = 32 << 20;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A draft that has made no progress for this long is stale, and keeps other collections waiting.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Draft {
    collection: CollectionId,
    from: Stage,
    deadline: Moment,
    step: Step,
}

enum Step {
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
    /// They are asked one at a time, the last first.
    unsampled: Vec<PartitionId>,
    ask_at: Moment,
    points: Vec<f32>,
}

/// What a revised plan has that the present one lacks: new cells' owners, and new partitions.
struct Additions {
    router: BlobId,
    owners: Vec<u32>,
    placements: Vec<Vec<ServerId>>,
}

impl Member {
    /// Begins a draft, if the collection needs one.
    pub(super) fn consider(
        &self,
        collection: CollectionId,
        progress: &[&Progress],
        tolerance: Tolerance,
    ) -> Option<Draft> {
        let growth = self.cx.config.growth?;
        let open = self.collections.open().get(&collection)?;
        let rows_of = |progress: &&Progress| progress.rows();
        let rows: u64 = progress.iter().map(rows_of).sum();
        let writes: u64 = progress.iter().map(|progress| progress.writes).sum();
        let shape = Shape::new(rows * growth.magnification, self.cx.roster.live_servers().len());
        // Its cells were dealt out to suit far fewer servers, which moving replicas cannot mend.
        let is_outgrown = shape.outgrows(open.layout.partitions.len())
            && rows >= growth.min_writes
            && self.cx.metadata.draining.is_empty();
        if rows == 0 || !is_outgrown && writes < growth.min_writes.max(rows / ROWS_PER_WRITE) {
            return None;
        }
        // Servers' sizes are uneven while replicas move, and that is no reason to move vectors too.
        if !self.can_store_router() || self.is_sharing_out() {
            return None;
        }
        self.servers_for_new_partitions(collection)?;
        let (layout, dim) = (&open.layout, open.layout.router.dim());
        let mut sizes = vec![0; layout.owners.len()];
        for &(cell, rows) in progress.iter().flat_map(|progress| &progress.cells) {
            *sizes.get_mut(cell.0 as usize)? = rows;
        }
        let placement = layout.partitions.iter().map(|&p| self.cx.metadata.voters(p).to_vec());
        let plan = Plan {
            router: layout.router.clone(),
            owners: open.cells.to_vec(),
            placement: placement.collect(),
        };
        if !is_outgrown && !plan.has_drifted(shape, &sizes, tolerance) {
            return None;
        }
        let largest_bytes = progress.iter().map(rows_of).max()? * 4 * dim as u64;
        let sample_bytes = self.cx.config.server.memory_bytes / MEMORY_PER_SAMPLE_BYTE;
        let one_in = rows.div_ceil(shape.sample_rows(dim, sample_bytes as usize));
        let one_in = one_in.max(largest_bytes.div_ceil(MAX_MESSAGE_BYTES)) as u32;
        let sampling = Sampling {
            plan,
            shape,
            sizes,
            tolerance,
            one_in,
            unsampled: layout.partitions.clone(),
            ask_at: self.cx.now,
            points: Vec::new(),
        };
        let from = layout.stage;
        let deadline = self.cx.now + GIVE_UP_AFTER;
        Some(Draft { collection, from, deadline, step: Step::Sampling(sampling) })
    }

    /// The servers that are up and staying. There are none to use while a zone of the collection has
    /// no such server, because vectors would then move to partitions with a narrower spread.
    fn servers_for_new_partitions(&self, collection: CollectionId) -> Option<Vec<ServerId>> {
        let metadata = &self.cx.metadata;
        let mut able = self.cx.roster.live_servers();
        able.retain(|server| !metadata.draining.contains(server));
        let partitions = &metadata.collections.get(&collection)?.layout.as_ref()?.partitions;
        let widest = partitions.iter().map(|&id| metadata.spread(metadata.voters(id))).max()?;
        (metadata.spread(&able) >= widest.min(able.len())).then_some(able)
    }

    pub(super) fn tend_draft(&mut self) {
        let Some(mut draft) = self.grower.draft.take() else { return };
        let collection = self.cx.metadata.collections.get(&draft.collection);
        let layout = collection.filter(|c| c.is_visible()).and_then(|c| c.layout.as_ref());
        if self.cx.now >= draft.deadline || layout.is_none_or(|layout| layout.stage != draft.from) {
            return;
        }
        let mut question = None;
        match &mut draft.step {
            Step::Sampling(Sampling { unsampled, ask_at, one_in, .. }) if !unsampled.is_empty() => {
                let partition = unsampled[unsampled.len() - 1];
                let one_in = *one_in;
                if let Some(leader) = self.cx.groups.leader(partition)
                    && self.cx.now >= *ask_at
                {
                    *ask_at = self.cx.now + ASK_AGAIN_AFTER;
                    question = Some((leader, GrowthMessage::WantSample { partition, one_in }));
                }
            }
            Step::Sampling(_) => self.revise(&mut draft),
            Step::Revising => {}
            Step::Offering(generation) => {
                self.post_once_fetched(draft.collection, draft.from, generation);
            }
        }
        self.grower.draft = Some(draft);
        if let Some((leader, question)) = question {
            self.send_growth(leader, question);
        }
    }

    /// Proposes the generation, if every live server has its router.
    fn post_once_fetched(&mut self, id: CollectionId, from: Stage, generation: &mut Generation) {
        let has_it = |&server: &ServerId| {
            let report = self.report_of(server, id);
            report.is_some_and(|report| report.latest_router == Some(generation.router))
        };
        if !self.can_store_router() || !self.cx.roster.live_servers().iter().all(has_it) {
            return;
        }
        // A founder that has lost its disk since the plan was made is in another life, and its
        // partitions would begin with only two members.
        for (servers, first) in &mut generation.partitions {
            if let Ok(current) = origin(&self.cx, servers, Bytes::new()) {
                *first = current;
            }
        }
        self.changes.propose_unasked(&mut self.cx, Command::Post(id, from, generation.clone()));
    }

    /// Every live server needs a new router, and it must be as safe from loss as the vectors are.
    fn can_store_router(&self) -> bool {
        let live = self.cx.roster.live_servers();
        live.len() >= REPLICAS.min(self.cx.metadata.servers.len())
            && live.iter().all(|&server| self.cx.has_room(server))
    }

    /// The router that servers should fetch, if they are at this stage.
    pub(super) fn offer(&self) -> Option<(CollectionId, Stage, BlobId)> {
        let Draft { collection, from, step, .. } = self.grower.draft.as_ref()?;
        let Step::Offering(generation) = step else { return None };
        Some((*collection, *from, generation.router))
    }

    /// The points are decoded from their codes, which is near enough and needs no reads.
    pub(super) fn sample(&mut self, asker: ServerId, partition: PartitionId, one_in: u32) {
        let Some(index) = self.cx.partitions.index(partition) else { return };
        if std::mem::replace(&mut self.grower.is_sampling, true) {
            return;
        }
        let graph = index.read().graph.clone();
        let sample = move || {
            let live = graph.addresses(State::Wired).chain(graph.addresses(State::Fresh));
            let chosen = live.step_by(one_in.max(1) as usize);
            chosen.filter_map(|address| graph.point(address)).flatten().collect()
        };
        self.cx.spawn_then(Lane::Transfer, sample, move |member, points| {
            member.grower.is_sampling = false;
            member.send_growth(asker, GrowthMessage::Sample { partition, one_in, points });
        });
    }

    pub(super) fn handle_sample(&mut self, partition: PartitionId, one_in: u32, points: Vec<f32>) {
        if let Some(Draft { step: Step::Sampling(sampling), deadline, .. }) = &mut self.grower.draft
            && one_in == sampling.one_in
            && points.len().is_multiple_of(sampling.plan.router.dim())
            && points.iter().all(|x| x.is_finite())
            && sampling.unsampled.pop_if(|asked| *asked == partition).is_some()
        {
            sampling.points.extend(points);
            sampling.ask_at = self.cx.now;
            *deadline = self.cx.now + GIVE_UP_AFTER;
            self.tend_draft();
        }
    }

    fn revise(&mut self, draft: &mut Draft) {
        let Step::Sampling(sampling) = std::mem::replace(&mut draft.step, Step::Revising) else {
            unreachable!("a draft is revised after it has been sampled")
        };
        let Sampling { plan, shape, sizes, tolerance, points, .. } = sampling;
        let Draft { collection, from, .. } = *draft;
        draft.deadline = Moment::NEVER;

        let able = self.servers_for_new_partitions(collection);
        let metadata = self.cx.metadata.clone();
        let blobs = self.cx.blobs(Metadata::router_owner(collection));
        let revise = move || {
            let able = able.filter(|_| !points.is_empty())?;
            let zoned = |server: &ServerId| (*server, metadata.servers[server].zone.as_deref());
            let servers: Vec<_> = able.iter().map(zoned).collect();
            let revised = plan.revise(shape, &sizes, &points, &servers, tolerance);
            Some(Additions {
                router: blobs.write(&wire::encode(&*revised.router)).ok()?,
                owners: revised.owners[plan.owners.len()..].to_vec(),
                placements: revised.placement[plan.placement.len()..].to_vec(),
            })
        };
        self.cx.spawn_then(Lane::Plan, revise, move |member, additions| {
            member.handle_revised(collection, from, additions);
        });
    }

    /// Goes on to offer the new generation, or else drops the draft.
    fn handle_revised(&mut self, id: CollectionId, from: Stage, additions: Option<Additions>) {
        let is_awaited = |draft: &mut Draft| {
            draft.collection == id && draft.from == from && matches!(draft.step, Step::Revising)
        };
        let Some(draft) = self.grower.draft.take_if(is_awaited) else { return };
        let Some(Additions { router, owners, placements }) = additions else { return };
        let with_origin = |servers: Vec<ServerId>| {
            let origin = origin(&self.cx, &servers, Bytes::new()).ok()?;
            Some((servers, origin))
        };
        let Some(partitions) = placements.into_iter().map(with_origin).collect() else { return };
        let step = Step::Offering(Generation { router, owners, partitions });
        self.grower.draft = Some(Draft { step, deadline: self.cx.now + GIVE_UP_AFTER, ..draft });
    }
}
