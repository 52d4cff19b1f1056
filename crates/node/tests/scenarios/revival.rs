//! Reviving the metadata and partitions, after a majority of their voters have lost their disks.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{METADATA_GROUP, MetadataCommand, Settings};
use trellis_node::{
    Config, Failure, Input, Operation, Refusal, Reply, Request, RequestId, WriteOutcome,
    WritePathReply,
};
use trellis_store::{Disk, MemoryDisk};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, reviving, reviving_without, settings, upsert};
use crate::migration::THREE_SERVERS;

pub fn create(cluster: &mut Cluster, address: &str, name: &str) -> CollectionId {
    match cluster.ask(address, Request::Create(Settings { name: name.into(), ..settings() })) {
        Reply::Changed { collection: Some(collection), .. } => collection,
        other => panic!("{other:?}"),
    }
}

fn start_reviving(cluster: &mut Cluster, address: &str, join: &str, disk: Arc<MemoryDisk>) {
    let config = Config { join: vec![join.into()], ..config(address) };
    cluster.start_waiving(address, config, disk, reviving());
}

fn names(cluster: &Cluster, address: &str) -> Vec<String> {
    cluster.metadata(address).collections.values().map(|c| c.name.clone()).collect()
}

#[test]
fn the_metadata_is_revived_from_two_survivors_of_four() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    for lost in ["b", "c"] {
        cluster.kill(lost);
        cluster.start(lost, config(lost), Arc::default());
    }
    let disk = cluster.kill("a");
    start_reviving(&mut cluster, "a", "d", disk);
    ["a", "b", "c", "d"].iter().for_each(|address| cluster.until_ready(address));
    create(&mut cluster, "b", "new");
    assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    assert_eq!(cluster.stored("c", collection), [1, 2]);
}

#[test]
fn a_cluster_that_lost_its_majority_in_format_3_is_revived_by_this_build() {
    let mut cluster = Cluster::migrated(THREE_SERVERS, &["a"]);
    let disk = cluster.kill("a");
    start_reviving(&mut cluster, "a", "b", disk);
    ["b", "c"].iter().for_each(|at| start_reviving(&mut cluster, at, "a", Arc::default()));
    ["a", "b", "c"].iter().for_each(|address| cluster.until_ready(address));
    let (collection, _) = cluster.metadata("a").collection_named("c").unwrap();
    assert_eq!(cluster.write("b", collection, upsert(2)), WriteOutcome::Saved);
    assert_eq!(cluster.stored("c", collection), [1, 2]);
}

/// Only `f`, which has no vote, has heard of the collection "missed".
fn lose_the_voters_that_know_of_a_collection() -> (Cluster, CollectionId) {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    let laggards = ["d", "e"].map(|address| (address, cluster.kill(address)));
    cluster.run_for(2);
    cluster.create();
    let missed = create(&mut cluster, "a", "missed");
    cluster.run_for(2);
    ["a", "b", "c"].iter().for_each(|address| drop(cluster.kill(address)));
    laggards.into_iter().for_each(|(at, disk)| start_reviving(&mut cluster, at, "f", disk));
    (cluster, missed)
}

#[test]
fn a_revived_metadata_goes_on_from_a_copy_that_is_newer_than_its_log() {
    let (mut cluster, missed) = lose_the_voters_that_know_of_a_collection();
    ["a", "b", "c"].iter().for_each(|at| start_reviving(&mut cluster, at, "d", Arc::default()));
    cluster.run_for(15);
    assert!(create(&mut cluster, "d", "new") > missed);
    cluster.run_for(2);
    for address in ["a", "d", "f"] {
        assert_eq!(names(&cluster, address), ["c", "missed", "new"]);
    }
}

#[test]
fn a_newer_copy_that_turns_up_after_a_revival_undoes_nothing_and_shares_no_id() {
    let (mut cluster, missed) = lose_the_voters_that_know_of_a_collection();
    let late = cluster.kill("f");
    for at in ["d", "e"] {
        let disk = cluster.kill(at);
        cluster.start_waiving(at, config(at), disk, reviving_without([ServerId(5)]));
    }
    ["a", "b", "c"].iter().for_each(|at| start_reviving(&mut cluster, at, "d", Arc::default()));
    cluster.run_for(15);
    assert!(create(&mut cluster, "d", "new") > missed);
    cluster.start("f", config("f"), late);
    cluster.run_for(5);
    for address in ["a", "d", "f"] {
        assert_eq!(names(&cluster, address), ["new"]);
    }
}

