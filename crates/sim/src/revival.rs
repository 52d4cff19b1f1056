//! The last act of some runs: two disks are lost under load, and an operator revives the cluster.
//!
//! Saved writes may be lost here, so the usual checks have ended. What must hold instead is that
//! the cluster becomes whole, that every id can be listed and read, and that only writes which a
//! survivor can have missed are missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_cluster::{MetadataCommand, REPLICAS, Settings};
use trellis_node::{
    Error, Operation, PartitionStatus, Refusal, Reply, Request, Write, WriteOutcome, WritePathReply,
};
use trellis_search::EngineHit;
use trellis_store::MemoryDisk;
use trellis_types::{Metric, PointKey};

use crate::checks::{Breach, Rule, is_at};
use crate::history::{ClientCall, History, RecordedWrite, Response, Time};
use crate::nemesis::GRACE;
use crate::run::wait_until_whole;
use crate::world::World;

const PATIENCE: Duration = Duration::from_secs(30);

type Vectors = BTreeMap<u64, Vec<f32>>;

/// How a revival ended for the clients' collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Revived {
    Writable,
    ReadOnly,
}

/// A `rotten` disk may have damage that has yet to be noticed, so it is one of the two.
pub(crate) fn lose_two_disks(world: &mut World, rotten: Option<usize>) -> Result<Revived, Breach> {
    if world.scenario.servers > 3
        && world.scenario.rebuild_after < PATIENCE
        && world.rng.chance(0.6)
    {
        lose_disks_beside_a_replaced_server(world, rotten)?;
        return check_revival(world, None);
    }
    let has_laggards = world.rng.chance(0.5);
    lose_disks_and_revive(world, rotten, has_laggards)
}

fn lose_disks_and_revive(
    world: &mut World,
    rotten: Option<usize>,
    has_laggards: bool,
) -> Result<Revived, Breach> {
    let missable = lose_disks(world, rotten, has_laggards)?;
    check_revival(world, missable)
}

fn check_revival(world: &mut World, missable: Option<(Time, Time)>) -> Result<Revived, Breach> {
    let found = read_back(world, missable)?;
    search_for_all(world, &found)?;
    let (name, schema) = ("restored".into(), world.scenario.schema);
    match world.ask(
        0,
        Request::Create(Settings {
            name,
            schema,
            target_recall: 0.95,
            point_schema: Default::default(),
        }),
    )? {
        Reply::Changed { .. } => write_and_check(world),
        other => Rule::Recovers.broken(format!("after a revival, a create ended in {other:?}")),
    }
}

/// Loses two disks, and follows the guide. With `has_laggards`, some of the survivors are down for a
/// while before that, and this returns when.
fn lose_disks(
    world: &mut World,
    rotten: Option<usize>,
    has_laggards: bool,
) -> Result<Option<(Time, Time)>, Breach> {
    let machines = shuffled_machines(world, rotten);
    let (lost, survivors) = machines.split_at(2);
    world.start_clients();
    if world.rng.chance(0.3) {
        let drained = world.rng.pick(&machines);
        let id = world.api_view(drained).expect("the cluster is whole").server;
        world.tell(survivors[0], Request::Change(MetadataCommand::Drain(id)));
    }
    world.pause();

    let behind_from = has_laggards.then(|| world.now());
    if has_laggards {
        let laggards = world.rng.pick(&[1, 1, survivors.len()]);
        survivors[..laggards].iter().for_each(|&machine| world.crash(machine));
        world.run_for(GRACE);
    }
    wipe(world, lost);
    let missable = behind_from.map(|from| (from, world.now()));
    revive_in_order(world, &machines, survivors)?;
    Ok(missable)
}

/// One server is away until its replicas have been rebuilt elsewhere. Two others then lose their
/// disks, and all start in any order. No survivor that still counts has missed a write.
fn lose_disks_beside_a_replaced_server(
    world: &mut World,
    rotten: Option<usize>,
) -> Result<(), Breach> {
    let machines = shuffled_machines(world, rotten);
    let (lost, survivors) = machines.split_at(2);
    let replaced = world.api_view(survivors[0]).expect("the cluster is whole").server;
    world.start_clients();
    world.pause();
    tracing::info!(time = ?world.now(), machine = survivors[0], "a server leaves for long");
    world.crash(survivors[0]);
    world.wait_for("its replicas to be replaced", 2 * PATIENCE, |world| {
        let Ok(Reply::Status(status)) = world.ask(survivors[1], Request::Status) else {
            return None;
        };
        let is_rebuilt =
            |p: &PartitionStatus| !p.replicas.contains(&replaced) && p.serving.len() == REPLICAS;
        let sets = world.machines.iter().filter_map(|it| it.process.as_ref()?.node.inspect());
        let mut voters = sets
            .flat_map(|(groups, _)| groups.voter_sets())
            .filter(|(group, ..)| status.partitions.iter().any(|p| p.id == *group))
            .flat_map(|(.., sets)| sets);
        (status.partitions.iter().all(is_rebuilt) && voters.all(|set| !set.contains(&replaced)))
            .then_some(())
    })?;
    world.run_for(GRACE);
    wipe(world, lost);
    if world.rng.chance(0.5) {
        survivors.iter().for_each(|&machine| world.crash(machine));
    }
    let order = shuffled_machines(world, None);
    revive_in_order(world, &order, survivors)
}

