//! Decides which lists of long vectors may stand for a partition that is lost.
//!
//! A server **vouches** for them only if it has watched the partition, with no
//! [absence](super::long_vectors), since it had its list from a serving replica or from a server that
//! vouched. Otherwise the partition may have saved anything, and searches are partial.
//!
//! A server that is being cut off also sees the partition fall silent. So before it vouches to others,
//! or saves the lists, every live server must answer it, and none may see the partition serving.
//!
//! If all have been absent, as after a power cut, nobody vouches. The saved lists then count once half of
//! the servers are up, with all that were when the lists were saved, and none has seen the partition return.
//!
//! No server can tell which of two lists is the later. So each uses all that it hears of, and that of
//! its own replica, and keeps asking the others in turn whether they have more.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_cluster::ClusterId;
use trellis_cluster::planner::ClusterHealth;
use trellis_graph::LongVectors;
use trellis_store::{Disk, read_small_file, write_small_file};
use trellis_types::format::{self, Format};
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;
use super::long_vectors::by_dot;
use crate::Lane;
use crate::job::JobResult;
use crate::wire::LastSeen;

const FILE: &str = "lost-lists";

type Lists = Vec<Arc<LongVectors>>;

/// What a server last saw of each partition that ranks by dot product, and the far groups of the others
/// that are lost.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedLists {
    cluster: ClusterId,
    partitions: BTreeMap<PartitionId, Saved>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Saved {
    Serving,
    /// It took no writes, as these servers all agreed.
    Lost {
        lists: Lists,
        servers: Vec<ServerId>,
    },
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
    losses: BTreeMap<PartitionId, Loss>,
}

/// What this server has learned of a lost partition since its own last absence.
#[derive(Default)]
struct Loss {
    /// Whether this server has had lists from one that vouched, or has found its saved ones good.
    is_vouched_for: bool,
    /// The live servers. Whenever they change, all are asked afresh.
    servers: Vec<ServerId>,
    asked_since: Moment,
    answers: BTreeMap<ServerId, LastSeen>,
    lists: BTreeMap<ServerId, Lists>,
}

impl Loss {
    /// The live servers that have yet to agree that the partition is not serving.
    fn unheard(&self, me: ServerId) -> impl Iterator<Item = ServerId> {
        let has_agreed = |id| self.answers.get(id).is_some_and(|&seen| seen != LastSeen::Serving);
        self.servers.iter().filter(move |&id| *id != me && !has_agreed(id)).copied()
    }
}

impl LostLists {
    pub fn new(own: SavedLists) -> Self {
        Self { own, is_unsaved: false, is_saving: false, losses: BTreeMap::new() }
    }

    /// Forgets what a restart would.
    pub fn handle_absence(&mut self) {
        self.losses.clear();
    }

    /// `has_list` is whether this server has watched the partition since it had its list.
    pub fn last_seen(&self, cx: &MemberContext, id: PartitionId, has_list: bool) -> LastSeen {
        let vouches = self.losses.get(&id).is_some_and(|loss| has_list || loss.is_vouched_for);
        match self.own.partitions.get(&id) {
            _ if !is_lost(cx, id) => LastSeen::Serving,
            Some(Saved::Lost { .. }) if vouches => LastSeen::Lost,
            Some(Saved::Lost { .. }) => LastSeen::WasLost,
            Some(Saved::Serving) => LastSeen::WasServing,
            None => LastSeen::Never,
        }
    }

    /// Every distinct list that this server has of a partition, the `watched` one included.
    pub fn known(
        &self,
        cx: &MemberContext,
        id: PartitionId,
        watched: Option<&Arc<LongVectors>>,
    ) -> Lists {
        let saved = match self.own.partitions.get(&id) {
            Some(Saved::Lost { lists, .. }) => lists.as_slice(),
            _ => &[],
        };
        let heard = self.losses.get(&id).into_iter().flat_map(|loss| loss.lists.values().flatten());
        let all = saved.iter().chain(heard).chain(watched).chain(final_list_of_replica(cx, id));
        BTreeMap::from_iter(all.map(|list| (list.digest(), list.clone()))).into_values().collect()
    }

    /// Saves what this server sees of each partition. Returns the lists that may stand for those
    /// that are lost.
    pub fn review(
        &mut self,
        cx: &mut MemberContext,
        watched: &BTreeMap<PartitionId, Arc<LongVectors>>,
        is_in_touch: bool,
    ) -> BTreeMap<PartitionId, Lists> {
        self.losses.retain(|id, _| cx.metadata.partitions.contains_key(id) && is_lost(cx, *id));
        self.own.partitions.retain(|id, _| cx.metadata.partitions.contains_key(id));
        let mut usable = BTreeMap::new();
        let partitions = cx.collections.values().flat_map(by_dot);
        for id in partitions.filter(|id| cx.metadata.partitions.contains_key(id)) {
            if !is_lost(cx, id) {
                self.record(id, Saved::Serving);
            } else if is_in_touch && let Some(lists) = self.review_loss(cx, id, watched.get(&id)) {
                usable.insert(id, lists);
            }
        }
        self.save(cx);
        usable
    }

