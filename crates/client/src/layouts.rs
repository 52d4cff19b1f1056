//! The layouts of the collections that this client searches: their routers, and which servers hold
//! each partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use tokio::task::spawn_blocking;
use trellis_api::{CollectionSettings, Error, Result, proto};
use trellis_graph::Router;
use trellis_routing::{Route, RoutingLayout, ServingReplicas};
use trellis_types::format;
use trellis_types::{LayoutVersion, PartitionId, ServerId};

/// The most collections whose layouts are cached. Searches of other collections still work, but
/// start on an arbitrary server.
const MAX_FOLLOWED: usize = 256;

/// The cached layouts, by collection name. `None` marks a layout that is needed but not yet
/// fetched.
#[derive(Default)]
pub struct Layouts {
    cached: ArcSwap<BTreeMap<String, Option<Versioned>>>,
    /// Held while a map is downloaded in the background, so that it is downloaded only once.
    pub downloading: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
struct Versioned {
    map_version: u64,
    layout: RoutingLayout,
}

pub enum Advice {
    StartAt((ServerId, Route)),
    /// The layout does not help with this search.
    Anywhere,
    /// This is the collection's first search, so the caller should have the layout fetched.
    Fetch,
}

impl Layouts {
    /// Where to start a search. `load_score` is as for [`RoutingLayout::first_server`].
    pub fn advise(
        &self,
        collection: &str,
        vector: &[f32],
        load_score: impl Fn(ServerId) -> Option<f32>,
    ) -> Advice {
        let followed = self.cached.load();
        match followed.get(collection) {
            // A vector that fails this check is still sent, for a server to judge, because the
            // cached layout may be stale.
            Some(Some(Versioned { layout, .. })) if layout.space.check_query(vector).is_ok() => {
                layout.route(vector, load_score).map_or(Advice::Anywhere, Advice::StartAt)
            }
            None if followed.len() < MAX_FOLLOWED => {
                self.change(|followed| _ = followed.entry(collection.to_owned()).or_default());
                Advice::Fetch
            }
            _ => Advice::Anywhere,
        }
    }

    pub fn followed(&self) -> Vec<String> {
        self.cached.load().keys().cloned().collect()
    }

    /// A request for a collection's routes. It names the cached version of the cell map, so that
    /// the server sends the map only if it has changed, and never with `omit_map`.
    pub fn request(&self, collection: &str, omit_map: bool) -> proto::RoutesRequest {
        let map_version = self.known(collection).map(|known| known.map_version);
        let format = format::FormatVersion::NEWEST.0.into();
        proto::RoutesRequest { collection: collection.to_owned(), map_version, format, omit_map }
    }

    /// Updates a layout. Returns false if that needs a map which the reply has left out.
    pub async fn learn(&self, collection: &str, reply: proto::Routes) -> Result<bool> {
        let mut next = match (reply.map, self.known(collection), reply.map_version) {
            // A large router takes longer to decode than a search may.
            (Some(map), ..) => spawn_blocking(|| decode(map)).await.map_err(Error::internal)??,
            (None, Some(known), version) if version.is_none_or(|v| v == known.map_version) => known,
            (None, _, version) => return Ok(version.is_none()),
        };
        let placement = |partition: proto::PartitionRoute| ServingReplicas {
            id: PartitionId(partition.id),
            servers: partition.servers.into_iter().map(ServerId).collect(),
        };
        next.layout.partitions = reply.partitions.into_iter().map(placement).collect();
        self.change(|followed| _ = followed.insert(collection.to_owned(), Some(next.clone())));
        Ok(true)
    }

    pub fn forget(&self, collection: &str) {
        self.change(|followed| _ = followed.remove(collection));
    }

    fn known(&self, collection: &str) -> Option<Versioned> {
        self.cached.load().get(collection)?.clone()
    }

    fn change(&self, change: impl Fn(&mut BTreeMap<String, Option<Versioned>>)) {
        self.cached.rcu(|followed| {
            let mut next = BTreeMap::clone(followed);
            change(&mut next);
            next
        });
    }
}

fn decode(map: proto::CellMap) -> Result<Versioned> {
    let settings = CollectionSettings::try_from(map.settings.unwrap_or_default())?;
    settings.validate()?;
    let schema = settings.schema();
    let router = format::decode::<Router>(&map.router).ok().filter(|r| r.dim() == schema.dim);
    let router =
        router.ok_or_else(|| Error::unavailable("the router is unreadable; upgrade the client"))?;
    let layout = RoutingLayout {
        space: Arc::new(router.space(schema)),
        router: Arc::new(router),
        cells: map.cells.into(),
        partitions: Vec::new(),
        version: LayoutVersion::default(),
        former: None,
    };
    Ok(Versioned { map_version: map.version, layout })
}
