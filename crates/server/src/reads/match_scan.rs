//! Counts or lists a filter's matches in the columns of one replica of each partition.
//!
//! The partitions are looked at in no one moment, so a point that moves meanwhile may be seen twice or not
//! at all. But its directory knows of it. So every server takes each of these steps before any takes the next:
//!
//! 1. *Begin* to watch the directories' writes.
//! 2. *Select* the vertices that may match. If a write had begun earlier, see whether its old slot has been used again.
//! 3. Report the *moves*: the ids whose vertices have changed, and those vertices.
//! 4. *Finish*: count the matches at other vertices. A listing reads every match's id.
//!
//! The caller gets each moved id that no server has named, and puts the filter to it. A facet or an order
//! [finishes](super::field_scan) in its own way, and a facet then asks for the values of its commonest keys.
//!
//! A search's scan takes the same steps, but [learns of moves](super::search_watch) without waiting for them to finish.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use trellis_api::proto::scan_step::{self, Begin, Finish, Name, Search, Select, Step};
use trellis_api::proto::{Empty, ScanReply};
use trellis_api::{Error, Result};
use trellis_filter::Filter;
use trellis_node::Error as NodeError;
use trellis_search::{CollectionView, RoutingLayout};
use trellis_types::timing::{LEASE, REQUEST_TIMEOUT};
use trellis_types::{CollectionId, PartitionId, PointKey, ServerId, format};

use super::attempt::{Attempt, Detours, Failure, Part};
use super::by_terms::Terms;
use super::hedging::ReadKind;
use super::replica_scan::{pack_keys, unpack_address, unpack_keys};
use super::summary::{Facet, Order, Ranked};
use crate::gateway::call::Call;
use crate::handle::from_node;
use crate::query::reply_memory::ReplyMemory;
use crate::service::Service;

/// A listing gives at most so many keys.
pub const MOST_KEYS: usize = 20_000;
/// The memory for a key in a reply and in a set.
pub(super) const BYTES_PER_KEY: usize = 64;
const TRIES: usize = 4;

#[derive(Clone, PartialEq)]
pub enum Sought {
    Count,
    /// The least key, and how many are wanted.
    KeysFrom(PointKey, usize),
    /// This and the next are of the field that [ends](trellis_filter::FieldKeys::ending) the filter.
    Facet {
        limit: usize,
        has_hashes: bool,
    },
    Order(Order),
    /// How many have each index of a sparse vector. In this and the next, that vector is the field.
    Frequencies,
    Best(Order, Arc<Terms>),
}

#[derive(Default)]
pub struct Scanned {
    /// How many match beside `keys`.
    pub unnamed: u64,
    pub keys: BTreeSet<PointKey>,
    /// The ids that may match too.
    pub moved: Vec<PointKey>,
    /// Where the keys begin that a listing had no room for.
    pub rest: Option<PointKey>,
    pub facet: Facet,
    pub ranked: Ranked,
    /// Points beyond this rank may have been left out.
    pub last_rank: Option<u64>,
    /// For a search: the partitions that it could not reach, and whether its time ran out.
    pub missing: Vec<PartitionId>,
    pub is_cut_short: bool,
}

impl Scanned {
    /// Adds one server's least keys. If it gave the `most`, it may have more after its last.
    fn add_keys(&mut self, keys: impl Iterator<Item = PointKey>, most: usize) {
        self.keys.extend(keys.filter(|&key| self.rest.is_none_or(|rest| key < rest)));
        if let Some(&cut) = self.keys.iter().nth(most - 1) {
            self.keys.split_off(self.rest.insert(cut));
        }
    }
}

