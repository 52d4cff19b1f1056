//! Finds the points that match a filter, in the order of their keys.
//!
//! Columns know which vertices match, and directories know the order of keys, but nothing knows both. So:
//!
//! - While matches are common, the directories list every key, and each point is read and tested.
//! - Otherwise a [scan](super::match_scan) reads the id of every match, and gives the least.

use std::collections::VecDeque;
use std::time::Instant;

use tokio::time::timeout_at;
use trellis_api::{Error, GivenFilter, Id, Result, limits, matching_time};
use trellis_cluster::CollectionMetadata;
use trellis_filter::{FieldKeys, Filter, term_of};
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{IdPage, StoredVector, Wanted};
use trellis_types::timing::REQUEST_TIMEOUT;
use trellis_types::{CollectionId, IdType, PointKey};

use super::by_terms;
use super::match_scan::{MOST_KEYS, Scanned, Sought};
use super::paced_filter::PacedFilter;
use super::paid_reads::{PaidReads, Read};
use super::{LOST_A_PARTITION, POINTS_PER_READ, bytes_to_read, first_key};
use crate::gateway::call::Call;
use crate::gateway::connections::Charge;
use crate::handle::from_node;
use crate::query::late_lookup;
use crate::service::Service;

/// A listing may read this many points, and as many more for each match, before it gives way to a scan.
const FIRST_READS: usize = 3 * POINTS_PER_READ;
const READS_PER_MATCH: usize = 100;
/// A scan gives so many keys more than are wanted, in case some no longer match when they are read.
const SPARE_KEYS: usize = 16;
/// Reading a point costs as much as a scan spends on so many matches, or on so many other vertices.
const MATCHES_PER_READ: f64 = 150.0;
const VERTICES_PER_READ: f64 = 15_000.0;
/// The most keys that a caller is given at a time.
const KEYS_AT_ONCE: usize = 1000;

pub struct Matches<'a> {
    service: &'a Service,
    call: &'a Call,
    pub collection: CollectionId,
    pub id_type: IdType,
    dim: usize,
    pub filter: Option<Filter>,
    ends_at: Instant,
    /// Whether points are tested by a peek, because a get of one would wait for the graphs of its other vectors.
    peeks: bool,
    method: Method,
    /// The next keys that may match, and where those after them begin.
    queue: VecDeque<PointKey>,
    rest: Option<PointKey>,
    /// For the points of the last read, and for the bytes that the caller holds.
    charge: Charge,
    held_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Method {
    /// A listing, for as long as it finds enough matches.
    Trial {
        reads_left: usize,
    },
    Scan,
    Listing,
}

impl<'a> Matches<'a> {
    pub async fn of(
        (service, call): (&'a Service, &'a Call),
        name: &str,
        given: &dyn GivenFilter,
        from: Option<&Id>,
        deadline_ms: Option<u32>,
    ) -> Result<Self> {
        let ends_at = Instant::now() + limits::search_time(matching_time(deadline_ms)?);
        let check = |stored: &CollectionMetadata| {
            let id_type = stored.point_schema.id_type;
            Ok((stored.schema.dim, id_type, first_key(from, id_type)?))
        };
        let found = service.resolve_filter(name, (1, given), check);
        let (collection, (dim, id_type, first), filter) =
            timeout_at(ends_at.into(), found).await.map_err(|_| late_lookup())??;
        let metadata = service.handle.metadata()?;
        if metadata.partitions_of(collection).any(|id| metadata.losses(id) > 0) {
            return Err(Error::invalid(format!("`{name}` {LOST_A_PARTITION}")));
        }
        let (method, queue, rest) = match filter.as_ref().map(Filter::listed_ids) {
            None => (Method::Listing, Vec::new(), Some(first)),
            Some(None) => (Method::Trial { reads_left: FIRST_READS }, Vec::new(), Some(first)),
            // Even with no ids a partition must be asked, since only that shows that the collection exists.
            Some(Some(ids)) => {
                let later = ids.into_iter().filter(|&id| id > first);
                (Method::Listing, [first].into_iter().chain(later).collect(), None)
            }
        };
        let queue = queue.into();
        Ok(Self {
            service,
            call,
            collection,
            id_type,
            dim,
            filter,
            ends_at,
            peeks: metadata.has_doubting_siblings(collection),
            method,
            queue,
            rest,
            charge: call.new_charge(),
            held_bytes: 0,
        })
    }

    /// The caller needs every match, and no point's contents.
    pub fn expect_deletion(&mut self) {
        if self.method != Method::Listing {
            self.method = Method::Scan;
        }
    }

