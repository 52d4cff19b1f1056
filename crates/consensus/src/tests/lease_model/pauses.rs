//! The same search, with machines that are paused together with their clocks, or go back with their memory.
//!
//! The reader's lease may then look good when it is not, so a search has it confirmed by the production
//! [`Grantors`]. Answers to probes may be lost, repeated or late. More of them can only let more searches
//! reply, so here every server answers whenever it could. The rules for rounds are those of `search`'s `probes`.

use std::collections::BTreeSet;

use trellis_types::{ClockReading, Grantors, Quorum};

use super::*;

const SEES_ALL: &str = "a confirmed search has read all that had settled when it began";

/// A rule of confirmation that is deliberately broken.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    ReaderTrustsItsClock,
    EarlierRoundCounts,
    OneGrantorIsEnough,
    RoundsRepeatAfterGoingBack,
}

struct Paused {
    leases: Scenario,
    /// Whether the reader may go back to a snapshot. Only it is paused then: docs/guarantees.md excepts
    /// a machine that goes back while its peers' clocks stand still.
    goes_back: bool,
    /// Whether answers may be late.
    delays: bool,
    shortcut: Option<Shortcut>,
}

/// The one search. Its round leaves as it begins, since that can be answered at any later time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Search {
    must_see: u64,
    read: Option<Read>,
    readings: BTreeSet<Reading>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Read {
    applied: u64,
    /// How many grants of each quorum must be confirmed, and when they end.
    quorums: Vec<(usize, Vec<Reading>)>,
}

/// A server, its boot and its clock.
type Reading = (ServerId, u64, Moment);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum History {
    Plain,
    Saved {
        reader: Replica,
        lapses: u32,
        round: u8,
    },
    /// `continuity` now keeps all that the reader sends from counting, but for its probes.
    GoneBack,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    world: World,
    search: Option<Search>,
    /// The reader's latest round, and how many it has sent in all its histories.
    round: u8,
    rounds_sent: u8,
    /// The answers to an earlier round, which the network delivers during the search.
    delayed: Option<(u8, BTreeSet<Reading>)>,
    history: History,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Lease(Action),
    BeginSearch,
    Read,
    DelayAnswers,
    Save,
    GoBack,
}

impl Paused {
    fn new(leases: Scenario) -> Self {
        let leases = Scenario { delays: false, grants_have_ends: true, ..leases };
        Self { leases, goes_back: false, delays: true, shortcut: None }
    }

    fn voter() -> Self {
        Self::new(Scenario { restarts: 0, ..Scenario::one_write(2) })
    }

    fn read_replica() -> Self {
        Self { delays: false, ..Self::new(Scenario::without_a_vote(&[&[0, 1, 2], &[0, 1, 2]], 3)) }
    }

    fn takes(&self, shortcut: Shortcut) -> bool {
        self.shortcut == Some(shortcut)
    }

    fn send_round(&self, state: &mut State) {
        state.rounds_sent += 1;
        let repeats = self.takes(Shortcut::RoundsRepeatAfterGoingBack);
        state.round = if repeats { state.round + 1 } else { state.rounds_sent };
    }

    fn answers(&self, world: &World) -> BTreeSet<Reading> {
        let others = (0..self.leases.replicas).filter(|&by| by != self.leases.reader);
        let boot = |by: usize| world.replicas[by].boot_id.0;
        others.map(|by| (member(by).server, boot(by), self.leases.clock(world, by))).collect()
    }

    fn read(&self, world: &World) -> Option<Read> {
        let reader = &world.replicas[self.leases.reader];
        let clock = self.leases.clock(world, self.leases.reader);
        let Grantors(quorums) = reader.leases.grantors(self.leases.membership(reader), clock);
        let quorum = |Quorum { needed, ends }| {
            let needed = match self.shortcut {
                Some(Shortcut::ReaderTrustsItsClock) => 0,
                Some(Shortcut::OneGrantorIsEnough) => 1,
                _ => needed,
            };
            (needed, ends.iter().map(|end| (end.server, end.boot, end.at)).collect())
        };
        let quorums = quorums.into_iter().map(quorum).collect();
        self.leases
            .reader_answers(world)
            .then(|| Read { applied: reader.leases.applied(), quorums })
    }
}

impl Search {
    /// How much of the log it has read, if it may reply.
    fn reply(&self) -> Option<u64> {
        let Read { applied, quorums } = self.read.as_ref()?;
        let reading = |&(server, boot, at): &Reading| ClockReading { server, boot, at };
        let quorum = |(needed, ends): &(usize, Vec<_>)| Quorum {
            needed: *needed,
            ends: ends.iter().map(reading).collect(),
        };
        let readings = Vec::from_iter(self.readings.iter().map(reading));
        Grantors(quorums.iter().map(quorum).collect())
            .are_confirmed_by(&readings)
            .then_some(*applied)
    }
}

