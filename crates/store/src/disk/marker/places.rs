//! Where a marker can be kept, and whether it would outlast a restore of the data there.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use rustix::fs::statfs;

use crate::disk::volume::{block_device, mount_point};

const TMPFS: u32 = 0x0102_1994;
/// The packaged service's folder, which a server that is started by hand must see too.
const SERVICE_FOLDER: &str = "/var/cache/trellis";

/// The service's folder and the user's, which are the same wherever a volume is mounted, and one beside the mount point
/// for a host that has neither. Data that is in memory gets no marker, and temporary data gets none that would outlast it.
pub(super) fn usual_folders(data: &Path) -> Vec<PathBuf> {
    let device = |path: &Path| path.ancestors().find_map(|at| Some(at.metadata().ok()?.dev()));
    if statfs(data).is_ok_and(|found| found.f_type as u32 == TMPFS) {
        return Vec::new();
    }
    let mut folders = Vec::new();
    if !data.starts_with(env::temp_dir()) || device(data) != device(&env::temp_dir()) {
        folders.extend(Some(PathBuf::from(SERVICE_FOLDER)).filter(|folder| folder.is_dir()));
        folders.extend(env::home_dir().map(|home| home.join(".local/state/trellis")));
    }
    let beside = mount_point(data).ok().and_then(Path::parent).filter(|at| at.parent().is_some());
    folders.extend(beside.map(|folder| folder.join(".trellis-markers")));
    folders.retain(|folder| device(folder) != device(data));
    folders
}

/// Why a marker in this folder cannot be relied on. It is kept there all the same, since it may still catch a restore.
pub(super) fn flaw_of(folder: &Path, data: &Path) -> Option<String> {
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let mounts = String::from_utf8_lossy(&mounts);
    let [of_marker, of_data] = [folder, data].map(|path| {
        let path = path.canonicalize().ok()?;
        Some(Mount::of(&path, path.metadata().ok()?.dev(), &mounts))
    });
    let flaw = of_marker?.flaw_beside(&of_data?)?;
    Some(format!("{} {flaw}", folder.display()))
}

/// What is mounted at a path.
struct Mount<'a> {
    device: u64,
    /// The folder of the file system that is mounted.
    root: &'a str,
    kind: &'a str,
    source: &'a str,
}

impl<'a> Mount<'a> {
    /// `mounts` has the lines of `/proc/self/mountinfo`, where later mounts hide earlier ones.
    fn of(path: &Path, device: u64, mounts: &'a str) -> Self {
        let parse = |line: &'a str| {
            let (place, file_system) = line.split_once(" - ")?;
            let (mut place, mut file_system) = (place.split(' ').skip(3), file_system.split(' '));
            let (root, point) = (place.next()?, place.next()?.replace(r"\040", " "));
            let (kind, source) = (file_system.next()?, file_system.next()?);
            path.starts_with(&point).then_some((point.len(), Self { device, root, kind, source }))
        };
        let nearest = mounts.lines().filter_map(parse).max_by_key(|(length, _)| *length);
        nearest.map_or(Self { device, root: "", kind: "", source: "" }, |(_, mount)| mount)
    }

    fn flaw_beside(&self, data: &Self) -> Option<&'static str> {
        if self.root.contains("kubernetes.io~empty-dir") {
            Some("goes with its pod")
        } else if self.kind == "overlay" {
            Some("goes with its container")
        } else if matches!(self.kind, "tmpfs" | "ramfs") {
            Some("is in memory, and goes at a reboot")
        } else if self.device == data.device || !self.disks().is_disjoint(&data.disks()) {
            Some("is on the data's own disk")
        } else {
            None
        }
    }

    /// What a snapshot could take whole. Subvolumes and datasets have device numbers that name no block device.
    fn disks(&self) -> BTreeSet<PathBuf> {
        match self.kind {
            "zfs" => self.source.split('/').take(1).map(PathBuf::from).collect(),
            "btrfs" => {
                let device = fs::canonicalize(self.source).unwrap_or_else(|_| self.source.into());
                let block = device.file_name().map(|name| Path::new("/sys/class/block").join(name));
                block.iter().flat_map(|block| disks_under(block)).chain([device]).collect()
            }
            _ => disks_under(block_device(self.device).as_ref()),
        }
    }
}

/// The whole disks beneath a block device's folder in `/sys`, through partitions, logical volumes and arrays.
fn disks_under(block: &Path) -> BTreeSet<PathBuf> {
    let Ok(mut block) = block.canonicalize() else { return BTreeSet::new() };
    if block.join("partition").exists() {
        block.pop();
    }
    let parts = fs::read_dir(block.join("slaves")).into_iter().flatten().flatten();
    let disks = BTreeSet::from_iter(parts.flat_map(|part| disks_under(&part.path())));
    if disks.is_empty() { [block].into() } else { disks }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn temporary_data_gets_no_marker_in_the_users_home() {
        let data = tempfile::tempdir().unwrap();
        assert!(usual_folders(data.path()).iter().all(|folder| !folder.ends_with("trellis")));
    }

    #[test]
    fn partitions_and_logical_volumes_are_traced_to_their_disks() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().canonicalize().unwrap().join(name);
        for name in ["vda/vda1", "vda/vda2", "vdb", "dm-0/slaves"] {
            fs::create_dir_all(at(name)).unwrap();
        }
        for name in ["vda/vda1/partition", "vda/vda2/partition"] {
            fs::write(at(name), "1").unwrap();
        }
        symlink(at("vda/vda2"), at("dm-0/slaves/vda2")).unwrap();
        symlink(at("vdb"), at("dm-0/slaves/vdb")).unwrap();
        assert_eq!(disks_under(&at("vda/vda1")), [at("vda")].into());
        assert_eq!(disks_under(&at("dm-0")), [at("vda"), at("vdb")].into());
    }

    #[test]
    fn a_folder_that_goes_with_the_data_or_the_pod_is_no_place_for_a_marker() {
        let mounts = "\
            1 0 0:1 / / rw - overlay overlay rw\n\
            2 1 0:2 /pods/7/volumes/kubernetes.io~empty-dir/run /run rw - ext4 /dev/a rw\n\
            3 1 0:3 / /shm rw - tmpfs none rw\n\
            4 1 0:4 /@data /data rw shared:1 - btrfs /dev/b rw\n\
            5 1 0:4 /@cache /my\\040cache rw - btrfs /dev/b rw\n\
            6 1 0:6 / /tank/a rw - zfs tank/a rw\n\
            7 1 0:7 / /tank/b rw - zfs tank/b rw";
        let flaw = |folder: &str, data: &str| {
            Mount::of(folder.as_ref(), 1, mounts).flaw_beside(&Mount::of(data.as_ref(), 2, mounts))
        };
        assert_eq!(flaw("/var/cache", "/data"), Some("goes with its container"));
        assert_eq!(flaw("/run/trellis", "/data"), Some("goes with its pod"));
        assert_eq!(flaw("/shm", "/data"), Some("is in memory, and goes at a reboot"));
        assert_eq!(flaw("/my cache", "/data/x"), Some("is on the data's own disk"));
        assert_eq!(flaw("/tank/a", "/tank/b"), Some("is on the data's own disk"));
        assert_eq!(flaw("/tank/a", "/data"), None);
    }
}
