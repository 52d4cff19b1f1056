//! Finds the bursts of slow or failed searches in a trial, and gives each a cause.
//!
//! The generator counts its slow searches in slots of time, and a burst is a run of bad slots. Its
//! cause is the stall that set it off, if there was one. Otherwise it is the part of a search in
//! which most of the time went. All times here are seconds from the end of the warm-up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_client::{SlowLog, SlowSearch};

use super::servers::ratio;

const SLOT_S: f64 = 0.1;
/// A slot is bad if a search failed in it, or if it has this many slow ones and they are at least
/// [`BAD_SHARE`] of its searches. That share alone would put the slot's p99 over the bound.
const BAD_COUNT: u64 = 3;
const BAD_SHARE: f64 = 0.01;
/// A shorter stall is not held to be the cause of a burst.
pub const MIN_STALL_MS: f64 = 4.0;
/// The length that a server's silence is given. When exactly it began is not known, so a stall that
/// was timed at longer than this is the better evidence.
const SILENCE_MS: f64 = 100.0;
/// A server times a pause from when a timer was due, so the pause may have begun this much earlier.
const UNSEEN_MS: f64 = 50.0;
/// How many of a large burst's searches the servers must have logged for their logs to speak for
/// it.
const ENOUGH_LOGGED: u64 = 8;

fn slot_of(second: f64) -> i64 {
    (second / SLOT_S).floor() as i64
}

/// The slow or failed searches that were due in one slot, or in several.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SlowGroup {
    pub searches: u64,
    pub failed: u64,
    pub first_due: f64,
    pub last_answered: f64,
    pub worst_ms: f64,
    /// The sum of their latencies, and the part of it that passed before they were sent.
    pub total_ms: f64,
    pub unsent_ms: f64,
}

impl SlowGroup {
    fn plus(self, other: Self) -> Self {
        Self {
            searches: self.searches + other.searches,
            failed: self.failed + other.failed,
            first_due: self.first_due.min(other.first_due),
            last_answered: self.last_answered.max(other.last_answered),
            worst_ms: self.worst_ms.max(other.worst_ms),
            total_ms: self.total_ms + other.total_ms,
            unsent_ms: self.unsent_ms + other.unsent_ms,
        }
    }
}

/// The slow or failed searches of a trial, by slot.
#[derive(Default, Serialize, Deserialize)]
pub struct SlowTally(BTreeMap<i64, SlowGroup>);

impl SlowTally {
    pub fn record(&mut self, group: SlowGroup) {
        let slot = self.0.entry(slot_of(group.first_due));
        slot.and_modify(|sum| *sum = sum.plus(group)).or_insert(group);
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_values().for_each(|group| self.record(group));
    }
}

/// docs/benchmarks.md lists the kinds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Cause {
    pub kind: String,
    pub server: Option<u32>,
    /// For a stall at the gate, what the server's control thread was doing.
    pub activity: Option<String>,
}

impl Cause {
    pub fn new(kind: &str, server: Option<u32>) -> Self {
        Self { kind: kind.to_owned(), server, activity: None }
    }
}

/// A stall of the machine, of a thread of the generator or of a server, between two times.
#[derive(Clone)]
struct Suspect {
    cause: Cause,
    from: f64,
    to: f64,
    ms: f64,
}

