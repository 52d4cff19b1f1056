//! The hits of a sibling whose copies are [doubted](trellis_types::vectors::is_doubted), since a write is replacing them.
//!
//! Another search may have shown that write already. So each such hit becomes whatever the head has of its point now.

use std::collections::BTreeMap;

use trellis_api::Result;
use trellis_filter::Filter;
use trellis_search::{Answer, EngineHit};

use super::memory::Reservation;
use super::rounds::Finder;
use crate::reads::paced_filter::PacedFilter;
use crate::reads::paid_reads::Read;
use crate::reads::{PAYLOAD_COPIES, POINTS_PER_READ};

pub fn is_doubted(hit: &EngineHit) -> bool {
    hit.payload.is_some_and(|payload| payload.is_doubted())
}

impl Finder<'_> {
    /// Puts the head's points in the place of doubted hits, and drops those that no longer belong in an answer that was
    /// `cut_at` this distance. If the head does not answer, they are dropped and the answer is partial.
    pub async fn resolve_doubts(
        &self,
        answer: &mut Answer,
        (vector, filter): (&[f32], Option<&Filter>),
        cut_at: Option<f32>,
        memory: &mut Reservation<'_>,
    ) -> Result<()> {
        let doubted = Vec::from_iter(answer.hits.extract_if(.., |hit| is_doubted(hit)));
        let (mut filter, mut held_bytes) = (PacedFilter::new(filter, self.ends_at), 0);
        let head = self.plan.target.id;
        let patience = self.patience(head, doubted.len().div_ceil(POINTS_PER_READ))?;
        for part in doubted.chunks(POINTS_PER_READ) {
            let hits = BTreeMap::from_iter(part.iter().map(|hit| (hit.id, hit)));
            let sought = Vec::from_iter(hits.keys().map(|&id| (id, None)));
            let Some(Read { points, unanswered }) =
                self.peek((head, &sought), patience(), held_bytes, memory).await?
            else {
                answer.partial = true;
                break;
            };
            answer.partial |= !unanswered.is_empty();
            let lost = unanswered.into_iter().filter(|it| self.is_out_of_reach(head, *it));
            answer.missing_partitions.extend(lost);
            for point in points {
                let matches = filter.matches(point.id, &point.payload).await;
                answer.partial |= matches.is_none();
                let distance = self.dense_distance(hits[&point.id], &point, vector)?;
                let is_near = |&now: &f32| cut_at.is_none_or(|cut| now <= cut);
                if let Some(distance) = distance.filter(|now| matches == Some(true) && is_near(now))
                {
                    answer.hits.push(EngineHit { id: point.id, distance, payload: None });
                    if !self.plan.reads_points(self.query) {
                        held_bytes += PAYLOAD_COPIES * point.payload.len();
                        answer.payloads.push((point.id, 0, point.payload));
                    }
                }
            }
        }
        answer.hits.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        answer.missing_partitions.sort_unstable();
        answer.missing_partitions.dedup();
        Ok(())
    }
}
