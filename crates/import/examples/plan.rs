//! Times the planning of an import of stand-in vectors, and judges the plan by fresh queries.
//!
//!     cargo run --release -p trellis-import --example plan -- ROWS SERVERS ROWS_PER_CELL

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use trellis_cluster::memory::CLIENT_ROUTER_BYTES;
use trellis_graph::Router;
use trellis_import::{Plan, Shape};
use trellis_routing::{RoutingLayout, ServingReplicas};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_types::{Datatype, LayoutVersion, Metric, PartitionId, Schema, ServerId};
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
    drop(sample);

    judge(&plan, servers.len(), plan.router.clone());
    let started = Instant::now();
    if let Some(outline) = plan.router.outline(&plan.owners, CLIENT_ROUTER_BYTES) {
        println!("outlined in {:.1?}", started.elapsed());
        judge(&plan, servers.len(), Arc::new(outline));
    }
    Ok(())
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
    }
    let [at_home, lacking, busiest] =
        [at_home, lacking, starts.into_iter().fold(0.0, f64::max)].map(|sum| sum / QUERIES as f64);
    println!(
        "with {:.1} MB, the first server has the home for {at_home:.4} and lacks {lacking:.4} of a \
         neighbourhood; the busiest begins {busiest:.3} times the mean",
        client.router.memory_bytes() as f64 / 1e6
    );
}
