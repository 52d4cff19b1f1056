//! The flags that shorten a restart's wait for its witnesses or give up data, and how they lapse.
//!
//! Such a flag is an operator's word about one emergency. Left in a unit file, it would let an old
//! disk through at every later restart, or give up data at every later loss. So once it no longer
//! holds, an empty file says so, and the flag is ignored for as long as it is given. A start without
//! the flag removes the file.
//!
//! A snapshot from before the lapse would bring the flag back into force. So the file is written at the first
//! start with the flag, and names the [`circumstances`] in which alone the flag has yet to lapse.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use trellis_store::{Disk, Error, read_small_file, write_small_file};
use trellis_types::ServerId;

use crate::Config;
use crate::founding::circumstances;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiver {
    /// This witness is gone for good. It lapses when the witness is up.
    Witness(ServerId),
    /// Groups may go on without what only lost disks had. It lapses when every group has a leader.
    LostWrites,
}

impl Waiver {
    fn file(self) -> String {
        match self {
            Self::Witness(server) => format!("lapsed-without-witness-{server}"),
            Self::LostWrites => "lapsed-revive".into(),
        }
    }

    fn of_file(name: &str) -> Option<Self> {
        let server = name.rsplit('-').next()?.parse().ok().map(ServerId);
        [Self::LostWrites]
            .into_iter()
            .chain(server.map(Self::Witness))
            .find(|waiver| waiver.file() == name)
    }

    fn effect(self) -> &'static str {
        match self {
            Self::Witness(_) => "shortens the wait for witnesses",
            Self::LostWrites => "revives anything",
        }
    }

    pub fn save_lapse(self, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        write_small_file(disk, &self.file(), &[])
    }
}

impl fmt::Display for Waiver {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Witness(server) => write!(f, "--without-witness {server}"),
            Self::LostWrites => write!(f, "--revive"),
        }
    }
}

/// A disk that is being enrolled may stand in for one on which `--revive` had lapsed, such as a volume
/// that has failed to mount. It has nothing to revive from, so the flag is not needed there.
pub fn lapse_on_new_disk(config: &Config, disk: &Arc<dyn Disk>) -> Result<(), Error> {
    if config.revive { Waiver::LostWrites.save_lapse(disk) } else { Ok(()) }
}

/// The waivers that the settings give and that have not lapsed.
pub fn in_force(config: &Config, disk: &Arc<dyn Disk>) -> Result<BTreeSet<Waiver>, Error> {
    let witnesses = config.without_witnesses.iter().copied().map(Waiver::Witness);
    let mut given =
        BTreeSet::from_iter(witnesses.chain(config.revive.then_some(Waiver::LostWrites)));
    let (mut new, present) = (given.clone(), circumstances(disk)?);
    for file in disk.list()? {
        let Some(waiver) = Waiver::of_file(&file) else { continue };
        if !new.remove(&waiver) {
            disk.remove(&file).unwrap_or_else(|error| tracing::warn!("{error}"));
        } else if !read_small_file(disk, &file).is_ok_and(|named| named.as_ref() == Some(&present))
        {
            given.remove(&waiver);
            tracing::warn!(
                "{waiver} is left over from an earlier start, and no longer {}; remove the flag, or \
                 if it is needed again, the file `{file}` in the data directory",
                waiver.effect()
            );
        }
    }
    // A full disk must not keep an operator from ending an outage.
    for waiver in new {
        write_small_file(disk, &waiver.file(), &present)
            .unwrap_or_else(|error| tracing::warn!("{error}"));
    }
    Ok(given)
}
