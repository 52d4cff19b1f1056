//! Keeps a lost partition's list of long vectors through a restart of every server.
//!
//! A list is saved only once its partition takes no writes, and is struck out as soon as it may take
//! them again. So no saved list is older than the one that searches were using. A list that was
//! saved while the partition was serving could lack any number of later vectors, and so could that
//! of a surviving replica.
//!
//! A server may have been down or cut off while the partition was serving. So the saved lists count
//! only when every live server has said what it last saw, and none last saw the partition serving.
//! Searches then use all of them. So do those of a server that still has a list of its own.
//!
//! No server can tell which of two lists is the later. So each saves all that it uses, adds that of
//! its own replica, and keeps asking the others in turn whether they have more.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_cluster::ClusterId;
use trellis_graph::LongVectors;
use trellis_store::{Disk, read_small_file, write_small_file};
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{PartitionId, ServerId};

use super::MemberContext;
use super::long_vectors::by_dot;
use crate::Lane;
use crate::job::JobResult;
use crate::wire::LastSeen;

const FILE: &str = "lost-lists";

/// What a server last saw of each partition that ranks by dot product.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedLists {
    cluster: ClusterId,
    partitions: BTreeMap<PartitionId, LastSeen>,
}

impl Format for SavedLists {
    const NAME: &'static str = "lost lists";
}

impl SavedLists {
    /// A file that cannot be read counts as empty, which leaves the matter to the other servers.
    pub fn load(disk: &Arc<dyn Disk>, cluster: ClusterId) -> Self {
        let read = || -> trellis_store::Result<Option<Self>> {
            Ok(read_small_file(disk, FILE)?.map(|bytes| format::decode(&bytes)).transpose()?)
        };
        let saved = read().inspect_err(|error| tracing::warn!("{error}; going on without it"));
        let own = saved.ok().flatten().filter(|saved| saved.cluster == cluster);
        own.unwrap_or(Self { cluster, partitions: BTreeMap::new() })
    }
}

pub struct LostLists {
    own: SavedLists,
    is_unsaved: bool,
    is_saving: bool,
    answers: BTreeMap<PartitionId, Answers>,
}

/// What other servers have said of a partition that is not serving.
#[derive(Default)]
struct Answers {
    /// For each that has answered, whether it last saw the partition serving.
    saw_serving: BTreeMap<ServerId, bool>,
    /// By their digests.
    lists: BTreeMap<u64, Arc<LongVectors>>,
}

impl LostLists {
    pub fn new(own: SavedLists) -> Self {
        Self { own, is_unsaved: false, is_saving: false, answers: BTreeMap::new() }
    }

    /// What this server last saw of a partition, without the lists whose digests are `known`.
    pub fn last_seen(&self, partition: PartitionId, known: &[u64]) -> Option<LastSeen> {
        let mut seen = self.own.partitions.get(&partition)?.clone();
        if let LastSeen::Lost(lists) = &mut seen {
            lists.retain(|list| !known.contains(&list.digest()));
        }
        Some(seen)
    }

    /// The lists of a partition that this server has saved or been sent, by their digests.
    pub fn known(&self, partition: PartitionId) -> BTreeMap<u64, Arc<LongVectors>> {
        let mut known = self.answers.get(&partition).map(|a| a.lists.clone()).unwrap_or_default();
        if let Some(LastSeen::Lost(saved)) = self.own.partitions.get(&partition) {
            known.extend(saved.iter().map(|list| (list.digest(), list.clone())));
        }
        known
    }

