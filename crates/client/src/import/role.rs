//! One sender's place in an import that several share.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

use bytes::Bytes;
use trellis_api::{Error, Result};

/// The Kth of N parts, written `K/N` with K from 1. The default is the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    /// From 0.
    pub index: u32,
    pub count: u32,
}

impl Part {
    /// This part of so many rows.
    pub fn range_of(self, rows: u64) -> Range<u64> {
        let start = |index| (u128::from(rows) * u128::from(index) / u128::from(self.count)) as u64;
        start(self.index)..start(self.index + 1)
    }
}

impl Default for Part {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(number, count): (&str, &str)| {
            Some(Self {
                index: number.parse::<u32>().ok()?.checked_sub(1)?,
                count: count.parse().ok()?,
            })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.index < part.count);
        part.ok_or_else(|| Error::invalid("give K/N, with K from 1 to N"))
    }
}

impl Display for Part {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}

#[derive(Clone, Debug, Default)]
pub struct ImportRole {
    /// Which of the import's senders this is. Each has rows of its own, and the same settings.
    pub sender: Part,
    /// What `trellis plan` wrote. It is enough that one sender has it.
    pub plan: Option<Bytes>,
    /// The exports that it has parts of, which must agree with the other senders'.
    pub exports: Vec<trellis_api::proto::ExportRun>,
}

impl ImportRole {
    pub fn new(sender: Part, plan_file: Option<&Path>) -> Result<Self> {
        let read = |file: &Path| {
            let unreadable = |why| Error::invalid(format!("cannot read {}: {why}", file.display()));
            std::fs::read(file).map(Bytes::from).map_err(unreadable)
        };
        Ok(Self { sender, plan: plan_file.map(read).transpose()?, exports: Vec::new() })
    }
}
