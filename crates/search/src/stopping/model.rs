//! Turns [`Evidence`] into the share of the results that is still missing. Each of two questions is
//! put to a bagged ensemble of Poisson regressions with one hidden layer. Their weights ship with
//! Trellis, and no collection changes them. `python -m hard.fit` makes them, from searches of some 250
//! data sets.
//!
//! Each member of an ensemble was fitted to a different sample of those data sets. So the members agree
//! on evidence that many data sets have given, and differ on evidence that is new. The estimate rises
//! with their disagreement, which makes a search of unfamiliar data work harder.

use std::array::from_fn;
use std::sync::LazyLock;

use trellis_vector::{ColumnTable, Scoring};

use super::evidence::{Evidence, OfEffort, Unsearched};

/// The estimate's logarithm is this many standard deviations above the mean of the members'.
const CAUTION: f32 = 3.0;
/// A search that has given up its margin multiplies the mean by no more than this. On the hardest
/// data, the mean is that many times too low after much work. On unfamiliar data the members
/// disagree more, and their margin sent walks on long after they had found everything.
const THRIFTY_FACTOR: f32 = 2.5;
/// Such a search still expects to have missed this share of its [yield](super::history).
const MISSED_PER_YIELD: f32 = 0.17;
/// A long walk with a low yield divides the estimate by up to this. On some data the estimate never
/// falls below a few percent. A high one is still believed, since results may hide in a few cells.
const MOST_OVERRULED: f32 = 4.0;
/// In a costly search, a high yield raises the estimate by up to this. The later holders of such a
/// search miss more than the model says.
const MOST_RAISED: f32 = 3.0;
/// This is added to each member's estimate before its logarithm is taken. Otherwise estimates of a
/// thousandth and a millionth, which are both negligible, would count as strong disagreement.
const NEGLIGIBLE: f32 = 0.0015;
const MEMBERS: usize = 8;
const UNITS: usize = 32;

static HERE: LazyLock<Ensemble> = LazyLock::new(|| Ensemble::new(include_bytes!("here.f32")));
static ELSEWHERE: LazyLock<Ensemble> =
    LazyLock::new(|| Ensemble::new(include_bytes!("elsewhere.f32")));

struct Ensemble {
    /// The input weights of every member's hidden units. The last input is always one.
    hidden: ColumnTable,
    outputs: [[f32; UNITS]; MEMBERS],
    intercepts: [f32; MEMBERS],
}

impl Ensemble {
    /// `bytes` has the intercepts, the outputs' weights, and then those of each hidden unit.
    fn new(bytes: &[u8]) -> Self {
        let weights = Vec::from_iter(bytes.as_chunks().0.iter().map(|&b| f32::from_le_bytes(b)));
        let (intercepts, rest) = weights.split_first_chunk().expect("whole weights");
        let (outputs, hidden) = rest.split_at(MEMBERS * UNITS);
        Self {
            hidden: ColumnTable::new(hidden.len() / outputs.len(), hidden),
            outputs: from_fn(|member| outputs.as_chunks().0[member]),
            intercepts: *intercepts,
        }
    }

    /// Returns the estimate with the margin that `thrift` leaves, and with the whole margin.
    fn predict(&self, mut inputs: Vec<f32>, thrift: f32) -> [f32; 2] {
        inputs.push(1.0);
        let negated_units = self.hidden.scores(Scoring::Dot, &inputs);
        let logarithms: [f32; MEMBERS] = from_fn(|member| {
            let units = negated_units[member * UNITS..].iter().zip(&self.outputs[member]);
            let sum: f32 = units.map(|(negated, weight)| (-negated).max(0.0) * weight).sum();
            ((self.intercepts[member] + sum).exp().min(1.0) + NEGLIGIBLE).ln()
        });
        let mean = logarithms.iter().sum::<f32>() / MEMBERS as f32;
        let squares = logarithms.iter().map(|log| (log - mean).powi(2));
        let deviation = (squares.sum::<f32>() / MEMBERS as f32).sqrt();
        let margin = CAUTION * deviation;
        [margin - thrift * (margin - THRIFTY_FACTOR.ln()).max(0.0), margin]
            .map(|margin| ((mean + margin).exp() - NEGLIGIBLE).clamp(0.0, 1.0))
    }
}

