//! A collection's settings: those that its owner chooses, and those that Trellis calibrates.

use serde::{Deserialize, Deserializer, Serialize};

pub const MAX_DIM: usize = 4096;
pub const MAX_K: usize = 1000;

/// How nearness is measured. Under every metric a smaller distance is nearer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// The squared Euclidean distance.
    #[default]
    L2,
    /// One minus the cosine of the angle.
    Cosine,
    /// The dot product, negated.
    Dot,
}

/// How the components of a vector are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Datatype {
    #[default]
    F32,
    F16,
}

/// What a collection's vectors are. It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    #[serde(deserialize_with = "dim_in_range")]
    pub dim: usize,
    pub metric: Metric,
    pub datatype: Datatype,
}

fn dim_in_range<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    let dim = Some(usize::deserialize(deserializer)?).filter(|dim| (1..=MAX_DIM).contains(dim));
    dim.ok_or_else(|| serde::de::Error::custom("the dimension is out of range"))
}

impl Schema {
    /// The size of one stored vector.
    pub fn vector_bytes(&self) -> usize {
        match self.datatype {
            Datatype::F32 => 4 * self.dim,
            Datatype::F16 => 2 * self.dim,
        }
    }
}

/// How hard a search for the ten nearest tries. Calibration fits it to the target recall.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tuning {
    /// How many candidates the walk keeps.
    pub beam: u32,
    /// Lets the beam narrow or widen, to hold what scores within this share of the k-th best.
    pub slack: Option<f32>,
    /// The baton moves only to a server that is expected to improve this many results.
    pub min_gain: f32,
    /// These settings were fitted to queries whose tenth neighbour is within this distance. A
    /// search that finds none so near works out for itself how far to look.
    pub familiar_distance: f32,
}

impl Tuning {
    pub fn is_calibrated(&self) -> bool {
        self.familiar_distance > f32::NEG_INFINITY
    }

    /// Settings that expand about `effort` times as many vertices, and pass the baton more readily.
    pub fn scaled(self, effort: f32) -> Self {
        Self {
            beam: (self.beam as f32 * effort).ceil() as u32,
            // Steps grow about as the slack to the power of one and a half.
            slack: self.slack.map(|slack| slack * effort.powf(2.0 / 3.0)),
            min_gain: self.min_gain / effort,
            ..self
        }
    }
}

impl Default for Tuning {
    /// Generous, for a collection that has not been calibrated. No query is familiar to it.
    fn default() -> Self {
        Self { beam: 128, slack: None, min_gain: 0.02, familiar_distance: f32::NEG_INFINITY }
    }
}
