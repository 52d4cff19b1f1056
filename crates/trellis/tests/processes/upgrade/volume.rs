//! A place for a cluster's files, whose power can be cut.
//!
//! With `TRELLIS_OWN_DISK=1`, which needs root, it is an ext4 on a loop device, and a cut loses what
//! was not synced. Otherwise it is a directory, and a cut only kills the servers.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{Cluster, eventually, scratch_dir, succeed};

/// `EXT4_IOC_SHUTDOWN`, with no flush of the data or of the journal.
const SHUT_DOWN: &str = "import fcntl, os, struct, sys; \
    fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, struct.pack('I', 2))";

pub struct Volume {
    dir: TempDir,
    is_mounted: bool,
}

impl Volume {
    pub fn new() -> Self {
        let mut volume = Self { dir: scratch_dir(), is_mounted: false };
        std::fs::create_dir(volume.root()).unwrap();
        if std::env::var_os("TRELLIS_OWN_DISK").is_some() {
            succeed(Command::new("mkfs.ext4").args(["-q", "-b4096"]).arg(volume.image()).arg("2G"));
            volume.mount();
        }
        volume
    }

    pub fn scratch_dir(&self) -> TempDir {
        TempDir::new_in(self.root()).unwrap()
    }

    pub fn cut_power(&mut self, cluster: &mut Cluster) {
        if !self.is_mounted {
            return cluster.kill_all().unwrap();
        }
        freeze(cluster);
        succeed(Command::new("python3").args(["-c", SHUT_DOWN]).arg(self.root()));
        cluster.kill_all().unwrap();
        self.unmount();
        self.mount();
    }

    fn root(&self) -> PathBuf {
        self.dir.path().join("root")
    }

    fn image(&self) -> PathBuf {
        self.dir.path().join("image")
    }

    fn mount(&mut self) {
        succeed(
            Command::new("mount")
                .args(["-o", "loop,noinit_itable"])
                .args([self.image(), self.root()]),
        );
        self.is_mounted = true;
    }

    fn unmount(&mut self) {
        // The kernel may hold a killed process's files for a moment longer.
        eventually("it is unmounted", || {
            Command::new("umount").arg(self.root()).output().unwrap().status.success()
        });
        self.is_mounted = false;
        // Until the loop device is released, a mount would revive the old file system.
        eventually("its device is released", || {
            succeed(Command::new("losetup").arg("-j").arg(self.image())).is_empty()
        });
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        if self.is_mounted {
            self.unmount();
        }
    }
}

pub fn freeze(cluster: &Cluster) {
    (0..cluster.servers().len()).for_each(|server| cluster.pause(server).unwrap());
}
