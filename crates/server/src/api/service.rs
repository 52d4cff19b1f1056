//! The calls on collections and points, whichever protocol brought them.
//!
//! Each checks its whole input before it changes anything, so that an error never means "partly".

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use trellis_api::{
    CheckReport, Collection, CollectionList, CollectionSettings, Error, ErrorCode, GetReply,
    IdPage, Outcome, Point, StoredPoint, WriteReply, WriteResult, limits, validate_name,
};
use trellis_replica::{Found, Write, Written};
use trellis_types::CollectionId;
use trellis_vector::Space;

use super::metrics::Metrics;
use super::triage::Triage;
use super::usage::Peers;
use crate::Handle;

const GET_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Service {
    pub handle: Handle,
    pub metrics: Metrics,
    pub peers: Peers,
    pub triage: Triage,
}

impl Service {
    pub fn new(handle: Handle) -> Self {
        Self {
            handle,
            metrics: Metrics::default(),
            peers: Peers::default(),
            triage: Triage::default(),
        }
    }

    pub async fn create_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> Result<Collection, Error> {
        validate_name(name)?;
        settings.validate()?;
        let created =
            self.handle.create_collection(name, settings.schema(), settings.target_recall);
        created.await.map_err(about(name))?;
        self.collection(name).await
    }

    pub async fn collection(&self, name: &str) -> Result<Collection, Error> {
        let (id, collection) = self.resolve(name).await?;
        let (count, count_is_current) = self.handle.count(id).await.map_err(about(name))?;
        let schema = collection.schema;
        let cells = self.handle.view().collections.get(&id).map(|c| c.layout.router.cells_in_use());
        Ok(Collection {
            cells: cells.unwrap_or(0) as u32,
            calibrated: collection.is_calibrated(),
            name: collection.name,
            id: id.0,
            dim: schema.dim as u32,
            metric: schema.metric,
            datatype: schema.datatype,
            target_recall: collection.target_recall,
            count,
            count_is_current,
            partitions: collection.layout.map_or(0, |layout| layout.partitions.len() as u32),
            beam: collection.tuning.beam,
        })
    }

    pub async fn collections(&self) -> Result<CollectionList, Error> {
        let metadata = self.handle.metadata().map_err(from_node)?;
        let described = metadata.visible_collections().map(|(_, collection)| async {
            match self.collection(&collection.name).await {
                Err(error) if error.code == ErrorCode::NotFound => Ok(None),
                described => described.map(Some),
            }
        });
        let mut collections: Vec<_> =
            try_join_all(described).await?.into_iter().flatten().collect();
        collections.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(CollectionList { collections })
    }

    pub async fn delete_collection(&self, name: &str) -> Result<Collection, Error> {
        let collection = self.collection(name).await?;
        self.handle.drop_collection(name).await.map_err(about(name))?;
        Ok(collection)
    }

    pub async fn upsert(&self, name: &str, points: Vec<Point>) -> Result<WriteReply, Error> {
        limits::batch("points", points.len())?;
        let (id, collection) = self.resolve(name).await?;
        let space = Space::new(collection.schema);
        for (index, point) in points.iter().enumerate() {
            let place = |bad| Error::invalid(format!("`points[{index}]` (id {}): {bad}", point.id));
            space.store(&point.vector).map_err(place)?;
        }
        let writes = points.into_iter().map(|Point { id, vector }| Write::Upsert { id, vector });
        self.write(name, id, writes.collect()).await
    }

    pub async fn delete(&self, name: &str, ids: Vec<u64>) -> Result<WriteReply, Error> {
        limits::batch("ids", ids.len())?;
        let (id, _) = self.resolve(name).await?;
        self.write(name, id, ids.into_iter().map(|id| Write::Delete { id }).collect()).await
    }

