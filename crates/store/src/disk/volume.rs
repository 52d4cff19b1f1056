//! What is known of the volume under a directory, apart from the files in it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use rustix::fs::{XattrFlags, getxattr, major, minor, setxattr, statfs, statvfs};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Disk, read_small_file, write_small_file};

/// The file that has the identities of the file system and the volume, as of the last start.
const NOTE: &str = "volume";

/// The kinds of file system whose id comes from their UUID: ext4, btrfs and ZFS. Others use a device's number,
/// which a boot may change.
const HAVE_LASTING_IDS: [u32; 3] = [0xef53, 0x9123_683e, 0x2fc1_2fc1];

/// Where the kernel shows what names a block device for good: for NVMe, SCSI, virtio, LVM, RAID and a loop device.
const DEVICE_NAMES: [&str; 6] =
    ["wwid", "device/wwid", "serial", "dm/uuid", "md/uuid", "loop/backing_file"];

/// The extended attribute of a volume's root, or of a directory beneath it, that stands in for the name of a device that has none.
const GIVEN_NAME: &str = "user.trellis.volume";

/// What tells one volume from another. It stays when the data directory is emptied, or the volume is rolled
/// back. It differs on a bare mount point or another volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolumeIdentity {
    /// A hash of the directory's path, and of the root of what is mounted there. Builds of format 8 used only
    /// this. Volumes share it if they were formatted in the same second, or cloned from one image.
    pub root: u64,
    /// A hash of that, the file system's UUID and the device's name.
    pub whole: u64,
    /// What the directory's note should say, if it says otherwise.
    new_note: Option<[[u8; 8]; 2]>,
}

impl VolumeIdentity {
    /// A snapshot is often restored to a new device. For one start it keeps the identity in the directory's [note](Self::save_note),
    /// so that its peers take it for the same volume gone back. Otherwise they would wait for the original.
    ///
    /// `seed` must be random.
    pub fn of(directory: &Path, disk: &Arc<dyn Disk>, seed: u64) -> io::Result<Self> {
        let path = directory.canonicalize()?;
        let has_lasting_id = HAVE_LASTING_IDS.contains(&(statfs(&path)?.f_type as u32));
        let uuid = if has_lasting_id { statvfs(&path)?.f_fsid } else { 0 };
        let (block, root) = (block_device(path.metadata()?.dev()), mount_point(&path)?);
        let mut device = device_name(&block);
        if device.is_empty() && Path::new(&block).exists() && root.parent().is_some() {
            let way = path.ancestors().take_while(|above| above.starts_with(root));
            device = given_name(&Vec::from_iter(way), disk, seed);
        }
        Ok(Self::noted(root_identity(&path)?, uuid, &device, disk))
    }

    fn noted(root: u64, uuid: u64, device: &[u8], disk: &Arc<dyn Disk>) -> Self {
        let file_system = xxh3_64_with_seed(&uuid.to_le_bytes(), root);
        let present = [file_system, xxh3_64_with_seed(device, file_system)].map(u64::to_le_bytes);
        let note = read_small_file(disk, NOTE).ok().flatten().unwrap_or_default();
        let new_note = (note != present.as_flattened()).then_some(present);
        let whole = match *note.as_chunks().0 {
            [file_system, whole] if file_system == present[0] => whole,
            _ => present[1],
        };
        Self { root, whole: u64::from_le_bytes(whole), new_note }
    }

    /// Call this once the server has accepted the directory. A full disk goes without the note.
    pub fn save_note(&self, disk: &Arc<dyn Disk>) {
        self.new_note.iter().for_each(|note| _ = write_small_file(disk, NOTE, note.as_flattened()));
    }
}

pub(super) fn block_device(device: u64) -> String {
    format!("/sys/dev/block/{}:{}", major(device), minor(device))
}

/// Clones of an image differ in nothing else. It is empty for a device that has no name.
fn device_name(block: &str) -> Vec<u8> {
    // A partition goes by its disk's name.
    let up = if Path::new(block).join("partition").exists() { ".." } else { "." };
    let mut names = DEVICE_NAMES.iter().flat_map(|name| fs::read(format!("{block}/{up}/{name}")));
    names.next().unwrap_or_default()
}

