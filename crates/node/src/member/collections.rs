//! Opens each collection on this server, and keeps it at the layout version that the metadata has.
//! That needs the collection's routers, which every server fetches whether or not it holds a
//! replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_cluster::{Metadata, StoredLayout};
use trellis_graph::Router;
use trellis_import::Plan;
use trellis_replica::{Family, WriteLayout};
use trellis_search::FormerLayout;
use trellis_store::{BlobId, Blobs, Error};
use trellis_types::format;
use trellis_types::{CollectionId, Moment, PartitionId, Phase, ServerId};

use super::MemberContext;
use super::router_tiers::earlier_tier;
use super::transfer::{self, TransferPurpose};
use crate::Lane;
use crate::job::JobResult;

#[derive(Default)]
pub struct Routers {
    /// The routers that are in use, and one that has been offered for a next generation.
    loaded: BTreeMap<CollectionId, Vec<(BlobId, Arc<Router>)>>,
    /// The collections for which a router is being fetched or read, or old routers are being
    /// removed.
    busy: BTreeSet<CollectionId>,
    /// The collections for which a router could not be fetched or read. They are retried after a
    /// pause.
    failed: BTreeSet<CollectionId>,
    /// The collections whose router files may be damaged, and so are verified by the next fetch.
    suspect: BTreeSet<CollectionId>,
    /// When this server first looked for each import's router.
    first_sought: BTreeMap<CollectionId, Moment>,
}

/// A collection's layout, in the forms that writes and searches want.
pub struct Open {
    pub layout: Arc<WriteLayout>,

    /// For each cell, its partition's position in the layout.
    pub cells: Arc<[u32]>,
}

impl Open {
    /// The collection's present plan, with each partition placed on the servers that `servers_of`
    /// gives.
    pub fn plan<'a>(&self, servers_of: impl Fn(PartitionId) -> &'a [ServerId]) -> Plan {
        let placement = self.layout.partitions.iter().map(|&id| servers_of(id).to_vec()).collect();
        Plan { router: self.layout.router.clone(), owners: self.cells.to_vec(), placement }
    }
}

/// The results of this module's jobs.
pub enum Done {
    /// The fetch has ended. A failure is not reported here, but shows when the blob cannot be read.
    /// It was of the second blob, if there is one, which is the router's difference from the present one.
    Fetched(BlobId, Option<BlobId>),
    /// The servers that should have an import's router before this one do not have it yet.
    TooEarly,
    Read(BlobId, Result<Arc<Router>, Error>),
    Removed(Result<(), Error>),
}

impl Routers {
    /// The router that was read last.
    pub fn latest_router(&self, id: CollectionId) -> Option<BlobId> {
        self.loaded.get(&id)?.last().map(|&(blob, _)| blob)
    }

    /// Whether a router is on its way. A fetch that makes no progress fails, which ends this.
    pub fn is_loading(&self, id: CollectionId) -> bool {
        self.busy.contains(&id) && !self.suspect.contains(&id)
    }

    /// The routers in memory whose files a restart would read.
    pub fn in_use(&self, metadata: &Metadata) -> BTreeMap<BlobId, Arc<Router>> {
        let named = self.loaded.iter().flat_map(|(&id, loaded)| {
            let named = named_routers(metadata, id);
            loaded.iter().filter(move |(blob, _)| named.contains(blob))
        });
        named.cloned().collect()
    }

    /// A router that the metadata names, and that this server has tried and failed to get.
    pub fn missing(&self, metadata: &Metadata, id: CollectionId) -> Option<BlobId> {
        let loaded = self.loaded.get(&id).into_iter().flatten();
        let mut named = named_routers(metadata, id).into_iter();
        named.find(|blob| {
            self.suspect.contains(&id) && loaded.clone().all(|(known, _)| known != blob)
        })
    }

    pub fn warnings(&self, cx: &MemberContext) -> Vec<String> {
        let warnings = cx.metadata.visible_collections().filter_map(|(id, collection)| {
            let (me, file) = (cx.me, self.missing(&cx.metadata, id)?.file_name());
            Some(format!(
                "server {me} can neither read nor fetch the router of collection {}, {file}; see \
                 \"When the only survivor is damaged\" in docs/recovery.md",
                collection.name
            ))
        });
        warnings.collect()
    }

    pub fn retry_failures(&mut self) {
        self.failed.clear();
    }