    /// Notes which partitions are serving, and saves the lists of those that are not.
    pub fn observe(
        &mut self,
        cx: &mut MemberContext,
        lists: &BTreeMap<PartitionId, Arc<LongVectors>>,
        recalled: &BTreeMap<PartitionId, Vec<Arc<LongVectors>>>,
    ) {
        self.answers.retain(|id, _| cx.metadata.partitions.contains_key(id) && is_silent(cx, *id));
        if cx.format < FormatVersion::SAFEGUARDS {
            return;
        }
        self.own.partitions.retain(|id, _| cx.metadata.partitions.contains_key(id));
        for id in cx.collections.values().flat_map(by_dot) {
            let seen = match (recalled.get(&id), lists.get(&id)) {
                (Some(recalled), _) => LastSeen::Lost(recalled.clone()),
                _ if is_silent(cx, id) => continue,
                // A lone replica answers searches until its lease runs out.
                (_, Some(list)) if has_minority_up(cx, id) => LastSeen::Lost(vec![list.clone()]),
                _ => LastSeen::Serving,
            };
            let is_news = self.own.partitions.get(&id) != Some(&seen);
            if is_news && cx.metadata.partitions.contains_key(&id) {
                self.own.partitions.insert(id, seen);
                self.is_unsaved = true;
            }
        }
        if !self.is_saving && std::mem::take(&mut self.is_unsaved) {
            self.is_saving = true;
            let (disk, saved) = (cx.disk.clone(), self.own.clone());
            cx.spawn(Lane::Quick, move || {
                let is_saved = write_small_file(&disk, FILE, &format::encode(&saved)).is_ok();
                // An outdated file must not stay, and a disk that is full can still remove one.
                if !is_saved {
                    let _ = disk.remove(FILE);
                }
                JobResult::LostListsSaved { is_saved }
            });
        }
    }

    pub fn handle_saved(&mut self, cx: &mut MemberContext, is_saved: bool) {
        // A later change is saved at once, and a failure is tried again at the next tick.
        cx.is_stale |= self.is_unsaved;
        self.is_saving = false;
        self.is_unsaved |= !is_saved;
    }

    pub fn handle_answer(
        &mut self,
        from: ServerId,
        partition: PartitionId,
        seen: Option<LastSeen>,
    ) {
        let answers = self.answers.entry(partition).or_default();
        answers.saw_serving.insert(from, seen == Some(LastSeen::Serving));
        if let Some(LastSeen::Lost(lists)) = seen {
            lists.into_iter().for_each(|list| self.add(partition, list));
        }
    }

    pub fn add(&mut self, partition: PartitionId, list: Arc<LongVectors>) {
        self.answers.entry(partition).or_default().lists.insert(list.digest(), list);
    }

    /// The live servers that have yet to say what they last saw of a partition.
    pub fn unheard(&self, cx: &MemberContext, partition: PartitionId) -> Vec<ServerId> {
        let answers = self.answers.get(&partition).map(|answers| &answers.saw_serving);
        let is_unheard = |server: &ServerId| answers.is_none_or(|all| !all.contains_key(server));
        cx.liveness.live_peers().filter(is_unheard).collect()
    }

    /// The distinct lists that the servers have of a silent partition, if they can be relied on.
    /// They always can as additions to a list that this server has `in_use`.
    pub fn recall(
        &self,
        cx: &MemberContext,
        id: PartitionId,
        in_use: Option<&Arc<LongVectors>>,
    ) -> Option<Vec<Arc<LongVectors>>> {
        let is_reliable = || {
            let mut answers =
                self.answers.get(&id).into_iter().flat_map(|a| a.saw_serving.values());
            self.unheard(cx, id).is_empty()
                && self.own.partitions.get(&id) != Some(&LastSeen::Serving)
                && answers.all(|saw_serving| !saw_serving)
                && !self.known(id).is_empty()
        };
        if !is_silent(cx, id) || in_use.is_none() && !is_reliable() {
            return None;
        }
        let mut lists = self.known(id);
        let own = in_use.into_iter().chain(final_list_of_replica(cx, id));
        lists.extend(own.map(|list| (list.digest(), list.clone())));
        Some(lists.into_values().collect())
    }
}

/// The list of this server's replica of a partition, once that has no more writes to apply.
fn final_list_of_replica(cx: &MemberContext, id: PartitionId) -> Option<&Arc<LongVectors>> {
    let is_final = has_minority_up(cx, id) && !cx.liveness.condition(cx.me)?.unloaded.contains(&id);
    cx.partitions.long_vectors().find(|&(of, _)| of == id && is_final).map(|(_, list)| list)
}

/// Whether no replica of a partition answers searches.
pub fn is_silent(cx: &MemberContext, partition: PartitionId) -> bool {
    cx.servers_serving(partition).next().is_none()
}

fn has_minority_up(cx: &MemberContext, partition: PartitionId) -> bool {
    let voters = cx.metadata.voters(partition);
    let up = voters.iter().filter(|&&server| cx.liveness.is_up(server)).count();
    2 * up <= voters.len()
}

#[cfg(test)]
mod tests {
    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<super::SavedLists>();
    }
}
