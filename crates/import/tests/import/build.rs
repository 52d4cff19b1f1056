//! Whole builds in one process, judged by the graph and the records that they leave.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use trellis_graph::{Radius, SlabId};
use trellis_import::{BuildOptions, BuiltCollection, Error, Plan, Reader, Shape, build_in_process};
use trellis_standin::{DIM, RowStream, Standin, exact_neighbours};
use trellis_store::{Located, VectorIndex, directory_share};
use trellis_types::{Address, Datatype, Metric, Schema, ServerId};
use trellis_vector::{BadVector, Scoring, Space};

fn l2(dim: usize) -> Schema {
    Schema { dim, metric: Metric::L2, datatype: Datatype::F32 }
}

fn standin(rows: u64) -> Vec<f32> {
    Standin::new(1).rows(RowStream::BASE, 0..rows)
}

fn uniform(count: usize) -> Vec<f32> {
    let mut rng = SmallRng::seed_from_u64(count as u64);
    (0..count).map(|_| rng.random_range(-1.0..1.0)).collect()
}

/// A finished build whose ids are its row numbers.
struct Subject {
    built: BuiltCollection,
    space: Space,
    indexes: Vec<VectorIndex>,
    addresses: Vec<Address>,
    stored: BTreeMap<Address, Vec<u8>>,
}

impl Subject {
    /// Builds, and checks all that must hold of any build.
    fn new(options: &BuildOptions, vectors: &[f32]) -> Self {
        let ids: Vec<u64> = (0..(vectors.len() / options.schema.dim) as u64).collect();
        let built = build_in_process(options, &ids, vectors).unwrap();
        let space = Space::new(options.schema);
        let indexes: Vec<VectorIndex> =
            built.partitions.iter().map(|part| part.index().unwrap()).collect();
        let mut listed = BTreeMap::new();
        for (position, partition) in built.partitions.iter().enumerate() {
            assert!(partition.assembled.directory.is_sorted());
            for &(id, address) in &partition.assembled.directory {
                assert_eq!(directory_share(id, indexes.len()), position);
                assert_eq!(listed.insert(id, address), None);
            }
        }
        assert!(listed.keys().eq(&ids));
        assert_eq!(
            indexes.iter().map(|index| index.graph.counts().linked).sum::<usize>(),
            ids.len()
        );
        let addresses = listed.into_values().collect();
        let mut subject = Self { built, space, indexes, addresses, stored: BTreeMap::new() };

        for (id, vector) in (0..).zip(vectors.chunks(options.schema.dim)) {
            let address = subject.addresses[id as usize];
            assert_eq!(address.cell, subject.built.plan.router.home(&subject.space.point(vector)));
            let Some(Located::Disk(handle)) = subject.index(address).locate(address) else {
                panic!("row {id} is not on disk");
            };
            let record = handle.read().unwrap();
            assert_eq!(
                (record.id.to_integer(), &record.vector),
                (id, &subject.space.store(vector).unwrap())
            );
            subject.stored.insert(address, record.vector);
        }
        for &address in &subject.addresses {
            let targets = subject.neighbours(address);
            assert!(targets.iter().all(|to| *to != address && subject.stored.contains_key(to)));
            assert_eq!(BTreeSet::from_iter(&targets).len(), targets.len());
        }
        assert!(subject.indexes.iter().all(|index| index.graph.orphans().is_empty()));
        subject
    }

    fn index(&self, address: Address) -> &VectorIndex {
        &self.indexes[self.built.plan.owners[address.cell.0 as usize] as usize]
    }

    fn neighbours(&self, address: Address) -> Vec<Address> {
        self.index(address).graph.neighbours(address).collect()
    }

