//! The *marker*: a small file on another device than the data, which says how far the log has been notarised.
//!
//! A volume that goes back to a snapshot leaves the marker ahead of it, so a server can tell by itself that
//! its disk is old. The marker only adds evidence. No write waits for it, and if it is lost or damaged, only
//! the witnesses judge the disk. One that is [unread](Marker::is_unread) is not lost: it may yet show the disk to be old.
//!
//! A position is filed under a key that the disk itself supplies, so it is found wherever the disk is mounted. Keys are
//! random, and the highest position in any of the host's files counts.
//!
//! A process of its own, the *keeper*, reads and writes the file. A thread that hung on that device would
//! keep the server from exiting, and so from restarting.

mod keeper;
mod places;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use xxhash_rust::xxh3::xxh3_64;

pub use self::keeper::keep_marker;

/// How many of a directory's keys are remembered. With their checksum they fit in one sector.
const KEYS: usize = 16;
/// A start goes on with its marker unread if that takes longer than this.
const READ_WITHIN: Duration = Duration::from_secs(1);
/// A keeper that has not reported for this long is held up by its device.
const REPORTS_WITHIN: Duration = Duration::from_secs(5);
/// How often a keeper with nothing to save is checked, so that a new one is ready before it is needed.
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// A keeper that keeps failing is started no more often than this.
const STARTS_APART: Duration = Duration::from_secs(1);

/// Keys with their positions, the newest first.
type Positions = Vec<[u64; 2]>;
/// The contents of the file, and each message between a server and its keeper.
type Encoded = [u8; 16 * KEYS + 8];

/// Whose file the keeper has found.
#[derive(Clone, Copy)]
enum Owner {
    This,
    Running,
    Stopped,
    /// The file or its folder could not be read.
    Unreadable,
}

#[derive(Debug, Default)]
struct Known {
    /// What this directory's file has.
    own: Positions,
    /// The highest positions in all files, as of the start.
    found: BTreeMap<u64, u64>,
    /// The keys that other servers were using then.
    in_use: BTreeSet<u64>,
    is_unread: bool,
    /// The keeper's last word on why the marker cannot be relied on, which is empty if it can, and when that came.
    report: Option<(String, Instant)>,
}

/// The default one has no file, and so lasts only as long as the process.
#[derive(Debug, Default)]
pub struct Marker {
    known: Mutex<Known>,
    wake_sender: Option<SyncSender<()>>,
}

impl Marker {
    /// One whose file has yet to be read, and has no keeper to read it.
    pub fn unread() -> Self {
        Self { known: Mutex::new(Known { is_unread: true, ..Known::default() }), wake_sender: None }
    }

    /// Starts a command that runs [`keep_marker`] on its standard streams, and waits a moment for what it reads.
    /// The command is started again whenever it ends or fails to start, for as long as the marker lives.
    pub fn kept_by(mut keeper: Command) -> io::Result<Arc<Self>> {
        keeper.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let (wake_sender, woken) = mpsc::sync_channel(1);
        let marker = Arc::new(Self { wake_sender: Some(wake_sender), ..Self::unread() });
        let (own, (is_reading, read)) = (Arc::downgrade(&marker), mpsc::channel());
        marker_thread().spawn(move || {
            let mut is_reading = Some(is_reading);
            loop {
                let started_at = Instant::now();
                let end = run_keeper(&mut keeper, &own, is_reading.take(), &woken);
                let Some(marker) = own.upgrade() else { return };
                // A host that can never run a keeper has no marker to wait for.
                if let Err(ErrorKind::NotFound | ErrorKind::PermissionDenied) =
                    end.as_ref().map_err(io::Error::kind)
                {
                    marker.known.lock().unwrap().is_unread = false;
                }
                drop(marker);
                let reason = end.map_or_else(|error| error.to_string(), |exit| exit.to_string());
                tracing::warn!("the marker's process is gone, and will be started again: {reason}");
                thread::sleep(STARTS_APART.saturating_sub(started_at.elapsed()));
            }
        })?;
        if read.recv_timeout(READ_WITHIN) == Err(RecvTimeoutError::Timeout) {
            tracing::warn!("the marker's device is slow, so the server starts with it unread");
        }
        Ok(marker)
    }

    /// Whether some file has yet to be read, so that a position may be higher than it seems.
    pub fn is_unread(&self) -> bool {
        self.known.lock().unwrap().is_unread
    }

    /// Why the server has no marker to rely on, if it has none.
    pub fn lack(&self) -> Option<String> {
        match &self.known.lock().unwrap().report {
            _ if self.wake_sender.is_none() => Some("it is turned off".into()),
            Some((lack, at)) if at.elapsed() < REPORTS_WITHIN => {
                Some(lack.clone()).filter(|lack| !lack.is_empty())
            }
            _ => Some("its device or its process does not answer".into()),
        }
    }

    /// How far the disk with this key is known to have got. It is zero for an unknown one.
    pub fn position(&self, key: u64) -> u64 {
        self.known.lock().unwrap().position(key)
    }

    /// Whether a server with another directory was using the key at the start, so that one disk is a copy of the other.
    pub fn is_in_use(&self, key: u64) -> bool {
        self.known.lock().unwrap().in_use.contains(&key)
    }

    /// Makes the key the one in use, and raises its position to at least this one. It does not block.
    pub fn raise(&self, key: u64, position: u64) {
        let mut known = self.known.lock().unwrap();
        let newest = [key, position.max(known.position(key))];
        if known.own.first() != Some(&newest) {
            known.own.retain(|own| own[0] != key);
            known.own.insert(0, newest);
            self.wake_sender.iter().for_each(|wake| _ = wake.try_send(()));
        }
    }
}

