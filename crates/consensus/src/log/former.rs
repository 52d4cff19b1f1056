//! What formats 4 to 6 logged in place of notaries. It decides the first start after a migration.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_types::ServerId;

use crate::notaries::{Committee, Committees};
use crate::witness::{BootId, Incarnation};

/// The servers of which any one may be alone in knowing that the disk is old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WitnessList {
    pub confirmed: BTreeMap<ServerId, Incarnation>,
    pub pending: BTreeMap<ServerId, Incarnation>,
}

impl WitnessList {
    /// Such a list is a committee with a write quorum of one, so a restart waits for all of it.
    pub fn into_committees(self) -> Committees {
        let committee = |members| Committee { members, write_quorum: 1, ..Committee::default() };
        let next = (!self.pending.is_empty()).then(|| committee(self.pending));
        Committees::new(committee(self.confirmed), next)
    }
}

/// A boot that wrote to its log before all of those servers had vouched, and the position at which it
/// started. Those that have not heard of that boot must judge this position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub boot_id: BootId,
    pub position: u64,
}