    /// The distances that a plain best-first walk finds, from one vertex of the query's home cell.
    fn search(&self, query: &[f32], width: usize) -> Vec<f32> {
        let cell = self.built.plan.router.home(&self.space.point(query));
        let start = self.stored.range(..=Address { cell, slot: 0 }).last();
        let start = start.map_or(self.addresses[0], |(&address, _)| address);
        let score = |address| (self.space.distance(query, &self.stored[&address]), address, false);
        let mut beam = vec![score(start)];
        let mut seen = BTreeSet::from([start]);
        while let Some((_, address, expanded)) = beam.iter_mut().find(|entry| !entry.2) {
            *expanded = true;
            let neighbours = self.neighbours(*address);
            beam.extend(neighbours.into_iter().filter(|&next| seen.insert(next)).map(score));
            beam.sort_by(|a, b| a.0.total_cmp(&b.0));
            beam.truncate(width);
        }
        beam.into_iter().map(|entry| entry.0).collect()
    }

    fn recall(&self, queries: &[f32], width: usize) -> f64 {
        let queries = queries.chunks(self.space.schema().dim);
        let hits = |query: &[f32]| {
            let mut all: Vec<f32> =
                self.stored.values().map(|stored| self.space.distance(query, stored)).collect();
            let tenth = *all.select_nth_unstable_by(9, f32::total_cmp).1;
            self.search(query, width).iter().take(10).filter(|&&found| found <= tenth).count()
        };
        queries.clone().map(hits).sum::<usize>() as f64 / (10 * queries.len()) as f64
    }

    fn digests(&self) -> Vec<u64> {
        self.indexes.iter().map(|index| index.graph.digest()).collect()
    }
}

#[test]
fn the_partitions_form_one_graph_that_a_short_walk_can_search() {
    let subject = Subject::new(&BuildOptions::new(l2(DIM), 5), &standin(20_000));
    assert_eq!(subject.indexes.len(), 20);
    let crosses = |&from: &Address| {
        subject.neighbours(from).iter().any(|to| !subject.index(from).graph.holds(to.cell))
    };
    assert!(subject.addresses.iter().filter(|from| crosses(from)).count() > 10_000);
    let recall = subject.recall(&Standin::new(1).rows(RowStream::queries(0), 0..200), 32);
    assert!(recall >= 0.96, "recall {recall}");
}

#[test]
fn scarce_memory_changes_nothing_but_the_time() {
    let vectors = uniform(6000 * 8);
    let shape = Some(Shape { cells: 24, partitions: 3 });
    let ample = BuildOptions { shape, ..BuildOptions::new(l2(8), 2) };
    // The least memory in which every row still fits in the sample, so that the two plans agree.
    let scarce = BuildOptions { shape, memory_bytes: 6000 * 364, ..BuildOptions::new(l2(8), 2) };
    assert_eq!(Subject::new(&ample, &vectors).digests(), Subject::new(&scarce, &vectors).digests());
}

#[test]
fn a_cell_that_is_assembled_in_pieces_is_the_same_as_one_that_is_held_whole() {
    const LONG: usize = 4096;
    let vectors = uniform(300 * LONG);
    let shape = Some(Shape { cells: 1, partitions: 1 });
    let build = |memory_bytes| {
        let options = BuildOptions { shape, memory_bytes, ..BuildOptions::new(l2(LONG), 1) };
        Subject::new(&options, &vectors).digests()
    };
    // The least memory in which every row still fits in the sample, so that the two plans agree.
    assert_eq!(build(300 * (8 * LONG + 300)), build(1 << 30));
}

#[test]
fn a_builder_with_almost_no_memory_works_from_its_spools() {
    let options = BuildOptions { memory_bytes: 64 << 10, ..BuildOptions::new(l2(DIM), 2) };
    let subject = Subject::new(&options, &standin(4000));
    let recall = subject.recall(&Standin::new(1).rows(RowStream::queries(0), 0..100), 32);
    assert!(recall >= 0.96, "recall {recall}");
    for disk in options.servers.values() {
        assert!(disk.list().unwrap().iter().all(|name| name.starts_with("blob-")));
    }
}

