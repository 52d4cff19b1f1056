//! The script of one run: form a cluster, import, serve through faults, recover, and audit.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use trellis_cluster::{ClusterSettings, MetadataCommand, REPLICAS};
use trellis_node::{Operation, PartitionStatus, Reply, Request, WritePathReply};
use trellis_replica::Family;
use trellis_search::Reason;
use trellis_types::CollectionId;
use trellis_types::Metric;

use crate::checks::{self, Breach, Rule};
use crate::history::{Calm, ClientCall, Response, Time};
use crate::nemesis::{DiskLosses, GRACE, Nemesis};
use crate::revival::{self, Revived};
use crate::world::{LifeCycles, Reshaping, SECOND_NAME, UpgradeProgress, World};

const TROUBLED_FOR: Duration = Duration::from_secs(15);
/// How long a cluster with no fault left may take to become whole.
pub(crate) const RECOVERY: Duration = Duration::from_secs(30);
/// Longer than any client's deadline, but that of a write with others ahead of it.
const LAST_REPLIES: Duration = Duration::from_millis(3500);

/// Counts of what a run did, to show that a passing run exercised the system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunSummary {
    pub simulated: Duration,
    pub events: u64,
    pub faults: u64,
    pub losses: DiskLosses,
    /// How often a replica without a vote was seen to hold a lease.
    pub read_replicas_seen: u64,
    pub standing_replicas_seen: u64,
    pub reshaping: Reshaping,
    pub life_cycles: LifeCycles,
    /// How often a partition had four voters in three zones, in the middle of a move.
    pub moves_within_zones: u64,
    pub saved_writes: u64,
    pub refused_writes: u64,
    pub unknown_writes: u64,
    pub searches: u64,
    pub partial_searches: u64,
    /// Those of them that may have needed a forwarding pointer that was gone.
    pub outlasted_pointers: u64,
    pub handoffs: u64,
    /// How many times the collection's cells changed.
    pub generations: u64,
    /// Full searches for a vector that was certainly stored, all of which found it.
    pub bound_to_find: u64,
    pub revived: Option<Revived>,
    /// A hash of every message and when it was sent.
    pub fingerprint: u64,
}

/// Runs one seed. The same seed always gives the same result.
pub fn run(seed: u64) -> Result<RunSummary, Breach> {
    let new_world = || {
        let mut world = World::new(seed);
        world.workload.has_payloads = seed % 3 == 1;
        world.scenario.has_alias = matches!(seed % 12, 1 | 2 | 3 | 5);
        world
    };
    let world = new_world();
    // That is safe from format 9 on, which a run with upgrades reaches only in the end.
    let goes_back = seed % 29 >= 19 && !world.scenario.upgrades;
    run_beside(world, goes_back.then(new_world))
}

#[derive(Clone, Copy, Debug)]
pub struct FeedSummary {
    pub stale: u64,
    pub unknown: u64,
    pub generations: u32,
}

/// Runs one seed's faults with a shuffled feed of versioned writes in place of the clients.
pub fn replay_feed(seed: u64) -> Result<FeedSummary, Breach> {
    let mut world = World::new(seed);
    without_panic(&mut world, |world| {
        run_beside_faults(world, |world| {
            world.start_feed();
            Ok(())
        })?;
        world
            .wait_for("the feed", 2 * RECOVERY, |world| world.has_consumed_feed().then_some(()))?;
        world.run_for(LAST_REPLIES);
        world.check_feed()?;
        let generations = world.layout.as_ref().map_or(0, |layout| layout.version.generation);
        Ok(FeedSummary { stale: world.feed.stale, unknown: world.feed.unknown, generations })
    })
}

#[derive(Clone, Copy, Debug)]
pub struct FamilySummary {
    /// How many writes were looked for in a sibling as soon as they had ended.
    pub checked: u64,
    pub unknown: u64,
    /// The most that any sibling went through.
    pub generations: u32,
    /// How often a sibling was read as soon as a get had shown a write.
    pub raced: u64,
}

