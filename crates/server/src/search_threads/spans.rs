//! Measures where the time of each client's search goes while it is with one search thread.
//!
//! That time is a *span*, as in distributed tracing. The coordinator's span is the whole search,
//! and a later holder's is one visit. Nothing about spans travels in the baton: each server logs
//! its own slow ones, and a reader joins them by ticket. See journal/slow-log.md.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_api::{SearchParts, Span};
use trellis_filter::Filter;
use trellis_search::{
    Answer, EngineRequest, KeyTag, Part, PartTimes, SearchError, SearchTicket, ThreadId,
};
use trellis_types::{CollectionId, Moment};

use crate::reports::slow_log::SlowLogger;

pub const SLOW_SEARCH: Duration = Duration::from_millis(10);
/// Lower than [`SLOW_SEARCH`], because a few visits of this length add up to a slow search.
const SLOW_VISIT: Duration = Duration::from_millis(2);
/// The engine drops a baton silently once its search is over, so a visit's span may never end. One
/// that has been in the same part for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// A search is held up if it waits for its deadline divided by this. One with less than the least deadline
/// does not count, since even an idle server may hold it up or refuse it.
const HELD_UP_DIVISOR: u32 = 8;
const LEAST_DEADLINE: Duration = Duration::from_millis(20);

/// How many searches have ended, and how many of them their coordinator's threads held up, or refused.
#[derive(Clone, Copy, Default)]
pub struct Delays {
    pub searches: u64,
    pub held_up: u64,
    pub refused: u64,
}

impl Delays {
    pub fn plus(self, other: Self) -> Self {
        Self {
            searches: self.searches + other.searches,
            held_up: self.held_up + other.held_up,
            refused: self.refused + other.refused,
        }
    }
}

pub fn in_ms(times: PartTimes) -> SearchParts {
    let ms = |part| times[part].as_secs_f64() * 1e3;
    SearchParts {
        queue_ms: ms(Part::Queue),
        gate_ms: ms(Part::Gate),
        walk_ms: ms(Part::Walk),
        disk_ms: ms(Part::Disk),
        handoff_ms: ms(Part::HandOff) + ms(Part::Lease),
        lease_ms: ms(Part::Lease),
    }
}

/// A point in a search thread's time.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    pub at: Moment,
    /// How long the thread had waited at the gate by then, in all. A wait at the gate delays every
    /// search on the thread, and this lets each be charged for it without being touched.
    pub gated: Duration,
}

/// What the log shows of a search's request.
pub struct Asked {
    collection: CollectionId,
    key: KeyTag,
    k: usize,
    deadline: Duration,
    filter: Option<Arc<Filter>>,
}

impl From<&EngineRequest> for Asked {
    fn from(request: &EngineRequest) -> Self {
        let &EngineRequest { collection, key, k, deadline, .. } = request;
        Self { collection, key, k, deadline, filter: request.filter.clone() }
    }
}

struct OpenSpan {
    /// Only the coordinator has this.
    asked: Option<Asked>,
    part: Part,
    since: Mark,
    times: PartTimes,
}

impl OpenSpan {
    fn switch(&mut self, part: Part, now: Mark) {
        let mut spent = now.at - self.since.at;
        // A baton that is on another server does not wait for this server's gate.
        if !matches!(self.part, Part::HandOff | Part::Lease) {
            let gated = spent.min(now.gated.saturating_sub(self.since.gated));
            self.times[Part::Gate] += gated;
            spent -= gated;
        }
        self.times[self.part] += spent;
        // A search's second baton may have been queued before its first took its last step.
        (self.part, self.since) = (part, Mark { at: now.at.max(self.since.at), ..now });
    }
}

/// One thread's open spans. A call with a ticket that has no span does nothing, which is how
/// shadow searches are left out.
pub struct Spans {
    me: ThreadId,
    log: Arc<SlowLogger>,
    open: FxHashMap<SearchTicket, OpenSpan>,
    /// The sum of all spans that have ended.
    pub totals: PartTimes,
    pub delays: Delays,
    forget_at: Moment,
}

impl Spans {
    pub fn new(me: ThreadId, log: Arc<SlowLogger>) -> Self {
        let (open, totals, delays, forget_at) = Default::default();
        Self { me, log, open, totals, delays, forget_at }
    }

    /// Begins the span of a search that this thread coordinates, as it is queued.
    pub fn begin_search(&mut self, ticket: SearchTicket, asked: Asked, arrived: Mark) {
        self.begin(ticket, Some(asked), arrived);
    }

    /// The same for a baton's visit. On the baton's coordinator, that is part of the search's span.
    pub fn begin_visit(&mut self, ticket: SearchTicket, of: ThreadId, arrived: Mark) {
        if of != self.me || self.open.contains_key(&ticket) {
            self.begin(ticket, None, arrived).switch(Part::Queue, arrived);
        }
    }