/// What the servers logged of the slow searches that began in one slot, or in several.
#[derive(Clone, Default)]
struct LoggedSearches {
    count: u64,
    refused: u64,
    /// The sum of their time in each part, on each server.
    ms: BTreeMap<(&'static str, Option<u32>), f64>,
}

/// All that may explain a burst, by slot.
#[derive(Clone, Default)]
pub struct Evidence {
    suspects: BTreeMap<i64, Vec<Suspect>>,
    logged: BTreeMap<i64, LoggedSearches>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Bursts {
    /// The searches that were slow or failed, in bursts or not.
    pub slow_searches: u64,
    pub parts_ms: PartsMs,
    pub each: Vec<Burst>,
}

/// The mean time of some slow searches in each part. `client` is the delay in sending. The servers'
/// parts are means over the searches that they logged. `network` is what those leave unexplained,
/// and includes waiting in the socket of a stalled thread at either end.
pub type PartsMs = BTreeMap<&'static str, f64>;

#[derive(Clone, Debug, Serialize)]
pub struct Burst {
    pub from_second: f64,
    /// From when the first of its searches was due until the last ended.
    pub ms: f64,
    /// Its searches that were slow or failed, and those of them that failed or were partial.
    pub searches: u64,
    pub failed: u64,
    pub worst_ms: f64,
    pub cause: Cause,
    /// The length of the stall, if the cause is one.
    pub stall_ms: Option<f64>,
    pub parts_ms: PartsMs,
}

impl Evidence {
    pub fn add_stall(&mut self, cause: Cause, from: f64, ms: f64) {
        self.add(Suspect { cause, from, to: from + ms / 1e3, ms });
    }

    /// Records that a server stopped answering at some time between `from` and `to`.
    pub fn add_silence(&mut self, server: u32, from: f64, to: f64) {
        self.add(Suspect { cause: Cause::new("silent", Some(server)), from, to, ms: SILENCE_MS });
    }

    fn add(&mut self, suspect: Suspect) {
        if suspect.ms >= MIN_STALL_MS {
            for slot in slot_of(suspect.from.max(0.0))..=slot_of(suspect.to) {
                self.suspects.entry(slot).or_default().push(suspect.clone());
            }
        }
    }

    /// Adds the servers' logs. `start_us` is the end of the warm-up by the wall clock.
    pub fn add_logs(&mut self, logs: &[SlowLog], start_us: u64) {
        let second = |us: u64| (us as f64 - start_us as f64) / 1e6;
        for stall in logs.iter().flat_map(|log| &log.stalls) {
            let activity = Some(stall.activity.clone()).filter(|activity| !activity.is_empty());
            let cause = Cause { activity, ..Cause::new(&stall.cause, Some(stall.server)) };
            let unseen_ms = if stall.cause == "paused" { stall.ms.min(UNSEEN_MS) } else { 0.0 };
            let from = second(stall.start_us()) - unseen_ms / 1e3;
            self.add(Suspect { cause, from, to: second(stall.end_us), ms: stall.ms });
        }
        for search in SlowSearch::join(logs) {
            let logged = self.logged.entry(slot_of(second(search.span.start_us()))).or_default();
            logged.count += 1;
            logged.refused += u64::from(search.span.outcome == "overloaded");
            for (part, server, ms) in search.parts() {
                *logged.ms.entry((part, server)).or_default() += ms;
            }
        }
    }

    /// The bursts of a trial that sent `per_s` searches a second.
    pub fn bursts(&self, slow: &SlowTally, per_s: f64) -> Bursts {
        let Some(all) = slow.0.values().copied().reduce(SlowGroup::plus) else {
            return Bursts::default();
        };
        let enough = BAD_COUNT.max((BAD_SHARE * per_s * SLOT_S) as u64);
        let bad = slow.0.iter().filter(|(_, group)| group.failed > 0 || group.searches >= enough);
        let bad: Vec<_> = bad.collect();
        let each = bad.chunk_by(|(a, _), (b, _)| **a + 1 == **b).map(|run| {
            let groups = run.iter().map(|&(_, &group)| group);
            self.explain(*run[0].1, groups.reduce(SlowGroup::plus).expect("a run has a slot"))
        });
        let parts_ms = parts_ms(&all, &self.logged_during(&all));
        Bursts { slow_searches: all.searches, parts_ms, each: each.collect() }
    }

