//! One budget for all of a server's upkeep: the work that no client waits for.
//!
//! Each kind of upkeep, a [`Chore`], is done in short slices. A slice is *booked* with an estimate of
//! its CPU time, and waits until the slices before it have been paid for. So a server's replicas take
//! turns, and their number does not matter.
//!
//! A chore is paid at its *floor*, which lets it finish however busy the server is, plus an equal part
//! of the *spare* cores. Those are found by feedback: they grow while chores wait and the server's
//! load is under [`TARGET_LOAD`], and shrink while it is over that. So the estimates need only be
//! right relative to each other. See journal/upkeep-budget.md.

use std::time::Duration;

use trellis_types::Moment;

/// Upkeep raises a server's load no further than this, since its queues would grow.
const TARGET_LOAD: f32 = 0.5;
/// How fast the logarithm of the spare cores follows the load's distance from its target, in each
/// second. The load is known half a second late, so a faster rise would overshoot.
const RISE: f32 = 2.5;
const FALL: f32 = 10.0;
const LEAST_SPARE_CORES: f32 = 0.002;
/// Estimates may be this many times too high without wasting an idle server.
const MOST_SPARE_PER_THREAD: f32 = 8.0;
/// A backup gets spare cores only while searches load the server less than this. It competes for the
/// disk too, so it lengthens their tail long before the cores are busy. See journal/backups.md.
const QUIET_LOAD: f32 = 0.03;
const COPIES_COUNT_FOR: Duration = Duration::from_millis(500);
/// A chore may make up for a turn that came this late.
const SLACK_NANOS: u64 = 2_000_000;

/// What one reassignment costs, over all the servers that it involves.
pub const REASSIGNMENT_COST: Duration = Duration::from_millis(2);
/// What copying a mebibyte costs its two servers.
pub const COPY_COST_PER_MIB: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Sweeps that must keep up with deletes.
    Sweep,
    /// Sweeps for tombstones that are too few to matter.
    MopUp,
    Orphans,
    /// Looking at the vertices that writes may have cut off.
    Adopt,
    /// Surveys of far groups, and of memory.
    Survey,
    /// Switching replicas to their checkpoints' files.
    Install,
    /// Whatever `check` is waiting for.
    Check,
    Scrub,
    Reassign,
    /// Copying a replica of a partition that has all of its own.
    Move,
    /// Copying one that a partition lacks.
    Repair,
    Backup,
}

/// Each chore's floor and ceiling, in cores. The first seven run on the control thread, and their
/// ceilings leave most of that to writes.
const LIMITS: [(Chore, f32, f32); 12] = [
    (Chore::Sweep, 0.1, 0.3),
    (Chore::MopUp, 0.002, 0.02),
    (Chore::Orphans, 0.01, 0.05),
    (Chore::Adopt, 0.04, 0.1),
    (Chore::Survey, 0.02, 0.1),
    (Chore::Install, 0.05, 0.1),
    (Chore::Check, 0.2, 0.4),
    (Chore::Scrub, 0.0005, 0.001),
    (Chore::Reassign, 0.08, f32::INFINITY),
    (Chore::Move, 0.064, f32::INFINITY),
    (Chore::Repair, 0.256, f32::INFINITY),
    (Chore::Backup, 0.03, 0.15),
];

/// How busy servers are, each from 0 to 1 by its tightest limit.
#[derive(Clone, Copy, Default)]
pub struct Loads {
    /// This server's, or the cluster's mean if that is higher.
    pub usual: f32,
    pub busiest: f32,
    /// The part of this server's that is for clients' searches.
    pub searches: f32,
    /// How full this server's link is.
    pub network: f32,
}

/// When a booked slice may run. It is empty between slices.
#[derive(Clone, Copy, Default)]
pub struct Booking(Option<Moment>);

struct Account {
    floor: f32,
    ceiling: f32,
    paid_until: Moment,
}

pub struct UpkeepBudget {
    accounts: [Account; LIMITS.len()],
    threads: f32,
    spare_cores: f32,
    /// What clients' upserts add to the floor of reassignments, and how many have come since that was set.
    earned_cores: f32,
    upserts: u32,
    is_quiet: bool,
    adjusted_at: Moment,
}

impl UpkeepBudget {
    pub fn new(search_threads: u32) -> Self {
        let threads = search_threads as f32;
        let account = |(_, floor, ceiling)| Account { floor, ceiling, paid_until: Moment::ZERO };
        Self {
            accounts: LIMITS.map(account),
            threads,
            spare_cores: threads * TARGET_LOAD,
            earned_cores: 0.0,
            upserts: 0,
            is_quiet: true,
            adjusted_at: Moment::ZERO,
        }
    }

