//! The gate keeps a server's walks apart from changes to its replicas, and is the only place where
//! a search waits for a write.
//!
//! The control thread closes the gate at the first change of a turn, so it waits for running walks
//! once a turn and not for every change. Unlike a plain lock, the gate never stays closed for long.
//! It reopens if a running walk is slow to end, as when its thread has been descheduled, and at
//! intervals during a long backlog of changes. Walks that are known to be slow are waited for before it
//! closes at all, so quick ones never stand still for them.

use std::mem::take;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use trellis_store::Gate;

use super::rush::Rush;

/// How long the gate keeps new walks out while it waits for running walks to end. After that it
/// reopens until those stragglers have ended, and tries again. Each further try waits half as long
/// again, since all of a collection's walks may be slow. More often another has just lost its core, so it
/// grows no faster. See journal/long-beat.md.
const PATIENCE: Duration = Duration::from_micros(500);
/// Once the gate has been closed for this long and walks are waiting, it reopens for the same time.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// If closing the gate took longer than [`TIME_SLICE`], it may stay closed for as long as closing
/// took, up to this. Otherwise changes would all but stop on an overloaded machine, where every
/// closing waits for a straggler.
const MAX_TIME_SLICE: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub struct WalkGate {
    state: Mutex<GateState>,
    opened: Condvar,
    emptied: Condvar,
    /// Linking walks wait for this too.
    pub(super) rush: Rush,
}

#[derive(Debug, Default)]
struct GateState {
    closed_since: Option<Instant>,
    /// How long the gate last took to close.
    delay: Duration,
    waiting: usize,
    /// The linking walks that wait too.
    unhurried: usize,
    /// The running walks that are long, or on a thread that often has no core.
    slow_walks: usize,
    /// The running walks, counted in two groups. New walks join `walks[shift]`. When the gate
    /// reopens behind stragglers, `shift` flips, so that the control thread can wait for the
    /// stragglers alone.
    walks: [usize; 2],
    shift: usize,
    is_control_waiting: bool,
    /// What the control thread is doing, and since when it has done so with the gate closed.
    activity: &'static str,
    activity_since: Option<Instant>,
    /// The longest activity of the present closing, and that of the last one.
    longest: (Duration, &'static str),
    last_closed_for: &'static str,
}

impl GateState {
    fn begin_activity(&mut self, next: &'static str) {
        let now = self.closed_since.map(|_| Instant::now());
        if let (Some(now), Some(since)) = (now, self.activity_since) {
            self.longest = self.longest.max((now - since, self.activity));
        }
        (self.activity, self.activity_since) = (next, now);
    }
}

/// Permission to walk. No replica changes until this is dropped.
pub struct Pass<'a> {
    gate: &'a WalkGate,
    shift: usize,
    is_slow: bool,
    /// How long the gate kept this walk out, and the control thread's longest activity meanwhile.
    pub waited: Duration,
    pub waited_for: &'static str,
}

impl WalkGate {
    /// Waits until the gate is open. A search thread enters before it reads the clock, and leaves
    /// after one slice of a walk. So the slice sees all replicas as they were when their leases
    /// were checked, even if the thread is descheduled. A thread that already has a pass must not
    /// ask for another.
    pub fn enter(&self) -> Pass<'_> {
        self.enter_counted(false, |state| &mut state.waiting)
    }

    /// As [`Self::enter`], for a slice that may take milliseconds.
    pub fn enter_slowly(&self) -> Pass<'_> {
        self.enter_counted(true, |state| &mut state.waiting)
    }

    fn enter_counted(&self, is_slow: bool, waiters: fn(&mut GateState) -> &mut usize) -> Pass<'_> {
        let is_shut = |state: &mut GateState| {
            state.closed_since.is_some() || is_slow && state.is_control_waiting
        };
        let mut state = self.lock();
        let kept_out_since = state.closed_since.map(|_| Instant::now());
        *waiters(&mut state) += 1;
        state = self.opened.wait_while(state, is_shut).expect(SOUND);
        *waiters(&mut state) -= 1;
        let shift = state.shift;
        state.walks[shift] += 1;
        state.slow_walks += usize::from(is_slow);
        let waited = kept_out_since.map_or(Duration::ZERO, |since| since.elapsed());
        Pass { gate: self, shift, is_slow, waited, waited_for: state.last_closed_for }
    }

    /// Enters unless that would mean waiting.
    pub fn try_enter(&self) -> Option<Pass<'_>> {
        let mut state = Some(self.lock()).filter(|state| state.closed_since.is_none())?;
        let shift = state.shift;
        state.walks[shift] += 1;
        Some(Pass { gate: self, shift, is_slow: false, waited: Duration::ZERO, waited_for: "" })
    }

    fn admit(&self, mut state: MutexGuard<GateState>) {
        if state.closed_since.is_some() {
            let activity = state.activity;
            state.begin_activity(activity);
            (state.last_closed_for, state.activity_since) = (take(&mut state.longest).1, None);
        }
        let is_awaited = state.closed_since.take().is_some() && state.waiting + state.unhurried > 0;
        drop(state);
        if is_awaited {
            self.opened.notify_all();
        }
    }

    fn lock(&self) -> MutexGuard<'_, GateState> {
        self.state.lock().expect(SOUND)
    }
}

