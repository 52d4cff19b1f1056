//! Reads the replicas' own checkpoints into memory.
//!
//! A start holds all unsaved entries until they are replayed and saved. If they are more than this server's
//! log should have, as when its memory has been lowered, they may not fit beside the graphs. The replicas
//! with the most then go first, one at a time, and each saves its entries before the next is loaded.

use super::replica::Presence;
use super::{FileTask, LocalReplica, Replicas, Source, layout_of, read_checkpoint};
use crate::member::MemberContext;

impl Replicas {
    pub(super) fn load_next(&mut self, cx: &mut MemberContext) {
        // The others wait for this server's disk, but never for a peer.
        self.saves_first = self.saves_first.filter(|&id| {
            self.takes_checkpoints(cx, id) && self.file_tasks.get(&id) != Some(&FileTask::Arrive)
        });
        if self.saves_first.is_some() {
            return;
        }
        let mut next = self.those(|replica| {
            is_loadable(cx, replica)
                && !self.file_tasks.contains_key(&replica.id)
                && self.retry_at.get(&replica.id).is_none_or(|&at| cx.now >= at)
        });
        let savable = next.iter().filter(|&&id| self.takes_checkpoints(cx, id));
        let backlogs = savable.map(|id| (self.all[id].backlog_bytes(), *id));
        if backlogs.clone().map(|(bytes, _)| bytes).sum::<u64>() > cx.config.log_bytes {
            self.saves_first = backlogs.max().map(|(_, id)| id);
            next = Vec::from_iter(self.saves_first);
        }
        for id in next {
            if let Some((index, manifest)) = self.all[&id].checkpoints.newest().cloned() {
                self.begin(id, FileTask::Load);
                read_checkpoint(cx, id, manifest, Source::Own { index });
            }
        }
    }

    /// Whether any replica is on its way into memory.
    pub fn is_loading(&self, cx: &MemberContext) -> bool {
        self.doing(FileTask::Load) > 0 || self.all.values().any(|r| self.will_be_current(cx, r))
    }

    /// Whether a replica is on its way into memory, and has not failed to load.
    pub(super) fn will_be_current(&self, cx: &MemberContext, replica: &LocalReplica) -> bool {
        replica.presence() == Presence::Replaying
            || is_loadable(cx, replica) && !self.retry_at.contains_key(&replica.id)
    }
}

fn is_loadable(cx: &MemberContext, replica: &LocalReplica) -> bool {
    replica.presence() == Presence::OnDisk
        && replica.checkpoints.newest().is_some()
        && !replica.damage.prevents_loading()
        && layout_of(cx, replica.id).is_some()
}