    /// Lets a chore book no more than `cost` in a second, however idle the server is.
    pub fn limit(&mut self, chore: Chore, cost: Duration) {
        self.accounts[chore as usize].ceiling = cost.max(Duration::from_nanos(1)).as_secs_f32();
    }

    /// Follows the load. Call this several times a second.
    pub fn adjust(&mut self, loads: Loads, now: Moment) {
        let since = std::mem::replace(&mut self.adjusted_at, now);
        let seconds = (now - since).as_secs_f32().clamp(0.01, 1.0);
        self.is_quiet = loads.searches < QUIET_LOAD;
        let has_waited = |chore: Chore| self.paid_until(chore) > since;
        // The reassignments of all servers may be linked by the same few.
        let load = if has_waited(Chore::Reassign) { loads.busiest } else { loads.usual };
        // A copy that fills the link waits for that, and not for the budget.
        let copied_until = self.paid_until(Chore::Move).max(self.paid_until(Chore::Repair));
        let is_copying = now < copied_until + COPIES_COUNT_FOR;
        let room = TARGET_LOAD - if is_copying { load.max(loads.network) } else { load };
        let wants_more = |&(chore, ..): &(Chore, _, _)| {
            has_waited(chore) && self.cores(chore, now) < self.ceiling(chore)
        };
        self.spare_cores = if room < 0.0 {
            self.spare_cores * (FALL * room * seconds).exp()
        } else if LIMITS.iter().any(wants_more) {
            self.spare_cores * (RISE * room * seconds).exp()
        } else {
            // The next chore starts from half of the room, whatever the last one reached.
            self.spare_cores + (self.threads * room / 2.0 - self.spare_cores) * seconds
        }
        .clamp(LEAST_SPARE_CORES, MOST_SPARE_PER_THREAD * self.threads);

        // A bulk load leaves nothing idle, and yet its cells must split as fast as it fills them.
        let upsert_cores = (REASSIGNMENT_COST * std::mem::take(&mut self.upserts)).as_secs_f32();
        let earned = upsert_cores / seconds * (1.0 - 2.0 * loads.searches / TARGET_LOAD).max(0.0);
        self.earned_cores += (earned - self.earned_cores) * seconds;
    }

    pub(crate) fn count_upsert(&mut self) {
        self.upserts = self.upserts.saturating_add(1);
    }

    /// How many cores a chore may use at present.
    pub fn cores(&self, chore: Chore, now: Moment) -> f32 {
        let rivals = [Chore::Sweep, Chore::Reassign, Chore::Move, Chore::Repair].into_iter();
        let is_rival = |&it: &Chore| it != chore && self.paid_until(it) > now;
        let spare = self.spare_cores / (1 + rivals.filter(is_rival).count()) as f32;
        let earned = if chore == Chore::Reassign { self.earned_cores } else { 0.0 };
        (self.accounts[chore as usize].floor + spare + earned).min(self.ceiling(chore))
    }

    fn ceiling(&self, chore: Chore) -> f32 {
        let Account { floor, ceiling, .. } = self.accounts[chore as usize];
        if chore == Chore::Backup && !self.is_quiet { floor } else { ceiling }
    }

    /// Pays for a slice, and returns when it may begin.
    pub fn charge(&mut self, chore: Chore, cost: Duration, now: Moment) -> Moment {
        let stretched = cost.div_f64(self.cores(chore, now).into());
        let paid_until = &mut self.accounts[chore as usize].paid_until;
        let start = Moment::from_nanos(now.as_nanos().saturating_sub(SLACK_NANOS)).max(*paid_until);
        *paid_until = start + stretched;
        start
    }

    /// When all of a chore's slices so far will have been paid for.
    pub fn paid_until(&self, chore: Chore) -> Moment {
        self.accounts[chore as usize].paid_until
    }

