//! What [`Groups`] does about a snapshot that includes the memory. See `continuity`.

use std::collections::BTreeSet;

use trellis_types::format::FormatVersion;
use trellis_types::{Moment, ServerId};

use super::{Admission, Groups};
use crate::continuity::{HeldBack, Pass};
use crate::notaries::Notaries;
use crate::probation::Probation;
use crate::wire::ServerHeartbeat;
use crate::witness::BootId;

impl Groups {
    /// Changes with the [boot id](Self::boot_id), and when a boot is first able to notice that it has gone back.
    /// The host draws its numbers for requests from it.
    pub fn run_id(&self) -> u64 {
        self.continuity.run_of(self.boot_id).0
    }

    /// Whether [`run_id`](Self::run_id) will stay as it is until the next boot.
    pub fn has_begun_run(&self) -> bool {
        self.is_admitted() || self.continuity.trusts_any()
    }

    /// Whether the notaries know of a batch from this boot. Any other run from a snapshot of its start then finds its disk old.
    pub fn is_boot_notarised(&self) -> bool {
        self.is_admitted()
            && (self.notaries.committees().is_none() || self.notaries.notarised() > self.started_at)
    }

    /// What the host must send with a message that would do harm if this server had gone back to a snapshot.
    /// If [`run_id`](Self::run_id) changes, the host must send nothing of that kind that it had prepared.
    pub fn pass_for(&self, to: ServerId) -> Option<Pass> {
        (self.format >= FormatVersion::EVIDENCE).then(|| self.continuity.pass_for(to, self.boot_id))
    }

    /// Returns such a message if it may be acted on. Otherwise it waits in `held`.
    pub fn screen<T>(
        &mut self,
        held: &mut HeldBack<T>,
        from: ServerId,
        pass: Pass,
        message: T,
        now: Moment,
    ) -> Option<T> {
        self.continuity.read_own_clock(now);
        let is_fresh = self.check_pass(from, pass);
        if !is_fresh {
            self.continuity.asked.insert(from);
        }
        let message = held.screen(from, message, (!is_fresh).then_some((pass, now)));
        message.filter(|_| !self.continuity.must_wake)
    }

    /// The next of a server's messages that need wait no longer. Ask after each of that server's packets.
    pub fn release<T>(&self, held: &mut HeldBack<T>, from: ServerId) -> Option<T> {
        held.release(from, &self.continuity).filter(|_| !self.continuity.must_wake)
    }

    pub(super) fn check_pass(&mut self, from: ServerId, pass: Pass) -> bool {
        self.continuity.check(from, pass, self.boot_id, self.peers.heartbeat_period(from))
    }

    pub(super) fn follow_clock(&mut self, from: ServerId, beat: &ServerHeartbeat, now: Moment) {
        let could_notice = self.continuity.trusts_any();
        let trusted = self.continuity.hear(from, beat, self.boot_id, now);
        // A server that is admitted before it trusts a clock has a group's only vote, and its writes must go on.
        if !could_notice && !trusted.is_empty() && !self.is_admitted() {
            self.continuity.begin_run();
        }
        let owed = trusted.into_iter().chain(beat.wants_answer.then_some(from));
        owed.for_each(|server| self.peers.heartbeat_soon(server));
    }

    /// Takes a boot id that no other run from the same snapshot can have had.
    pub(super) fn begin_new_boot(&mut self) {
        self.boot_id = BootId::new(self.continuity.restart(self.boot_id), self.config.volume);
        self.held_packets = HeldBack::default();
        self.witness.begin_boot();
        self.effects.discard_unsent();
        self.roles_stale = true;
        self.peers.heartbeat_all_soon();
    }

    /// Goes on as if the process had restarted from its log, all of which must have been sealed.
    pub(super) fn wake(&mut self, now: Moment) {
        match &mut self.admission {
            Admission::New(_) | Admission::Left => return self.continuity.must_wake = false,
            Admission::Restarted(probation) => probation.begin_again(),
            Admission::Admitted => {
                let probation = Probation::new(BTreeSet::new(), self.witness.boots());
                self.admission = Admission::Restarted(probation);
            }
        }
        tracing::warn!(
            "this server was paused or out of touch, and may have gone back to a snapshot; it asks \
             its witnesses, as after a restart"
        );
        self.begin_new_boot();
        self.started_at = self.effects.log.sealed_position();
        if self.notaries.committees().is_some() {
            self.effects.log.leap();
        }
        self.notaries = Notaries::new(self.notaries.committees().cloned());
        self.effects.clock_stopped_at = Some(now);
        for group in self.groups.values_mut() {
            group.wake(self.boot_id, now, &mut self.effects);
        }
    }
}
