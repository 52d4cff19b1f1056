//! Backups of replicas that are changed by hand, at the worst moments.

mod pruning;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::num::NonZeroUsize;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use tempfile::TempDir;
use trellis_api::CollectionSettings;
use trellis_backup::{
    Claim, Contents, Host, Manifest, Name, Place, Pruned, Repository, copy, prune,
};
use trellis_graph::Graph;
use trellis_store::{
    Blobs, CheckpointOptions, Cut, MemoryDisk, Record, SharedIndex, VectorIndex, Watch,
};
use trellis_types::{Address, CellId, PartitionId};

const DIM: usize = 64;
const DAMAGES: [fn(&Path); 2] = [
    |file| fs::remove_file(file).unwrap(),
    |file| {
        let mut bytes = fs::read(file).unwrap();
        bytes[20] ^= 1;
        fs::write(file, bytes).unwrap();
    },
];

/// Each id's revision, which also makes its vector and its payload.
type Points = BTreeMap<u64, u8>;

struct Idle;

impl Host for Idle {
    async fn pay(&mut self, _: Duration, _: u64) -> Result<()> {
        Ok(())
    }

    fn reserve(&mut self, _: u64) -> bool {
        true
    }
}

struct Replica {
    index: Arc<SharedIndex>,
    addresses: BTreeMap<u64, Address>,
    points: Points,
}

impl Replica {
    fn with(ids: impl IntoIterator<Item = u64>) -> Self {
        let index = VectorIndex::new(settings().schema(), Graph::new(DIM, 4));
        let (addresses, points) = Default::default();
        let mut replica = Self { index: Arc::new(SharedIndex::new(index)), addresses, points };
        ids.into_iter().for_each(|id| replica.put(id, 1));
        replica
    }

    fn put(&mut self, id: u64, revision: u8) {
        self.remove(id);
        let (vector, payload) = ([revision; 4 * DIM], vec![revision; id as usize % 3]);
        let mut index = self.index.write();
        let place = index.records.push(Record::new(id.into(), revision.into(), &vector, &payload));
        let address = index.graph.insert(CellId(id as u32 % 5), &[id as f32; DIM], place);
        index.records.set_last_address(address);
        self.addresses.insert(id, address);
        self.points.insert(id, revision);
    }

    fn remove(&mut self, id: u64) {
        if let Some(address) = self.addresses.remove(&id) {
            let mut index = self.index.write();
            index.note_removal(address);
            index.graph.tombstone(address);
            self.points.remove(&id);
        }
    }

    fn checkpoint(&self, blobs: &Blobs) {
        let options = CheckpointOptions { patience: 0.0, ..CheckpointOptions::default() };
        let mut checkpoint = self.index.capture(options).write(blobs).unwrap();
        while !self.index.install(&mut checkpoint) {}
    }

    fn watch(&self) -> Watch {
        Watch::new(self.index.clone())
    }
}

fn settings() -> CollectionSettings {
    CollectionSettings::new(DIM as u32)
}

struct Folder {
    dir: TempDir,
    repository: Repository,
}

impl Folder {
    fn new() -> Self {
        // In memory, thousands of syncs take no time.
        let dir = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        Self { repository: Place::Directory(dir.path().into()).open("c").unwrap(), dir }
    }

    async fn write(&self, cuts: Vec<Cut>) -> (Claim, Manifest) {
        let claim = Claim::new(&self.repository).await.unwrap();
        let (name, last) = (claim.name, self.repository.find(None).await.ok());
        let (mut parts, mut rows, mut new_bytes) = (BTreeMap::new(), 0, 0);
        for (partition, cut) in (0..).zip(cuts) {
            rows += cut.rows();
            let earlier = last.as_ref().map(|last| last.parts[&partition]);
            let copied =
                copy(&self.repository, name, (cut, Vec::new(), Vec::new()), earlier, &mut Idle)
                    .await
                    .unwrap();
            parts.insert(partition, copied.part);
            new_bytes += copied.new_bytes;
        }
        let cluster = String::new();
        (
            claim,
            Manifest {
                format: 7,
                name,
                cluster,
                collection: None,
                settings: settings(),
                rows,
                new_bytes,
                parts,
            },
        )
    }

