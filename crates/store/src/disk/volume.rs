//! What is known of the volume under a directory, apart from the files in it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use rustix::fs::{major, minor, statvfs};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A hash of the kernel's boot id, and of the numbers that it gave the block device on attaching it and the
/// file system on mounting it. Containers share them all. Each is left out where there is none, as for a
/// network file system.
pub(super) fn attachment(directory: &fs::File) -> io::Result<u64> {
    let device = directory.metadata()?.dev();
    let block = format!("/sys/dev/block/{}:{}", major(device), minor(device));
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

/// A hash of a directory's path, and of the root of what is mounted there. It stays when the directory is
/// emptied or its volume is rolled back, and differs on a bare mount point or another volume.
pub fn volume_identity(path: &Path) -> io::Result<u64> {
    let path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    let is_same = |above: &&Path| above.metadata().is_ok_and(|found| found.dev() == device);
    let root = path.ancestors().take_while(is_same).last().unwrap_or(&path).metadata()?;
    let created = root.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    // A file system's id is second best, since some derive it from a device's number, which a boot may change.
    let origin = match created.filter(|since_epoch| !since_epoch.is_zero()) {
        Some(created) => created.as_nanos() as u64,
        None => statvfs(&path)?.f_fsid,
    };
    let root = xxh3_64([root.ino(), origin].map(u64::to_le_bytes).as_flattened());
    Ok(xxh3_64_with_seed(path.as_os_str().as_encoded_bytes(), root))
}
