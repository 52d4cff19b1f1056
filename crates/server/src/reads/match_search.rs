//! Lists a filter's matches by searching, while servers of format 7 remain. They cannot
//! [scan](super::match_scan), and their own count is wrong beside overwrites.
//!
//! But a search follows the points that move, and is partial if it may have lost one. So an exact search
//! whose reply is full, and has room for more hits, has every match. One with no room shows where to
//! split the range of keys, and the parts are searched in turn.
//!
//! Those servers judge some conditions by other rules. So the filter here is a
//! [wider one](Filter::widened_for_format_7), and the caller tests each hit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_filter::Filter;
use trellis_search::{Answer, EngineRequest};
use trellis_types::{CollectionId, MAX_K, PointKey};

use crate::gateway::call::Call;
use crate::query::search::submit;

/// A range with too many matches is split into this many.
const PARTS: usize = 4;

pub struct MatchSearch {
    collection: CollectionId,
    filter: Filter,
    query: Vec<f32>,
    /// The last key of each range.
    bounds: BTreeSet<PointKey>,
    /// How long the last search took.
    took: Duration,
    resumes_at: Instant,
}

impl MatchSearch {
    pub fn new(collection: CollectionId, filter: Filter, dim: usize) -> Self {
        // Any query is right. But a regular one can tie with every vector, which makes a search slow.
        let query = (1..=dim).map(|axis| (axis as f32).sin()).collect();
        let (bounds, took) = Default::default();
        Self { collection, filter, query, bounds, took, resumes_at: Instant::now() }
    }

    /// The caller has found so many matches by itself. It gets the time that searching for them would
    /// have taken, so it goes on for as long as it is faster.
    pub fn credit(&mut self, matches: usize) {
        self.resumes_at += self.took * (matches * PARTS) as u32 / MAX_K as u32;
    }

    /// The matches in a range that begins at `first`, and where the next range begins.
    ///
    /// On `None` the caller reads some points itself, and asks again. Each search reads every match's
    /// record, so that is the faster way if matches are common, and the only one if searches stay
    /// partial. Neither is known beforehand, so the two ways take turns of equal length.
    pub async fn keys_from(
        &mut self,
        call: &Call,
        first: PointKey,
        ends_at: Instant,
    ) -> Option<(Vec<PointKey>, Option<PointKey>)> {
        let began = Some(Instant::now()).filter(|&now| now >= self.resumes_at)?;
        let last = self.bounds.range(first..).next().copied().unwrap_or(PointKey::LAST);
        let time = ends_at.saturating_duration_since(began);
        let mut request = EngineRequest::new(self.collection, self.query.clone(), MAX_K, time);
        request.is_exact = true;
        request.filter = Some(Arc::new(self.filter.within(first, last)));
        let answer = submit(call, request, &mut call.new_charge()).await;
        self.took = began.elapsed();
        self.resumes_at = Instant::now() + self.took;
        let Answer { hits, partial, .. } = answer.ok()?.ok()?;
        let mut keys = Vec::from_iter(hits.iter().map(|hit| hit.id));
        keys.sort_unstable();
        if keys.len() == MAX_K {
            self.bounds.extend(keys.iter().step_by(MAX_K / PARTS).skip(1));
            return None;
        }
        (!partial).then(|| (keys, last.next()))
    }
}