    /// The caller needs so many matches. If this server's replicas show a scan to be the cheaper way, it begins at once.
    pub fn expect_page(&mut self, limit: usize) {
        let view = self.service.handle.view();
        let open = view.collections.get(&self.collection).filter(|open| !open.local.is_empty());
        let (Some(open), Some(filter), Method::Trial { .. }) = (open, &self.filter, self.method)
        else {
            return;
        };
        let (mut vertices, mut matches) = (0.0, 0.0);
        for replica in open.local.values() {
            let index = replica.read();
            let Some(share) = index.share_that_matches(filter) else { return };
            let live = index.graph.counts().live() as f64;
            (vertices, matches) = (vertices + live, matches + share * live);
        }
        let to_all = open.layout.partitions.len() as f64 / open.local.len() as f64;
        let scan_reads = to_all * (matches / MATCHES_PER_READ + vertices / VERTICES_PER_READ);
        if scan_reads * matches < limit as f64 * vertices {
            self.method = Method::Scan;
        }
    }

    pub async fn count(&mut self) -> Result<u64> {
        if let Some(count) = self.count_quickly().await? {
            return Ok(count);
        }
        let mut count = 0;
        while self.cursor().is_some() {
            count += self.next_keys().await?.len() as u64;
        }
        Ok(count)
    }

    /// How many match, if a scan can tell.
    pub async fn count_quickly(&mut self) -> Result<Option<u64>> {
        if self.filter.is_some() && self.method == Method::Listing {
            return Ok(None);
        }
        let scanned = self.scan(Sought::Count).await?;
        Ok(scanned.map(|scanned| scanned.unnamed + scanned.keys.len() as u64))
    }

    /// Finds a facet or an order of the matches that have a key of `field`.
    pub(super) async fn summarise(&mut self, field: &FieldKeys, wanted: Sought) -> Result<Scanned> {
        let lists_ids = self.filter.is_some() && self.method == Method::Listing;
        let having = field.filter().for_format(self.service.handle.metadata()?.format());
        let filter = self.filter.insert(self.filter.clone().unwrap_or_default().and(having));
        let mut scanned = None;
        if !lists_ids {
            let scan =
                self.service.scan_matches(self.call, (self.collection, filter), wanted.clone());
            scanned = timeout_at(self.ends_at.into(), scan).await.map_err(|_| late())??;
        }
        if let Some(scanned) = &mut scanned {
            (self.queue, self.rest) = (std::mem::take(&mut scanned.moved).into(), None);
        }
        let mut scanned = scanned.unwrap_or_default();
        self.method = Method::Listing;
        while self.cursor().is_some() && !scanned.facet.is_overfull() {
            for StoredVector { id, payload, .. } in self.next_matches(usize::MAX, false).await? {
                let terms = || field.values(&payload).into_iter().map(|(key, _)| term_of(key));
                match &wanted {
                    Sought::Frequencies => terms().for_each(|(index, _)| {
                        *scanned.facet.counts.entry(index.into()).or_default() += 1
                    }),
                    Sought::Best(order, query) => {
                        let rank = query
                            .score(terms())
                            .map(|score| order.rank_of(by_terms::key_of(score)));
                        rank.into_iter()
                            .for_each(|rank| order.offer((rank, id), None, &mut scanned.ranked))
                    }
                    Sought::Order(order) => {
                        let ranks = order.ranks(field, &payload).into_iter();
                        ranks.for_each(|rank| order.offer((rank, id), None, &mut scanned.ranked))
                    }
                    _ => scanned.facet.add_point(field, &payload),
                }
            }
            self.hold(scanned.facet.value_bytes)?;
        }
        Ok(scanned)
    }

    /// The least key that is still to come.
    pub fn cursor(&self) -> Option<PointKey> {
        self.queue.front().copied().or(self.rest)
    }

    /// The next few matches. There may be none, even if [`Self::cursor`] shows that more are to come.
    pub async fn next_points(&mut self, most: usize) -> Result<Vec<StoredVector>> {
        self.next_matches(most, true).await
    }

    /// Points that `are_shown` to a client are as a get has them.
    async fn next_matches(&mut self, most: usize, are_shown: bool) -> Result<Vec<StoredVector>> {
        self.refill(most).await?;
        let count = if self.has_only_matches() { most } else { usize::MAX }.min(POINTS_PER_READ);
        let keys = self.queue.iter().take(count).copied().collect();
        let peeks = self.peeks && !(are_shown && self.has_only_matches());
        let mut found = self.read_and_test(keys, peeks).await?;
        let unwanted = found.drain(most.min(found.len())..).next();
        if peeks && are_shown && !found.is_empty() {
            let keys = found.drain(..).map(|point| point.id).collect();
            found = self.read_matches(keys).await?;
        }
        let done = unwanted.map_or(count, |next| self.queue.partition_point(|&key| key < next.id));
        let done = self.queue.drain(..done.min(self.queue.len())).len();
        if let Method::Trial { reads_left } = &mut self.method {
            *reads_left = (*reads_left + READS_PER_MATCH * found.len()).saturating_sub(done);
            *reads_left = (*reads_left).min(READS_PER_MATCH * POINTS_PER_READ);
            if *reads_left == 0 {
                (self.method, self.rest) = (Method::Scan, self.cursor());
                self.queue.clear();
            }
        }
        Ok(found)
    }