    /// `onset` is the first slot of `burst`.
    fn explain(&self, onset: SlowGroup, burst: SlowGroup) -> Burst {
        let ms = (burst.last_answered - burst.first_due) * 1e3;
        let (logged, trigger) = (self.logged_during(&burst), self.trigger(&onset, &burst, ms));
        let parts_ms = parts_ms(&burst, &logged);
        Burst {
            from_second: burst.first_due,
            ms,
            searches: burst.searches,
            failed: burst.failed,
            worst_ms: burst.worst_ms,
            cause: trigger
                .map_or_else(|| largest_part(&burst, &logged, &parts_ms), |t| t.cause.clone()),
            stall_ms: trigger.filter(|trigger| trigger.cause.kind != "silent").map(|t| t.ms),
            parts_ms,
        }
    }

    /// The longest stall that came at a burst's onset, or that fills a tenth of the burst. A pause
    /// of the machine stalls threads too, so it counts double.
    fn trigger(&self, onset: &SlowGroup, burst: &SlowGroup, burst_ms: f64) -> Option<&Suspect> {
        let slots = self.suspects.range(slot_of(burst.first_due)..=slot_of(burst.last_answered));
        let suspects = slots.flat_map(|(_, suspects)| suspects).filter(|suspect| {
            let period = if 10.0 * suspect.ms >= burst_ms { burst } else { onset };
            suspect.from <= period.last_answered && suspect.to >= period.first_due
        });
        let weight = |s: &Suspect| if s.cause.kind == "machine_pause" { 2.0 * s.ms } else { s.ms };
        suspects.max_by(|a, b| weight(a).total_cmp(&weight(b)))
    }

