//! Polygons. As in GeoJSON, an edge is straight on a map of latitude against longitude.

use serde::{Deserialize, Serialize};

use super::Place;

/// Each *ring* ends with its first corner. The first ring is the outline, and any others are holes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Polygon(pub Vec<Vec<Place>>);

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
    pub fn side(&self, place: Place, margin: f64) -> Option<bool> {
        let mut is_inside = !self.0.is_empty();
        for (nth, ring) in self.0.iter().enumerate() {
            is_inside &= encloses(ring, place, margin)? == (nth == 0);
        }
        Some(is_inside)
    }
}

/// A ring encloses a place if an odd number of its edges pass due east of it.
fn encloses(ring: &[Place], place: Place, margin: f64) -> Option<bool> {
    let spans = |a: f64, b: f64, at: f64| a.min(b) - margin <= at && at <= a.max(b) + margin;
    let mut is_odd = false;
    for [from, to] in ring.array_windows().filter(|[a, b]| spans(a.lat, b.lat, place.lat)) {
        let (north, east) = (to.lat - from.lat, to.lon - from.lon);
        let to_the_left = east * (place.lat - from.lat) - north * (place.lon - from.lon);
        if to_the_left.abs() <= margin * (north.abs() + east.abs())
            && spans(from.lon, to.lon, place.lon)
        {
            return None;
        }
        let crosses = (from.lat > place.lat) != (to.lat > place.lat);
        is_odd ^= crosses && (to_the_left > 0.0) == (north > 0.0);
    }
    Some(is_odd)
}
