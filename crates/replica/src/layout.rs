//! Which partition keeps a vector, and which keeps an id's directory entry.

use std::sync::Arc;

use trellis_graph::Router;
use trellis_search::FormerLayout;
use trellis_store::directory_share;
use trellis_types::{
    CellId, CollectionId, Fields, LayoutVersion, PartitionId, Phase, PointKey, vectors,
};
use trellis_vector::{Frame, LateFrame, Space};

/// The most upserts that a frame is chosen from. That is done on the control thread.
const FRAME_ROWS: usize = 256;

/// How a collection is divided into cells and partitions, at one layout version. Later versions
/// only add cells and partitions, so an outdated layout is incomplete but never wrong.
pub struct WriteLayout {
    pub collection: CollectionId,
    pub space: Arc<Space>,
    /// The space of a partition whose log has yet to give it a frame. It is the same in every version.
    pub first_space: Arc<Space>,
    /// As the metadata has it. It may change within a version.
    pub late_frame: Option<LateFrame>,
    pub router: Arc<Router>,
    /// The declared fields, for which replicas keep columns. They may change within a version.
    pub fields: Fields,
    pub family: Family,
    /// The partition of each cell.
    pub owners: Vec<PartitionId>,
    /// Every partition, oldest first.
    pub partitions: Vec<PartitionId>,
    /// How many partitions the first generation had.
    pub first_partitions: usize,
    pub version: LayoutVersion,
    /// The previous generation's layout. It is present unless the phase is stable.
    pub former: Option<FormerLayout>,
}

/// Which other collections have [vectors](trellis_types::vectors) of the same points. It never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Family {
    #[default]
    Alone,
    /// It has these siblings, for the vectors of these names.
    Head(Vec<(CollectionId, String)>),
    /// It has this head's vector of this name.
    Sibling(CollectionId, String),
}

impl Family {
    pub(crate) fn siblings(&self) -> &[(CollectionId, String)] {
        if let Self::Head(siblings) = self { siblings } else { &[] }
    }

    /// A head's siblings, or a sibling's head.
    pub(crate) fn relatives(&self) -> Vec<CollectionId> {
        match self {
            Self::Sibling(head, _) => vec![*head],
            _ => self.siblings().iter().map(|&(id, _)| id).collect(),
        }
    }
}

impl WriteLayout {
    /// The cell that a vector, given in its stored form, is to be written to.
    pub fn home(&self, stored: &[u8]) -> CellId {
        self.written_router().home(&self.space.point_of_stored(stored))
    }

    fn written_router(&self) -> &Router {
        let former = self.former.as_ref().filter(|_| self.version.phase < Phase::Switched);
        former.map_or(&self.router, |former| &former.router)
    }

    /// A late frame that the router for writes lacks. Once that has it, so has every partition's log.
    pub fn coming_frame(&self) -> Option<&Frame> {
        let Some(LateFrame::Chosen(frame)) = &self.late_frame else { return None };
        (frame != self.written_router().frame()).then_some(frame)
    }

    /// Whether only stand-ins may be stored for now, because a late frame has yet to take effect.
    pub(crate) fn awaits_frame(&self) -> bool {
        self.late_frame == Some(LateFrame::Open) || self.coming_frame().is_some()
    }

    /// The frame that suits some upserts, given their stored vectors and payloads. `None` if all are stand-ins.
    pub(crate) fn frame_for<'a>(
        &self,
        upserts: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Option<Frame> {
        let bytes = self.space.schema().vector_bytes();
        let real = upserts.filter(|it| it.0.len() == bytes && !vectors::is_bare(it.1));
        let rows = Vec::from_iter(real.take(FRAME_ROWS).flat_map(|it| self.space.load(it.0)));
        (!rows.is_empty()).then(|| self.space.choose_frame(&rows))
    }

    /// The partition that stores `cell`. Panics if the cell is not in this layout.
    pub fn owner(&self, cell: CellId) -> PartitionId {
        self.owners[cell.0 as usize]
    }

    /// In the sibling for `name`: the partition for a point with this stored payload, if it has that vector.
    pub(crate) fn owner_of_named(&self, stored: &[u8], name: &str) -> Option<PartitionId> {
        let data = vectors::section(stored)?.get(name)?.data;
        (data.len() == self.space.schema().vector_bytes()).then(|| self.owner(self.home(data)))
    }

    /// The partition whose directory lists `id`, and which orders its writes. While ids are being
    /// handed over, this is the former owner, which redirects requests once the id has left.
    pub fn directory_owner(&self, id: PointKey) -> PartitionId {
        self.directory_owners()[directory_share(id, self.directory_owners().len())]
    }

    /// The partitions among which the directory is divided.
    pub fn directory_owners(&self) -> &[PartitionId] {
        self.partitions_as_of(Phase::Reassigning)
    }

    /// The partitions that may hold vectors.
    pub fn partitions_in_use(&self) -> &[PartitionId] {
        self.partitions_as_of(Phase::Announced)
    }

    /// The former generation's partitions before `phase`, and all partitions from then on.
    fn partitions_as_of(&self, phase: Phase) -> &[PartitionId] {
        let former = self.former.as_ref().filter(|_| self.version.phase < phase);
        former.map_or(&self.partitions, |former| &self.partitions[..former.partitions])
    }

    /// The cells numbered from here on are new in a generation that is not yet stable.
    pub(crate) fn first_new_cell(&self) -> CellId {
        let router = self.former.as_ref().map_or(&self.router, |former| &former.router);
        CellId(router.cell_count() as u32)
    }
}