fn shuffled_machines(world: &mut World, first: Option<usize>) -> Vec<usize> {
    let mut machines = Vec::from_iter(0..world.scenario.servers);
    world.rng.shuffle(&mut machines);
    machines.sort_by_key(|&machine| Some(machine) != first);
    machines
}

fn wipe(world: &mut World, lost: &[usize]) {
    for &machine in lost {
        world.pause();
        tracing::info!(time = ?world.now(), machine, "the disk is lost");
        world.crash(machine);
        world.machines[machine].disk = MemoryDisk::new();
    }
}

/// Restarts every machine and tells it to revive, and then restarts the survivors.
fn revive_in_order(world: &mut World, order: &[usize], survivors: &[usize]) -> Result<(), Breach> {
    world.is_reviving = true;
    for &machine in order {
        world.pause();
        world.crash(machine);
        world.start(machine)?;
    }
    wait_until_whole(world)?;
    world.is_reviving = false;
    for &machine in survivors {
        world.crash(machine);
        world.start(machine)?;
    }
    wait_until_whole(world)?;
    world.workload.is_running = false;
    world.run_for(Duration::from_millis(3500));
    Ok(())
}

fn operate(world: &mut World, operation: Operation) -> Result<Reply, Breach> {
    let server = world.rng.below(world.scenario.servers);
    world.ask(server, Request::Operate(world.workload.collection, operation, PATIENCE))
}

/// Reads the collection as an export does. A survivor was down during `missable`, if that is set.
fn read_back(world: &mut World, missable: Option<(Time, Time)>) -> Result<Vectors, Breach> {
    let (mut listed, mut next) = (BTreeSet::new(), Some(0));
    while let Some(from) = next {
        match operate(world, Operation::List(from.into()))? {
            Reply::Operated(WritePathReply::Listed(page)) => {
                listed.extend(page.ids);
                next = page.next.map(PointKey::to_integer);
            }
            other => return Rule::Recovers.broken(format!("a list ended in {other:?}")),
        }
    }
    let found = match operate(
        world,
        Operation::Get((0..world.workload.ids).map(PointKey::integer).collect()),
    )? {
        Reply::Operated(WritePathReply::Found(found)) => found,
        other => return Rule::Recovers.broken(format!("a get ended in {other:?}")),
    };
    if !found.iter().map(|stored| &stored.id).eq(&listed) {
        return Rule::Linearizable.broken(format!("{listed:?} are listed, and {found:?} found"));
    }

    let lasting = world.workload.collection;
    let is_lasting = |history: &History| history.operations[0].collection == lasting;
    let history = world.history.by_collection(lasting).find(is_lasting).expect("clients have run");
    let is_missable = |write: &RecordedWrite| {
        missable.is_some_and(|(from, to)| write.saved >= from && write.sent <= to)
    };
    for (id, id_history) in history.id_histories() {
        let writes = || id_history.changes.iter().filter(|write| !write.refused);
        let firm = writes().filter(|write| write.is_saved() && !is_missable(write));
        let Some(last_sent) = firm.map(|write| write.sent).max() else { continue };
        let possible = || writes().filter(|write| write.saved >= last_sent);
        let vector = found.iter().find(|stored| stored.id == id).map(|s| s.vector.as_slice());
        // A missed overwrite or reassignment has removed the old vector, and may lose the new one.
        let may_have_moved = possible().any(is_missable)
            || world.scenario.growth.is_some() && missable.is_some_and(|(_, to)| last_sent <= to);
        if !(possible().any(|write| write.vector == vector) || vector.is_none() && may_have_moved) {
            let possible = Vec::from_iter(possible());
            return Rule::Linearizable.broken(format!(
                "id {id} is {vector:?} after a revival that may miss {missable:?}: {possible:?}"
            ));
        }
    }
    Ok(found.into_iter().map(|stored| (stored.id.to_integer(), stored.vector)).collect())
}

/// Searches for the last few vectors that each id was given. A search may return only what a get
/// does, and must find that.
fn search_for_all(world: &mut World, found: &Vectors) -> Result<(), Breach> {
    let (collection, metric) = (world.workload.collection, world.scenario.schema.metric);
    let is_lasting = |history: &History| history.operations[0].collection == collection;
    let history = world.history.by_collection(collection).find(is_lasting).expect("clients ran");
    let give_up_at = world.now() + PATIENCE;
    for (id, id_history) in history.id_histories() {
        let stored = found.get(&id.to_integer()).map(Vec::as_slice);
        let written = id_history.changes.iter().rev().filter(|write| !write.refused);
        let others = written.filter_map(|write| write.vector).filter(|&v| Some(v) != stored);
        for query in others.take(4).chain(stored) {
            let answer = loop {
                let search = ClientCall::Search { vector: query.to_vec(), k: 3 };
                let search = world.call_about(collection, search).expect("every server is up");
                let response = world.wait_for("a search", PATIENCE, |world| {
                    Some(world.history.operations[search].response()?.1.clone())
                })?;
                let Response::Hits(answer) = response else {
                    return Rule::Recovers.broken(format!("a search ended in {response:?}"));
                };
                let is_stored = |hit: &&EngineHit| {
                    found
                        .get(&hit.id.to_integer())
                        .is_some_and(|vector| is_at(metric, query, vector, hit))
                };
                if let Some(hit) = answer.hits.iter().find(|hit| !is_stored(hit)) {
                    let got = found.get(&hit.id.to_integer());
                    return Rule::Linearizable
                        .broken(format!("{query:?} finds {hit:?}, and a get finds {got:?}"));
                } else if !answer.partial {
                    break answer;
                } else if world.now() > give_up_at {
                    return Rule::Recovers.broken(format!("a search ended in {answer:?}"));
                }
                world.run_for(Duration::from_millis(100));
            };
            let must_find = Some(query) == stored && metric == Metric::L2;
            if must_find && answer.hits.iter().all(|hit| hit.id != id) {
                return Rule::Linearizable.broken(format!("id {id} is stored, but {answer:?}"));
            }
        }
    }
    Ok(())
}

