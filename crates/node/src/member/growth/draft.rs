//! Makes a collection's next generation: surveys its partitions, revises its plan, and has the
//! servers store the new router before the metadata names it.

use std::time::Duration;

use bytes::Bytes;
use trellis_cluster::ailing::is_ailing;
use trellis_cluster::memory::Room;
use trellis_cluster::planner::{ClusterHealth, can_receive};
use trellis_cluster::{Generation, Metadata, MetadataCommand, REPLICAS};
use trellis_graph::{Frame, Router};
use trellis_replica::WriteLayout;
use trellis_store::{BlobId, Blobs};
use trellis_types::{CollectionId, LayoutVersion, Moment, ServerId};

use super::Done;
use super::survey::Survey;
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;
use crate::member::changes::origin;
use crate::wire::{self, GrowthMessage, RouterOffer};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A draft that has made no progress for this long is abandoned, since it keeps other collections
/// waiting.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Draft {
    collection: CollectionId,
    from: LayoutVersion,
    deadline: Moment,
    ask_at: Moment,
    step: DraftStep,
}

enum DraftStep {
    Surveying(Box<Survey>),
    /// A job is judging the survey, or making the new plan.
    Working,
    /// Servers are making the new router, from the difference that is in this blob, since this time.
    Offering(Generation, BlobId, Moment),
}

/// What a revised plan has that the present one lacks: a router, and new partitions.
pub struct PlanAdditions {
    router: BlobId,
    difference: BlobId,
    placements: Vec<Vec<ServerId>>,
}

impl PlanAdditions {
    /// Stores the `next` router, and its difference from the `present` one.
    fn store(
        blobs: &Blobs,
        [present, next]: [&Router; 2],
        placements: Vec<Vec<ServerId>>,
    ) -> Option<Self> {
        Some(Self {
            router: blobs.write(&wire::encode(next)).ok()?,
            difference: blobs.write(&wire::encode(&present.difference_to(next))).ok()?,
            placements,
        })
    }
}

impl Draft {
    /// A generation that only brings in a late frame. Its cells stay where they are, since nothing but
    /// stand-ins has placed them.
    pub fn of_frame(cx: &mut MemberContext, layout: &WriteLayout, frame: Frame) -> Self {
        let (collection, from, present) =
            (layout.collection, layout.version, layout.router.clone());
        let blobs = cx.blobs(Metadata::router_owner(collection));
        cx.spawn(Lane::Plan, move || {
            let next = Router::clone(&present).in_frame(frame);
            let additions = PlanAdditions::store(&blobs, [&present, &next], Vec::new());
            JobResult::Growth(Done::Revised(collection, from, additions))
        });
        Self { collection, from, deadline: Moment::NEVER, ask_at: cx.now, step: DraftStep::Working }
    }

    pub fn new(now: Moment, layout: &WriteLayout, survey: Box<Survey>) -> Self {
        let (collection, from, step) =
            (layout.collection, layout.version, DraftStep::Surveying(survey));
        Self { collection, from, deadline: now + GIVE_UP_AFTER, ask_at: now, step }
    }

    pub fn is_stale(&self, cx: &MemberContext) -> bool {
        let collection = cx.metadata.collections.get(&self.collection);
        let layout = collection.filter(|c| c.is_visible()).and_then(|c| c.layout.as_ref());
        cx.now >= self.deadline || layout.is_none_or(|layout| layout.version != self.from)
    }

    pub fn note_progress(&mut self, now: Moment) {
        (self.ask_at, self.deadline) = (now, now + GIVE_UP_AFTER);
    }

    pub fn survey(&mut self) -> Option<&mut Survey> {
        if let DraftStep::Surveying(survey) = &mut self.step { Some(survey) } else { None }
    }

    /// Returns the survey's next question, if one is due. Once all answers are in, starts the job
    /// that uses them.
    pub fn advance(&mut self, cx: &mut MemberContext) -> Option<(ServerId, GrowthMessage)> {
        let Some((partition, question)) = self.survey()?.question() else {
            self.start_job(cx);
            return None;
        };
        let leader = cx.groups.leader(partition).filter(|_| cx.now >= self.ask_at)?;
        // A sample is large, and may still be on its way. So each wait is as long as all before it.
        let waited = GIVE_UP_AFTER.saturating_sub(self.deadline - cx.now);
        self.ask_at = cx.now + ASK_AGAIN_AFTER.max(waited);
        Some((leader, question))
    }

