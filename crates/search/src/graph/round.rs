//! One round of a walk: it follows the edges of a *stride* of vertices, and scores the targets that are new.
//! Searches and linking differ only in when they stop, and in what they admit to their [`Beam`].

use trellis_graph::{Accessor, Graph, Scored, VertexKey};
use trellis_types::Address;
use trellis_vector::Cut;

use super::beam::Beam;
use super::visited::Visited;
use crate::baton::walk_state::Candidate;

/// The most vertices that are usually expanded together. A walk spends most of its time waiting for memory,
/// and in a batch the cache misses overlap.
pub(crate) const STRIDE: usize = 16;

#[derive(Default)]
pub(crate) struct Round {
    /// The stride, and its scores.
    pub sources: Vec<Address>,
    scores: Vec<f32>,
    /// The targets of all of its edges, and how many of them were new.
    pub edges: Vec<VertexKey>,
    pub new: usize,
    /// Where each source's targets end among the new ones.
    pub ends: Vec<u32>,
    source_of_new: Vec<u8>,
}

impl Round {
    /// Makes a stride of the best of the frontier, up to `count` that score at most `reach`. Returns whether
    /// there is any. They stay in the frontier.
    pub fn choose(&mut self, beam: &mut Beam, count: usize, reach: f32) -> bool {
        self.sources.clear();
        self.scores.clear();
        for (vertex, score) in beam.choose(count, reach) {
            self.sources.push(vertex);
            self.scores.push(score);
        }
        !self.sources.is_empty()
    }

    /// Expands the stride. The new targets that are here are `scored`, and the others are added to `remote`,
    /// each with its source's score.
    pub fn follow(
        &mut self,
        (access, beam, visited): (&mut Accessor, &mut Beam, &mut Visited),
        (cut, reach): (Cut, f32),
        scored: &mut Scored,
        remote: &mut Vec<Candidate>,
    ) {
        beam.close_chosen();
        access.expand(&self.sources, &mut self.edges, &mut self.ends);
        let new = visited.sift(&self.edges, &mut self.ends);
        self.new = new.len();
        access.score_within(new, cut, reach, scored);
        if !scored.elsewhere.is_empty() {
            self.number_sources();
            let (scores, sources) = (&self.scores[..], &self.source_of_new[..new.len()]);
            remote.extend(scored.elsewhere.iter().map(move |&at| Candidate {
                address: new[at as usize].address(),
                score: scores[usize::from(sources[at as usize])],
                sightings: 1,
            }));
        }
    }

    fn number_sources(&mut self) {
        const MOST_EDGES: usize = *Graph::DEGREES.end();
        let (numbers, mut start) = (&mut self.source_of_new, 0);
        numbers.resize(numbers.len().max(self.new + MOST_EDGES), 0);
        for (position, &end) in self.ends.iter().enumerate() {
            // A fixed length takes no branch, and the next source overwrites the surplus.
            numbers[start..start + MOST_EDGES].fill(position as u8);
            start = end as usize;
        }
    }
}