/// Names a volume at its first use, so that a clone of the unused image has another name. `way` leads up from the data directory
/// to the root. The name goes on the highest of those that this user may change, so that it outlasts emptying the directory.
/// A volume that is already in use gets the empty name, by which its peers know it.
fn given_name(way: &[&Path], disk: &Arc<dyn Disk>, seed: u64) -> Vec<u8> {
    let name_on = |directory: &&Path| {
        let mut name = [0; 8];
        getxattr(*directory, GIVEN_NAME, &mut name).ok().map(|length| name[..length].to_vec())
    };
    let is_in_use = !matches!(read_small_file(disk, NOTE), Ok(None));
    let new = if is_in_use { &[][..] } else { &seed.to_le_bytes() };
    let give = |directory: &&Path| {
        if setxattr(*directory, GIVEN_NAME, new, XattrFlags::CREATE).is_ok() {
            _ = fs::File::open(directory).and_then(|directory| directory.sync_all());
        }
        name_on(directory)
    };
    let downwards = || way.iter().rev();
    downwards().find_map(name_on).or_else(|| downwards().find_map(give)).unwrap_or_default()
}

/// A hash of the kernel's boot id, and of the numbers that it gave the block device on attaching it and the
/// file system on mounting it. Containers share them all. Each is left out where there is none, as for a
/// network file system.
pub(super) fn attachment(directory: &fs::File) -> io::Result<u64> {
    let block = block_device(directory.metadata()?.dev());
    let sources = [
        "/proc/sys/kernel/random/boot_id".into(),
        format!("{block}/diskseq"),
        // A partition's number is its disk's.
        format!("{block}/../diskseq"),
    ];
    let numbers = sources.map(|path| fs::read(path).unwrap_or_default()).concat();
    Ok(xxh3_64_with_seed(&numbers, mounting(&block).unwrap_or(0)))
}

/// The inode of `/sys/fs/KIND/DEVICE`, which ext4 and XFS make anew whenever they read their superblock.
fn mounting(block: &str) -> Option<u64> {
    let device = fs::read_link(block).ok()?;
    let mut kinds = fs::read_dir("/sys/fs").ok()?.flatten();
    kinds.find_map(|kind| Some(kind.path().join(device.file_name()?).metadata().ok()?.ino()))
}

/// The top of the file system that has this canonical path.
pub(super) fn mount_point(path: &Path) -> io::Result<&Path> {
    let device = path.metadata()?.dev();
    let is_same = |above: &&Path| above.metadata().is_ok_and(|found| found.dev() == device);
    Ok(path.ancestors().take_while(is_same).last().unwrap_or(path))
}

fn root_identity(path: &Path) -> io::Result<u64> {
    let root = mount_point(path)?.metadata()?;
    let created = root.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    // A file system's id is second best, since some derive it from a device's number, which a boot may change.
    let origin = match created.filter(|since_epoch| !since_epoch.is_zero()) {
        Some(created) => created.as_nanos() as u64,
        None => statvfs(path)?.f_fsid,
    };
    let root = xxh3_64([root.ino(), origin].map(u64::to_le_bytes).as_flattened());
    Ok(xxh3_64_with_seed(path.as_os_str().as_encoded_bytes(), root))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_device_and_its_partitions_go_by_the_name_that_the_kernel_shows() {
        let disk = tempfile::tempdir().unwrap();
        let partition = disk.path().join("vda1");
        fs::create_dir(&partition).unwrap();
        fs::write(partition.join("partition"), "1").unwrap();
        let names = || [disk.path(), &partition].map(|at| device_name(at.to_str().unwrap()));
        assert_eq!(names(), [b""; 2]);
        fs::write(disk.path().join("serial"), "vol-7").unwrap();
        assert_eq!(names(), [b"vol-7"; 2]);
    }

    #[test]
    fn a_volume_keeps_the_name_that_it_was_given_or_went_without() {
        let empty = || Arc::new(MemoryDisk::new()) as Arc<dyn Disk>;
        let (used, [new, old]) = (empty(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        VolumeIdentity::noted(7, 1, b"", &used).save_note(&used);
        let name = given_name(&[new.path()], &empty(), 1);
        assert_eq!(given_name(&[new.path()], &empty(), 2), name);
        assert_eq!([used, empty()].map(|disk| given_name(&[old.path()], &disk, 3)), [b""; 2]);
    }

    #[test]
    fn an_empty_twin_is_another_volume_and_a_restored_snapshot_is_at_first_the_same() {
        let empty = || Arc::new(MemoryDisk::new()) as Arc<dyn Disk>;
        let identity = |uuid, device, disk: &_| {
            let identity = VolumeIdentity::noted(7, uuid, device, disk);
            identity.save_note(disk);
            identity.whole
        };
        let disk = empty();
        let own = identity(1, b"a", &disk);
        assert_eq!(identity(1, b"a", &empty()), own);
        assert_ne!(identity(2, b"a", &empty()), own);
        let clone = identity(1, b"b", &empty());
        assert_ne!(clone, own);
        assert_eq!([identity(1, b"b", &disk), identity(1, b"b", &disk)], [own, clone]);
    }
}