    fn begin(&mut self, ticket: SearchTicket, asked: Option<Asked>, since: Mark) -> &mut OpenSpan {
        if since.at >= self.forget_at {
            self.forget_at = since.at + FORGET_AFTER;
            self.open
                .retain(|_, old| old.asked.is_some() || since.at - old.since.at < FORGET_AFTER);
        }
        let span = OpenSpan { asked, part: Part::Queue, since, times: Default::default() };
        self.open.entry(ticket).or_insert(span)
    }

    /// `now` is called only if the part changes, so a round of reads costs one reading of the
    /// clock.
    pub fn switch(&mut self, ticket: SearchTicket, part: Part, now: impl FnOnce() -> Mark) {
        if let Some(span) = self.open.get_mut(&ticket).filter(|span| span.part != part) {
            span.switch(part, now());
        }
    }

    /// Records that a search's baton, or its results, have left for another thread.
    pub fn depart(&mut self, ticket: SearchTicket, now: Mark) {
        if self.open.get(&ticket).is_some_and(|span| span.asked.is_some()) {
            self.switch(ticket, Part::HandOff, || now);
        } else if let Some((took, OpenSpan { times, .. })) = self.end(ticket, now)
            && took >= SLOW_VISIT
        {
            self.log.log_visit(took, |end_us| self.entry(ticket, times, "", end_us));
        }
    }

    /// Ends a search's span, and puts its times in the answer.
    pub fn answer(
        &mut self,
        ticket: SearchTicket,
        result: &mut Result<Answer, SearchError>,
        now: Mark,
        name_of: impl FnOnce(CollectionId) -> Option<String>,
        name_of_key: impl FnOnce(KeyTag) -> String,
    ) {
        let Some((took, OpenSpan { times, asked: Some(asked), .. })) = self.end(ticket, now) else {
            return;
        };
        result.iter_mut().for_each(|answer| answer.times = Some(times.into()));
        let waited = times[Part::Queue] + times[Part::Gate];
        self.delays.searches += 1;
        match result {
            _ if asked.deadline < LEAST_DEADLINE => {}
            Err(SearchError::Overloaded) => self.delays.refused += 1,
            _ => self.delays.held_up += u64::from(waited > asked.deadline / HELD_UP_DIVISOR),
        }
        let failure = match result {
            Ok(answer) => answer.partial.then_some("partial"),
            Err(SearchError::Overloaded) => Some("overloaded"),
            Err(SearchError::DeadlineExceeded) => Some("deadline_exceeded"),
            Err(SearchError::UnknownCollection) => Some("unknown_collection"),
        };
        if took >= SLOW_SEARCH || failure.is_some() {
            let entry = |end_us| Span {
                collection: name_of(asked.collection)
                    .unwrap_or_else(|| format!("@{}", asked.collection.0)),
                key: name_of_key(asked.key),
                k: asked.k as u32,
                rung: result.as_ref().ok().and_then(|it| Some(it.trace.rung?.index() as u32)),
                filter: asked.filter.map(|filter| filter.shape()).unwrap_or_default(),
                ..self.entry(ticket, times, failure.unwrap_or("full"), end_us)
            };
            self.log.log_search(took, failure.is_some(), entry);
        }
    }

    fn end(&mut self, ticket: SearchTicket, now: Mark) -> Option<(Duration, OpenSpan)> {
        let mut span = self.open.remove(&ticket)?;
        span.switch(span.part, now);
        self.totals = self.totals.plus(span.times);
        Some((span.times.total(), span))
    }

