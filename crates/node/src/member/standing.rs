//! Chooses, on the metadata's leader, which partitions each server's [standing read replicas](trellis_cluster::standing) are of.

use trellis_cluster::standing::{Basis, Choice, Standing};
use trellis_import::{Plan, Reader};
use trellis_types::PartitionId;

use super::MemberContext;
use crate::Lane;
use crate::job::JobResult;

/// Begins a job if some collection's choice is out of date, and returns whether it has. Annealing can take seconds.
pub fn begin_choice(cx: &mut MemberContext, standing: &Standing) -> bool {
    let Some(basis) = standing.outdated() else { return false };
    let open = cx.collections.get(&basis.collection);
    let Some(open) = open.filter(|open| open.layout.version == basis.version) else { return false };
    let (partitions, plan) =
        (open.layout.partitions.clone(), open.plan(|id| cx.metadata.voters(id)));
    let (basis, former) = (basis.clone(), cx.metadata.standing(basis.collection));
    cx.spawn(Lane::Plan, move || {
        let choice = choose(&plan, &partitions, &basis, &former);
        JobResult::StandingReplicas(basis, choice)
    });
    true
}

fn choose(plan: &Plan, partitions: &[PartitionId], basis: &Basis, former: &Choice) -> Choice {
    let position = |id| partitions.iter().position(|other| other == id);
    let mut readers = Vec::from_iter(basis.quotas.iter().map(|(&server, &quota)| {
        let partitions = former.get(&server).into_iter().flatten().filter_map(position).collect();
        Reader { server, quota, partitions }
    }));
    plan.choose_readers(&mut readers);
    readers.iter().map(|reader| reader.named(partitions)).collect()
}