    /// The same for a caller that needs only keys, which saves reading the points.
    pub async fn next_keys(&mut self) -> Result<Vec<PointKey>> {
        self.refill(MOST_KEYS).await?;
        if self.has_only_matches() {
            return Ok(self.queue.drain(..self.queue.len().min(KEYS_AT_ONCE)).collect());
        }
        let keys = self.next_matches(usize::MAX, false).await?.iter().map(|it| it.id).collect();
        self.hold(self.held_bytes).map(|()| keys)
    }

    fn has_only_matches(&self) -> bool {
        self.method == Method::Scan || self.filter.is_none()
    }

    async fn refill(&mut self, wanted: usize) -> Result<()> {
        let Some(first) = self.cursor() else { return Ok(()) };
        if self.method == Method::Scan
            && self.queue.is_empty()
            && let Some(Scanned { keys, rest, .. }) =
                self.scan(Sought::KeysFrom(first, wanted.saturating_add(SPARE_KEYS))).await?
        {
            (self.queue, self.rest) = (keys.into_iter().collect(), rest);
            return Ok(());
        }
        if self.queue.is_empty() {
            let page = self.list(first).await?;
            (self.queue, self.rest) = (page.ids.into_iter().collect(), page.next);
        }
        Ok(())
    }

    /// Scans the replicas, and adds the moved points that match. If they cannot tell, only listing is left.
    async fn scan(&mut self, wanted: Sought) -> Result<Option<Scanned>> {
        let every_point = Filter::default();
        let filter = self.filter.as_ref().unwrap_or(&every_point);
        let scan = self.service.scan_matches(self.call, (self.collection, filter), wanted);
        let Some(mut scanned) =
            timeout_at(self.ends_at.into(), scan).await.map_err(|_| late())??
        else {
            self.method = Method::Listing;
            return Ok(None);
        };
        for part in scanned.moved.chunks(POINTS_PER_READ) {
            let found = self.read_and_test(part.to_vec(), self.peeks).await?;
            scanned.keys.extend(found.iter().map(|point| point.id));
        }
        self.hold(self.held_bytes).map(|()| Some(scanned))
    }

    async fn list(&self, first: PointKey) -> Result<IdPage> {
        match self.operate(Operation::List(first)).await? {
            WritePathReply::Listed(page) if !page.is_partial => Ok(page),
            _ => Err(Error::invalid(format!("the collection {LOST_A_PARTITION}"))),
        }
    }

    /// Charges for all that the caller has kept of the points so far. The next read adds to that.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.held_bytes = bytes;
        self.charge.resize(bytes)
    }

    pub fn into_charge(self) -> Charge {
        self.charge
    }

    pub(super) async fn read_matches(&mut self, keys: Vec<PointKey>) -> Result<Vec<StoredVector>> {
        self.read_and_test(keys, false).await
    }

    async fn read_and_test(
        &mut self,
        keys: Vec<PointKey>,
        peeks: bool,
    ) -> Result<Vec<StoredVector>> {
        let Self { service, call, collection, ends_at, .. } = *self;
        let bytes_per_point = bytes_to_read(self.dim);
        let reads = PaidReads { service, call, collection, bytes_per_point, pay_by: ends_at };
        self.charge.resize(self.held_bytes)?;
        let wanted = match peeks {
            true => Wanted::PointsWithin(keys, REQUEST_TIMEOUT),
            false => Wanted::Points(keys),
        };
        let read = timeout_at(ends_at.into(), reads.read(wanted, &mut self.charge));
        let Read { points: found, unanswered } = read.await.map_err(|_| late())??;
        if let Some(&partition) = unanswered.first() {
            return Err(from_node(trellis_node::Error::unanswered(partition)));
        }
        let (mut filter, mut kept) =
            (PacedFilter::new(self.filter.as_ref(), self.ends_at), Vec::new());
        for point in found {
            if filter.matches(point.id, &point.payload).await.ok_or_else(late)? {
                kept.push(point);
            }
        }
        Ok(kept)
    }

    async fn operate(&self, operation: Operation) -> Result<WritePathReply> {
        let reply = self.service.handle.operate(self.collection, operation);
        timeout_at(self.ends_at.into(), reply).await.map_err(|_| late())?
    }
}

fn late() -> Error {
    Error::timed_out(
        "not all matches were found in time; raise the deadline, or declare the filter's fields",
    )
}
