//! What a seed decides before its run begins. Each run has only some kinds of fault, and many
//! faults of each kind (swarm testing). That reaches deeper states than a little of everything
//! would.

use std::time::Duration;

use trellis_node::Growth;
use trellis_types::{Datatype, Metric, Schema};

use crate::nemesis::Fault;
use crate::rng::SeededRng;
use crate::world::Stall;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub servers: usize,
    pub schema: Schema,
    /// Half of all searches fix their beam at this width. The rest use the stopping rule.
    pub beam: u32,
    pub target_recall: f32,
    /// How many partitions to import. With zero, the collection is created empty instead.
    pub partitions: usize,
    pub max_degree: usize,
    /// Ids below this are imported. Clients use twice as many.
    pub imported: u64,
    /// The mean time between clients' requests.
    pub request_gap: Duration,
    pub network_delay: Duration,
    pub disk_delay: Duration,
    pub rebuild_after: Duration,
    /// Whether the log is kept so short that checkpoints and snapshots happen all the time.
    pub short_log: bool,
    pub fault_kinds: Vec<Fault>,
    /// Whether a machine that stalls as a whole is paused together with its clock.
    pub stalls_stop_clocks: bool,
    /// Whether faults come one at a time, in which case availability is checked too.
    pub gentle: bool,
    /// If set, generations follow one another all through the run.
    pub growth: Option<Growth>,
    /// Whether read replicas are added and retired all through the run, as if the hot region kept
    /// moving.
    pub read_replicas: bool,
    /// Whether, beside those, the cluster gives every server a standing read replica of all that it does not vote in.
    pub has_standing_replicas: bool,
    /// Machines are dealt into this many zones in turn. With `None` they have no zone.
    pub zones: Option<usize>,
    /// Whether the cluster setting `require_witness` is turned on before the faults begin.
    pub require_witness: bool,
    /// Whether servers are upgraded and rolled back amid the faults, until in the end the format
    /// version rises.
    pub upgrades: bool,
    /// Whether the first episode rolls a volume back while every witness is down.
    pub unwitnessed_rollback: bool,
    /// Whether the cluster grows from one server under load, and a volume then goes back to that time.
    pub grows_from_one: bool,
    /// Whether volumes also go back to snapshots from amid faults.
    pub awkward_snapshots: bool,
    /// Whether servers start without their data, and later with it again.
    pub displaces_data: bool,
    /// If set, walks are suspended after this many edges, so that replicas change in the middle of
    /// most walks.
    pub slice_edges: Option<usize>,
    /// If set, collections are created and dropped under the second name, about this often.
    pub life_cycle_gap: Option<Duration>,
    /// Whether an alias is switched and looked up all through the run.
    pub has_alias: bool,
    /// Whether two disks are lost once all else has been checked.
    pub revival: bool,
}

impl Scenario {
    pub fn draw(seed: u64, rng: &mut SeededRng) -> Self {
        let gentle = rng.chance(0.2);
        let possible = if gentle { Fault::GENTLE } else { Fault::ALL };
        let mut fault_kinds: Vec<_> =
            possible.iter().copied().filter(|_| rng.chance(0.4)).collect();
        fault_kinds.push(rng.pick(possible));
        let slowest_us = if gentle { 1000 } else { 8000 };
        let mut scenario = Self {
            servers: rng.pick(&[3, 3, 4, 4, 5, 6]),
            schema: Schema {
                dim: rng.pick(&[4, 8, 13]),
                metric: rng.pick(&[Metric::L2, Metric::L2, Metric::Cosine]),
                datatype: rng.pick(&[Datatype::F32, Datatype::F16]),
            },
            beam: rng.pick(&[12, 24]),
            target_recall: rng.pick(&[0.99, 0.95]),
            partitions: rng.pick(&[0, 1, 2, 3, 3, 4, 4, 6]),
            max_degree: rng.pick(&[6, 12]),
            imported: rng.pick(&[40, 150]),
            request_gap: Duration::from_millis(rng.pick(&[10, 20, 60])),
            network_delay: Duration::from_micros(rng.pick(&[200, 1000, slowest_us])),
            disk_delay: Duration::from_micros(rng.pick(&[300, 1000, 2 * slowest_us])),
            rebuild_after: Duration::from_secs(rng.pick(&[2, 300])),
            short_log: rng.chance(0.7),
            fault_kinds,
            stalls_stop_clocks: seed % 13 < 6,
            gentle,
            slice_edges: seed.is_multiple_of(2).then_some(8 << (seed / 2 % 4)),
            read_replicas: seed % 3 == 2,
            has_standing_replicas: seed % 29 >= 10,
            has_alias: false,
            revival: seed % 11 < 3,
            upgrades: seed % 8 == 5,
            zones: [Some(3), None, Some(3), None, Some(4), None, None][seed as usize % 7],
            require_witness: seed % 5 == 4,
            unwitnessed_rollback: matches!(seed % 10, 3 | 9) && !gentle,
            grows_from_one: seed % 17 >= 14,
            awkward_snapshots: seed % 19 >= 13 && !gentle,
            displaces_data: seed % 23 >= 16,
            life_cycle_gap: (seed % 2 == 1)
                .then(|| Duration::from_millis(rng.pick(&[150, 600, 1500]))),
            growth: rng.chance(0.5).then(|| Growth {
                min_writes: rng.pick(&[10, 40]),
                reassignments_per_s: rng.pick(&[100, 2000]),
                magnification: rng.pick(&[4, 8, 12]),
            }),
        };
        if scenario.stalls_stop_clocks && scenario.growth.is_some() {
            scenario.fault_kinds.push(Fault::Stall(Stall::Everything));
        }
        // Before an upgrade is finalized, a server cannot tell the others that it is short of CPU.
        if seed % 37 >= 25 && !(gentle && scenario.upgrades) {
            scenario.fault_kinds.push(Fault::ShortOfCpu);
        }
        if scenario.displaces_data {
            // A server on another volume counts as not having returned, and some restarts wait for that.
            let is_needed = scenario.servers == 3 || scenario.require_witness;
            scenario.fault_kinds.push(if is_needed { Fault::MovedAside } else { Fault::Unmounted });
        }
        // Only a few seeds rank by dot product, because under it no search is required to find its
        // own vector, so less is checked.
        if seed % 53 >= 48 {
            scenario.schema.metric = Metric::Dot;
        }
        scenario
    }
}
