//! What clients ask for: few ids, so that writes collide, and vectors that are all different, so
//! that whatever is read back names the write that it came from.

use std::collections::{BTreeMap, BTreeSet};

use trellis_node::Write;
use trellis_types::CollectionId;

use crate::dice::Dice;
use crate::history::Call;
use crate::scenario::Scenario;

const CLUSTERS: usize = 6;
const VECTORS_PER_DRIFT: usize = 60;
/// Components are whole multiples of one over this, and small, so that f16 holds them exactly.
const GRID: f32 = 128.0;
/// A fifth of all requests go to these many ids.
const HOT_IDS: usize = 8;
/// This share of overwrites put the new vector near the old one. It then belongs in the replies to
/// searches for the old one, but is often in another partition.
const STEP_ASIDE_SHARE: f64 = 0.3;
/// No component is larger than this many steps of the grid.
const MAX_STEPS: i32 = 2000;

pub struct Workload {
    pub collection: CollectionId,
    pub is_running: bool,
    pub ids: u64,
    centres: Vec<Vec<i32>>,
    /// New vectors come from one cluster at a time, so that cells swell and empty.
    drifts: bool,
    used: BTreeSet<Vec<i32>>,
    /// Every vector that has been sent for each id, oldest first.
    sent: BTreeMap<u64, Vec<Vec<f32>>>,
}

impl Workload {
    pub fn new(scenario: &Scenario, dice: &mut Dice) -> Self {
        let mut centre = || (0..scenario.schema.dim).map(|_| around(0, 256, dice)).collect();
        Self {
            collection: CollectionId::default(),
            is_running: false,
            ids: 2 * scenario.imported,
            centres: (0..CLUSTERS).map(|_| centre()).collect(),
            drifts: scenario.growth.is_some(),
            used: BTreeSet::new(),
            sent: BTreeMap::new(),
        }
    }

    pub fn next_call(&mut self, dice: &mut Dice) -> Call {
        let id = self.id(dice);
        match dice.below(10) {
            0..4 => Call::Write(vec![self.write(id, dice)]),
            4 => {
                let ids: BTreeSet<u64> = (0..dice.between(2..=8)).map(|_| self.id(dice)).collect();
                Call::Write(ids.into_iter().map(|id| self.write(id, dice)).collect())
            }
            5..7 => Call::Get(id),
            _ => {
                let latest = self.latest_vectors(id).next().cloned();
                search(latest.unwrap_or_else(|| self.new_vector(dice)), dice)
            }
        }
    }

    /// Looks for an id where it was last put, and where it was before that.
    pub fn probes(&self, id: u64, dice: &mut Dice) -> Vec<Call> {
        let get = dice.chance(0.3).then_some(Call::Get(id));
        self.latest_vectors(id).take(2).map(|v| search(v.clone(), dice)).chain(get).collect()
    }

    /// Now and then, a search for the vector that an upsert is about to replace.
    pub fn rival_of(&self, call: &Call, dice: &mut Dice) -> Option<Call> {
        let Call::Write(writes) = call else { return None };
        let Write::Upsert { id, .. } = writes[0] else { return None };
        let old = self.latest_vectors(id).nth(1).filter(|_| dice.chance(0.5))?;
        Some(search(old.clone(), dice))
    }

    /// The rows of an import, whose ids are their positions.
    pub fn rows(&mut self, dice: &mut Dice) -> Vec<Vec<f32>> {
        (0..self.ids / 2).map(|id| self.vector_for(id, dice)).collect()
    }

    fn vector_for(&mut self, id: u64, dice: &mut Dice) -> Vec<f32> {
        let last = self.latest_vectors(id).next().filter(|_| dice.chance(STEP_ASIDE_SHARE));
        let vector = match last.cloned() {
            Some(last) => self.vector_beside(&last, dice),
            None => self.new_vector(dice),
        };
        self.sent.entry(id).or_default().push(vector.clone());
        vector
    }

    fn latest_vectors(&self, id: u64) -> impl Iterator<Item = &Vec<f32>> {
        self.sent.get(&id).into_iter().flatten().rev()
    }

    fn id(&self, dice: &mut Dice) -> u64 {
        let ids = if dice.chance(0.2) { HOT_IDS } else { self.ids as usize };
        dice.below(ids) as u64
    }

    fn write(&mut self, id: u64, dice: &mut Dice) -> Write {
        match dice.chance(0.3) {
            true => Write::Delete { id },
            false => Write::Upsert { id, vector: self.vector_for(id, dice) },
        }
    }

    /// Mostly from a cluster, and now and then an outlier.
    fn new_vector(&mut self, dice: &mut Dice) -> Vec<f32> {
        loop {
            let spread = if dice.chance(0.03) { 1700 } else { 200 };
            let drifted = self.used.len() / VECTORS_PER_DRIFT % CLUSTERS;
            let centre = &self.centres[if self.drifts { drifted } else { dice.below(CLUSTERS) }];
            let steps: Vec<i32> = centre.iter().map(|&at| around(at, spread, dice)).collect();
            if let Some(vector) = self.take_if_unused(steps) {
                return vector;
            }
        }
    }

    fn vector_beside(&mut self, vector: &[f32], dice: &mut Dice) -> Vec<f32> {
        loop {
            let spread = dice.pick(&[30, 100, 200]);
            let step =
                |&x: &f32| around((x * GRID) as i32, spread, dice).clamp(-MAX_STEPS, MAX_STEPS);
            if let Some(vector) = self.take_if_unused(vector.iter().map(step).collect()) {
                return vector;
            }
        }
    }

    fn take_if_unused(&mut self, steps: Vec<i32>) -> Option<Vec<f32>> {
        let is_new = steps.iter().any(|&step| step != 0) && self.used.insert(steps.clone());
        is_new.then(|| steps.into_iter().map(|step| step as f32 / GRID).collect())
    }
}

fn around(centre: i32, spread: usize, dice: &mut Dice) -> i32 {
    centre + dice.between(0..=2 * spread) as i32 - spread as i32
}

fn search(vector: Vec<f32>, dice: &mut Dice) -> Call {
    Call::Search { vector, k: dice.pick(&[1, 5, 10]) }
}
