//! Which build each machine runs, in a run that upgrades its cluster amid the faults.
//!
//! Both builds are this program, but the new one claims to read a later format too. The
//! checks are that the cluster's version rises only when every member can read the new one, and
//! that nothing is encoded in the new one before then.

use std::time::Duration;

use trellis_cluster::{Metadata, MetadataCommand};
use trellis_node::{Config, Reply, Request};
use trellis_types::format::FormatVersion;

use super::{World, machine_at};
use crate::checks::{Breach, Rule};
use crate::run::wait_until_whole;

const OLD_FORMAT: FormatVersion = FormatVersion::FLOOR;
/// While no version follows the floor, the upgrade is to an imaginary one that changes nothing.
const NEW_FORMAT: FormatVersion = match FormatVersion::NEWEST {
    OLD_FORMAT => FormatVersion(OLD_FORMAT.0 + 1),
    newest => newest,
};

/// How far the operator has got with the upgrade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UpgradeProgress {
    #[default]
    NotBegun,
    /// The operator is holding the format version back, and a server that restarts gets either
    /// build.
    Held,
    /// The hold is released. A server that restarts may be upgraded, but is not rolled back.
    Released,
    /// Every server that restarts gets the new build.
    Finishing,
}

impl World {
    /// Takes the operator's next step, if this run has an upgrade and it is time for one.
    pub fn advance_upgrade(&mut self, to: UpgradeProgress) -> Result<(), Breach> {
        if !self.scenario.upgrades || self.upgrade == to {
            return Ok(());
        }
        wait_until_whole(self)?;
        if to == UpgradeProgress::Released {
            self.upgrade = to;
        }
        let hold = MetadataCommand::HoldFormat(to == UpgradeProgress::Held);
        self.wait_for("the hold to change", Duration::from_secs(30), |world| {
            let server = world.rng.below(world.scenario.servers);
            let reply = world.ask(server, Request::Change(hold.clone()));
            matches!(reply, Ok(Reply::Changed { .. })).then_some(())
        })?;
        self.upgrade = to;
        match to {
            // Half of the time all servers are upgraded now, so that only the hold keeps the format
            // version from rising.
            UpgradeProgress::Held if self.rng.chance(0.5) => self.roll_forward(),
            UpgradeProgress::Finishing => self.finish_upgrade(),
            _ => Ok(()),
        }
    }

    /// Restarts each server that runs the old build with the new one, one at a time.
    fn roll_forward(&mut self) -> Result<(), Breach> {
        for server in 0..self.scenario.servers {
            if !self.machines[server].has_new_build {
                self.crash(server);
                self.machines[server].has_new_build = true;
                self.start_same_build(server)?;
                wait_until_whole(self)?;
            }
        }
        Ok(())
    }

    fn finish_upgrade(&mut self) -> Result<(), Breach> {
        self.roll_forward()?;
        self.wait_for("the new format", Duration::from_secs(30), |world| {
            let mut processes = world.machines.iter().map(|machine| machine.process.as_ref());
            processes.all(|p| p.is_some_and(|p| p.view.format == NEW_FORMAT)).then_some(())
        })
    }

    /// Chooses the build for a server that is about to start.
    pub(super) fn choose_build(&mut self, server: usize) {
        let machine = &mut self.machines[server];
        // A server with an empty disk gets the new build. It may be joining, and the cluster does
        // not wait for a joining server before it raises its version.
        let is_empty = machine.disk.used_bytes() == 0;
        machine.has_new_build = match self.upgrade {
            UpgradeProgress::NotBegun => false,
            UpgradeProgress::Held => self.rng.chance(0.6),
            UpgradeProgress::Released => machine.has_new_build || is_empty || self.rng.chance(0.6),
            UpgradeProgress::Finishing => true,
        };
    }

    pub(super) fn set_build(&self, server: usize, config: &mut Config) {
        if self.scenario.upgrades {
            let newest = if self.machines[server].has_new_build { NEW_FORMAT } else { OLD_FORMAT };
            config.server.build.formats = OLD_FORMAT..=newest;
            config.finalize_after = Duration::ZERO;
        }
    }

    /// Checks that `used`, the newest version in which a server has just encoded anything, is not
    /// ahead of the cluster's.
    pub(super) fn check_encoded(&mut self, server: usize, used: FormatVersion) {
        if self.scenario.upgrades && used > self.format && self.inspected.is_ok() {
            let now = self.now();
            self.inspected = Rule::FormatWaitsForAll
                .broken(format!("at {now:?}, {server} used format {used} too early"));
        }
    }

    /// Checks a server that has stopped because it cannot read its cluster's format. That is
    /// allowed only for a server on the old build that was removed while it was down, so that the
    /// upgrade did not wait for it.
    pub(super) fn check_left_behind(&mut self, server: usize) {
        let is_outdated = self.scenario.upgrades && !self.machines[server].has_new_build;
        if !(is_outdated && self.format == NEW_FORMAT) && self.inspected.is_ok() {
            let now = self.now();
            self.inspected = Rule::FormatWaitsForAll
                .broken(format!("at {now:?}, {server} stopped at a format that it can read"));
        }
    }

    /// Checks that the format version has not risen too early, in metadata that some server has
    /// begun to use.
    pub(super) fn check_format(&mut self, metadata: &Metadata) {
        self.format = self.format.max(metadata.format());
        if !self.scenario.upgrades || metadata.format() == OLD_FORMAT || self.inspected.is_err() {
            return;
        }
        let mut members = metadata.servers.values().map(|server| machine_at(&server.endpoint));
        let outdated = members.find(|&member| !self.machines[member].has_new_build);
        if outdated.is_some() || self.upgrade == UpgradeProgress::Held {
            let (now, upgrade) = (self.now(), self.upgrade);
            self.inspected = Rule::FormatWaitsForAll.broken(format!(
                "at {now:?} it rose while {upgrade:?}, with {outdated:?} outdated"
            ));
        }
    }
}