    pub async fn get(&self, name: &str, ids: Vec<u64>) -> Result<GetReply, Error> {
        limits::batch("ids", ids.len())?;
        let (id, collection) = self.resolve(name).await?;
        let most = limits::MAX_BODY_BYTES / (size_of::<f32>() * collection.schema.dim);
        if ids.len() > most {
            let message =
                format!("the reply could be too large; get at most {most} ids in one call");
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        let found = self.handle.get(id, ids, GET_TIMEOUT).await.map_err(about(name))?;
        let point =
            |Found { id, vector, partition }| StoredPoint { id, vector, partition: partition.0 };
        Ok(GetReply { points: found.into_iter().map(point).collect() })
    }

    pub async fn list_ids(&self, name: &str, from: u64) -> Result<IdPage, Error> {
        let (id, _) = self.resolve(name).await?;
        let page = self.handle.list(id, from, GET_TIMEOUT).await.map_err(about(name))?;
        Ok(IdPage { ids: page.ids.into_iter().collect(), next: page.next })
    }

    pub async fn check(&self, name: &str) -> Result<CheckReport, Error> {
        let (id, _) = self.resolve(name).await?;
        let report = self.handle.check(id).await.map_err(about(name))?;
        Ok(CheckReport {
            live: report.live,
            edges: report.edges,
            cross_edges: report.cross_edges,
            dangling: report.dangling,
            unreachable: report.unreachable,
            diverged_replicas: report.diverged_replicas,
            unlisted: report.unlisted,
        })
    }

    pub async fn resolve(
        &self,
        name: &str,
    ) -> Result<(CollectionId, trellis_cluster::Collection), Error> {
        validate_name(name)?;
        self.handle.resolve(name).await.map_err(about(name))
    }

    async fn write(
        &self,
        name: &str,
        id: CollectionId,
        writes: Vec<Write>,
    ) -> Result<WriteReply, Error> {
        let results: Vec<_> = if self.triage.admits_write(trellis_store::now()) {
            let timeout = limits::write_timeout(writes.len());
            let began = Instant::now();
            let written = self.handle.write(id, writes, timeout).await;
            self.metrics.time_write(began.elapsed());
            written.map_err(about(name))?.into_iter().map(result).collect()
        } else {
            // Not an error, which a client would take to the next server.
            writes.iter().map(turned_away).collect()
        };
        results.iter().for_each(|result| self.metrics.count_write(result.outcome));
        Ok(WriteReply { results })
    }
}

fn turned_away(write: &Write) -> WriteResult {
    let reason = Some("the server is overloaded; send fewer requests, or add servers".into());
    WriteResult { id: write.id(), outcome: Outcome::Refused, partition: None, reason }
}

fn result(Written { id, outcome, partition }: Written) -> WriteResult {
    let (outcome, reason) = match outcome {
        trellis_replica::Outcome::Saved => (Outcome::Saved, None),
        trellis_replica::Outcome::Refused(why) => (Outcome::Refused, Some(why.to_string())),
        trellis_replica::Outcome::Unknown => {
            (Outcome::Unknown, Some("it was not confirmed in time, and may yet take effect".into()))
        }
    };
    WriteResult { id, outcome, partition: Some(partition.0), reason }
}

/// Like [`from_node`], for a call about the collection `name`.
fn about(name: &str) -> impl Fn(trellis_node::Error) -> Error {
    move |error| match error {
        trellis_node::Error::NoSuchCollection => Error::no_such_collection(name),
        error => from_node(error),
    }
}

pub fn from_node(error: trellis_node::Error) -> Error {
    use trellis_node::Error as Node;
    let code = match error {
        Node::NoSuchCollection => ErrorCode::NotFound,
        Node::NameTaken => ErrorCode::AlreadyExists,
        Node::Invalid(_) => ErrorCode::InvalidArgument,
        Node::Unavailable(_) => ErrorCode::Unavailable,
        Node::Overloaded => ErrorCode::Overloaded,
        Node::TimedOut(_) => ErrorCode::DeadlineExceeded,
    };
    Error::new(code, error.to_string())
}
