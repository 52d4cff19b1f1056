//! Places, and the boxes, circles and polygons that filters ask for.
//!
//! A place's key interleaves the bits of its two coordinates, each of 32 bits. So a square of the map is one span
//! of keys, a few squares cover an area, and a key gives its place to within a centimetre.

mod polygon;
mod raster;

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::polygon::FillRule;
pub(crate) use self::polygon::Polygon;
use self::raster::Raster;
use crate::keys::Span;

/// The mean radius, which Qdrant uses too.
const EARTH_M: f64 = 6_371_008.8;
/// A place is nearer than this to where its key says.
const KEY_ERROR_M: f64 = 0.02;
/// Near the antipode, the distance of a place is lost in rounding.
const LARGEST_SURE_RADIUS_M: f64 = 19_000_000.0;
/// A cover has at most so many squares along each side of a box.
const SQUARES_ACROSS: u32 = 4;
const STEPS: f64 = (1u64 << 32) as f64;
/// Neither coordinate of a place is as far as this from where its key says.
const KEY_ERROR_DEGREES: f64 = 360.0 / STEPS;

/// In degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub lat: f64,
    pub lon: f64,
}

impl Place {
    pub fn of(value: &Value) -> Option<Self> {
        let [lat, lon] = ["lat", "lon"].map(|name| value.get(name)?.as_f64());
        Some(Self { lat: lat?, lon: lon? })
            .filter(|it| it.lat.abs() <= 90.0 && it.lon.abs() <= 180.0)
    }

    pub fn key(self) -> u64 {
        interleave(self.steps())
    }

    /// Its row and column of the map. They keep the order of the coordinates.
    fn steps(self) -> [u32; 2] {
        [self.lat / 180.0, self.lon / 360.0].map(|turns| ((turns + 0.5) * STEPS) as u32)
    }

    fn at(steps: [u32; 2]) -> Self {
        let [lat, lon] = steps.map(|step| (f64::from(step) + 0.5) / STEPS - 0.5);
        Self { lat: lat * 180.0, lon: lon * 360.0 }
    }

    /// The haversine of the angle between two places.
    fn haversine(self, other: Self) -> f64 {
        let of = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
        of(other.lat - self.lat)
            + self.lat.to_radians().cos() * other.lat.to_radians().cos() * of(other.lon - self.lon)
    }
}

/// No border belongs to its shape.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Shape {
    /// It crosses the 180th meridian if its left is east of its right.
    Box {
        top_left: Place,
        bottom_right: Place,
    },
    Circle {
        center: Place,
        radius_m: f64,
    },
    /// Format 9's polygon, which leaves out what a ring encloses twice.
    Polygon(Polygon),
    /// Since format 10.
    NonZeroPolygon(Polygon),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Area {
    shape: Shape,
    #[serde(skip)]
    cover: OnceLock<Box<Cover>>,
}

/// What is worked out once on each server that tests keys.
#[derive(Clone, Debug)]
struct Cover {
    /// The first and the last steps of a box around the area. Its columns may wrap round.
    corners: [[u32; 2]; 2],
    spans: Vec<Span>,
    /// A key whose place has a smaller haversine than the first is in a circle, and one above the second is not.
    haversines: [f64; 2],
    raster: Raster,
}

impl PartialEq for Area {
    fn eq(&self, other: &Self) -> bool {
        self.shape == other.shape
    }
}

impl Area {
    pub(crate) fn new(shape: Shape) -> Self {
        Self { shape, cover: OnceLock::new() }
    }

    pub(crate) fn contains(&self, Place { lat, lon }: Place) -> bool {
        match self.shape {
            Shape::Box { top_left: from, bottom_right: to } => {
                let (is_east, is_west) = (from.lon < lon, lon < to.lon);
                to.lat < lat
                    && lat < from.lat
                    && if from.lon > to.lon { is_east || is_west } else { is_east && is_west }
            }
            Shape::Circle { center, radius_m } => {
                2.0 * center.haversine(Place { lat, lon }).sqrt().min(1.0).asin() * EARTH_M
                    < radius_m
            }
            Shape::NonZeroPolygon(ref polygon) | Shape::Polygon(ref polygon) => {
                polygon.side(self.fill_rule(), Place { lat, lon }, 0.0) == Some(true)
            }
        }
    }

    fn fill_rule(&self) -> FillRule {
        match self.shape {
            Shape::Polygon(_) => FillRule::EvenOdd,
            _ => FillRule::NonZero,
        }
    }

    /// Gives a polygon the meaning that it has in format 9.
    pub(crate) fn fill_by_even_odd(&mut self) {
        if let Shape::NonZeroPolygon(polygon) = &self.shape {
            self.shape = Shape::Polygon(polygon.clone());
        }
    }

    /// How many corners a polygon has, or zero.
    pub(crate) fn corners(&self) -> usize {
        match &self.shape {
            Shape::NonZeroPolygon(polygon) | Shape::Polygon(polygon) => polygon.corners(),
            _ => 0,
        }
    }