    /// Takes each collection to the layout version that the metadata has, once its routers are
    /// here.
    pub fn follow_metadata(&mut self, cx: &mut MemberContext) {
        for (&id, collection) in &cx.metadata.clone().collections {
            let Some(layout) = &collection.layout else { continue };
            let wanted =
                (layout.version, &collection.point_schema.columns(), &collection.late_frame);
            let present = cx.collections.get(&id).map(|open| &open.layout);
            if present.is_some_and(|at| (at.version, &at.fields, &at.late_frame) == wanted) {
                continue;
            }
            let importer = collection.importer.map(|ticket| ticket.server);
            let dim = collection.schema.dim;
            let mut router_in = |blob: Option<BlobId>| match blob {
                Some(blob) => self.router(cx, id, blob, None, importer).filter(|r| r.dim() == dim),
                None => Some(Arc::new(Router::single(dim))),
            };
            let Some(router) = router_in(layout.router) else { continue };
            let former = layout.former.and_then(|former| {
                let router = router_in(former.router)?;
                Some(FormerLayout::new(router, former.partitions))
            });
            if former.is_some() == layout.former.is_some() {
                self.use_layout(cx, id, layout, router, former);
            }
        }
    }

    pub fn retain(&mut self, cx: &mut MemberContext, is_kept: impl Fn(&CollectionId) -> bool) {
        for (id, _) in cx.collections.extract_if(.., |id, _| !is_kept(id)) {
            cx.partitions.remove_collection(id);
        }
        self.loaded.retain(|id, _| is_kept(id));
        self.first_sought.retain(|id, _| is_kept(id));
    }

    /// Returns a router if it is in memory. Otherwise starts to fetch it, or only its `difference`
    /// from the present one, so that a later call will find it. It tries `source` first.
    pub fn router(
        &mut self,
        cx: &mut MemberContext,
        id: CollectionId,
        blob: BlobId,
        difference: Option<BlobId>,
        source: Option<ServerId>,
    ) -> Option<Arc<Router>> {
        let known = self.loaded.get(&id).into_iter().flatten().find(|(known, _)| *known == blob);
        if known.is_some() || self.failed.contains(&id) || !self.busy.insert(id) {
            return known.map(|(_, router)| router.clone());
        }
        let earlier = self.earlier_sources(cx, id, blob);
        let may_be_early = earlier.is_some();
        let sources = earlier
            .unwrap_or_else(|| source.into_iter().chain(cx.liveness.live_servers()).collect());
        let is_suspect = self.suspect.contains(&id);
        let purpose = if is_suspect { TransferPurpose::Repair } else { TransferPurpose::Start };
        let difference = difference.filter(|_| !is_suspect);
        let then = move |outcome| match outcome {
            Err(_) if may_be_early => JobResult::Collection(id, Done::TooEarly),
            _ => JobResult::Collection(id, Done::Fetched(blob, difference)),
        };
        let wanted = vec![difference.unwrap_or(blob)];
        transfer::fetch(cx, Metadata::router_owner(id), wanted, sources, purpose, then);
        None
    }

    /// The servers that are to pass an import's router on to this one, unless they have had their time.
    fn earlier_sources(
        &mut self,
        cx: &MemberContext,
        id: CollectionId,
        router: BlobId,
    ) -> Option<Vec<ServerId>> {
        let importer = cx.metadata.collections.get(&id)?.importer?.server;
        let mut others = cx.liveness.live_servers();
        others.retain(|&server| server != importer);
        let tier = earlier_tier(cx.me, &others, router.len)?;
        (cx.now < *self.first_sought.entry(id).or_insert(cx.now) + tier.patience)
            .then_some(tier.sources)
    }

    pub fn handle_done(&mut self, cx: &mut MemberContext, id: CollectionId, done: Done) {
        match done {
            Done::TooEarly => _ = self.failed.insert(id),
            Done::Fetched(blob, difference) => {
                let blobs = cx.blobs(Metadata::router_owner(id));
                let present = cx.collections.get(&id).map(|open| open.layout.router.clone());
                let read = move || {
                    let made = present
                        .zip(difference)
                        .and_then(|(present, difference)| make(&blobs, blob, &present, difference));
                    Ok(Arc::new(match made {
                        Some(router) => router,
                        None => {
                            let corrected =
                                |_| blobs.correct(&blob).and_then(|()| blobs.read(&blob));
                            format::decode(&blobs.read(&blob).or_else(corrected)?)?
                        }
                    }))
                };
                let read = move || JobResult::Collection(id, Done::Read(blob, read()));
                return cx.spawn(Lane::Transfer, read);
            }
            Done::Read(blob, Ok(router)) => {
                self.forget_unused_routers(cx, id);
                self.loaded.entry(id).or_default().push((blob, router));
                self.suspect.remove(&id);
                cx.is_stale = true;
            }
            Done::Read(_, Err(error)) => {
                if let Error::Unreadable(error) = &error {
                    cx.report_unreadable(format_args!("the router of collection {id}"), error);
                }
                tracing::warn!(collection = %id, "cannot get the router yet: {error}");
                self.failed.insert(id);
                self.suspect.insert(id);
            }
            Done::Removed(Ok(())) => {}
            Done::Removed(Err(error)) => {
                tracing::warn!(collection = %id, "cannot remove old routers: {error}")
            }
        }
        self.busy.remove(&id);
    }

