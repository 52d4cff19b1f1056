//! The search that finds a vertex's edges.
//!
//! It passes a baton from server to server, as a client's search does. But no promise rests on what it
//! finds, and nobody waits for it. So it has no deadline, coordinator or fallback, confirms no lease
//! and reads no record. Each partition is walked by one holder, so no visited set travels.
//!
//! The write path runs the visits and carries the batons. See journal/linking.md.

mod visit;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{EdgeChoice, LinkCandidate, Router};
use trellis_routing::add;
use trellis_types::{Address, CellId, PartitionId, ServerId};
use trellis_vector::Scoring;

pub use self::visit::LinkScratch;
use crate::baton::raw::Words;

/// A walk begins in so many of the nearest cells.
const ENTRY_CELLS: usize = 4;
/// Most edges go to this many of the nearest candidates.
const JUDGED: usize = 32;
/// A search with fewer candidates goes everywhere, unless it has met so many copies of them.
const PLENTY_OF_COPIES: usize = 512;
/// How many votes are worth a hand-off. An edge from one of the judged vertices has one, and a cell
/// as near as the home has [`ENTRY_VOTES`].
const WORTH_A_HAND_OFF: f32 = 32.0;
const ENTRY_VOTES: f32 = 24.0;
/// A vertex that only one edge leads to is seldom near, so its first edge lacks this much of a vote.
const FIRST_EDGE_DISCOUNT: f32 = 0.7;
/// A vote falls by a factor of e for each such share by which its source scores worse than the judged.
const VOTE_DECAY: f32 = 0.15;
/// An entry cell's vertices are taken to score worse by this share of how much worse its centroid does.
const CENTROID_WEIGHT: f32 = 0.5;

/// What linking needs to know of a collection's layout.
pub struct LinkMap {
    owners: Vec<u32>,
    /// The partitions that may hold vectors.
    partitions: Vec<PartitionId>,
    /// There are two while cells are changing.
    routers: Vec<Arc<Router>>,
    scoring: Scoring,
}

impl LinkMap {
    pub fn new(
        owners: impl IntoIterator<Item = PartitionId>,
        partitions: Vec<PartitionId>,
        routers: Vec<Arc<Router>>,
        scoring: Scoring,
    ) -> Self {
        Self { owners: owners.into_iter().map(|id| id.0).collect(), partitions, routers, scoring }
    }

    #[inline]
    fn owner(&self, cell: CellId) -> Option<PartitionId> {
        self.owners.get(cell.0 as usize).map(|&id| PartitionId(id))
    }

    fn fits(&self, point: &[f32]) -> bool {
        self.routers.iter().all(|router| router.dim() == point.len())
            && point.iter().all(|x| x.is_finite())
    }

    fn near_cells(&self, point: &[f32]) -> Vec<NearCell> {
        let mut all = Vec::new();
        for near in self.routers.iter().map(|router| router.near_cells(Scoring::L2, point)) {
            all.extend(near.iter().enumerate().map(|(rank, &(cell, score))| NearCell {
                cell,
                entry: (rank < ENTRY_CELLS).then(|| score - near[0].1),
            }));
        }
        all
    }
}

