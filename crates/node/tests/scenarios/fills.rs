//! An import fills a collection that spreads meanwhile, and brings back no id that a client has deleted.

use std::sync::Arc;

use trellis_node::{Config, Growth, Operation, Refusal, Write, WriteOutcome};
use trellis_replica::Guard;
use trellis_types::Phase;

use crate::cluster::{Cluster, config, upsert};
use crate::families::{delete, operate, save, write};

const FILL: u64 = 7;

fn row(id: u64) -> Write {
    let Write::Upsert { id, vector, payload } = upsert(id) else { unreachable!() };
    Write::Guarded { id, vector, payload, guard: Guard::Fill { fill: FILL, version: None }.into() }
}

#[test]
fn deletes_go_with_their_ids_to_new_directories_whenever_the_fill_began() {
    for begins_in in [None, Some(Phase::Announced), Some(Phase::Switched), Some(Phase::Reassigning)]
    {
        let mut cluster = Cluster::default();
        let growth =
            Some(Growth { min_writes: 100, reassignments_per_s: 2000, magnification: 100 });
        for address in ["a", "b", "c", "d"] {
            cluster.start(address, Config { growth, ..config(address) }, Arc::default());
            cluster.until_ready(address);
        }
        let collection = cluster.create();
        let layout = |cluster: &Cluster| {
            let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
            (layout.partitions.len(), layout.version.phase)
        };
        let spread = |cluster: &mut Cluster| save(cluster, collection, (5000..5200).map(upsert));
        if let Some(phase) = begins_in {
            spread(&mut cluster);
            cluster.until("the phase has come", |cluster| layout(cluster).1 == phase);
        }
        operate(&mut cluster, collection, Operation::BeginFill(FILL)).unwrap();
        // They are too many for one range.
        save(&mut cluster, collection, (0..3000).step_by(2).map(delete));
        spread(&mut cluster);
        cluster.until("it has spread", |cluster| matches!(layout(cluster), (2.., Phase::Stable)));

        let ids = || (0..3000).step_by(7);
        for (id, outcome) in ids().zip(write(&mut cluster, collection, ids().map(row))) {
            let wanted = [WriteOutcome::Refused(Refusal::Stale), WriteOutcome::Saved];
            assert_eq!(outcome, wanted[id as usize % 2], "id {id}, {begins_in:?}");
        }
    }
}
