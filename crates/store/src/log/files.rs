//! The names of the log's files, and what is done with the log as a whole.
//!
//! Nothing inside the files can show that the newest of them is gone. So the name of an empty file,
//! the *marker*, gives a position that the log is known to have reached.

use std::sync::Arc;

use super::{Log, RESERVE_FILE};
use crate::{Disk, Result, TemporaryFile};

const FILE_PREFIX: &str = "log-";
const MARKER_PREFIX: &str = "reached-log-";
const ASIDE_PREFIX: &str = "set-aside-";
/// No log has this many files, so a larger number is another program's date.
const MAX_FILES: u64 = 10_000_000_000;

pub(super) fn file_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number:012}")
}

pub(super) fn number_of(name: &str) -> Option<u64> {
    let number = name.strip_prefix(FILE_PREFIX)?.parse().ok()?;
    (number < MAX_FILES && file_name(number) == name).then_some(number)
}

fn marker_name(position: u64) -> String {
    format!("{MARKER_PREFIX}{position}")
}

fn marked_position(name: &str) -> Option<u64> {
    let position = name.strip_prefix(MARKER_PREFIX)?.parse().ok()?;
    (marker_name(position) == name).then_some(position)
}

/// The position that the marker gives. An older build's log has none.
pub(super) fn reached(names: &[String]) -> Option<u64> {
    names.iter().filter_map(|name| marked_position(name)).max()
}

/// Moves the marker from the position that it has, if it exists, to a later one. The caller syncs
/// the names.
pub(super) fn mark(disk: &Arc<dyn Disk>, from: Option<u64>, to: u64) -> Result<()> {
    match from.map(|from| disk.rename(&marker_name(from), &marker_name(to))) {
        Some(Ok(())) => Ok(()),
        None | Some(Err(crate::Error::Missing(_))) => {
            TemporaryFile::new(disk)?.publish(&marker_name(to)).map(drop)
        }
        Some(Err(error)) => Err(error),
    }
}

pub(super) fn is_of_log(name: &str) -> bool {
    number_of(name).is_some() || marked_position(name).is_some()
}

/// The log's files from the oldest, and then the marker. If they go in this order, what a crash
/// leaves behind cannot be mistaken for a complete, older log.
fn names(disk: &dyn Disk) -> Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| is_of_log(name)).collect())
}

/// Which of the logs that were set aside this file belongs to.
fn aside_number(name: &str) -> Option<u32> {
    let (number, name) = name.strip_prefix(ASIDE_PREFIX)?.split_once('-')?;
    number.parse().ok().filter(|_| is_of_log(name))
}

/// Splits off the prefix that a file got when its log was set aside. Any other file has an empty one.
pub(super) fn split_aside(name: &str) -> (&str, &str) {
    let prefix = aside_number(name).map(|number| format!("{ASIDE_PREFIX}{number}-"));
    name.split_at(prefix.map_or(0, |prefix| prefix.len()))
}

impl Log {
    /// Whether a disk holds any part of a log.
    pub fn exists(disk: &dyn Disk) -> Result<bool> {
        Ok(!names(disk)?.is_empty())
    }

    /// Goes on in a new file, and returns the names of files that hold the whole log so far and will
    /// never be written again. On a full disk it gives up its reserve for that.
    pub fn freeze(&mut self) -> Result<Vec<String>> {
        let mut left = self.leave_all_files();
        if left == Err(crate::Error::Full) {
            left = self.disk.remove(RESERVE_FILE).and_then(|()| self.leave_all_files());
        }
        left?;
        let files = self.sealed.iter().map(|file| file_name(file.number));
        Ok(files.chain(self.marked.map(marker_name)).collect())
    }

    /// Removes the log from a disk. Servers use [`Self::set_aside`] instead.
    pub fn erase(disk: &dyn Disk) -> Result<()> {
        names(disk)?.iter().try_for_each(|name| disk.remove(name))?;
        disk.sync_names()
    }

    /// Renames the log's files, so that a server that cannot use them can start afresh.
    pub fn set_aside(disk: &dyn Disk) -> Result<()> {
        let earlier = disk.list()?.iter().filter_map(|name| aside_number(name)).max();
        let number = earlier.map_or(1, |earlier| earlier.saturating_add(1));
        for name in names(disk)? {
            disk.rename(&name, &format!("{ASIDE_PREFIX}{number}-{name}"))?;
        }
        disk.sync_names()
    }

    pub fn has_set_aside(disk: &dyn Disk) -> Result<bool> {
        Ok(disk.list()?.iter().any(|name| aside_number(name).is_some()))
    }

    /// Removes every log that was set aside.
    pub fn remove_set_aside(disk: &dyn Disk) -> Result<()> {
        let names = disk.list()?;
        names.iter().filter(|name| aside_number(name).is_some()).try_for_each(|n| disk.remove(n))
    }
}