#[test]
fn every_metric_datatype_and_awkward_dimension_gives_a_searchable_graph() {
    let cases = [
        (1, Metric::L2, Datatype::F32, 3000),
        (1, Metric::Cosine, Datatype::F32, 300),
        (2, Metric::L2, Datatype::F16, 3000),
        (7, Metric::Cosine, Datatype::F16, 3000),
        (13, Metric::Dot, Datatype::F32, 3000),
        (4096, Metric::L2, Datatype::F32, 150),
    ];
    for (dim, metric, datatype, rows) in cases {
        let schema = Schema { dim, metric, datatype };
        let subject = Subject::new(&BuildOptions::new(schema, 3), &uniform(rows * dim));
        let recall = subject.recall(&uniform(40 * dim), 64);
        assert!(recall >= 0.95, "recall {recall} for {schema:?}");
    }
}

#[test]
fn a_walk_can_leave_a_clump_that_holds_all_of_its_members_candidates() {
    const CLUMP_DIM: usize = 24;
    let centres = uniform(100 * CLUMP_DIM);
    let noise = uniform(15_000 * CLUMP_DIM);
    let vectors: Vec<f32> = centres.iter().cycle().zip(noise).map(|(x, dx)| x + 0.3 * dx).collect();
    for metric in [Metric::L2, Metric::Dot] {
        let shape = Some(Shape { cells: 9, partitions: 3 });
        let options =
            BuildOptions { shape, ..BuildOptions::new(Schema { metric, ..l2(CLUMP_DIM) }, 3) };
        // These queries lie between the clumps, so the one that a walk starts in is seldom the best.
        let recall = Subject::new(&options, &vectors).recall(&uniform(600 * CLUMP_DIM), 400);
        assert!(recall >= 0.9, "recall {recall} under {metric:?}");
    }
}

#[test]
fn a_handful_of_rows_is_enough() {
    for rows in [1, 2, 3, 17, 130] {
        let subject = Subject::new(&BuildOptions::new(l2(4), 10), &uniform(rows * 4));
        assert_eq!(subject.search(&[0.0; 4], 200).len(), rows);
    }
}

#[test]
fn thousands_of_duplicates_are_all_found_and_hide_nothing_else() {
    let mut vectors = standin(3000);
    let copy = vectors[..DIM].to_vec();
    vectors.extend(copy.repeat(5000));
    let subject = Subject::new(&BuildOptions::new(l2(DIM), 3), &vectors);
    assert_eq!(subject.search(&copy, 1000), [0.0; 1000]);
    let recall = subject.recall(&Standin::new(1).rows(RowStream::queries(0), 0..100), 32);
    assert!(recall >= 0.95, "recall {recall}");

    let all_equal = Subject::new(&BuildOptions::new(l2(3), 3), &[1.5; 3 * 2000]);
    assert_eq!(all_equal.search(&[1.5; 3], 100), [0.0; 100]);
}

#[test]
fn every_vertex_has_its_radius_and_copies_lead_to_each_other() {
    let mut vectors = standin(2000);
    vectors.extend(vectors[..DIM].repeat(12));
    let subject = Subject::new(&BuildOptions::new(l2(DIM), 1), &vectors);
    let copies =
        BTreeSet::from_iter([0].into_iter().chain(2000..2012).map(|row| subject.addresses[row]));
    for copy in &copies {
        let leading = copies.iter().filter(|&&other| subject.neighbours(other).contains(copy));
        assert_eq!(leading.count(), 4);
    }
    // A radius is that of the edges that the vertex chose, some of which give way to back-edges.
    let mut close = 0;
    for (&address, vector) in subject.addresses.iter().zip(vectors.chunks(DIM)) {
        let length = |to| subject.space.distance(vector, &subject.stored[&to]);
        let exact = Radius::of(subject.neighbours(address).into_iter().map(length)).get().unwrap();
        let (slab, index) = SlabId::of(address);
        let stored = subject.index(address).graph.slab(slab).unwrap().radius(index).get().unwrap();
        assert!((0.5..2.0).contains(&(stored / exact)), "{stored} for {exact}");
        close += usize::from((0.9..1.1).contains(&(stored / exact)));
    }
    assert!(close >= 1800, "{close} radii are within a tenth");
}

