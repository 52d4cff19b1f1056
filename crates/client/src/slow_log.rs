//! Reading every server's slow-search log, and joining the logs into whole searches.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tonic::{Response, Status};
use trellis_api::proto::{Empty, SlowLogRequest, Times};
use trellis_api::{Error, Result, SlowLog, Span};

use crate::Client;
use crate::server::Stub;

/// How long to wait for each server. A frozen one delays the others' answers by this much.
const PATIENCE: Duration = Duration::from_secs(1);

impl Client {
    /// Each server's slow-search log, by the server's id. `since_us` gives, for an id, the time
    /// from which that log is wanted.
    pub async fn slow_logs(&self, since_us: impl Fn(u32) -> u64) -> BTreeMap<u32, Result<SlowLog>> {
        self.ask_each(|id, mut stub| {
            let request = SlowLogRequest { since_us: since_us(id) };
            async move { stub.get_slow_log(request).await }
        })
        .await
    }

    /// Where each server's time has gone since it started, by the server's id.
    pub async fn times(&self) -> BTreeMap<u32, Result<Times>> {
        self.ask_each(|_, mut stub| async move { stub.get_times(Empty {}).await }).await
    }

    async fn ask_each<A, F: Future<Output = Result<Response<A>, Status>>>(
        &self,
        send: impl Fn(u32, Stub) -> F,
    ) -> BTreeMap<u32, Result<A>> {
        let calls = self.routes.servers().into_iter().map(|server| {
            let call = tokio::time::timeout(PATIENCE, send(server.id.0, server.stub()));
            async move {
                let silent = |_| Error::timed_out(format!("{} did not answer", server.url));
                let answer = call.await.map_err(silent).and_then(|answer| Ok(answer?.into_inner()));
                (server.id.0, answer)
            }
        });
        join_all(calls).await.into_iter().collect()
    }
}

/// A slow or failed search, as all of its servers logged it.
pub struct SlowSearch<'a> {
    /// The coordinator's span, which is the whole search.
    pub span: &'a Span,
    /// The slow visits of its other holders.
    pub visits: Vec<&'a Span>,
}

impl<'a> SlowSearch<'a> {
    /// The searches in `logs`, in the order in which they ended.
    pub fn join(logs: &'a [SlowLog]) -> Vec<Self> {
        let mut visits = BTreeMap::<&str, Vec<&Span>>::new();
        for visit in logs.iter().flat_map(|log| &log.visits) {
            visits.entry(&visit.ticket).or_default().push(visit);
        }
        let join = |span: &'a Span| Self {
            span,
            visits: visits.remove(&*span.ticket).unwrap_or_default(),
        };
        let mut searches: Vec<_> = logs.iter().flat_map(|log| &log.searches).map(join).collect();
        searches.sort_by_key(|search| search.span.end_us);
        searches
    }

    /// Where the search's time went: each part's name, its server and its milliseconds, which add
    /// up to the search's time.
    ///
    /// The coordinator counts all of its wait for other holders as `handoff`. Their logged visits
    /// take the place of as much of that as they can. What is left was spent in the network, in
    /// sockets, or in visits that were not logged, and has no server.
    pub fn parts(&self) -> Vec<(&'static str, Option<u32>, f64)> {
        let away_ms = self.span.parts.unwrap_or_default().handoff_ms;
        let visits_ms: f64 = self.visits.iter().map(|visit| visit.ms()).sum();
        // Visits can outlast the wait for them, if batons raced or the deadline passed.
        let scale = if visits_ms > away_ms { away_ms / visits_ms } else { 1.0 };
        let spans = self.visits.iter().map(|&visit| (visit, scale)).chain([(self.span, 1.0)]);
        let parts = spans.flat_map(|(span, scale)| {
            let parts = span.parts.unwrap_or_default().named();
            parts.map(|(part, ms)| (part, Some(span.server), ms * scale))
        });
        let rest = ("handoff", None, (away_ms - visits_ms).max(0.0));
        parts.filter(|&(part, ..)| part != "handoff").chain([rest]).collect()
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::SearchParts;

    use super::*;

    fn parts_after_a_visit_at_the_gate(gate_ms: f64) -> Vec<(&'static str, Option<u32>, f64)> {
        let span = |ticket: &str, server, parts| Span {
            ticket: ticket.to_owned(),
            server,
            parts: Some(parts),
            ..Span::default()
        };
        let search = SearchParts { walk_ms: 1.0, handoff_ms: 20.0, ..SearchParts::default() };
        let visit = SearchParts { gate_ms, ..SearchParts::default() };
        let logs = [
            SlowLog { searches: vec![span("a", 1, search)], ..SlowLog::default() },
            SlowLog {
                visits: vec![span("a", 2, visit), span("b", 2, visit)],
                ..SlowLog::default()
            },
        ];
        let [search] = &SlowSearch::join(&logs)[..] else { panic!("not one search") };
        search.parts().into_iter().filter(|&(.., ms)| ms > 0.0).collect()
    }

    #[test]
    fn a_later_holders_visit_explains_the_wait_for_it_and_no_more() {
        let walk = ("walk", Some(1), 1.0);
        let explained = [("gate", Some(2), 15.0), walk, ("handoff", None, 5.0)];
        assert_eq!(parts_after_a_visit_at_the_gate(15.0), explained);
        assert_eq!(parts_after_a_visit_at_the_gate(80.0), [("gate", Some(2), 20.0), walk]);
    }
}
