//! Finds the points that match a filter, in the order of their keys.
//!
//! Columns know which vertices match, and directories know the order of keys, but nothing knows both. A
//! search joins them: a full reply with fewer than `k` hits has every match. So:
//!
//! - A few matches are found by one search.
//! - If they are many but rare, each search is narrowed to a range of keys that has few.
//! - If they are common, the directories list every key, and each point is read and tested.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;
use std::time::Instant;

use tokio::time::timeout_at;
use trellis_api::{Error, Id, Result, limits, matching_time, parse_filter, parse_filter_in};
use trellis_cluster::CollectionMetadata;
use trellis_filter::Filter;
use trellis_node::{Operation, WritePathReply};
use trellis_replica::{IdPage, StoredVector, Wanted};
use trellis_search::{EngineRequest, SearchError};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, IdType, PointKey};

use super::call::Call;
use super::paced_filter::PacedFilter;
use super::paid_reads::PaidReads;
use super::reads::{LOST_A_PARTITION, POINTS_PER_READ, bytes_to_read, first_key};
use super::search::{refusal, submit};
use super::service::Service;
use crate::connections::Charge;

/// Matches are common if one read has this many, or if no more keys than this are left.
const COMMON_MATCHES: usize = 2;
const FEW_KEYS: usize = 4 * limits::MAX_K;
/// A range with too many matches is cut to about one part in this many.
const NARROWING: usize = 4;
/// A search may be partial because vectors have moved past it, so it is tried this often.
const SEARCH_TRIES: usize = 3;

pub struct Matches<'a> {
    service: &'a Service,
    call: &'a Call,
    pub collection: CollectionId,
    pub id_type: IdType,
    dim: usize,
    filter: Option<Filter>,
    ends_at: Instant,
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
    Search,
    NarrowedSearch,
    /// The caller deletes what a search has found, so the next needs no narrowing.
    RepeatedSearch,
    Listing,
}

