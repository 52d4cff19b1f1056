//! The frame of a collection that was created empty.
//!
//! Such a collection has one cell, so nothing but its one partition depends on the frame until it
//! grows. That partition's log sets the frame ahead of the first vector. Later routers have it too,
//! and new partitions get it with their first cells.
//!
//! If the collection has to grow while it has only stand-ins, the partition leaves the choice to the
//! metadata. All partitions then get the frame with a later generation.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::LayoutVersion;
use trellis_vector::{Frame, Space};

use super::PartitionState;

/// What a first partition that has stored only stand-ins is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum FrameWait {
    #[default]
    None,
    /// The first vectors, to choose the frame from.
    ForVectors,
    /// The metadata's choice. None of its leaders will make one.
    ForMetadata,
}

impl PartitionState {
    /// The space of this partition's points. It is the same on every replica.
    pub fn space(&self) -> &Arc<Space> {
        self.index.space().unwrap_or(&self.layout.first_space)
    }

    /// Whether the partition has no frame from its log, and has never stored a vector. It may have stand-ins.
    /// Those keep their codes, which only decide where in the graph they lie.
    pub fn may_be_framed(&self) -> bool {
        let is_blank =
            || self.protocol.totals.inserts == 0 && self.index.read().graph.counts().slots() == 0;
        self.protocol.frame.is_empty()
            && self.layout_version() == LayoutVersion::default()
            && match self.protocol.frame_wait {
                FrameWait::None => is_blank(),
                FrameWait::ForVectors => true,
                FrameWait::ForMetadata => false,
            }
    }

    pub(super) fn await_frame(&mut self, wait: FrameWait) {
        if self.may_be_framed() {
            self.protocol.frame_wait = wait;
        }
    }

    /// Whether the partition has left the choice to the metadata, and this server's copy does not show that yet.
    pub fn must_open_late_frame(&self) -> bool {
        self.protocol.frame_wait == FrameWait::ForMetadata && self.layout.late_frame.is_none()
    }

    pub(super) fn set_first_frame(&mut self, frame: Frame) {
        if self.may_be_framed() {
            self.set_frame(frame);
        }
    }

    /// Records the collection's frame, unless the log has given one already.
    pub fn set_frame(&mut self, frame: Frame) {
        let schema = self.layout.space.schema();
        if !frame.is_empty() && frame.is_well_formed(schema.dim) && self.index.space().is_none() {
            // No walk may be under way, since it has the query's point in the old space.
            let _closed = self.index.write();
            self.index.set_space(Space::in_frame(schema, &frame));
            (self.protocol.frame, self.protocol.frame_wait) = (frame, FrameWait::None);
        }
    }
}
