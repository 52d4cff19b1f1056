//! Makes a collection usable on this server, which needs its router whether or not it has a replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trellis_cluster::{Collection, Metadata};
use trellis_graph::Router;
use trellis_replica::Layout;
use trellis_store::BlobId;
use trellis_types::CollectionId;
use trellis_vector::Space;

use super::Member;
use super::transfer::Purpose;
use crate::{Lane, wire};

#[derive(Default)]
pub struct Collections {
    pub open: BTreeMap<CollectionId, Open>,
    /// Their routers are being fetched or read.
    opening: BTreeSet<CollectionId>,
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
}

impl Member {
    pub(super) fn open_collections(&mut self) {
        for (&id, collection) in &self.metadata.clone().collections {
            let Collections { open, opening, failed, .. } = &self.collections;
            if open.contains_key(&id) || opening.contains(&id) || failed.contains(&id) {
                continue;
            }
            match collection.layout.as_ref().map(|layout| layout.router) {
                Some(Some(blob)) => self.fetch_router(id, collection, blob),
                Some(None) => self.open_collection(id, Router::single(collection.schema.dim)),
                None => {}
            }
        }
    }

    pub(super) fn forget_dropped_collections(&mut self) {
        let is_dropped =
            |id: &CollectionId, _: &mut Open| !self.metadata.collections.contains_key(id);
        for (id, _) in self.collections.open.extract_if(.., is_dropped) {
            self.partitions.remove_collection(id);
        }
        self.retire_dropped_replicas();
    }

    fn fetch_router(&mut self, id: CollectionId, collection: &Collection, blob: BlobId) {
        self.collections.opening.insert(id);
        let importer = collection.importer.map(|ticket| ticket.server);
        let sources = importer.into_iter().chain(self.roster.pulses().map(|(server, _)| server));
        let purpose =
            if self.collections.suspect.contains(&id) { Purpose::Repair } else { Purpose::Start };
        let owner = Metadata::router_owner(id);
        self.transfers.fetch(
            &mut self.cx,
            owner,
            vec![blob],
            sources,
            purpose,
            move |member, _| {
                let blobs = member.cx.blobs(owner);
                let read = move || wire::decode::<Router>(&blobs.read(&blob).ok()?);
                member.cx.spawn(Lane::Transfer, read, move |member, router| {
                    member.collections.opening.remove(&id);
                    if let Some(router) = router {
                        member.collections.suspect.remove(&id);
                        member.open_collection(id, router);
                    } else {
                        tracing::warn!(collection = %id, "cannot get the router yet");
                        member.collections.failed.insert(id);
                        member.collections.suspect.insert(id);
                    }
                });
            },
        );
    }

    fn open_collection(&mut self, id: CollectionId, router: Router) {
        let Some(Collection { schema, layout: Some(layout), .. }) =
            self.metadata.collections.get(&id)
        else {
            return;
        };
        let positions: BTreeMap<_, _> = layout.partitions.iter().zip(0..).collect();
        let cells =
            layout.owners.iter().map(|owner| positions.get(owner).copied().unwrap_or(0)).collect();
        let space = Arc::new(Space::new(*schema));
        let layout = Arc::new(Layout {
            collection: id,
            space: Space::new(*schema),
            router: Arc::new(router),
            owners: layout.owners.clone(),
            partitions: layout.partitions.clone(),
        });
        self.partitions.add_collection(layout.clone());
        self.collections.open.insert(id, Open { layout, space, cells });
        self.is_stale = true;
    }
}