/// The leader `a` is cut off, and its log ends in changes that are never committed. `b` is down. The other voters
/// create `later`, which only `f` hears of, and lose their disks. Returns the disk of `b` too.
fn depose_and_lose(abandoned: Vec<Request>, later: &[&str]) -> (Cluster, Arc<MemoryDisk>) {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    let laggard = depose(&mut cluster, abandoned);
    later.iter().for_each(|name| _ = create(&mut cluster, "f", name));
    lose_the_other_voters(&mut cluster);
    (cluster, laggard)
}

fn depose(cluster: &mut Cluster, abandoned: Vec<Request>) -> Arc<MemoryDisk> {
    cluster.run_for(5);
    let laggard = cluster.kill("b");
    cluster.run_for(2);
    let leader = cluster.hosts["a"].node.inspect().unwrap().0.leader(METADATA_GROUP);
    assert_eq!(leader, cluster.metadata("a").server_at("a"));
    cluster.cuts = ["c", "d", "e", "f"].iter().flat_map(|&to| [("a", to), (to, "a")]).collect();
    for (id, request) in (1 << 32..).zip(abandoned) {
        cluster.give("a", Input::Request(RequestId(id), request));
    }
    cluster.run_for(15);
    laggard
}

fn lose_the_other_voters(cluster: &mut Cluster) {
    cluster.run_for(2);
    ["c", "d", "e"].iter().for_each(|address| drop(cluster.kill(address)));
    cluster.cuts.clear();
}

/// Revives the metadata from `a`, and from `b` if it has a disk. With `restarts`, those two restart
/// once `a` has committed its log, and before it has settled which version to go on from.
fn revive_the_deposed(cluster: &mut Cluster, b: Option<Arc<MemoryDisk>>, restarts: bool) {
    let start = |cluster: &mut Cluster, at: &str, disk| {
        let config = Config { join: vec!["f".into()], ..config(at) };
        cluster.start_waiving(at, config, disk, reviving_without([ServerId(5)]));
    };
    start(cluster, "b", b.unwrap_or_default());
    ["c", "d", "e"].iter().for_each(|at| start(cluster, at, Arc::default()));
    let disk = cluster.kill("a");
    start(cluster, "a", disk);
    if restarts {
        cluster.until("it leads", |cluster| {
            let groups = cluster.hosts["a"].node.inspect().map(|(groups, _)| groups);
            groups.is_some_and(|groups| groups.holds_lease(ServerId(0), METADATA_GROUP))
        });
        for at in ["a", "b"] {
            let disk = cluster.kill(at);
            start(cluster, at, disk);
        }
    }
}

/// Whether `b` survives, and whether the survivors restart.
const REVIVALS: [(bool, bool); 4] = [(false, false), (true, false), (false, true), (true, true)];

fn idle_changes(count: usize) -> Vec<Request> {
    Vec::from_iter((0..count).map(|_| Request::Change(MetadataCommand::HoldFormat(false))))
}

fn change(cluster: &mut Cluster, address: &str, command: MetadataCommand) {
    let reply = cluster.ask(address, Request::Change(command));
    assert!(matches!(reply, Reply::Changed { .. }), "{reply:?}");
}

/// Returns the collections on which all agree, once one more has been created.
fn agreed_names(cluster: &mut Cluster) -> Vec<String> {
    cluster.run_for(20);
    create(cluster, "f", "new");
    cluster.run_for(2);
    for address in ["a", "b", "c", "f"] {
        assert_eq!(names(cluster, address), names(cluster, "f"));
        let warnings = cluster.warnings(address);
        assert!(!warnings.iter().any(|warning| warning.contains("is down")), "{warnings:?}");
    }
    names(cluster, "f")
}

#[test]
fn changes_that_were_never_committed_do_not_outbid_a_copy_at_a_revival() {
    for (changes, b_survives) in [(1, false), (5, false), (1, true), (5, true)] {
        let change = |_| Request::Change(MetadataCommand::HoldFormat(false));
        let (mut cluster, laggard) = depose_and_lose((0..changes).map(change).collect(), &["kept"]);
        start_reviving(&mut cluster, "b", "f", if b_survives { laggard } else { Arc::default() });
        ["c", "d", "e"].iter().for_each(|at| start_reviving(&mut cluster, at, "f", Arc::default()));
        restart_reviving(&mut cluster, "a");
        assert_eq!(agreed_names(&mut cluster), ["kept", "new"]);
    }
}

