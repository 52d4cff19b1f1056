//! Reads the collections of stopped servers from their data directories, however damaged. All of it blocks.

use std::cmp::Reverse;
use std::sync::Arc;

use trellis_cluster::{CollectionMetadata, Metadata};
use trellis_consensus::{LoggedReplica, Recovery};
use trellis_replica::{ReplicaFiles, Salvage, SalvageLayout};
use trellis_store::{Blobs, Disk, Error, Log};
use trellis_types::{CollectionId, PartitionId};

use crate::enrolment::Enrolment;

#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    #[error(transparent)]
    Disk(#[from] Error),
    #[error(
        "there is no sound `enrolment` file, which lists the collections; if this is a data \
         directory, name one of another server of its cluster too"
    )]
    NoEnrolment,
    #[error("the data directories are of different clusters")]
    Mixed,
}

pub struct DataDirectories {
    /// The newest copy that any of them has.
    metadata: Arc<Metadata>,
    directories: Vec<DataDirectory>,
}

struct DataDirectory {
    disk: Arc<dyn Disk>,
    /// The partitions that have blobs.
    owners: Vec<PartitionId>,
    /// Each with whether its log is known to have lost batches.
    logged: Vec<(PartitionId, LoggedReplica, bool)>,
}

impl DataDirectories {
    pub fn read(disks: Vec<Arc<dyn Disk>>) -> Result<Self, SalvageError> {
        let (mut copies, mut directories) = (Vec::new(), Vec::new());
        for disk in disks {
            copies.extend(Enrolment::load(&disk)?.map(|enrolment| enrolment.metadata));
            let mut logged = Vec::new();
            for log in Log::remains(&*disk, Log::FILE_BYTES, Recovery::signature)? {
                let replicas = LoggedReplica::all_in(log.records.values().map(Vec::as_slice));
                let replicas = replicas.map_err(Error::from)?.into_iter();
                logged.extend(replicas.map(|(id, replica)| (id, replica, log.has_losses)));
            }
            directories.push(DataDirectory { owners: Blobs::owners(&*disk)?, disk, logged });
        }
        let newest = copies.iter().max_by_key(|copy| copy.version);
        let metadata = newest.ok_or(SalvageError::NoEnrolment)?.clone();
        match copies.iter().all(|copy| copy.cluster == metadata.cluster) {
            true => Ok(Self { metadata, directories }),
            false => Err(SalvageError::Mixed),
        }
    }

    /// The collections that clients could use.
    pub fn collections(&self) -> impl Iterator<Item = &CollectionMetadata> {
        self.metadata.named_collections().map(|(_, it)| it).filter(|it| it.is_visible())
    }

    /// Whether some files are of a collection or a partition that is newer than the metadata.
    pub fn has_unknown_files(&self) -> bool {
        let Self { metadata, directories } = self;
        directories.iter().flat_map(|directory| &directory.owners).any(|&id| {
            !metadata.partitions.contains_key(&id)
                && !metadata.collections.contains_key(&CollectionId(id.0))
                && !metadata.is_dropped(id)
        })
    }

    pub fn salvage(&self, collection: &CollectionMetadata) -> Result<Salvage, Error> {
        let layout = collection.layout.as_deref();
        let partitions = layout.map_or(Vec::new(), |layout| layout.partitions.clone());
        let is_intact = partitions.iter().all(|&id| self.metadata.losses(id) == 0);
        let directories = layout.map(|it| it.version).filter(|it| it.is_stable() && is_intact);
        let schema = collection.schema;
        let mut salvage =
            Salvage::new(SalvageLayout { schema, partitions: partitions.clone(), directories });
        for id in partitions {
            let mut replicas =
                Vec::from_iter(self.directories.iter().flat_map(|it| it.replicas(id)));
            replicas.sort_by_key(|(end, files)| Reverse((*end, files.is_log_whole)));
            salvage.read_partition(id, &Vec::from_iter(replicas.into_iter().map(|it| it.1)))?;
        }
        Ok(salvage)
    }
}

impl DataDirectory {
    /// What it has of a partition, each with the end of its log.
    fn replicas(&self, id: PartitionId) -> Vec<((u64, u64), ReplicaFiles)> {
        let files = |replica: &LoggedReplica, has_losses: bool| {
            let (blobs, manifest) = (Blobs::new(self.disk.clone(), id), replica.manifest());
            let (entries, is_log_whole) =
                (replica.entries().collect(), replica.is_whole() && !has_losses);
            (replica.end(), ReplicaFiles { blobs, manifest, entries, is_log_whole })
        };
        let logged = self.logged.iter().filter(|(group, ..)| *group == id);
        let mut replicas =
            Vec::from_iter(logged.map(|(_, replica, has_losses)| files(replica, *has_losses)));
        if replicas.is_empty() && self.owners.contains(&id) {
            replicas.push(files(&LoggedReplica::default(), true));
        }
        replicas
    }
}
