//! The cores of the machine, which several servers may share.
//!
//! A server may keep its *busy* threads, those that pass the gate, to a few *own* cores. Their caches
//! stay warm, and a thread that waits at the gate frees a core for the one that it waits for. All
//! other threads, such as an import's, use any core. See journal/waits-in-series.md.
//!
//! The first own cores are the drivers' [`Seat`]s, which the other busy threads keep off. Every search
//! waits for several drivers in turn, and the kernel takes milliseconds to move a thread that shares its
//! core. See journal/seats.md.

use std::num::NonZero;
use std::sync::{LazyLock, OnceLock};
use std::thread::available_parallelism;

use anyhow::{Result, ensure};
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Drivers have seats only if that leaves the other busy threads so many cores.
const FEWEST_SHARED: usize = 2;

static OWN: OnceLock<Own> = OnceLock::new();
/// How many cores the whole process may use.
pub static OF_PROCESS: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(1, NonZero::get));

/// The own cores: a seat for each driver or for none, and the rest.
struct Own {
    seats: Vec<usize>,
    shared: Vec<usize>,
}

impl Own {
    fn of(cores: &[usize], drivers: usize) -> Self {
        let seats = if cores.len() >= drivers + FEWEST_SHARED { drivers } else { 0 };
        Self { seats: cores[..seats].into(), shared: cores[seats..].into() }
    }
}

/// Chooses the process's own cores, if any are listed. Call this before any busy thread starts.
pub fn set_own(cores: &[usize], drivers: usize) -> Result<()> {
    if !cores.is_empty() {
        let allowed = sched_getaffinity(None)?;
        for &core in cores {
            let is_allowed = core < CpuSet::MAX_CPU && allowed.is_set(core);
            ensure!(is_allowed, "--cores lists core {core}, which this process may not use");
        }
        LazyLock::force(&OF_PROCESS);
        OWN.get_or_init(|| Own::of(cores, drivers));
    }
    Ok(())
}

/// Keeps the calling thread to the shared own cores, and with it any that it starts and that does not [`roam`].
pub fn keep_to_own() {
    OWN.get().inspect(|own| keep_to(&own.shared));
}

fn keep_to<'a>(cores: impl IntoIterator<Item = &'a usize>) {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|&core| set.set(core));
    _ = sched_setaffinity(None, &set);
}

/// A driver's own core. The driver is tied to it only while the server is busy, so clusters that share a
/// host and have little to do never wait for each other's cores.
pub struct Seat {
    driver: usize,
    is_taken: Option<bool>,
}

impl Seat {
    pub fn of(driver: usize) -> Self {
        Self { driver, is_taken: None }
    }

    /// Keeps the calling thread to the seat if the server `is_busy`, and otherwise to all own cores.
    pub fn follow(&mut self, is_busy: bool) {
        if self.is_taken.replace(is_busy) != Some(is_busy)
            && let Some(own) = OWN.get()
        {
            match own.seats.get(self.driver).filter(|_| is_busy) {
                Some(seat) => keep_to([seat]),
                None => keep_to(own.seats.iter().chain(&own.shared)),
            }
        }
    }
}

/// Lets the calling thread use all of the process's cores again.
pub fn roam() {
    if OWN.get().is_some() {
        _ = sched_getaffinity(Some(getpid())).and_then(|all| sched_setaffinity(None, &all));
    }
}

/// How many cores the machine has, including those that this process may not use.
pub fn of_machine() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize
}

#[cfg(test)]
mod tests {
    use std::thread::spawn;

    use super::*;
    use crate::host::priority::Priority;

    fn mine() -> Vec<usize> {
        let set = sched_getaffinity(None).unwrap();
        (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
    }

    #[test]
    fn busy_threads_keep_off_the_seat_of_a_driver_which_takes_it_under_load() {
        let all = mine();
        let own = all[..all.len().min(3)].to_vec();
        let (seat, shared) = if own.len() == 3 { own.split_at(1) } else { (&own[..], &own[..]) };
        assert!(set_own(&[usize::MAX], 1).unwrap_err().to_string().contains("may not use"));
        set_own(&own, 1).unwrap();
        let started = || {
            roam();
            mine()
        };
        let busy = move || {
            keep_to_own();
            (mine(), spawn(started).join().unwrap(), *OF_PROCESS)
        };
        let in_background = || {
            Priority::Background.assume();
            mine()
        };
        let parent = move || {
            keep_to_own();
            spawn(in_background).join().unwrap()
        };
        assert_eq!(spawn(parent).join().unwrap(), all);
        let of_process = available_parallelism().unwrap().get();
        assert_eq!(spawn(busy).join().unwrap(), (shared.to_vec(), all, of_process));

        let driver = || {
            let mut seat = Seat::of(0);
            [false, true, false].map(|is_busy| {
                seat.follow(is_busy);
                mine()
            })
        };
        assert_eq!(spawn(driver).join().unwrap(), [&own, seat, &own]);
    }

    #[test]
    fn drivers_have_no_seats_if_the_other_threads_would_be_left_one_core() {
        assert_eq!(Own::of(&[7, 4, 5, 6], 2).seats, [7, 4]);
        assert_eq!(Own::of(&[7, 4, 5], 2).shared, [7, 4, 5]);
    }
}