#[test]
fn changes_that_were_never_committed_do_not_outbid_one_that_gives_out_no_id() {
    for ((b_survives, restarts), changes) in REVIVALS.into_iter().flat_map(|r| [(r, 1), (r, 5)]) {
        let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
        let laggard = depose(&mut cluster, idle_changes(changes));
        change(&mut cluster, "f", MetadataCommand::HoldFormat(true));
        lose_the_other_voters(&mut cluster);
        revive_the_deposed(&mut cluster, b_survives.then_some(laggard), restarts);
        agreed_names(&mut cluster);
        assert!(cluster.metadata("a").is_format_held, "{b_survives}, {restarts}, {changes}");
    }
}

/// `a` and `f` in format 3, as `depose_and_lose(idle_changes(5), &["kept"])` leaves them.
const DEPOSED_IN_FORMAT_3: &str = "deposed-leader-in-format-3";

#[test]
fn changes_that_were_never_committed_in_format_3_do_not_outbid_a_copy() {
    let mut cluster = Cluster::migrated(DEPOSED_IN_FORMAT_3, &["a", "f"]);
    revive_the_deposed(&mut cluster, None, false);
    assert_eq!(agreed_names(&mut cluster), ["kept", "new"]);
}

/// Has one collection, "second", with its replicas on `d`, `e` and `f`.
fn a_collection_away_from_the_leader() -> (Cluster, CollectionId) {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    let [first, second] = ["first", "second"].map(|name| create(&mut cluster, "a", name));
    change(&mut cluster, "a", MetadataCommand::Drop(first));
    assert!((3..6).all(|server| cluster.metadata("a").replicas_on(ServerId(server)) == 1));
    assert_eq!(cluster.write("a", second, upsert(1)), WriteOutcome::Saved);
    (cluster, second)
}

#[test]
fn a_dropped_collection_stays_dropped_beside_changes_that_were_never_committed() {
    for (b_survives, restarts) in REVIVALS {
        let (mut cluster, collection) = a_collection_away_from_the_leader();
        let laggard = depose(&mut cluster, idle_changes(9));
        change(&mut cluster, "f", MetadataCommand::Drop(collection));
        lose_the_other_voters(&mut cluster);
        revive_the_deposed(&mut cluster, b_survives.then_some(laggard), restarts);
        assert_eq!(agreed_names(&mut cluster), ["new"], "{b_survives}, {restarts}");
    }
}

#[test]
fn a_drop_that_was_never_committed_deletes_nothing_at_a_revival() {
    for ((b_survives, restarts), later) in REVIVALS.into_iter().flat_map(|r| [(r, 0), (r, 1)]) {
        let (mut cluster, collection) = a_collection_away_from_the_leader();
        let laggard =
            depose(&mut cluster, vec![Request::Change(MetadataCommand::Drop(collection))]);
        (0..later).for_each(|_| change(&mut cluster, "f", MetadataCommand::HoldFormat(false)));
        assert_eq!(cluster.write("f", collection, upsert(2)), WriteOutcome::Saved);
        lose_the_other_voters(&mut cluster);
        restart_reviving(&mut cluster, "f");
        revive_the_deposed(&mut cluster, b_survives.then_some(laggard), restarts);
        assert_eq!(agreed_names(&mut cluster), ["second", "new"], "{b_survives}, {restarts}");
        assert_eq!(cluster.stored("a", collection), [1, 2]);
    }
}

/// The lost voters may have committed such a change, and acknowledged it.
#[test]
fn a_change_that_only_a_survivors_log_has_is_kept_if_it_follows_from_the_newest_copy() {
    for (b_survives, restarts) in REVIVALS {
        let logged = Request::Create(Settings { name: "logged".into(), ..settings() });
        let (mut cluster, laggard) = depose_and_lose(vec![logged], &[]);
        revive_the_deposed(&mut cluster, b_survives.then_some(laggard), restarts);
        assert_eq!(agreed_names(&mut cluster), ["logged", "new"], "{b_survives}, {restarts}");
    }
}

