//! Passes a server's voter sets to the check of zones, after every turn of its control thread.
//! Those turns are the only events in which a group's voters can change.

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::ClusterHealth;

use super::World;
use super::machine::Machine;

impl World {
    pub(super) fn inspect_voters(&mut self, server: usize) {
        if self.scenario.zones.is_none() || self.spread_kept.is_err() {
            return;
        }
        let Some(process) = &self.machines[server].process else { return };
        let (Some(api_view), Some((groups, health))) = (&process.api_view, process.node.inspect())
        else {
            return;
        };
        self.spread.note_running(api_view.server, groups.incarnation());
        if groups.leader(METADATA_GROUP) == Some(api_view.server) {
            let rebuild_after = self.scenario.rebuild_after;
            let is_dead = |&id: &_| health.down_for(id).is_some_and(|span| span >= rebuild_after);
            self.spread.given_up.extend(api_view.metadata.servers.keys().copied().filter(is_dead));
        }
        self.spread_kept = groups.voter_sets().try_for_each(|(partition, applied, voters)| {
            // A replica on a server that is down, or is yet to be admitted, cannot be inspected,
            // and counts as absent.
            let holder = |Machine { process, .. }: &Machine| {
                let process = process.as_ref()?;
                let (groups, _) =
                    process.node.inspect().filter(|(groups, _)| groups.is_admitted())?;
                let own = groups.status(partition).and(process.api_view.as_ref())?;
                Some((own.server, groups.incarnation()))
            };
            let has_replica = |id, incarnation| {
                self.machines.iter().any(|machine| holder(machine) == Some((id, incarnation)))
            };
            let incarnations = || {
                let members = groups.status(partition).into_iter().flat_map(|own| own.replicas);
                members.map(|member| (member.server, member.incarnation)).collect()
            };
            self.spread.observe(partition, applied, voters, incarnations, has_replica)
        });
    }
}
