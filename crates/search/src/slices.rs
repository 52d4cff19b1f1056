//! Walks that are too long to be made in one go.
//!
//! A walk holds the gate, which keeps the control thread from applying writes, and it occupies its
//! search thread. So it does at most one *slice* of work at a time, and is then suspended here. An
//! ordinary walk fits in one slice. A wide one resumes when its thread has served the other
//! searches.

use std::time::Duration;

use trellis_types::Moment;

use crate::baton::Baton;
use crate::local_graph::Scratch;
use crate::shares::{KeyTag, Rota};
use crate::shedding::Shedder;
use crate::view::CollectionView;
use crate::walk::WalkProgress;

/// The work in one slice, in edges followed. That is several ordinary walks.
pub(crate) const SLICE_EDGES: usize = 8192;
/// How many suspended walks keep their progress, which can take megabytes each. The keys divide
/// them, but each has at least one.
const MAX_SAVED: usize = 8;
/// How long a measure of the turns counts. Short walks make no new one.
const TURNS_COUNT_FOR: Duration = Duration::from_millis(250);

/// One holder's walk, from its first slice to its last.
pub(crate) struct SlicedWalk {
    pub key: KeyTag,
    pub arrived: Moment,
    /// Breaks ties between walks with the same deadline. A walk keeps its number until it ends.
    pub number: u64,
    /// The baton as it arrived. The walk starts from this again if it loses its progress.
    pub original: Box<Baton>,
    pub saved: Option<Box<SavedWalk>>,
}

/// All that a walk needs to go on where it stopped.
pub(crate) struct SavedWalk {
    pub baton: Box<Baton>,
    /// The layout and the replicas that the walk began with. Each slice checks their leases anew.
    pub collection: CollectionView,
    pub scratch: Scratch,
    pub progress: Box<WalkProgress>,
}

impl SlicedWalk {
    pub fn deadline(&self) -> Moment {
        self.arrived + self.original.progress.time_left
    }
}

/// The suspended walks of one thread. Of each key's, the earliest deadline goes first, so a search
/// that is allowed minutes cannot hold up one that is allowed milliseconds.
#[derive(Default)]
pub(crate) struct Suspended {
    walks: Rota<SlicedWalk>,
    /// When the thread's last turn began, if a walk has been waiting for the next one since.
    turn_began: Option<Moment>,
    /// How long its last two turns took. A *turn* is a slice and whatever else is served between two.
    turns: [Duration; 2],
    /// When they cease to count.
    turns_expire: Option<Moment>,
}

impl Suspended {
    pub fn len(&self) -> usize {
        self.walks.waiting.len()
    }

    pub fn of(&self, key: KeyTag) -> impl Iterator<Item = &SlicedWalk> {
        self.walks.of(key).map(|(_, walk)| walk)
    }

    /// Whether a new search that has turned out to be long can afford to wait behind the others.
    pub fn admits(&self, walk: &SlicedWalk, shedder: &mut Shedder, now: Moment) -> bool {
        let ahead = self.of(walk.key).next().filter(|first| first.deadline() <= walk.deadline());
        let wait = ahead.map_or(Duration::ZERO, |first| now - first.arrived);
        shedder.admits(wait, walk.original.progress.time_left, now)
    }

    pub fn push(&mut self, walk: SlicedWalk) {
        let (key, place) = (walk.key, (walk.key, walk.deadline(), walk.number));
        self.walks.waiting.insert(place, walk);
        // Only a key's first walks keep their progress. Any later one that has some is the new one,
        // or was among the first `MAX_SAVED`.
        let kept = (MAX_SAVED / self.walks.keys_with(key)).max(1);
        let later = self.walks.of(key).take(MAX_SAVED + 1).skip(kept);
        let later = Vec::from_iter(later.map(|(&place, _)| place));
        for place in later.first().map(|&first| first.max(place)).into_iter().chain(later) {
            self.walks.waiting.entry(place).and_modify(|walk| walk.saved = None);
        }
    }

    pub fn begin_turn(&mut self, now: Moment) {
        self.walks.begin_turn();
        if let Some(began) = self.turn_began.replace(now) {
            let before = if self.has_turns(began) { self.turns[1] } else { Duration::ZERO };
            (self.turns, self.turns_expire) = ([before, now - began], Some(now + TURNS_COUNT_FOR));
        }
    }

    pub fn end_turn(&mut self) {
        self.turn_began.take_if(|_| self.walks.waiting.is_empty());
    }

    /// How long a turn takes now. One slow turn is taken for a pause, and ignored.
    pub fn turn(&self, now: Moment) -> Duration {
        if self.has_turns(now) { self.turns[0].min(self.turns[1]) } else { Duration::ZERO }
    }

    fn has_turns(&self, now: Moment) -> bool {
        self.turns_expire.is_some_and(|expiry| now < expiry)
    }

    /// How long it would take to give `walk` one more slice, and then the last one to it and to each
    /// walk that must end at about the same time.
    pub fn time_to_go_on(&self, walk: &SlicedWalk, now: Moment) -> Duration {
        let turn = self.turn(now) * self.walks.keys_with(walk.key) as u32;
        let is_as_urgent = |&(place, other): &(u32, &SlicedWalk)| {
            other.deadline() <= walk.deadline() + turn * place
        };
        let others = (1..).zip(self.of(walk.key).take(MAX_SAVED)).take_while(is_as_urgent);
        turn * (2 + others.count() as u32)
    }

    /// The baton of the walk that would have the next slice, as it is now, if a client waits for it.
    pub fn next_for_client(&self) -> Option<&Baton> {
        let (_, walk) = self.walks.peek()?;
        let baton = walk.saved.as_ref().map_or(&walk.original, |saved| &saved.baton);
        baton.is_for_client().then_some(baton)
    }

    /// Whether the next slice would be of a shadow search.
    pub fn is_shadow_next(&self) -> bool {
        self.walks.peek().is_some_and(|(_, walk)| walk.original.query.is_shadow)
    }

    /// Takes the walk that should have the next slice. A client's walk ends by itself a little
    /// before its deadline. One that had no turn even then is dropped silently, because its
    /// coordinator has answered.
    pub fn pop(&mut self, now: Moment) -> Option<SlicedWalk> {
        let walks = std::iter::from_fn(|| self.walks.pop());
        walks.map(|(_, walk)| walk).find(|walk| now < walk.deadline())
    }
}