#[test]
fn a_drop_that_a_revival_undoes_is_not_acknowledged() {
    let (mut cluster, collection) = a_collection_away_from_the_leader();
    cluster.run_for(5);
    ["c", "d", "e"].iter().for_each(|at| drop(cluster.kill(at)));
    let id = RequestId(1 << 32);
    cluster.give("a", Input::Request(id, Request::Change(MetadataCommand::Drop(collection))));
    ["c", "d", "e"].iter().for_each(|at| start_reviving(&mut cluster, at, "f", Arc::default()));
    restart_reviving(&mut cluster, "b");
    cluster.run_for(20);
    assert_eq!(cluster.metadata("a").revivals(), 1);
    let is_acknowledged = matches!(cluster.replies[&id], Reply::Changed { .. });
    assert!(!is_acknowledged || names(&cluster, "a").is_empty());
}

#[test]
fn a_server_whose_copy_contradicts_a_revived_log_is_not_ignored_whenever_it_returns() {
    for (seconds, b_survives) in (0..8).flat_map(|seconds| [(seconds, false), (seconds, true)]) {
        let abandoned = Request::Create(Settings { name: "abandoned".into(), ..settings() });
        let (mut cluster, laggard) = depose_and_lose(vec![abandoned], &["one", "two", "three"]);
        let late = cluster.kill("f");
        let mut disks = empty_disks(5);
        disks[0] = cluster.kill("a");
        if b_survives {
            disks[1] = laggard;
        }
        for (at, disk) in ["a", "b", "c", "d", "e"].into_iter().zip(disks) {
            cluster.start_waiving(at, config(at), disk, reviving_without([ServerId(5)]));
        }
        cluster.run_for(seconds);
        cluster.start("f", config("f"), late);
        agreed_names(&mut cluster);
    }
}

#[test]
fn the_metadata_is_revived_from_a_copy_when_no_voter_survives() {
    let voters = ["a", "b", "c", "d", "e"];
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    let disk = cluster.kill("f");
    cluster.hosts.clear();
    start_reviving(&mut cluster, "f", "a", disk);
    voters.iter().for_each(|at| start_reviving(&mut cluster, at, "f", Arc::default()));
    cluster.run_for(20);
    let warnings = cluster.warnings("f");
    let is_leaderless = warnings.iter().any(|warning| warning.contains("metadata has no leader"));
    assert!(!is_leaderless, "{warnings:?}");
    let collection = create(&mut cluster, "b", "new");
    assert_eq!(cluster.write("c", collection, upsert(1)), WriteOutcome::Saved);
    ["a", "b", "c", "d", "e"].iter().for_each(|address| cluster.until_ready(address));
    cluster.kill("a");
    cluster.run_for(3);
    create(&mut cluster, "f", "another");
}

#[test]
fn the_metadata_is_revived_from_a_copy_in_the_oldest_format() {
    let mut cluster = Cluster::migrated(DEPOSED_IN_FORMAT_3, &["f"]);
    let voters = ["a", "b", "c", "d", "e"];
    let disk = cluster.kill("f");
    cluster.hosts.clear();
    start_reviving(&mut cluster, "f", "a", disk);
    voters.iter().for_each(|at| start_reviving(&mut cluster, at, "f", Arc::default()));
    cluster.run_for(20);
    create(&mut cluster, "b", "new");
    assert_eq!(names(&cluster, "b"), ["kept", "new"]);
}

#[test]
fn the_metadata_is_revived_from_the_newest_copy_and_only_once_every_server_has_answered() {
    let voters = ["a", "b", "c", "d", "e"];
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f", "g"]);
    let behind = cluster.kill("f");
    cluster.run_for(2);
    let missed = create(&mut cluster, "a", "missed");
    cluster.run_for(2);
    let ahead = cluster.kill("g");
    cluster.hosts.clear();
    start_reviving(&mut cluster, "f", "a", behind);
    voters.iter().for_each(|at| start_reviving(&mut cluster, at, "f", Arc::default()));
    cluster.run_for(20);
    assert!(cluster.warnings("a").iter().any(|warning| warning.contains("metadata has no leader")));

    cluster.start("g", config("g"), ahead);
    cluster.run_for(20);
    assert!(create(&mut cluster, "f", "new") > missed);
    assert_eq!(names(&cluster, "f"), ["missed", "new"]);
}

/// Returns the collection, and the servers of its one partition.
fn one_partition_among_six() -> (Cluster, CollectionId, Vec<String>) {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let metadata = cluster.metadata("a");
    let placement = metadata.partitions.values().flat_map(|partition| &partition.placement);
    let holders = placement.map(|server| metadata.servers[server].endpoint.to_string()).collect();
    (cluster, collection, holders)
}

