//! For how long a coordinator has holders report their hand-offs, after a baton was overdue or a connection broke.
//!
//! Each report is a packet, and near its limit a cluster has an overdue baton in every second. So tracking ends once
//! enough batons have left to have met any server that is at fault. Each that it then holds up begins the count again.

use std::time::Duration;

use trellis_types::Moment;

const LONGEST: Duration = Duration::from_secs(1);
/// A server is ejected for three overdue batons in a row, and some get half as many as others.
const BATONS_PER_SERVER: usize = 8;

#[derive(Default)]
pub(super) struct Tracking {
    until: Moment,
    batons: usize,
}

impl Tracking {
    pub fn is_on(&self, now: Moment) -> bool {
        now < self.until
    }

    pub fn renew(&mut self, now: Moment) {
        *self = Self { until: now + LONGEST, batons: 0 };
    }

    /// Counts a baton that has left for another of so many `servers`.
    pub fn count_baton(&mut self, servers: usize) {
        self.batons += 1;
        if self.batons >= BATONS_PER_SERVER * servers {
            self.until = Moment::ZERO;
        }
    }
}
