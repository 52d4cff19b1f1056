//! Writes of [named vectors](trellis_types::vectors): checking them, and changing some of a point's.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::{sleep, timeout};
use trellis_api::{Error, GivenFilter, Result, Vectors, vectors};
use trellis_cluster::{CollectionMetadata, MetadataCommand};
use trellis_qdrant::VectorChange;
use trellis_replica::{Guard, Precondition, StoredVector, Write};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, IdType, PointKey, PointSchema, Schema};
use trellis_vector::Space;

use super::edits::Editor;
use crate::Handle;
use crate::gateway::call::Call;
use crate::reads::POINTS_PER_READ;
use crate::service::Service;

/// A change is tried this often while other writes keep coming between its read and its write.
const TRIES: usize = 32;
const RECORDING_PAUSE: Duration = Duration::from_secs(1);

/// What a collection's vectors are checked against.
pub struct Spaces {
    points: PointSchema,
    head_dim: usize,
    by_name: BTreeMap<String, Space>,
}

impl Spaces {
    pub fn new(head: Schema, points: &PointSchema) -> Self {
        let by_name = match &points.named {
            Some(named) => {
                named.dense.iter().map(|(name, &it)| (name.clone(), Space::new(it))).collect()
            }
            None => [(String::new(), Space::new(head))].into(),
        };
        Self { points: points.clone(), head_dim: head.dim, by_name }
    }

    /// Checks a point's vectors, and gives its stored payload the section that they need.
    pub fn with_vectors(&self, all: (&[f32], &Vectors), stored: Bytes) -> Result<Bytes> {
        let store = |name: &str, vector: &[f32]| {
            let space = self.by_name.get(name)?;
            let place = if name.is_empty() { String::new() } else { format!("`{name}`: ") };
            let stored = space.store(vector).map_err(|bad| Error::invalid(format!("{place}{bad}")));
            Some(stored.map(|stored| (space.schema().datatype, stored)))
        };
        Ok(match vectors::to_store(all, &stored, &self.points, store)? {
            Cow::Borrowed(part) => stored.slice_ref(part),
            Cow::Owned(whole) => whole.into(),
        })
    }
}

/// Whether a write stores a point that lacks its head's vector.
pub(super) fn is_bare(write: &Write) -> bool {
    matches!(write, Write::Upsert { payload, .. } | Write::Merge { payload, .. } | Write::Guarded { payload, .. }
        if trellis_types::vectors::is_bare(payload))
}

/// What Qdrant's API checks points against. It lets them lack the only vector of a collection that it could have created.
pub(super) fn for_qdrant(points: &PointSchema) -> PointSchema {
    PointSchema { has_bare: points.has_bare || points.id_type == IdType::String, ..points.clone() }
}

fn is_unrecorded(handle: &Handle, id: CollectionId) -> bool {
    let metadata = handle.metadata();
    metadata.is_ok_and(|all| all.collections.get(&id).is_some_and(|it| !it.point_schema.has_bare))
}

/// Each point's changes, in order.
struct VectorEdits {
    spaces: Spaces,
    by_key: BTreeMap<PointKey, Vec<Arc<VectorChange>>>,
}

impl Service {
    /// Comes before the write of a bare point. Until format 10 it records that there is one, since an older build's
    /// searches fail on such a point unless the metadata says so, and any server may go back to that build.
    pub(super) async fn admit_bare(&self, id: CollectionId) -> Result<()> {
        self.handle.require_format(FormatVersion::EVIDENCE, "points can lack a vector")?;
        let is_finalized = self.handle.metadata()?.format() >= FormatVersion::WHOLE_WRITES;
        if is_finalized || !is_unrecorded(&self.handle, id) {
            return Ok(());
        }
        let recorded = self.handle.change_everywhere(MetadataCommand::AllowBare(id)).await;
        // Whatever comes of that, no point has been written.
        recorded.map_err(|error| match error.code.blames_request() {
            true => error,
            false => Error::unavailable(error.message),
        })
    }

