//! Hedges a search's scans and reads, by the rules by which a coordinator hedges batons.
//!
//! An attempt that fails is replaced. One that is overdue is made a second time on other replicas, if the [`Hedger`]
//! allows, and the first to finish counts. A server that is often overdue is ejected for a while.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout_at};
use trellis_api::Result;
use trellis_routing::{Diagnosis, FailureDetector, Hedger, LatencyEstimate, usual_hedge_delay};
use trellis_types::{Moment, ServerId};

use super::attempt::{Attempt, Detours, Failure};
use crate::gateway::call::Call;
use crate::host::clock::now;
use crate::service::Service;

/// From the second hedge on, the wait grows by this factor, so that a costly read is not made many times.
const BACKOFF: u32 = 4;
/// However long attempts usually take, a hedge is left the rest of a search's time after this share.
const LATEST_HEDGE: f32 = 0.4;
/// A server that has failed twice may only be ahead of this one's view, which is given this long to catch up.
const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// Each kind takes its own time.
#[derive(Clone, Copy)]
pub enum ReadKind {
    Points,
    Nearest,
    Frequencies,
    Best,
}

/// What a server's reads have seen of the others.
pub struct ReadHedging(Mutex<State>);

struct State {
    detector: FailureDetector,
    hedger: Hedger,
    latencies: [LatencyEstimate; ReadKind::Best as usize + 1],
}

impl Default for ReadHedging {
    fn default() -> Self {
        let (detector, hedger) = (FailureDetector::of_coordinator(), Hedger::of_coordinator());
        Self(Mutex::new(State { detector, hedger, latencies: Default::default() }))
    }
}

impl ReadHedging {
    pub(super) fn ejected(&self) -> Vec<ServerId> {
        self.0.lock().detector.ejected(now()).collect()
    }

    pub(super) fn hear(&self, server: ServerId) {
        self.0.lock().detector.hear(server, 0, now());
    }

    /// Counts a new read, and returns how long to wait for each of its attempts.
    fn admit(&self, kind: ReadKind) -> Duration {
        let mut state = self.0.lock();
        state.hedger.record_request();
        usual_hedge_delay(&state.latencies[kind as usize])
    }

    fn record_finished(&self, kind: ReadKind, took: Duration, on_time: &[ServerId]) {
        let mut state = self.0.lock();
        state.latencies[kind as usize].record(took);
        on_time.iter().for_each(|&server| state.detector.record_on_time(server));
    }

    /// Whether to hedge an attempt that this server itself holds up. It never ejects itself.
    fn try_hedge(&self) -> bool {
        self.0.lock().hedger.try_hedge(Diagnosis::Slow)
    }

    /// Counts an attempt that was `sent` against those of all `servers` that are `late`. Returns whether to hedge it.
    fn record_overdue(&self, late: &[ServerId], sent: Moment, servers: usize) -> bool {
        let (State { detector, hedger, .. }, now) = (&mut *self.0.lock(), now());
        // If several are late, it is more likely that the read is costly than that they are all slow.
        let diagnosis = match *late {
            [server] => detector.diagnose(server, sent, servers, now),
            _ if 2 * late.len() < servers => Diagnosis::Slow,
            _ => Diagnosis::Congested,
        };
        late.iter().for_each(|&server| _ = detector.record_overdue(server, diagnosis, now));
        hedger.try_hedge(diagnosis)
    }
}

impl Service {
    /// The outcome of the first attempt that succeeds, or `None` if none has by `ends_at`. Attempts ask only
    /// [usable](Attempt::usable) servers, so they cannot all fail.
    pub(super) async fn hedged<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        call: &'a Call,
        kind: ReadKind,
        ends_at: Instant,
        run: impl Fn(Attempt<'a>) -> F,
    ) -> Result<Option<T>> {
        let (hedging, time) =
            (&self.read_hedging, ends_at.saturating_duration_since(Instant::now()));
        let delay = hedging.admit(kind).min(time.mul_f32(LATEST_HEDGE));
        let (mut running, mut detours, mut hedges) =
            (FuturesUnordered::new(), Detours::default(), 0);
        while Instant::now() < ends_at {
            let attempt = Attempt::new(self, call, &detours)?;
            let (me, servers) = (attempt.api_view.server, attempt.view.loads.len());
            let (asked, sent, outcome) = (attempt.asked.clone(), now(), run(attempt));
            running.push(async move { outcome.await.map(|found| (found, now() - sent)) });
            let mut wait = delay * BACKOFF.saturating_pow(u32::saturating_sub(hedges, 1));
            loop {
                let look_at = Instant::now() + wait;
                match timeout_at(look_at.min(ends_at).into(), running.next()).await {
                    Ok(Some(Ok((found, took)))) => {
                        let on_time =
                            if wait == delay && hedges == 0 { &asked.lock().all[..] } else { &[] };
                        hedging.record_finished(kind, took, on_time);
                        return Ok(Some(found));
                    }
                    Ok(Some(Err(failure))) => {
                        let is_repeat = detours.failures(failure.server) > 0;
                        detours.note(&failure);
                        match failure.no_room {
                            Some(refusal) if is_repeat => return Err(refusal),
                            None if is_repeat => sleep(RETRY_PAUSE).await,
                            _ => {}
                        }
                        break;
                    }
                    Ok(None) => unreachable!("an attempt is running"),
                    Err(_) if Instant::now() >= ends_at => return Ok(None),
                    Err(_) => {
                        let late = asked.lock().awaited.clone();
                        let is_hedged = match late.contains(&me) {
                            // A scan that this server has yet to finish is costly, and a hedge would only add to that.
                            true => {
                                matches!(kind, ReadKind::Points)
                                    && servers > 1
                                    && hedging.try_hedge()
                            }
                            false => {
                                !late.is_empty() && hedging.record_overdue(&late, sent, servers)
                            }
                        };
                        if is_hedged {
                            detours.overdue.extend(late);
                            hedges += 1;
                            break;
                        }
                        wait = wait * 3 / 2 + Duration::from_millis(1);
                    }
                }
            }
        }
        Ok(None)
    }
}
