//! Pins the effect of each metadata command. Metadata voters of different builds apply the same
//! commands, so those effects are part of the format.

use trellis_cluster::{Generation, MetadataCommand, Rejection};
use trellis_types::format::FormatVersion;
use trellis_types::{
    CollectionId, FieldType, LayoutVersion, NamedVectors, PartitionId, ServerId, format,
};

use crate::{Cluster, origin, server, settings};

fn servers(ids: &[u32]) -> Vec<ServerId> {
    ids.iter().copied().map(ServerId).collect()
}

#[test]
fn golden_commands_give_the_same_metadata_as_ever() {
    let mut cluster = Cluster::in_zones("aabbcc");
    let (imported, first) = (CollectionId(1), PartitionId(2));
    let (dropped, forced) = (CollectionId(7), CollectionId(9));
    cluster.apply(MetadataCommand::Reserve(settings("imported"))).unwrap();
    cluster
        .lay_out(imported, [[0, 2, 4], [0, 3, 5], [0, 2, 5]].map(|ids| servers(&ids)).into())
        .unwrap();
    let layout = cluster.metadata().collections[&imported].layout.clone().unwrap();
    let partitions = vec![(servers(&[1, 3, 5]), origin())];
    let generation = Generation { router: layout.router.unwrap(), owners: vec![3], partitions };
    let create = |name| MetadataCommand::Create {
        settings: settings(name),
        placement: servers(&[1, 2, 4]),
        origin: origin(),
    };

    let mut commands =
        Vec::from_iter(layout.partitions.iter().map(|&id| MetadataCommand::Attach(id, origin())));
    commands.extend([
        MetadataCommand::Publish(imported),
        MetadataCommand::Abort(imported),
        create("kept"),
        create("dropped"),
        create("kept"),
        MetadataCommand::Drop(dropped),
        create("dropped"),
        MetadataCommand::Closed(vec![first, PartitionId(dropped.0 + 1)]),
        create("forced"),
        MetadataCommand::Drop(forced),
        MetadataCommand::Forget(forced),
        MetadataCommand::Prepare(imported, LayoutVersion::default(), generation),
        MetadataCommand::Advance(imported, LayoutVersion::default().next()),
        MetadataCommand::Place {
            group: first,
            from: servers(&[0, 2, 4]),
            to: servers(&[0, 2, 4, 1]),
        },
        MetadataCommand::AddReadReplica(first, ServerId(3)),
        MetadataCommand::AddReadReplica(first, ServerId(5)),
        MetadataCommand::RetireReadReplica(first, ServerId(3)),
        MetadataCommand::Describe(ServerId(1), server(1, 'd')),
        MetadataCommand::Admit(server(6, 'd')),
        MetadataCommand::HoldFormat(true),
        MetadataCommand::Finalize(FormatVersion(5)),
        MetadataCommand::Drain(ServerId(6)),
        MetadataCommand::Drain(ServerId(5)),
        MetadataCommand::Remove(ServerId(5)),
        MetadataCommand::Remove(ServerId(6)),
    ]);
    // The registry records which of them were rejected.
    commands.into_iter().for_each(|command| _ = cluster.apply(command));
    trellis_golden::pin(
        "metadata-after-commands",
        [("registry", format::encode(&cluster.registry))],
    );
}