impl<'a> Matches<'a> {
    pub async fn of(
        (service, call): (&'a Service, &'a Call),
        name: &str,
        filter: Option<&str>,
        from: Option<&Id>,
        deadline_ms: Option<u32>,
    ) -> Result<Self> {
        let ends_at = Instant::now() + limits::search_time(matching_time(deadline_ms)?);
        let json = filter;
        let check = |stored: &CollectionMetadata| {
            let id_type = stored.point_schema.id_type;
            let first = first_key(from, id_type)?;
            Ok((stored.schema.dim, id_type, parse_filter(filter, id_type)?, first))
        };
        let (collection, (dim, id_type, filter, first)) =
            service.resolve(name, 1, |stored| ready(check(stored))).await?;
        let metadata = service.handle.metadata()?;
        if metadata.partitions_of(collection).any(|id| metadata.losses(id) > 0) {
            return Err(Error::invalid(format!("`{name}` {LOST_A_PARTITION}")));
        }
        if metadata.format() < FormatVersion::PRECONDITIONS
            && filter.as_ref().is_some_and(Filter::has_large_integers)
        {
            return Err(Error::invalid(
                "older servers round numbers from 2^63 to 2^64, so finalize the upgrade first",
            ));
        }
        let filter = parse_filter_in(metadata.format(), json, id_type)?;
        let (method, queue, rest) = match filter.as_ref().map(Filter::listed_ids) {
            None => (Method::Listing, Vec::new(), Some(first)),
            Some(None) => (Method::Search, Vec::new(), Some(first)),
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
            method,
            queue,
            rest,
            charge: call.new_charge(),
            held_bytes: 0,
        })
    }

    pub fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    /// The caller undertakes to delete each batch before it asks for the next, and needs no order.
    pub fn expect_deletion(&mut self) {
        if self.method == Method::Search {
            self.method = Method::RepeatedSearch;
        }
    }

    /// How many match, if one search or the columns can tell. `json` is the filter's text.
    pub async fn count_quickly(&self, json: &str) -> Result<Option<u64>> {
        let Some(filter) = self.filter.clone().filter(|_| self.method == Method::Search) else {
            return Ok(None);
        };
        if let few @ ..limits::MAX_K = self.search(filter).await?.len() {
            return Ok(Some(few as u64));
        }
        let counted = self.service.count_by_columns(self.collection, json);
        timeout_at(self.ends_at.into(), counted).await.map_err(|_| late())
    }

    /// The least key that is still to come.
    pub fn cursor(&self) -> Option<PointKey> {
        self.queue.front().copied().or(self.rest)
    }

    /// The next few matches. There may be none, even if [`Self::cursor`] shows that more are to come.
    pub async fn next_points(&mut self, most: usize) -> Result<Vec<StoredVector>> {
        self.refill().await?;
        let count = if self.has_only_matches() { most } else { usize::MAX }.min(POINTS_PER_READ);
        let mut found = self.read_matches(self.queue.iter().take(count).copied().collect()).await?;
        let unwanted = found.drain(most.min(found.len())..).next();
        let done = unwanted.map_or(count, |next| self.queue.partition_point(|&key| key < next.id));
        self.queue.drain(..done.min(self.queue.len()));
        Ok(found)
    }

    /// The same for a caller that needs only keys, which saves reading the points.
    pub async fn next_keys(&mut self) -> Result<Vec<PointKey>> {
        self.refill().await?;
        if self.has_only_matches() {
            return Ok(std::mem::take(&mut self.queue).into());
        }
        let keys = self.next_points(usize::MAX).await?.iter().map(|point| point.id).collect();
        self.hold(self.held_bytes).map(|()| keys)
    }

    fn has_only_matches(&self) -> bool {
        self.method != Method::Listing || self.filter.is_none()
    }

    async fn refill(&mut self) -> Result<()> {
        let Some(first) = self.rest.filter(|_| self.queue.is_empty()) else { return Ok(()) };
        let mut last = PointKey::LAST;
        let page = loop {
            let Some(filter) = self.filter.as_ref().filter(|_| self.method != Method::Listing)
            else {
                break self.list(first).await?;
            };
            let keys = self.search(filter.within(first, last)).await?;
            let is_whole = keys.len() < limits::MAX_K;
            if is_whole || self.method == Method::RepeatedSearch {
                (self.queue, self.rest) =
                    (keys.into(), if is_whole { last.next() } else { self.rest });
                return Ok(());
            }
            if self.method == Method::Search {
                let page = self.list(first).await?;
                let sample = page.ids.iter().take(POINTS_PER_READ).copied().collect();
                if page.next.is_none() && page.ids.len() <= FEW_KEYS
                    || self.read_matches(sample).await?.len() >= COMMON_MATCHES
                {
                    break page;
                }
            }
            (self.method, last) = (Method::NarrowedSearch, keys[keys.len() / NARROWING]);
        };
        (self.method, self.queue, self.rest) =
            (Method::Listing, page.ids.into_iter().collect(), page.next);
        Ok(())
    }

    /// The keys of up to `MAX_K` matches, in order. Any query would do.
    async fn search(&self, filter: Filter) -> Result<Vec<PointKey>> {
        let filter = Arc::new(filter);
        for _ in 0..SEARCH_TRIES {
            let time_left = self.ends_at.saturating_duration_since(Instant::now());
            let mut request =
                EngineRequest::new(self.collection, vec![1.0; self.dim], limits::MAX_K, time_left);
            request.filter = Some(filter.clone());
            let answer = match submit(self.call, request)?.await {
                Err(SearchError::DeadlineExceeded) => break,
                answer => answer.map_err(refusal)?,
            };
            if let Some(partition) = answer.missing_partitions.first() {
                return Err(Error::unavailable(format!(
                    "partition {partition} is out of reach; try again when its servers are back"
                )));
            }
            if !answer.partial {
                let mut keys = Vec::from_iter(answer.hits.iter().map(|hit| hit.id));
                keys.sort_unstable();
                return Ok(keys);
            }
        }
        Err(late())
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

    async fn read_matches(&mut self, keys: Vec<PointKey>) -> Result<Vec<StoredVector>> {
        let Self { service, call, collection, ends_at, .. } = *self;
        let bytes_per_point = bytes_to_read(self.dim);
        let reads = PaidReads { service, call, collection, bytes_per_point, pay_by: ends_at };
        self.charge.resize(self.held_bytes)?;
        let read = reads.read(Wanted::Points(keys), &mut self.charge);
        let found = timeout_at(ends_at.into(), read).await.map_err(|_| late())??.points;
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
