//! A case's collection in one process. It is built by the real import, and changed as partitions'
//! leaders change it: new vertices get their edges from real linking searches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph, LongVectors, Neighbour, Slab, SlabId, SlotState};
use trellis_import::{BuildOptions, Plan, Shape, build_in_process};
use trellis_search::recall::Evidence;
use trellis_store::{
    Blobs, BlockCache, Manifest, MemoryDisk, SegmentWriter, SharedIndex, VectorIndex,
};
use trellis_types::payload::Payload;
use trellis_types::{Address, CellId, PartitionId, Schema, ServerId};
use trellis_vector::Space;

use crate::case::Case;
use crate::filters::Payloads;
use crate::rig::{Rig, cache_of, summaries_of};
use crate::trials::rely_on;

/// How many vertices are linked at once. Their searches see each other only as fresh vertices.
const LINKED_TOGETHER: usize = 128;
/// Tombstones are reclaimed when they make up one vertex in this many. Those of the last deletes
/// are left in the graph.
const RECLAIMED_AT: usize = 25;

pub struct World {
    pub schema: Schema,
    pub plan: Plan,
    /// One for each partition, which all of its servers share.
    pub replicas: Vec<Arc<SharedIndex>>,
    /// The vertex of each id.
    pub addresses: Vec<Address>,
    pub slice_time: Duration,
    pub target_recall: f32,
    /// With this, searches choose their own rungs.
    pub evidence: Option<Evidence>,
    long: Vec<Arc<LongVectors>>,
    cache: Option<Arc<BlockCache>>,
}

/// A world's plan, and each partition's slabs. Each vertex has its id where its record's place
/// would be.
type Saved = (Plan, Vec<Vec<serde_bytes::ByteBuf>>);

/// How a case's first rows get into its collection.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Way {
    Imported,
    Upserted,
    /// Upserted, and then written again cell by cell, as a growing collection rewrites them. That
    /// loses the long edges which the first vertices had.
    Rewritten,
}

impl World {
    /// Builds the collection, unless an earlier run has left it in the case's folder.
    pub fn open(case: &Case, servers: u32, way: Way) -> Result<Self> {
        let path = case.folder.join(format!("{way:?}-{servers}.world").to_lowercase());
        if !path.exists() {
            let mut world = match way {
                Way::Imported => Self::imported(case, servers)?,
                Way::Upserted | Way::Rewritten => Self::empty(case, servers)?,
            };
            world.upsert(case)?;
            if way == Way::Rewritten {
                world.rewrite(case)?;
            }
            world.delete(case.deleted.iter().map(|&id| world.addresses[id as usize]));
            std::fs::write(&path, postcard::to_stdvec(&world.save())?)?;
        }
        Self::load(case, postcard::from_bytes(&std::fs::read(path)?)?)
    }

    /// Engines for all servers. Any number of rigs can search at once.
    pub fn rig(&self) -> Rig {
        let rig = Rig::sharing(self.schema, &self.plan, |at| self.replicas[at].clone());
        let mut rig = rig.with_summaries(&self.long);
        let collections = rig.views.values_mut().flat_map(|view| view.collections.values_mut());
        collections.for_each(|it| it.target_recall = self.target_recall);
        rig.slice_time = self.slice_time;
        self.evidence.iter().for_each(|evidence| rely_on(&mut rig, evidence));
        self.cache.iter().fold(rig, Rig::with_cache)
    }

    /// Puts every record in a cache that all servers share.
    pub fn warm(&mut self) {
        self.cache = Some(cache_of(&self.replicas));
    }

    pub fn servers_of(&self, vertex: Address) -> &[ServerId] {
        &self.plan.placement[self.plan.owners[vertex.cell.0 as usize] as usize]
    }

    fn replica(&self, cell: CellId) -> &SharedIndex {
        &self.replicas[self.plan.owners[cell.0 as usize] as usize]
    }

    fn new(schema: Schema, plan: Plan, indexes: Vec<VectorIndex>, addresses: Vec<Address>) -> Self {
        let replicas = Vec::from_iter(indexes.into_iter().map(SharedIndex::new).map(Arc::new));
        let long = summaries_of(schema, &plan, &replicas);
        Self {
            schema,
            plan,
            replicas,
            addresses,
            slice_time: Duration::ZERO,
            target_recall: 0.95,
            evidence: None,
            long,
            cache: None,
        }
    }

