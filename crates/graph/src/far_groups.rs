//! A partition's tight groups that lie far from their cells' centroids.
//!
//! Such a group came after the cells were made, and is too small to get one of its own. The router
//! cannot rank it, and few edges lead into it. So every server is sent a code for each, and a search
//! takes that for a further centroid of the group's cell. A group is known by its
//! [anchor](crate::slab), or if it is too small to have one, by one of its vertices.
//!
//! A group that has got a cell of its own misleads the router too. Its vertices are about as near as
//! its centroid, while those of an ordinary cell are much farther. So *tight cells* are also listed.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring, code_bytes, code_signs, encode};
use trellis_vector::{squared_distance, squared_offset};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use crate::graph::Graph;
use crate::router::Router;
use crate::slab::{Slab, SlabId};

/// A group is far if its squared distance from the centroid is this many times the usual one.
const FARTHER: f32 = 1.5;
/// The same for a vertex that has no anchor, at least and at most. The tails of ordinary data must not
/// fill the list, so it takes more the more the usual distances vary. A vertex with a *twin*, which is
/// another of its group, needs as little as [`FARTHER`].
const FARTHER_ALONE: (f32, f32) = (3.0, 10.0);
/// Between those bounds it takes the upper quartile, times its ratio to the median raised to these
/// powers: one for a vertex with a twin, and one for any other.
const TAIL_POWERS: (u8, u8) = (1, 6);
/// Twins are sought from this share of their limit on, so that a slab need not be read again whenever
/// the limit wavers.
const TWIN_MARGIN: f32 = 0.9;
/// The signs of two twins' codes differ in at most this many of 32 components.
const DIFFERING_SIGNS: u32 = 5;
/// A group is far even if it has most of its partition's vertices, once its squared distance is this
/// many times both the router's spacing and its own squared radius.
const FAR_BEYOND: f32 = 30.0;
/// Two such vertices are one group if their squared distance is under this share of their own.
const SAME_GROUP: f32 = 0.05;
/// A cell is tight if its squared radius is under this share of the router's spacing, or of the usual
/// distance from a centroid. The second is far greater where a cluster has several cells. The radius
/// is the median of a few vertices', on a slab with many more.
const TIGHT: f32 = 0.25;
const RADIUS_SAMPLES: usize = 7;
const FEWEST_IN_TIGHT: usize = 100;
/// The usual distance is the mean of about this many vertices'.
const SAMPLES: usize = 64;
/// Reading a slot's state takes as long as scoring this many components.
const COMPONENTS_PER_SLOT: usize = 32;

/// The cells and codes of a partition's far groups, as they are sent to the other servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FarGroups {
    cells: Vec<CellId>,
    anchor: Vec<f32>,
    #[serde(with = "serde_bytes")]
    codes: Vec<u8>,
    /// The tight cells in order, each with its squared radius.
    tight: Vec<(CellId, f32)>,
}

impl FarGroups {
    /// Makes a whole survey at once.
    pub fn of(graph: &Graph, router: &Router) -> Self {
        GroupSurvey::default().advance(graph, router, usize::MAX).expect("there is no limit")
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.tight.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { cells, anchor, codes, tight } = self;
        size_of_val(&cells[..]) + size_of_val(&anchor[..]) + codes.len() + size_of_val(&tight[..])
    }

    /// A cell's squared radius, if it is listed as tight.
    pub fn tight_radius(&self, cell: CellId) -> Option<f32> {
        Some(self.tight[self.tight.binary_search_by_key(&cell, |tight| tight.0).ok()?].1)
    }

    /// One of the partition's cells, if the list is full, so that nearer groups may have been left out.
    pub fn cell_if_full(&self) -> Option<CellId> {
        self.cells.first().copied().filter(|_| self.cells.len() >= most_listed(self.anchor.len()))
    }

    /// A hash that is zero for an empty list.
    pub(crate) fn digest(&self) -> u64 {
        if self.is_empty() {
            return 0;
        }
        let mut hasher = Xxh3::new();
        self.cells.iter().for_each(|cell| hasher.update(cell.0.as_bytes()));
        hasher.update(self.anchor.as_bytes());
        hasher.update(&self.codes);
        self.tight.iter().for_each(|at| hasher.update([at.0.0, at.1.to_bits()].as_bytes()));
        hasher.digest()
    }

