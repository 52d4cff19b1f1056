//! Decides when to build again the columns that some keys found no room in.

use std::time::Duration;

use trellis_types::Moment;

use crate::context::WriteContext;
use crate::state::PartitionState;

const LOOK_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ColumnRefill {
    look_at: Moment,
    /// While keys lack room, how much was free at the last try, which is nothing before the first.
    tried_with_bytes: Option<usize>,
}

impl ColumnRefill {
    /// Returns whether a build should begin. If the old columns are in its way, they are dropped.
    pub fn make_ready(&mut self, cx: &mut WriteContext, state: &PartitionState) -> bool {
        if cx.now < self.look_at {
            return false;
        }
        self.look_at = cx.now + LOOK_EVERY;
        let (lacking_bytes, own_bytes) = {
            let columns = &state.index.read().columns;
            (columns.lacking_bytes(), columns.memory_bytes())
        };
        if lacking_bytes == 0 {
            self.tried_with_bytes = None;
            return false;
        }
        let tried_with_bytes = self.tried_with_bytes.get_or_insert_with(|| {
            let advice = "so filters read payloads; raise --memory, or declare fewer fields";
            tracing::warn!(partition = %state.partition, "declared fields do not fit in memory, {advice}");
            0
        });
        // Each try needs twice the room of the last, so that they come to an end.
        let free_bytes = cx.column_room.free_bytes();
        if free_bytes < lacking_bytes.max(tried_with_bytes.saturating_mul(2)) {
            return false;
        }
        *tried_with_bytes = free_bytes;
        if free_bytes < lacking_bytes + 2 * own_bytes {
            let _former = state.index.write().reset_columns(&cx.column_room);
        }
        true
    }
}
