//! One thread's share of a trial's searches: sending each, checking its reply and counting it.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use trellis_client::{Client, SearchRequest};

use super::pace::{open_loop, poisson};
use super::trial::{Pace, Run};
use crate::answers::{Sample, Span, check};
use crate::measure::{Ending, SearchTally};

pub struct Searcher<'a> {
    pub run: &'a Run<'a>,
    pub client: &'a Client,
    pub thread: u64,
    pub threads: u64,
}

impl Searcher<'_> {
    pub async fn drive(&self) -> Result<SearchTally> {
        let Run { trial, queries, clock, .. } = self.run;
        let (deadline, samples) = (trial.asking.deadline(), trial.samples.div_ceil(self.threads));
        let mut tally = SearchTally::new(trial.warm_up, deadline, samples as usize, self.thread);
        let mut numbers = (self.thread..queries.count()).step_by(self.threads as usize);
        match trial.pace {
            Pace::Open { per_s } => {
                let schedule = poisson(per_s / self.threads as f64, trial.end(), self.thread);
                open_loop(
                    *clock,
                    schedule.take_while(|_| !self.run.is_stopped()),
                    |due| {
                        self.search(numbers.next().expect("open loops have endless queries"), due)
                    },
                    |(sample, ending)| tally.record(sample, ending),
                )
                .await?;
            }
            Pace::Closed { in_flight } => {
                let searches = numbers
                    .map(|number| (number, clock.now()))
                    .take_while(|&(_, now)| now < trial.end() && !self.run.is_stopped())
                    .map(|(number, now)| self.search(number, now));
                let share = (in_flight + self.thread) / self.threads;
                let mut searches = futures::stream::iter(searches).buffer_unordered(share as usize);
                while let Some((sample, ending)) = searches.next().await {
                    tally.record(sample, ending);
                }
            }
        }
        Ok(tally)
    }

    async fn search(&self, number: u64, due: Duration) -> (Sample, Ending) {
        let Run { trial, target, queries, ledger, clock, .. } = self.run;
        let asking = trial.asking;
        let too_late = due + asking.deadline();
        let failed = |span, reason| {
            (Sample { number, due, span, hits: Vec::new() }, Ending::Failed { reason })
        };
        // Giving up on what can no longer be in time bounds the work of a generator that is behind.
        let now = clock.now();
        if now > too_late {
            return failed(Span { sent: now, answered: now }, "generator_behind");
        }
        let request = SearchRequest {
            vector: queries.get(number, due),
            k: asking.k,
            deadline_ms: asking.deadline_ms,
            beam: asking.beam,
            trace: true,
        };
        let sent = clock.now();
        let result = self.client.search(&target.name, request).await;
        let span = Span { sent, answered: clock.now() };
        let reply = match result {
            Ok(reply) => reply,
            Err(error) => return failed(span, error.code.name()),
        };
        match check(&reply.hits, asking.k as usize, span, ledger) {
            Err(breach) => (Sample { number, due, span, hits: Vec::new() }, Ending::Wrong(breach)),
            Ok(()) if span.answered > too_late => failed(span, "late"),
            Ok(()) => (
                Sample { number, due, span, hits: reply.hits },
                Ending::Replied { partial: reply.partial, trace: reply.trace.unwrap_or_default() },
            ),
        }
    }
}
