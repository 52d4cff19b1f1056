//! The process that finds, reads and writes a server's marker. Its server logs whatever it prints to standard error.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::places::{flaw_of, usual_folders};
use super::{Encoded, Owner};

/// Each position is written at once, which outlasts the process. Syncs are at least this far apart.
const SYNC_EVERY: Duration = Duration::from_millis(100);
/// How often a keeper checks that its files are still there, tries again what has failed, and reports.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How many servers with the same path and volume identity can share a folder.
const TWINS: usize = 64;

const PREFIX: &str = "marker-";

/// Sends every marker of the host to `output`, and then saves each one from `input` as a data directory's own, until
/// that ends. The files are in `folder`, or else in all the usual places that are on another device. About once a second it
/// sends a line that says why the server has no marker to rely on, or is empty.
///
/// It fails once a file has been deleted or moved, so that the server starts a keeper that makes it again.
pub fn keep_marker(
    data: &Path,
    volume: u64,
    folder: Option<&Path>,
    mut input: impl Read + Send + 'static,
    mut output: impl Write,
) -> io::Result<()> {
    let data = data.canonicalize()?;
    // The name only gives each file a single writer. What a file says counts for the same disk at any path.
    let of_path = format!("{PREFIX}{:016x}", xxh3_64(data.as_os_str().as_encoded_bytes()));
    let name = format!("{of_path}-{volume:016x}");
    let folders = folder.map_or_else(|| usual_folders(&data), |folder| vec![folder.into()]);
    let found = Vec::from_iter(folders.iter().flat_map(|at| read_all(at, &name, &of_path)));
    output.write_all(&(found.len() as u32).to_le_bytes())?;
    for (owner, bytes) in found {
        output.write_all(&[owner as u8]).and_then(|()| output.write_all(&bytes))?;
    }
    // A device that stalls writes must not hold back what has been read.
    output.flush()?;

    // A slow device skips to the latest position.
    let (shared, (wake, woken)) = (Arc::new(Mutex::new(Shared::default())), mpsc::sync_channel(1));
    let received = shared.clone();
    thread::spawn(move || {
        let mut bytes = [0; _];
        while input.read_exact(&mut bytes).is_ok() {
            received.lock().unwrap().latest = Some(bytes);
            _ = wake.try_send(());
        }
        // The server has ended, though a sync may keep this process for longer.
        received.lock().unwrap().locked.iter().for_each(|file| _ = file.unlock());
    });
    let places = folders.into_iter().map(|folder| Place { folder, open: None, failure: None });
    Keeper { data, name, places: places.collect(), shared }.run(&woken, output)
}

fn options() -> fs::OpenOptions {
    let mut options = fs::File::options();
    options.read(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    options
}

/// `former_name` is what builds of format 9 called this directory's file. All servers with this path shared that name.
fn read_all(folder: &Path, own_name: &str, former_name: &str) -> Vec<(Owner, Encoded)> {
    let read = |entry: io::Result<fs::DirEntry>| {
        let (entry, mut bytes) = (entry?, [0; _]);
        let name = entry.file_name();
        if !name.as_encoded_bytes().starts_with(PREFIX.as_bytes()) || !entry.file_type()?.is_file()
        {
            return Err(ErrorKind::NotFound.into());
        }
        let file = options().open(entry.path())?;
        file.read_exact_at(&mut bytes, 0)?;
        let owner = match file.try_lock_shared() {
            _ if name == own_name => Owner::This,
            Err(fs::TryLockError::WouldBlock) if name != former_name => Owner::Running,
            _ => Owner::Stopped,
        };
        Ok((owner, bytes))
    };
    // A file that is missing, unwritten or another user's has nothing to say. Any other failure may hide something.
    let unreadable = |error: io::Error| {
        use ErrorKind::{NotADirectory, NotFound, PermissionDenied, UnexpectedEof};
        if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | UnexpectedEof) {
            return None;
        }
        eprintln!("cannot read the markers in {}: {error}", folder.display());
        Some((Owner::Unreadable, [0; _]))
    };
    let all =
        fs::read_dir(folder).map_or_else(|error| vec![Err(error)], |all| all.map(read).collect());
    all.into_iter().filter_map(|found| found.map_or_else(unreadable, Some)).collect()
}

/// What the thread that listens to the server shares with the one that writes.
#[derive(Default)]
struct Shared {
    latest: Option<Encoded>,
    locked: Vec<Arc<fs::File>>,
}

/// A folder in which the marker is to be kept.
struct Place {
    folder: PathBuf,
    open: Option<OwnFile>,
    /// Why the file could not be opened, or the last position could not be saved.
    failure: Option<String>,
}