    /// The cells of the groups that may score under `limit`, each with the best score that is
    /// within `sigmas` standard deviations of its estimate.
    pub fn better_than(
        &self,
        scoring: Scoring,
        query: &[f32],
        (limit, sigmas): (f32, f32),
    ) -> Vec<(CellId, f32)> {
        if self.anchor.len() != query.len() {
            return Vec::new();
        }
        let (scorer, bytes) = (Scorer::new(scoring, query, &self.anchor), code_bytes(query.len()));
        let mut scores = Vec::new();
        scorer.scan(&self.codes, bytes, &mut scores);
        let codes = self.codes.chunks_exact(bytes);
        let best =
            codes.zip(scores).map(|(code, score)| score - sigmas * scorer.sigma(code, score));
        self.cells.iter().copied().zip(best).filter(|&(_, best)| best < limit).collect()
    }
}

/// Finds a graph's far groups, in passes that are made a little at a time. From its creation on,
/// [`Self::look_at_vertex`] must be called for every insert.
#[derive(Default)]
pub struct GroupSurvey {
    /// For each slab whose slots have been read, bounds on their squared offsets.
    reach: FxHashMap<SlabId, Offsets>,
    /// The slabs that the pass has yet to look at.
    unseen: Vec<SlabId>,
    /// The usual squared distance of a vertex from its centroid.
    usual: f32,
    /// The squared distances beyond which a vertex is listed.
    limits: Offsets,
    /// The farthest groups so far, and the farthest vertices that are alone.
    groups: Vec<Far>,
    lone: Vec<Far>,
    tight: BTreeMap<CellId, f32>,
}

/// A far group's squared distance from its centroid, its cell and its point.
type Far = (f32, CellId, Vec<f32>);

/// A squared offset for the vertices that have twins, and one for all.
#[derive(Clone, Copy, Default)]
struct Offsets {
    twin: f32,
    any: f32,
}

impl GroupSurvey {
    pub fn is_in_pass(&self) -> bool {
        !self.unseen.is_empty()
    }

    pub fn look_at_vertex(&mut self, graph: &Graph, address: Address) {
        if let Some((slab, index)) = graph.find(address)
            && let Some(reach) = self.reach.get_mut(&slab.id())
        {
            let offset = squared_offset(slab.code(index));
            *reach = Offsets { twin: reach.twin.max(offset), any: reach.any.max(offset) };
        }
    }

    /// Begins a pass or goes on with one, for about as long as it takes to score so many
    /// components. Returns the list if the pass is over.
    pub fn advance(
        &mut self,
        graph: &Graph,
        router: &Router,
        mut components: usize,
    ) -> Option<FarGroups> {
        if !self.is_in_pass() {
            self.reach.retain(|&id, _| graph.slab(id).is_some());
            self.unseen.extend(graph.all_slabs().map(|slab| slab.id()));
            (self.usual, self.limits) = usual_and_limits(&sample_offsets(graph, router));
            (self.groups, self.lone) = (Vec::new(), Vec::new());
            self.tight.clear();
        }
        while components > 0
            && let Some(id) = self.unseen.pop()
        {
            if let Some((slab, centroid)) = graph.slab(id).zip(centroid(router, id.cell)) {
                let radius = radius_under(TIGHT * router.spacing().max(self.usual), slab, centroid);
                self.tight.extend(radius.map(|radius| (id.cell, radius)));
                let work = self.look_at(slab, centroid) + RADIUS_SAMPLES * slab.dim();
                components = components.saturating_sub(work);
            }
        }
        for found in [&mut self.groups, &mut self.lone] {
            found.sort_by(|a, b| b.0.total_cmp(&a.0));
            found.truncate(most_listed(graph.dim()));
        }
        self.unseen.is_empty().then(|| self.list(router))
    }

