//! The last act of some runs: two disks are lost under load, and an operator revives the cluster.
//!
//! Saved writes may be lost here, so the usual checks have ended. What must hold instead is that
//! the cluster becomes whole, that every id can be listed and read, and that only writes which a
//! survivor can have missed are missing.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_cluster::{MetadataCommand, Settings};
use trellis_node::{
    Error, Operation, Refusal, Reply, Request, Write, WriteOutcome, WritePathReply,
};
use trellis_store::MemoryDisk;

use crate::checks::{Breach, Rule};
use crate::history::{History, RecordedWrite, Time};
use crate::nemesis::GRACE;
use crate::run::wait_until_whole;
use crate::world::World;

const PATIENCE: Duration = Duration::from_secs(30);

/// How a revival ended for the clients' collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Revived {
    Writable,
    ReadOnly,
}

/// A `rotten` disk may have damage that has yet to be noticed, so it is one of the two.
pub(crate) fn lose_two_disks(world: &mut World, rotten: Option<usize>) -> Result<Revived, Breach> {
    let has_laggards = world.rng.chance(0.5);
    lose_disks_and_revive(world, rotten, has_laggards)
}

/// With `has_laggards`, some of the survivors are down for a while before the disks are lost.
fn lose_disks_and_revive(
    world: &mut World,
    rotten: Option<usize>,
    has_laggards: bool,
) -> Result<Revived, Breach> {
    let mut machines = Vec::from_iter(0..world.scenario.servers);
    world.rng.shuffle(&mut machines);
    machines.sort_by_key(|&machine| Some(machine) != rotten);
    let (lost, survivors) = machines.split_at(2);
    world.start_clients();
    if world.rng.chance(0.3) {
        let drained = world.rng.pick(&machines);
        let id = world.api_view(drained).expect("the cluster is whole").server;
        world.tell(survivors[0], Request::Change(MetadataCommand::Drain(id)));
    }
    pause(world);

    let behind_from = has_laggards.then(|| world.now());
    if has_laggards {
        let laggards = world.rng.pick(&[1, 1, survivors.len()]);
        survivors[..laggards].iter().for_each(|&machine| world.crash(machine));
        world.run_for(GRACE);
    }
    for &machine in lost {
        pause(world);
        tracing::info!(time = ?world.now(), machine, "the disk is lost");
        world.crash(machine);
        world.machines[machine].disk = MemoryDisk::new();
    }
    let missable = behind_from.map(|from| (from, world.now()));

    world.is_reviving = true;
    for &machine in &machines {
        pause(world);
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

    read_back(world, missable)?;
    let (name, schema) = ("restored".into(), world.scenario.schema);
    match world.ask(0, Request::Create(Settings { name, schema, target_recall: 0.95 }))? {
        Reply::Changed { .. } => write_and_check(world),
        other => Rule::Recovers.broken(format!("after a revival, a create ended in {other:?}")),
    }
}

fn pause(world: &mut World) {
    let longest = Duration::from_millis(world.rng.pick(&[0, 300, 3000]));
    let span = world.rng.up_to(longest + Duration::from_micros(1));
    world.run_for(span);
}

fn operate(world: &mut World, operation: Operation) -> Result<Reply, Breach> {
    let server = world.rng.below(world.scenario.servers);
    world.ask(server, Request::Operate(world.workload.collection, operation, PATIENCE))
}

/// Reads the collection as an export does. A survivor was down during `missable`, if that is set.
fn read_back(world: &mut World, missable: Option<(Time, Time)>) -> Result<(), Breach> {
    let (mut listed, mut next) = (BTreeSet::new(), Some(0));
    let give_up_at = world.now() + 2 * PATIENCE;
    while let Some(from) = next {
        match operate(world, Operation::List(from))? {
            Reply::Operated(WritePathReply::Listed(page)) => {
                listed.extend(page.ids);
                next = page.next;
            }
            // A list fails if a new generation divides the ids again meanwhile.
            Reply::Failed(Error::Unavailable(_)) if world.now() < give_up_at => {}
            other => return Rule::Recovers.broken(format!("a list ended in {other:?}")),
        }
    }
    let found = match operate(world, Operation::Get((0..world.workload.ids).collect()))? {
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
    Ok(())
}

/// Either the collection takes writes and its directory is sound, or both say that it is read-only.
fn write_and_check(world: &mut World) -> Result<Revived, Breach> {
    let checked = operate(world, Operation::Check)?;
    let deletes = (0..world.workload.ids).map(|id| Write::Delete { id }).collect();
    let Reply::Operated(WritePathReply::Written(written)) =
        operate(world, Operation::Write(deletes))?
    else {
        return Rule::Recovers.broken("after a revival, a write failed".into());
    };
    let all_end_in = |outcome| written.iter().all(|write| write.outcome == outcome);
    match checked {
        Reply::Operated(WritePathReply::Report(report))
            if report.unlisted + report.diverged_replicas == 0
                && all_end_in(WriteOutcome::Saved) =>
        {
            Ok(Revived::Writable)
        }
        Reply::Failed(Error::Invalid(_)) if all_end_in(WriteOutcome::Refused(Refusal::Sealed)) => {
            Ok(Revived::ReadOnly)
        }
        other => {
            Rule::Recovers.broken(format!("check ended in {other:?}, and writes in {written:?}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::rng::SeededRng;
    use crate::scenario::Scenario;

    fn revive(seed: u64, has_laggards: bool) -> Revived {
        let mut rng = SeededRng::new(seed);
        let mut world = World::of(
            Scenario {
                servers: [4, 5, 5, 9][seed as usize % 4],
                partitions: 6,
                request_gap: Duration::from_millis(20),
                upgrades: false,
                life_cycle_gap: None,
                ..Scenario::draw(seed, &mut rng)
            },
            rng,
        );
        let mut play = || {
            (0..world.scenario.servers).try_for_each(|server| world.start(server))?;
            wait_until_whole(&mut world)?;
            world.create_lasting_collection()?;
            wait_until_whole(&mut world)?;
            lose_disks_and_revive(&mut world, None, has_laggards)
        };
        play().unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
    }

    #[test]
    fn a_collection_revived_from_a_replica_that_missed_writes_can_be_read_in_full() {
        let ends: Vec<_> = (0..12).into_par_iter().map(|seed| revive(seed, true)).collect();
        assert!(ends.contains(&Revived::ReadOnly));
    }

    #[test]
    fn a_collection_revived_from_a_replica_that_missed_nothing_takes_writes() {
        let ends: Vec<_> = (0..8).into_par_iter().map(|seed| revive(seed, false)).collect();
        assert_eq!(ends, [Revived::Writable; 8]);
    }
}
