//! The clients' requests. There are few ids, so that writes collide. The vectors are all different,
//! so that any vector that is read back identifies the write that it came from.

use std::collections::{BTreeMap, BTreeSet};

use trellis_node::Write;
use trellis_types::CollectionId;
use trellis_types::payload::Payload;

use crate::history::ClientCall;
use crate::rng::SeededRng;
use crate::scenario::Scenario;
use crate::wanted::{self, Wanted};

const CLUSTERS: usize = 6;
const VECTORS_PER_DRIFT: usize = 60;
/// Components are small multiples of `1 / GRID`, so that f16 holds them exactly.
const GRID: f32 = 128.0;
/// A fifth of all requests go to this many hot ids.
const HOT_IDS: usize = 8;
/// This share of overwrites put the new vector near the old one. The new vector then belongs in the
/// replies to searches for the old one, but is often in another partition.
const STEP_ASIDE_SHARE: f64 = 0.3;
/// No component is larger than this many steps of the grid.
const MAX_STEPS: i32 = 2000;

pub struct Workload {
    pub collection: CollectionId,
    pub is_running: bool,
    pub ids: u64,
    /// Whether most upserts have payloads, and clients change them.
    pub has_payloads: bool,
    /// How many payloads and changes have been made, each of which holds its own number.
    payloads: u64,
    centres: Vec<Vec<i32>>,
    /// Whether new vectors come from one cluster at a time, so that some cells grow and others
    /// empty.
    drifts: bool,
    used: BTreeSet<Vec<i32>>,
    /// Every vector that has been sent for each id, oldest first.
    sent: BTreeMap<u64, Vec<Vec<f32>>>,
}

impl Workload {
    pub fn new(scenario: &Scenario, rng: &mut SeededRng) -> Self {
        let mut centre = || (0..scenario.schema.dim).map(|_| around(0, 256, rng)).collect();
        Self {
            collection: CollectionId::default(),
            is_running: false,
            ids: 2 * scenario.imported,
            has_payloads: false,
            payloads: 0,
            centres: (0..CLUSTERS).map(|_| centre()).collect(),
            drifts: scenario.growth.is_some(),
            used: BTreeSet::new(),
            sent: BTreeMap::new(),
        }
    }

    pub fn next_call(&mut self, rng: &mut SeededRng) -> ClientCall {
        let id = self.id(rng);
        match rng.below(10) {
            0..4 => ClientCall::Write(vec![self.write(id, rng)]),
            4 => {
                let ids: BTreeSet<u64> = (0..rng.between(2..=8)).map(|_| self.id(rng)).collect();
                ClientCall::Write(ids.into_iter().map(|id| self.write(id, rng)).collect())
            }
            5..7 => ClientCall::Get(id.into()),
            _ => self.search_for(id, rng),
        }
    }

    pub fn next_change_of_payload(&mut self, rng: &mut SeededRng) -> Option<ClientCall> {
        self.payloads += 1;
        self.has_payloads.then(|| ClientCall::SetPayload(self.id(rng).into(), self.payloads))
    }

    /// A search like `call`, with a filter.
    pub fn filtered(&self, call: &ClientCall, rng: &mut SeededRng) -> Option<ClientCall> {
        let &ClientCall::Search { ref vector, k } = call else { return None };
        (self.has_payloads && rng.chance(0.5)).then(|| ClientCall::Filtered {
            vector: vector.clone(),
            k,
            wanted: Wanted::draw(rng),
        })
    }

    pub fn next_search(&mut self, rng: &mut SeededRng) -> ClientCall {
        self.search_for(self.id(rng), rng)
    }

    pub fn search_for(&mut self, id: u64, rng: &mut SeededRng) -> ClientCall {
        let latest = self.latest_vectors(id).next().cloned();
        search(latest.unwrap_or_else(|| self.new_vector(rng)), rng)
    }