    fn review_loss(
        &mut self,
        cx: &MemberContext,
        id: PartitionId,
        watched: Option<&Arc<LongVectors>>,
    ) -> Option<Lists> {
        let lists = self.known(cx, id, watched);
        let (loss, servers) = (self.losses.entry(id).or_default(), cx.liveness.live_servers());
        if loss.servers != servers {
            (loss.servers, loss.asked_since) = (servers.clone(), cx.now);
            loss.answers.clear();
        }
        let is_agreed = loss.unheard(cx.me).next().is_none();
        if is_agreed && let Some(Saved::Lost { servers, .. }) = self.own.partitions.get(&id) {
            let mut others =
                servers.iter().filter(|&&id| id != cx.me && !cx.metadata.has_removed(id));
            loss.is_vouched_for |= watched.is_none()
                && 2 * loss.servers.len() >= cx.metadata.servers.len()
                && others.all(|id| loss.answers.get(id) == Some(&LastSeen::WasLost));
        }
        if watched.is_none() && !loss.is_vouched_for {
            return None;
        }
        if is_agreed {
            // They stay in use even if the saved ones are struck out.
            loss.lists = BTreeMap::from([(cx.me, lists.clone())]);
            self.record(id, Saved::Lost { lists: lists.clone(), servers });
        }
        Some(lists)
    }

    /// Saves the far groups of a lost partition that does not rank by dot product. Nobody vouches for those.
    pub fn save_groups(&mut self, partition: PartitionId, list: &Arc<LongVectors>) {
        self.record(partition, Saved::Lost { lists: vec![list.clone()], servers: Vec::new() });
    }

    pub fn forget_groups(&mut self, partition: PartitionId) {
        self.is_unsaved |= self.own.partitions.remove(&partition).is_some();
    }

    /// Such a partition's saved list, or else that of this server's replica.
    pub fn own_groups(&self, cx: &MemberContext, id: PartitionId) -> Option<Arc<LongVectors>> {
        match self.own.partitions.get(&id) {
            Some(Saved::Lost { lists, .. }) => lists.first().cloned(),
            _ => final_list_of_replica(cx, id).cloned(),
        }
    }

    fn record(&mut self, partition: PartitionId, seen: Saved) {
        self.is_unsaved |= self.own.partitions.insert(partition, seen.clone()) != Some(seen);
    }

    fn save(&mut self, cx: &mut MemberContext) {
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
        (asked, seen, lists): (Moment, LastSeen, Lists),
        has_list: bool,
    ) {
        // An answer may have waited in a socket while this server was paused.
        let loss = self.losses.get_mut(&partition).filter(|loss| asked >= loss.asked_since);
        let Some(loss) = loss else { return };
        loss.answers.insert(from, seen);
        let heard = loss.lists.entry(from).or_default();
        // A partition that serves can have any number of lists, one after another.
        if seen == LastSeen::Serving && !lists.is_empty() {
            heard.clear();
        }
        heard.retain(|old| lists.iter().all(|new| new.digest() != old.digest()));
        heard.extend(lists);
        loss.is_vouched_for |= seen == LastSeen::Lost;
        // It may have served while this server was absent, and that stays true if `from` fails.
        let was_absent = !has_list && !loss.is_vouched_for;
        if seen == LastSeen::Serving || seen == LastSeen::WasServing && was_absent {
            self.record(partition, Saved::Serving);
        }
    }

    /// Whom to ask about a partition, if it is lost: those that have yet to agree, or else the next
    /// in `turn`, which may have come by another list or have seen the partition return.
    pub fn to_ask(&self, cx: &MemberContext, partition: PartitionId, turn: usize) -> Vec<ServerId> {
        let Some(loss) = self.losses.get(&partition) else { return Vec::new() };
        let mut asked = Vec::from_iter(loss.unheard(cx.me));
        if asked.is_empty() {
            let peers = Vec::from_iter(cx.liveness.live_peers());
            asked.extend(peers.get((turn + cx.me.0 as usize) % peers.len().max(1)));
        }
        asked
    }
}

/// The list of this server's replica of a partition, once that has no more writes to apply.
fn final_list_of_replica(cx: &MemberContext, id: PartitionId) -> Option<&Arc<LongVectors>> {
    let is_final = has_minority_up(cx, id) && !cx.liveness.condition(cx.me)?.unloaded.contains(&id);
    cx.partitions.long_vectors().find(|&(of, _)| of == id && is_final).map(|(_, list)| list)
}

/// Whether a partition seems to take no writes. A lone replica answers searches until its lease ends.
fn is_lost(cx: &MemberContext, partition: PartitionId) -> bool {
    is_silent(cx, partition) || has_minority_up(cx, partition) && !cx.has_leader(partition)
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