    /// Notes a slab's far anchors that are in use, and its far vertices that none of those stands
    /// for. Returns the work done, in components.
    fn look_at(&mut self, slab: &Slab, centroid: &[f32]) -> usize {
        let (dim, cell) = (slab.dim(), slab.id().cell);
        let (far, limits) = (FARTHER * self.usual, self.limits);
        let offsets = Vec::from_iter(slab.anchors().map(|at| squared_distance(at, centroid)));
        let mut work = offsets.len() * dim;
        let is_near = |reach: &Offsets| reach.twin <= limits.twin && reach.any <= limits.any;
        if offsets.iter().all(|&offset| offset <= far)
            && self.reach.get(&slab.id()).is_some_and(is_near)
        {
            return work;
        }
        let (mut is_used, mut outer) = (vec![false; offsets.len()], Vec::new());
        let mut reach = Offsets { twin: TWIN_MARGIN * limits.twin, any: 0.0 };
        for index in (0..slab.slots()).filter(|&index| slab.state(index).is_live()) {
            let offset = squared_offset(slab.code(index));
            is_used[usize::from(slab.anchor_number(index))] = true;
            reach.any = reach.any.max(offset);
            outer.extend((offset > reach.twin).then_some(index));
        }
        work += outer.len() * dim;
        let (twins, offset_of) = (twins_among(slab, &outer), |at| squared_offset(slab.code(at)));
        reach.twin = twins.iter().map(|&twin| offset_of(twin)).fold(reach.twin, f32::max);
        self.reach.insert(slab.id(), reach);

        let anchors = slab.anchors().zip(offsets).zip(is_used);
        let anchors = anchors.filter(|&((_, offset), is_used)| is_used && offset > far);
        let mut found =
            Vec::from_iter(anchors.map(|((at, offset), _)| (offset, cell, at.to_vec())));
        let mut add = |found: &mut Vec<Far>, vertices: &[usize], limit| {
            let most = found.len() + most_listed(dim);
            for point in
                vertices.iter().filter(|&&at| offset_of(at) > limit).map(|&at| slab.point(at))
            {
                if found.len() >= most {
                    break;
                }
                work += (1 + found.len()) * dim;
                let offset = squared_distance(&point, centroid);
                let is_apart =
                    |other: &Far| squared_distance(&point, &other.2) > SAME_GROUP * offset;
                if offset > limit && found.iter().rev().all(is_apart) {
                    found.push((offset, cell, point));
                }
            }
        };
        add(&mut found, &twins, limits.twin);
        let groups = found.len();
        add(&mut found, &outer, limits.any);
        self.lone.extend(found.drain(groups..));
        self.groups.extend(found);
        work + slab.slots() * COMPONENTS_PER_SLOT
    }

    /// A group that is missed spoils a whole reply, so lone vertices take no more than half of the room
    /// from groups, however far they are.
    fn list(&self, router: &Router) -> FarGroups {
        let (dim, tight) = (router.dim(), Vec::from_iter(self.tight.clone()));
        let room = most_listed(dim);
        let groups = self.groups.iter().take(room - self.lone.len().min(room / 2));
        let found = Vec::from_iter(groups.chain(&self.lone).take(room));
        if found.is_empty() {
            return FarGroups { tight, ..FarGroups::default() };
        }
        // A code is coarser the farther it is from its anchor, which one huge vector must not move.
        let median = |axis: usize| {
            let mut values = Vec::from_iter(found.iter().map(|at| router.centroid(at.1)[axis]));
            *values.select_nth_unstable_by(found.len() / 2, f32::total_cmp).1
        };
        let anchor = Vec::from_iter((0..dim).map(median));
        let mut codes = vec![0; found.len() * code_bytes(dim)];
        for ((.., point), code) in found.iter().zip(codes.chunks_mut(code_bytes(dim))) {
            encode(point, &anchor, code);
        }
        FarGroups { cells: found.iter().map(|far| far.1).collect(), anchor, codes, tight }
    }
}