impl Service {
    /// `None` if the replicas cannot tell. If they have no room it fails, since reading every point instead would
    /// only add to their load. But keys can be listed a page at a time, so a full server can still delete.
    pub async fn scan_matches(
        &self,
        call: &Call,
        (id, filter): (CollectionId, &Filter),
        wanted: Sought,
    ) -> Result<Option<Scanned>> {
        self.await_replicas(id).await;
        let (mut detours, mut full, mut refusal) = (Detours::default(), Vec::new(), None);
        for _ in 0..TRIES {
            let attempt = Attempt::new(self, call, &detours)?;
            let Some(open) = attempt.view.collections.get(&id) else { break };
            let shares = attempt.share_among_voters(&open.layout)?;
            if shares.keys().any(|server| full.contains(server)) {
                break;
            }
            let scan = async {
                let parts = attempt.begin((id, &open.layout, filter), &wanted, shares, None)?;
                attempt.run_scan(parts, wanted.clone()).await
            };
            match scan.await {
                Ok(scanned) => {
                    let keys =
                        scanned.keys.len() + scanned.moved.len() + scanned.facet.counts.len();
                    call.new_charge().resize(keys * BYTES_PER_KEY)?;
                    return Ok(Some(scanned));
                }
                Err(failure) => {
                    detours.note(&failure);
                    full.extend(failure.no_room.is_some().then_some(failure.server));
                    refusal = failure.no_room.or(refusal);
                }
            }
        }
        refusal.filter(|_| !matches!(wanted, Sought::KeysFrom(..))).map_or(Ok(None), Err)
    }

    /// Waits briefly until every partition has a replica in sight. A server that has just woken, or has just
    /// heard of the collection, has yet to hear who serves it.
    async fn await_replicas(&self, id: CollectionId) {
        let has_all = |view: &trellis_search::View| {
            view.collections.get(&id).is_none_or(|open| {
                open.layout
                    .partitions_in_use()
                    .iter()
                    .all(|partition| !partition.servers.is_empty())
            })
        };
        self.handle.await_view(has_all).await
    }

    /// A search's scan, which waits for no write and leaves out the partitions that it cannot reach. A ranking makes
    /// do with what it has at its `cutoff`. `None` if time runs out. Since format 10.
    pub(super) async fn scan_for_search(
        &self,
        call: &Call,
        (id, filter): (CollectionId, &Filter),
        wanted: &Sought,
        (cutoff, ends_at): (Option<Instant>, Instant),
    ) -> Result<Option<Scanned>> {
        let view = self.handle.view();
        let first = view.collections.get(&id).ok_or_else(|| from_node(NodeError::not_served()))?;
        let kind = if cutoff.is_some() { ReadKind::Best } else { ReadKind::Frequencies };
        let run = |attempt| Attempt::scan_for_search(attempt, (id, first, filter), wanted, cutoff);
        self.hedged(call, kind, ends_at, run).await
    }
}

/// The partitions that each server is to scan.
type Shares = BTreeMap<ServerId, Vec<u32>>;

