//! The list of blobs that make up a checkpoint. It is all that Raft needs to know of a snapshot.

use serde::{Deserialize, Serialize};
use trellis_graph::Graph;
use trellis_types::format::{self, Format, Since, Unreadable};

use super::write_image;
use crate::records::MAX_GARBAGE_SHARE;
use crate::{BlobId, Blobs, Result, SegmentEntry};

/// What a blob of a checkpoint holds, if not the graph or the records. Add new kinds at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Component {
    /// The directory's sorted table of ids.
    DirectoryTable,
    /// The replica's protocol state, and all of the directory that is not in its table.
    Sidecar,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The graph, lowest layer first.
    pub layers: Vec<BlobId>,
    pub segments: Vec<SegmentEntry>,
    /// The components as formats 3 to 6 list them, by position. [`Self::decode`] names them.
    attachments: Vec<BlobId>,
    /// The rest of the replica's state. One component may have several blobs.
    #[serde(with = "Since::<7>")]
    pub components: Vec<(Component, BlobId)>,
}

impl Format for Manifest {
    const NAME: &'static str = "checkpoint manifest";
}

impl Manifest {
    pub(crate) fn new(layers: Vec<BlobId>, segments: Vec<SegmentEntry>) -> Self {
        Self { layers, segments, attachments: Vec::new(), components: Vec::new() }
    }

    /// A list of no blobs.
    pub fn empty() -> Self {
        Self::new(Vec::new(), Vec::new())
    }

    /// The first checkpoint of a partition that was built in bulk. Each vertex must hold the place
    /// (its record's position) that the segment's [`crate::SegmentWriter`] returned.
    pub fn first(blobs: &Blobs, graph: &Graph, segment: SegmentEntry) -> Result<Self> {
        Ok(Self::new(vec![write_image(blobs, graph, &[])?], vec![segment]))
    }

    /// A component's blobs, in the order in which they were added.
    pub fn blobs_of(&self, wanted: Component) -> impl Iterator<Item = &BlobId> {
        self.components.iter().filter(move |(name, _)| *name == wanted).map(|(_, blob)| blob)
    }

    /// The blob of a component that every checkpoint has.
    pub fn component(&self, wanted: Component) -> Result<&BlobId> {
        let missing = || Unreadable::new(Self::NAME, format!("it has no {wanted:?}")).into();
        self.blobs_of(wanted).next().ok_or_else(missing)
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        let segments = self.segments.iter().map(|segment| segment.blob);
        let components = self.components.iter().map(|&(_, blob)| blob);
        self.layers.iter().copied().chain(segments).chain(components)
    }

    /// How many of the segments' rows are live at least, if the disk has had room to rewrite them.
    pub fn fewest_live_rows(&self) -> u64 {
        let rows: u64 = self.segments.iter().map(|segment| u64::from(segment.rows)).sum();
        (rows as f64 * (1.0 - MAX_GARBAGE_SHARE)) as u64
    }

    pub fn encode(&self) -> Vec<u8> {
        format::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut manifest: Self = format::decode(bytes)?;
        match *std::mem::take(&mut manifest.attachments) {
            [] => {}
            [table, sidecar] => (manifest.components)
                .extend([(Component::DirectoryTable, table), (Component::Sidecar, sidecar)]),
            _ => return Err(Unreadable::new(Self::NAME, "it has unknown attachments").into()),
        }
        Ok(manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Manifest>();
    }
}