    fn start_job(&mut self, cx: &mut MemberContext) {
        let DraftStep::Surveying(survey) = std::mem::replace(&mut self.step, DraftStep::Working)
        else {
            unreachable!("each job follows a round of the survey")
        };
        let Self { collection, from, .. } = *self;
        self.deadline = Moment::NEVER;
        if !survey.is_sampling {
            let judge = move || JobResult::Growth(Done::Judged(collection, from, survey.judged()));
            return cx.spawn(Lane::Quick, judge);
        }

        let able = servers_for_new_partitions(cx, collection);
        let metadata = cx.metadata.clone();
        let blobs = cx.blobs(Metadata::router_owner(collection));
        let revise = move || {
            let (plan, revised) = (&survey.plan, survey.revise(&metadata.with_zones(&able?))?);
            let placements = revised.placement[plan.placement.len()..].to_vec();
            PlanAdditions::store(&blobs, [&plan.router, &revised.router], placements)
        };
        cx.spawn(Lane::Plan, move || JobResult::Growth(Done::Revised(collection, from, revise())));
    }

    pub fn awaits_job(&self, collection: CollectionId, from: LayoutVersion) -> bool {
        (self.collection, self.from) == (collection, from)
            && matches!(self.step, DraftStep::Working)
    }

    /// Goes on with a survey that has been judged.
    pub fn judged(mut self, now: Moment, survey: Box<Survey>) -> Self {
        self.note_progress(now);
        Self { step: DraftStep::Surveying(survey), ..self }
    }

    /// Moves on to offering the new generation. Returns `None` if one of its new partitions cannot
    /// be created.
    pub fn revised(self, cx: &MemberContext, additions: PlanAdditions) -> Option<Self> {
        let PlanAdditions { router, difference, placements } = additions;
        let founded = |servers: Vec<_>| origin(cx, &servers, Bytes::new()).map(|o| (servers, o));
        let partitions = placements.into_iter().map(founded).collect::<Result<_, _>>().ok()?;
        let step = DraftStep::Offering(
            Generation { router, owners: Vec::new(), partitions },
            difference,
            cx.now,
        );
        Some(Self { step, deadline: cx.now + GIVE_UP_AFTER, ..self })
    }

    /// The router on offer, and when it was first offered.
    pub fn offer(&self) -> Option<(RouterOffer, Moment)> {
        let DraftStep::Offering(Generation { router, .. }, difference, since) = self.step else {
            return None;
        };
        Some((
            RouterOffer { collection: self.collection, from: self.from, router, difference },
            since,
        ))
    }

    /// The command that begins the generation, to be proposed once the servers have its router.
    pub fn proposal(&mut self, cx: &MemberContext) -> Option<MetadataCommand> {
        let DraftStep::Offering(generation, ..) = &mut self.step else { return None };
        if !has_disks_for_generation(cx, self.collection) {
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

/// The servers that may hold new partitions: those that can receive, are large enough and are not being
/// drained. Slow ones are left out if the others will do. Returns `None` if they are too few, or span
/// fewer zones than the collection does, because vectors would then move to partitions with a narrower spread.
pub fn servers_for_new_partitions(cx: &MemberContext, id: CollectionId) -> Option<Vec<ServerId>> {
    let (metadata, room) = (&cx.metadata, Room::of(&cx.metadata, cx));
    let partitions = &metadata.collections.get(&id)?.layout.as_ref()?.partitions;
    let widest = partitions.iter().map(|&id| metadata.spread(metadata.voters(id))).max()?;
    let able = Vec::from_iter(metadata.staying_servers().filter(|&it| can_receive(cx, it)));
    let fit = able.iter().copied().filter(|&server| !is_ailing(cx, server)).collect();
    let mut choices = [fit, able].into_iter().map(|servers| room.large_enough(metadata, servers));
    choices.find(|servers| servers.len() >= copies(cx) && metadata.spread(servers) >= widest)
}

/// How many copies a partition has, and so how many a router needs.
pub fn copies(cx: &MemberContext) -> usize {
    REPLICAS.min(cx.metadata.servers.len())
}

/// Whether each of a collection's partitions has a majority with room, which moving its vectors needs.
pub fn has_disks_for_generation(cx: &MemberContext, id: CollectionId) -> bool {
    cx.metadata.partitions_of(id).map(|partition| cx.metadata.voters(partition)).all(|voters| {
        2 * voters.iter().filter(|&&server| cx.has_room(server)).count() > voters.len()
    })
}