    fn entry(&self, ticket: SearchTicket, times: PartTimes, outcome: &str, end_us: u64) -> Span {
        Span {
            ticket: ticket.to_string(),
            server: self.me.server.0,
            thread: self.me.thread.into(),
            end_us,
            outcome: outcome.to_owned(),
            parts: Some(in_ms(times)),
            ..Span::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::SlowLog;
    use trellis_types::ServerId;

    use super::*;

    const ME: ThreadId = ThreadId { server: ServerId(1), thread: 0 };
    const OTHER: ThreadId = ThreadId { server: ServerId(2), thread: 0 };

    fn mark(at_ms: u64, gated_ms: u64) -> Mark {
        let [at, gated] = [at_ms, gated_ms].map(Duration::from_millis);
        Mark { at: Moment::ZERO + at, gated }
    }

    fn asked() -> Asked {
        Asked {
            collection: CollectionId(1),
            key: KeyTag(0),
            k: 10,
            deadline: 2 * LEAST_DEADLINE,
            filter: None,
        }
    }

    fn full() -> Result<Answer, SearchError> {
        let (hits, partial, missing_partitions, trace) = Default::default();
        Ok(Answer { hits, partial, missing_partitions, trace, ..Answer::default() })
    }

    fn logged(events: impl FnOnce(&mut Spans, SearchTicket)) -> SlowLog {
        let mut spans = Spans::new(ME, Arc::default());
        events(&mut spans, SearchTicket::default());
        assert!(spans.open.is_empty());
        // A reading leaves out the microsecond in which it is made.
        std::thread::sleep(Duration::from_micros(2));
        spans.log.read(0)
    }

    fn parts(spans: &[Span]) -> Vec<[f64; 5]> {
        spans.iter().map(|span| span.parts.unwrap().named().map(|(_, ms)| ms.round())).collect()
    }

    #[test]
    fn a_search_is_charged_for_its_threads_waits_at_the_gate_except_while_its_baton_is_away() {
        let log = logged(|spans, ticket| {
            spans.begin_search(ticket, asked(), mark(100, 50));
            spans.switch(ticket, Part::Walk, || mark(107, 54));
            spans.switch(ticket, Part::Disk, || mark(108, 54));
            spans.depart(ticket, mark(118, 56));
            spans.begin_visit(ticket, ME, mark(138, 66));
            spans.switch(ticket, Part::Walk, || mark(140, 66));
            spans.answer(ticket, &mut full(), mark(141, 66), |_| None, |_| String::new());
        });
        assert_eq!(parts(&log.searches), [[3.0 + 2.0, 4.0 + 2.0, 1.0 + 1.0, 8.0, 20.0]]);
        assert!(log.visits.is_empty());
    }

    #[test]
    fn a_search_counts_as_held_up_or_refused_unless_it_allowed_no_time() {
        let held_up =
            |(deadline_ms, part, mut result): (u64, Part, Result<Answer, SearchError>)| {
                let (mut spans, ticket) = (Spans::new(ME, Arc::default()), SearchTicket::default());
                let deadline = Duration::from_millis(deadline_ms);
                spans.begin_search(ticket, Asked { deadline, ..asked() }, mark(0, 0));
                spans.switch(ticket, part, || mark(0, 0));
                spans.answer(ticket, &mut result, mark(15, 0), |_| None, |_| String::new());
                [spans.delays.held_up, spans.delays.refused]
            };
        let refused = || Err(SearchError::Overloaded);
        assert_eq!(
            [(40, Part::Queue, full()), (900, Part::Queue, refused())].map(held_up),
            [[1, 0], [0, 1]]
        );
        let others =
            [(40, Part::Walk, full()), (900, Part::Queue, full()), (5, Part::Queue, refused())];
        assert_eq!(others.map(held_up), [[0; 2]; 3]);
    }

    #[test]
    fn an_answer_has_its_times_and_the_wait_for_leases_is_a_part_of_the_hand_off() {
        let mut result = full();
        logged(|spans, ticket| {
            spans.begin_search(ticket, asked(), mark(0, 0));
            spans.switch(ticket, Part::Lease, || mark(1, 0));
            spans.depart(ticket, mark(3, 0));
            spans.answer(ticket, &mut result, mark(8, 0), |_| None, |_| String::new());
        });
        let parts = in_ms(*result.unwrap().times.unwrap());
        assert_eq!([parts.queue_ms, parts.handoff_ms, parts.lease_ms], [1.0, 7.0, 2.0]);
    }

    #[test]
    fn a_quick_search_is_logged_only_if_it_fails() {
        let log = logged(|spans, ticket| {
            for mut result in [full(), Err(SearchError::Overloaded)] {
                spans.begin_search(ticket, asked(), mark(0, 0));
                spans.switch(ticket, Part::Walk, || mark(1, 0));
                spans.answer(ticket, &mut result, mark(9, 0), |_| None, |_| String::new());
            }
        });
        assert_eq!(Vec::from_iter(log.searches.iter().map(|span| &span.outcome)), ["overloaded"]);
    }

    #[test]
    fn a_later_holder_logs_its_slow_visits_and_a_baton_of_an_answered_search_opens_no_span() {
        let log = logged(|spans, ticket| {
            for end_ms in [1, 5] {
                spans.begin_visit(ticket, OTHER, mark(0, 0));
                spans.switch(ticket, Part::Walk, || mark(1, 1));
                spans.depart(ticket, mark(end_ms, 1));
            }
            spans.begin_visit(ticket, ME, mark(6, 1));
            spans.switch(ticket, Part::Walk, || mark(7, 1));
        });
        assert_eq!(parts(&log.visits), [[0.0, 1.0, 4.0, 0.0, 0.0]]);
    }
}