    /// Books a slice unless `booking` has one. Then either lets it run, or says when to ask again.
    pub fn admit(
        &mut self,
        booking: &mut Booking,
        chore: Chore,
        cost: Duration,
        now: Moment,
    ) -> Result<(), Moment> {
        let start = booking.0.take().unwrap_or_else(|| self.charge(chore, cost, now));
        booking.0 = (start > now).then_some(start);
        booking.0.map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_millis(10);

    /// Runs workers that always have a slice to do, on a server of two threads. Returns the cores that
    /// each has had in the last 20 s of 40. `load` gives the load from the cores that all have just had.
    fn cores_of<const N: usize>(chores: [Chore; N], load: impl Fn(f32) -> Loads) -> [f32; N] {
        let (mut budget, mut bookings) = (UpkeepBudget::new(2), [Booking::default(); N]);
        let (mut cores, mut recent) = ([0.0; N], 0.0);
        for ms in 1..=40_000 {
            let now = Moment::ZERO + Duration::from_millis(ms);
            recent *= 0.998;
            for (worker, chore) in chores.into_iter().enumerate() {
                while budget.admit(&mut bookings[worker], chore, SLICE, now).is_ok() {
                    cores[worker] += f32::from(ms > 20_000) * SLICE.as_secs_f32() / 20.0;
                    recent += 2.0 * SLICE.as_secs_f32();
                }
            }
            if ms % 100 == 0 {
                budget.adjust(load(recent), now);
            }
        }
        cores
    }

    fn everywhere(load: f32) -> Loads {
        Loads { usual: load, busiest: load, searches: load, network: 0.0 }
    }

    #[track_caller]
    fn assert_near<const N: usize>(found: [f32; N], wanted: [f32; N]) {
        assert!(found.iter().zip(wanted).all(|(a, b)| (a / b - 1.0).abs() < 0.15), "{found:?}");
    }

    #[test]
    fn the_limits_are_in_the_order_of_the_chores() {
        assert!(LIMITS.iter().map(|limits| limits.0 as usize).eq(0..LIMITS.len()));
    }

    #[test]
    fn a_busy_server_pays_each_floor_once_however_many_replicas_ask() {
        let chores = [Chore::Orphans, Chore::Orphans, Chore::Repair];
        assert_near(cores_of(chores, |_| everywhere(0.9)), [0.006, 0.006, 0.256]);
    }

    #[test]
    fn chores_share_what_clients_leave_even_if_their_estimates_are_wrong() {
        for error in [0.5, 1.0] {
            let load = |cores: f32| everywhere(0.1 + error * cores / 2.0);
            assert_near(cores_of([Chore::Move, Chore::Reassign], load), [0.4 / error; 2]);
        }
    }

    #[test]
    fn reassignments_yield_to_the_busiest_server_and_copies_do_not() {
        let one_is_hot = |_| Loads { busiest: 0.9, ..everywhere(0.1) };
        assert_near(cores_of([Chore::Reassign], one_is_hot), [0.08]);
        assert_near(cores_of([Chore::Move], one_is_hot), [16.0]);
    }

    #[test]
    fn only_copies_yield_to_a_full_link() {
        let link_is_full = |_| Loads { network: 1.0, ..everywhere(0.0) };
        assert_near(cores_of([Chore::Move], link_is_full), [0.064]);
        assert_near(cores_of([Chore::Sweep], link_is_full), [0.3]);
    }

    #[test]
    fn a_copy_that_only_its_link_holds_back_is_slowed_too() {
        let (mut budget, mut now) = (UpkeepBudget::new(2), Moment::ZERO);
        for _ in 0..20 {
            budget.charge(Chore::Move, Duration::from_micros(10), now);
            now += Duration::from_millis(100);
            budget.adjust(Loads { network: 1.0, ..everywhere(0.0) }, now);
        }
        assert_near([budget.cores(Chore::Move, now)], [0.064]);
    }

    #[test]
    fn an_idle_server_keeps_to_the_ceilings() {
        assert_near(cores_of([Chore::Sweep], |_| everywhere(0.0)), [0.3]);
    }

    #[test]
    fn a_backup_keeps_to_its_floor_beside_searches_that_leave_cores_idle() {
        assert_near(cores_of([Chore::Backup], |_| everywhere(0.0)), [0.15]);
        assert_near(cores_of([Chore::Backup, Chore::Sweep], |_| everywhere(0.1)), [0.03, 0.3]);
    }

    #[test]
    fn each_upsert_earns_a_reassignment_unless_searches_need_the_cores() {
        for (searches, wanted) in [(0.0, 2.08), (0.4, 0.08)] {
            let (mut budget, mut now) = (UpkeepBudget::new(2), Moment::ZERO);
            for _ in 0..100 {
                (0..100).for_each(|_| budget.count_upsert());
                now += Duration::from_millis(100);
                budget.adjust(Loads { searches, ..everywhere(1.0) }, now);
            }
            assert_near([budget.cores(Chore::Reassign, now)], [wanted]);
        }
    }
}