    /// They have the key of every place in the area, and of some beside it.
    pub(crate) fn spans(&self) -> &[Span] {
        &self.cover().spans
    }

    /// Whether the places with these keys are all in the area, or all outside it, if that is easily seen.
    #[inline]
    pub fn has_keys(&self, keys: Span) -> Option<bool> {
        match keys.first == keys.last {
            true => self.has_key(keys.first),
            false => self.cover().raster.has_keys(keys),
        }
    }

    /// Whether the place with this key is in the area, unless it is too near the border to tell.
    #[inline]
    pub fn has_key(&self, key: u64) -> Option<bool> {
        let Cover { corners: [first, last], haversines: [inner, outer], raster, .. } = self.cover();
        let steps = [key >> 1, key].map(gather);
        if let known @ Some(_) = raster.has_box(steps, steps) {
            return known;
        }
        let is_between =
            |at: usize| steps[at].wrapping_sub(first[at]) <= last[at].wrapping_sub(first[at]);
        if first[0] > last[0] || !is_between(0) || !is_between(1) {
            return Some(false);
        }
        match self.shape {
            Shape::Box { top_left, bottom_right } => {
                let [from, to] = [top_left, bottom_right].map(Place::steps);
                let is_clear = (0..2).all(|at| steps[at] != from[at] && steps[at] != to[at]);
                is_clear.then(|| self.contains(Place::at(steps)))
            }
            Shape::Circle { center, .. } => {
                let haversine = center.haversine(Place::at(steps));
                (haversine < *inner || haversine > *outer).then_some(haversine < *inner)
            }
            Shape::NonZeroPolygon(ref polygon) | Shape::Polygon(ref polygon) => {
                polygon.side(self.fill_rule(), Place::at(steps), KEY_ERROR_DEGREES)
            }
        }
    }

    #[inline]
    fn cover(&self) -> &Cover {
        self.cover.get_or_init(|| Box::new(Cover::of(&self.shape)))
    }
}

impl Cover {
    fn of(shape: &Shape) -> Self {
        let (south_west, north_east, haversines) = match *shape {
            Shape::NonZeroPolygon(ref polygon) | Shape::Polygon(ref polygon) => {
                let (south_west, north_east) = polygon.bounds();
                (south_west, north_east, [0.0; 2])
            }
            Shape::Box { top_left: from, bottom_right: to } => {
                (Place { lat: to.lat, ..from }, Place { lat: from.lat, ..to }, [0.0; 2])
            }
            Shape::Circle { center: Place { lat, lon }, radius_m } => {
                let inner_m = (radius_m - KEY_ERROR_M).clamp(0.0, LARGEST_SURE_RADIUS_M);
                let outer_m = if radius_m > LARGEST_SURE_RADIUS_M {
                    f64::MAX
                } else {
                    radius_m + KEY_ERROR_M
                };
                let haversine =
                    |angle: f64| if angle < 3.1 { (angle / 2.0).sin().powi(2) } else { 2.0 };
                let (angle, wrap) =
                    (outer_m / EARTH_M, |lon: f64| (lon + 180.0).rem_euclid(360.0) - 180.0);
                let width = (angle.sin() / lat.to_radians().cos()).asin().to_degrees();
                // Round a pole it has every longitude.
                let has_pole = lat.abs() + angle.to_degrees() >= 89.999;
                let [west, east] =
                    if has_pole { [-180.0, 180.0] } else { [lon - width, lon + width].map(wrap) };
                let [south, north] = [lat - angle.to_degrees(), lat + angle.to_degrees()];
                let haversines = [inner_m / EARTH_M, angle].map(haversine);
                (Place { lat: south, lon: west }, Place { lat: north, lon: east }, haversines)
            }
        };
        let [mut first, mut last] = [south_west, north_east].map(Place::steps);
        let lacks_a_sliver = south_west.lon > north_east.lon && first[1] == last[1];
        if lacks_a_sliver {
            (first[1], last[1]) = (0, u32::MAX);
        }
        let raster = match *shape {
            Shape::NonZeroPolygon(_) | Shape::Polygon(_) => Raster::of_box([first, last], true),
            Shape::Box { .. } => Raster::of_box([first, last], lacks_a_sliver),
            Shape::Circle { center, .. } => Raster::of_circle([first, last], center, haversines),
        };
        let mut spans = match first[1] <= last[1] {
            true => squares(first, last),
            false => [squares([first[0], 0], last), squares(first, [last[0], u32::MAX])].concat(),
        };
        spans.sort_unstable();
        spans.dedup_by(|next, kept| {
            let touches = next.first <= kept.last.saturating_add(1);
            kept.last = if touches { kept.last.max(next.last) } else { kept.last };
            touches
        });
        Self { corners: [first, last], spans, haversines, raster }
    }
}

