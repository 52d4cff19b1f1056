//! Keeps [bare points](trellis_types::vectors) out of the hits.
//!
//! Once a collection has any, its searches get a filter. But this server's copy of the metadata may be from before that.
//! So until then a hit's payload is looked at if its distance is that of its stand-in, which costs almost nothing to see.

use trellis_api::Error;
use trellis_query::Near;
use trellis_search::EngineHit;
use trellis_types::vectors::{STAND_IN_AXES, stand_in};
use trellis_types::{Metric, Schema};

/// Far more than rounding can change a distance by, in proportion to the lengths of its vectors.
const TOLERANCE: f32 = 0.004;

/// Tells which of a search's hits may be bare.
pub struct BareWatch {
    schema: Schema,
    /// The query's first components, and its squared length. They are unknown if it is a stored point.
    query: Option<([f32; STAND_IN_AXES], f32)>,
}

impl BareWatch {
    pub fn new(schema: Schema, near: &Near) -> Self {
        let summary = |vector: &[f32]| {
            let first = std::array::from_fn(|axis| vector.get(axis).copied().unwrap_or(0.0));
            (first, vector.iter().map(|x| x * x).sum::<f32>())
        };
        let query = if let Near::Vector(vector) = near { Some(summary(vector)) } else { None };
        Self { schema, query: query.filter(|(_, squared)| squared.is_normal()) }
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

pub fn behind() -> Error {
    Error::unavailable(
        "this server has yet to hear that the collection has points with no vector; try again",
    )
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
