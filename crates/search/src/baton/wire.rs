//! A baton as it travels between servers. Only this file knows how formats differ, so there is one walk for all.
//!
//! A baton of format 8 has no place on the ladder. Each holder that receives one climbs again by itself.

use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_types::format::{FormatVersion, Since};

use super::result_set::ResultSet;
use super::{Baton, Progress, Query, Visit};
use crate::ladder::climb::{Climb, Doubt};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WireBaton {
    pub query: Query,
    pub progress: Progress,
    #[serde(with = "Since::<9>")]
    climb: Climb,
    #[serde(with = "Since::<9>")]
    hidden: Option<Address>,
}

impl WireBaton {
    /// Leaves out whatever a cluster at this `format` must not be sent.
    pub fn pack(baton: Baton, format: FormatVersion) -> Self {
        let Baton { query, mut progress, climb, hidden, visit: _ } = baton;
        if format >= FormatVersion::EVIDENCE {
            return Self { query, progress, climb, hidden };
        }
        // Format 8 has one kind of ranked scan, the whole fallback. A precaution must not become that.
        if !climb.needs_scan() {
            progress.walk.cells.forget_order();
        }
        progress.results.fit_to(format);
        Self { query, progress, climb: Climb::default(), hidden: None }
    }

    pub fn unpack(self) -> Baton {
        let Self { query, progress, mut climb, hidden } = self;
        if climb.is_lean() && progress.walk.cells.has_order() {
            climb.raise_doubt(Doubt::Confirmed);
        }
        Baton { query, progress, climb, hidden, visit: Visit::default() }
    }
}

impl ResultSet {
    /// Leaves out whatever a cluster at this `format` must not be sent.
    pub fn fit_to(&mut self, format: FormatVersion) {
        if format < FormatVersion::EVIDENCE {
            (self.trace.rung, self.trace.signs) = (None, None);
        }
    }
}