/// The whole state of a linking search. Scores are squared distances, whatever the metric.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkBaton {
    vertex: Address,
    #[serde(with = "crate::baton::raw")]
    point: Vec<f32>,
    progress: Progress,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Progress {
    choice: EdgeChoice,
    /// The scores of the best candidates, ascending, and how many vertices have been among them.
    #[serde(with = "crate::baton::raw")]
    scores: Vec<f32>,
    seen: usize,
    /// The near cells, and the far ends of edges with their votes, in partitions yet to be searched.
    near: Vec<NearCell>,
    #[serde(with = "crate::baton::raw")]
    leads: Vec<(Address, f32)>,
    /// The votes for each of those partitions.
    gains: Vec<(PartitionId, f32)>,
    searched: Vec<PartitionId>,
    holders: Vec<ServerId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct NearCell {
    cell: CellId,
    /// If a walk begins there, how much worse its centroid scores than the nearest.
    entry: Option<f32>,
}

impl Words<3> for (Address, f32) {
    fn to_words(self) -> [u32; 3] {
        [self.0.cell.0, self.0.slot, self.1.to_bits()]
    }

    fn from_words([cell, slot, votes]: [u32; 3]) -> Self {
        (Address::from_words([cell, slot]), f32::from_bits(votes))
    }
}

impl LinkBaton {
    pub fn new(vertex: Address, point: Vec<f32>) -> Self {
        Self { vertex, point, progress: Progress::default() }
    }

    /// Finds the near cells, and returns the first holder: of the servers with the vertex's own
    /// partition, the one that has the most of them. That is `me`, unless another has more.
    pub fn begin<Servers: Iterator<Item = ServerId>>(
        &mut self,
        me: ServerId,
        map: &LinkMap,
        servers_of: impl Fn(PartitionId) -> Servers,
    ) -> ServerId {
        let Some(own) = map.owner(self.vertex.cell).filter(|_| map.fits(&self.point)) else {
            return me;
        };
        self.progress.near = map.near_cells(&self.point);
        let mut shares = Vec::new();
        for (rank, near) in (1u16..).zip(&self.progress.near) {
            if let Some(partition) = map.owner(near.cell).filter(|&partition| partition != own) {
                add(&mut shares, partition, f32::from(rank).recip());
            }
        }
        let mut servers = Vec::from_iter(servers_of(own).chain([me]).map(|server| (server, 0.0)));
        for (partition, share) in shares {
            for holder in servers_of(partition) {
                servers
                    .iter_mut()
                    .filter(|known| known.0 == holder)
                    .for_each(|known| known.1 += share);
            }
        }
        servers.into_iter().max_by(|a, b| f32::total_cmp(&a.1, &b.1)).map_or(me, |best| best.0)
    }

    pub fn visits(&self) -> usize {
        self.progress.holders.len()
    }

    pub fn dim(&self) -> usize {
        self.point.len()
    }

    /// About how large a baton is between two servers.
    pub fn bytes(dim: usize) -> usize {
        3000 + 34 * dim
    }

    /// The server that should hold the baton next, or `None` if the search is over. No server has it
    /// twice. Of those that are equally good, `lot` picks one.
    pub fn next_server<Servers: Iterator<Item = ServerId>>(
        &self,
        servers_of: impl Fn(PartitionId) -> Servers,
        lot: u64,
    ) -> Option<ServerId> {
        let Progress { gains, holders, .. } = &self.progress;
        let mut servers = Vec::<(ServerId, f32)>::new();
        for &(partition, gain) in gains {
            for server in servers_of(partition).filter(|server| !holders.contains(server)) {
                match servers.iter_mut().find(|known| known.0 == server) {
                    Some(known) => known.1 += gain,
                    None => servers.push((server, gain)),
                }
            }
        }
        let most = servers.iter().map(|server| server.1).fold(WORTH_A_HAND_OFF, f32::max);
        servers.retain(|server| server.1 >= most);
        Some(servers[lot.checked_rem(servers.len() as u64)? as usize].0)
    }

    /// The chosen edges, nearest first. There are none only if the vertex is alone in its collection.
    /// A search that found nothing without going everywhere has failed, and gives `None`.
    pub fn edges(&self) -> Option<Vec<LinkCandidate>> {
        let Progress { choice, gains, searched, .. } = &self.progress;
        Some(choice.edges())
            .filter(|edges| !edges.is_empty() || gains.is_empty() && !searched.is_empty())
    }
}

impl Progress {
    /// Sets the gains, and drops the leads and cells of the partitions that have been searched. There
    /// are no gains if all together would not be worth a hand-off.
    fn count_votes(&mut self, map: &LinkMap, home: CellId) {
        let is_short = is_short(self.scores.len(), self.seen);
        let last = last_judged(self.scores.iter().copied());
        let Self { near, leads, gains, searched, .. } = self;
        gains.clear();
        searched.sort_unstable();
        let mut vote = |cell, votes| {
            let open =
                map.owner(cell).filter(|partition| searched.binary_search(partition).is_err());
            open.inspect(|&partition| add(gains, partition, votes)).is_some()
        };
        // The first holder's replica may have been unusable.
        vote(home, WORTH_A_HAND_OFF);
        leads.retain(|&(lead, votes)| vote(lead.cell, votes));
        let as_entry =
            |excess: f32| ENTRY_VOTES * share_of_vote(last + CENTROID_WEIGHT * excess, last);
        near.retain(|near| vote(near.cell, near.entry.map_or(0.0, as_entry)));
        for &partition in map.partitions.iter().take_while(|_| is_short) {
            if !searched.contains(&partition) {
                add(gains, partition, WORTH_A_HAND_OFF);
            }
        }
        let total: f32 = gains.iter().map(|gain| gain.1).sum();
        gains.retain(|gain| total >= WORTH_A_HAND_OFF && gain.1 > 0.0);
    }
}

fn is_short(candidates: usize, seen: usize) -> bool {
    candidates < JUDGED && seen < PLENTY_OF_COPIES
}

fn last_judged(scores: impl Iterator<Item = f32>) -> f32 {
    scores.take(JUDGED).fold(f32::MIN_POSITIVE, f32::max)
}

fn share_of_vote(score: f32, last_judged: f32) -> f32 {
    ((last_judged - score) / (VOTE_DECAY * last_judged)).min(0.0).exp()
}
