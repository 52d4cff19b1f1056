//! Identifiers. None of them is ever reused, except for the slot in an [`Address`].

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

identifier! {
    /// A server of the cluster.
    ServerId
}

identifier! {
    /// A collection. One that is deleted and created again under the same name gets a new id.
    CollectionId
}

impl CollectionId {
    /// Splits `NAME@ID` or `@ID`, which stand for one collection and never for a later one.
    pub fn pinned_by(reference: &str) -> Option<(&str, Self)> {
        let (name, id) = reference.split_once('@')?;
        Some((name, Self(id.parse().ok()?)))
    }
}

identifier! {
    /// A set of adjacent cells, and the Raft group that replicates them. Unique in the cluster.
    PartitionId
}

identifier! {
    /// A k-means cluster of a collection's vectors: an index into its router.
    CellId
}

/// Where a vertex lives. It names no partition or server, so moving a cell rewrites no edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    pub cell: CellId,
    pub slot: u32,
}

impl Address {
    /// The address as one integer, which sorts as the address does.
    #[inline]
    pub fn packed(self) -> u64 {
        u64::from(self.cell.0) << 32 | u64::from(self.slot)
    }
}