    /// Records in the metadata that a collection has a bare point, which gives it a column for its vectors' names. That goes on
    /// after `patience` has passed, since nothing depends on it. A crash may end it, so gets and searches that meet such a point call this too.
    pub async fn record_bare(&self, id: CollectionId, patience: Duration) {
        let handle = self.handle.clone();
        if is_unrecorded(&handle, id) {
            let record = move || async move {
                while is_unrecorded(&handle, id) {
                    match handle.change_everywhere(MetadataCommand::AllowBare(id)).await {
                        Err(error) if !error.code.blames_request() => sleep(RECORDING_PAUSE).await,
                        ended => return ended,
                    }
                }
                Ok(())
            };
            let mut recorded = pin!(self.bare_records.join(id, record));
            if (&mut recorded).now_or_never().is_none() && !patience.is_zero() {
                _ = timeout(patience, recorded).await;
            }
        }
    }

    /// The same, once a write may have stored such a point. If its collection has one vector, that is now optional, which
    /// the writer should find it to be.
    pub(super) async fn note_bare_write(&self, id: CollectionId) {
        let has_names = self.handle.metadata().is_ok_and(|metadata| {
            metadata.collections.get(&id).is_some_and(|it| it.point_schema.named.is_some())
        });
        self.record_bare(id, if has_names { Duration::ZERO } else { RECORDING_PAUSE }).await
    }

    /// Changes the vectors of those of the points that exist and match. Each point is written only if it is still as it was read.
    pub async fn change_vectors(
        &self,
        call: &Call,
        name: &str,
        changes: Vec<VectorChange>,
        filter: &dyn GivenFilter,
    ) -> Result<()> {
        let changes = Vec::from_iter(changes.into_iter().map(Arc::new));
        let check = |stored: &CollectionMetadata| {
            VectorEdits::new(
                Spaces::new(stored.schema, &for_qdrant(&stored.point_schema)),
                &changes,
            )
        };
        let (collection, edit, filter) =
            self.resolve_filter(name, (changes.len(), filter), check).await?;
        let mut editor = Editor {
            service: self,
            call,
            name,
            collection,
            edit,
            filter: filter.map(Arc::new),
            count: 0,
        };
        let keys = Vec::from_iter(editor.edit.by_key.keys().copied());
        for keys in keys.chunks(POINTS_PER_READ) {
            editor.change(keys.to_vec()).await.map_err(|error| editor.failure(error))?;
        }
        Ok(())
    }
}

impl VectorEdits {
    fn new(spaces: Spaces, changes: &[Arc<VectorChange>]) -> Result<Self> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            if change.removed.is_empty() {
                spaces.with_vectors((&change.vector, &change.vectors), Bytes::new())?;
            }
            by_key.entry(change.id.key(spaces.points.id_type)?).or_default().push(change.clone());
        }
        Ok(Self { spaces, by_key })
    }

    fn write(&self, StoredVector { id, vector, payload: old, .. }: StoredVector) -> Result<Write> {
        let (mut vector, mut named) = vectors::unpack(vector, &old);
        for change in &self.by_key[&id] {
            named.retain(|name, _| !change.removed.contains(name));
            named.extend(change.vectors.clone());
            if !change.vector.is_empty() || change.removed.contains(&String::new()) {
                vector.clone_from(&change.vector);
            }
        }
        let payload = self.spaces.with_vectors((&vector, &named), old.clone())?;
        let vector = vectors::of_head(id, (vector, named), &payload, self.spaces.head_dim);
        Ok(Write::Guarded {
            id,
            vector,
            payload,
            guard: Guard::Holds(Precondition::HasPayload(old)).into(),
        })
    }
}

impl Editor<'_, VectorEdits> {
    async fn change(&mut self, mut keys: Vec<PointKey>) -> Result<()> {
        for _ in 0..TRIES {
            let mut charge = self.call.new_charge();
            let points = self.read_matches(&keys, &mut charge).await?.into_iter();
            keys = self
                .write(points.map(|point| self.edit.write(point)).collect::<Result<_>>()?)
                .await?;
            if keys.is_empty() {
                return Ok(());
            }
        }
        Err(Error::unavailable("other writes kept changing the points; try again"))
    }
}