    /// Requests that check an id after a write: searches for its last two vectors, and sometimes a
    /// get.
    pub fn probes(&self, id: u64, rng: &mut SeededRng) -> Vec<ClientCall> {
        let get = rng.chance(0.3).then_some(ClientCall::Get(id.into()));
        self.latest_vectors(id).take(2).map(|v| search(v.clone(), rng)).chain(get).collect()
    }

    /// Now and then, a search for the vector that an upsert is about to replace, to race with that
    /// upsert.
    pub fn rival_of(&self, call: &ClientCall, rng: &mut SeededRng) -> Option<ClientCall> {
        let ClientCall::Write(writes) = call else { return None };
        let Write::Upsert { id, .. } = writes[0] else { return None };
        let old = self.latest_vectors(id.to_integer()).nth(1).filter(|_| rng.chance(0.5))?;
        Some(search(old.clone(), rng))
    }

    /// The rows of an import, whose ids are their positions.
    pub fn rows(&mut self, rng: &mut SeededRng) -> Vec<Vec<f32>> {
        (0..self.ids / 2).map(|id| self.vector_for(id, rng)).collect()
    }

    fn vector_for(&mut self, id: u64, rng: &mut SeededRng) -> Vec<f32> {
        let last = self.latest_vectors(id).next().filter(|_| rng.chance(STEP_ASIDE_SHARE));
        let vector = match last.cloned() {
            Some(last) => self.vector_beside(&last, rng),
            None => self.new_vector(rng),
        };
        self.sent.entry(id).or_default().push(vector.clone());
        vector
    }

    fn latest_vectors(&self, id: u64) -> impl Iterator<Item = &Vec<f32>> {
        self.sent.get(&id).into_iter().flatten().rev()
    }

    fn id(&self, rng: &mut SeededRng) -> u64 {
        let ids = if rng.chance(0.2) { HOT_IDS } else { self.ids as usize };
        rng.below(ids) as u64
    }

    fn write(&mut self, id: u64, rng: &mut SeededRng) -> Write {
        match rng.chance(0.3) {
            true => Write::Delete { id: id.into() },
            false if self.has_payloads && rng.chance(0.7) => {
                self.payloads += 1;
                let padding = "x".repeat(rng.pick(&[0, 10, 100, 700]));
                let members = wanted::members(self.payloads);
                let json = &format!(r#"{{"upsert":"{}{padding}",{members}}}"#, self.payloads);
                let payload = Payload { id_text: "", json }.encode().into();
                Write::Upsert { id: id.into(), vector: self.vector_for(id, rng), payload }
            }
            false => Write::upsert(id.into(), self.vector_for(id, rng)),
        }
    }

    /// An unused vector, which is usually from a cluster and now and then an outlier.
    fn new_vector(&mut self, rng: &mut SeededRng) -> Vec<f32> {
        loop {
            let spread = if rng.chance(0.03) { 1700 } else { 200 };
            let drifted = self.used.len() / VECTORS_PER_DRIFT % CLUSTERS;
            let centre = &self.centres[if self.drifts { drifted } else { rng.below(CLUSTERS) }];
            let steps: Vec<i32> = centre.iter().map(|&at| around(at, spread, rng)).collect();
            if let Some(vector) = self.take_if_unused(steps) {
                return vector;
            }
        }
    }

    fn vector_beside(&mut self, vector: &[f32], rng: &mut SeededRng) -> Vec<f32> {
        loop {
            let spread = rng.pick(&[30, 100, 200]);
            let step =
                |&x: &f32| around((x * GRID) as i32, spread, rng).clamp(-MAX_STEPS, MAX_STEPS);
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

fn around(centre: i32, spread: usize, rng: &mut SeededRng) -> i32 {
    centre + rng.between(0..=2 * spread) as i32 - spread as i32
}

fn search(vector: Vec<f32>, rng: &mut SeededRng) -> ClientCall {
    ClientCall::Search { vector, k: rng.pick(&[1, 5, 10]) }
}
