//! A whole import inside one process, for tests, experiments and the simulator. It runs the same
//! builders as a cluster does, and connects them with function calls.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use trellis_store::{Blobs, Disk, Manifest, MemoryDisk, VectorIndex};
use trellis_types::format::FormatVersion;
use trellis_types::{PartitionId, Schema, ServerId};

use crate::assemble::Assembled;
use crate::builder::Builder;
use crate::error::{Result, expect};
use crate::peers::{BuilderPeers, Delivery, Errand, Pending, Wanted};
use crate::plan::{Plan, Shape};
use crate::seal::Sealed;

/// How to build. Start from [`BuildOptions::new`].
pub struct BuildOptions {
    pub schema: Schema,
    /// Each server, and the disk on which it writes the partitions that it builds.
    pub servers: BTreeMap<ServerId, Arc<dyn Disk>>,
    /// The id of the first partition. The others are numbered consecutively from it.
    pub first_partition: PartitionId,
    /// If set, overrides the shape that [`Shape::new`] would choose.
    pub shape: Option<Shape>,
    /// How much memory each server's builder may use.
    pub memory_bytes: usize,
    /// The format to build as. Format 3 had no frames, and a migrated collection keeps that.
    pub format: FormatVersion,
}

impl BuildOptions {
    /// For servers numbered from 1, each with a disk in memory.
    pub fn new(schema: Schema, servers: u32) -> Self {
        let disk = || Arc::new(MemoryDisk::default()) as Arc<dyn Disk>;
        Self {
            schema,
            servers: (1..=servers).map(|id| (ServerId(id), disk())).collect(),
            first_partition: PartitionId(1),
            shape: None,
            memory_bytes: 512 << 20,
            format: FormatVersion::NEWEST,
        }
    }
}

pub struct BuiltCollection {
    pub plan: Arc<Plan>,
    /// In the order of the plan's placement.
    pub partitions: Vec<BuiltPartition>,
}

pub struct BuiltPartition {
    pub id: PartitionId,
    pub schema: Schema,
    /// The partition's blobs, on the disk of the server that built it.
    pub blobs: Blobs,
    pub assembled: Assembled,
}

impl BuiltPartition {
    /// Checkpoints the partition, without its directory, and loads that as a replica would.
    pub fn index(&self) -> Result<VectorIndex> {
        let manifest = Manifest::first(&self.blobs, &self.assembled.graph, self.assembled.segment)?;
        Ok(VectorIndex::load(&self.blobs, self.schema, &manifest)?)
    }
}

/// Imports `vectors`, which holds a row for each of `ids`. The same input gives the same result.
pub fn build_in_process(
    options: &BuildOptions,
    ids: &[u64],
    vectors: &[f32],
) -> Result<BuiltCollection> {
    const BATCH_ROWS: usize = 8192;
    let (schema, dim) = (options.schema, options.schema.dim);
    expect(vectors.len() == ids.len() * dim, "the rows' length")?;
    let plan = Arc::new(plan(options, ids, vectors)?);
    let start =
        |(&id, disk)| Ok((id, Builder::new(id, schema, plan.clone(), disk, options.memory_bytes)?));
    let builders = Builders(options.servers.iter().map(start).collect::<Result<_>>()?);

    let any = &builders.0[&plan.builder(0)];
    let batches = ids.par_chunks(BATCH_ROWS).zip(vectors.par_chunks(BATCH_ROWS * dim));
    batches.try_for_each(|(ids, vectors)| any.route(ids, vectors, &builders))?;

    let mut sealed = Sealed::default();
    for builder in builders.0.values() {
        sealed.merge(builder.seal(&builders)?);
    }
    for builder in builders.0.values() {
        builder.link(&sealed, &builders)?;
    }

    let assemble = |partition: u32| {
        let id = PartitionId(options.first_partition.0 + partition);
        let server = plan.builder(partition);
        let blobs = Blobs::new(options.servers[&server].clone(), id);
        let assembled = builders.0[&server].assemble(partition, &blobs)?;
        Ok(BuiltPartition { id, schema, blobs, assembled })
    };
    let partitions = (0..plan.placement.len() as u32).map(assemble).collect::<Result<_>>()?;
    Ok(BuiltCollection { plan, partitions })
}

fn plan(options: &BuildOptions, ids: &[u64], vectors: &[f32]) -> Result<Plan> {
    let dim = options.schema.dim;
    let shape =
        options.shape.unwrap_or_else(|| Shape::new(ids.len() as u64, options.servers.len()));
    let count = ids.len().min(shape.sample_rows(dim, options.memory_bytes) as usize);
    let rows = || (0..count).map(|nth| nth * ids.len() / count);
    let sample_ids: Vec<u64> = rows().map(|row| ids[row]).collect();
    let sample: Vec<f32> = rows().flat_map(|row| &vectors[row * dim..][..dim]).copied().collect();
    let servers: Vec<_> = options.servers.keys().map(|&id| (id, None)).collect();
    let may_frame = options.format >= FormatVersion::SAFEGUARDS;
    let frames = crate::PlanOptions { is_frameless: !may_frame, standing: 0 };
    Ok(Plan::with_options(frames, options.schema, shape, &sample_ids, &sample, &servers)?.0)
}

struct Builders(BTreeMap<ServerId, Builder>);

impl BuilderPeers for Builders {
    fn deliver(&self, server: ServerId, delivery: Delivery) -> Pending<()> {
        self.0[&server].accept(&delivery).into()
    }

    fn fetch(&self, server: ServerId, wanted: &[Wanted]) -> Pending<Bytes> {
        self.0[&server].codes(wanted).map(Bytes::from).into()
    }

    fn send_errand(&self, server: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes> {
        self.0[&server].run_errand(&errand, &body).map(Bytes::from).into()
    }
}