struct OwnFile {
    path: PathBuf,
    file: Arc<fs::File>,
    flaw: Option<String>,
}

impl OwnFile {
    /// Opens or creates a file that no other keeper has, and locks it to show that its server is running.
    fn open(folder: &Path, name: &str, data: &Path) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        for twin in 0..TWINS {
            let path = folder.join(if twin == 0 { name.into() } else { format!("{name}-{twin}") });
            let file = options().write(true).create(true).open(&path)?;
            match file.try_lock() {
                Err(fs::TryLockError::WouldBlock) => continue,
                locked => locked?,
            }
            // Some file systems save a new file's name only with its folder.
            _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
            eprintln!("the marker is {}", path.display());
            return Ok(Self { path, file: Arc::new(file), flaw: flaw_of(folder, data) });
        }
        Err(io::Error::other("other servers have all of its names"))
    }

    fn check_in_place(&self) -> io::Result<()> {
        let identity = |found: fs::Metadata| (found.dev(), found.ino());
        if self.path.metadata().ok().map(identity) == Some(identity(self.file.metadata()?)) {
            return Ok(());
        }
        let path = self.path.display();
        Err(io::Error::other(format!("the marker {path} has been deleted or moved")))
    }
}

impl Place {
    fn note(&mut self, outcome: io::Result<()>) {
        let folder = self.folder.display();
        self.failure = outcome.err().map(|error| format!("{folder} cannot be written: {error}"));
    }

    fn save(&mut self, bytes: &Encoded, syncs: bool) {
        let Some(OwnFile { file, .. }) = &self.open else { return };
        match file.write_all_at(bytes, 0) {
            Ok(()) if !syncs => {}
            written => self.note(written.and_then(|()| file.sync_data())),
        }
    }

    fn lack(&self) -> Option<&str> {
        self.failure.as_deref().or_else(|| self.open.as_ref()?.flaw.as_deref())
    }
}

struct Keeper {
    data: PathBuf,
    name: String,
    places: Vec<Place>,
    shared: Arc<Mutex<Shared>>,
}

impl Keeper {
    fn run(mut self, woken: &Receiver<()>, mut output: impl Write) -> io::Result<()> {
        let (mut sync_at, mut look_at) = (Instant::now(), Instant::now());
        let (mut synced, mut has_ended) = (None, false);
        loop {
            let (now, latest) = (Instant::now(), self.shared.lock().unwrap().latest);
            let looks = now >= look_at;
            let retries = looks && self.open_missing();
            let mut open = self.places.iter().filter_map(|place| place.open.as_ref());
            open.try_for_each(OwnFile::check_in_place)?;
            if let Some(bytes) = latest.filter(|_| retries || latest != synced) {
                let syncs = retries || has_ended || now >= sync_at;
                self.places.iter_mut().for_each(|place| place.save(&bytes, syncs));
                if syncs {
                    (synced, sync_at) = (latest, Instant::now() + SYNC_EVERY);
                }
            }
            if has_ended {
                return Ok(());
            }
            if looks {
                // The server may have ended, and its last position must still be saved.
                _ = writeln!(output, "{}", self.lack()).and_then(|()| output.flush());
                look_at = now + LOOK_EVERY;
            }
            let next = if latest == synced { look_at } else { look_at.min(sync_at) };
            has_ended =
                woken.recv_timeout(next - Instant::now()) == Err(RecvTimeoutError::Disconnected);
        }
    }

    /// Returns whether some open file lacks the latest position, because it is new or has failed.
    fn open_missing(&mut self) -> bool {
        let mut is_behind = false;
        for place in &mut self.places {
            is_behind |= place.open.is_some() && place.failure.is_some();
            if place.open.is_none() {
                let opened = OwnFile::open(&place.folder, &self.name, &self.data).map(|own| {
                    self.shared.lock().unwrap().locked.push(own.file.clone());
                    (place.open, is_behind) = (Some(own), true);
                });
                place.note(opened);
            }
        }
        is_behind
    }

    /// One sound file is enough.
    fn lack(&self) -> String {
        if self.places.is_empty() {
            return "no usual place is on another device than the data".into();
        }
        let lacks = Option::<Vec<_>>::from_iter(self.places.iter().map(Place::lack));
        lacks.unwrap_or_default().join(", and ").replace(char::is_control, " ")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, PipeReader, PipeWriter};

    use super::super::encode;
    use super::*;

    struct Running {
        to_keeper: PipeWriter,
        from_keeper: BufReader<PipeReader>,
        found: Vec<u8>,
        thread: thread::JoinHandle<io::Result<()>>,
    }

