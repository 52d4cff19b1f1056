//! Checks the table of faults in docs/guarantees.md as it is printed there. After a random history of harmless faults, each
//! cell that says "serves" must do so within 10 s, with no excuse. A volume then goes back into the middle of it all.
//!
//! `TRELLIS_SEEDS=0..100` runs more seeds for each cell.

use std::time::Duration;

use rayon::prelude::*;
use trellis_store::MemoryDisk;

use crate::checks::{self, Breach};
use crate::nemesis::{Fault, Nemesis, relieve};
use crate::rng::SeededRng;
use crate::run::{await_last_replies, wait_until_whole};
use crate::scenario::Scenario;
use crate::world::{Stall, World};

const GUARANTEES: &str = include_str!("../../../docs/guarantees.md");
/// The table's 11 s, on the slowest clock.
const LONG: Duration = Duration::from_millis(11_500);
const PAUSE: Fault = Fault::Stall(Stall::Everything);
const HANG: Fault = Fault::Stall(Stall::Disk);
const RESTARTS: &[Fault] = &[Fault::Crash, Fault::ShutDown, Fault::PowerCut, PAUSE];

struct Trial {
    world: World,
    nemesis: Nemesis,
    /// The machines in a random order. A row's faults strike the first ones.
    order: Vec<usize>,
    /// Those that are dead or have hung disks.
    troubled: Vec<usize>,
    snapshots: Vec<(usize, MemoryDisk)>,
}

impl Trial {
    fn strike(&mut self, row: &str) -> Result<(), Breach> {
        let (a, b) = (self.order[0], self.order[1]);
        let zone = Vec::from_iter((a % 3..self.order.len()).step_by(3));
        match row {
            "One server dies, and over 11 s later any others restart" => {
                let ailment = self.world.rng.pick(&[None, Some(Fault::SlowDisk)]);
                ailment.iter().for_each(|&it| self.nemesis.inflict(&mut self.world, it, b));
                self.kill(&[a]);
                self.run_for(LONG + Duration::from_secs(ailment.is_some().into()));
                ailment.map_or(Ok(()), |it| relieve(&mut self.world, it, b))?;
                let count = self.world.rng.between(1..=self.order.len() - 1);
                self.restart(count)
            }
            "One server dies, and sooner than that two others restart" => {
                self.kill(&[a]);
                self.wait_up_to(LONG);
                self.restart(2)
            }
            "A disk hangs, and then another server restarts or is cut off for a while" => {
                self.hang(a);
                self.run_for(Duration::from_secs(1));
                let fault = self.world.rng.pick(&[Fault::Crash, Fault::Isolation]);
                self.nemesis.inflict(&mut self.world, fault, b);
                self.wait_up_to(2 * LONG);
                relieve(&mut self.world, fault, b)
            }
            "A disk hangs while another server is down, and that one returns" => {
                self.kill(&[b]);
                self.wait_up_to(2 * LONG);
                self.hang(a);
                self.revive(b)
            }
            "Two die together, and one returns" => {
                self.kill(&[a, b]);
                self.wait_up_to(2 * LONG);
                self.revive(b)
            }
            "Two are cut off together for over 10 s, one of them dies, and the network heals" => {
                let links = self.order[2..].iter().flat_map(|&c| [(a, c), (c, a), (b, c), (c, b)]);
                self.world.network.cuts.extend(links);
                // Of four, neither side has a majority, so a restart would be a further fault.
                match self.order.len() {
                    4 => self.run_for(LONG),
                    _ => self.stay_away()?,
                }
                self.kill(&[a]);
                self.world.network.cuts.clear();
                Ok(())
            }
            "One has long been away, a second fails for good, and the first returns" => {
                self.kill(&[a]);
                self.stay_away()?;
                self.kill(&[b]);
                match self.world.rng.chance(0.5) {
                    true => self.stay_away()?,
                    false => self.wait_up_to(LONG),
                }
                self.revive(a)
            }
            "Two die over 10 s apart" => {
                self.kill(&[a]);
                self.stay_away()?;
                self.kill(&[b]);
                Ok(())
            }
            "Two die together, for good" => self.kill_for_good(&[a, b]),
            "A zone dies" => self.kill_for_good(&zone),
            "Power cuts, from which one server returns empty" => {
                self.cut_power(&[a])?;
                self.world.machines[a].disk = MemoryDisk::new();
                // Only one disk may be bad at a time.
                self.snapshots.clear();
                self.revive(a)
            }
            "Power cuts, from which one server does not return" => self.cut_power(&[a]),
            "Power cuts, from which two servers do not return" => self.cut_power(&[a, b]),
            "Power cuts, from which a zone does not return" => self.cut_power(&zone),
            _ => panic!("the table has a row that is not staged: {row}"),
        }
    }

