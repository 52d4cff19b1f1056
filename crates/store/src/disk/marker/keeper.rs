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

use super::{Encoded, Owner, encode};
use crate::disk::volume::mount_point;

/// Each position is written at once, which outlasts the process. Syncs are at least this far apart.
const SYNC_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// How often an idle keeper checks that its files are still there.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const TMPFS: u32 = 0x0102_1994;

/// The packaged service's folder, which a server that is started by hand must see too.
const SERVICE_FOLDER: &str = "/var/cache/trellis";
const PREFIX: &str = "marker-";

/// Sends every marker of the host to `output`, and then saves each one from `input` as a data directory's own, until
/// that ends. The files are in `folder`, or else in all the usual places that are on another device.
///
/// It fails once a file has been deleted or moved, so that the server starts a keeper that makes it again.
pub fn keep_marker(
    data: &Path,
    folder: Option<&Path>,
    mut input: impl Read + Send + 'static,
    mut output: impl Write,
) -> io::Result<()> {
    let data = data.canonicalize()?;
    // The path only gives each file a single writer. What a file says counts for the same disk at any path.
    let name = format!("{PREFIX}{:016x}", xxh3_64(data.as_os_str().as_encoded_bytes()));
    let folders = folder.map_or_else(|| usual_folders(&data), |folder| vec![folder.into()]);
    let found = Vec::from_iter(folders.iter().flat_map(|folder| read_all(folder, &name)));
    output.write_all(&(found.len() as u32).to_le_bytes())?;
    for (owner, bytes) in found {
        output.write_all(&[owner as u8]).and_then(|()| output.write_all(&bytes))?;
    }
    let opened = folders.iter().filter_map(|at| Some((at.join(&name), open(at, &name).ok()?)));
    let (paths, files): (Vec<_>, Vec<_>) = opened.unzip();
    let files = Arc::new(files);
    if files.is_empty() {
        eprintln!("there is no marker, for want of a place on another device; see --marker-dir");
    }
    output.flush()?;

    // A slow device skips to the latest position.
    let mut bytes = encode(&Vec::new());
    let (latest, (wake, woken)) = (Arc::new(Mutex::new(bytes)), mpsc::sync_channel(1));
    let (received, locked) = (latest.clone(), files.clone());
    thread::spawn(move || {
        while input.read_exact(&mut bytes).is_ok() {
            *received.lock().unwrap() = bytes;
            _ = wake.try_send(());
        }
        // The server has ended, though a sync may keep this process for longer.
        locked.iter().for_each(|file| _ = file.unlock());
    });
    keep_saving(&paths, &files, &latest, &woken)
}

fn options() -> fs::OpenOptions {
    let mut options = fs::File::options();
    options.read(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    options
}

fn read_all(folder: &Path, own_name: &str) -> Vec<(Owner, Encoded)> {
    let read = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok().filter(|name| name.starts_with(PREFIX))?;
        let (file, mut bytes) = (options().open(entry.path()).ok()?, [0; _]);
        file.read_exact_at(&mut bytes, 0).ok()?;
        let owner = match file.try_lock_shared() {
            _ if name == own_name => Owner::This,
            Err(fs::TryLockError::WouldBlock) => Owner::Running,
            _ => Owner::Stopped,
        };
        Some((owner, bytes))
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(read).collect()
}

/// Opens or creates a directory's own file, and locks it to show that its server is running.
fn open(folder: &Path, name: &str) -> io::Result<fs::File> {
    let path = folder.join(name);
    let file = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .and_then(|()| options().write(true).create(true).open(&path))
        .inspect_err(|error| eprintln!("no marker is kept in {}: {error}", folder.display()))?;
    file.lock()?;
    // Some file systems save a new file's name only with its folder.
    _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
    eprintln!("the marker is {}", path.display());
    Ok(file)
}

/// The service's folder and the user's, which are the same wherever a volume is mounted, and one beside the mount point
/// for a host that has neither. Data that is in memory gets no marker, and temporary data gets none that would outlast it.
fn usual_folders(data: &Path) -> Vec<PathBuf> {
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

fn check_in_place(path: &Path, file: &fs::File) -> io::Result<()> {
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    if path.metadata().ok().map(identity) == Some(identity(file.metadata()?)) {
        return Ok(());
    }
    Err(io::Error::other(format!("the marker {} has been deleted or moved", path.display())))
}

fn keep_saving(
    paths: &[PathBuf],
    files: &[fs::File],
    latest: &Mutex<Encoded>,
    woken: &Receiver<()>,
) -> io::Result<()> {
    let (mut sync_at, mut is_saved) = (Instant::now(), true);
    loop {
        let wait = if is_saved { LOOK_EVERY } else { sync_at - Instant::now() };
        let wake = woken.recv_timeout(wait);
        if wake == Err(RecvTimeoutError::Disconnected) {
            return files.iter().try_for_each(fs::File::sync_data);
        }
        paths.iter().zip(files).try_for_each(|(path, file)| check_in_place(path, file))?;
        if is_saved && wake.is_err() {
            continue;
        }
        let (bytes, is_due) = (*latest.lock().unwrap(), Instant::now() >= sync_at);
        let save = |file: &fs::File| {
            file.write_all_at(&bytes, 0)?;
            if is_due { file.sync_data() } else { Ok(()) }
        };
        // One sound file is enough, so a full device does not hold up the others.
        let saved = files.iter().map(save).reduce(Result::or).unwrap_or(Ok(()));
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
    fn a_directory_gets_the_last_markers_of_all_directories() {
        let [data, other, folder] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [first, last] = [vec![[7, 60]], vec![[7, 100]]].map(|it| encode(&it));
        let exchange = |data: &Path, sent: &[Encoded]| {
            let (input, mut output) = (io::Cursor::new(sent.concat()), Vec::new());
            keep_marker(data, Some(folder.path()), input, &mut output).map(|()| output).unwrap()
        };
        let one = |owner| [&1_u32.to_le_bytes()[..], &[owner as u8], &last].concat();
        assert_eq!(exchange(data.path(), &[first, last]), [0; 4]);
        assert_eq!(exchange(other.path(), &[]), one(Owner::Stopped));
        assert_eq!(exchange(data.path(), &[]), one(Owner::This));
    }

    #[test]
    fn a_keeper_whose_file_is_deleted_fails_instead_of_writing_to_nowhere() {
        let [data, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [(input, _to_keeper), (mut from_keeper, output)] =
            [(); 2].map(|()| io::pipe().unwrap());
        let (paths, (end, ended)) =
            ([&data, &folder].map(|it| it.path().to_owned()), mpsc::channel());
        thread::spawn(move || end.send(keep_marker(&paths[0], Some(&paths[1]), input, output)));
        from_keeper.read_exact(&mut [0; 4]).unwrap();
        let file =
            std::iter::repeat_with(|| fs::read_dir(&folder).unwrap().next()).flatten().next();
        fs::remove_file(file.unwrap().unwrap().path()).unwrap();
        let error = ended.recv_timeout(Duration::from_secs(60)).unwrap().unwrap_err();
        assert!(error.to_string().ends_with("has been deleted or moved"), "{error}");
    }

    #[test]
    fn temporary_data_gets_no_marker_in_the_users_home() {
        let data = tempfile::tempdir().unwrap();
        assert!(usual_folders(data.path()).iter().all(|folder| !folder.ends_with("trellis")));
    }
}
