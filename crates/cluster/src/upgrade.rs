//! The cluster's format version, and when it may rise.
//!
//! Each server's entry in the metadata names the formats that its build can read. Servers use
//! nothing newer than the cluster's version, so until that rises any of them can go back to its
//! previous build. Raising it is called **finalizing**, and cannot be undone.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use trellis_types::format::FormatVersion;

use crate::{Metadata, Rejection};

/// The program that a server runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// The build's name, which is only shown to operators. No decision depends on it.
    pub name: String,
    /// The format versions in which the build can run.
    pub formats: RangeInclusive<FormatVersion>,
}

impl Build {
    /// The build of the running program.
    pub fn current(name: impl Into<String>) -> Self {
        Self { name: name.into(), formats: FormatVersion::SUPPORTED }
    }

    pub fn reads(&self, format: FormatVersion) -> bool {
        self.formats.contains(&format)
    }

    pub fn newest_format(&self) -> FormatVersion {
        *self.formats.end()
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (oldest, newest) = (self.formats.start(), self.formats.end());
        write!(f, "{}, which runs in formats {oldest} to {newest}", self.name)
    }
}

impl Metadata {
    /// The newest format that servers may write or send. Every member can read it. Metadata from
    /// before the floor counts as at the floor, since no older build is heard.
    pub fn format(&self) -> FormatVersion {
        self.format.max(FormatVersion::FLOOR)
    }

    /// The version that the log has reached, which may be below the floor.
    pub fn logged_format(&self) -> FormatVersion {
        self.format
    }

    /// The version that the log reaches by recording a server with this build. The first build that
    /// cannot run below a floor, 7 or later, raises it to that. An old log has none, so it replays as it did.
    pub(crate) fn format_with(&self, build: &Build) -> FormatVersion {
        match *build.formats.start() {
            floor @ FormatVersion(7..) => self.format.max(floor.min(FormatVersion::FLOOR)),
            _ => self.format,
        }
    }

    /// The newest format that every member can read, if that is newer than the cluster's. A member
    /// that is down counts with the build that it last ran.
    pub fn next_format(&self) -> Option<FormatVersion> {
        let common = self.servers.values().map(|server| server.build.newest_format()).min()?;
        (common > self.format).then_some(common)
    }

    /// Raises the format version. The leader checked these conditions before it proposed the
    /// command, but a hold, or a server with an older build, may have been committed since.
    pub(crate) fn finalize(&mut self, format: FormatVersion) -> Result<(), Rejection> {
        if self.is_format_held || self.next_format() != Some(format) {
            return Err(Rejection::OutOfOrder);
        }
        self.format = format;
        Ok(())
    }
}