impl Gate for WalkGate {
    fn close(&self) {
        let mut state = self.lock();
        if let Some(since) = state.closed_since {
            if state.waiting == 0 || since.elapsed() < state.delay.clamp(TIME_SLICE, MAX_TIME_SLICE)
            {
                return;
            }
            self.admit(state);
            std::thread::sleep(TIME_SLICE);
            state = self.lock();
        }
        let mut patience = PATIENCE;
        let asked = Instant::now();
        state.is_control_waiting = true;
        state = self.emptied.wait_while(state, |state| state.slow_walks > 0).expect(SOUND);
        let activity = state.activity;
        loop {
            let shift = state.shift;
            let has_walks = |state: &mut GateState| state.walks[shift] > 0;
            state.closed_since = Some(Instant::now());
            state.begin_activity("waiting for a walk");
            state = self.emptied.wait_timeout_while(state, patience, has_walks).expect(SOUND).0;
            if !has_walks(&mut state) {
                break;
            }
            state.shift = 1 - shift;
            self.admit(state);
            state = self.emptied.wait_while(self.lock(), has_walks).expect(SOUND);
            patience += patience / 2;
        }
        state.begin_activity(activity);
        state.delay = asked.elapsed();
        (state.closed_since, state.is_control_waiting) = (Some(Instant::now()), false);
    }

    fn open(&self) {
        self.admit(self.lock());
    }

    fn walk(&self, walk: &mut dyn FnMut()) {
        self.rush.give_way();
        // Nobody waits for this walk, so it is no reason to pause a run of changes.
        let pass = self.enter_counted(true, |state| &mut state.unhurried);
        walk();
        drop(pass);
        // This thread may have taken its core from a search's walk, for which the gate would have to wait.
        std::thread::yield_now();
    }

    fn ease(&self) {
        let state = self.lock();
        if state.delay < PATIENCE {
            self.admit(state);
        }
    }

    fn begin_activity(&self, activity: &'static str) {
        self.lock().begin_activity(activity);
    }
}

const SOUND: &str = "nothing panics with the gate's state locked";

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.gate.lock();
        state.walks[self.shift] -= 1;
        state.slow_walks -= usize::from(self.is_slow);
        let is_last = state.walks[self.shift] == 0 || self.is_slow && state.slow_walks == 0;
        let is_awaited = state.is_control_waiting && is_last;
        drop(state);
        if is_awaited {
            self.gate.emptied.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;
    use std::sync::atomic::{AtomicBool, AtomicU64};
    use std::thread::{scope, yield_now};

    use super::*;
    use crate::host::clock::now;

    #[test]
    fn walks_go_on_behind_a_straggler_which_still_holds_changes_up() {
        let (gate, changed) = (WalkGate::default(), AtomicBool::new(false));
        scope(|scope| {
            let straggler = gate.enter();
            scope.spawn(|| {
                gate.close();
                changed.store(true, SeqCst);
            });
            while !gate.lock().is_control_waiting {
                yield_now();
            }
            (0..100).for_each(|_| drop(gate.enter()));
            assert!(!changed.load(SeqCst));
            drop(straggler);
        });
        assert!(changed.load(SeqCst));
    }

    #[test]
    fn a_slow_walk_keeps_no_quick_one_out_and_no_other_slow_one_overtakes_the_change() {
        let (gate, changed) = (WalkGate::default(), AtomicBool::new(false));
        scope(|scope| {
            let slow = gate.enter_slowly();
            scope.spawn(|| {
                gate.close();
                changed.store(true, SeqCst);
                gate.open();
            });
            while !gate.lock().is_control_waiting {
                yield_now();
            }
            assert!(gate.try_enter().is_some() && gate.lock().shift == 0, "it has closed");
            scope.spawn(|| gate.walk(&mut || assert!(changed.load(SeqCst))));
            while gate.lock().unhurried == 0 {
                yield_now();
            }
            assert!(!changed.load(SeqCst));
            drop(slow);
        });
    }

    #[test]
    fn a_linking_walk_waits_for_the_end_of_a_rush() {
        let (gate, began) = (WalkGate::default(), now());
        let last_queued = began + Duration::from_millis(10);
        [began, last_queued].into_iter().for_each(|at| gate.rush.note(Duration::MAX, at));
        gate.walk(&mut || assert!(now() > last_queued));
    }

    #[test]
    fn a_walk_that_waited_learns_the_longest_activity_and_not_the_last() {
        let gate = WalkGate::default();
        assert!(gate.enter().waited.is_zero());
        gate.begin_activity("sweep");
        gate.close();
        scope(|scope| {
            let walk = scope.spawn(|| {
                let pass = gate.enter();
                (pass.waited.is_zero(), pass.waited_for)
            });
            while gate.lock().waiting == 0 {
                yield_now();
            }
            gate.lock().activity_since = Some(Instant::now() - Duration::from_secs(60));
            gate.begin_activity("link");
            gate.open();
            assert_eq!(walk.join().unwrap(), (false, "sweep"));
        });
    }

    #[test]
    fn walks_get_through_endless_changes_and_never_see_one() {
        let (gate, changes) = (WalkGate::default(), AtomicU64::new(0));
        let walk = || {
            let _pass = gate.enter();
            let before = changes.load(SeqCst);
            yield_now();
            assert_eq!(changes.load(SeqCst), before);
        };
        gate.close();
        scope(|scope| {
            let walkers = [(); 3].map(|()| scope.spawn(|| (0..100).for_each(|_| walk())));
            while !walkers.iter().all(|walker| walker.is_finished()) {
                gate.close();
                changes.fetch_add(1, SeqCst);
            }
        });
    }
}