#[test]
fn a_failed_build_names_the_row_and_leaves_no_file() {
    let options = BuildOptions { memory_bytes: 64 << 10, ..BuildOptions::new(l2(4), 3) };
    let (mut ids, mut vectors): (Vec<u64>, _) = ((0..5000).collect(), uniform(5000 * 4));
    ids[4000] = 7;
    assert_eq!(build_in_process(&options, &ids, &vectors).err(), Some(Error::RepeatedId(7.into())));
    vectors[4999 * 4 + 2] = f32::NAN;
    let bad = Error::BadRow { id: 4999, reason: BadVector::NotFinite { index: 2 } };
    assert_eq!(build_in_process(&options, &ids, &vectors).err(), Some(bad));
    assert_eq!(build_in_process(&options, &[], &[]).err(), Some(Error::NoRows));
    assert!(options.servers.values().all(|disk| disk.list().unwrap().is_empty()));
}

fn plan(servers: &[(ServerId, Option<&str>)]) -> Plan {
    let ids: Vec<u64> = (0..20_000).collect();
    let shape = Shape { cells: 400, ..Shape::new(1_000_000, servers.len()) };
    Plan::new(l2(DIM), shape, &ids, &standin(20_000), servers).unwrap()
}

#[test]
fn a_plan_shares_out_rows_and_building_evenly_and_keeps_neighbours_together() {
    let servers: Vec<_> = (0..10).map(|id| (ServerId(id), None)).collect();
    let plan = plan(&servers);
    let (base, space) = (standin(20_000), Space::new(l2(DIM)));
    let holders = |row: u64| {
        let cell = plan.router.home(&space.point(&base[row as usize * DIM..][..DIM]));
        &plan.placement[plan.owners[cell.0 as usize] as usize]
    };
    for &(server, _) in &servers {
        let rows = (0..20_000).filter(|&row| holders(row).contains(&server)).count();
        assert!((5400..6600).contains(&rows), "server {server} holds {rows} rows");
        assert_eq!(plan.placement.iter().filter(|replicas| replicas[0] == server).count(), 4);
    }
    assert!(plan.placement.iter().all(|replicas| BTreeSet::from_iter(replicas).len() == 3));

    let queries = Standin::new(1).rows(RowStream::queries(0), 0..200);
    let on_best_server = |near: &Vec<trellis_standin::ExactNeighbour>| {
        let held = |server| near.iter().filter(|hit| holders(hit.id).contains(server)).count();
        servers.iter().map(|(server, _)| held(server)).max().unwrap()
    };
    let exact = exact_neighbours(Metric::L2, DIM, &base, &queries, 10);
    let held: usize = exact.iter().map(on_best_server).sum();
    assert!(held >= 1700, "{held} of 2,000 neighbours are on their query's best server");
}

#[test]
fn no_server_is_the_best_for_far_more_than_its_share_of_queries() {
    let servers: Vec<_> = (0..20).map(|id| (ServerId(id), None)).collect();
    let (plan, space) = (plan(&servers), Space::new(l2(DIM)));
    let mut loads = [0.0; 20];
    for query in Standin::new(1).rows(RowStream::queries(0), 0..20_000).chunks(DIM) {
        let mut held = [0; 20];
        let near = plan.router.nearest(Scoring::L2, &space.point(query), 8);
        for ((cell, _), weight) in near.into_iter().zip([12, 7, 5, 4, 3, 3, 2, 2]) {
            let holders = &plan.placement[plan.owners[cell.0 as usize] as usize];
            holders.iter().for_each(|server| held[server.0 as usize] += weight);
        }
        let best = || (0..20).filter(|&server| Some(&held[server]) == held.iter().max());
        best().for_each(|server| loads[server] += 1.0 / best().count() as f64);
    }
    assert!(loads.iter().all(|&load| load <= 1200.0), "{loads:.0?}");
}

#[test]
fn replicas_go_to_different_zones() {
    let zones = ["a", "a", "b", "b", "c", "c", "c"];
    let servers: Vec<_> = (0..).zip(zones).map(|(id, zone)| (ServerId(id), Some(zone))).collect();
    for replicas in plan(&servers).placement {
        let used: BTreeSet<_> = replicas.iter().map(|server| zones[server.0 as usize]).collect();
        assert_eq!(used.len(), 3);
    }
}

