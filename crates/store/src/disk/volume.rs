//! What the running kernel knows of the volume under a directory. None of it is stored on the volume, so
//! none of it goes back with a snapshot.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{major, minor};
use xxhash_rust::xxh3::xxh3_64;

/// A hash of the kernel's boot id, and of the number that it gave the block device on attaching it.
/// Containers share both. Either is left out where there is none, as for a network file system.
pub(super) fn attachment(directory: &fs::File) -> io::Result<u64> {
    let device = directory.metadata()?.dev();
    let block = format!("/sys/dev/block/{}:{}", major(device), minor(device));
    let sources = [
        "/proc/sys/kernel/random/boot_id".into(),
        format!("{block}/diskseq"),
        // A partition's number is its disk's.
        format!("{block}/../diskseq"),
    ];
    Ok(xxh3_64(&sources.map(|path| fs::read(path).unwrap_or_default()).concat()))
}

/// The outermost directory that is on the same file system as `path` and leads to it.
pub fn mount_point(path: &Path) -> io::Result<PathBuf> {
    let path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    let is_same = |above: &&Path| above.metadata().is_ok_and(|found| found.dev() == device);
    Ok(path.ancestors().take_while(is_same).last().unwrap_or(&path).to_owned())
}
