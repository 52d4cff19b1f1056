//! An area as a few rows, each with a width that is surely inside it and one beyond which nothing is. That tells
//! of most places, and of whole runs of keys, in integers alone.

use super::{Place, STEPS, gather};
use crate::keys::Span;

const ROWS: usize = 64;
/// A width allows for rounding by so many steps, and by this share.
const MARGIN: (f64, f64) = (4.0, 1e-6);
/// A run of keys is split so many times before it counts as lying on the border.
const SPLITS: u32 = 3;

#[derive(Clone, Debug)]
pub(super) struct Raster {
    /// The steps of the southern and the northern border, and the binary logarithm of a row's height.
    borders: [u32; 2],
    shift: u32,
    /// The step of the longitude from which widths count, to either side.
    middle: u32,
    inner: [u32; ROWS],
    outer: [u32; ROWS],
}

impl Raster {
    fn new([first, last]: [[u32; 2]; 2], middle: u32) -> Self {
        let shift = u32::BITS - (last[0].saturating_sub(first[0]) / ROWS as u32).leading_zeros();
        Self { borders: [first[0], last[0]], shift, middle, inner: [0; ROWS], outer: [0; ROWS] }
    }

    /// If it `has_gap`, some of what lies between the `corners` is outside.
    pub fn of_box(corners @ [first, last]: [[u32; 2]; 2], has_gap: bool) -> Self {
        let half = last[1].wrapping_sub(first[1]) / 2;
        let inner = if has_gap { 0 } else { half };
        let empty = Self::new(corners, first[1].wrapping_add(half));
        Self { inner: [inner; ROWS], outer: [half + 1; ROWS], ..empty }
    }

    /// `haversines` are those of two circles, just within its border and just beyond it.
    pub fn of_circle(corners: [[u32; 2]; 2], center: Place, haversines: [f64; 2]) -> Self {
        let mut raster = Self::new(corners, center.steps()[1]);
        let own = center.lat.to_radians();
        // For the edge of a row: its latitude, the haversine of that from the centre's, and its cosine.
        let edge = |row: usize| {
            let step = f64::from(raster.borders[0]) + ((row as u64) << raster.shift) as f64;
            let lat = ((step / STEPS).min(1.0) - 0.5) * std::f64::consts::PI;
            (lat, ((lat - own) / 2.0).sin().powi(2), lat.cos())
        };
        let edges: [_; ROWS + 1] = std::array::from_fn(edge);
        let width = |haversine: f64, cosine: f64| {
            let of_longitude = (haversine / (own.cos() * cosine)).clamp(0.0, 1.0);
            of_longitude.sqrt().asin() / std::f64::consts::PI * STEPS
        };
        for (row, [south, north]) in edges.array_windows().enumerate() {
            let spans = |lat| south.0 <= lat && lat <= north.0;
            let nearest = if spans(own) { 0.0 } else { south.1.min(north.1) };
            let widest = if spans(0.0) { 1.0 } else { south.2.max(north.2) };
            let inner = width(haversines[0] - south.1.max(north.1), widest);
            let outer = width(haversines[1] - nearest, south.2.min(north.2));
            raster.inner[row] = (inner * (1.0 - MARGIN.1) - MARGIN.0) as u32;
            raster.outer[row] = (outer * (1.0 + MARGIN.1) + MARGIN.0).min(STEPS) as u32;
        }
        raster
    }

    /// Whether the steps from one corner to the other are all in the area, or all outside it, if the rows tell.
    #[inline]
    pub fn has_box(&self, first: [u32; 2], last: [u32; 2]) -> Option<bool> {
        let [south, north] = self.borders;
        let (from, to) = (first[0].max(south), last[0].min(north));
        if from > to {
            return Some(false);
        }
        let row = |step: u32| ((step - south) >> self.shift) as usize;
        let rows = row(from)..=row(to);
        let west = i64::from(first[1].wrapping_sub(self.middle) as i32);
        let east = west + i64::from(last[1] - first[1]);
        // The far side of the world is near again.
        let (nearest, farthest) = (west.max(-east).min((1 << 32) - east), east.max(-west));
        if self.outer[rows.clone()].iter().all(|&outer| nearest > outer.into()) {
            return Some(false);
        }
        let is_between = south < first[0] && last[0] < north;
        (is_between && self.inner[rows].iter().all(|&inner| farthest < inner.into()))
            .then_some(true)
    }

    pub fn has_keys(&self, keys: Span) -> Option<bool> {
        self.has_run(keys, SPLITS)
    }

    fn has_run(&self, Span { first, last }: Span, splits: u32) -> Option<bool> {
        // The keys that share their leading bits make up a box.
        let free = u64::MAX.unbounded_shr((first ^ last).leading_zeros());
        let [low, high] = [first & !free, first | free].map(|key| [key >> 1, key].map(gather));
        self.has_box(low, high).or_else(|| {
            let (splits, middle) = (splits.checked_sub(1).filter(|_| free > 0)?, first | free >> 1);
            let known = self.has_run(Span { first, last: middle }, splits)?;
            self.has_run(Span { first: middle + 1, last }, splits).filter(|&other| other == known)
        })
    }
}