impl Attempt<'_> {
    /// Gives each partition to a likely voter. The placement says only who should vote, so a replica that has no vote refuses.
    fn share_among_voters(&self, layout: &RoutingLayout) -> Result<Shares> {
        let (metadata, mut shares) = (&self.api_view.metadata, Shares::new());
        for partition in layout.partitions_in_use() {
            let non_voters = metadata.non_voters(partition.id);
            let mut likely = partition.servers.clone();
            likely.retain(|server| !non_voters.contains(server));
            // Searches go to read replicas alone while all voters are cold.
            if likely.is_empty() && !partition.servers.is_empty() {
                likely = metadata.placement(partition.id).to_vec();
            }
            let Some(server) = self.choose(&likely, |_| ()) else {
                return Err(Error::unavailable(format!(
                    "partition {} is out of reach; try again when its servers are back",
                    partition.id
                )));
            };
            shares.entry(server).or_default().push(partition.id.0);
        }
        Ok(shares)
    }

    /// `first` is the collection as the search first saw it, which serves if it has been dropped since.
    async fn scan_for_search(
        self,
        (id, first, filter): (CollectionId, &CollectionView, &Filter),
        wanted: &Sought,
        cutoff: Option<Instant>,
    ) -> Result<Scanned, Failure> {
        let layout = &self.view.collections.get(&id).unwrap_or(first).layout;
        let (mut shares, mut missing) = (Shares::new(), Vec::new());
        for partition in layout.partitions_in_use() {
            // Each step waits for the slowest of its servers, so it has few.
            let is_another =
                |server| server != self.api_view.server && !shares.contains_key(&server);
            match self.choose(&self.usable(partition.id, &partition.servers), is_another) {
                Some(server) => shares.entry(server).or_default().push(partition.id.0),
                None => missing.push(partition.id),
            }
        }
        let time_left = cutoff.map(|at| at.saturating_duration_since(Instant::now()));
        let search = Search { time_left_us: time_left.map(|left| left.as_micros() as u64) };
        let mut parts = self.begin((id, layout, filter), wanted, shares, Some(search))?;
        let scanned = match wanted {
            // A ranking has nothing to pass between servers, so they need only all have selected before any goes on.
            Sought::Best(order, terms) => {
                self.take_step(&mut parts, Some(Step::Select(Select::default())), Duration::MAX)
                    .await?;
                parts.iter_mut().for_each(|part| part.send(Step::Moves(Empty {})));
                let finish = Finish { weights: terms.weights.clone(), ..Finish::default() };
                self.finish_order(&mut parts, finish, *order).await?
            }
            _ => self.run_scan(parts, wanted.clone()).await?,
        };
        Ok(Scanned { missing, ..scanned })
    }

    /// Sends each server the first step.
    fn begin(
        &self,
        (id, layout, filter): (CollectionId, &RoutingLayout, &Filter),
        wanted: &Sought,
        shares: Shares,
        search: Option<Search>,
    ) -> Result<Vec<Part>, Failure> {
        let is_count = !matches!(wanted, Sought::KeysFrom(..));
        let begin = Begin {
            collection: id.0,
            generation: layout.version.searched_generation(),
            partitions: Vec::new(),
            filter: format::encode(filter).into(),
            is_count,
            by_field: is_count && *wanted != Sought::Count,
            is_facet: matches!(wanted, Sought::Facet { .. }),
            is_for_terms: matches!(wanted, Sought::Frequencies | Sought::Best(..)),
            key_tag: self.call.searcher().key().0.into(),
            search,
        };
        let step = |partitions| Step::Begin(Begin { partitions, ..begin.clone() });
        shares.into_iter().map(|(server, partitions)| self.open(server, step(partitions))).collect()
    }

    async fn run_scan(&self, mut parts: Vec<Part>, wanted: Sought) -> Result<Scanned, Failure> {
        let begun = self.take_step(&mut parts, None, LEASE).await?;
        let keys = begun.iter().flat_map(|reply| &reply.keys).copied().collect();
        let last_versions = begun.iter().flat_map(|reply| reply.last_versions.clone()).collect();
        let select =
            Some(Step::Select(Select { keys, addresses: addresses_in(&begun), last_versions }));
        let selected = self.take_step(&mut parts, select, 2 * REQUEST_TIMEOUT).await?;
        let moves = Some(Step::Moves(Empty {}));
        let moves = self.take_step(&mut parts, moves, 2 * REQUEST_TIMEOUT).await?;
        let (first, most) = match wanted {
            Sought::KeysFrom(first, count) => (first, count.min(MOST_KEYS) + 1),
            _ => (PointKey::FIRST, MOST_KEYS),
        };
        let addresses = without(addresses_in(&moves), addresses_in(&selected));
        let finish = Finish {
            addresses,
            first_key: pack_keys([first]),
            most_keys: most as u32,
            order: None,
            weights: Vec::new(),
        };
        let moved = BTreeSet::from_iter(moves.iter().flat_map(|reply| unpack_keys(&reply.keys)));
        let by_field = match wanted {
            Sought::Facet { limit, has_hashes } => {
                self.finish_facet(&mut parts, finish, limit, has_hashes).await?
            }
            Sought::Order(order) => self.finish_order(&mut parts, finish, order).await?,
            Sought::Frequencies => self.finish_facet(&mut parts, finish, 0, false).await?,
            Sought::Best(order, terms) => {
                let finish = Finish { weights: terms.weights.clone(), ..finish };
                self.finish_order(&mut parts, finish, order).await?
            }
            _ => return self.finish_matches(&mut parts, finish, wanted, (first, moved)).await,
        };
        Ok(Scanned { moved: moved.into_iter().collect(), ..by_field })
    }

    async fn finish_facet(
        &self,
        parts: &mut [Part],
        finish: Finish,
        limit: usize,
        has_hashes: bool,
    ) -> Result<Scanned, Failure> {
        let (mut facet, mut holders) = (Facet::default(), FxHashMap::default());
        let mut memory = ReplyMemory::of(self.call);
        for (at, reply) in self
            .take_step(parts, Some(Step::Finish(finish)), Duration::MAX)
            .await?
            .into_iter()
            .enumerate()
        {
            for (key, count) in reply.field_keys.into_iter().zip(reply.counts) {
                if !facet.is_overfull() {
                    *facet.counts.entry(key).or_default() += count;
                    holders.insert(key, at);
                }
            }
            let more = holders.len() * BYTES_PER_KEY - memory.bytes();
            memory.grow(more).map_err(|error| Failure::of(parts[at].server, error))?;
        }
        if has_hashes && !facet.is_overfull() {
            // Any other key can be among the commonest only through a moved point, which has its value.
            let mut wanted = vec![Name { limit: limit as u32, ..Name::default() }; parts.len()];
            for (key, count) in facet.leaders(limit) {
                let Name { field_keys, counts, .. } = &mut wanted[holders[&key]];
                field_keys.push(key);
                counts.push(count);
            }
            parts.iter_mut().zip(wanted).for_each(|(part, name)| part.send(Step::Name(name)));
            for ScanReply { field_keys, values, .. } in
                self.take_step(parts, None, Duration::MAX).await?
            {
                field_keys
                    .into_iter()
                    .zip(values)
                    .for_each(|(key, value)| facet.name(key, value.into()));
            }
        }
        Ok(Scanned { facet, ..Scanned::default() })
    }

    async fn finish_order(
        &self,
        parts: &mut [Part],
        finish: Finish,
        order: Order,
    ) -> Result<Scanned, Failure> {
        let Order { is_descending: descending, lists_each_value, first: (first_rank, first), most } =
            order;
        let sent = scan_step::Order { descending, lists_each_value, first_rank };
        let finish = Finish {
            first_key: pack_keys([first]),
            most_keys: most as u32,
            order: Some(sent),
            ..finish
        };
        let mut scanned = Scanned::default();
        for reply in self.take_step(parts, Some(Step::Finish(finish)), Duration::MAX).await? {
            let mut vertices = reply.addresses.into_iter().map(unpack_address);
            for position in reply.field_keys.into_iter().zip(unpack_keys(&reply.keys)) {
                order.offer(position, vertices.next(), &mut scanned.ranked);
            }
            scanned.last_rank = scanned.last_rank.into_iter().chain(reply.last_rank).min();
            scanned.is_cut_short |= reply.is_cut_short;
        }
        let last_kept = scanned.ranked.keys().nth(most - 1).map(|&(rank, _)| rank);
        Ok(Scanned { last_rank: last_kept.into_iter().chain(scanned.last_rank).min(), ..scanned })
    }

    async fn finish_matches(
        &self,
        parts: &mut [Part],
        finish: Finish,
        wanted: Sought,
        (first, moved): (PointKey, BTreeSet<PointKey>),
    ) -> Result<Scanned, Failure> {
        let (mut scanned, most) = (Scanned::default(), finish.most_keys as usize);
        for reply in self.take_step(parts, Some(Step::Finish(finish)), Duration::MAX).await? {
            scanned.unnamed += reply.count;
            let most = if wanted == Sought::Count { usize::MAX } else { most };
            scanned.add_keys(unpack_keys(&reply.keys), most);
        }
        let is_due =
            |key: &&PointKey| **key >= first && scanned.rest.is_none_or(|rest| **key < rest);
        scanned.moved = moved.difference(&scanned.keys).filter(is_due).copied().collect();
        Ok(scanned)
    }
}

