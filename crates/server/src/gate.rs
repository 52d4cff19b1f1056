//! The gate keeps a server's walks apart from changes to its replicas, and is the only place where
//! a search waits for a write.
//!
//! The control thread closes it at the first change of a turn, so it waits for the walks under way
//! once and not for every change. Unlike a plain lock, the gate never stays closed for long: not
//! behind a walk whose thread has lost its core, and not for a backlog of changes.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use trellis_store::Gate;

/// How long new walks are kept out for the sake of one that has not ended. Each further try waits
/// four times as long, since all of a collection's walks may be slow.
const PATIENCE: Duration = Duration::from_micros(500);
/// After changes have taken this long, the walks that wait get as long for themselves.
const SPELL: Duration = Duration::from_micros(500);
/// Changes may go on for as long as they had to wait, up to this. Otherwise they would all but stop
/// on an overloaded machine, where every closing meets a straggler.
const MAX_SPELL: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub struct WalkGate {
    state: Mutex<GateState>,
    opened: Condvar,
    emptied: Condvar,
}

#[derive(Debug, Default)]
struct GateState {
    closed_since: Option<Instant>,
    /// How long the gate last took to close.
    delay: Duration,
    waiting: usize,
    /// The walks under way, in two shifts: the present one, and the stragglers of the last.
    walks: [usize; 2],
    shift: usize,
    is_control_waiting: bool,
}

/// No replica changes while this lasts.
pub struct Pass<'a> {
    gate: &'a WalkGate,
    shift: usize,
}

impl WalkGate {
    /// A search thread enters before it reads the clock, and leaves after one slice of a walk. So
    /// the slice sees all replicas as they were when their leases were checked, however long the
    /// thread is kept from running. A thread that already has a pass must not ask for another.
    pub fn enter(&self) -> Pass<'_> {
        let mut state = self.lock();
        state.waiting += 1;
        state = self.opened.wait_while(state, |state| state.closed_since.is_some()).expect(SOUND);
        state.waiting -= 1;
        let shift = state.shift;
        state.walks[shift] += 1;
        Pass { gate: self, shift }
    }

    fn admit(&self, mut state: MutexGuard<GateState>) {
        let is_awaited = state.closed_since.take().is_some() && state.waiting > 0;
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
            if state.waiting == 0 || since.elapsed() < state.delay.clamp(SPELL, MAX_SPELL) {
                return;
            }
            self.admit(state);
            std::thread::sleep(SPELL);
            state = self.lock();
        }
        let mut patience = PATIENCE;
        let asked = Instant::now();
        state.is_control_waiting = true;
        loop {
            let shift = state.shift;
            let has_walks = |state: &mut GateState| state.walks[shift] > 0;
            state.closed_since = Some(Instant::now());
            state = self.emptied.wait_timeout_while(state, patience, has_walks).expect(SOUND).0;
            if !has_walks(&mut state) {
                break;
            }
            state.shift = 1 - shift;
            self.admit(state);
            state = self.emptied.wait_while(self.lock(), has_walks).expect(SOUND);
            patience *= 4;
        }
        state.delay = asked.elapsed();
        (state.closed_since, state.is_control_waiting) = (Some(Instant::now()), false);
    }

    fn open(&self) {
        self.admit(self.lock());
    }

    fn ease(&self) {
        let state = self.lock();
        if state.delay < PATIENCE {
            self.admit(state);
        }
    }
}

const SOUND: &str = "nothing panics with the gate's state locked";

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.gate.lock();
        state.walks[self.shift] -= 1;
        let is_awaited = state.is_control_waiting && state.walks[self.shift] == 0;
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
