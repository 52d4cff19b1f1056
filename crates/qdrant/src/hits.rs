//! Finds the hits of one search, with the parts of their points that are wanted.

use trellis_api::{Error, Hit, Result, SearchRequest, StoredPoint, limits};

use crate::reads::Shown;
use crate::{Backend, Filter, Points, Selection, scores};

/// A search is made again this often if it was partial.
const TRIES: usize = 3;
/// And this often if a hit was overwritten, and ceased to be one, before its vector was read.
const TRIES_FOR_VECTORS: usize = 16;

#[derive(Clone)]
pub struct Search {
    /// Without one, the hits are the first matches in the order of a scroll.
    pub nearest: Option<SearchRequest>,
    pub filter: Filter,
    pub threshold: Option<f32>,
}

/// A hit's distance, and the point. That has its vector and payload only if they were asked for.
pub type Found = (f32, StoredPoint);

impl<B: Backend> Points<'_, B> {
    pub fn show_found(
        &self,
        search: &Search,
        found: Vec<Found>,
        selection: &Selection,
    ) -> Result<Vec<Shown>> {
        let score = |distance| {
            search.nearest.as_ref().map_or(1.0, |_| scores::score(self.target.metric, distance))
        };
        found
            .into_iter()
            .map(|(distance, point)| self.show(point, Some(score(distance)), selection))
            .collect()
    }

    pub async fn find(
        &self,
        Search { nearest, filter, threshold }: &Search,
        k: usize,
        selection: &Selection,
    ) -> Result<Vec<Found>> {
        let Some(nearest) = nearest else {
            let found = Box::pin(self.first_matches(filter, None, k, selection)).await?;
            return Ok(found.into_iter().map(|point| (0.0, point)).collect());
        };
        let (search, metric) =
            (SearchRequest { k: k as u32, ..nearest.clone() }, self.target.metric);
        let passes = |&(distance, _): &Found| {
            threshold.is_none_or(|at| scores::passes(metric, scores::score(metric, distance), at))
        };
        let of_hits =
            if selection.has_vector { &Selection::whole(false, false) } else { selection };
        for _ in 0..TRIES_FOR_VECTORS {
            let mut found = self.all_hits(&search, filter, of_hits).await?;
            found.retain(passes);
            if !selection.has_vector
                || Box::pin(self.read_whole(&search, filter, &mut found, selection)).await?
            {
                found.retain(passes);
                return Ok(found);
            }
        }
        Err(Error::unavailable("the hits kept changing before their vectors were read; try again"))
    }

    /// The hits of a full reply. A client could not tell a partial one from that, so it is an error.
    async fn all_hits(
        &self,
        search: &SearchRequest,
        filter: &Filter,
        selection: &Selection,
    ) -> Result<Vec<Found>> {
        let mut missing = Vec::new();
        for _ in 0..TRIES {
            let attempt = SearchRequest { deadline_ms: self.time_left_ms()?, ..search.clone() };
            let reply = self.backend.search(&self.target, attempt, filter, selection).await?;
            if reply.partial {
                missing = reply.missing_partitions;
                continue;
            }
            let found = |Hit { id, string_id, distance, payload }| {
                (distance, StoredPoint { id, string_id, payload, ..StoredPoint::default() })
            };
            return Ok(reply.hits.into_iter().map(found).collect());
        }
        Err(Error::unavailable(match missing.is_empty() {
            true => "the search could not be finished; try again, or raise `timeout`".into(),
            false => format!("the search needs partitions {missing:?}, which are out of reach"),
        }))
    }

    /// Replaces each hit by its point as that is now, so that its score, vector and payload are of one
    /// version. Returns false if that version might not have been a hit.
    async fn read_whole(
        &self,
        search: &SearchRequest,
        filter: &Filter,
        found: &mut Vec<Found>,
        selection: &Selection,
    ) -> Result<bool> {
        let Some(&(farthest, _)) = found.last() else { return Ok(true) };
        let ids = Vec::from_iter(found.iter().map(|(_, hit)| hit.id()));
        let stored = self.backend.get(&self.target, &ids, filter, selection).await?.points;
        if stored.len() < ids.len() {
            return Ok(false);
        }
        let example = match search.id.clone() {
            Some(id) => self.existing(&[id], &Selection::VECTOR).await?.pop(),
            None => None,
        };
        let query = example.as_ref().map_or(&search.vector, |example| &example.vector);
        let distances = self.backend.distances(&self.target, query, &stored)?;
        // A search with fewer than `k` hits has left out nothing that could take a hit's place.
        let reach = if found.len() < search.k as usize { f32::INFINITY } else { farthest };
        let is_still_hit = |((before, _), now): (&Found, &f32)| {
            // Another processor may round the last digit differently.
            let is_unmoved = (before.next_down()..=before.next_up()).contains(now);
            is_unmoved || example.is_none() && *now <= reach
        };
        if !found.iter().zip(&distances).all(is_still_hit) {
            return Ok(false);
        }
        *found = distances.into_iter().zip(stored).collect();
        found.sort_by(|a, b| a.0.total_cmp(&b.0));
        Ok(true)
    }

    pub async fn diversify(
        &self,
        mut found: Vec<Found>,
        diversity: f32,
        count: usize,
    ) -> Result<Vec<Found>> {
        limits::within("diversity", diversity, 0.0..=1.0)?;
        let metric = self.target.metric;
        let choose = move || {
            for (_, point) in &mut found {
                point.vector = scores::as_stored(metric, std::mem::take(&mut point.vector));
            }
            let candidates =
                Vec::from_iter(found.iter().map(|(distance, point)| (*distance, &*point.vector)));
            let chosen = scores::diversify(metric, &candidates, diversity, count);
            chosen.into_iter().map(|at| std::mem::take(&mut found[at])).collect()
        };
        self.backend.compute(choose).await
    }
}
