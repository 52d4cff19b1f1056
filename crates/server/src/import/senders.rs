//! All of an import's importers, each of which sends rows of its own.

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::timeout;
use trellis_api::proto::import_event::Event;
use trellis_api::proto::import_step::Step;
use trellis_api::proto::{Empty, ImportIntake, ImportStage, ImportStart};
use trellis_api::{Error, Result};

use super::importer::{Importer, RowSample, out_of_turn};

/// A sender checks all of its rows before it calls, and some have more than others.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct Senders {
    count: u32,
    arrivals: mpsc::Receiver<(ImportStart, Importer)>,
    arrived: Vec<(ImportStart, Importer)>,
}

impl Senders {
    pub fn new(count: u32, arrivals: mpsc::Receiver<(ImportStart, Importer)>) -> Self {
        Self { count, arrivals, arrived: Vec::new() }
    }

    /// Waits until every sender is there. One that is lost must be started again.
    pub async fn gather(&mut self) -> Result<()> {
        self.take_in_arrivals();
        loop {
            let came = self.arrived.iter().filter(|(_, importer)| !importer.is_gone()).count();
            let (came, count) = (came as u64, u64::from(self.count));
            if count > 1 {
                self.show(ImportStage::Gathering, came, count);
            }
            if came == count {
                return Ok(());
            }
            let late = || Error::unavailable(format!("only {came} of the {count} senders came"));
            let arrival = timeout(ARRIVAL_TIMEOUT, self.arrivals.recv()).await;
            self.take_in(arrival.ok().flatten().ok_or_else(late)?);
        }
    }

    fn take_in(&mut self, arrival: (ImportStart, Importer)) {
        match self.arrived.binary_search_by_key(&arrival.0.sender, |(start, _)| start.sender) {
            Ok(lost) => self.arrived[lost] = arrival,
            Err(at) => self.arrived.insert(at, arrival),
        }
    }

    fn take_in_arrivals(&mut self) {
        while let Ok(arrival) = self.arrivals.try_recv() {
            self.take_in(arrival);
        }
    }

    /// How many rows they have announced.
    pub fn rows(&self) -> u64 {
        self.arrived.iter().fold(0, |sum, (start, _)| sum.saturating_add(start.rows))
    }

    pub fn is_staged(&self) -> bool {
        self.arrived.iter().any(|(start, _)| start.staged)
    }

    pub fn is_by_upserts(&self) -> bool {
        self.arrived.iter().any(|(start, _)| start.by_upserts)
    }

    /// Fails if the API key of any has been changed or removed.
    pub fn check_keys(&self) -> Result<()> {
        self.arrived.iter().try_for_each(|(_, importer)| importer.check_key())
    }

    /// Waits while the sender of a staged import writes to the hidden collection.
    pub async fn fill(&mut self) -> Result<()> {
        for (_, importer) in self.arrived.iter_mut().filter(|(start, _)| start.staged) {
            importer.tell(Event::Fill(Empty {})).await;
            let Step::Finished(_) = importer.next().await? else { return Err(out_of_turn()) };
        }
        Ok(())
    }

    pub fn can_resume(&self) -> bool {
        self.arrived.iter().all(|(start, _)| start.resumes)
    }

    /// The plan of the first sender that has one.
    pub async fn plan(&mut self, most_bytes: usize) -> Result<Option<Vec<u8>>> {
        match self.arrived.iter_mut().find(|(start, _)| start.has_plan) {
            Some((_, importer)) => importer.plan(most_bytes).await.map(Some),
            None => Ok(None),
        }
    }

    /// About `wanted` rows, from each sender in proportion to its own.
    pub async fn sample(&mut self, wanted: u64, dim: usize) -> Result<RowSample> {
        let (mut sample, rows) = (RowSample::default(), u128::from(self.rows().max(1)));
        // Growing by doubling would hold up to three times the sample.
        let _ = sample.vectors.try_reserve_exact((wanted as usize + self.arrived.len()) * dim);
        for (start, importer) in &mut self.arrived {
            let share = (u128::from(wanted) * u128::from(start.rows)).div_ceil(rows);
            importer.sample(share as u64, dim, &mut sample).await?;
        }
        Ok(sample)
    }

    /// Has each send all of its rows. The inner error is one that interrupted a sender.
    pub async fn send_rows(&mut self, intake: ImportIntake) -> Result<Result<()>> {
        if intake.round > 0 {
            self.gather().await?;
        }
        self.tell(Event::Intake(intake)).await;
        let answers = self.arrived.iter_mut().map(|(_, importer)| importer.next());
        let mut outcome = Ok(());
        for answer in join_all(answers).await {
            match answer {
                Ok(Step::Finished(_)) => {}
                Ok(Step::Interrupted(reason)) => outcome = Err(Error::unavailable(reason)),
                Err(lost) => outcome = Err(lost),
                _ => return Err(out_of_turn()),
            }
        }
        Ok(outcome)
    }

    pub async fn tell(&mut self, event: Event) {
        self.take_in_arrivals();
        join_all(self.arrived.iter().map(|(_, importer)| importer.tell(event.clone()))).await;
    }

    pub async fn fail(mut self, error: Error) {
        self.arrivals.close();
        self.take_in_arrivals();
        join_all(self.arrived.iter().map(|(_, importer)| importer.fail(error.clone()))).await;
    }

    pub fn show(&self, stage: ImportStage, done: u64, total: u64) {
        self.arrived.iter().for_each(|(_, importer)| importer.show(stage, done, total));
    }
}
