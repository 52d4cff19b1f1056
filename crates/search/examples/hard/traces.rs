//! Records what the stopping rule's model is asked in real searches, with the true answers, for
//! `python -m hard.fit`.
//!
//! A file is rows of f32: the collection's size, the query's number, its k, the holder's number, the
//! share of the search that the holder is responsible for, how many true results were missing, and
//! then the model's inputs.

use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use trellis_search::{EngineRequest, Question, RecordedAssessment, Recorder};
use trellis_standin::ExactNeighbour;
use trellis_types::{Address, PartitionId};

use crate::case::Kind;
use crate::rig::{Rig, request};
use crate::world::World;

/// A search has about this many rows at most. The last of each holder is always among them.
const ROWS_PER_SEARCH: usize = 40;
/// Successive queries take these values of k and of strictness in turn. The stricter searches
/// record what a walk finds after the point at which it would usually stop.
const KS: [usize; 10] = [10, 1, 100, 10, 1, 10, 30, 3, 10, 1];
const STRICTNESS: [f32; 3] = [1.0, 2.0, 4.0];

pub fn write(world: &World, kind: &Kind, path: &Path) -> Result<()> {
    let queries = kind.queries.par_chunks(world.schema.dim).zip(&kind.truth);
    let each = queries.enumerate().with_min_len(16);
    let (here, elsewhere): (Vec<_>, Vec<_>) = each
        .map_init(
            || world.rig(),
            |rig, (number, (query, truth))| record(world, rig, number, query, truth),
        )
        .unzip();
    for (end, rows) in [("here", here), ("elsewhere", elsewhere)] {
        let bytes: Vec<u8> = rows.into_iter().flatten().flat_map(f32::to_le_bytes).collect();
        std::fs::write(format!("{}.{end}", path.display()), bytes)?;
    }
    Ok(())
}

/// Makes one search. Returns the rows about walking on, and those about handing off.
fn record(
    world: &World,
    rig: &mut Rig,
    number: usize,
    query: &[f32],
    truth: &[ExactNeighbour],
) -> (Vec<f32>, Vec<f32>) {
    let (k, strictness) = (KS[number % KS.len()], STRICTNESS[number % STRICTNESS.len()]);
    let truth = results(world, truth, k);
    for engine in rig.engines.values_mut() {
        engine.recorder = Some(Recorder { truth: truth.clone(), records: Vec::new() });
    }
    let answer = rig.search(EngineRequest { strictness, ..request(query, k) }).expect("an answer");
    let recorders = rig.engines.values_mut().filter_map(|engine| engine.recorder.take());
    let mut records: Vec<RecordedAssessment> =
        recorders.flat_map(|recorder| recorder.records).collect();
    records.sort_by_key(|record| record.holder);

    let owner = |at: &Address| world.plan.owners[at.cell.0 as usize];
    let first_holder = |at: &Address| {
        answer.trace.servers.iter().position(|holder| world.servers_of(*at).contains(holder))
    };
    let (mut here, mut elsewhere) = (Vec::new(), Vec::new());
    let every = records.len().div_ceil(ROWS_PER_SEARCH);
    for (position, RecordedAssessment { holder, inputs, question }) in records.iter().enumerate() {
        let is_last = matches!(
            records.get(position + 1),
            Some(RecordedAssessment { question: Question::HandOff { .. }, .. })
        );
        let (rows, share, missing) = match question {
            Question::Walk { .. } if !is_last && !(position + number).is_multiple_of(every) => {
                continue;
            }
            Question::Walk { share, is_unseen } => {
                let own =
                    truth.iter().zip(is_unseen).filter(|(at, _)| first_holder(at) == Some(*holder));
                (&mut here, *share, own.filter(|&(_, &is_unseen)| is_unseen).count())
            }
            Question::HandOff { searched } => {
                // A listed long vector's gain comes from its own code, so the model need not
                // predict it.
                let is_far = |at: &&Address| {
                    !searched.contains(&PartitionId(1 + owner(at))) && !world.is_listed(**at)
                };
                (&mut elsewhere, 1.0, truth.iter().filter(is_far).count())
            }
        };
        rows.extend([world.addresses.len(), number, k, *holder].map(|count| count as f32));
        rows.extend([share, missing as f32]);
        rows.extend(inputs);
    }
    (here, elsewhere)
}

/// The vertices of the `k` true results. If several vectors tie for the last place, any of them
/// will do, so all of those are left out.
fn results(world: &World, truth: &[ExactNeighbour], k: usize) -> Vec<Address> {
    let last = truth[k - 1].distance;
    let is_equal = |near: &ExactNeighbour| (near.distance - last).abs() <= 1e-6 * last.abs();
    let is_tied = k > 1 && is_equal(&truth[k - 2]) || truth.get(k).is_some_and(is_equal);
    let needed = truth[..k].iter().filter(|near| !(is_tied && is_equal(near)));
    needed.map(|near| world.addresses[near.id as usize]).collect()
}
