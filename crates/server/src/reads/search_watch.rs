//! How one server's part in a search's [scan](super::match_scan) deals with writes, without waiting for any.
//!
//! Each replica watches for [arrivals](trellis_store::Arrivals), and takes them once all servers have selected. A point
//! whose vertex had gone when it was looked for is among those. So a ranking misses none, and may have one twice.
//! A count also leaves out each vertex whose successor any server has, so that it has each point once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use trellis_api::Result;
use trellis_filter::{FieldKeys, Filter};
use trellis_store::{Arrival, ArrivalWatch, Move, Reassignment, SharedIndex};
use trellis_types::{Address, CollectionId, PointKey};

use super::replica_reads::{confirm, lapsed};
use super::replica_scan::{begin_slice, failure};
use crate::gateway::call::Call;
use crate::host::clock::now;

/// When a search makes do with what it has found, if ever. Clones share whether it has had to.
#[derive(Clone, Default)]
pub struct Cutoff(Option<Instant>, Arc<AtomicBool>);

impl Cutoff {
    pub fn after(time_left_us: Option<u64>) -> Self {
        let at = time_left_us.and_then(|us| Instant::now().checked_add(Duration::from_micros(us)));
        Self(at, Arc::default())
    }

    pub fn has_passed(&self) -> bool {
        self.0.is_some_and(|at| Instant::now() >= at)
    }

    /// Whether to leave out the work that remains. Ask only if some does.
    pub fn cuts_short(&self) -> bool {
        self.has_passed() && (self.1.store(true, Relaxed), true).1
    }

    pub fn has_cut_short(&self) -> bool {
        self.1.load(Relaxed)
    }
}

/// A match that arrived during the scan, with its keys of the scan's field.
pub type LateMatch = (PointKey, Address, Vec<u64>);

pub struct SearchWatch {
    collection: CollectionId,
    is_count: bool,
    watches: Vec<Arc<ArrivalWatch>>,
    /// The moves whose new vertices are here, and whose old ones may have been selected too.
    moves: BTreeSet<Move>,
    arrived: Vec<Arrival>,
    confirmations: Vec<BoxFuture<'static, Result<()>>>,
}

impl SearchWatch {
    pub fn begin(
        call: &Call,
        collection: CollectionId,
        replicas: &[Arc<SharedIndex>],
        is_count: bool,
    ) -> Result<Self> {
        let (watches, moves, arrived, confirmations) = Default::default();
        let mut watch = Self { collection, is_count, watches, moves, arrived, confirmations };
        watch.rely_on_leases(call, replicas)?;
        watch.watches = replicas.iter().map(|replica| replica.arrivals.watch()).collect();
        if is_count {
            watch.moves = replicas.iter().flat_map(|it| it.provisional_moves()).collect();
        }
        Ok(watch)
    }

    /// The scan goes on while they are confirmed.
    fn rely_on_leases(&mut self, call: &Call, replicas: &[Arc<SharedIndex>]) -> Result<()> {
        if !replicas.iter().all(|replica| replica.is_searchable(now())) {
            return Err(lapsed());
        }
        let leases = replicas.iter().map(|replica| replica.inline_grantors()).collect();
        self.confirmations.push(confirm(call, self.collection, leases).boxed());
        Ok(())
    }

    /// For a count: the moves that were under way as it began, as far as these replicas know.
    pub fn under_way(&self, replicas: &[Arc<SharedIndex>]) -> BTreeSet<Move> {
        let directories = replicas.iter().filter(|_| self.is_count);
        let intended = directories.flat_map(|it| it.directory_writes.watch().inherited());
        intended.chain(self.moves.iter().copied()).collect()
    }

    /// For a count: learns what all directories knew to be under way, and the version of the last write of each that
    /// they knew of. A replica can lag, so any later one may be under way too.
    pub fn hear_of(
        &mut self,
        replicas: &[Arc<SharedIndex>],
        under_way: &BTreeSet<Move>,
        last_versions: &BTreeMap<u32, u64>,
    ) {
        let may_be_under_way = |Reassignment { moved, directory, version }: &Reassignment| {
            under_way.contains(moved)
                || last_versions.get(&directory.0).is_some_and(|last| version > last)
        };
        let replicas = replicas.iter().filter(|_| self.is_count);
        self.moves.extend(replicas.flat_map(|it| it.arrivals.reassigned(may_be_under_way)));
    }

    /// Takes the arrivals, once all servers have selected. Returns the vertices that a count must leave out.
    pub fn end(&mut self, call: &Call, replicas: &[Arc<SharedIndex>]) -> Result<Vec<Address>> {
        self.rely_on_leases(call, replicas)?;
        for watch in self.watches.drain(..) {
            self.arrived.extend(watch.take().ok_or_else(|| failure("too many points have moved"))?);
        }
        if self.is_count {
            self.moves.extend(self.arrived.iter().filter_map(|it| Some((it.id, it.replaces?))));
        }
        Ok(self.moves.iter().map(|&(_, old)| old).collect())
    }

    /// The matches among the arrivals that have not been `replaced` in turn. A count need not have a new id, which
    /// it may have seen before a delete. Whether it has selected an arrival is unknown, so it adds those to `replaced`.
    pub async fn late_matches(
        &mut self,
        call: &Call,
        (filter, field): (&Arc<Filter>, Option<&Arc<FieldKeys>>),
        replaced: &mut BTreeSet<Address>,
    ) -> Result<Vec<LateMatch>> {
        let is_due = |it: &&Arrival| it.replaces.is_some() && !replaced.contains(&it.address);
        let mut untested = VecDeque::from_iter(self.arrived.iter().filter(is_due).cloned());
        replaced.extend(self.arrived.drain(..).filter(|_| self.is_count).map(|it| it.address));
        let cost: usize = untested.iter().map(|arrival| filter.cost(&arrival.payload)).sum();
        let mut matches = Vec::new();
        while !untested.is_empty() {
            let (filter, field) = (filter.clone(), field.cloned());
            let slice = move || {
                let is_over = begin_slice();
                while let Some(Arrival { id, address, payload, .. }) =
                    untested.pop_front_if(|_| !is_over())
                {
                    if filter.matches(id, &payload) {
                        let values = field.iter().flat_map(|field| field.values(&payload));
                        matches.push((id, address, values.map(|(key, _)| key).collect()));
                    }
                }
                (untested, matches)
            };
            let is_cheap = cost <= trellis_filter::COST_PER_TURN;
            (untested, matches) = if is_cheap { slice() } else { call.offload(slice).await? };
        }
        Ok(matches)
    }

    /// Fails unless every lease that the scan has relied on was good.
    pub async fn await_leases(&mut self) -> Result<()> {
        futures::future::try_join_all(self.confirmations.drain(..)).await.map(drop)
    }
}