    fn run_for(&mut self, span: Duration) {
        self.world.run_for(span);
        let machine = self.world.rng.pick(&self.order);
        self.snapshots.push((machine, self.world.machines[machine].disk.image()));
    }

    fn wait_up_to(&mut self, longest: Duration) {
        let span = self.world.rng.up_to(longest);
        self.run_for(span);
    }

    fn kill(&mut self, machines: &[usize]) {
        for &machine in machines {
            self.world.cut_power(machine);
            self.troubled.push(machine);
        }
    }

    /// From six servers on, the rest also bear a restart or a pause soon afterwards.
    fn kill_for_good(&mut self, machines: &[usize]) -> Result<(), Breach> {
        self.kill(machines);
        if self.order.len() >= 6 && self.world.rng.chance(0.5) {
            self.run_for(Duration::from_secs(3));
            self.restart(2)?;
        }
        Ok(())
    }

    fn revive(&mut self, machine: usize) -> Result<(), Breach> {
        self.troubled.retain(|&other| other != machine);
        self.world.start(machine)
    }

    fn hang(&mut self, machine: usize) {
        self.nemesis.inflict(&mut self.world, HANG, machine);
        self.troubled.push(machine);
    }

    /// Lets a long time pass, after which some server may restart.
    fn stay_away(&mut self) -> Result<(), Breach> {
        self.run_for(LONG);
        if self.world.rng.chance(0.7) {
            self.restart(1)?;
            self.run_for(Duration::from_secs(4));
        }
        Ok(())
    }

    /// Restarts or pauses up to this many servers together, of the last in the order.
    fn restart(&mut self, count: usize) -> Result<(), Breach> {
        let sound = self.order.iter().rev().filter(|machine| !self.troubled.contains(machine));
        let faults =
            Vec::from_iter(sound.take(count).map(|&at| (self.world.rng.pick(RESTARTS), at)));
        faults.iter().for_each(|&(fault, at)| self.nemesis.inflict(&mut self.world, fault, at));
        self.run_for(Duration::from_secs(2));
        faults.into_iter().try_for_each(|(fault, at)| relieve(&mut self.world, fault, at))
    }

    /// The power fails at once, or takes seconds to reach every server.
    fn cut_power(&mut self, lost: &[usize]) -> Result<(), Breach> {
        let (mut order, gap_ms) = (self.order.clone(), self.world.rng.pick(&[0, 300, 500, 800]));
        self.world.rng.shuffle(&mut order);
        if self.world.rng.chance(0.5) {
            order.sort_by_key(|machine| lost.contains(machine));
        }
        for &machine in &order {
            self.kill(&[machine]);
            self.run_for(Duration::from_millis(gap_ms));
        }
        order.into_iter().filter(|at| !lost.contains(at)).try_for_each(|at| self.revive(at))
    }

