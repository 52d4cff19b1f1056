//! What a partition can tell about some vertices from the point of view of one of its own: for
//! those that it holds, where they are and how far away. Of the others it knows nothing.

use trellis_types::Address;
use trellis_vector::{decode, squared_distance};

use crate::graph::Graph;

pub(crate) struct Surroundings {
    /// The vertices of this partition, nearest first.
    pub known: Vec<Known>,
    points: Vec<f32>,
    dim: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Known {
    pub address: Address,
    /// Its position in the list that was surveyed.
    pub position: usize,
    pub distance: f32,
}

impl Surroundings {
    pub fn survey(graph: &Graph, centre: &[f32], addresses: &[Address]) -> Self {
        let dim = centre.len();
        addresses.iter().for_each(|&address| graph.prefetch(address));
        let mut points = vec![0.0; dim * addresses.len()];
        let mut known = Vec::with_capacity(addresses.len());
        for (position, (&address, point)) in addresses.iter().zip(points.chunks_mut(dim)).enumerate() {
            if let Some((shelf, index)) = graph.find(address) {
                decode(shelf.code(index), shelf.anchor(), point);
                known.push(Known { address, position, distance: squared_distance(centre, point) });
            }
        }
        known.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        Self { known, points, dim }
    }

    pub fn point(&self, known: &Known) -> &[f32] {
        &self.points[known.position * self.dim..][..self.dim]
    }

    /// Whether one of these, nearer than `distance`, makes an edge to `point` needless.
    pub fn covers(&self, point: &[f32], distance: f32, slack: f32) -> bool {
        let mut nearer = self.known.iter().take_while(|known| known.distance < distance);
        nearer.any(|known| slack * squared_distance(self.point(known), point) <= distance)
    }
}