impl Model for Paused {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |world| State {
            world,
            search: None,
            round: 0,
            rounds_sent: 0,
            delayed: None,
            history: History::Plain,
        };
        self.leases.init_states().into_iter().map(state).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (Scenario { reader, replicas, .. }, mut actions) = (&self.leases, Vec::new());
        self.leases.actions(&state.world, &mut actions);
        let lapse = |paused| Step::Lease(Action::Lapse { paused });
        let has_read = state.search.as_ref().is_some_and(|search| search.read.is_some());
        for action in actions {
            match action {
                Action::Lapse { .. } if self.goes_back => steps.extend([0, 1 << reader].map(lapse)),
                // A reader whose clock runs sees its lease lapse.
                Action::Lapse { .. } => {
                    steps.extend((0..1 << replicas).filter(|it| it & (1 << reader) != 0).map(lapse))
                }
                Action::Grant { .. } if state.history == History::GoneBack => {}
                Action::Restart(replica) if replica == *reader && state.search.is_some() => {}
                Action::Restart(_) => steps.push(Step::Lease(action)),
                _ => steps.extend((!has_read).then_some(Step::Lease(action))),
            }
        }
        if state.search.is_some() {
            return steps.extend((!has_read).then_some(Step::Read));
        }
        steps.extend(self.delays.then_some(Step::DelayAnswers));
        let is_saved = matches!(state.history, History::Saved { .. });
        steps.extend((!is_saved).then_some(Step::BeginSearch));
        match state.history {
            History::Plain if self.goes_back => steps.push(Step::Save),
            History::Saved { lapses, .. } if lapses < state.world.lapses => {
                steps.push(Step::GoBack)
            }
            _ => {}
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, reader) = (state.clone(), self.leases.reader);
        let world = &state.world;
        match step {
            Step::Lease(action) => next.world = self.leases.next_state(world, action)?,
            Step::BeginSearch => {
                self.send_round(&mut next);
                let counts =
                    |round| round == next.round || self.takes(Shortcut::EarlierRoundCounts);
                let (_, readings) =
                    next.delayed.take().filter(|it| counts(it.0)).unwrap_or_default();
                next.search = Some(Search { must_see: world.settled, read: None, readings });
            }
            Step::Read => {
                next.search.as_mut()?.read = Some(self.read(world)?);
                // Only clocks and boots matter from here on, and forgetting the rest merges many states.
                (next.world.committed, next.world.settled) = (0, 0);
                for (index, replica) in next.world.replicas.iter_mut().enumerate() {
                    (replica.leases, replica.logged) = (Leases::new(member(index), 0), 0);
                }
            }
            Step::DelayAnswers => next.delayed = Some((state.round, self.answers(world))),
            Step::Save => {
                let (reader, lapses) = (world.replicas[reader].clone(), world.lapses);
                next.history = History::Saved { reader, lapses, round: state.round };
                self.send_round(&mut next);
            }
            Step::GoBack => {
                let History::Saved { reader: saved, lapses, round } = state.history.clone() else {
                    return None;
                };
                next.world.replicas[reader] = saved;
                next.world.lapses_missed[reader] = (world.lapses - lapses) as u8;
                (next.round, next.history) = (round, History::GoneBack);
            }
        }
        next.search.iter_mut().for_each(|it| it.readings.extend(self.answers(&next.world)));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(SEES_ALL, |_, state: &State| {
            state.search.iter().all(|it| it.reply().is_none_or(|read| read >= it.must_see))
        })];
        if self.shortcut.is_none() {
            properties.push(Property::sometimes("a search replies", |_, state: &State| {
                state.search.as_ref().and_then(Search::reply) > Some(0)
            }));
            properties.push(Property::sometimes(
                "a stale lease looks good",
                |model: &Self, state| {
                    let State { world, .. } = state;
                    model.leases.reader_answers(world) && model.leases.reader_is_behind(world)
                },
            ));
        }
        properties
    }
}

fn assert_safe(model: Paused) {
    let search = model.checker().spawn_dfs().join();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

fn assert_stale_read(model: Paused, shortcut: Shortcut) {
    let search = Paused { shortcut: Some(shortcut), ..model }.checker().spawn_bfs().join();
    println!("{shortcut:?}: {:?}", search.assert_any_discovery(SEES_ALL).into_actions());
}

#[test]
fn a_voter_never_answers_stale_whichever_machines_are_paused() {
    assert_safe(Paused::voter());
    assert_stale_read(Paused::voter(), Shortcut::ReaderTrustsItsClock);
    assert_stale_read(Paused::voter(), Shortcut::EarlierRoundCounts);
}

#[test]
fn a_read_replica_never_answers_stale_whichever_machines_are_paused() {
    assert_safe(Paused::read_replica());
}

#[test]
fn a_read_replica_needs_two_voters_to_confirm_its_lease() {
    assert_stale_read(Paused::read_replica(), Shortcut::OneGrantorIsEnough);
}

#[test]
fn a_machine_that_goes_back_with_its_memory_never_answers_stale() {
    let model = || Paused { goes_back: true, ..Paused::voter() };
    assert_safe(model());
    assert_stale_read(model(), Shortcut::RoundsRepeatAfterGoingBack);
}

#[test]
#[ignore = "takes minutes"]
fn nobody_answers_stale_through_a_pause_and_another_fault() {
    assert_safe(Paused::new(Scenario::one_write(2)));
    assert_safe(Paused::new(Scenario::shrinking()));
    assert_safe(Paused { delays: true, ..Paused::read_replica() });
}
