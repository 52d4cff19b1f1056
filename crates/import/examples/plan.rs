//! Times the planning of an import of stand-in vectors, and judges the plan by fresh queries.
//!
//!     cargo run --release -p trellis-import --example plan -- ROWS SERVERS ROWS_PER_CELL

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use rayon::prelude::*;
use trellis_cluster::memory::CLIENT_ROUTER_BYTES;
use trellis_graph::Router;
use trellis_import::{Plan, Shape, Tolerance};
use trellis_routing::{LoadBiases, RoutingLayout, ServerGains, ServingReplicas, preference};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_types::{Datatype, LayoutVersion, Metric, PartitionId, Schema, ServerId, format};
use trellis_vector::Scoring;

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 };
const QUERIES: u64 = 200_000;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<u64> =
        std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [rows, servers, per_cell] = numbers[..] else {
        return Err("usage: plan ROWS SERVERS ROWS_PER_CELL".into());
    };
    let shape = Shape::new(rows, servers as usize);
    let servers = Vec::from_iter((0..servers as u32).map(|server| (ServerId(server), None)));
    let ids = Vec::from_iter(0..shape.cells as u64 * per_cell);
    let (sample, started) =
        (Standin::new(1).rows(RowStream::BASE, 0..ids.len() as u64), Instant::now());
    let plan = Plan::new(SCHEMA, shape, &ids, &sample, &servers)?;
    println!("{shape:?} in {:.1?} on {} threads", started.elapsed(), rayon::current_num_threads());

    judge(&plan, servers.len(), plan.router.clone());
    let started = Instant::now();
    if let Some(outline) = plan.router.outline(&plan.owners, CLIENT_ROUTER_BYTES) {
        println!("outlined in {:.1?}", started.elapsed());
        judge(&plan, servers.len(), Arc::new(outline));
    }
    revise(&plan, shape, sample, &servers);
    Ok(())
}

/// Prints what a generation takes if one cell in 50 has trebled, and one in 100 has emptied.
fn revise(plan: &Plan, shape: Shape, mut sample: Vec<f32>, servers: &[(ServerId, Option<&str>)]) {
    let (old, space) = (&plan.router, plan.router.space(SCHEMA));
    let mut others = Standin::new(1).rows(RowStream::queries(0), 0..QUERIES);
    let rows = sample.par_chunks_mut(DIM).chain(others.par_chunks_mut(DIM));
    rows.for_each(|row| row.copy_from_slice(&space.point(row)));
    let size = |cell| match cell % 100 {
        0 => 0,
        25 | 75 => 3 * 1750,
        _ => 1750,
    };
    let (sizes, started) = (Vec::from_iter((0..shape.cells).map(size)), Instant::now());
    let new = plan.revise(shape, &sizes, &sample, servers, Tolerance::BUSY).router;
    let (revising, opened) = (started.elapsed(), new.cell_count() - old.cell_count());
    let homes = old.homes(&others).into_iter().zip(new.homes(&others));
    let moved = homes.filter(|(from, to)| from != to).count() as f64 / QUERIES as f64;
    println!("revised in {revising:.1?}: {opened} cells open, and {moved:.4} of the rows move");

    let (difference, started) = (format::encode(&old.difference_to(&new)), Instant::now());
    assert!(format::decode(&difference).is_ok_and(|sent| old.with_difference(sent).is_some()));
    let megabytes = difference.len() as f64 / 1e6;
    println!("the difference has {megabytes:.1} MB, and is applied in {:.1?}", started.elapsed());
}

/// Prints how well a client with this router chooses the first server on an idle cluster.
fn judge(plan: &Plan, servers: usize, of_client: Arc<Router>) {
    let serving = |(id, servers): (u32, &Vec<_>)| ServingReplicas {
        id: PartitionId(id),
        servers: servers.clone(),
    };
    let [whole, client] = [plan.router.clone(), of_client].map(|router| RoutingLayout {
        space: Arc::new(router.space(SCHEMA)),
        cells: router.owners().into(),
        router,
        partitions: (0..).zip(&plan.placement).map(serving).collect(),
        version: LayoutVersion::default(),
        former: None,
    });
    let mut neighbourhoods = Vec::new();
    let (mut starts, mut at_home, mut lacking) = (vec![0.0; servers], 0.0, 0.0);
    for query in Standin::new(1).rows(RowStream::queries(0), 0..QUERIES).chunks(DIM) {
        let first = client.first_server(query, |_| Some(0.0)).expect("every server is up");
        let shares = whole.rank_cells(Scoring::L2, &whole.space.query_point(query)).shares;
        let lacks = |share: &&(PartitionId, f32)| !whole.servers_of(share.0).contains(&first);
        let weight = |share: &(PartitionId, f32)| f64::from(share.1);
        starts[first.0 as usize] += servers as f64;
        at_home += f64::from(!lacks(&&shares[0]));
        lacking += shares.iter().filter(lacks).map(weight).sum::<f64>()
            / shares.iter().map(weight).sum::<f64>();
        neighbourhoods.push(shares);
    }
    let [at_home, lacking, busiest] =
        [at_home, lacking, starts.into_iter().fold(0.0, f64::max)].map(|sum| sum / QUERIES as f64);
    println!(
        "with {:.1} MB, the first server has the home for {at_home:.4} and lacks {lacking:.4} of a \
         neighbourhood; the busiest begins {busiest:.3} times the mean",
        client.router.memory_bytes() as f64 / 1e6
    );
    let cases = [(0.0, false), (0.7, false), (0.7, true)];
    let work = cases
        .map(|(load, is_biased)| busiest_work(&whole, servers, &neighbourhoods, load, is_biased));
    println!("the busiest works {work:.3?} times the mean: when idle, at 70%, and with biases too");
}

/// A model of the servers' work, in which searches take their loads into account. A search goes on while
/// a tenth of its neighbourhood is left, and each further server does half the work of the first.
fn busiest_work(
    layout: &RoutingLayout,
    servers: usize,
    searches: &[Vec<(PartitionId, f32)>],
    load: f32,
    is_biased: bool,
) -> f32 {
    let (mut total, mut recent) = (vec![0.0; servers], vec![1.0; servers]);
    let mut biases = LoadBiases::default();
    for (round, searches) in searches.chunks(500).enumerate() {
        let scale = load * servers as f32 / recent.iter().sum::<f32>();
        let loads = Vec::from_iter(recent.iter().map(|work| scale * work));
        if round % 10 == 0 {
            biases = biases.after((0..).map(ServerId).zip(loads.clone()).collect());
        }
        recent.iter_mut().for_each(|work| *work *= 0.9);
        for shares in searches {
            let (mut left, mut work) = (shares.clone(), 1.0);
            let enough = 0.1 * ServerGains::new(layout, shares).total();
            while let gains = ServerGains::new(layout, &left)
                && gains.total() > enough
            {
                // Only the client has biases.
                let bias = |server| if is_biased && work == 1.0 { biases.of(server) } else { 0.0 };
                let by_load = |at: ServerId| Some(preference(loads[at.0 as usize] + bias(at)));
                let server =
                    gains.best_of(layout.servers_of(left[0].0), by_load).expect("all are up");
                left.retain(|share| !layout.servers_of(share.0).contains(&server));
                total[server.0 as usize] += work;
                recent[server.0 as usize] += std::mem::replace(&mut work, 0.5);
            }
        }
    }
    total.iter().copied().fold(0.0, f32::max) * servers as f32 / total.iter().sum::<f32>()
}