/// Runs one seed's faults with writers of named vectors in place of the clients.
pub fn write_named_vectors(seed: u64) -> Result<FamilySummary, Breach> {
    let mut world = World::new(seed);
    without_panic(&mut world, |world| {
        run_beside_faults(world, World::start_family)?;
        world.family.is_writing = false;
        world
            .wait_for("the writers", RECOVERY, |world| world.has_family_finished().then_some(()))?;
        world.run_for(LAST_REPLIES);
        world.check_family()?;
        let layouts = world.api_view(0).into_iter().flat_map(|view| view.layouts.values());
        let of_siblings = layouts.filter(|layout| matches!(layout.family, Family::Sibling(..)));
        let generations = of_siblings.map(|layout| layout.version.generation).max().unwrap_or(0);
        Ok(FamilySummary {
            checked: world.family.checked,
            unknown: world.family.unknown,
            raced: world.family.raced,
            generations,
        })
    })
}

/// Forms a cluster with no clients, lets `start` begin some work, and strikes until the time is up.
fn run_beside_faults(
    world: &mut World,
    start: impl FnOnce(&mut World) -> Result<(), Breach>,
) -> Result<(), Breach> {
    (world.scenario.upgrades, world.scenario.life_cycle_gap) = (false, None);
    (0..world.scenario.servers).try_for_each(|server| world.start(server))?;
    wait_until_whole(world)?;
    world.create_lasting_collection()?;
    wait_until_whole(world)?;
    start(world)?;
    let (mut nemesis, end) = (Nemesis::default(), world.now() + TROUBLED_FOR);
    while world.now() < end {
        nemesis.episode(world)?;
    }
    wait_until_whole(world)
}

#[cfg(test)]
pub(crate) fn run_world(world: World) -> Result<RunSummary, Breach> {
    run_beside(world, None)
}

/// If there is a `twin` of the world, one machine goes back with its memory to a snapshot that is taken from it.
fn run_beside(mut world: World, twin: Option<World>) -> Result<RunSummary, Breach> {
    tracing::info!("{:?}", world.scenario);
    let mut nemesis = Nemesis::default();
    let played = without_panic(&mut world, |world| {
        begin(world, &mut nemesis)?;
        if let Some(mut twin) = twin {
            nemesis.approach_snapshot(world)?;
            let mut twins_nemesis = Nemesis::default();
            tracing::subscriber::with_default(tracing::subscriber::NoSubscriber::new(), || {
                begin(&mut twin, &mut twins_nemesis)?;
                twins_nemesis.approach_snapshot(&mut twin)
            })?;
            nemesis.go_back_with_memory(world, twin)?;
        }
        play(world, &mut nemesis)
    });
    // Safety is checked first, because a wrong answer is the graver breach, and often the cause of
    // whatever stopped the run.
    let lasting = world.workload.collection;
    let bound_to_find = checks::safety(&world.history, lasting, world.scenario.schema.metric)?;
    world.inspected.clone()?;
    world.spread_kept.clone()?;
    played?;
    checks::timeliness(&world.history, lasting)?;
    let summary = RunSummary {
        faults: nemesis.faults,
        losses: nemesis.losses,
        read_replicas_seen: world.read_replicas_seen,
        standing_replicas_seen: world.standing_replicas_seen,
        reshaping: world.reshaping,
        life_cycles: world.owner.counts,
        moves_within_zones: world.spread.moves_within_zones,
        bound_to_find,
        ..summarise(&world)
    };
    let revive = |world: &mut World| revival::lose_two_disks(world, nemesis.rotten);
    let revived = world.scenario.revival.then(|| without_panic(&mut world, revive));
    Ok(RunSummary { revived: revived.transpose()?, fingerprint: world.fingerprint, ..summary })
}

fn without_panic<T>(
    world: &mut World,
    act: impl FnOnce(&mut World) -> Result<T, Breach>,
) -> Result<T, Breach> {
    catch_unwind(AssertUnwindSafe(|| act(world))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        Rule::Runs.broken(format!("at {:?}: {text}", world.now()))
    })
}