fn is_any_lost(cluster: &mut Cluster, asked: &str) -> bool {
    cluster.warnings(asked).iter().any(|warning| warning.contains("vectors are lost"))
}

#[test]
fn a_partition_is_given_up_only_under_revive_and_then_takes_no_write() {
    let (mut cluster, collection, holders) = one_partition_among_six();
    holders.iter().for_each(|at| drop(cluster.kill(at)));
    for at in &holders {
        cluster.start(at, Config { join: vec!["f".into()], ..config(at) }, Arc::default());
    }
    cluster.run_for(20);
    assert!(!is_any_lost(&mut cluster, "f"));

    let disk = cluster.kill("d");
    start_reviving(&mut cluster, "d", "f", disk);
    cluster.run_for(20);
    assert!(is_any_lost(&mut cluster, "f"));
    assert_eq!(cluster.write("f", collection, upsert(2)), WriteOutcome::Refused(Refusal::Sealed));
}

#[test]
fn a_partition_is_not_given_up_while_a_server_that_answers_has_a_replica() {
    let (mut cluster, collection, holders) = one_partition_among_six();
    holders[1..].iter().for_each(|at| drop(cluster.kill(at)));
    holders[1..].iter().for_each(|at| start_reviving(&mut cluster, at, "f", Arc::default()));
    restart_reviving(&mut cluster, "d");
    cluster.run_for(30);
    assert!(!is_any_lost(&mut cluster, "f"));
    let disk = cluster.kill(&holders[0]);
    start_reviving(&mut cluster, &holders[0], "f", disk);
    holders.iter().for_each(|address| cluster.until_ready(address));
    assert_eq!(cluster.stored("f", collection), [1]);
}

#[test]
fn servers_that_are_only_down_or_cut_off_are_not_taken_for_lost() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    let laggard = cluster.kill("a");
    cluster.run_for(3);
    assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);
    let down = cluster.kill("b");
    cluster.cuts = vec![("a", "c"), ("c", "a")];
    let without_all = reviving_without(cluster.metadata("c").servers.keys().copied());
    cluster.start_waiving("a", config("a"), laggard, without_all);
    cluster.run_for(30);
    assert_ne!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    cluster.cuts.clear();
    cluster.start("b", config("b"), down);
    ["a", "b", "c"].iter().for_each(|address| cluster.until_ready(address));
    assert_eq!(cluster.stored("a", collection), [1]);
}

fn swap_disks(
    cluster: &mut Cluster,
    at: &[String],
    disks: Vec<Arc<MemoryDisk>>,
) -> Vec<Arc<MemoryDisk>> {
    let former = at.iter().map(|at| cluster.kill(at)).collect();
    for (at, disk) in at.iter().zip(disks) {
        cluster.start(at, Config { join: vec!["f".into()], ..config(at) }, disk);
    }
    former
}

fn empty_disks(count: usize) -> Vec<Arc<MemoryDisk>> {
    (0..count).map(|_| Arc::default()).collect()
}

fn restart_reviving(cluster: &mut Cluster, address: &str) {
    let disk = cluster.kill(address);
    start_reviving(cluster, address, "f", disk);
}

/// The volumes had only failed to mount. They come back one at a time, so that the partition that
/// has taken their place could rebuild each.
#[test]
fn disks_that_come_back_after_their_partition_was_given_up_are_kept_and_can_be_read() {
    let (mut cluster, collection, holders) = one_partition_among_six();
    let real = swap_disks(&mut cluster, &holders, empty_disks(3));
    restart_reviving(&mut cluster, "d");
    cluster.run_for(20);
    assert!(is_any_lost(&mut cluster, "f"));
    for (at, disk) in holders.iter().zip(&real) {
        let stand_in = swap_disks(&mut cluster, std::slice::from_ref(at), vec![disk.clone()]);
        cluster.run_for(10);
        let failure = cluster.hosts[at].node.failure();
        assert!(matches!(failure, Some(Failure::GivenUp { .. })), "{failure:?}");
        swap_disks(&mut cluster, std::slice::from_ref(at), stand_in);
        cluster.run_for(10);
    }

    cluster.hosts.clear();
    for at in ["a", "b", "c", "d", "e", "f"] {
        let disk = holders.iter().position(|holder| holder == at).map(|at| real[at].clone());
        start_reviving(&mut cluster, at, &holders[0], disk.unwrap_or_default());
    }
    cluster.run_for(20);
    assert_eq!(cluster.stored("f", collection), [1]);
}