    /// Drops from memory the routers that the metadata does not name, and returns those that it
    /// does.
    fn forget_unused_routers(&mut self, cx: &MemberContext, id: CollectionId) -> Vec<BlobId> {
        let in_use = named_routers(&cx.metadata, id);
        self.loaded.entry(id).or_default().retain(|(blob, _)| in_use.contains(blob));
        in_use
    }

    fn use_layout(
        &mut self,
        cx: &mut MemberContext,
        id: CollectionId,
        agreed: &StoredLayout,
        router: Arc<Router>,
        former: Option<FormerLayout>,
    ) {
        let schema = cx.metadata.collections[&id].schema;
        let positions: BTreeMap<_, _> = agreed.partitions.iter().zip(0..).collect();
        let last = agreed.partitions.len().saturating_sub(1) as u32;
        let cells: Arc<[u32]> = match router.owners() {
            [] => agreed
                .owners
                .iter()
                .map(|owner| positions.get(owner).copied().unwrap_or(0))
                .collect(),
            owners => owners.iter().map(|&position| position.min(last)).collect(),
        };
        let space = Arc::new(router.space(schema));
        let late_frame = cx.metadata.collections[&id].late_frame.clone();
        let first_space = match late_frame {
            Some(_) => Arc::new(Router::single(schema.dim).space(schema)),
            None => space.clone(),
        };
        let layout = Arc::new(WriteLayout {
            collection: id,
            space,
            first_space,
            late_frame,
            router,
            fields: cx.metadata.collections[&id].point_schema.columns(),
            family: family_of(&cx.metadata, id),
            owners: cells
                .iter()
                .filter_map(|&at| agreed.partitions.get(at as usize))
                .copied()
                .collect(),
            partitions: agreed.partitions.clone(),
            first_partitions: agreed.first_partitions,
            version: agreed.version,
            former,
        });
        tracing::info!(collection = %id, version = ?layout.version, "using a layout");
        cx.partitions.add_collection(layout.clone());
        cx.collections.insert(id, Open { layout, cells });
        cx.is_stale = true;

        // Old routers' files are removed in the middle of a generation, because no router for the
        // next generation can be on offer then and be removed with them.
        let in_use = self.forget_unused_routers(cx, id);
        if agreed.version.phase == Phase::Reassigning && self.busy.insert(id) {
            let blobs = cx.blobs(Metadata::router_owner(id));
            let remove = move || JobResult::Collection(id, Done::Removed(blobs.retain(in_use)));
            cx.spawn(Lane::Transfer, remove);
        }
    }
}

/// Makes a router from the `present` one and their `difference`, and stores it. A blob is named by its
/// hash, which shows whether the result is the `wanted` router.
fn make(blobs: &Blobs, wanted: BlobId, present: &Router, difference: BlobId) -> Option<Router> {
    let router = present.with_difference(format::decode(&blobs.read(&difference).ok()?).ok()?)?;
    store_router(blobs, &wanted, &router).is_ok().then_some(router)
}

/// Stores a router as the blob `id`, in place of any damaged file. It fails if the hashes differ.
pub fn store_router(blobs: &Blobs, id: &BlobId, router: &Router) -> Result<(), Error> {
    let mut copy = blobs.receiver(id)?;
    copy.write(&format::encode(router))?;
    copy.finish().map(drop)
}

fn family_of(metadata: &Metadata, id: CollectionId) -> Family {
    let siblings =
        Vec::from_iter(metadata.siblings(id).map(|(id, vector)| (id, vector.to_owned())));
    match metadata.collections[&id].sibling_of() {
        Some((head, vector)) => Family::Sibling(head, vector.to_owned()),
        None if siblings.is_empty() => Family::Alone,
        None => Family::Head(siblings),
    }
}

fn named_routers(metadata: &Metadata, id: CollectionId) -> Vec<BlobId> {
    let layout = metadata.collections.get(&id).and_then(|c| c.layout.as_ref());
    let named = layout.map(|l| [l.router, l.former.and_then(|former| former.router)]);
    named.into_iter().flatten().flatten().collect()
}
