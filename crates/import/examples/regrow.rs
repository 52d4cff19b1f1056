//! Compares a placement that was rebalanced for a new cluster size with one that was planned for
//! that size from the start. It makes plans only, and judges them by where each query's true top 10
//! would be.
//!
//!     cargo run --release -p trellis-import --example regrow -- DATA FROM TO...
//!
//! `DATA` holds `base.fbin` and `truth.ibin`. The other arguments are numbers of servers.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use trellis_cluster::{
    ClusterId, Metadata, MetadataCommand, PartitionOrigin, ProposalTicket, Registry,
    ServerMetadata, Settings,
};
use trellis_import::{Plan, Shape};
use trellis_standin::{Fbin, read_truth};
use trellis_store::{Blobs, MemoryDisk};
use trellis_types::{PartitionId, Schema, ServerId};
use trellis_vector::Space;

const K: usize = 10;

type Placement = Vec<Vec<ServerId>>;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [data, from, sizes @ ..] = &args[..] else { Err("usage: regrow DATA FROM TO...")? };
    let base = Fbin::open(Path::new(data).join("base.fbin"))?;
    let schema = Schema { dim: base.dim, metric: Default::default(), datatype: Default::default() };
    let (space, mut neighbours) = (Space::new(schema), Vec::new());
    for truth in read_truth(Path::new(data).join("truth.ibin"))? {
        for neighbour in &truth[..K] {
            let mut vector = vec![0.0; base.dim];
            base.fill(neighbour.id, &mut vector)?;
            neighbours.push(space.point(&vector));
        }
    }
    let import = |count| -> Result<Plan, Box<dyn Error>> {
        let shape = Shape::new(base.rows, count as usize);
        let ids = Vec::from_iter(0..shape.sample_rows(base.dim, usize::MAX).min(base.rows));
        let mut sample = vec![0.0; ids.len() * base.dim];
        base.fill(0, &mut sample)?;
        Ok(Plan::new(schema, shape, &ids, &sample, &servers(count))?)
    };

    let (from, first) = (from.parse()?, import(from.parse()?)?);
    println!("servers placement   copied further largest busiest");
    report(from, "imported", &first, &first.placement, &neighbours);
    for to in sizes {
        let to = to.parse()?;
        let dealt = even_out(schema, &first, from, to);
        report(to, "evened out", &first, &dealt, &neighbours);
        let relocated = first
            .relocate(&dealt, &servers(to), &Vec::from_iter((0..to).map(ServerId)))
            .ok_or("too few servers")?;
        report(to, "relocated", &first, &relocated, &neighbours);
        let fresh = import(to)?;
        report(to, "imported", &fresh, &fresh.placement, &neighbours);
    }
    Ok(())
}

fn servers(count: u32) -> Vec<(ServerId, Option<&'static str>)> {
    (0..count).map(|id| (ServerId(id), None)).collect()
}

/// The target placement that the cluster would choose from replica counts alone, before annealing.
fn even_out(schema: Schema, plan: &Plan, from: u32, to: u32) -> Placement {
    let server = |id: u32| ServerMetadata {
        build: trellis_cluster::Build::current(""),
        endpoint: id.to_string().into(),
        zone: None,
        memory_bytes: 0,
        threads: 1,
        certificate: None,
        former_certificates: Vec::new(),
    };
    let mut registry = Registry::new(Arc::new(Metadata::found(ClusterId(0), server(0)).0));
    let mut numbers = 0..;
    let mut apply = |command| {
        let ticket = ProposalTicket { server: ServerId(0), number: numbers.next().unwrap() };
        (registry.apply(ticket, command).unwrap(), registry.metadata().clone())
    };
    (1..from.max(to)).for_each(|id| drop(apply(MetadataCommand::Admit(server(id)))));
    let settings = Settings {
        name: "c".into(),
        schema,
        target_recall: 0.95,
        point_schema: Default::default(),
    };
    let collection = apply(MetadataCommand::Reserve(settings)).0.unwrap();
    let router = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1)).write(b"unread").unwrap();
    let owners = plan.owners.clone();
    let placements = plan.placement.clone();
    let (_, metadata) = apply(MetadataCommand::LayOut { collection, router, owners, placements });
    let origin = PartitionOrigin {
        losses: 0,
        initial_members: Vec::new(),
        manifest: Default::default(),
        builder: ServerId(0),
    };
    metadata
        .partitions
        .keys()
        .for_each(|&id| drop(apply(MetadataCommand::Attach(id, origin.clone()))));
    let (_, metadata) = apply(MetadataCommand::Publish(collection));
    let sharers = trellis_cluster::Sharers::all_taking((0..to).map(ServerId).collect());
    let target_placement = trellis_cluster::balance::even_out(&metadata, &sharers);
    target_placement.placements.into_values().collect()
}

/// The columns are defined in journal/rebalancing.md. The neighbours also serve as a sample of rows.
fn report(servers: u32, name: &str, plan: &Plan, placement: &Placement, neighbours: &[Vec<f32>]) {
    let holders =
        |point: &Vec<f32>| &placement[plan.owners[plan.router.home(point).0 as usize] as usize][..];
    let (mut stored, mut best_for, mut further) = (BTreeMap::new(), BTreeMap::new(), 0);
    for top in neighbours.chunks(K) {
        let mut left: Vec<&[ServerId]> = top.iter().map(holders).collect();
        left.concat().into_iter().for_each(|server| *stored.entry(server).or_default() += 1.0);
        while !left.is_empty() {
            let held = |server: &ServerId| left.iter().filter(|of| of.contains(server)).count();
            let most = left.concat().iter().map(held).max();
            let best: Vec<_> =
                (0..servers).map(ServerId).filter(|s| Some(held(s)) == most).collect();
            if left.len() == K {
                let share = 1.0 / best.len() as f64;
                best.iter().for_each(|&server| *best_for.entry(server).or_default() += share);
            } else {
                further += 1;
            }
            left.retain(|of| !of.contains(&best[0]));
        }
    }
    let over_mean = |loads: &BTreeMap<ServerId, f64>| {
        loads.values().copied().fold(0.0, f64::max) * f64::from(servers)
            / loads.values().sum::<f64>()
    };
    let new = |(now, before): (&Vec<ServerId>, &Vec<ServerId>)| {
        now.iter().filter(|s| !before.contains(s)).count()
    };
    println!(
        "{servers:7} {name:11} {:6} {:7.3} {:7.2} {:7.2}",
        placement.iter().zip(&plan.placement).map(new).sum::<usize>(),
        f64::from(further) * K as f64 / neighbours.len() as f64,
        over_mean(&stored),
        over_mean(&best_for),
    );
}