#[test]
fn a_replica_is_not_replaced_by_an_empty_partition_before_its_server_hears_of_the_loss() {
    let (mut cluster, _, holders) = one_partition_among_six();
    create(&mut cluster, "a", "in every copy");
    let partition = *cluster.metadata("a").partitions.keys().next().unwrap();
    let real = swap_disks(&mut cluster, &holders, empty_disks(3));
    restart_reviving(&mut cluster, "d");
    cluster.run_for(20);
    assert!(is_any_lost(&mut cluster, "f"));
    cluster.lost_text = Some("in every copy");
    start_reviving(&mut cluster, &holders[0], "f", real[0].clone());
    cluster.run_for(20);
    let (groups, _) = cluster.hosts[&holders[0]].node.inspect().unwrap();
    assert!(groups.is_admitted() && groups.status(partition).is_some());
    assert_eq!(groups.revivals(partition), 0);
}

#[test]
fn a_partition_is_not_given_up_while_a_log_that_was_set_aside_may_hold_it() {
    let (mut cluster, collection, holders) = one_partition_among_six();
    let disks = Vec::from_iter(holders.iter().map(|at| cluster.hosts[at].disk.clone()));
    let each_file = |prefix: &str, act: &dyn Fn(&MemoryDisk, &str)| {
        for disk in &disks {
            let names = disk.list().unwrap();
            names.iter().filter(|name| name.starts_with(prefix)).for_each(|name| act(disk, name));
        }
    };
    let remove = |disk: &MemoryDisk, name: &str| disk.remove(name).unwrap();
    each_file("enrolment-", &remove);
    swap_disks(&mut cluster, &holders, disks.clone());
    restart_reviving(&mut cluster, "d");
    cluster.run_for(30);
    assert!(!is_any_lost(&mut cluster, "f"));

    each_file("log-0", &remove);
    each_file("reached-log-", &remove);
    let prefix = "set-aside-1-";
    each_file(prefix, &|disk, name| disk.rename(name, &name[prefix.len()..]).unwrap());
    swap_disks(&mut cluster, &holders, disks);
    cluster.run_for(20);
    assert_eq!(cluster.stored("f", collection), [1]);
}

/// Every server was once told to revive.
#[test]
fn an_earlier_revival_gives_up_nothing_at_a_later_loss() {
    for (lost, restarts) in [(3, true), (3, false), (2, true), (2, false)] {
        let all = ["a", "b", "c", "d", "e", "f"];
        let (mut cluster, collection, holders) = one_partition_among_six();
        all.iter().for_each(|at| restart_reviving(&mut cluster, at));
        cluster.run_for(10);
        let real = Vec::from_iter(holders[..lost].iter().map(|at| cluster.kill(at)));
        let joining = |at: &str| Config { join: vec!["f".into()], ..config(at) };
        holders[..lost].iter().for_each(|at| cluster.start(at, joining(at), Arc::default()));
        if restarts {
            cluster.run_for(2);
            for at in all {
                let disk = cluster.kill(at);
                cluster.start(at, joining(at), disk);
            }
        }
        cluster.run_for(30);
        assert!(!is_any_lost(&mut cluster, "f"));
        assert_ne!(cluster.write("f", collection, upsert(2)), WriteOutcome::Saved);

        swap_disks(&mut cluster, &holders[..lost], real);
        cluster.run_for(20);
        assert_eq!(cluster.write("f", collection, upsert(2)), WriteOutcome::Saved);
        assert_eq!(cluster.stored("f", collection), [1, 2]);
    }
}

#[test]
fn a_revival_can_be_asked_for_again() {
    let (mut cluster, collection, holders) = one_partition_among_six();
    restart_reviving(&mut cluster, &holders[0]);
    cluster.run_for(10);
    swap_disks(&mut cluster, &holders[1..], empty_disks(2));
    let disk = cluster.hosts[&holders[0]].disk.clone();
    swap_disks(&mut cluster, &holders[..1], vec![disk]);
    restart_reviving(&mut cluster, &holders[0]);
    cluster.run_for(20);
    assert_eq!(cluster.stored("f", collection), [1]);
}