#[test]
fn no_centroid_is_one_of_the_points() {
    let space = Space::new(l2(DIM));
    for rows in [1, 3000] {
        let (ids, mut vectors) = (Vec::from_iter(0..rows), standin(rows));
        vectors[..DIM].iter_mut().for_each(|x| *x *= 1000.0);
        let plan = Plan::new(l2(DIM), Shape::new(rows, 1), &ids, &vectors, &[(ServerId(0), None)]);
        let router = plan.unwrap().router;
        for point in vectors.chunks(DIM).map(|vector| space.point(vector)) {
            assert!(router.centroid(router.home(&point)) != point, "{rows} rows");
        }
    }
}

#[test]
#[should_panic(expected = "known issue 711")]
fn known_issue_711_no_centroid_is_a_point_that_was_imported_twice() {
    let vectors = standin(1).repeat(2);
    let plan = Plan::new(l2(DIM), Shape::new(2, 1), &[0, 1], &vectors, &[(ServerId(0), None)]);
    let point = Space::new(l2(DIM)).point(&vectors[..DIM]);
    let router = plan.unwrap().router;
    assert!(router.centroid(router.home(&point)) != point, "known issue 711");
}

/// A server that reads bordering partitions holds more of each query's neighbourhood than one that reads any others.
#[test]
fn standing_read_replicas_border_on_their_servers_partitions_and_stay_where_they_are() {
    let servers = Vec::from_iter((0..20).map(|id| (ServerId(id), None)));
    let plan = plan(&servers);
    let reader = |&(server, _): &_| Reader { server, quota: 6, partitions: Vec::new() };
    let mut readers = Vec::from_iter(servers.iter().map(reader));
    plan.choose_readers(&mut readers);
    let votes = |reader: &Reader, at: usize| plan.placement[at].contains(&reader.server);
    for reader in &readers {
        let distinct = BTreeSet::from_iter(&reader.partitions);
        assert!(distinct.len() == 6 && distinct.iter().all(|&&at| !votes(reader, at)));
    }

    let lacking = |readers: &[Reader]| -> usize {
        let of_cell = |cell| {
            let centroid = plan.router.centroid(trellis_types::CellId(cell));
            let near = plan.router.nearest(trellis_vector::Scoring::L2, centroid, 5);
            let owners = || near.iter().map(|near| plan.owners[near.0.0 as usize] as usize);
            let lacks = |it: &Reader| {
                owners().filter(|at| !votes(it, *at) && !it.partitions.contains(at)).count()
            };
            readers.iter().map(lacks).min().unwrap()
        };
        (0..plan.owners.len() as u32).map(of_cell).sum()
    };
    let mut others = readers.clone();
    (0..20).for_each(|at| others[at].partitions.clone_from(&readers[(at + 7) % 20].partitions));
    assert!(
        3 * lacking(&readers) < 2 * lacking(&others),
        "{:?}",
        [&readers, &others].map(|it| lacking(it))
    );

    others.clone_from(&readers);
    plan.choose_readers(&mut others);
    let copied = |(now, before): (&Reader, &Reader)| {
        now.partitions.iter().filter(|at| !before.partitions.contains(at)).count()
    };
    assert!(others.iter().zip(&readers).map(copied).sum::<usize>() <= 6);
}

/// Placed for coverage alone, each of ten servers needs about four.
#[test]
fn a_server_can_confirm_all_of_its_leases_with_few_peers() {
    let servers = Vec::from_iter((0..10).map(|id| (ServerId(id), None)));
    let plan = plan(&servers);
    let asked = |&(me, _): &(ServerId, _)| {
        let own = plan.placement.iter().filter(|voters| voters.contains(&me));
        let rank = |peer: ServerId| peer.0.wrapping_sub(me.0);
        trellis_types::fewest_to_ask(own.map(|voters| (2, &voters[..])), &[me], rank).len()
    };
    let all: usize = servers.iter().map(asked).sum();
    assert!(all <= 28, "{all}");
}