    fn imported(case: &Case, servers: u32) -> Result<Self> {
        let ids: Vec<u64> = (0..case.first_rows as u64).collect();
        let vectors = &case.vectors[..ids.len() * case.schema.dim];
        let built = build_in_process(&BuildOptions::new(case.schema, servers), &ids, vectors)?;
        let partitions = built.partitions.iter();
        let mut listed: Vec<_> = partitions.flat_map(|p| p.assembled.directory.clone()).collect();
        listed.par_sort_unstable();
        let index = |graph: &Graph| VectorIndex::new(case.schema, graph.clone());
        let indexes = built.partitions.iter().map(|p| index(&p.assembled.graph)).collect();
        let addresses = listed.into_iter().map(|(_, address)| address).collect();
        Ok(Self::new(case.schema, Plan::clone(&built.plan), indexes, addresses))
    }

    /// Empty cells that are planned for the first rows, like those of a collection that has grown
    /// to hold them.
    fn empty(case: &Case, servers: u32) -> Result<Self> {
        let Schema { dim, .. } = case.schema;
        let shape = Shape::new(case.first_rows as u64, servers as usize);
        let count = case.first_rows.min(shape.sample_rows(dim, 512 << 20) as usize);
        let ids: Vec<u64> = (0..count).map(|nth| (nth * case.first_rows / count) as u64).collect();
        let sample: Vec<f32> =
            ids.iter().flat_map(|&id| case.vector(id as usize)).copied().collect();
        let servers: Vec<_> = (1..=servers).map(|id| (ServerId(id), None)).collect();
        let plan = Plan::new(case.schema, shape, &ids, &sample, &servers)?;
        let mut graphs = vec![Graph::new(dim, DEFAULT_MAX_DEGREE); plan.placement.len()];
        for (cell, &owner) in (0..).map(CellId).zip(&plan.owners) {
            graphs[owner as usize].open_cell(cell, plan.router.centroid(cell).to_vec());
        }
        let indexes =
            graphs.into_iter().map(|graph| VectorIndex::new(case.schema, graph)).collect();
        Ok(Self::new(case.schema, plan, indexes, Vec::new()))
    }

    /// Inserts and links all of the case's rows that the world lacks.
    fn upsert(&mut self, case: &Case) -> Result<()> {
        for ids in Vec::from_iter(self.addresses.len()..case.rows()).chunks(LINKED_TOGETHER) {
            let inserted = self.insert(case, ids)?;
            self.link(&inserted);
            self.addresses.extend(inserted);
        }
        self.adopt_orphans();
        Ok(())
    }

    fn rewrite(&mut self, case: &Case) -> Result<()> {
        let mut ids = Vec::from_iter(0..case.rows());
        ids.sort_by_key(|&id| self.addresses[id]);
        for ids in ids.chunks(ids.len() / RECLAIMED_AT + 1) {
            let old = Vec::from_iter(ids.iter().map(|&id| self.addresses[id]));
            for ids in ids.chunks(LINKED_TOGETHER) {
                let inserted = self.insert(case, ids)?;
                for (&id, &address) in ids.iter().zip(&inserted) {
                    let old = std::mem::replace(&mut self.addresses[id], address);
                    self.replica(old.cell).write().graph.tombstone(old);
                }
                self.link(&inserted);
            }
            self.reclaim(&old);
        }
        self.adopt_orphans();
        Ok(())
    }

    fn insert(&self, case: &Case, ids: &[usize]) -> Result<Vec<Address>> {
        let space = self.plan.router.space(self.schema);
        let insert = |&id| {
            let point = space.point_of_stored(&space.store(case.vector(id))?);
            let home = self.plan.router.home(&point);
            Ok(self.replica(home).write().graph.insert(home, &point, 0))
        };
        ids.iter().map(insert).collect()
    }

    fn link(&self, vertices: &[Address]) {
        let choose = |rig: &mut Rig, &vertex: &Address| {
            let point = self.replica(vertex.cell).read().graph.point(vertex).expect("a vertex");
            let leader = self.plan.builder(self.plan.owners[vertex.cell.0 as usize]);
            rig.link_via(leader, vertex, point).expect("all servers are up")
        };
        for vertices in vertices.chunks(LINKED_TOGETHER) {
            let each = vertices.par_iter().with_min_len(32);
            let chosen: Vec<_> = each.map_init(|| self.rig(), choose).collect();
            let mut offers = vec![Vec::new(); self.replicas.len()];
            for (&address, edges) in vertices.iter().zip(chosen) {
                let chosen = Vec::from_iter(edges.iter().map(|edge| edge.neighbour));
                let radius = trellis_graph::Radius::of(chosen.iter().map(|edge| edge.distance));
                self.replica(address.cell).write().graph.link_with_radius(address, &chosen, radius);
                for edge in edges.iter().filter(|edge| edge.back_edge != Some(None)) {
                    let Neighbour { address: from, distance } = edge.neighbour;
                    let owner = self.plan.owners[from.cell.0 as usize] as usize;
                    offers[owner].push((from, Neighbour { address, distance }, edge.back_edge));
                }
            }
            self.replicas.par_iter().zip(offers).for_each(|(replica, offers)| {
                for (from, to, plan) in offers {
                    replica.write().graph.place_back_edge(from, to, plan.flatten());
                }
            });
        }
    }