/// Forms the cluster, and starts its clients.
fn begin(world: &mut World, nemesis: &mut Nemesis) -> Result<(), Breach> {
    if world.scenario.grows_from_one {
        nemesis.grow_and_roll_back(world)?;
    } else {
        (0..world.scenario.servers).try_for_each(|server| world.start(server))?;
        wait_until_whole(world)?;
        world.create_lasting_collection()?;
    }
    if world.scenario.require_witness {
        let settings = ClusterSettings { require_witness: true };
        let reply = world.ask(0, Request::Change(MetadataCommand::Configure(settings)))?;
        assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
    }
    wait_until_whole(world)?;

    if !world.workload.is_running {
        world.start_clients();
    }
    Ok(())
}

fn play(world: &mut World, nemesis: &mut Nemesis) -> Result<(), Breach> {
    if world.scenario.unwitnessed_rollback {
        world.owner.is_active = true;
        nemesis.roll_back_unwitnessed(world)?;
    }
    if world.scenario.awkward_snapshots {
        world.owner.is_active = true;
        nemesis.roll_back_into_a_split(world)?;
    }
    world.advance_upgrade(UpgradeProgress::Held)?;
    let end = world.now() + TROUBLED_FOR;
    while world.now() < end {
        if world.now() + TROUBLED_FOR / 2 > end {
            world.advance_upgrade(UpgradeProgress::Released)?;
        }
        world.owner.is_active = true;
        nemesis.episode(world)?;
    }
    world.owner.is_active = false;
    world.wait_for("the owner", RECOVERY, |world| {
        world.owner.has_finished(&world.history.name_operations).then_some(())
    })?;
    world.advance_upgrade(UpgradeProgress::Released)?;
    world.advance_upgrade(UpgradeProgress::Finishing)?;
    wait_until_whole(world)?;
    let from = world.now() + GRACE;
    world.history.calm.push(Calm { from, to: Time::MAX, ..Calm::default() });
    world.run_for(GRACE + Duration::from_millis(500));
    if !world.scenario.gentle {
        world.history.calm.last_mut().expect("a calm has just begun").to = world.now();
        nemesis.lose_a_server_amid_faults(world)?;
        world.history.calm.push(Calm {
            from: world.now() + GRACE,
            to: Time::MAX,
            ..Calm::default()
        });
    }
    await_last_replies(world);
    audit(world, world.workload.collection)?;
    checks::no_vertex_without_edges(&world.leased_graphs())?;
    if world.scenario.schema.metric == Metric::Dot {
        world.wait_for("the lists of long vectors", RECOVERY, |world| {
            world.long_vectors_are_known()
        })?;
    }

    let lookup = Request::Lookup { name: Some(SECOND_NAME.into()), timeout: LAST_REPLIES };
    match world.ask(0, lookup)? {
        Reply::Metadata(metadata) => match metadata.published_as(SECOND_NAME) {
            Some((collection, _)) => audit(world, collection),
            None => Ok(()),
        },
        other => Rule::Recovers.broken(format!("a lookup ended in {other:?}")),
    }
}

/// Stops the clients, and waits until all of their deadlines have passed.
pub(crate) fn await_last_replies(world: &mut World) {
    world.workload.is_running = false;
    world.run_for(LAST_REPLIES);
    let open = world.history.operations.iter().filter(|operation| operation.responses.is_empty());
    if let Some(due) = open.map(|operation| operation.sent + operation.deadline).max() {
        world.run_for(due.saturating_sub(world.now()) + LAST_REPLIES);
    }
}

