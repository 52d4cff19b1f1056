//! Makes a collection usable on this server, which needs its routers whether or not it has a
//! replica, and keeps it at the stage that the metadata has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_cluster::Metadata;
use trellis_graph::Router;
use trellis_replica::Layout;
use trellis_search::Former;
use trellis_store::{BlobId, Error};
use trellis_types::format;
use trellis_types::{CollectionId, Phase, ServerId};
use trellis_vector::Space;

use super::Member;
use super::transfer::Purpose;
use crate::Lane;

#[derive(Default)]
pub struct Collections {
    pub open: BTreeMap<CollectionId, Open>,
    /// The routers that are in use, and one that has been offered for a next generation.
    routers: BTreeMap<CollectionId, Vec<(BlobId, Arc<Router>)>>,
    /// A router of theirs is being fetched or read, or their old ones are being removed.
    busy: BTreeSet<CollectionId>,
    /// Their routers could not be had. They are tried again after a pause.
    failed: BTreeSet<CollectionId>,
    /// Their routers' files are not to be trusted.
    suspect: BTreeSet<CollectionId>,
}

/// A collection's layout, in the forms that writes and searches want.
pub struct Open {
    pub layout: Arc<Layout>,
    pub space: Arc<Space>,
    /// For each cell, its partition's position in the layout.
    pub cells: Arc<[u32]>,
}

impl Collections {
    pub fn retry_failures(&mut self) {
        self.failed.clear();
    }

    /// The router that was read last.
    pub fn latest_router(&self, id: CollectionId) -> Option<BlobId> {
        self.routers.get(&id)?.last().map(|&(blob, _)| blob)
    }
}

impl Member {
    pub(super) fn open_collections(&mut self) {
        for (&id, collection) in &self.cx.metadata.clone().collections {
            let Some(layout) = &collection.layout else { continue };
            let open = self.collections.open.get(&id);
            if open.is_some_and(|open| open.layout.stage == layout.stage) {
                continue;
            }
            let importer = collection.importer.map(|ticket| ticket.server);
            let mut router_in = |blob: Option<BlobId>| match blob {
                Some(blob) => {
                    self.router(id, blob, importer).filter(|r| r.dim() == collection.schema.dim)
                }
                None => Some(Arc::new(Router::single(collection.schema.dim))),
            };
            let Some(router) = router_in(layout.router) else { continue };
            let former = layout.former.and_then(|former| {
                Some(Former { router: router_in(former.router)?, partitions: former.partitions })
            });
            if former.is_some() == layout.former.is_some() {
                self.open_collection(id, layout, router, former);
            }
        }
    }

    pub(super) fn forget_dropped_collections(&mut self) {
        let is_dropped =
            |id: &CollectionId, _: &mut Open| !self.cx.metadata.collections.contains_key(id);
        for (id, _) in self.collections.open.extract_if(.., is_dropped) {
            self.cx.partitions.remove_collection(id);
        }
        self.collections.routers.retain(|id, _| self.cx.metadata.collections.contains_key(id));
        self.retire_dropped_replicas();
    }

    /// A router that is in memory. Otherwise it is fetched, from `source` first, for a later call.
    pub(super) fn router(
        &mut self,
        id: CollectionId,
        blob: BlobId,
        source: Option<ServerId>,
    ) -> Option<Arc<Router>> {
        let Collections { routers, busy, failed, suspect, .. } = &mut self.collections;
        let known = routers.get(&id).into_iter().flatten().find(|(known, _)| *known == blob);
        if known.is_some() || failed.contains(&id) || !busy.insert(id) {
            return known.map(|(_, router)| router.clone());
        }
        let sources = source.into_iter().chain(self.cx.roster.live_servers()).collect();
        let purpose = if suspect.contains(&id) { Purpose::Repair } else { Purpose::Start };
        let owner = Metadata::router_owner(id);
        // A fetch that fails shows when the blob cannot be read.
        let then = move |member: &mut Self, _| member.read_router(id, blob);
        self.transfers.fetch(&mut self.cx, owner, vec![blob], sources, purpose, then);
        None
    }

    fn read_router(&mut self, id: CollectionId, blob: BlobId) {
        let blobs = self.cx.blobs(Metadata::router_owner(id));
        let read = move || Ok(format::decode(&blobs.read(&blob)?)?);
        let then = move |member: &mut Self, router| member.handle_router(id, blob, router);
        self.cx.spawn_then(Lane::Transfer, read, then);
    }

    fn handle_router(&mut self, id: CollectionId, blob: BlobId, read: Result<Router, Error>) {
        self.collections.busy.remove(&id);
        if let Err(Error::Unreadable(error)) = &read {
            self.cx.report_unreadable(format_args!("the router of collection {id}"), error);
        }
        let Ok(router) = read else {
            tracing::warn!(collection = %id, "cannot get the router yet");
            self.collections.failed.insert(id);
            self.collections.suspect.insert(id);
            return;
        };
        let in_use = self.routers_in_use(id);
        let routers = self.collections.routers.entry(id).or_default();
        routers.retain(|(known, _)| in_use.contains(known));
        routers.push((blob, Arc::new(router)));
        self.collections.suspect.remove(&id);
        self.cx.is_stale = true;
    }

    fn routers_in_use(&self, id: CollectionId) -> Vec<BlobId> {
        let layouts = self.cx.metadata.collections.get(&id).into_iter().flat_map(|c| &c.layout);
        layouts
            .flat_map(|l| [l.router, l.former.and_then(|former| former.router)])
            .flatten()
            .collect()
    }

    fn open_collection(
        &mut self,
        id: CollectionId,
        agreed: &trellis_cluster::Layout,
        router: Arc<Router>,
        former: Option<Former>,
    ) {
        let schema = self.cx.metadata.collections[&id].schema;
        let positions: BTreeMap<_, _> = agreed.partitions.iter().zip(0..).collect();
        let cells =
            agreed.owners.iter().map(|owner| positions.get(owner).copied().unwrap_or(0)).collect();
        let layout = Arc::new(Layout {
            collection: id,
            space: Space::new(schema),
            router,
            owners: agreed.owners.clone(),
            partitions: agreed.partitions.clone(),
            first_partitions: agreed.first_partitions,
            stage: agreed.stage,
            former,
        });
        tracing::info!(collection = %id, stage = ?layout.stage, "using a layout");
        self.cx.partitions.add_collection(layout.clone());
        let space = Arc::new(Space::new(schema));
        self.collections.open.insert(id, Open { layout, space, cells });
        self.cx.is_stale = true;

        let in_use = self.routers_in_use(id);
        self.collections.routers.entry(id).or_default().retain(|(blob, _)| in_use.contains(blob));
        if agreed.stage.phase == Phase::Moving {
            self.remove_routers_but(id, in_use);
        }
    }

    /// This is done in the middle of a generation, when no router for the next is being offered.
    fn remove_routers_but(&mut self, id: CollectionId, keep: Vec<BlobId>) {
        if self.collections.busy.insert(id) {
            let blobs = self.cx.blobs(Metadata::router_owner(id));
            self.cx.spawn_then(
                Lane::Transfer,
                move || blobs.retain(keep),
                move |member, result| {
                    member.collections.busy.remove(&id);
                    if let Err(error) = result {
                        tracing::warn!(collection = %id, "cannot remove old routers: {error}");
                    }
                },
            );
        }
    }
}
