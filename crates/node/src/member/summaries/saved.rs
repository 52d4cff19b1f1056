//! Keeps a server's hints on its disk. After a power cut from which no replica of a partition returns,
//! searches for that partition's far groups must still learn that they are partial.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_cluster::ClusterId;
use trellis_graph::LongVectors;
use trellis_replica::PartitionSummary;
use trellis_store::{Disk, read_small_file, write_small_file};
use trellis_types::format::{self, Format};
use trellis_types::{Moment, PartitionId};

use super::is_hint;
use crate::Lane;
use crate::job::JobResult;
use crate::member::MemberContext;

const FILE: &str = "hints";
/// Hints that keep changing are saved this often, or less often if that would write more than `BYTES_PER_S`.
const SAVE_EVERY: Duration = Duration::from_secs(5);
const BYTES_PER_S: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub struct SavedHints {
    cluster: ClusterId,
    pub(super) partitions: BTreeMap<PartitionId, PartitionSummary>,
}

impl Format for SavedHints {
    const NAME: &'static str = "saved hints";
}

impl SavedHints {
    /// A file that cannot be read counts as empty, since the other servers have the same hints.
    pub fn load(disk: &Arc<dyn Disk>, cluster: ClusterId) -> Self {
        let read = || -> trellis_store::Result<Option<Self>> {
            Ok(read_small_file(disk, FILE)?.map(|bytes| format::decode(&bytes)).transpose()?)
        };
        let saved = read().inspect_err(|error| tracing::warn!("{error}; going on without it"));
        let own = saved.ok().flatten().filter(|saved| saved.cluster == cluster);
        own.unwrap_or(Self { cluster, partitions: BTreeMap::new() })
    }
}

#[derive(Default)]
pub struct HintSaver {
    pub is_unsaved: bool,
    is_saving: bool,
    next_at: Moment,
}

impl HintSaver {
    pub fn poll<'a>(
        &mut self,
        cx: &mut MemberContext,
        summaries: impl Iterator<Item = (PartitionId, &'a PartitionSummary)>,
    ) {
        if self.is_saving || cx.now < self.next_at || !std::mem::take(&mut self.is_unsaved) {
            return;
        }
        let hints = summaries.filter(|&(id, _)| is_hint(cx, id));
        let partitions = BTreeMap::from_iter(hints.map(|(id, hint)| (id, without_strays(hint))));
        let bytes: u64 = partitions.values().map(|hint| hint.list.memory_bytes() as u64).sum();
        self.next_at = cx.now + SAVE_EVERY.max(Duration::from_secs(bytes / BYTES_PER_S));
        self.is_saving = true;
        let (disk, saved) =
            (cx.disk.clone(), SavedHints { cluster: cx.metadata.cluster, partitions });
        cx.spawn(Lane::Quick, move || {
            let is_saved = write_small_file(&disk, FILE, &format::encode(&saved)).is_ok();
            JobResult::HintsSaved { is_saved }
        });
    }

    pub fn handle_saved(&mut self, is_saved: bool) {
        self.is_saving = false;
        self.is_unsaved |= !is_saved;
    }
}

/// A change of strays is not saved, so the code of a deleted one would never be erased.
fn without_strays(hint: &PartitionSummary) -> PartitionSummary {
    let mut list = LongVectors::clone(&hint.list);
    list.far_groups = list.far_groups.without_strays();
    PartitionSummary { list: Arc::new(list), ..*hint }
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::SavedHints>();
    }
}