/// The share of the results that is in this holder's partitions, and that its walk has not scored.
pub(crate) fn missed_here(evidence: &Evidence) -> f32 {
    let OfEffort { thrift, recent_yield, .. } = evidence.effort;
    let [thrifty, cautious] = HERE.predict(inputs_here(evidence), thrift.of_search);
    let most = cautious * MOST_RAISED.powf(thrift.of_search);
    let by_yield = (MISSED_PER_YIELD * recent_yield).min(most);
    (thrifty / MOST_OVERRULED.powf(thrift.of_walk)).max(by_yield)
}

/// The share of the results that is in partitions that no holder has searched.
pub(crate) fn missed_elsewhere(evidence: &Evidence, unsearched: Unsearched) -> f32 {
    ELSEWHERE.predict(inputs_elsewhere(evidence, unsearched), evidence.effort.thrift.of_search)[0]
}

/// The model's inputs. Ratios become logarithms, and every input is clamped to the range that the
/// model was fitted to.
pub(crate) fn inputs_here(evidence: &Evidence) -> Vec<f32> {
    let Evidence { effort, best, edges, cells, samples, shape, collection } = evidence;
    let mut inputs = Vec::with_capacity(48);
    inputs.extend([
        log(effort.k, 0.0, 100.0),
        log(effort.width, 0.01, 200.0),
        log(effort.scanning, 0.03, 30.0),
        log(effort.earlier_holders, 1.0, 10.0),
        best.sightings_of_results,
        best.sightings,
        log(best.sighted_once, 0.01, 1.0),
        log(best.own, 0.02, 1.0),
        log(best.copies, 1.0, 1000.0),
        edges.local,
        edges.repeats,
        log(edges.slabs_reached, 1.0, 3000.0),
        signed_log(edges.mean_score, 300.0),
        edges.to_near_cells,
        edges.nearest_cells_missed,
        log(edges.results_missed, 0.01, 1.0),
        within(cells.here, 0.0, 1.0),
        log(cells.open, 0.01, 1.0),
        log(cells.unreached, 0.01, 1.0),
        log(cells.beyond, 0.003, 3.0),
        log(cells.near_slabs, 1.0, 300.0),
        log(samples.deviation, 0.1, 300.0),
        signed_log(samples.best, 300.0),
        signed_log(samples.to_nearest, 300.0),
        log(samples.to_farthest, 1.0, 100.0),
        signed_log(samples.rise.max(-1.0), 30.0),
        log(shape.spread_of_results, 0.3, 30.0),
        signed_log(shape.to_home, 30.0),
        log(shape.spread_of_cells, 0.1, 150.0),
        log(shape.code_error, 0.01, 30.0),
        log(shape.contrast, 0.001, 1.0),
        log(shape.outlier, 0.1, 20.0),
        log(shape.cell_spacing, 0.01, 1000.0),
        log(collection.cells, 1.0, 1500.0),
        log(collection.dim, 1.0, 1600.0),
        log(collection.home_size, 100.0, 30_000.0),
        log(effort.wanted, 0.01, 1.0),
        log(shape.lead_of_wanted, 0.3, 30.0),
    ]);
    inputs
}

pub(crate) fn inputs_elsewhere(evidence: &Evidence, unsearched: Unsearched) -> Vec<f32> {
    let Unsearched { by_edges, bold, cautious, nearest_rank } = unsearched;
    let mut inputs = inputs_here(evidence);
    inputs.extend([by_edges, bold, cautious].map(|guess| log(guess, 0.001, 3.0)));
    inputs.push(nearest_rank.map_or(1000.0, |rank| rank as f32 + 1.0).ln());
    inputs
}

/// Unlike `clamp`, this also turns a NaN into a limit.
fn within(value: f32, least: f32, most: f32) -> f32 {
    value.max(least).min(most)
}

fn log(value: f32, offset: f32, most: f32) -> f32 {
    (within(value, 0.0, most) + offset).ln()
}

fn signed_log(value: f32, most: f32) -> f32 {
    let size = within(value.abs(), 0.0, most);
    (size + (size * size + 1.0).sqrt()).ln().copysign(value)
}