/// Waits until the cluster has been *whole* for a second: every server is ready, every partition
/// has a leader and three serving replicas, and there is no warning.
pub(crate) fn wait_until_whole(world: &mut World) -> Result<(), Breach> {
    // A collection that is being created or dropped would keep the cluster from looking whole.
    world.owner.is_active = false;
    let (limit, mut whole_since) = (world.now() + RECOVERY, None);
    loop {
        let server = world.rng.below(world.scenario.servers);
        let reply = world.ask(server, Request::Status)?;
        if let Reply::Status(status) = &reply {
            world.reshaping.reassignments =
                status.partitions.iter().map(|p| p.figures.reassignments).sum();
        }
        if let Some(defect) = defect(&reply, world.scenario.servers) {
            whole_since = None;
            if world.now() > limit {
                return Rule::Recovers.broken(format!("at {limit:?}, {server} says {defect}"));
            }
        } else if *whole_since.get_or_insert(world.now()) + Duration::from_secs(1) < world.now() {
            return Ok(());
        }
        world.run_for(Duration::from_millis(200));
    }
}

fn defect(reply: &Reply, servers: usize) -> Option<String> {
    let Reply::Status(status) = reply else { return Some(format!("{reply:?}")) };
    let is_served = |p: &&PartitionStatus| p.leader.is_some() && p.serving.len() == REPLICAS;
    if let Some(partition) = status.partitions.iter().find(|p| !is_served(p)) {
        Some(format!("{partition:?}"))
    } else if let Some(server) = status.servers.iter().find(|server| !(server.up && server.ready)) {
        Some(format!("{server:?}"))
    } else if status.servers.len() != servers {
        Some(format!("that there are {} servers", status.servers.len()))
    } else {
        status.warnings.first().cloned()
    }
}

/// Runs the graph's `check`, and then gets every id and searches for every stored vector one last
/// time.
fn audit(world: &mut World, collection: CollectionId) -> Result<(), Breach> {
    let check = Request::Operate(collection, Operation::Check, RECOVERY);
    let server = world.rng.below(world.scenario.servers);
    let report = match world.ask(server, check)? {
        Reply::Operated(WritePathReply::Report(report)) => report,
        other => return Rule::Recovers.broken(format!("check ended in {other:?}")),
    };

    let mut live = 0;
    for ids in Vec::from_iter(0..world.workload.ids).chunks(32) {
        let gets: Vec<_> = ids
            .iter()
            .flat_map(|&id| world.call_about(collection, ClientCall::Get(id.into())))
            .collect();
        wait_for_replies(world)?;
        for get in gets {
            if let Some((_, Response::Got(Some(vector), _))) =
                world.history.operations[get].response()
            {
                live += 1;
                world.call_about(collection, ClientCall::Search { vector: vector.clone(), k: 1 });
                world.run_for(Duration::from_millis(2));
            }
        }
    }
    wait_for_replies(world)?;

    let damage = report.dangling + report.unreachable + report.diverged_replicas + report.unlisted;
    if damage > 0 || report.live != live {
        return Rule::GraphIsSound.broken(format!("{report:?}, and gets find {live} vectors"));
    }
    Ok(())
}

fn wait_for_replies(world: &mut World) -> Result<(), Breach> {
    let pending =
        |world: &World| world.history.operations.iter().find(|o| o.responses.is_empty()).cloned();
    let waited =
        world.wait_for("replies", LAST_REPLIES, |world| pending(world).is_none().then_some(()));
    waited.or_else(|_| Rule::OneReplyInTime.broken(format!("{:?}", pending(world))))
}

fn summarise(world: &World) -> RunSummary {
    let simulated = world.now();
    let events = world.events;
    let fingerprint = world.fingerprint;
    let mut summary = RunSummary { simulated, events, fingerprint, ..RunSummary::default() };
    summary.generations =
        world.layout.as_ref().map_or(0, |layout| layout.version.generation.into());
    for change in world.history.id_histories().values().flat_map(|id_history| &id_history.changes) {
        match (change.is_saved(), change.refused) {
            (true, _) => summary.saved_writes += u64::from(change.sent > Time::ZERO),
            (_, true) => summary.refused_writes += 1,
            _ => summary.unknown_writes += 1,
        }
    }
    for (.., answer) in world.history.searches() {
        summary.searches += 1;
        summary.partial_searches += u64::from(answer.partial);
        summary.outlasted_pointers += u64::from(answer.trace.partial == Some(Reason::Moved));
        summary.handoffs += answer.trace.handoffs() as u64;
    }
    summary
}
