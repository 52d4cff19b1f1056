//! The list of blobs that make up a checkpoint. It is all that Raft needs to know of a snapshot.

use serde::{Deserialize, Serialize};
use trellis_graph::Graph;
use trellis_types::format::{self, Format};

use super::write_image;
use crate::records::MAX_GARBAGE_SHARE;
use crate::{BlobId, Blobs, Result, SegmentEntry};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The graph, lowest layer first.
    pub layers: Vec<BlobId>,
    pub segments: Vec<SegmentEntry>,
    /// The rest of the replica's state, which the store does not interpret.
    pub attachments: Vec<BlobId>,
}

impl Format for Manifest {
    const NAME: &'static str = "checkpoint manifest";
}

impl Manifest {
    /// The first checkpoint of a partition that was built in bulk. Each vertex must hold the place
    /// (its record's position) that the segment's [`crate::SegmentWriter`] returned.
    pub fn first(blobs: &Blobs, graph: &Graph, segment: SegmentEntry) -> Result<Self> {
        let layers = vec![write_image(blobs, graph, &[])?];
        Ok(Self { layers, segments: vec![segment], attachments: Vec::new() })
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        let segments = self.segments.iter().map(|segment| segment.blob);
        self.layers.iter().copied().chain(segments).chain(self.attachments.iter().copied())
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
        Ok(format::decode(bytes)?)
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
