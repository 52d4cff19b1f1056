//! Carries out what Raft has made ready: entries to write, messages to send, and entries to apply.
//! A message that depends on durable state, such as a vote or an acknowledgement, is held until the
//! log has synced that state.

use raft::eraftpb::{self, Message, MessageType};

use super::tail::entry_bytes;
use super::{Group, MAX_HELD_MESSAGES};
use crate::effects::Effects;
use crate::log::LogRecord;
use crate::membership::{MemberId, Membership};
use crate::output::GroupEvent;
use crate::wire::{GroupMessage, LogEntry, RaftMessage};

impl Group {
    pub(super) fn process_ready(&mut self, effects: &mut Effects) {
        let mut ready = self.node.ready();
        let number = ready.number();
        let entries = ready.take_entries();
        if ready.must_sync() {
            // The commit index is saved with the entries. Without it, a restarted replica could
            // find two membership changes in its log, and act on the membership from before both.
            let batch = effects.log.push(self.state_record());
            self.saved.logged_commit = self.node.raft.raft_log.committed;
            self.append(entries, effects);
            if self.note_vote() {
                self.vote_batch = Some(batch);
            }
            self.unsynced.push_back((batch, number));
        }

        // A leader sends its entries in parallel with writing them, but sends nothing until its
        // term and vote are synced.
        let after_vote = self.unsynced_vote(effects);
        let after_all = self.unsynced.back().map(|&(batch, _)| batch);
        self.dispatch(ready.take_messages(), after_vote, effects);
        self.dispatch(ready.take_persisted_messages(), after_all, effects);

        self.confirm_reads(ready.take_read_states());
        let committed = ready.take_committed_entries();
        self.node.advance_append_async(ready);
        match self.unsynced.back_mut() {
            Some((_, last_ready)) => *last_ready = number,
            None => self.node.on_persist_ready(number),
        }
        if !committed.is_empty() {
            committed.into_iter().for_each(|entry| self.apply(entry, effects));
            self.node.advance_apply_to(self.applied());
        }
    }

    fn append(&mut self, entries: Vec<eraftpb::Entry>, effects: &mut Effects) {
        let Some(first_index) = entries.first().map(|entry| entry.index) else { return };
        let entries: Vec<_> = entries.into_iter().map(LogEntry::from_raft).collect();
        let batch = effects.log.next_batch();
        self.node.mut_store().append(first_index, &entries, batch);
        self.leases.log_cut_after(first_index - 1);
        self.saved.needs_batch.get_or_insert(batch);
        effects.log.push(LogRecord::Entries { group: self.id, first_index, entries });
    }

    fn unsynced_vote(&self, effects: &Effects) -> Option<u64> {
        self.vote_batch.filter(|&batch| !effects.log.is_synced(batch))
    }

    fn dispatch(&mut self, messages: Vec<Message>, after: Option<u64>, effects: &mut Effects) {
        for message in messages {
            // Raft's own heartbeat responses are sent only to confirm a read. Otherwise the group's
            // heartbeats replace them.
            let after = match message.msg_type {
                MessageType::MsgHeartbeatResponse if message.context.is_empty() => continue,
                // It says only that this replica knows no later term, so it waits for no entries.
                MessageType::MsgHeartbeatResponse => self.unsynced_vote(effects),
                _ => after,
            };
            match after {
                None => self.send_raft(message, effects),
                Some(_) if self.held.len() == MAX_HELD_MESSAGES => {}
                Some(batch) => self.held.push_back((batch, message)),
            }
        }
    }

    pub(super) fn send_raft(&self, message: Message, effects: &mut Effects) {
        let to = MemberId::from_raft(message.to);
        match message.msg_type {
            MessageType::MsgRequestVoteResponse if !message.reject => {
                return self.send_vote(to, message.term, false, effects);
            }
            MessageType::MsgRequestVote => self.send_vote(self.me, message.term, false, effects),
            _ => {}
        }
        let checksum = self.node.store().checksum_of(message.index, message.log_term);
        self.send(to, GroupMessage::Raft(RaftMessage::from_raft(message, checksum)), effects);
    }

    fn apply(&mut self, entry: eraftpb::Entry, effects: &mut Effects) {
        if self.is_halted {
            return;
        }
        let index = entry.index;
        let LogEntry { term, is_membership, data } = LogEntry::from_raft(entry);
        self.terms.note(index, term);
        self.leases.set_applied(index);
        self.applied_bytes += entry_bytes(&data);
        if is_membership {
            match Membership::decode(&data) {
                Ok(_) if self.precedes_revival(term, index) => {}
                Ok(next) => {
                    self.revival.unlogged = None;
                    self.adopt_membership(next, effects)
                }
                Err(error) => {
                    self.halt(effects);
                    effects.tell(self.id, GroupEvent::Halted { index, error });
                }
            }
        } else if !data.is_empty() {
            effects.tell(self.id, GroupEvent::Apply { index, data });
        }
    }
}