#[test]
fn the_metadatas_former_voters_acknowledge_nothing_if_their_disks_come_back() {
    let voters = ["a", "b", "c", "d", "e"].map(String::from);
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e", "f"]);
    let real = swap_disks(&mut cluster, &voters, empty_disks(5));
    restart_reviving(&mut cluster, "f");
    cluster.run_for(20);
    create(&mut cluster, "f", "kept");
    swap_disks(&mut cluster, &voters, real);
    cluster.run_for(20);
    let reply = cluster.ask("f", Request::Create(Settings { name: "new".into(), ..settings() }));
    cluster.run_for(5);
    let exists = names(&cluster, "f").contains(&"new".into());
    assert!(exists || !matches!(reply, Reply::Changed { .. }), "{reply:?}");
}

/// Empties one of a partition's two voters, as a third server joins.
fn lose_one_of_two(lost: &str, survivor: &str) -> (Cluster, CollectionId) {
    let mut cluster = Cluster::of(&["a"]);
    let collection = cluster.create();
    cluster.start("b", config("b"), Arc::default());
    cluster.run_for(10);
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    cluster.start("c", config("c"), Arc::default());
    cluster.until("it has joined", |cluster| cluster.hosts["c"].api_view.is_some());
    cluster.kill(lost);
    cluster.start(lost, Config { join: vec![survivor.into()], ..config(lost) }, Arc::default());
    cluster.run_for(30);
    (cluster, collection)
}

#[test]
#[should_panic(expected = "known issue H19")]
fn known_issue_h19_a_cluster_that_is_growing_to_three_outlives_the_loss_of_either_disk() {
    for (lost, survivor) in [("a", "b"), ("b", "a")] {
        let (mut cluster, collection) = lose_one_of_two(lost, survivor);
        let warnings = cluster.warnings(survivor);
        assert!(warnings.is_empty(), "known issue H19: {warnings:?}");
        assert_eq!(cluster.write(lost, collection, upsert(2)), WriteOutcome::Saved);
        assert_eq!(cluster.stored("c", collection), [1, 2]);
    }
}

fn revive_one_of_two(lost: &str, survivor: &str) {
    let (mut cluster, collection) = lose_one_of_two(lost, survivor);
    let outcome = cluster.write(survivor, collection, upsert(3));
    assert!(matches!(outcome, WriteOutcome::Refused(_)), "{outcome:?}");

    let disk = cluster.kill(survivor);
    start_reviving(&mut cluster, survivor, "c", disk);
    ["a", "b", "c"].iter().for_each(|address| cluster.until_ready(address));
    assert_eq!(cluster.write(lost, collection, upsert(2)), WriteOutcome::Saved);
    assert_eq!(cluster.stored("c", collection), [1, 2]);
}

#[test]
fn one_of_two_voters_refuses_writes_until_it_is_revived_and_then_has_lost_nothing() {
    revive_one_of_two("a", "b");
    revive_one_of_two("b", "a");
}

/// Server `a` is paused, and `b` goes on with whatever stands in for it. Then `a` resumes, beside a `b`
/// whose volume has failed to mount. It cannot tell that from a `b` that has been down all the while.
fn resume_beside_an_empty_partner(stand_in: fn(&MemoryDisk) -> MemoryDisk) {
    let mut cluster = Cluster::of(&["a", "b"]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    cluster.run_for(3);
    let paused = cluster.hosts.remove("a").unwrap();
    let joining_b = Config { join: vec!["b".into()], ..config("a") };
    cluster.start("a", joining_b, Arc::new(stand_in(&paused.disk)));
    cluster.run_for(30);
    let is_saved = cluster.write("b", collection, upsert(2)) == WriteOutcome::Saved;

    cluster.kill("b");
    cluster.hosts.insert("a".into(), paused);
    cluster.start("b", config("b"), Arc::default());
    cluster.run_for(30);
    let get = Request::Operate(collection, Operation::Get(vec![2.into()]), Duration::from_secs(5));
    if let Reply::Operated(WritePathReply::Found(found)) = cluster.ask("a", get) {
        assert!(!is_saved || found.len() == 1, "a saved write is missing");
    }
}

#[test]
fn one_of_two_voters_does_not_go_on_alone_after_an_empty_server_stood_in_for_it() {
    resume_beside_an_empty_partner(|_| MemoryDisk::new());
}

#[test]
fn one_of_two_voters_does_not_go_on_alone_after_its_clone_stood_in_for_it() {
    resume_beside_an_empty_partner(MemoryDisk::image);
}
