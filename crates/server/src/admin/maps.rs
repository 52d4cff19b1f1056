//! The cell maps that clients route by. Each is made once, however many clients ask for it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use trellis_api::proto::CellMap;
use trellis_api::{CollectionSettings, Result};
use trellis_cluster::memory::CLIENT_ROUTER_BYTES;
use trellis_search::RoutingLayout;
use trellis_types::{CollectionId, Schema, format};

use crate::gateway::call::Call;

type Slot = Arc<OnceLock<CellMap>>;

/// Each collection's latest map, and its version.
#[derive(Default)]
pub struct Maps(Mutex<BTreeMap<CollectionId, (u64, Slot)>>);

impl Maps {
    pub fn retain(&self, is_kept: impl Fn(&CollectionId) -> bool) {
        self.0.lock().retain(|id, _| is_kept(id));
    }

    pub async fn get(
        &self,
        call: &Call,
        id: CollectionId,
        version: u64,
        layout: RoutingLayout,
        target_recall: f32,
    ) -> Result<CellMap> {
        // The reply has a copy of the map.
        call.reserve(layout.starting_router().memory_bytes().min(CLIENT_ROUTER_BYTES)).await?;
        let slot = {
            let mut maps = self.0.lock();
            let (known, slot) = maps.entry(id).or_default();
            if std::mem::replace(known, version) != version {
                *slot = Slot::default();
            }
            slot.clone()
        };
        let make = move || {
            let Schema { dim, metric, datatype } = layout.space.schema();
            let settings = CollectionSettings {
                metric,
                datatype,
                target_recall,
                ..CollectionSettings::new(dim as u32)
            };
            let outline = layout.starting_router().outline(&layout.cells, CLIENT_ROUTER_BYTES);
            let (router, cells) = match &outline {
                Some(outline) => (outline, outline.owners()),
                None => (&**layout.starting_router(), &layout.cells[..]),
            };
            let (router, cells) =
                (format::encode(router).into_boxed_slice().into(), cells.to_vec());
            CellMap { version, settings: Some(settings.into()), router, cells }
        };
        call.offload(move || slot.get_or_init(make).clone()).await
    }
}
