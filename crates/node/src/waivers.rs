//! The flags that shorten a restart's wait for its witnesses, and how they lapse.
//!
//! Such a flag is an operator's word about one emergency. Left in a unit file, it would let an old
//! disk through at every later restart. So once it no longer holds, an empty file says so, and the
//! flag is ignored for as long as it is given. A start without the flag removes the file.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use trellis_store::{Disk, Error, write_small_file};
use trellis_types::ServerId;

use crate::Config;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiver {
    /// This witness is gone for good. It lapses when the witness is up.
    Witness(ServerId),
    /// Witnesses are expected to have lost their disks. It lapses when the wait is over.
    LostDisks,
}

impl Waiver {
    fn file(self) -> String {
        match self {
            Self::Witness(server) => format!("lapsed-without-witness-{server}"),
            Self::LostDisks => "lapsed-revive".into(),
        }
    }

    fn of_file(name: &str) -> Option<Self> {
        let server = name.rsplit('-').next()?.parse().ok().map(ServerId);
        Some(server.map_or(Self::LostDisks, Self::Witness)).filter(|waiver| waiver.file() == name)
    }

    pub fn save_lapse(self, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        write_small_file(disk, &self.file(), &[])
    }
}

impl fmt::Display for Waiver {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Witness(server) => write!(f, "--without-witness {server}"),
            Self::LostDisks => write!(f, "--revive"),
        }
    }
}

/// The waivers that the settings give and that have not lapsed.
pub fn in_force(config: &Config, disk: &dyn Disk) -> Result<BTreeSet<Waiver>, Error> {
    let witnesses = config.without_witnesses.iter().copied().map(Waiver::Witness);
    let mut given =
        BTreeSet::from_iter(witnesses.chain(config.revive.then_some(Waiver::LostDisks)));
    for file in disk.list()? {
        let Some(waiver) = Waiver::of_file(&file) else { continue };
        if given.remove(&waiver) {
            tracing::warn!(
                "{waiver} is left over from an earlier start, and no longer shortens the wait for \
                 witnesses; remove the flag, or if it is needed again, the file `{file}` in the data \
                 directory"
            );
        } else if let Err(error) = disk.remove(&file) {
            tracing::warn!("{error}");
        }
    }
    Ok(given)
}
