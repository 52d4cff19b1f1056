//! Reads the log back, and tells a torn tail from damage.
//!
//! A batch is written only after the one before it is synced. So an unreadable batch that has a
//! readable one anywhere after it was once whole: that is damage, not a tear.
//!
//! The files are read twice, one at a time. The first pass finds their *runs* of consecutive
//! batches, and chooses those that make up the log. The second hands out the records. A run at the
//! start of a file is genuine, since no record ever lies there. One that is found further on, a
//! *stray*, follows damage, or else is a decoy that an older build left behind.

use std::collections::VecDeque;

use super::batch::{self, BatchPosition, LogBatch};
use super::files::{self, file_name};
use super::{LogFile, Signature};
use crate::disk::whole_pages;
use crate::{Disk, Error, PAGE_BYTES, Pages, Result};

pub(super) struct RecoveredLog {
    /// Every file, oldest first.
    pub files: VecDeque<LogFile>,
    /// Where the last batch ends, if there is one.
    pub end: Option<BatchPosition>,
    pub floor: u64,
    pub next_position: u64,
}

/// Batches that follow one another in a file.
#[derive(Clone, Copy)]
struct Run {
    start: BatchPosition,
    end_offset: usize,
    first: u64,
    /// The position of the last batch's first record.
    last_first: u64,
    next: u64,
    floor: u64,
    /// The signatures of its first and last records.
    signatures: [Option<u64>; 2],
}

impl Run {
    fn is_stray(&self) -> bool {
        self.start.offset > 0
    }

    /// Whether a run that begins at `first` continues this one. A write that fails for lack of room
    /// may still have landed, and the batch is then written again in the next file.
    fn leads_to(&self, first: u64) -> bool {
        self.first < first && (self.next == first || self.last_first == first)
    }
}

/// Gives `visit` each record that is not obsolete, in order, with its position.
pub(super) fn read(
    disk: &dyn Disk,
    signature: Signature,
    visit: &mut dyn FnMut(u64, &[u8]) -> Result<()>,
) -> Result<RecoveredLog> {
    let names = disk.list()?;
    let (mut files, mut runs) = (VecDeque::new(), Vec::new());
    let mut contents = Pages::default();
    // The last file that could not be read. That matters only if the log needs it.
    let mut failure = None;
    for number in names.iter().filter_map(|name| files::number_of(name)) {
        let is_reusable = match load(disk, number, &mut contents) {
            Ok(()) => !find_runs(&contents, number, signature, &mut runs),
            Err(error @ Error::ReadFailed { .. }) => {
                failure = Some((number, error));
                false
            }
            Err(error) => return Err(error),
        };
        files.push_back(LogFile { number, end: 0, is_reusable });
    }

    let last = last_run(&runs);
    let end = last.map(|at| BatchPosition { offset: runs[at].end_offset, ..runs[at].start });
    let (floor, next_position) = last.map_or((0, 0), |at| (runs[at].floor, runs[at].next));
    let chosen = last.map_or(Ok(Vec::new()), |last| choose(&runs[..=last]));
    if let Some((number, error)) = failure
        && (chosen.is_err() || end.is_none_or(|end| number > end.file_number))
    {
        return Err(error);
    }
    let chosen = chosen?;
    if last.is_none() && files.iter().any(|file| file.number > 0) {
        return Err(Error::damaged("the log", "no batch is readable"));
    }
    if let Some(reached) = files::reached(&names).filter(|&reached| reached > next_position) {
        let reason = format!("it had {reached} records, and now ends after {next_position}");
        return Err(Error::damaged("the log", reason));
    }

    for &(run, until) in &chosen {
        load(disk, run.start.file_number, &mut contents)?;
        replay(&contents, run, floor..until, visit)?;
    }
    for file in &mut files {
        let so_far = chosen.iter().rfind(|(run, _)| run.start.file_number <= file.number);
        file.end = so_far.map_or(0, |&(_, until)| until);
    }
    Ok(RecoveredLog { files, end, floor, next_position })
}

fn load(disk: &dyn Disk, number: u64, contents: &mut Pages) -> Result<()> {
    let file = disk.open(&file_name(number))?;
    let bytes = whole_pages(&*file)?;
    if bytes > contents.len() {
        // Growing in place could double the allocation.
        *contents = Pages::default();
    }
    contents.resize(bytes);
    file.read_at(contents, 0).map_err(|error| match error {
        Error::Io { file, reason } => Error::ReadFailed { file, reason },
        error => error,
    })
}