#[test]
fn golden_commands_of_formats_7_to_9_give_the_same_metadata_as_ever() {
    let mut cluster = Cluster::in_zones("aabbcc");
    let create = |name| MetadataCommand::CreateNew {
        settings: settings(name),
        placement: servers(&[1, 2, 4]),
        origin: origin(),
    };
    let [old, new, spare] =
        ["old", "new", "spare"].map(|name| cluster.apply(create(name)).unwrap().unwrap());
    let partitions = Vec::from_iter(cluster.metadata().partitions.keys().copied());
    let live = |target| [("live".to_owned(), Some(target))].into();
    let field = |name: &str, kind| [(name.to_owned(), kind)].into();
    let switch =
        |assumed| MetadataCommand::SwitchAliasesIf { assumed: live(assumed), changes: live(new) };
    let commands = [
        create("old"),
        MetadataCommand::Alter(old, Some(0.9), field("price", Some(FieldType::Float))),
        MetadataCommand::Declare(old, None, field("price", None)),
        MetadataCommand::Declare(new, None, field("place", Some(FieldType::Geo))),
        MetadataCommand::SwitchAliases(live(old)),
        MetadataCommand::DropUnaliased(old),
        switch(spare),
        switch(old),
        MetadataCommand::Fenced(u64::MAX, partitions.clone()),
        MetadataCommand::DropUnaliased(spare),
        MetadataCommand::Introduced(ServerId(6)),
        MetadataCommand::Stand(new, [(ServerId(3), vec![partitions[1]])].into()),
        MetadataCommand::AllowBare(new),
        MetadataCommand::BackedUp(new, 1_800_000_000),
    ];
    let after = commands.into_iter().enumerate().map(|(nth, command)| {
        _ = cluster.apply(command);
        (format!("after-{nth:02}"), format::encode(&cluster.registry))
    });
    trellis_golden::pin("metadata-after-commands-of-format-9", after);
}

#[test]
fn golden_a_part_of_an_export_is_refused_a_second_time_until_512_others_have_followed() {
    let mut cluster = Cluster::in_zones("abc");
    let (settings, placement) = (settings("photos"), servers(&[0, 1, 2]));
    let create = MetadataCommand::CreateNew { settings, placement, origin: origin() };
    let collection = cluster.apply(create).unwrap().unwrap();
    let mut note = |part, attempt| {
        cluster.apply(MetadataCommand::Exported { collection, part, attempt }).is_ok()
    };
    assert!((0..512).all(|part| note(part, 1)));
    assert_eq!([note(0, 1), note(0, 2), note(512, 1), note(0, 2)], [true, false, true, true]);
}

#[test]
fn golden_a_late_frame_is_opened_once_and_then_chosen_once() {
    use trellis_vector::LateFrame::{Chosen, Open};
    let mut cluster = Cluster::in_zones("abc");
    let (settings, placement) = (settings("photos"), servers(&[0, 1, 2]));
    let create = MetadataCommand::CreateNew { settings, placement, origin: origin() };
    let collection = cluster.apply(create).unwrap().unwrap();
    let chosen = || Chosen(Default::default());
    let steps = [chosen(), Open, Open, chosen(), chosen(), Open];
    let taken =
        steps.map(|step| cluster.apply(MetadataCommand::FrameLate(collection, step)).is_ok());
    assert_eq!(taken, [false, true, false, true, false, false]);
}

#[test]
fn golden_a_hidden_family_has_no_name_until_it_is_published_and_is_aborted_whole() {
    let mut cluster = Cluster::in_zones("aabbcc");
    let create = |name| {
        let mut settings = settings(name);
        let dense = ["a", "b"].map(|vector| (vector.to_owned(), settings.schema)).into();
        settings.point_schema.named = Some(NamedVectors { dense, sparse: [].into() }.into());
        MetadataCommand::CreateHidden { settings, placement: servers(&[1, 2, 4]), origin: origin() }
    };
    let [kept, aborted] =
        ["kept", "aborted"].map(|name| cluster.apply(create(name)).unwrap().unwrap());
    assert_eq!(cluster.apply(create("kept")), Err(Rejection::NameTaken));
    assert!(cluster.metadata().meaning_of("kept").is_none());
    assert_eq!(cluster.metadata().named_collections().count(), 0);
    let hidden = format::encode(&cluster.registry);

    cluster.apply(MetadataCommand::Publish(kept)).unwrap();
    assert_eq!(cluster.apply(MetadataCommand::Abort(kept)), Err(Rejection::OutOfOrder));
    cluster.apply(MetadataCommand::Abort(aborted)).unwrap();
    let metadata = cluster.metadata();
    assert_eq!(metadata.meaning_of("kept").unwrap().0, kept);
    assert_eq!(Vec::from_iter(metadata.collections.keys().copied()), metadata.family(kept));
    let ended = format::encode(&cluster.registry);
    trellis_golden::pin("metadata-with-hidden-families", [("hidden", hidden), ("ended", ended)]);
}
