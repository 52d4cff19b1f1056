//! What a server is fit for: to lead, to serve, and to receive replicas. Every part that chooses a server, or
//! waits for one, asks here. The answer rests on that server's own heartbeats, so all servers give the same.

use trellis_consensus::Pace;
use trellis_types::ServerId;

use super::MemberContext;

/// From the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Fit,
    /// It was slow a short while ago, so no leadership is returned to it yet.
    Recovering,
    /// It is about to stop.
    Leaving,
    /// Its disk is nearly full. Like a slow server, it holds leases only in the groups that need it.
    Full,
    /// Its CPU, disk or link is much slower than most servers', or its disk has hung. See [`Pace`].
    Slow,
    Down,
}

impl Fitness {
    pub fn may_lead(self) -> bool {
        self <= Self::Recovering
    }

    pub fn may_serve(self) -> bool {
        self < Self::Slow
    }
}

impl MemberContext {
    pub fn fitness(&self, server: ServerId) -> Fitness {
        let Some(condition) = self.liveness.condition(server) else { return Fitness::Down };
        match self.groups.pace(server) {
            pace if pace.is_slow() || self.liveness.hung_since(server).is_some() => Fitness::Slow,
            _ if condition.disk_full => Fitness::Full,
            _ if condition.leaving => Fitness::Leaving,
            Pace::Recovering => Fitness::Recovering,
            _ => Fitness::Fit,
        }
    }

    /// The servers that are up, but unfit to serve.
    pub fn slow_servers(&self) -> impl Iterator<Item = ServerId> {
        let up = self.liveness.heartbeats().map(|(server, _)| server);
        up.filter(|&server| !self.fitness(server).may_serve())
    }
}