/// Either the collection takes writes and its directory is sound, or all say that it is read-only.
fn write_and_check(world: &mut World) -> Result<Revived, Breach> {
    let checked = operate(world, Operation::Check)?;
    let deletes = (0..world.workload.ids).map(|id| Write::Delete { id: id.into() }).collect();
    let Reply::Operated(WritePathReply::Written(written)) =
        operate(world, Operation::Write(deletes))?
    else {
        return Rule::Recovers.broken("after a revival, a write failed".into());
    };
    let Reply::Status(status) = world.ask(0, Request::Status)? else { panic!("no status") };
    let own = || status.partitions.iter().filter(|p| p.collection == world.workload.collection);
    let all_show = |is_sealed| own().all(|partition| partition.figures.is_sealed == is_sealed);
    let all_end_in = |outcome| written.iter().all(|write| write.outcome == outcome);
    match checked {
        Reply::Operated(WritePathReply::Report(report))
            if report.unlisted + report.diverged_replicas == 0
                && all_end_in(WriteOutcome::Saved)
                && all_show(false) =>
        {
            Ok(Revived::Writable)
        }
        Reply::Failed(Error::Invalid(_))
            if all_end_in(WriteOutcome::Refused(Refusal::Sealed)) && all_show(true) =>
        {
            Ok(Revived::ReadOnly)
        }
        other => Rule::Recovers
            .broken(format!("check ended in {other:?}, and writes in {written:?}: {status:?}")),
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;
    use trellis_node::{Growth, StoredVector};
    use trellis_search::Answer;
    use trellis_types::{LayoutVersion, Phase, Schema, ServerId};

    use super::*;
    use crate::rng::SeededRng;
    use crate::scenario::Scenario;
    use crate::world::Stall;

    fn start(seed: u64, growth: impl FnOnce(Option<Growth>) -> Option<Growth>) -> World {
        start_amended(seed, |drawn| Scenario { growth: growth(drawn.growth), ..drawn })
    }

    fn start_amended(seed: u64, amend: impl FnOnce(Scenario) -> Scenario) -> World {
        let mut rng = SeededRng::new(seed);
        let drawn = Scenario::draw(seed, &mut rng);
        let scenario = Scenario {
            servers: [4, 5, 5, 9][seed as usize % 4],
            partitions: 6,
            request_gap: Duration::from_millis(20),
            upgrades: false,
            life_cycle_gap: None,
            ..drawn
        };
        start_with(amend(scenario), rng)
    }

    fn start_with(scenario: Scenario, rng: SeededRng) -> World {
        let mut world = World::of(scenario, rng);
        (0..world.scenario.servers).try_for_each(|server| world.start(server)).unwrap();
        wait_until_whole(&mut world).unwrap();
        world.create_lasting_collection().unwrap();
        wait_until_whole(&mut world).unwrap();
        world
    }

    fn revive(seed: u64, has_laggards: bool) -> Revived {
        let revived = lose_disks_and_revive(&mut start(seed, |drawn| drawn), None, has_laggards);
        revived.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
    }

    /// Runs the first `seeds`, and then more until one has left the collection read-only, as only a few do.
    fn run_until_read_only(seeds: u64, is_read_only: impl Fn(u64) -> bool + Sync) {
        let ends: Vec<_> = (0..seeds).into_par_iter().map(&is_read_only).collect();
        assert!(ends.contains(&true) || (seeds..10 * seeds).any(is_read_only));
    }

    /// Returns whether the first revival left the collection read-only.
    fn revive_twice(seed: u64) -> Result<bool, Breach> {
        let world = &mut start(seed, |drawn| drawn);
        let missable = lose_disks(world, None, true)?;
        let found = read_back(world, missable)?;
        if write_and_check(world)? == Revived::Writable {
            return Ok(false);
        }
        lose_disks(world, None, true)?;
        assert_eq!(read_back(world, missable)?, found, "seed {seed}");
        search_for_all(world, &found)?;
        assert_eq!(write_and_check(world)?, Revived::ReadOnly, "seed {seed}");
        Ok(true)
    }

    fn partitions(world: &mut World, asked: usize) -> Vec<PartitionStatus> {
        match world.ask(asked, Request::Status).unwrap() {
            Reply::Status(status) => status.partitions,
            other => panic!("{other:?}"),
        }
    }

    fn get_all(world: &mut World) -> Vec<StoredVector> {
        match operate(
            world,
            Operation::Get((0..world.workload.ids).map(PointKey::integer).collect()),
        )
        .unwrap()
        {
            Reply::Operated(WritePathReply::Found(found)) => found,
            other => panic!("{other:?}"),
        }
    }

    /// The ids, which fit one page, and whether the list says that it is partial.
    fn list_all(world: &mut World) -> (Vec<u64>, bool) {
        match operate(world, Operation::List(0.into())).unwrap() {
            Reply::Operated(WritePathReply::Listed(page)) if page.next.is_none() => {
                (page.ids.iter().map(|id| id.to_integer()).collect(), page.is_partial)
            }
            other => panic!("{other:?}"),
        }
    }

    fn search(world: &mut World, vector: Vec<f32>, k: usize) -> Answer {
        // A call is not made if it draws a server that is down.
        let search = ClientCall::Search { vector, k };
        let call = |_| world.call_about(world.workload.collection, search.clone());
        let search = (0..100).find_map(call).unwrap();
        let response = |world: &World| Some(world.history.operations[search].response()?.1.clone());
        match world.wait_for("a search", PATIENCE, |world| response(world)).unwrap() {
            Response::Hits(answer) => answer,
            other => panic!("{other:?}"),
        }
    }

    fn at_rest_after_writes(seed: u64) -> World {
        write_and_rest(start(seed, |_| None))
    }

    fn write_and_rest(mut world: World) -> World {
        world.start_clients();
        world.run_for(GRACE);
        world.workload.is_running = false;
        world.run_for(GRACE);
        world
    }

    fn machines_of(world: &World, servers: &[ServerId]) -> Vec<usize> {
        let is_in = |&at: &usize| servers.contains(&world.api_view(at).unwrap().server);
        (0..world.scenario.servers).filter(is_in).collect()
    }

    /// Restarts all machines but the one that is `down`, some with empty disks, and tells them to revive.
    fn restart_reviving(world: &mut World, wiped: &[usize], down: Option<usize>) {
        let machines = Vec::from_iter((0..world.scenario.servers).filter(|&at| Some(at) != down));
        machines.iter().for_each(|&machine| world.crash(machine));
        wiped.iter().for_each(|&machine| world.machines[machine].disk = MemoryDisk::new());
        world.is_reviving = true;
        machines.iter().for_each(|&machine| world.start(machine).unwrap());
        world.run_for(PATIENCE / 2);
    }

    #[test]
    fn a_revived_partition_is_not_searched_until_it_has_heard_from_all_the_others() {
        let world = &mut at_rest_after_writes(1);
        let (stored, before) = (get_all(world), partitions(world, 0));
        let common = |p: &PartitionStatus, q: &PartitionStatus| {
            Vec::from_iter(p.replicas.iter().copied().filter(|s| q.replicas.contains(s)))
        };
        let has_partner = |q| before.iter().any(|p| common(p, q).len() == 2);
        let first = before.iter().position(has_partner).unwrap();
        let shared = |p: &PartitionStatus| common(p, &before[first]);
        let lost = before.iter().map(shared).find(|shared| shared.len() == 2).unwrap();
        let revived = Vec::from_iter(before.iter().filter(|p| shared(p) == lost).map(|p| p.id));
        let wiped = machines_of(world, &lost);
        let down =
            machines_of(world, &before[first].replicas).into_iter().find(|m| !wiped.contains(m));
        // Empty servers cannot vouch for the survivors' disks, so those would wait for this one.
        world.without_witnesses = vec![world.api_view(down.unwrap()).unwrap().server];
        world.crash(down.unwrap());
        world.run_for(GRACE);
        restart_reviving(world, &wiped, down);

        let after = partitions(world, wiped[0]);
        assert!(after.iter().all(|p| p.leader.is_some() || !revived.contains(&p.id)), "{after:?}");
        let answer = search(world, vec![1.0; world.scenario.schema.dim], 999);
        assert!(revived.iter().all(|id| answer.missing_partitions.contains(id)), "{answer:?}");

        // The first partition's last replica was only down, so it has not been given up.
        assert_eq!(after[first].leader, None);
        world.start(down.unwrap()).unwrap();
        wait_until_whole(world).unwrap();
        assert_eq!(get_all(world), stored);
        assert!(!list_all(world).1);
    }

    fn lose_a_whole_partition(seed: u64) {
        let world = &mut at_rest_after_writes(seed);
        let (stored, before) = (get_all(world), partitions(world, 0));
        let gone = &before.iter().find(|p| p.id == stored[0].partition).unwrap().replicas;
        let is_lost = |p: &&PartitionStatus| p.replicas.iter().all(|server| gone.contains(server));
        let lost = Vec::from_iter(before.iter().filter(is_lost).map(|p| p.id));
        let (dead, left): (Vec<_>, Vec<_>) =
            stored.into_iter().partition(|stored| lost.contains(&stored.partition));
        let layout = world.layout.clone().unwrap();
        assert!(left.iter().any(|stored| lost.contains(&layout.directory_owner(stored.id))));

        // The second time, the servers have restarted and the lost partition has been lost again.
        let wiped = machines_of(world, gone);
        for _ in 0..2 {
            restart_reviving(world, &wiped, None);
            assert_eq!(
                list_all(world),
                (left.iter().map(|stored| stored.id.to_integer()).collect(), true)
            );
            assert_eq!(get_all(world), left, "seed {seed}");
            for StoredVector { vector, partition, .. } in &dead {
                let answer = search(world, vector.clone(), 3);
                assert!(answer.missing_partitions.contains(partition), "seed {seed}: {answer:?}");
                assert!(answer.partial && !answer.hits.is_empty(), "seed {seed}: {answer:?}");
            }
            for StoredVector { id, vector, .. } in &left {
                let Answer { hits, .. } = search(world, vector.clone(), 999);
                assert!(hits.iter().any(|hit| hit.id == *id), "seed {seed}: {id}");
                assert!(hits.iter().all(|hit| left.iter().any(|stored| stored.id == hit.id)));
            }
            assert_eq!(write_and_check(world).unwrap(), Revived::ReadOnly);
        }
    }

    #[test]
    fn what_survives_the_loss_of_a_whole_partition_can_be_exported() {
        (0..4).into_par_iter().for_each(lose_a_whole_partition);
    }

    #[test]
    fn a_partition_that_is_lost_under_load_leaves_lists_gets_and_searches_in_agreement() {
        (0..4).into_par_iter().for_each(|seed| {
            let world = &mut start(seed, |drawn| drawn);
            world.start_clients();
            world.run_for(GRACE);
            world.pause();
            let before = partitions(world, 0);
            let first = before.iter().find(|p| p.collection == world.workload.collection).unwrap();
            let wiped = machines_of(world, &first.replicas);
            restart_reviving(world, &wiped, None);
            world.workload.is_running = false;
            let (listed, found) = (list_all(world), get_all(world));
            assert_eq!(
                listed,
                (found.iter().map(|stored| stored.id.to_integer()).collect(), true),
                "{seed}"
            );
            let metric = world.scenario.schema.metric;
            for StoredVector { vector: query, .. } in &found {
                for hit in search(world, query.clone(), 3).hits {
                    let stored = found.iter().find(|stored| stored.id == hit.id);
                    assert!(
                        stored.is_some_and(|s| is_at(metric, query, &s.vector, &hit)),
                        "{seed}"
                    );
                }
            }
            assert_eq!(write_and_check(world).unwrap(), Revived::ReadOnly);
        });
    }

    #[test]
    fn a_read_only_collection_is_unchanged_by_a_second_revival() {
        let revive = |seed| revive_twice(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        run_until_read_only(16, revive);
    }

    /// Deletes an id while one replica of its home is down, begins to insert it again, and loses the
    /// other two. Returns what the id has after the revival, which must not be the deleted vector.
    fn miss_a_delete_and_an_insert(world: &mut World, revives_all: bool) -> Vec<StoredVector> {
        let get = |world: &mut World, ids| match operate(world, Operation::Get(ids)).unwrap() {
            Reply::Operated(WritePathReply::Found(found)) => found,
            other => panic!("{other:?}"),
        };
        let (placed, layout) = (partitions(world, 0), world.layout.clone().unwrap());
        let servers = |id| placed.iter().find(|p| p.id == id).unwrap().replicas.clone();
        let has_safe_directory = |stored: &StoredVector| {
            let home = servers(stored.partition);
            let directory = servers(layout.directory_owner(stored.id));
            directory.iter().all(|server| !home.contains(server))
        };
        let all = get(world, (0..world.workload.ids).map(PointKey::integer).collect());
        let StoredVector { id, vector, partition, .. } =
            all.into_iter().find(has_safe_directory).unwrap();
        let machines = |partition| {
            let is_in = |&at: &_| servers(partition).contains(&world.api_view(at).unwrap().server);
            Vec::from_iter((0..world.scenario.servers).filter(is_in))
        };
        let (home, gateway) = (machines(partition), machines(layout.directory_owner(id))[0]);
        // Another partition may lose the same two disks, and only an order to its own survivor revives it.
        let stranded = placed.iter().map(|other| machines(other.id));
        let stranded = stranded.filter(|its| home[1..].iter().all(|lost| its.contains(lost)));
        let stranded = BTreeSet::from_iter(stranded.flatten());
        let collection = world.workload.collection;
        let write = |write| Request::Operate(collection, Operation::Write(vec![write]), GRACE);

        world.crash(home[0]);
        world.run_for(GRACE);
        let Reply::Operated(WritePathReply::Written(deleted)) =
            world.ask(gateway, write(Write::Delete { id })).unwrap()
        else {
            panic!("the delete failed")
        };
        assert_eq!(deleted[0].outcome, WriteOutcome::Saved);
        // The directory begins the insert before it can tell that the home has stopped.
        home[1..].iter().for_each(|&machine| world.set_stall(machine, Some(Stall::Disk)));
        let mut later = vector.clone();
        later[0] += 0.05;
        world.ask(gateway, write(Write::upsert(id, later))).unwrap();
        for &machine in &home[1..] {
            world.crash(machine);
            world.machines[machine].disk = MemoryDisk::new();
        }
        world.is_reviving = true;
        home.iter().for_each(|&machine| world.start(machine).unwrap());
        let is_told = |at: &usize| (revives_all || stranded.contains(at)) && !home.contains(at);
        for machine in (0..world.scenario.servers).filter(is_told) {
            world.crash(machine);
            world.start(machine).unwrap();
        }
        wait_until_whole(world).unwrap();
        let found = get(world, vec![id]);
        assert!(found.iter().all(|found| found.vector != vector), "the deleted vector is back");
        found
    }

    #[test]
    fn a_deleted_id_stays_out_if_its_survivor_missed_both_the_delete_and_the_next_insert() {
        // A replica that was rebuilt in the survivor's place would miss nothing.
        let rebuild_after = Duration::from_secs(300);
        let world =
            &mut start_amended(3, |drawn| Scenario { growth: None, rebuild_after, ..drawn });
        // Nor would one that has just been moved away, and still follows the log for a moment.
        world.run_for(GRACE);
        let found = miss_a_delete_and_an_insert(world, false);
        let revived = write_and_check(world).unwrap();
        assert_eq!(revived, Revived::ReadOnly, "the survivor missed nothing");
        assert!(found.is_empty());
    }

    #[test]
    fn a_deleted_vector_stays_out_if_its_survivor_may_have_been_replaced() {
        let rebuild_after = Duration::from_secs(2);
        // These seeds have enough servers for a directory to be apart from a home.
        for seed in (35..64).step_by(4) {
            let world =
                &mut start_amended(seed, |drawn| Scenario { growth: None, rebuild_after, ..drawn });
            miss_a_delete_and_an_insert(world, true);
            write_and_check(world).unwrap();
        }
    }

    /// The survivor and the lost majority each sent one message to the same partition, under the
    /// same number.
    #[test]
    fn a_deposed_leader_that_is_revived_does_not_take_its_successors_messages_for_its_own() {
        // A replica that was rebuilt in the deposed leader's place would miss nothing.
        let rebuild_after = Duration::from_secs(300);
        let amend = |drawn| Scenario { growth: None, rebuild_after, ..drawn };
        let world = &mut write_and_rest(start_amended(3, amend));
        let collection = world.workload.collection;
        operate(world, Operation::Check).unwrap();
        let (placed, layout) = (partitions(world, 0), world.layout.clone().unwrap());
        let status = |id| placed.iter().find(|p| p.id == id).unwrap();
        let route = |stored: &StoredVector| (layout.directory_owner(stored.id), stored.partition);
        let all = get_all(world);
        let pairs = all.iter().flat_map(|one| all.iter().map(move |other| (one, other)));
        let mut pairs =
            pairs.filter(|(one, other)| one.id != other.id && route(one) == route(other));
        let is_apart = |(directory, home)| {
            status(directory).replicas.iter().all(|server| !status(home).replicas.contains(server))
        };
        let (unsaved, saved) = pairs.find(|(one, _)| is_apart(route(one))).unwrap();
        let directory = status(route(saved).0);
        let deposed = machines_of(world, &[directory.leader.unwrap()])[0];
        let mut wiped = machines_of(world, &directory.replicas);
        wiped.retain(|&machine| machine != deposed);
        let delete = |id| {
            Request::Operate(collection, Operation::Write(vec![Write::Delete { id }]), PATIENCE)
        };

        let others = (0..world.scenario.servers).filter(|&other| other != deposed);
        world.network.cuts.extend(others.flat_map(|other| [(deposed, other), (other, deposed)]));
        world.tell(deposed, delete(unsaved.id));
        world.run_for(GRACE);
        world.crash(deposed);
        world.network.cuts.clear();
        world.ask(wiped[0], delete(saved.id)).unwrap();
        restart_reviving(world, &wiped, None);
        wait_until_whole(world).unwrap();
        assert!(get_all(world).iter().all(|stored| stored.id != saved.id));
        assert_eq!(write_and_check(world).unwrap(), Revived::ReadOnly);
    }

    fn start_growing(seed: u64, partitions_at_first: usize, min_writes: u64) -> World {
        start_growing_on(5, seed, partitions_at_first, min_writes)
    }

    fn start_growing_on(
        servers: usize,
        seed: u64,
        partitions_at_first: usize,
        min_writes: u64,
    ) -> World {
        let mut rng = SeededRng::new(seed);
        let drawn = Scenario::draw(seed, &mut rng);
        let magnification = if partitions_at_first > 1 { 12 } else { 4 };
        let scenario = Scenario {
            servers,
            partitions: partitions_at_first,
            schema: Schema { metric: Metric::L2, ..drawn.schema },
            imported: 150,
            request_gap: Duration::from_millis(10),
            rebuild_after: Duration::from_secs(300),
            growth: Some(Growth { min_writes, reassignments_per_s: 100, magnification }),
            read_replicas: false,
            zones: None,
            upgrades: false,
            life_cycle_gap: None,
            ..drawn
        };
        start_with(scenario, rng)
    }

    /// Runs until the first generation has reached `phase`.
    fn reach(world: &mut World, phase: Phase) {
        let version = LayoutVersion { generation: 1, phase };
        let has_reached =
            |world: &mut World| (world.layout.as_ref()?.version >= version).then_some(());
        world.wait_for("a generation", PATIENCE, has_reached).unwrap();
    }

    /// A survivor misses some deletes, and the other two disks are lost during a hand-over. The deletes
    /// are then repeated, and saved by the directories that still have a majority.
    #[test]
    fn a_deleted_id_stays_out_if_a_revival_comes_after_it_was_handed_to_a_new_partition() {
        (0..8).into_par_iter().for_each(|seed| {
            let world = &mut start_growing(seed, 3, 160);
            let first = partitions(world, 0).remove(0);
            let mut wiped = machines_of(world, &first.replicas);
            let gateway = (0..world.scenario.servers).find(|at| !wiped.contains(at)).unwrap();
            let all = get_all(world);
            let held = all.iter().filter(|stored| stored.partition == first.id);
            let ids = Vec::from_iter(held.map(|stored| stored.id));
            let delete = |world: &mut World| {
                let deletes =
                    Operation::Write(ids.iter().map(|&id| Write::Delete { id }).collect());
                world.ask(gateway, Request::Operate(first.collection, deletes, GRACE)).unwrap()
            };
            world.crash(wiped.remove(0));
            world.run_for(GRACE);
            delete(world);
            let copy = |(id, stored): (u64, StoredVector)| Write::upsert(id.into(), stored.vector);
            let copies = Operation::Write((1000..).zip(all).map(copy).collect());
            world.ask(gateway, Request::Operate(first.collection, copies, GRACE)).unwrap();
            reach(world, Phase::Switched);
            world.run_for(Duration::from_millis(30 * seed));
            wiped.iter().for_each(|&machine| world.crash(machine));
            let Reply::Operated(WritePathReply::Written(written)) = delete(world) else { panic!() };
            restart_reviving(world, &wiped, None);
            let found = get_all(world);
            for (id, _) in ids.iter().zip(written).filter(|(_, w)| w.outcome == WriteOutcome::Saved)
            {
                assert!(found.iter().all(|stored| stored.id != *id), "seed {seed}: {id} is back");
            }
        });
    }

    /// One replica stops when the first generation reaches `phase`, and its partition's other two
    /// disks are lost once that generation is stable.
    fn revive_from_an_old_generation(
        seed: u64,
        partitions_at_first: usize,
        phase: Phase,
    ) -> Revived {
        let world = &mut start_growing(seed, partitions_at_first, 10);
        let first = partitions(world, 0).remove(0);
        let mut wiped = machines_of(world, &first.replicas);
        let survivor = wiped.remove(0);
        world.start_clients();
        reach(world, Phase::Preparing);
        world.workload.is_running = false;
        reach(world, phase);
        world.crash(survivor);
        reach(world, Phase::Stable);
        let missable = Some((Time::ZERO, world.now()));
        restart_reviving(world, &wiped, None);
        let found = read_back(world, missable).unwrap();
        search_for_all(world, &found).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        restart_reviving(world, &[], None);
        search_for_all(world, &found).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        let is_placed = world.machines.iter().all(|machine| {
            let view = &machine.process.as_ref().unwrap().view;
            let mut local = view.collections[&world.workload.collection].local.values();
            local.all(|index| index.read().misplaced.is_empty())
        });
        let revived = write_and_check(world).unwrap();
        assert_eq!(is_placed, revived == Revived::Writable, "seed {seed}");
        revived
    }

    #[test]
    fn a_read_only_collection_finds_the_vectors_that_its_survivor_never_reassigned() {
        for (partitions, phase) in
            [(0, Phase::Preparing), (3, Phase::Preparing), (3, Phase::Reassigning)]
        {
            let revive = |seed| revive_from_an_old_generation(seed, partitions, phase);
            let ends: Vec<_> = (0..4).into_par_iter().map(revive).collect();
            assert!(ends.contains(&Revived::ReadOnly), "{ends:?}");
        }
    }

    /// Reassignments within one partition involve no other, so it takes writes again.
    #[test]
    fn a_partition_that_resumes_makes_the_reassignments_that_its_survivor_missed() {
        let revive = |seed| revive_from_an_old_generation(seed, 0, Phase::Reassigning);
        let ends: Vec<_> = (0..8).into_par_iter().map(revive).collect();
        assert!(ends.contains(&Revived::Writable));
    }

    /// One replica stops in some phase, and its partition's other two disks are lost some phases later.
    fn revive_amid_growth(seed: u64) -> Result<Revived, Breach> {
        let mut rng = SeededRng::new(seed);
        let drawn = Scenario::draw(seed, &mut rng);
        let scenario = Scenario {
            servers: rng.pick(&[3, 4, 5, 5, 7]),
            partitions: rng.pick(&[0, 0, 1, 2, 3, 6]),
            imported: 150,
            request_gap: Duration::from_millis(10),
            rebuild_after: Duration::from_secs(300),
            growth: Some(Growth {
                min_writes: 10,
                reassignments_per_s: rng.pick(&[100, 2000]),
                magnification: rng.pick(&[4, 8, 12]),
            }),
            upgrades: false,
            life_cycle_gap: None,
            ..drawn
        };
        let world = &mut start_with(scenario, rng);
        let all = partitions(world, 0);
        let first = &all[world.rng.below(all.len())];
        let mut wiped = machines_of(world, &first.replicas);
        world.rng.shuffle(&mut wiped);
        let survivor = wiped.remove(0);
        world.start_clients();
        let phases = [
            Phase::Preparing,
            Phase::Announced,
            Phase::Switched,
            Phase::Reassigning,
            Phase::Reassigning,
            Phase::Stable,
        ];
        let mut version = LayoutVersion {
            generation: world.rng.pick(&[1, 1, 2]),
            phase: world.rng.pick(&phases),
        };
        // Some collections never need the generation.
        let reach = |world: &mut World, version| {
            _ = world.wait_for("a generation", PATIENCE / 3, |w| {
                (w.layout.as_ref()?.version >= version).then_some(())
            });
        };
        if world.rng.chance(0.5) {
            reach(world, LayoutVersion { phase: Phase::Preparing, ..version });
            world.workload.is_running = false;
        }
        reach(world, version);
        world.crash(survivor);
        for _ in 0..world.rng.pick(&[0, 1, 1, 2, 3, 4, 5, 9]) {
            version = version.next();
        }
        reach(world, version);
        let span = world.rng.up_to(Duration::from_millis(600));
        world.run_for(span);
        let missable = Some((Time::ZERO, world.now()));
        restart_reviving(world, &wiped, None);
        wait_until_whole(world)?;
        world.workload.is_running = false;
        world.run_for(Duration::from_millis(3500));
        let found = read_back(world, missable)?;
        search_for_all(world, &found)?;
        write_and_check(world)
    }

    #[test]
    fn a_collection_can_be_revived_at_any_point_in_a_change_of_cells() {
        (1000..1012).into_par_iter().chain([2778]).for_each(|seed| {
            revive_amid_growth(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        });
    }

    fn generation_in_metadata(world: &World, machine: usize) -> Option<u32> {
        let collection = &world.api_view(machine)?.metadata.collections[&world.workload.collection];
        Some(collection.layout.as_ref()?.version.generation)
    }

    /// Looks every millisecond, for so many seconds.
    fn comes_about(world: &mut World, seconds: u32, is_so: impl Fn(&World) -> bool) -> bool {
        (0..1000 * seconds).any(|_| {
            world.run_for(Duration::from_millis(1));
            is_so(world)
        })
    }

    /// The last of three servers just misses the beginning of a generation, and returns over a bad
    /// network. The other disks are lost once one of its logs has the generation, and its metadata has
    /// not. Returns `None` unless the metadata then lacks it for good.
    fn lose_a_generation(seed: u64, partitions: usize) -> Option<World> {
        let [mut rehearsal, mut world] =
            [(); 2].map(|()| start_growing_on(3, seed, partitions, 10));
        let has_begun = |w: &World| (0..3).any(|at| generation_in_metadata(w, at) == Some(1));
        rehearsal.start_clients();
        comes_about(&mut rehearsal, 10, has_begun).then_some(())?;
        world.start_clients();
        world.run_for(rehearsal.now().checked_sub(world.now() + Duration::from_millis(40))?);
        world.network.cuts.extend([(0, 2), (1, 2)]);
        world.run_for(Duration::from_millis(300));
        world.crash(2);
        world.network.cuts.clear();
        world.workload.is_running = false;
        world.run_for(Duration::from_secs(2 + seed % 4));

        world.network.noise = 0.3;
        world.start(2).unwrap();
        let is_ahead = |world: &World| {
            let view = &world.machines[2].process.as_ref().unwrap().view;
            let collection = view.collections.get(&world.workload.collection);
            let mut logs = collection.into_iter().flat_map(|open| open.local.values());
            generation_in_metadata(world, 2) == Some(0) && logs.any(|log| log.read().generation > 0)
        };
        comes_about(&mut world, 2, is_ahead).then_some(())?;
        world.network.noise = 0.0;
        restart_reviving(&mut world, &[0, 1], None);
        (generation_in_metadata(&world, 2) == Some(0)).then_some(world)
    }

    #[test]
    fn a_collection_can_be_read_in_full_if_a_log_has_a_generation_that_the_metadata_has_lost() {
        let read = |seed| {
            let world = &mut lose_a_generation(seed, [3, 0][seed as usize % 2])?;
            let missable = Some((Time::ZERO, world.now()));
            let found = wait_until_whole(world).and_then(|_| read_back(world, missable));
            let found = found.unwrap_or_else(|why| panic!("seed {seed}: {why}"));
            let metric = world.scenario.schema.metric;
            for (id, query) in &found {
                let Answer { hits, partial, .. } = search(world, query.clone(), 3);
                let is_stored = |hit: &EngineHit| {
                    found
                        .get(&hit.id.to_integer())
                        .is_some_and(|vector| is_at(metric, query, vector, hit))
                };
                assert!(hits.iter().all(is_stored), "seed {seed}");
                assert!(partial || hits.iter().any(|hit| hit.id == *id), "seed {seed}");
            }
            assert_eq!(write_and_check(world).unwrap(), Revived::ReadOnly, "seed {seed}");
            Some(())
        };
        let reached = (0..96).into_par_iter().filter_map(read).count();
        assert!(reached > 0, "the trial did too little");
    }

    #[test]
    fn a_list_outlives_a_change_in_the_number_of_directories() {
        let growth = Growth { min_writes: 10, reassignments_per_s: 2000, magnification: 12 };
        let world = &mut start(1, |_| Some(growth));
        let directories = |world: &World| world.layout.as_ref().unwrap().directory_owners().len();
        let (at_first, mut lists) = (directories(world), Vec::new());
        world.start_clients();
        while directories(world) == at_first {
            assert!(world.now() < 2 * PATIENCE, "the collection gained no partition");
            lists.push(operate(world, Operation::List(0.into())).unwrap());
        }
        assert!(lists.iter().all(|list| matches!(list, Reply::Operated(_))), "{:?}", lists.last());
    }

    #[test]
    fn a_collection_revived_from_a_replica_that_missed_writes_can_be_read_in_full() {
        run_until_read_only(12, |seed| revive(seed, true) == Revived::ReadOnly);
    }

    #[test]
    fn a_collection_revived_from_a_replica_that_missed_nothing_takes_writes() {
        let ends: Vec<_> = (0..8).into_par_iter().map(|seed| revive(seed, false)).collect();
        assert_eq!(ends, [Revived::Writable; 8]);
    }
}
