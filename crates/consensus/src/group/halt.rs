//! What a replica does when it cannot decode a committed entry or its own checkpoint.
//!
//! Skipping the entry would leave it in a different state from replicas that can decode it. So it
//! **halts**: until its server restarts it holds no lease, does not vote, and reports nothing as
//! applied. To its group that is the same as a crash. Its log and its checkpoint are kept, for a
//! build that can read them.

use super::Group;
use crate::effects::Effects;
use crate::output::{GroupEvent, Output};

impl Group {
    pub fn halt(&mut self, effects: &mut Effects) {
        if std::mem::replace(&mut self.is_halted, true) {
            return;
        }
        // An entry counts as applied from when it is handed to the host. So the outputs that are
        // queued behind it may already report it as applied or settled, and must be withdrawn.
        let id = self.id;
        effects.outputs.retain_mut(|output| match output {
            Output::Send { packet, .. } => {
                packet.envelopes.retain(|envelope| envelope.group != id);
                true
            }
            Output::Group(
                group,
                GroupEvent::Apply { .. }
                | GroupEvent::Leading { .. }
                | GroupEvent::Settled { .. }
                | GroupEvent::SeenSettled { .. }
                | GroupEvent::Readable { .. }
                | GroupEvent::Lease { .. },
            ) => *group != id,
            _ => true,
        });
        for envelopes in effects.outbox.values_mut() {
            envelopes.retain(|envelope| envelope.group != id);
        }
        self.held.clear();
        self.owed = Default::default();

        self.release_lease(effects);
        self.step_down();
        self.track_leadership(effects);
    }
}