    impl Running {
        fn start(data: &Path, volume: u64, folder: &Path) -> Self {
            let [(input, to_keeper), (from_keeper, output)] = [(); 2].map(|()| io::pipe().unwrap());
            let (data, folder) = (data.to_owned(), folder.to_owned());
            let keep = move || keep_marker(&data, volume, Some(&folder), input, output);
            let (thread, mut from_keeper) = (thread::spawn(keep), BufReader::new(from_keeper));
            let mut count = [0; 4];
            from_keeper.read_exact(&mut count).unwrap();
            let mut found =
                vec![0; u32::from_le_bytes(count) as usize * (1 + size_of::<Encoded>())];
            from_keeper.read_exact(&mut found).unwrap();
            Self { to_keeper, from_keeper, found, thread }
        }

        fn report(&mut self) -> String {
            (&mut self.from_keeper).lines().next().unwrap().unwrap()
        }

        fn save_and_end(mut self, sent: &[Encoded]) -> Vec<u8> {
            self.to_keeper.write_all(&sent.concat()).unwrap();
            drop(self.to_keeper);
            self.thread.join().unwrap().unwrap();
            self.found
        }
    }

    fn one(owner: Owner, bytes: &Encoded) -> Vec<u8> {
        [&[owner as u8], &bytes[..]].concat()
    }

    #[test]
    fn a_directory_gets_the_last_markers_of_all_directories() {
        let [data, other, folder] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [first, last] = [vec![[7, 60]], vec![[7, 100]]].map(|it| encode(&it));
        let exchange =
            |data: &Path, sent| Running::start(data, 0, folder.path()).save_and_end(sent);
        let sent = [first, last];
        assert!(exchange(data.path(), &sent).is_empty());
        assert_eq!(exchange(other.path(), &[]), one(Owner::Stopped, &last));
        assert_eq!(exchange(data.path(), &[]), one(Owner::This, &last));
    }

    #[test]
    fn servers_with_one_path_and_one_folder_each_have_a_marker_even_on_twin_volumes() {
        let [data, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut keepers =
            [1, 2, 2].map(|volume| Running::start(data.path(), volume, folder.path()));
        keepers.iter_mut().for_each(|keeper| _ = keeper.report());
        let markers = [7, 8, 9].map(|key| encode(&vec![[key, 100]]));
        keepers.into_iter().zip(markers).for_each(|(it, marker)| _ = it.save_and_end(&[marker]));
        let found = Running::start(data.path(), 3, folder.path()).save_and_end(&[]);
        let mut found = Vec::from_iter(found.chunks(1 + size_of::<Encoded>()));
        found.sort();
        assert_eq!(found, markers.map(|marker| one(Owner::Stopped, &marker)));
    }

    #[test]
    fn the_marker_of_a_build_of_format_9_is_read_and_left_as_it_is() {
        let [data, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = xxh3_64(data.path().canonicalize().unwrap().as_os_str().as_encoded_bytes());
        let (former, old) = (folder.path().join(format!("marker-{path:016x}")), vec![[7, 100]]);
        fs::write(&former, encode(&old)).unwrap();
        let keeper = Running::start(data.path(), 1, folder.path());
        let found = keeper.save_and_end(&[encode(&vec![[8, 5]])]);
        assert_eq!(found, one(Owner::Stopped, &encode(&old)));
        assert_eq!(fs::read(former).unwrap(), encode(&old));
    }

    #[test]
    fn a_keeper_says_why_it_has_no_marker_and_tries_its_folder_again() {
        let data = tempfile::tempdir().unwrap();
        let folder = data.path().join("markers");
        fs::write(&folder, "in the way").unwrap();
        let mut keeper = Running::start(data.path(), 0, &folder);
        assert!(keeper.report().contains("cannot be written"));
        fs::remove_file(&folder).unwrap();
        let mut reports = std::iter::repeat_with(|| keeper.report()).take(60);
        let report = reports.find(|it| !it.contains("cannot be written")).unwrap();
        // Which flaw it is depends on where temporary files are.
        assert_eq!(Some(report), flaw_of(&folder, data.path()));
    }

    #[test]
    fn a_keeper_whose_file_is_deleted_fails_instead_of_writing_to_nowhere() {
        let [data, folder] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut keeper = Running::start(data.path(), 0, folder.path());
        keeper.report();
        fs::remove_file(fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path()).unwrap();
        assert!(keeper.from_keeper.lines().take(60).count() < 60, "it goes on");
        let error = keeper.thread.join().unwrap().unwrap_err();
        assert!(error.to_string().ends_with("has been deleted or moved"), "{error}");
    }
}
