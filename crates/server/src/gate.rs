//! The gate keeps a server's walks apart from changes to its replicas, and is the only place where
//! a search waits for a write.
//!
//! The control thread closes the gate at the first change of a turn, so it waits for running walks
//! once a turn and not for every change. Unlike a plain lock, the gate never stays closed for long.
//! It reopens if a running walk is slow to end, as when its thread has been descheduled, and at
//! intervals during a long backlog of changes.

use std::mem::take;
use trellis_types::knobs::*;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use trellis_store::Gate;

/// How long the gate keeps new walks out while it waits for running walks to end. After that it
/// reopens until those stragglers have ended, and tries again. Each further try waits four times as
/// long, since all of a collection's walks may be slow.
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
    counter: usize,
    opened: Condvar,
    emptied: Condvar,
}

#[derive(Debug, Default)]
struct GateState {
    closed_since: Option<Instant>,
    /// How long the gate last took to close.
    delay: Duration,
    waiting: usize,
    /// The linking walks that wait too.
    unhurried: usize,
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
        if k(7, 0) > 0 { Pass { gate: self, shift: 2, waited: Duration::ZERO, waited_for: "" } } else { self.really_enter() }
    }
    fn spin<'a>(&'a self, mut state: MutexGuard<'a, GateState>, most: Duration, on: impl Fn(&mut GateState) -> bool) -> MutexGuard<'a, GateState> {
        if most.is_zero() || !on(&mut state) { return state; }
        let began = Instant::now();
        while on(&mut state) && began.elapsed() < most {
            drop(state);
            std::thread::yield_now();
            (0..50).for_each(|_| std::hint::spin_loop());
            state = self.lock();
        }
        state
    }
    fn really_enter(&self) -> Pass<'_> {
        let mut state = self.lock();
        let kept_out_since = state.closed_since.map(|_| Instant::now());
        state.waiting += 1;
        state = self.spin(state, us(12, 0), |state| state.closed_since.is_some());
        state = self.opened.wait_while(state, |state| state.closed_since.is_some()).expect(SOUND);
        state.waiting -= 1;
        let shift = state.shift;
        state.walks[shift] += 1;
        let waited = kept_out_since.map_or(Duration::ZERO, |since| since.elapsed());
        Pass { gate: self, shift, waited, waited_for: state.last_closed_for }
    }

    /// Enters unless that would mean waiting.
    pub fn try_enter(&self) -> Option<Pass<'_>> {
        let mut state = Some(self.lock()).filter(|state| state.closed_since.is_none() || k(7, 0) == 2)?;
        if k(7, 0) > 0 { return Some(Pass { gate: self, shift: 2, waited: Duration::ZERO, waited_for: "" }); }
        let shift = state.shift;
        state.walks[shift] += 1;
        Some(Pass { gate: self, shift, waited: Duration::ZERO, waited_for: "" })
    }

    fn admit(&self, mut state: MutexGuard<GateState>) {
        if let Some(since) = state.closed_since {
            time(self.counter + if state.is_control_waiting { 9 } else { 7 }, since.elapsed());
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
        let mut patience = us(15, 500);
        let asked = Instant::now();
        state.is_control_waiting = true;
        let activity = state.activity;
        loop {
            let shift = state.shift;
            let has_walks = |state: &mut GateState| state.walks[shift] > 0;
            state.closed_since = Some(Instant::now());
            state.begin_activity("waiting for a walk");
            state = self.spin(state, us(13, 0), has_walks);
            state = self.emptied.wait_timeout_while(state, patience, has_walks).expect(SOUND).0;
            if !has_walks(&mut state) {
                break;
            }
            state.shift = 1 - shift;
            self.admit(state);
            state = self.emptied.wait_while(self.lock(), has_walks).expect(SOUND);
            patience *= 4;
        }
        state.begin_activity(activity);
        state.delay = asked.elapsed();
        time(self.counter + 6, state.delay);
        (state.closed_since, state.is_control_waiting) = (Some(Instant::now()), false);
    }

    fn open(&self) {
        self.admit(self.lock());
    }

    fn walk(&self, walk: &mut dyn FnMut()) {
        // Nobody waits for this walk, so it is no reason to pause a run of changes.
        let mut state = self.lock();
        state.unhurried += 1;
        state = self.opened.wait_while(state, |state| state.closed_since.is_some()).expect(SOUND);
        state.unhurried -= 1;
        drop(state);
        let _pass = self.really_enter();
        let t = Instant::now(); walk(); time(8, t.elapsed())
    }

    fn ease(&self) {
        let state = self.lock();
        if state.delay < us(22, 500) {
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
        if self.shift == 2 { return; }
        let mut state = self.gate.lock();
        state.walks[self.shift] -= 1;
        let is_awaited = state.is_control_waiting && state.walks[self.shift] == 0;
        drop(state);
        if is_awaited {
            self.gate.emptied.notify_one();
        }
    }
}


#[derive(Debug, Default)]
pub struct Gates { pub all: Arc<WalkGate>, closed: Arc<Mutex<Option<Arc<WalkGate>>>>, own: Arc<WalkGate> }
impl Gates { pub fn new(all: Arc<WalkGate>) -> Self { Self { all, ..Self::default() } } }
impl Gate for Gates {
    fn close(&self) {
        let mut closed = self.closed.lock().unwrap();
        closed.take_if(|it| !Arc::ptr_eq(it, &self.own)).inspect(|it| it.open());
        self.all.close();
        if k(7, 0) > 0 {
            closed.get_or_insert_with(|| self.own.clone()).close();
        }
    }
    fn open(&self) { self.closed.lock().unwrap().take().inspect(|it| it.open()); self.all.open() }
    fn ease(&self) { if k(7, 0) > 0 { self.closed.lock().unwrap().as_ref().inspect(|it| it.ease()); } else { self.all.ease() } }
    fn walk(&self, walk: &mut dyn FnMut()) { self.all.walk(walk) }
    fn begin_activity(&self, activity: &'static str) { Gate::begin_activity(&*self.all, activity) }
    fn for_replica(&self) -> Option<Arc<dyn Gate>> {
        Some(Arc::new(Self { all: self.all.clone(), closed: self.closed.clone(), own: Arc::new(WalkGate { counter: 6, ..Default::default() }) }))
    }
    fn enter_replica(&self) -> Option<usize> {
        (k(7, 0) > 0).then(|| { let pass = std::mem::ManuallyDrop::new(self.own.really_enter());
            if !pass.waited.is_zero() { time(14, pass.waited); }
            pass.shift })
    }
    fn leave_replica(&self, shift: usize) { drop(Pass { gate: &self.own, shift, waited: Duration::ZERO, waited_for: "" }) }
}