/// Those of a slab's `vertices` that are seen to have a twin among them. Twins nearly always agree on
/// one half of their codes' signs, and have about the same offset, so only neighbours in that order are
/// compared.
fn twins_among(slab: &Slab, vertices: &[usize]) -> Vec<usize> {
    let describe = |&at: &usize| (code_signs(slab.code(at)), squared_offset(slab.code(at)), at);
    let (mut vertices, mut twins) =
        (Vec::from_iter(vertices.iter().map(describe)), BTreeSet::new());
    for half in [0xffff, 0xffff << 16] {
        vertices.sort_by_key(|&(signs, offset, at)| (signs & half, offset.to_bits(), at));
        for pair in vertices.windows(2) {
            let [(signs, offset, at), (its_signs, _, other)] = [pair[0], pair[1]];
            if (signs ^ its_signs).count_ones() <= DIFFERING_SIGNS
                && squared_distance(&slab.point(at), &slab.point(other)) < SAME_GROUP * offset
            {
                twins.extend([at, other]);
            }
        }
    }
    Vec::from_iter(twins)
}

/// A slab's squared radius about `centroid`, if it is under `limit`. It is rounded down to a power
/// of two, so that it seldom changes.
fn radius_under(limit: f32, slab: &Slab, centroid: &[f32]) -> Option<f32> {
    let slots = Some(slab.slots()).filter(|_| slab.counts().live() >= FEWEST_IN_TIGHT)?;
    let samples = (0..RADIUS_SAMPLES).map(|nth| nth * slots / RADIUS_SAMPLES);
    let live = samples.filter(|&index| slab.state(index).is_live());
    let near = live.clone().filter(|&index| squared_offset(slab.code(index)) < limit);
    let mut offsets = Vec::from_iter(near.map(|at| squared_distance(&slab.point(at), centroid)));
    offsets.sort_by(f32::total_cmp);
    let median = offsets.get(live.count() / 2).filter(|&&median| median < limit)?;
    Some(f32::from_bits(median.to_bits() & f32::INFINITY.to_bits()))
}

/// How many groups a partition lists. If it has more, it lists the farthest of each kind.
fn most_listed(dim: usize) -> usize {
    ((1 << 16) / dim).clamp(64, 256)
}

/// A replica can have cells that its server's router has yet to learn of.
fn centroid(router: &Router, cell: CellId) -> Option<&[f32]> {
    ((cell.0 as usize) < router.cell_count()).then(|| router.centroid(cell))
}

/// An even sample of the squared distances between vertices and their cells' centroids, in order. A
/// group counts once, or a large one would hide itself.
fn sample_offsets(graph: &Graph, router: &Router) -> Vec<f32> {
    let (mut next, step) = (0, graph.counts().slots() / SAMPLES + 1);
    let (mut offsets, mut counted) = (Vec::new(), Vec::<(CellId, Vec<f32>)>::new());
    for slab in graph.all_slabs() {
        let cell = slab.id().cell;
        while next < slab.slots() {
            if let Some(centroid) = centroid(router, cell)
                && slab.state(next).is_live()
            {
                let point = slab.point(next);
                let offset = squared_distance(&point, centroid);
                let mut others = counted.iter().filter(|other| other.0 == cell);
                if others.all(|other| squared_distance(&point, &other.1) >= SAME_GROUP * offset) {
                    let most = FAR_BEYOND * router.spacing().max(squared_offset(slab.code(next)));
                    offsets.push(offset.min(most));
                    counted.push((cell, point));
                }
            }
            next += step;
        }
        next -= slab.slots();
    }
    offsets.sort_by(f32::total_cmp);
    offsets
}

/// The mean of such a sample, and the limits beyond which vertices are listed. None counts in the mean
/// for more than a very far one would, or a few huge vectors would hide every group.
fn usual_and_limits(offsets: &[f32]) -> (f32, Offsets) {
    let quartile = |nth| offsets.get(offsets.len() * nth / 4).copied().unwrap_or(0.0);
    let (median, upper, (least, most)) = (quartile(2), quartile(3), FARTHER_ALONE);
    let usual: f32 = offsets.iter().map(|at| at.min(most * upper) / offsets.len() as f32).sum();
    let limit = |power, least: f32| {
        let tail = (0..power).fold(upper, |tail, _| tail * (upper / median));
        tail.min(most * usual).max(least * usual)
    };
    (usual, Offsets { twin: limit(TAIL_POWERS.0, FARTHER), any: limit(TAIL_POWERS.1, least) })
}