/// Adds a file's runs to those of the earlier files. Returns whether the file may hold a decoy.
fn find_runs(contents: &[u8], file_number: u64, signature: Signature, runs: &mut Vec<Run>) -> bool {
    let genuine = runs.iter().rfind(|run| !run.is_stray());
    let (mut next, mut last_first) = genuine.map_or((0, 0), |run| (run.next, run.last_first));
    let mut position = BatchPosition { file_number, offset: 0 };
    let mut has_decoy = false;
    if let Some(run) = run_at(contents, position, signature, &mut has_decoy) {
        (next, last_first, position.offset) = (run.next, run.next, run.end_offset);
        runs.push(run);
    }
    // The pages of a torn batch are not searched, since they may be decoys.
    let rest = &contents[position.offset..];
    has_decoy |= batch::claimed_first(rest) > Some(next);
    if let Some(torn) = batch::outline(rest).filter(|torn| [next, last_first].contains(&torn.first))
    {
        has_decoy |= batch::decoys(&rest[..torn.padded_bytes]).next().is_some();
        position.offset += torn.padded_bytes;
    } else {
        position.offset += PAGE_BYTES;
    }
    while position.offset < contents.len() {
        // What claims an earlier position is left from the file's earlier use, and never counts.
        let is_ahead = batch::claimed_first(&contents[position.offset..]) >= Some(next);
        has_decoy |= is_ahead;
        let stray = is_ahead.then(|| run_at(contents, position, signature, &mut has_decoy));
        position.offset = stray.flatten().map_or(position.offset + PAGE_BYTES, |s| s.end_offset);
        runs.extend(stray.flatten());
    }
    has_decoy
}

fn run_at(
    contents: &[u8],
    start: BatchPosition,
    signature: Signature,
    has_decoy: &mut bool,
) -> Option<Run> {
    let mut run: Option<Run> = None;
    let mut position = start;
    while let Some(LogBatch { first, floor, records, padded_bytes }) =
        batch::decode(contents, position).filter(|b| run.is_none_or(|run| run.next == b.first))
    {
        *has_decoy |= batch::decoys(&contents[position.offset..][..padded_bytes]).next().is_some();
        position.offset += padded_bytes;
        let next = first.saturating_add(records.len() as u64);
        let [opening, closing] = [records.first(), records.last()].map(|r| signature(r?));
        run = Some(Run {
            start,
            end_offset: position.offset,
            first: run.map_or(first, |run| run.first),
            last_first: first,
            next,
            floor: floor.min(next),
            signatures: [run.map_or(opening, |run| run.signatures[0]), closing],
        });
    }
    run
}

/// The run that ends the log. A stray does only if it is signed like what came before it.
fn last_run(runs: &[Run]) -> Option<usize> {
    let mut last = runs.iter().rposition(|run| !run.is_stray());
    for (at, stray) in runs.iter().enumerate().skip(last.map_or(0, |last| last + 1)) {
        let follows =
            |run: &Run| stray.first >= run.next && stray.signatures[0] == run.signatures[1];
        if last.is_none_or(|last| follows(&runs[last])) {
            last = Some(at);
        }
    }
    last
}

/// Goes back from the last run to its floor. Returns the runs on the way, oldest first, each with
/// the position at which the next takes over.
fn choose(runs: &[Run]) -> Result<Vec<(Run, u64)>> {
    let mut at = runs.len() - 1;
    let floor = runs[at].floor;
    let mut chosen = vec![(runs[at], runs[at].next)];
    while runs[at].first > floor {
        let first = runs[at].first;
        let genuine = runs[..at].iter().rposition(|run| !run.is_stray() && run.first < first);
        let before = (genuine.unwrap_or(0)..at).find(|&before| runs[before].leads_to(first));
        let lost = || Error::damaged("the log", format!("record {} is unreadable", first - 1));
        at = before.ok_or_else(lost)?;
        chosen.push((runs[at], first));
    }
    chosen.reverse();
    Ok(chosen)
}

fn replay(
    contents: &[u8],
    run: Run,
    wanted: std::ops::Range<u64>,
    visit: &mut dyn FnMut(u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut position = run.start;
    while position.offset < run.end_offset {
        let changed = || Error::io(&file_name(position.file_number), "it changed as it was read");
        let batch = batch::decode(contents, position).ok_or_else(changed)?;
        let mut records = (batch.first..=u64::MAX).zip(batch.records);
        records.try_for_each(
            |(at, record)| if wanted.contains(&at) { visit(at, record) } else { Ok(()) },
        )?;
        position.offset += batch.padded_bytes;
    }
    Ok(())
}
