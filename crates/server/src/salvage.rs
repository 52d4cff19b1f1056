//! The points of stopped servers' data directories, in the API's terms.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use trellis_api::{CollectionSettings, Id, StoredPoint};
use trellis_node::DataDirectories;
use trellis_replica::StoredVector;
use trellis_store::{Disk, Error, ReadOnlyDisk, RealDisk, WholeRecord};
use trellis_types::PartitionId;
use trellis_types::payload::Payload;
use trellis_vector::Space;

use crate::admin::collections::settings_of;
use crate::reads::{stored_point, unpack};

pub struct Salvager(DataDirectories);

/// What is known to be wrong with a collection's salvage.
#[derive(Default)]
pub struct Shortfall {
    /// In words, for each partition.
    pub doubts: Vec<String>,
    /// The points that existed, and whose latest records cannot be read. A long string id is lost with its record.
    pub missing: Vec<Option<Id>>,
    /// The points that were salvaged, although nothing shows that they had not been deleted or overwritten.
    pub unconfirmed: Vec<Id>,
}

impl Salvager {
    /// Reads the files whose names begin with `prefix`. Corrected copies of them are put under `scratch`.
    pub fn open(directories: &[PathBuf], prefix: &str, scratch: &Path) -> Result<Self> {
        let mut disks = Vec::<Arc<dyn Disk>>::new();
        for (number, path) in directories.iter().enumerate() {
            let scratch = Arc::new(RealDisk::open(&scratch.join(number.to_string()))?);
            match ReadOnlyDisk::open(path, prefix, scratch) {
                Err(Error::Locked(path)) => bail!("a server is using {path}; stop it first"),
                disk => disks.push(Arc::new(disk?)),
            }
        }
        Ok(Self(DataDirectories::read(disks)?))
    }

    pub fn collections(&self) -> Vec<(String, CollectionSettings)> {
        self.0.collections().map(|it| (it.name.clone(), settings_of(it))).collect()
    }

    /// Whether some files are of a collection or a partition that is newer than the list of collections.
    pub fn has_unknown_files(&self) -> bool {
        self.0.has_unknown_files()
    }

    pub fn salvage(
        &self,
        name: &str,
        mut visit: impl FnMut(StoredPoint) -> Result<()>,
    ) -> Result<Shortfall> {
        let collection =
            self.0.collections().find(|it| it.name == name).context("no such collection")?;
        let (space, id_type) = (Space::new(collection.schema), collection.point_schema.id_type);
        let mut unconfirmed = Vec::new();
        let report = self.0.salvage(collection)?.finish(|record: WholeRecord, is_confirmed| {
            let (id, vector, partition) = (record.id, space.load(&record.vector), PartitionId(0));
            let point = stored_point(
                StoredVector { id, vector, payload: record.payload, partition },
                id_type,
            )?;
            unconfirmed.extend((!is_confirmed).then(|| point.id()));
            visit(point)
        })?;
        let spell = |key: trellis_types::PointKey| {
            let (id, _) = unpack(key, id_type, &Payload::default().encode()).ok()?;
            (!key.is_hashed()).then_some(id)
        };
        Ok(Shortfall {
            doubts: report
                .doubts
                .iter()
                .map(|(id, why)| format!("partition {id}: {why}"))
                .collect(),
            missing: report.missing.into_iter().map(spell).collect(),
            unconfirmed,
        })
    }
}
