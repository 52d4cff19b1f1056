//! Made-up queries that are only faintly like an outlier.
//!
//! No edge or centroid leads from such a query to its nearest vector, and the lists of outliers have limited room.
//! Nothing in one search shows what it has missed, and clients may send too few of them to fill a bin. So a
//! collection tries them on itself, and searches that look like them take the rung that they need.

use trellis_store::SharedIndex;
use trellis_types::Address;
use trellis_vector::{Scoring, squared_offset};

use crate::CollectionView;

/// A blend's outlier is the farthest from its anchor of so many vertices.
const DRAWN: usize = 512;
/// A list has a vertex if one of its codes is within this share of that squared distance.
const LISTED_WITHIN: f32 = 0.1;
/// The outlier's share of the blend. With much less, the ordinary row's neighbours would be nearer.
const OUTLIERS_SHARE: f32 = 0.55;

/// The farthest vertex that no list has, among a sample of this server's, and its replica.
pub fn unlisted_outlier(
    collection: &CollectionView,
    random: usize,
) -> Option<(&SharedIndex, Address)> {
    let mut drawn = Vec::new();
    for replica in collection.local.values() {
        let graph = &replica.read().graph;
        let step = (graph.counts().slots() * collection.local.len()).div_ceil(DRAWN).max(1);
        let mut next = random % step;
        for slab in graph.all_slabs() {
            while next < slab.slots() {
                let offset = slab.state(next).is_live().then(|| squared_offset(slab.code(next)));
                drawn.extend(offset.map(|offset| (offset, &**replica, slab.id().address(next))));
                next += step;
            }
            next -= slab.slots();
        }
    }
    drawn.sort_by(|a, b| b.0.total_cmp(&a.0));
    drawn.into_iter().find_map(|(offset, replica, vertex)| {
        let (point, bound) = (replica.read().graph.point(vertex)?, (LISTED_WITHIN * offset, 0.0));
        let is_unlisted = collection.long.iter().map(|list| &list.far_groups).all(|list| {
            list.better_than(Scoring::L2, &point, bound).is_empty()
                && list.strays_better_than(Scoring::L2, &point, bound).is_empty()
        });
        is_unlisted.then_some((replica, vertex))
    })
}

pub fn blend(outlier: &[f32], ordinary: &[f32]) -> Vec<f32> {
    let mix = |(far, usual)| OUTLIERS_SHARE * far + (1.0 - OUTLIERS_SHARE) * usual;
    outlier.iter().zip(ordinary).map(mix).collect()
}
