//! Polygons. As in GeoJSON, an edge is straight on a map of latitude against longitude.

use serde::{Deserialize, Serialize};

use super::Place;

/// Each *ring* ends with its first corner. The first ring is the outline, and any others are holes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Polygon(pub Vec<Vec<Place>>);

/// Which places a ring that crosses itself encloses, by the number of times that it winds round them.
#[derive(Clone, Copy)]
pub(crate) enum FillRule {
    NonZero,
    EvenOdd,
}

impl Polygon {
    pub fn corners(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    /// The south-western and the north-eastern corner of a box around it.
    pub fn bounds(&self) -> (Place, Place) {
        let none = (Place { lat: 90.0, lon: 180.0 }, Place { lat: -90.0, lon: -180.0 });
        self.0.iter().take(1).flatten().fold(none, |(low, high), &Place { lat, lon }| {
            let low = Place { lat: low.lat.min(lat), lon: low.lon.min(lon) };
            (low, Place { lat: high.lat.max(lat), lon: high.lon.max(lon) })
        })
    }

    /// Whether a place is inside, unless an edge may come within `margin` degrees of it.
    pub fn side(&self, rule: FillRule, place: Place, margin: f64) -> Option<bool> {
        let mut is_inside = !self.0.is_empty();
        for (nth, ring) in self.0.iter().enumerate() {
            let windings = winding_number(ring, place, margin)?;
            let encloses = match rule {
                FillRule::NonZero => windings != 0,
                FillRule::EvenOdd => windings % 2 != 0,
            };
            is_inside &= encloses == (nth == 0);
        }
        Some(is_inside)
    }
}

/// Of a ring's edges that pass due east of a place, how many more lead north than south.
fn winding_number(ring: &[Place], place: Place, margin: f64) -> Option<i32> {
    let spans = |a: f64, b: f64, at: f64| a.min(b) - margin <= at && at <= a.max(b) + margin;
    let mut windings = 0;
    for [from, to] in ring.array_windows().filter(|[a, b]| spans(a.lat, b.lat, place.lat)) {
        let (north, east) = (to.lat - from.lat, to.lon - from.lon);
        let to_the_left = east * (place.lat - from.lat) - north * (place.lon - from.lon);
        if to_the_left.abs() <= margin * (north.abs() + east.abs())
            && spans(from.lon, to.lon, place.lon)
        {
            return None;
        }
        let crosses = (from.lat > place.lat) != (to.lat > place.lat);
        if crosses && (to_the_left > 0.0) == (north > 0.0) {
            windings += north.signum() as i32;
        }
    }
    Some(windings)
}
