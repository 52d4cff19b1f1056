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

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use rustc_hash::FxHashMap;
use tokio::time::timeout;
use trellis_api::proto::scan_step::{self, Begin, Finish, Name, Select, Step};
use trellis_api::proto::{Empty, ScanReply, ScanStep};
use trellis_api::{Error, ErrorCode, Result};
use trellis_filter::Filter;
use trellis_types::timing::{LEASE, REQUEST_TIMEOUT};
use trellis_types::{CollectionId, PointKey, ServerId, format};

use super::by_terms::Terms;
use super::replica_scan::{self, pack_keys, unpack_keys};
use super::summary::{Facet, Order, Position};
use crate::gateway::call::Call;
use crate::query::reply_memory::ReplyMemory;
use crate::service::Service;

/// A listing gives at most so many keys.
pub const MOST_KEYS: usize = 20_000;
/// The memory for a key in a reply and in a set.
pub(super) const BYTES_PER_KEY: usize = 64;
const TRIES: usize = 4;
/// How often a server that is reading is checked for being down.
const CHECK_PERIOD: Duration = Duration::from_millis(250);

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
    pub ranked: BTreeSet<Position>,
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

struct Part {
    server: ServerId,
    steps: UnboundedSender<ScanStep>,
    replies: BoxStream<'static, Result<ScanReply>>,
}

/// The server that a scan failed at, and its refusal if it had no room.
struct Failure(ServerId, Option<Error>);

impl Failure {
    fn of(server: ServerId, error: Error) -> Self {
        Self(server, (error.code == ErrorCode::Overloaded).then_some(error))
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
        let (mut failed, mut full, mut refusal) = (Vec::new(), Vec::new(), None);
        for _ in 0..TRIES {
            let Some(parts) = self.share_out(call, (id, filter), &wanted, &failed)? else { break };
            if parts.iter().any(|part| full.contains(&part.server)) {
                break;
            }
            match self.run_scan(call, parts, wanted.clone()).await {
                Ok(scanned) => {
                    let keys =
                        scanned.keys.len() + scanned.moved.len() + scanned.facet.counts.len();
                    call.new_charge().resize(keys * BYTES_PER_KEY)?;
                    return Ok(Some(scanned));
                }
                Err(Failure(server, no_room)) => {
                    failed.push(server);
                    full.extend(no_room.is_some().then_some(server));
                    refusal = no_room.or(refusal);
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

    /// Gives each partition to a likely voter that has failed the least, and sends the first step. The
    /// placement says only who should vote, so a replica that has no vote refuses.
    fn share_out(
        &self,
        call: &Call,
        (id, filter): (CollectionId, &Filter),
        wanted: &Sought,
        failed: &[ServerId],
    ) -> Result<Option<Vec<Part>>> {
        let (view, metadata, me) = (self.handle.view(), self.handle.metadata()?, self.handle.id()?);
        let Some(layout) = view.collections.get(&id).map(|open| &open.layout) else {
            return Ok(None);
        };
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for partition in layout.partitions_in_use() {
            let non_voters = metadata.non_voters(partition.id);
            let mut likely = partition.servers.clone();
            likely.retain(|server| !non_voters.contains(server));
            // Searches go to read replicas alone while all voters are cold.
            if likely.is_empty() && !partition.servers.is_empty() {
                likely = metadata.placement(partition.id).to_vec();
            }
            let failures = |server| failed.iter().filter(|&other| other == server).count();
            let Some(&server) =
                likely.iter().min_by_key(|&server| (failures(server), *server != me))
            else {
                return Err(Error::unavailable(format!(
                    "partition {} is out of reach; try again when its servers are back",
                    partition.id
                )));
            };
            shares.entry(server).or_default().push(partition.id.0);
        }
        let api_view = self.handle.api_view()?;
        let (transport, generation) =
            (&self.handle.transport, layout.version.searched_generation());
        let part = |(server, partitions)| {
            let (steps, sent) = unbounded();
            let (filter, is_count) =
                (format::encode(filter).into(), !matches!(wanted, Sought::KeysFrom(..)));
            let by_field = is_count && *wanted != Sought::Count;
            let (collection, is_facet) = (id.0, matches!(wanted, Sought::Facet { .. }));
            let is_for_terms = matches!(wanted, Sought::Frequencies | Sought::Best(..));
            let begin = Begin {
                collection,
                generation,
                partitions,
                filter,
                is_count,
                by_field,
                is_facet,
                is_for_terms,
                key_tag: call.searcher().key().0.into(),
            };
            steps.unbounded_send(ScanStep { step: Some(Step::Begin(begin)) }).ok()?;
            if server == me {
                let replies = replica_scan::serve(self.handle.clone(), call.clone(), sent);
                return Some(Part { server, steps, replies });
            }
            let url = transport.url(api_view.endpoint_of(server)?);
            let mut client = self.peers.client(transport, &url)?;
            let opened = async move {
                Ok::<_, tonic::Status>(client.scan_replicas(sent).await?.into_inner())
            };
            let replies = opened.try_flatten_stream().map_err(Error::from).boxed();
            Some(Part { server, steps, replies })
        };
        Ok(shares.into_iter().map(part).collect())
    }

    async fn run_scan(
        &self,
        call: &Call,
        mut parts: Vec<Part>,
        wanted: Sought,
    ) -> Result<Scanned, Failure> {
        let begun = self.take_step(&mut parts, None, LEASE).await?;
        let keys = begun.iter().flat_map(|reply| &reply.keys).copied().collect();
        let select = Some(Step::Select(Select { keys, addresses: addresses_in(&begun) }));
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
                self.finish_facet(call, &mut parts, finish, limit, has_hashes).await?
            }
            Sought::Order(order) => self.finish_order(&mut parts, finish, order).await?,
            Sought::Frequencies => self.finish_facet(call, &mut parts, finish, 0, false).await?,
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
        call: &Call,
        parts: &mut [Part],
        finish: Finish,
        limit: usize,
        has_hashes: bool,
    ) -> Result<Scanned, Failure> {
        let (mut facet, mut holders) = (Facet::default(), FxHashMap::default());
        let mut memory = ReplyMemory::of(call);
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
            for (part, name) in parts.iter().zip(wanted) {
                part.steps
                    .unbounded_send(ScanStep { step: Some(Step::Name(name)) })
                    .map_err(|_| Failure(part.server, None))?;
            }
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
        let mut ranked = BTreeSet::new();
        for reply in self.take_step(parts, Some(Step::Finish(finish)), Duration::MAX).await? {
            let positions = reply.field_keys.into_iter().zip(unpack_keys(&reply.keys));
            positions.for_each(|position| order.offer(position, &mut ranked));
        }
        Ok(Scanned { ranked, ..Scanned::default() })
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

    async fn take_step(
        &self,
        parts: &mut [Part],
        step: Option<Step>,
        patience: Duration,
    ) -> Result<Vec<ScanReply>, Failure> {
        let step = &step;
        let replies = parts.iter_mut().map(|Part { server, steps, replies }| async move {
            if step.is_some() {
                steps
                    .unbounded_send(ScanStep { step: step.clone() })
                    .map_err(|_| Failure(*server, None))?;
            }
            let mut waited = Duration::ZERO;
            while waited < patience && self.handle.view().loads.contains_key(server) {
                match timeout(CHECK_PERIOD, replies.next()).await {
                    Ok(Some(reply)) => return reply.map_err(|error| Failure::of(*server, error)),
                    Ok(None) => break,
                    Err(_) => waited += CHECK_PERIOD,
                }
            }
            Err(Failure(*server, None))
        });
        try_join_all(replies).await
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
