//! The result of a lookup, in a form that a client sends with its search so that the server need not
//! look again.
//!
//! It is sealed with a hash of the router and the point. So a server uses it only if its own lookup
//! would find the same, and a stale router or an outline costs time but never the home.

use arrayvec::ArrayVec;
use trellis_types::CellId;
use trellis_vector::Scoring;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};
use zerocopy::IntoBytes;

use super::stored::Stored;
use super::{NEAR_CELLS, NearCells, Router};

/// A point's near cells. The default is that of no point.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Route {
    seal: u64,
    cells: ArrayVec<CellId, NEAR_CELLS>,
}

impl Route {
    pub fn to_bytes(&self) -> Vec<u8> {
        let cells = self.cells.iter().flat_map(|cell| cell.0.to_le_bytes());
        self.seal.to_le_bytes().into_iter().chain(cells).collect()
    }

    /// Bytes that are malformed give the route of no point.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let Some((seal, cells)) = bytes.split_first_chunk() else { return Self::default() };
        let cells = cells.as_chunks().0.iter().map(|&cell| CellId(u32::from_le_bytes(cell)));
        Self { seal: u64::from_le_bytes(*seal), cells: cells.take(NEAR_CELLS).collect() }
    }
}

impl Router {
    /// Seals what [`Self::near_cells`] has found for a point.
    pub fn route(&self, scoring: Scoring, point: &[f32], near: &NearCells) -> Route {
        Route { seal: self.seal(scoring, point), cells: near.iter().map(|near| near.0).collect() }
    }

    /// As [`Self::near_cells`], but with no lookup if `route` is this router's for this point.
    pub fn follow(&self, scoring: Scoring, point: &[f32], route: &Route) -> NearCells {
        let is_own = route.seal == self.seal(scoring, point);
        let known = is_own.then(|| self.score_cells(scoring, point, &route.cells)).flatten();
        known.unwrap_or_else(|| self.near_cells(scoring, point))
    }

    fn seal(&self, scoring: Scoring, point: &[f32]) -> u64 {
        xxh3_64_with_seed(point.as_bytes(), self.digest ^ scoring as u64)
    }
}

pub(super) fn digest(stored: &Stored) -> u64 {
    let mut hasher = Xxh3::new();
    hasher.update(stored.of_cells.as_bytes());
    hasher.update(stored.group_of_cell.as_bytes());
    for level in &stored.levels {
        hasher.update(level.centroids.as_bytes());
        hasher.update(level.group_of.as_bytes());
        hasher.update(level.width.as_bytes());
    }
    hasher.digest()
}

#[cfg(test)]
mod tests {
    use trellis_types::format::{decode, encode};
    use trellis_vector::Scoring::L2;

    use super::*;

    #[test]
    fn a_route_is_followed_only_by_the_same_router_for_the_same_point() {
        let line =
            |step: f32| Router::of_cells(2, (0..200).map(|n| n as f32 * step).collect(), |_| false);
        let (router, other, [point, far]) = (line(1.0), line(0.5), [[9.2, 9.2], [90.2, 90.2]]);
        let copy: Router = decode(&encode(&router)).unwrap();
        // The wrong cells show whether the route was followed.
        let cells = copy.near_cells(L2, &far);
        let bytes = copy.route(L2, &point, &cells).to_bytes();
        let route = Route::from_bytes(&bytes);
        assert_eq!(router.follow(L2, &point, &route)[0].0, cells[0].0);

        assert_eq!(other.follow(L2, &point, &route), other.near_cells(L2, &point));
        assert_eq!(router.follow(L2, &[0.0; 2], &route), router.near_cells(L2, &[0.0; 2]));
        for cut in (0..bytes.len()).map(|length| Route::from_bytes(&bytes[..length])) {
            assert_eq!(router.follow(L2, &point, &cut), router.near_cells(L2, &point));
        }
    }
}
