//! What `prune` must keep and must delete, whatever runs beside it.

use std::pin::{Pin, pin};
use std::task::Poll;

use super::*;

/// Runs `work` until it has made `steps` calls to the store, or rounds of concurrent calls. The runtime
/// must have one blocking thread, which is held while `work` is polled so that no call returns early.
async fn run_for<T>(steps: usize, mut work: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    for _ in 0..steps {
        let (release, released) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || released.recv());
        if let Poll::Ready(outcome) = futures::poll!(work.as_mut()) {
            return Some(outcome);
        }
        // Its uploads are tasks of their own.
        tokio::task::yield_now().await;
        drop(release);
        tokio::task::spawn_blocking(|| ()).await.unwrap();
        tokio::time::advance(Duration::from_secs(60)).await;
    }
    None
}

async fn resume<T>(outcome: Option<T>, work: impl Future<Output = T>) -> T {
    match outcome {
        Some(outcome) => outcome,
        None => work.await,
    }
}

impl Folder {
    fn age(&self) {
        for file in self.files() {
            fs::File::open(file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
    }

    async fn back_up_on(&self, cluster: &str, replica: &Replica) -> Name {
        let (claim, manifest) = self.write(vec![replica.watch().cut()]).await;
        let manifest = Manifest { cluster: cluster.into(), ..manifest };
        claim.hold_for(claim.finish(&manifest)).await.unwrap();
        manifest.name
    }
}

/// Pauses a backup for long, and then a prune. That backup ends, a further one is made, and the prune
/// ends. Returns whether each had ended before its pause.
async fn interleave(backup_steps: usize, prune_steps: usize) -> (bool, bool) {
    let (folder, mut replica) = (Folder::new(), Replica::with(0..4));
    folder.back_up(&Replica::with(9..10)).await;
    folder.back_up(&replica).await;
    replica.put(4, 1);
    let mut backup = pin!(async {
        let (claim, manifest) = folder.write(vec![replica.watch().cut()]).await;
        claim.finish(&manifest).await.map(|()| manifest.name)
    });
    let mut prune = pin!(folder.prune(1));
    let backed_up = run_for(backup_steps, backup.as_mut()).await;
    folder.age();
    let pruned = run_for(prune_steps, prune.as_mut()).await;
    let had_ended = (backed_up.is_some(), pruned.is_some());

    let backed_up = resume(backed_up, backup).await;
    folder.back_up(&replica).await;
    if let Err(refusal) = resume(pruned, prune).await {
        assert!(format!("{refusal:#}").contains("is running"), "{refusal:#}");
    }
    let names = folder.repository.names().await.unwrap();
    let at = format!("paused after {backup_steps} and {prune_steps} steps");
    assert!(backed_up.is_ok() || prune_steps > 0, "{at}");
    for name in names {
        folder.read(Some(name)).await.expect(&at);
    }
    assert_eq!(folder.read(None).await.unwrap(), replica.points, "{at}");
    had_ended
}

fn stepped_runtime() -> tokio::runtime::Runtime {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).max_blocking_threads(1).build().unwrap()
}

#[test]
fn a_backup_that_was_overtaken_and_pruned_while_paused_is_never_listed() {
    let has_ended = async |steps| {
        let folder = Folder::new();
        let mut paused = pin!(async {
            let (claim, manifest) = folder.write(vec![Replica::with(0..4).watch().cut()]).await;
            claim.finish(&manifest).await
        });
        if run_for(steps, paused.as_mut()).await.is_some() {
            return true;
        }
        folder.back_up(&Replica::with(9..10)).await;
        folder.age();
        folder.prune(2).await.unwrap();
        let _ = paused.await;
        for name in folder.repository.names().await.unwrap() {
            assert!(folder.read(Some(name)).await.is_ok(), "paused after {steps} steps");
        }
        folder.age();
        folder.prune(2).await.unwrap();
        false
    };
    assert!((0..).find(|&steps| stepped_runtime().block_on(has_ended(steps))) > Some(10));
}

#[test]
fn every_listed_backup_is_whole_wherever_a_backup_and_a_prune_are_paused() {
    let runtime = stepped_runtime();
    let mut steps = (0, 0);
    loop {
        steps = match runtime.block_on(interleave(steps.0, steps.1)) {
            (true, true) => break,
            (false, true) => (steps.0 + 1, 0),
            (_, false) => (steps.0, steps.1 + 1),
        };
    }
    assert!(steps.0 > 10 && steps.1 > 10, "{steps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_renews_its_mark_is_running_whatever_the_clocks_say() {
    let (folder, replica) = (Folder::new(), Replica::with(0..9));
    let (claim, manifest) = folder.write(vec![replica.watch().cut()]).await;
    folder.age();
    let pruned = claim.hold_for(async {
        let pruned = folder.prune(1).await;
        claim.finish(&manifest).await.unwrap();
        pruned
    });
    assert!(format!("{:#}", pruned.await.err().unwrap()).contains("is running"));
    assert_eq!(folder.read(None).await.unwrap(), replica.points);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_backup_is_refused_and_is_pruned_only_once_it_has_fallen_silent() {
    let folder = Folder::new();
    let (claim, manifest) = folder.write(vec![Replica::with(0..9).watch().cut()]).await;
    for file in folder.files() {
        fs::copy(&file, format!("{}#1", file.display())).unwrap();
    }
    assert!(folder.read(Some(manifest.name)).await.is_err());
    assert!(folder.prune(1).await.is_err());
    folder.age();
    folder.prune(1).await.unwrap();
    assert_eq!(folder.files(), [] as [PathBuf; 0]);
    assert!(claim.finish(&manifest).await.is_err());
}

#[tokio::test]
async fn the_last_whole_backup_is_never_pruned() {
    let (folder, replica) = (Folder::new(), Replica::with(0..9));
    let (whole, its_files) = (folder.back_up(&replica).await.name, folder.files());
    folder.back_up(&Replica::with(10..19)).await;
    for file in folder.contents().into_iter().filter(|file| !its_files.contains(file)) {
        let sound = fs::read(&file).unwrap();
        // Without its manifest, the newer backup would not exist.
        let is_manifest = file.extension().is_some_and(|kind| kind == "json");
        for damage in &DAMAGES[is_manifest.into()..] {
            damage(&file);
            assert!(folder.prune(1).await.is_err(), "{file:?}");
            assert_eq!(folder.read(Some(whole)).await.unwrap(), replica.points);
            fs::write(&file, &sound).unwrap();
        }
    }
    assert_eq!(folder.prune(1).await.unwrap().backups, 1);
}

#[tokio::test]
async fn a_kept_backup_whose_manifest_is_damaged_loses_no_file_until_that_is_deleted() {
    let (folder, replica) = (Folder::new(), Replica::with(0..9));
    folder.back_up(&Replica::with(10..19)).await;
    let manifest = format!("{}.json", folder.back_up(&Replica::with(20..29)).await.name);
    folder.back_up(&replica).await;
    let files = folder.files();
    let file = files.iter().find(|file| file.ends_with(&manifest)).unwrap();
    DAMAGES[1](file);
    let refusal = format!("{:#}", folder.prune(2).await.err().unwrap());
    assert!(refusal.contains(&format!("delete {manifest}")), "{refusal}");
    assert_eq!(folder.files(), files);
    fs::remove_file(file).unwrap();
    assert!(folder.prune(2).await.unwrap().bytes > 0);
    assert_eq!(folder.read(None).await.unwrap(), replica.points);
}

#[tokio::test]
async fn each_cluster_keeps_its_own_backups_until_it_is_called_replaced() {
    let (folder, mut names) = (Folder::new(), Vec::new());
    for (id, cluster) in (0..).zip(["live", "live", "staging", "staging"]) {
        names.push(folder.back_up_on(cluster, &Replica::with([id])).await);
    }
    folder.prune(1).await.unwrap();
    assert_eq!(folder.repository.names().await.unwrap(), [names[1], names[3]].into());
    assert_eq!(folder.read(Some(names[1])).await.unwrap(), [(1, 1)].into());
    prune(&folder.repository, NonZeroUsize::MIN, &["live".into()]).await.unwrap();
    assert_eq!(folder.repository.names().await.unwrap(), [names[3]].into());
}

#[tokio::test(start_paused = true)]
async fn backups_that_begin_together_behind_the_last_one_get_different_names() {
    let folder = Folder::new();
    fs::create_dir(folder.dir.path().join("c")).unwrap();
    fs::write(folder.dir.path().join("c/2999-01-01T000000.000Z.json"), "").unwrap();
    let claims = futures::future::try_join_all([(); 4].map(|()| Claim::new(&folder.repository)));
    assert_eq!(BTreeSet::from_iter(claims.await.unwrap().iter().map(|it| it.name)).len(), 4);
}

#[tokio::test]
async fn a_damaged_manifest_is_never_taken_for_another_clusters() {
    for is_tagged in [true, false] {
        let folder = Folder::new();
        let live = folder.back_up_on("live", &Replica::with([1])).await;
        if !is_tagged {
            fs::remove_file(folder.manifest_path(live).with_extension("live.cluster")).unwrap();
        }
        folder.back_up_on("staging", &Replica::with([2])).await;
        fs::write(folder.manifest_path(live), "").unwrap();
        let newest = folder.repository.newest_of_each_cluster().await.ok();
        assert_eq!(newest.map(|it| it.len()), is_tagged.then_some(2));
        let files = folder.files();
        assert!(folder.prune(1).await.is_err());
        assert!(files.iter().all(|file| file.exists()));
    }
}

#[tokio::test]
async fn an_old_manifest_that_cannot_be_read_stops_nothing() {
    let (folder, replica) = (Folder::new(), Replica::with(0..9));
    let (old, new) = (folder.back_up(&replica).await.name, folder.back_up(&replica).await.name);
    // Reading the start of a process's memory fails with EIO.
    fs::remove_file(folder.manifest_path(old)).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", folder.manifest_path(old)).unwrap();
    assert_eq!(folder.repository.names().await.unwrap(), [old, new].into());
    assert_eq!(folder.repository.newest_of_each_cluster().await.unwrap().len(), 1);
    assert_eq!(folder.prune(1).await.unwrap().backups, 1);
    assert_eq!(folder.read(None).await.unwrap(), replica.points);
}