    async fn back_up(&self, replica: &Replica) -> Manifest {
        let (claim, manifest) = self.write(vec![replica.watch().cut()]).await;
        claim.hold_for(claim.finish(&manifest)).await.unwrap();
        manifest
    }

    async fn prune(&self, keep: usize) -> Result<Pruned> {
        prune(&self.repository, keep.try_into().unwrap(), &[]).await
    }

    async fn read(&self, name: Option<Name>) -> Result<Points> {
        let manifest = self.repository.find(name).await?;
        let (contents, mut points) =
            (Contents::open(self.repository.clone(), &manifest).await?, Points::new());
        for pack in 0..contents.pack_rows().count() {
            for row in contents.read(pack).await? {
                let (id, revision) = (row.id.to_integer(), row.vector[0]);
                assert_eq!(row.vector, vec![revision; 4 * DIM]);
                assert_eq!(row.payload, vec![revision; id as usize % 3]);
                assert_eq!(points.insert(id, revision), None, "id {id} comes twice");
            }
        }
        Ok(points)
    }

    fn files(&self) -> Vec<PathBuf> {
        fn under(path: &Path) -> Vec<PathBuf> {
            let Ok(entries) = fs::read_dir(path) else { return vec![path.into()] };
            entries.flat_map(|entry| under(&entry.unwrap().path())).collect()
        }
        under(self.dir.path())
    }

    /// The files that have bytes to damage.
    fn contents(&self) -> Vec<PathBuf> {
        self.files().into_iter().filter(|file| file.metadata().unwrap().len() > 0).collect()
    }

    fn manifest_path(&self, name: Name) -> PathBuf {
        self.dir.path().join(format!("c/{name}.json"))
    }

    fn bytes(&self) -> u64 {
        self.files().iter().map(|file| file.metadata().unwrap().len()).sum()
    }
}

#[tokio::test]
async fn a_point_is_there_once_whenever_it_moves() {
    // Each bit says whether the point changes partition before one of the backup's four steps.
    for (moves, is_on_disk) in (0..32).flat_map(|moves| [(moves, false), (moves, true)]) {
        let (mut replicas, mut at, mut revision) = ([[], []].map(Replica::with), moves >> 4, 1);
        replicas[at].put(7, revision);
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let (mut watches, mut cuts, mut when_all_were_watched) = (Vec::new(), Vec::new(), 0);
        for step in 0..4 {
            replicas.iter().filter(|_| is_on_disk).for_each(|replica| replica.checkpoint(&blobs));
            if moves >> step & 1 == 1 {
                revision += 1;
                replicas[1 - at].put(7, revision);
                replicas[at].remove(7);
                at = 1 - at;
            }
            if step < 2 {
                watches.push(replicas[step].watch());
                when_all_were_watched = revision;
            } else {
                cuts.push(watches.remove(0).cut());
            }
        }
        replicas[at].remove(7);
        replicas[at].checkpoint(&blobs);
        let folder = Folder::new();
        let (claim, manifest) = folder.write(cuts).await;
        claim.finish(&manifest).await.unwrap();
        let found = folder.read(None).await.unwrap();
        assert!(found.get(&7) >= Some(&when_all_were_watched), "{moves:05b} gave {found:?}");
    }
}

#[tokio::test]
async fn a_second_backup_writes_what_changed_and_both_stay_whole() {
    let (folder, mut replica) = (Folder::new(), Replica::with(0..40_000));
    let (first, before) = (folder.back_up(&replica).await, replica.points.clone());
    (0..40_000).step_by(100).for_each(|id| replica.put(id, 2));
    (1..40_000).step_by(7).for_each(|id| replica.remove(id));
    replica.checkpoint(&Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1)));
    let second = folder.back_up(&replica).await;
    assert!(second.new_bytes < first.new_bytes / 90, "{first:?} {second:?}");
    assert_eq!(folder.read(Some(first.name)).await.unwrap(), before);
    assert_eq!(folder.read(None).await.unwrap(), replica.points);
}

