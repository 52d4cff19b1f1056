//! Has a collection calibrated again when it has changed, and for the first time if it began empty.
//!
//! The leader of the metadata gathers some rows from every partition. Its host then searches for
//! them, as at the end of an import, and the settings that it finds go into the metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_cluster::{Basis, Command};
use trellis_graph::State;
use trellis_store::Index;
use trellis_types::{CollectionId, Moment, PartitionId, ServerId, Tuning};
use trellis_vector::Space;

use super::Member;
use crate::wire::GrowthMessage;
use crate::{Lane, Output, PROBES, Probe};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const GATHER_WITHIN: Duration = Duration::from_secs(10);
/// A collection that never stops changing is left alone for this long between calibrations.
const REST: Duration = Duration::from_secs(3);
/// A small collection's generations are over sooner than a calibration, so it waits for them. One
/// with this many times the least number of rows may never be at rest while it is being loaded.
const IN_FLUX_FROM: u64 = 10;

/// One collection is calibrated at a time, and they take turns.
#[derive(Default)]
pub(super) struct Calibrator {
    attempt: Option<Attempt>,
    /// The collection that was calibrated last, and when the next may begin.
    last: Option<CollectionId>,
    rest_until: Moment,
    /// The partitions whose rows this server is reading for another.
    reading: BTreeSet<PartitionId>,
}

struct Attempt {
    collection: CollectionId,
    basis: Basis,
    /// `None` once the host has the probes.
    gathering: Option<Gathering>,
}

struct Gathering {
    awaited: BTreeSet<PartitionId>,
    probes: Vec<Probe>,
    ask_at: Moment,
    deadline: Moment,
}

/// The side of the metadata's leader.
impl Member {
    pub(super) fn tend_calibration(&mut self, min_writes: u64) {
        let mut due = Vec::new();
        for (id, collection) in self.metadata.clone().visible_collections() {
            let Some(present) = self.basis_of(id) else { continue };
            if collection.tuning.is_calibrated() && collection.basis.is_outgrown_at(present.rows) {
                self.propose_unasked(Command::Tune(id, Tuning::default(), Basis::default()));
                continue;
            }
            let is_changing = self.grower.draft.is_some() || !collection.is_settled();
            let least = if is_changing { IN_FLUX_FROM * min_writes } else { min_writes };
            if present.rows >= least && collection.needs_calibration(present, min_writes) {
                due.push((id, present));
            }
        }
        let calibrator = &mut self.grower.calibrator;
        let next = due.iter().find(|&&(id, _)| Some(id) > calibrator.last).or(due.first());
        if let Some(&(collection, basis)) = next
            && calibrator.attempt.is_none()
            && self.cx.now >= calibrator.rest_until
        {
            let ask_at = self.cx.now;
            let deadline = self.cx.now + GATHER_WITHIN;
            let partitions = &self.collections.open[&collection].layout.partitions;
            let awaited = partitions.iter().copied().collect();
            let gathering = Some(Gathering { awaited, probes: Vec::new(), ask_at, deadline });
            calibrator.attempt = Some(Attempt { collection, basis, gathering });
        }
        self.gather_probes();
    }

    /// How a collection stands, if every partition's leader has said.
    pub(super) fn basis_of(&self, id: CollectionId) -> Option<Basis> {
        let reports = self.live_servers().into_iter().filter_map(|s| self.report_of(s, id));
        let led: BTreeMap<_, _> = reports.flat_map(|r| &r.led).map(|(p, led)| (p, led)).collect();
        let reshapings = self.metadata.collections.get(&id)?.reshapings;
        let mut basis = Basis { reshapings, ..Basis::default() };
        for partition in &self.collections.open.get(&id)?.layout.partitions {
            let progress = led.get(partition)?;
            basis.rows = basis.rows.saturating_add(progress.rows());
            basis.writes = basis.writes.saturating_add(progress.writes_ever);
        }
        Some(basis)
    }

    fn gather_probes(&mut self) {
        let Some(Attempt { collection, basis, gathering: Some(gathering) }) =
            &mut self.grower.calibrator.attempt
        else {
            return;
        };
        if self.cx.now >= gathering.deadline {
            let collection = *collection;
            return self.handle_calibrated(collection, None);
        }
        if self.cx.now < gathering.ask_at {
            return;
        }
        gathering.ask_at = self.cx.now + ASK_AGAIN_AFTER;
        let collection = *collection;
        let one_in = (basis.rows / PROBES as u64).max(1);
        for partition in gathering.awaited.clone() {
            if let Some(leader) = self.groups.leader(partition) {
                let question = GrowthMessage::WantProbes { collection, partition, one_in };
                self.send_growth(leader, question);
            }
        }
    }

    pub(super) fn handle_probes(&mut self, partition: PartitionId, probes: Vec<Probe>) {
        let Some(Attempt { collection, gathering, .. }) = &mut self.grower.calibrator.attempt
        else {
            return;
        };
        if let (Some(open), Some(gathering)) =
            (self.collections.open.get(collection), gathering.as_mut())
            && gathering.awaited.remove(&partition)
        {
            let is_sound = |probe: &Probe| open.space.check_query(&probe.vector).is_ok();
            gathering.probes.extend(probes.into_iter().filter(is_sound).take(2 * PROBES));
        }
        if let Some(Gathering { probes, .. }) = gathering.take_if(|done| done.awaited.is_empty()) {
            self.cx.outputs.push(Output::Calibrate(*collection, probes));
        }
    }

    pub(in crate::member) fn handle_calibrated(
        &mut self,
        collection: CollectionId,
        tuning: Option<Tuning>,
    ) {
        let calibrator = &mut self.grower.calibrator;
        let attempt = calibrator.attempt.take_if(|attempt| attempt.collection == collection);
        let Some(Attempt { basis, .. }) = attempt else { return };
        calibrator.last = Some(collection);
        calibrator.rest_until = self.cx.now + REST;
        // A server that has lost the lead meanwhile has no reports, and so leaves it to the next.
        if let (Some(tuning), Some(present)) = (tuning, self.basis_of(collection))
            && !basis.is_outgrown_at(present.rows)
        {
            tracing::info!(%collection, basis.rows, ?tuning, "calibrated");
            self.propose(None, Command::Tune(collection, tuning, basis));
        }
    }
}

/// Any server's side.
impl Member {
    pub(super) fn read_probes(
        &mut self,
        asker: ServerId,
        collection: CollectionId,
        partition: PartitionId,
        one_in: u64,
    ) {
        let (Some(open), Some(index)) =
            (self.collections.open.get(&collection), self.partitions.index(partition))
        else {
            return;
        };
        if open.layout.partitions.contains(&partition)
            && self.grower.calibrator.reading.insert(partition)
        {
            let space = open.space.clone();
            let index = index.read().clone();
            let read = move || probes_of(&index, &space, one_in.max(1) as usize);
            self.cx.spawn(Lane::Transfer, read, move |member, probes| {
                member.grower.calibrator.reading.remove(&partition);
                member.send_growth(asker, GrowthMessage::Probes { partition, probes });
            });
        }
    }
}

/// Blocks on the disk. A record that cannot be read is left to the scrub.
fn probes_of(index: &Index, space: &Space, one_in: usize) -> Vec<Probe> {
    let live = index.graph.addresses(State::Wired).chain(index.graph.addresses(State::Fresh));
    let probe = |address| {
        let record = index.locate(address)?.read().ok()?;
        Some(Probe { id: record.id, address, vector: space.load(&record.vector) })
    };
    live.skip(one_in / 2).step_by(one_in).take(2 * PROBES).filter_map(probe).collect()
}