/// The smallest equal squares, of which a few along each side cover a box.
fn squares(first: [u32; 2], last: [u32; 2]) -> Vec<Span> {
    let fits = |&bits: &u32| {
        (0..2).all(|at| (last[at] >> bits).saturating_sub(first[at] >> bits) < SQUARES_ACROSS)
    };
    let bits = (0..32).find(fits).expect("two squares span the map");
    let along =
        |at: usize| (first[at] >> bits..=last[at] >> bits).map(move |square| square << bits);
    let corners = along(0).flat_map(|row| along(1).map(move |column| interleave([row, column])));
    corners.map(|first| Span { first, last: first | ((1 << (2 * bits)) - 1) }).collect()
}

/// Each keeps every other group of 1, 2, 4, 8, 16 and 32 bits.
const GROUPS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0f0f_0f0f_0f0f_0f0f,
    0x00ff_00ff_00ff_00ff,
    0x0000_ffff_0000_ffff,
    0x0000_0000_ffff_ffff,
];

fn interleave([row, column]: [u32; 2]) -> u64 {
    let spread = |bits: u32| {
        (0..5).rev().fold(u64::from(bits), |all, at| (all | all << (1 << at)) & GROUPS[at])
    };
    spread(row) << 1 | spread(column)
}

/// Every other bit, from the lowest.
#[inline]
fn gather(key: u64) -> u32 {
    (0..5).fold(key & GROUPS[0], |all, at| (all | all >> (1 << at)) & GROUPS[at + 1]) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::covers;

    #[test]
    fn most_places_around_a_circle_need_no_trigonometry() {
        for (lat, radius_m) in [(52.5, 5e3), (-70.0, 9e5), (3.0, 4e6)] {
            let area = Area::new(Shape::Circle { center: Place { lat, lon: 179.99 }, radius_m });
            let Cover { corners: [first, last], raster, .. } = area.cover();
            let along = |at: usize, nth| {
                first[at].wrapping_add(last[at].wrapping_sub(first[at]) / 200 * nth)
            };
            let grid = (0..40_000).map(|nth| [along(0, nth / 200), along(1, nth % 200)]);
            let known = grid.filter_map(|steps| Some((steps, raster.has_box(steps, steps)?)));
            let checked =
                known.inspect(|&(steps, is_in)| assert_eq!(area.contains(Place::at(steps)), is_in));
            assert!(checked.count() > 36_000);
        }
    }

    #[test]
    fn a_key_never_contradicts_its_place_and_is_in_doubt_only_at_the_border() {
        let lats = [-90.0, -89.9, -33.3, -1e-9, 0.0, 1e-7, 0.01, 45.0, 45.04, 89.9999, 90.0];
        let lons = [-180.0, -179.99, -90.0, -1e-9, 0.0, 1e-7, 0.01, 7.0, 7.06, 179.999, 180.0];
        let places =
            Vec::from_iter(lats.iter().flat_map(|&lat| lons.map(|lon| Place { lat, lon })));
        let mut shapes = Vec::new();
        for &one in &places {
            let radii = [0.0, 0.01, 1500.0, 5e3, 6e6, 1.1e7, 1.95e7, 2.1e7, 1e300];
            shapes.extend(radii.map(|radius_m| Shape::Circle { center: one, radius_m }));
            shapes.extend(
                places.iter().map(|&other| Shape::Box { top_left: one, bottom_right: other }),
            );
        }
        for (at, corners) in places.array_windows::<3>().enumerate() {
            let far = places[(at * 37) % places.len()];
            let hole = vec![corners[0], corners[2], places[at / 2], corners[0]];
            let outline = [&corners[..], &[far, places[at / 3], corners[0]]].concat();
            shapes.push(Shape::NonZeroPolygon(Polygon(vec![outline.clone()])));
            shapes.push(Shape::NonZeroPolygon(Polygon(vec![outline, hole])));
        }
        let mut keys = Vec::from_iter(places.iter().map(|&place| (place.key(), place)));
        keys.sort_by_key(|&(key, _)| key);
        let far_from_borders = Place { lat: 20.5, lon: -40.25 };
        for area in shapes.into_iter().map(Area::new) {
            assert!(area.spans().len() <= 32 && area.has_key(far_from_borders.key()).is_some());
            for run in keys.windows(3) {
                let known = area.has_keys(Span { first: run[0].0, last: run[2].0 });
                assert!(
                    run.iter().all(|at| known != Some(!area.contains(at.1))),
                    "{:?}",
                    area.shape
                );
            }
            for &place in places.iter().chain([&far_from_borders]) {
                let is_in = area.contains(place);
                assert_ne!(
                    area.has_key(place.key()),
                    Some(!is_in),
                    "{place:?} in {:?}",
                    area.shape
                );
                assert!(
                    !is_in || covers(area.spans(), place.key()),
                    "{place:?} in {:?}",
                    area.shape
                );
            }
        }
    }
}
