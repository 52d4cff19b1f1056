//! Keeps [bare points](trellis_types::vectors) out of the hits.
//!
//! A filter would do that, but a filtered search takes more effort, and few queries are near a stand-in. So a hit's payload is
//! looked at if its distance is that of its stand-in, which costs almost nothing to see. Only a search that meets a bare point
//! is made again with the filter. Where many do, searches begin with it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};

use trellis_api::{Error, Result};
use trellis_query::Near;
use trellis_search::EngineHit;
use trellis_types::vectors::{STAND_IN_AXES, is_bare, stand_in};
use trellis_types::{CollectionId, Metric, Schema};

/// Far more than rounding can change a distance by, in proportion to the lengths of its vectors.
const TOLERANCE: f32 = 0.004;
/// Collections that agree in their ids modulo this share one score.
const SCORES: usize = 256;
/// A score rises by two steps with a search that meets a bare point, and falls by one with any other. So it stays high if
/// over a third do.
const STEP: u8 = 8;
const FILTER_ABOVE: u8 = 4 * STEP;

/// Tells which of a search's hits may be bare.
pub struct BareWatch {
    schema: Schema,
    /// The query's first components, and its squared length. They are unknown if it is a stored point.
    query: Option<([f32; STAND_IN_AXES], f32)>,
    has_met: AtomicBool,
}

impl BareWatch {
    pub fn new(schema: Schema, near: &Near) -> Self {
        let summary = |vector: &[f32]| {
            let first = std::array::from_fn(|axis| vector.get(axis).copied().unwrap_or(0.0));
            (first, vector.iter().map(|x| x * x).sum::<f32>())
        };
        let query = if let Near::Vector(vector) = near { Some(summary(vector)) } else { None };
        let query = query.filter(|(_, squared)| squared.is_normal());
        Self { schema, query, has_met: AtomicBool::new(false) }
    }

    /// Ends the search if a hit's stored payload shows it to be bare. No client sees that error.
    pub fn examine(&self, stored: &[u8]) -> Result<()> {
        if !is_bare(stored) {
            return Ok(());
        }
        self.has_met.store(true, Relaxed);
        Err(Error::internal("a hit has no vector"))
    }

    pub fn has_met(&self) -> bool {
        self.has_met.load(Relaxed)
    }

    pub fn suspects(&self, hit: &EngineHit) -> bool {
        let Some((query, squared)) = self.query else { return true };
        let own = stand_in(hit.id);
        let own = &own[..self.schema.dim.min(STAND_IN_AXES)];
        let dot = |other: &[f32]| own.iter().zip(other).map(|(a, b)| a * b).sum::<f32>();
        let lengths = squared.sqrt() * dot(own).sqrt();
        let (distance, scale) = match self.schema.metric {
            Metric::L2 => (squared - 2.0 * dot(&query) + dot(own), squared + dot(own)),
            Metric::Cosine => (1.0 - dot(&query) / lengths, 1.0),
            Metric::Dot => (-dot(&query), lengths),
        };
        !distance.is_finite() || (hit.distance - distance).abs() <= TOLERANCE * scale
    }
}

/// How often this server's searches have lately met bare points, by collection.
pub struct BareScores([AtomicU8; SCORES]);

impl Default for BareScores {
    fn default() -> Self {
        Self([const { AtomicU8::new(0) }; SCORES])
    }
}

impl BareScores {
    fn of(&self, collection: CollectionId) -> &AtomicU8 {
        &self.0[collection.0 as usize % SCORES]
    }

    /// Whether the next search should begin with the filter. Now and then one does without, to see if that is still so.
    pub fn call_for_filter(&self, collection: CollectionId) -> bool {
        let lowered = |score| (score > FILTER_ABOVE).then(|| score - 1);
        self.of(collection).fetch_update(Relaxed, Relaxed, lowered).is_ok()
    }

    /// Notes how a search without the filter has ended.
    pub fn note(&self, collection: CollectionId, has_met_bare: bool) {
        let changed = |score: u8| match has_met_bare {
            true => Some(score.min(FILTER_ABOVE) + 2 * STEP),
            false => (score > 0).then(|| score.saturating_sub(STEP)),
        };
        _ = self.of(collection).fetch_update(Relaxed, Relaxed, changed);
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::{Datatype, PointKey};
    use trellis_vector::Space;

    use super::*;

    #[test]
    fn every_stand_in_is_suspected_and_a_near_hit_is_not() {
        let spaces = [Metric::L2, Metric::Cosine, Metric::Dot].into_iter().flat_map(|metric| {
            [(3, Datatype::F32), (96, Datatype::F16)].map(|(dim, datatype)| Schema {
                dim,
                metric,
                datatype,
            })
        });
        for (schema, id) in spaces.flat_map(|schema| (0..200).map(move |id| (schema, id))) {
            let (space, key) = (Space::new(schema), PointKey::integer(id));
            let query = Vec::from_iter(
                (0..schema.dim).map(|axis| ((axis as u64 + id) as f32).sin() * 30.0),
            );
            let own = Vec::from_iter(stand_in(key).into_iter().chain([0.0; 96]).take(schema.dim));
            let watch = BareWatch::new(schema, &Near::Vector(query.clone()));
            let hit = |vector| EngineHit {
                id: key,
                distance: space.distance(&query, &space.store(vector).unwrap()),
                payload: None,
            };
            assert!(watch.suspects(&hit(&own)), "{schema:?} {id}");
            assert!(schema.dim == 3 || !watch.suspects(&hit(&query)), "{schema:?} {id}");
        }
    }
}