impl Known {
    fn position(&self, key: u64) -> u64 {
        let own = self.own.iter().find(|own| own[0] == key).map(|own| own[1]);
        own.max(self.found.get(&key).copied()).unwrap_or(0)
    }

    fn take_in(&mut self, owner: u8, positions: &Positions) {
        for &[key, position] in positions {
            self.found.insert(key, position.max(self.position(key)));
            if owner == Owner::This as u8 && self.own.iter().all(|own| own[0] != key) {
                self.own.push([key, position]);
            }
        }
        let newest = positions.first().filter(|_| owner == Owner::Running as u8);
        self.in_use.extend(newest.map(|newest| newest[0]));
    }
}

fn marker_thread() -> thread::Builder {
    thread::Builder::new().name("marker".into())
}

/// Runs one keeper to its end, and logs its remarks.
fn run_keeper(
    command: &mut Command,
    marker: &Weak<Marker>,
    is_reading: Option<Sender<()>>,
    woken: &Receiver<()>,
) -> io::Result<ExitStatus> {
    let mut keeper = command.spawn()?;
    let remarks = keeper.stderr.take().into_iter().flat_map(|it| BufReader::new(it).lines());
    let log = || remarks.map_while(Result::ok).for_each(|text| tracing::info!("{text}"));
    if marker_thread().spawn(log).is_ok() {
        talk(&mut keeper, marker, is_reading, woken);
    }
    keeper.wait()
}

/// Takes in the saved positions, and then sends the present ones and every change, until the keeper or the marker is gone.
fn talk(
    keeper: &mut Child,
    marker: &Weak<Marker>,
    is_reading: Option<Sender<()>>,
    woken: &Receiver<()>,
) -> Option<()> {
    let (mut output, mut files) = (BufReader::new(keeper.stdout.take()?), [0; 4]);
    output.read_exact(&mut files).ok()?;
    let mut is_unread = false;
    for _ in 0..u32::from_le_bytes(files) {
        let (mut owner, mut saved) = ([0], [0; _]);
        output.read_exact(&mut owner).and_then(|()| output.read_exact(&mut saved)).ok()?;
        marker.upgrade()?.known.lock().unwrap().take_in(owner[0], &decode(&saved));
        is_unread |= owner[0] == Owner::Unreadable as u8;
    }
    marker.upgrade()?.known.lock().unwrap().is_unread &= is_unread;
    drop(is_reading);
    let listener = marker.clone();
    marker_thread().spawn(move || hear_reports(output, &listener)).ok()?;
    let mut input = keeper.stdin.take()?;
    let mut sent = Positions::new();
    while keeper.try_wait().ok()?.is_none() {
        let own = marker.upgrade()?.known.lock().unwrap().own.clone();
        if own != sent {
            input.write_all(&encode(&own)).ok()?;
            sent = own;
        }
        _ = woken.recv_timeout(CHECK_EVERY);
    }
    Some(())
}

fn hear_reports(from_keeper: impl BufRead, marker: &Weak<Marker>) -> Option<()> {
    for lack in from_keeper.lines() {
        let (lack, marker) = (lack.ok()?, marker.upgrade()?);
        let former = marker.known.lock().unwrap().report.replace((lack.clone(), Instant::now()));
        if !lack.is_empty() && former.is_none_or(|(former, _)| former != lack) {
            tracing::warn!("this server has no marker to rely on, since {lack}; see --marker-dir");
        }
    }
    Some(())
}

fn encode(positions: &Positions) -> Encoded {
    let mut bytes = [0; _];
    let (checksum, words) = bytes.as_chunks_mut().0.split_last_mut().expect("it has words");
    words.iter_mut().zip(positions.as_flattened()).for_each(|(to, word)| *to = word.to_le_bytes());
    *checksum = xxh3_64(words.as_flattened()).to_le_bytes();
    bytes
}

/// A damaged marker says nothing.
fn decode(bytes: &Encoded) -> Positions {
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    let positions = words.as_chunks().0.to_vec();
    if encode(&positions) == *bytes { positions } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_marker_says_nothing() {
        let mut bytes = encode(&vec![[7, 100]]);
        assert_eq!(decode(&bytes)[0], [7, 100]);
        bytes[9] ^= 1;
        assert!(decode(&bytes).is_empty());
    }

    #[test]
    fn a_keeper_that_fails_or_never_answers_stops_nothing() {
        for program in ["false", "cat"] {
            let marker = Marker::kept_by(Command::new(program)).unwrap();
            (0..100_000).for_each(|position| marker.raise(7, position));
            assert_eq!(marker.position(7), 99_999);
            assert!(marker.is_unread() && marker.lack().is_some());
        }
    }

    #[test]
    fn a_keeper_that_died_is_replaced_and_gets_the_position_that_it_missed() {
        let folder = tempfile::tempdir().unwrap();
        let script = r"printf '\0\0\0\0'; mkdir first && kill -9 $$; cat > saved";
        let mut keeper = Command::new("sh");
        keeper.args(["-c", script]).current_dir(&folder);
        let marker = Marker::kept_by(keeper).unwrap();
        marker.raise(7, 100);
        let (saved, expected) = (folder.path().join("saved"), encode(&vec![[7, 100]]));
        let give_up_at = Instant::now() + Duration::from_secs(60);
        while !std::fs::read(&saved).is_ok_and(|bytes| bytes == expected) {
            assert!(Instant::now() < give_up_at, "no second keeper got the position");
            thread::sleep(CHECK_EVERY);
        }
    }

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::pin("marker", [("two", encode(&vec![[7, 100], [8, 5]]).to_vec())]);
    }
}
