//! Keepers of different builds apply the same commands, so what each does is part of the format.

use trellis_cluster::{Command, Generation};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, PartitionId, ServerId, Stage, format};

use crate::{Cluster, origin, server, settings};

fn servers(ids: &[u32]) -> Vec<ServerId> {
    ids.iter().copied().map(ServerId).collect()
}

#[test]
fn golden_commands_give_the_same_metadata_as_ever() {
    let mut cluster = Cluster::in_zones("aabbcc");
    let (imported, first) = (CollectionId(1), PartitionId(2));
    let (dropped, forced) = (CollectionId(7), CollectionId(9));
    cluster.apply(Command::Reserve(settings("imported"))).unwrap();
    cluster
        .lay_out(imported, [[0, 2, 4], [0, 3, 5], [0, 2, 5]].map(|ids| servers(&ids)).into())
        .unwrap();
    let layout = cluster.metadata().collections[&imported].layout.clone().unwrap();
    let partitions = vec![(servers(&[1, 3, 5]), origin())];
    let generation = Generation { router: layout.router.unwrap(), owners: vec![3], partitions };
    let create = |name| Command::Create {
        settings: settings(name),
        placement: servers(&[1, 2, 4]),
        origin: origin(),
    };

    let mut commands =
        Vec::from_iter(layout.partitions.iter().map(|&id| Command::Attach(id, origin())));
    commands.extend([
        Command::Publish(imported),
        Command::Abort(imported),
        create("kept"),
        create("dropped"),
        create("kept"),
        Command::Drop(dropped),
        create("dropped"),
        Command::Closed(vec![first, PartitionId(dropped.0 + 1)]),
        create("forced"),
        Command::Drop(forced),
        Command::Forget(forced),
        Command::Post(imported, Stage::default(), generation),
        Command::Advance(imported, Stage::default().next()),
        Command::Place { group: first, from: servers(&[0, 2, 4]), to: servers(&[0, 2, 4, 1]) },
        Command::AddReader(first, ServerId(3)),
        Command::AddReader(first, ServerId(5)),
        Command::RetireReader(first, ServerId(3)),
        Command::Describe(ServerId(1), server(1, 'd')),
        Command::Admit(server(6, 'd')),
        Command::HoldFormat(true),
        Command::Finalize(FormatVersion(5)),
        Command::Drain(ServerId(6)),
        Command::Drain(ServerId(5)),
        Command::Remove(ServerId(5)),
        Command::Remove(ServerId(6)),
    ]);
    // The registry records which of them were rejected.
    commands.into_iter().for_each(|command| _ = cluster.apply(command));
    trellis_golden::pin(
        "metadata-after-commands",
        [("registry", format::encode(&cluster.registry))],
    );
}
