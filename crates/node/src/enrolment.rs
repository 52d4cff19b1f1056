//! A disk's *enrolment* says which server owns it, and holds that server's copy of the metadata.
//! This module saves the enrolment, and reads it and the log at start-up. All of its functions
//! block.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_cluster::{Metadata, REPLICAS};
use trellis_consensus::{BadLog, Checkpoint, Groups, Recovery};
use trellis_import::graph_bytes;
use trellis_store::{Blobs, Disk, Error, Log, Manifest, read_small_file, write_small_file};
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{Moment, ServerId};

use crate::kept::{self, KeptNote};
use crate::member::summaries::saved::SavedHints;
use crate::migration::{self, Incompatible, UntrustedLog};
use crate::unread_log::UnreadLog;
use crate::{Config, wire};

/// The enrolment is saved twice, because a server that cannot tell whose log it has must give up
/// the log.
pub const FILES: [&str; 2] = ["enrolment-a", "enrolment-b"];

/// An empty file that is written once. The file system's identity for it distinguishes the data
/// directory from a copy.
const IDENTITY_FILE: &str = "identity";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Disk(#[from] Error),
    #[error(
        "{0}, and the cluster has too few servers to rebuild this one; \
         restore its data directory from a backup"
    )]
    Irreplaceable(String),
    /// The node deals with this itself.
    #[error("{0}; trying again, and rebuilding this server if that lasts and its peers can")]
    UnreadLog(Error, Box<UnreadLog>),
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(transparent)]
    UntrustedLog(#[from] UntrustedLog),
    #[error(
        "its replicas need over {needed_mib} MiB, which is more than --memory; start it with the \
         {before_mib} MiB that it had, and delete vectors or add servers before lowering that"
    )]
    TooLittleMemory { needed_mib: u64, before_mib: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Enrolment {
    pub server: ServerId,
    pub metadata: Arc<Metadata>,
}

impl Format for Enrolment {
    const NAME: &'static str = "server record";
}

/// All that a member starts from.
pub struct Recovered {
    pub enrolment: Enrolment,
    pub log: Log,
    pub groups: Groups,
    pub hints: SavedHints,
    /// Whether the disk has a log that was set aside.
    pub has_old_log: bool,
    /// The server has had no log since it was enrolled, not even a damaged one.
    pub is_new: bool,
    pub kept: BTreeMap<u32, Option<KeptNote>>,
    pub seed: u64,
}

impl Enrolment {
    pub fn save(&self, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        migration::mark(disk, self.metadata.format())?;
        let bytes = wire::encode(self);
        FILES.iter().try_for_each(|name| write_small_file(disk, name, &bytes))
    }

    /// Enrols a disk for this server, and sets aside any log that it holds, since nothing says
    /// whose that is. The blobs stay until their partitions are served without them.
    pub fn begin(&self, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        // The log goes first, so that a crash cannot leave one cluster's enrolment beside
        // another's log.
        Log::set_aside(&**disk)?;
        self.save(disk)
    }

    /// Makes the disk belong to no server. Its log is set aside when it is next enrolled.
    pub fn remove(disk: &dyn Disk) -> Result<(), Error> {
        let names = disk.list()?;
        let mut copies = names.iter().filter(|name| FILES.contains(&name.as_str()));
        copies.try_for_each(|name| disk.remove(name))?;
        disk.sync_names()
    }

    /// Reads the first sound copy, and mends the other if need be. A version is used only once both
    /// copies have it, so either will do. A copy that cannot be read is not a missing one.
    pub fn load(disk: &Arc<dyn Disk>) -> Result<Option<Self>, Error> {
        let copies = FILES.map(|name| read_small_file(disk, name));
        let Some(bytes) = copies.iter().flatten().flatten().next() else {
            return copies.into_iter().try_fold(None, |none, copy| match copy {
                Err(damage @ Error::Damaged { .. }) => {
                    tracing::warn!("{damage}");
                    Ok(none)
                }
                copy => copy.map(|_| none),
            });
        };
        let enrolment = format::decode(bytes)?;
        for (name, copy) in FILES.iter().zip(&copies) {
            if let Err(error) = copy {
                let is_mended = write_small_file(disk, name, bytes).is_ok();
                tracing::warn!(is_mended, "{error}; using the other copy");
            }
        }
        Ok(Some(enrolment))
    }
}

/// Whether a disk without an enrolment still holds data, which founding a cluster would destroy.
pub fn has_remains(disk: &dyn Disk) -> Result<bool, Error> {
    Ok(disk.list()?.iter().any(|name| FILES.contains(&name.as_str()))
        || Log::exists(disk)?
        || !Blobs::owners(disk)?.is_empty())
}

/// Reads a disk's enrolment and log. Returns `None` if the disk has no enrolment. A log that
/// gives read errors counts as damaged only if the server `may_give_up_log`.
pub fn recover(
    config: &Config,
    disk: &Arc<dyn Disk>,
    may_give_up_log: bool,
    seed: u64,
    now: Moment,
) -> Result<Option<Recovered>, OpenError> {
    let marked = migration::marked_format(&**disk)?;
    marked.map_or(Ok(()), |format| migration::check_readable(config, format))?;
    let Some(enrolment) = Enrolment::load(disk)? else { return Ok(None) };
    migration::check_readable(config, enrolment.metadata.format())?;
    migration::check_trusted(config, marked, &enrolment.metadata)?;
    let volume = || volume_as_known(config, &enrolment, &**disk);
    let open = || open_log(config, disk, enrolment.server, volume()?, seed, now);
    let opened = open();
    let is_new = opened.as_ref().is_ok_and(|(_, groups)| !groups.has_restarted());
    let (log, groups) = match opened {
        Err(damage @ (Error::Damaged { .. } | Error::ReadFailed { .. })) => {
            // A group of fewer than three has no majority without this server, so it could not
            // rebuild the replica.
            let Enrolment { server, metadata } = &enrolment;
            let mut placements = metadata.groups().map(|group| metadata.placement(group));
            if placements.any(|servers| servers.contains(server) && servers.len() < REPLICAS) {
                return Err(OpenError::Irreplaceable(damage.to_string()));
            }
            if matches!(damage, Error::ReadFailed { .. }) && !may_give_up_log {
                let unread = UnreadLog::new(&enrolment, &Blobs::owners(&**disk)?, now);
                return Err(OpenError::UnreadLog(damage, unread.into()));
            }
            // With no log the server has a new incarnation, and its groups rebuild it. The blobs
            // stay, since those that are sound need not be copied again.
            tracing::error!(
                "{damage}; it is set aside until this server's replicas are rebuilt from its peers"
            );
            Log::set_aside(&**disk)?;
            open()?
        }
        opened => opened?,
    };
    check_memory(config, &enrolment, &groups)?;
    migration::migrate(disk, marked, &enrolment.metadata)?;
    let hints = SavedHints::load(disk, enrolment.metadata.cluster);
    let has_old_log = Log::has_set_aside(&**disk)?;
    let kept = kept::load(disk)?;
    Ok(Some(Recovered { enrolment, log, groups, hints, has_old_log, is_new, kept, seed }))
}

/// Refuses a `--memory` that has been lowered to less than the checkpoints need at the least. A server
/// always starts with as much as it had, since only one that runs can delete anything.
fn check_memory(config: &Config, enrolment: &Enrolment, groups: &Groups) -> Result<(), OpenError> {
    let Enrolment { server, metadata } = enrolment;
    let least_bytes = |(id, checkpoint): (_, &Checkpoint)| {
        let collection = metadata.collections.get(&metadata.partitions.get(&id)?.collection)?;
        let rows = Manifest::decode(&checkpoint.manifest).ok()?.fewest_live_rows();
        Some(graph_bytes(collection.schema.dim, rows))
    };
    let needed_mib = groups.checkpoints().filter_map(least_bytes).sum::<u64>() >> 20;
    let before_bytes = metadata.servers.get(server).map_or(0, |own| own.memory_bytes);
    match config.server.memory_bytes < before_bytes.min(needed_mib << 20) {
        true => Err(OpenError::TooLittleMemory {
            needed_mib,
            before_mib: before_bytes.div_ceil(1 << 20),
        }),
        false => Ok(()),
    }
}

pub fn directory_identity(disk: &Arc<dyn Disk>) -> Result<u64, Error> {
    if !disk.list()?.iter().any(|name| name == IDENTITY_FILE) {
        write_small_file(disk, IDENTITY_FILE, &[])?;
    }
    disk.identity(IDENTITY_FILE)
}

/// Peers compare an empty server's volume with the one that it last told them of. If a build of format 8 told
/// them, they must hear of it in the same terms, or its own volume would seem a new one.
fn volume_as_known(config: &Config, enrolment: &Enrolment, disk: &dyn Disk) -> Result<u64, Error> {
    let last = enrolment.metadata.servers.get(&enrolment.server);
    let was_older = last.is_some_and(|last| last.build.newest_format() < FormatVersion::EVIDENCE);
    Ok(match config.volume_in_format_8 {
        Some(former) if was_older && !Log::exists(disk)? => former,
        _ => config.volume,
    })
}

fn open_log(
    config: &Config,
    disk: &Arc<dyn Disk>,
    server: ServerId,
    volume: u64,
    seed: u64,
    now: Moment,
) -> Result<(Log, Groups), Error> {
    let bad_log = |reason: BadLog| match reason {
        // An unknown format must not count as damage, or an upgrade of every server could erase
        // every log.
        BadLog::Unreadable(error) => Error::Unreadable(error),
        BadLog::Damaged(reason) => Error::Damaged { file: "the log".into(), reason: reason.into() },
    };
    let directory = directory_identity(disk)?;
    let mut recovery = Recovery::default();
    let replay = |position, record: &[u8]| {
        let is_in_place = recovery.replay(record).map_err(bad_log)? == position;
        is_in_place.then_some(()).ok_or_else(|| bad_log(BadLog::Damaged("a batch is misnumbered")))
    };
    let log = Log::open_with(disk.clone(), config.log_file_bytes, Recovery::signature, replay)?;
    recovery.rename_directory(disk.former_identity(IDENTITY_FILE)?, directory);
    let (log_bytes, tail_bytes) = (config.log_bytes, config.tail_bytes);
    let consensus = trellis_consensus::Config {
        server,
        seed,
        directory,
        volume,
        clock: config.clock,
        log_bytes,
        tail_bytes,
    };
    Ok((log, Groups::new(consensus, recovery, now).map_err(bad_log)?))
}

#[cfg(test)]
mod tests {
    use trellis_store::MemoryDisk;

    use super::*;

    #[test]
    fn a_sound_log_in_an_unknown_format_is_not_taken_for_a_damaged_one() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let config = Config::new("server");
        let (mut log, _) = Log::open(disk.clone(), config.log_file_bytes).unwrap();
        log.append(&[[0xff; 32]]).unwrap();
        let opened = open_log(&config, &disk, ServerId(1), 0, 0, Moment::ZERO);
        assert!(matches!(opened, Err(Error::Unreadable(_))));
    }

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Enrolment>();
    }
}
