//! The process that finds, reads and writes a server's marker. Its server logs whatever it prints to standard error.

use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rustix::fs::{OFlags, statfs};
use xxhash_rust::xxh3::xxh3_64;

use super::{Encoded, encode};
use crate::disk::volume::mount_point;

/// Each position is written at once, which outlasts the process. Syncs are at least this far apart.
const SYNC_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(10);
const TMPFS: u32 = 0x0102_1994;

/// Sends a data directory's marker to `output`, and then saves each one from `input` until that ends. The file
/// is in `folder`, or else in the first usual place that is on another device.
pub fn keep_marker(
    data: &Path,
    folder: Option<&Path>,
    mut input: impl Read + Send + 'static,
    mut output: impl Write,
) -> io::Result<()> {
    let Some(file) = find(&data.canonicalize()?, folder) else { return Ok(()) };
    let mut bytes = encode(&Vec::new());
    // A new or damaged file fails its checksum.
    _ = file.read_exact_at(&mut bytes, 0);
    output.write_all(&bytes).and_then(|()| output.flush())?;

    // A slow device skips to the latest position.
    let (latest, (wake, woken)) = (Arc::new(Mutex::new(bytes)), mpsc::sync_channel(1));
    let received = latest.clone();
    thread::spawn(move || {
        while input.read_exact(&mut bytes).is_ok() {
            *received.lock().unwrap() = bytes;
            _ = wake.try_send(());
        }
    });
    keep_saving(&file, &latest, &woken)
}

/// Opens or creates the file. Each data directory of a host has its own.
fn find(data: &Path, folder: Option<&Path>) -> Option<fs::File> {
    let name = format!("marker-{:016x}", xxh3_64(data.as_os_str().as_encoded_bytes()));
    let open = |folder: &Path| {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(folder.join(&name))?;
        // Some file systems save a new file's name only with its folder.
        _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
        eprintln!("the marker is {}", folder.join(&name).display());
        io::Result::Ok(file)
    };
    let Some(folder) = folder else {
        let file = usual_folders(data).iter().find_map(|folder| open(folder).ok());
        if file.is_none() {
            eprintln!(
                "there is no marker, for want of a place on another device; see --marker-dir"
            );
        }
        return file;
    };
    open(folder)
        .inspect_err(|error| eprintln!("there is no marker: {}: {error}", folder.display()))
        .ok()
}

/// Beside the volume's mount point, and then in the user's folder for state. Data that is in memory gets no
/// marker, and temporary data gets none that would outlast it.
fn usual_folders(data: &Path) -> Vec<PathBuf> {
    let device = |path: &Path| path.ancestors().find_map(|at| Some(at.metadata().ok()?.dev()));
    if statfs(data).is_ok_and(|found| found.f_type as u32 == TMPFS) {
        return Vec::new();
    }
    let beside = mount_point(data).ok().and_then(Path::parent).filter(|at| at.parent().is_some());
    let home = env::home_dir().filter(|_| !data.starts_with(env::temp_dir()));
    let beside = beside.map(|folder| folder.join(".trellis-markers"));
    let folders = beside.into_iter().chain(home.map(|home| home.join(".local/state/trellis")));
    folders.filter(|folder| device(folder) != device(data)).collect()
}

fn keep_saving(file: &fs::File, latest: &Mutex<Encoded>, woken: &Receiver<()>) -> io::Result<()> {
    let (mut sync_at, mut is_saved) = (Instant::now(), true);
    loop {
        let wait = if is_saved { Duration::MAX } else { sync_at - Instant::now() };
        if woken.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
            return file.sync_data();
        }
        let (bytes, is_due) = (*latest.lock().unwrap(), Instant::now() >= sync_at);
        let sync = |()| if is_due { file.sync_data() } else { Ok(()) };
        let saved = file.write_all_at(&bytes, 0).and_then(sync);
        is_saved = is_due && saved.is_ok();
        if let Err(error) = saved {
            eprintln!("cannot save the marker, so only witnesses can notice a rollback: {error}");
            thread::sleep(RETRY_AFTER);
        } else if is_due {
            sync_at = Instant::now() + SYNC_EVERY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_directory_gets_back_the_last_marker_that_it_sent() {
        let [data, other, folder] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [none, first, last] = [vec![], vec![[7, 100]], vec![[7, 60]]].map(|it| encode(&it));
        let exchange = |data: &Path, sent: &[Encoded]| {
            let (input, mut output) = (io::Cursor::new(sent.concat()), Vec::new());
            keep_marker(data, Some(folder.path()), input, &mut output).map(|()| output).unwrap()
        };
        assert_eq!(exchange(data.path(), &[first, last]), none);
        assert_eq!(exchange(other.path(), &[first]), none);
        assert_eq!(exchange(data.path(), &[]), last);
    }

    #[test]
    fn temporary_data_gets_no_marker_in_the_users_home() {
        let data = tempfile::tempdir().unwrap();
        assert!(usual_folders(data.path()).iter().all(|folder| !folder.ends_with("trellis")));
    }
}