#[tokio::test]
async fn pruning_keeps_the_newest_whole_and_the_files_few_and_small() {
    let (folder, mut replica) = (Folder::new(), Replica::with(0..4000));
    let whole_bytes = folder.back_up(&replica).await.new_bytes;
    for revision in 2..50 {
        (revision.into()..4000).step_by(50).for_each(|id| replica.put(id, revision));
        folder.back_up(&replica).await;
        assert_eq!(folder.prune(1).await.unwrap().backups, 1);
        assert_eq!(folder.read(None).await.unwrap(), replica.points);
        assert!(folder.bytes() < whole_bytes * 7 / 4 && folder.files().len() < 45);
    }
}

#[tokio::test]
async fn backups_are_private_even_in_a_folder_that_was_not() {
    let folder = Folder::new();
    let own = folder.dir.path().join("c");
    fs::create_dir(&own).unwrap();
    fs::set_permissions(&own, fs::Permissions::from_mode(0o755)).unwrap();
    folder.back_up(&Replica::with(0..9)).await;
    for file in folder.files() {
        for path in file.ancestors().take_while(|path| path.starts_with(&own)) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[tokio::test]
async fn any_damage_to_any_file_is_refused() {
    let (folder, replica) = (Folder::new(), Replica::with(0..2));
    folder.back_up(&replica).await;
    for file in folder.files() {
        let sound = fs::read(&file).unwrap();
        for at in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&flipped, &sound[..at]] {
                fs::remove_file(&file).unwrap();
                assert!(at > 0 || folder.read(None).await.is_err());
                fs::write(&file, damaged).unwrap();
                assert!(folder.read(None).await.is_err(), "byte {at} of {file:?}");
            }
        }
        fs::write(&file, sound).unwrap();
    }
    assert_eq!(folder.read(None).await.unwrap(), replica.points);
}

#[tokio::test]
async fn a_backup_writes_again_what_the_last_one_has_lost() {
    for (lost, damage) in (0..4).flat_map(|lost| DAMAGES.map(|damage| (lost, damage))) {
        let (folder, replica) = (Folder::new(), Replica::with(0..9));
        folder.back_up(&replica).await;
        let mut files = folder.contents();
        files.sort_by_key(|file| file.metadata().unwrap().len());
        damage(&files[lost]);
        folder.back_up(&replica).await;
        assert_eq!(folder.read(None).await.unwrap(), replica.points);
    }
}

#[tokio::test]
async fn a_backup_that_holds_its_claim_does_not_finish_without_all_of_its_files() {
    let folder = Folder::new();
    let (claim, manifest) = folder.write(vec![Replica::with(0..9).watch().cut()]).await;
    assert!(folder.contents().len() > 1, "a part and its packs");
    for file in folder.contents() {
        let sound = fs::read(&file).unwrap();
        fs::remove_file(&file).unwrap();
        assert!(claim.finish(&manifest).await.is_err(), "{file:?} is missing");
        fs::write(&file, &sound[..sound.len() - 1]).unwrap();
        assert!(claim.finish(&manifest).await.is_err(), "{file:?} is cut short");
        fs::write(&file, sound).unwrap();
    }
    assert!(folder.repository.names().await.unwrap().is_empty());
    claim.finish(&manifest).await.unwrap();
}

#[test]
fn a_golden_backup_is_still_read() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let files = trellis_golden::recorded("backup", || {
        let (folder, mut replica) = (Folder::new(), Replica::with(0..3));
        runtime.block_on(folder.back_up(&replica));
        replica.put(1, 2);
        runtime.block_on(folder.back_up(&replica));
        let name = |file: &Path| file.strip_prefix(&folder.dir).unwrap().display().to_string();
        folder.files().iter().map(|file| (name(file), fs::read(file).unwrap())).collect()
    });
    let folder = Folder::new();
    for (name, bytes) in files {
        let file = folder.dir.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, bytes).unwrap();
    }
    assert_eq!(runtime.block_on(folder.read(None)).unwrap(), [(0, 1), (1, 2), (2, 1)].into());
}

#[test]
fn no_name_leads_outside_its_folder() {
    let folder = Folder::new();
    for name in ["..", "../c", "/c", "c/d", ""] {
        assert!(Place::Directory(folder.dir.path().into()).open(name).is_err(), "{name}");
        assert!(name.parse::<Name>().is_err(), "{name}");
    }
}