fn addresses_in(replies: &[ScanReply]) -> Vec<u64> {
    replies.iter().flat_map(|reply| &reply.addresses).copied().collect()
}

/// Takes each `reused` address out once. If it is there twice, its new point has moved too.
fn without(mut moved: Vec<u64>, reused: Vec<u64>) -> Vec<u64> {
    let mut left = FxHashMap::<u64, usize>::default();
    reused.into_iter().for_each(|address| *left.entry(address).or_default() += 1);
    moved.retain(|address| {
        left.get_mut(address).filter(|count| **count > 0).map(|count| *count -= 1).is_none()
    });
    moved
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_slot_is_left_out_only_if_its_new_point_has_moved_too() {
        assert_eq!(without(vec![1, 2, 3, 2], vec![2, 3]), [1, 2]);
    }

    #[test]
    fn a_listing_goes_on_from_the_first_key_that_any_server_had_no_room_for() {
        for replies in [[[1, 2, 3], [70, 80, 90]], [[70, 80, 90], [1, 2, 3]]] {
            let mut scanned = Scanned::default();
            for keys in replies {
                scanned.add_keys(keys.into_iter().map(PointKey::integer), 3);
            }
            assert_eq!(scanned.keys, [1, 2].map(PointKey::integer).into());
            assert_eq!(scanned.rest, Some(PointKey::integer(3)));
        }
    }
}