    fn delete(&self, vertices: impl Iterator<Item = Address>) {
        let mut tombstones = Vec::new();
        for (deleted, address) in (1..).zip(vertices) {
            self.replica(address.cell).write().graph.tombstone(address);
            tombstones.push(address);
            if tombstones.len() * RECLAIMED_AT > self.addresses.len() - deleted {
                self.reclaim(&std::mem::take(&mut tombstones));
            }
        }
        self.adopt_orphans();
    }

    fn reclaim(&self, tombstones: &[Address]) {
        let mut condemned = BTreeMap::<SlabId, Vec<Address>>::new();
        for &address in tombstones {
            condemned.entry(SlabId::of(address).0).or_default().push(address);
        }
        condemned.values_mut().for_each(|on_slab| on_slab.sort_unstable());
        let on_slab = |slab| condemned.get(&slab).map_or(&[][..], Vec::as_slice);
        let sweep = |replica: &Arc<SharedIndex>| {
            let graph = &mut replica.write().graph;
            let edge_refs: Vec<_> = graph.all_slabs().flat_map(|s| s.edges_to(on_slab)).collect();
            graph.remove_edges(&edge_refs)
        };
        let under_linked: Vec<Address> = self.replicas.par_iter().flat_map_iter(sweep).collect();
        for &address in tombstones {
            self.replica(address.cell).write().graph.free(address);
        }
        self.link(&under_linked);
    }

    fn adopt_orphans(&self) {
        self.replicas.par_iter().for_each(|replica| drop(replica.write().graph.adopt_orphans()));
    }

    fn save(self) -> Saved {
        for (id, &address) in (0..).zip(&self.addresses) {
            self.replica(address.cell).write().graph.set_place(address, id);
        }
        let slabs = |replica: &Arc<SharedIndex>| {
            replica.read().graph.all_slabs().map(|slab| slab.to_bytes().into()).collect()
        };
        (self.plan, self.replicas.iter().map(slabs).collect())
    }

    /// Puts every record on disk, so that searches count their reads as with a cold cache.
    fn load(case: &Case, (plan, partitions): Saved) -> Result<Self> {
        let space = Space::new(case.schema);
        let load = |(position, saved): (usize, Vec<serde_bytes::ByteBuf>)| {
            let slabs = saved.into_iter().map(|bytes| Slab::from_bytes(&bytes).map(Arc::new));
            let slabs = slabs.collect::<Result<Vec<_>, _>>()?;
            let mut graph = Graph::new(case.schema.dim, DEFAULT_MAX_DEGREE);
            for slabs in slabs.chunk_by(|a, b| a.id().cell == b.id().cell) {
                graph.put_cell(slabs[0].id().cell, slabs.to_vec());
            }
            drop(slabs);
            let blobs = Blobs::new(Arc::new(MemoryDisk::default()), PartitionId(position as u32));
            let mut writer = SegmentWriter::first(&blobs, &case.schema, case.payloads.is_some())?;
            let (mut listed, mut payloads) = (Vec::new(), Vec::new());
            for (row, address) in (0..).zip(Vec::from_iter(graph.addresses(SlotState::Linked))) {
                let id = graph.place(address).expect("a vertex") as usize;
                let json = case.payloads.as_ref().map(|payloads| payloads.json(id));
                let stored = json.map(|json| Payload { id_text: "", json: &json }.encode());
                let (vector, stored) = (space.store(case.vector(id))?, stored.unwrap_or_default());
                writer.push_imported((id as u64).into(), address, &vector, stored.len())?;
                payloads.extend(stored);
                graph.set_place(address, SegmentWriter::place_of_row(row));
                listed.push((id, address));
            }
            if writer.begin_payloads() {
                writer.push_payload(&payloads)?;
            }
            let manifest = Manifest::first(&blobs, &graph, writer.finish()?)?;
            let fields = case.payloads.as_ref().map(|_| Payloads::declared()).unwrap_or_default();
            Ok((VectorIndex::load(&blobs, case.schema, &manifest)?.with_columns(&fields), listed))
        };
        let loaded = partitions.into_par_iter().enumerate().map(load);
        let (indexes, listed): (Vec<_>, Vec<_>) = loaded.collect::<Result<_>>()?;
        let mut addresses = vec![Address { cell: CellId(u32::MAX), slot: 0 }; case.rows()];
        listed.into_iter().flatten().for_each(|(id, address)| addresses[id] = address);
        Ok(Self::new(case.schema, plan, indexes, addresses))
    }
}
