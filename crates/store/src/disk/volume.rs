//! What is known of the volume under a directory, apart from the files in it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use rustix::fs::{major, minor, statfs, statvfs};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The kinds of file system whose id comes from their UUID: ext4, btrfs and ZFS. Others use a device's number,
/// which a boot may change.
const HAVE_LASTING_IDS: [u32; 3] = [0xef53, 0x9123_683e, 0x2fc1_2fc1];

/// Where the kernel shows what names a block device for good: for NVMe, SCSI, virtio, LVM, RAID and a loop device.
const DEVICE_NAMES: [&str; 6] =
    ["wwid", "device/wwid", "serial", "dm/uuid", "md/uuid", "loop/backing_file"];

/// What tells one volume from another. It stays when the data directory is emptied, or the volume is rolled
/// back in place. It differs on a bare mount point or another volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VolumeIdentity {
    /// A hash of the directory's path, and of the root of what is mounted there. Builds of format 8 used only
    /// this. Volumes share it if they were formatted in the same second, or cloned from one image.
    pub root: u64,
    /// A hash of that, the file system's UUID and the device's name.
    pub whole: u64,
}

impl VolumeIdentity {
    pub fn of(directory: &Path) -> io::Result<Self> {
        let path = directory.canonicalize()?;
        let has_lasting_id = HAVE_LASTING_IDS.contains(&(statfs(&path)?.f_type as u32));
        let file_system = if has_lasting_id { statvfs(&path)?.f_fsid } else { 0 };
        let device = device_name(&block_device(path.metadata()?.dev()));
        let root = root_identity(&path)?;
        let whole = xxh3_64_with_seed(&[&file_system.to_le_bytes(), &device[..]].concat(), root);
        Ok(Self { root, whole })
    }
}

fn block_device(device: u64) -> String {
    format!("/sys/dev/block/{}:{}", major(device), minor(device))
}

/// Clones of an image differ in nothing else. It is empty for a device that has no name.
fn device_name(block: &str) -> Vec<u8> {
    // A partition goes by its disk's name.
    let up = if Path::new(block).join("partition").exists() { ".." } else { "." };
    let mut names = DEVICE_NAMES.iter().flat_map(|name| fs::read(format!("{block}/{up}/{name}")));
    names.next().unwrap_or_default()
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

fn root_identity(path: &Path) -> io::Result<u64> {
    let device = path.metadata()?.dev();
    let is_same = |above: &&Path| above.metadata().is_ok_and(|found| found.dev() == device);
    let root = path.ancestors().take_while(is_same).last().unwrap_or(path).metadata()?;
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
    fn an_emptied_directory_is_on_the_same_volume() {
        let directory = tempfile::tempdir().unwrap();
        let before = VolumeIdentity::of(directory.path()).unwrap();
        fs::remove_dir(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
        assert_eq!(VolumeIdentity::of(directory.path()).unwrap(), before);
    }
}