    /// A volume goes back while the troubled servers are still away, and they then return.
    fn roll_back_and_recover(&mut self) -> Result<(), Breach> {
        let world = &mut self.world;
        if !self.snapshots.is_empty() {
            let (machine, image) = world.rng.pick(&self.snapshots);
            world.cut_power(machine);
            world.machines[machine].disk = image;
            world.start(machine)?;
            world.run_for(Duration::from_secs(3));
        }
        for &machine in &self.troubled {
            relieve(world, HANG, machine)?;
            world.start(machine)?;
        }
        wait_until_whole(world)
    }
}

fn run(row: &str, servers: usize, seed: u64) -> Result<(), Breach> {
    let mut rng = SeededRng::new(seed);
    let scenario = Scenario {
        servers,
        zones: Some(3),
        partitions: 4,
        request_gap: Duration::from_millis(100),
        network_delay: Duration::from_millis(1),
        disk_delay: Duration::from_millis(1),
        rebuild_after: Duration::from_secs(300),
        fault_kinds: [RESTARTS, &[Fault::Blackout, Fault::Split, Fault::FullDisk]].concat(),
        growth: None,
        life_cycle_gap: None,
        gentle: false,
        upgrades: false,
        read_replicas: false,
        ..Scenario::draw(seed, &mut rng)
    };
    let (mut world, mut nemesis) = (World::of(scenario, rng), Nemesis::default());
    (0..servers).try_for_each(|server| world.start(server))?;
    wait_until_whole(&mut world)?;
    world.create_lasting_collection()?;
    wait_until_whole(&mut world)?;
    world.start_clients();
    nemesis.episode(&mut world)?;
    wait_until_whole(&mut world)?;

    // Clients then record which partitions each request involves.
    world.scenario.gentle = true;
    let mut order = Vec::from_iter(0..servers);
    world.rng.shuffle(&mut order);
    let mut trial = Trial { world, nemesis, order, troubled: Vec::new(), snapshots: Vec::new() };
    trial.strike(row)?;
    crate::nemesis::expect_service(&mut trial.world, &trial.troubled)?;
    trial.roll_back_and_recover()?;
    await_last_replies(&mut trial.world);
    let World { history, workload, scenario, .. } = &trial.world;
    checks::safety(history, workload.collection, scenario.schema.metric)?;
    checks::timeliness(history, workload.collection)
}

/// Each row's fault, with the numbers of servers for which it serves.
fn promises() -> Vec<(&'static str, Vec<usize>)> {
    let table =
        GUARANTEES.lines().skip_while(|line| !line.starts_with("| Fault | 3 | 4 | 5 | 6 or"));
    let promise = |line: &'static str| {
        let cells = Vec::from_iter(line.split('|').map(str::trim));
        let mut sizes = Vec::from_iter((3..=5).filter(|&size| cells[size - 1] == "serves"));
        let least = match cells[5].strip_prefix("serves **from ") {
            Some(least) => least.trim_end_matches('*').parse().unwrap(),
            None if cells[5] == "serves" => 6,
            None => panic!("no cluster serves: {line}"),
        };
        sizes.extend([least, 9.max(least + 1)]);
        (cells[1], sizes)
    };
    table.skip(2).take_while(|line| line.starts_with('|')).map(promise).collect()
}

#[test]
fn every_cell_of_the_guarantees_table_that_says_serves_does() {
    let seeds = std::env::var("TRELLIS_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..100");
    let promises = promises();
    assert!(promises.len() > 10, "the table was not found");
    let cells = promises.iter().flat_map(|(row, sizes)| sizes.iter().map(move |&size| (row, size)));
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let cases = seeds.flat_map(|seed| (1000 * seed..).zip(cells.clone()));
    let breaches: Vec<_> = Vec::from_iter(cases)
        .into_par_iter()
        .filter_map(|(seed, (row, size))| {
            run(row, size, seed)
                .err()
                .map(|breach| format!("{row}, of {size}, run {seed}: {breach}"))
        })
        .collect();
    assert!(breaches.is_empty(), "{breaches:#?}");
}