    fn logged_during(&self, group: &SlowGroup) -> LoggedSearches {
        let mut sum = LoggedSearches::default();
        for (_, slot) in self.logged.range(slot_of(group.first_due)..=slot_of(group.last_answered))
        {
            sum.count += slot.count;
            sum.refused += slot.refused;
            slot.ms.iter().for_each(|(&part, ms)| *sum.ms.entry(part).or_default() += ms);
        }
        if sum.count >= ENOUGH_LOGGED.min(group.searches / 2) { sum } else { Default::default() }
    }
}

fn parts_ms(group: &SlowGroup, logged: &LoggedSearches) -> PartsMs {
    let searches = group.searches as f64;
    let sent_ms = (group.total_ms - group.unsent_ms) / searches;
    // The servers log their slowest searches, including some that the client had stopped waiting
    // for. So their parts are scaled down if they would add up to more than the client saw.
    let logged_ms: f64 = logged.ms.values().sum();
    let on_servers_ms = ratio(logged_ms, logged.count as f64).min(sent_ms);
    let (client, network) = (group.unsent_ms / searches, sent_ms - on_servers_ms);
    let mut parts = PartsMs::from([("client", client), ("network", network)]);
    for (&(part, _), ms) in &logged.ms {
        *parts.entry(part).or_default() += on_servers_ms * ratio(*ms, logged_ms);
    }
    parts
}

/// The cause of a burst that no stall set off. It names a server if most of the part was on one.
fn largest_part(burst: &SlowGroup, logged: &LoggedSearches, parts: &PartsMs) -> Cause {
    let (&part, _) = parts.iter().max_by(|a, b| a.1.total_cmp(b.1)).expect("there are parts");
    match part {
        _ if 2 * logged.refused > logged.count && burst.failed > 0 => Cause::new("overload", None),
        "client" => Cause::new("generator_late", None),
        "network" => Cause::new("unexplained", None),
        _ => {
            let mut by_server = logged.ms.iter().filter(|&(&(name, _), _)| name == part);
            let total_ms: f64 = by_server.clone().map(|(_, ms)| ms).sum();
            let most = by_server.find(|&(_, ms)| 2.0 * ms > total_ms);
            Cause::new(part, most.and_then(|(&(_, server), _)| server))
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_client::{SearchParts, Span, Stall};

    use super::*;

    /// One search of 20 ms for each millisecond of the periods, each sent `unsent_ms` late.
    fn slow(periods_ms: &[(u32, u32)], unsent_ms: f64) -> SlowTally {
        let mut tally = SlowTally::default();
        for due_ms in periods_ms.iter().flat_map(|&(from, to)| from..to) {
            let first_due = f64::from(due_ms) / 1e3;
            let (last_answered, worst_ms, total_ms) = (first_due + 0.02, 20.0, 20.0);
            let (searches, failed) = (1, 0);
            tally.record(SlowGroup {
                searches,
                failed,
                first_due,
                last_answered,
                worst_ms,
                total_ms,
                unsent_ms,
            });
        }
        tally
    }

    fn causes(evidence: &Evidence, slow: &SlowTally) -> Vec<String> {
        evidence.bursts(slow, 10_000.0).each.iter().map(|burst| burst.cause.to_string()).collect()
    }

    fn log_of_searches(count: usize, outcome: &str, parts: SearchParts) -> Evidence {
        let (outcome, parts) = (outcome.to_owned(), Some(parts));
        let span = Span { server: 3, end_us: 1_050_000, outcome, parts, ..Span::default() };
        let mut evidence = Evidence::default();
        evidence.add_logs(&[SlowLog { searches: vec![span; count], ..SlowLog::default() }], 0);
        evidence
    }

    #[test]
    fn a_burst_is_a_run_of_slots_that_each_have_more_than_a_hundredth_slow() {
        let slow = slow(&[(1050, 1250), (1450, 1455), (2010, 2030)], 0.0);
        let bursts = Evidence::default().bursts(&slow, 10_000.0);
        let found = bursts.each.iter().map(|burst| (burst.from_second, burst.searches));
        assert_eq!((found.collect(), bursts.slow_searches), (vec![(1.05, 200), (2.01, 20)], 225));
    }

    #[test]
    fn the_longest_stall_at_the_onset_is_the_cause_unless_the_machine_paused_for_half_as_long() {
        let slow = slow(&[(1000, 5000)], 0.0);
        let mut evidence = Evidence::default();
        evidence.add_stall(Cause::new("no_core", Some(1)), 3.0, 30.0);
        evidence.add_stall(Cause::new("no_core", Some(1)), 0.9, 30.0);
        assert_eq!(causes(&evidence, &slow), ["unexplained"]);

        let (cause, activity) = ("gate".to_owned(), "sweep".to_owned());
        let stall = Stall { server: 2, thread: 0, end_us: 8_020_000, ms: 20.0, cause, activity };
        evidence.add_logs(&[SlowLog { stalls: vec![stall], ..SlowLog::default() }], 7_000_000);
        evidence.add_stall(Cause::new("machine_pause", None), 1.0, 9.0);
        assert_eq!(causes(&evidence, &slow), ["gate on server 2 (sweep)"]);
        evidence.add_stall(Cause::new("machine_pause", None), 1.0, 11.0);
        assert_eq!(causes(&evidence, &slow), ["machine pause"]);
    }

    #[test]
    fn without_a_stall_the_cause_is_where_most_of_the_time_went() {
        let (mut prompt, late) = (slow(&[(1000, 1050)], 0.0), slow(&[(1000, 1050)], 15.0));
        let disk = SearchParts { disk_ms: 12.0, queue_ms: 3.0, ..SearchParts::default() };
        assert_eq!(causes(&log_of_searches(16, "full", disk), &prompt), ["disk on server 3"]);
        assert_eq!(causes(&log_of_searches(2, "full", disk), &prompt), ["unexplained"]);
        assert_eq!(causes(&log_of_searches(16, "full", disk), &late), ["generator late"]);
        let stuck = SearchParts { disk_ms: 500.0, ..SearchParts::default() };
        assert_eq!(
            causes(&log_of_searches(16, "full", stuck), &slow(&[(500, 1050)], 15.0)),
            ["generator late"]
        );
        prompt.0.values_mut().for_each(|group| group.failed = 40);
        assert_eq!(causes(&log_of_searches(16, "overloaded", disk), &prompt), ["overload"]);
    }
}
