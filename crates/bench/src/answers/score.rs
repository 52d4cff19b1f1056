//! Recall, against exact search over the data that was live when each search ran.
//!
//! Recall is computed after the run, so that the exact search takes no CPU time from the load. A
//! hit counts if its true distance is no more than that of the true k-th neighbour, so ties count.

use std::time::Duration;

use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize};
use trellis_api::Hit;
use trellis_standin::{ExactSearch, distance};
use trellis_types::{Datatype, Metric, Schema};

use super::{AnswerBreach, FIRST_PROBE_ID, SearchSpan, WriteHistory};
use crate::data::catalogue::{FilterShape, Wanted};
use crate::data::{Queries, Vectors};

/// A search that was kept for scoring.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub number: u64,
    pub due: Duration,
    pub span: SearchSpan,
    /// The reply's hits. They are empty if the search failed, was late or broke a rule, so that its
    /// recall is zero.
    #[serde(deserialize_with = "with_integer_ids")]
    pub hits: Vec<Hit>,
}

/// A hit's JSON has an id from 2^53 on as a string.
fn with_integer_ids<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<Hit>, D::Error> {
    let mut hits = Vec::<Hit>::deserialize(json)?;
    for hit in &mut hits {
        if let Some(digits) = hit.string_id.take() {
            hit.id = digits.parse().map_err(serde::de::Error::custom)?;
        }
    }
    Ok(hits)
}

/// The ball round a query that holds its true neighbours.
#[derive(Clone, Copy, Debug)]
pub struct Radius {
    /// That of the k-th neighbour. It is infinite if there are fewer.
    pub distance: f32,
    pub neighbours: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Grade {
    pub recall: f64,
    pub breach: Option<AnswerBreach>,
}

#[derive(Clone, Copy)]
pub struct RecallScorer<'a> {
    pub schema: Schema,
    pub k: usize,
    pub filter: Option<FilterShape>,
    pub vectors: &'a Vectors,
    pub queries: &'a Queries,
}

impl RecallScorer<'_> {
    /// For each sample, the distance of the k-th nearest id that was live throughout its search.
    pub fn radii(&self, samples: &[Sample], history: &WriteHistory) -> Vec<Radius> {
        Self::radii_of_runs(&[(*self, samples, history)]).concat()
    }

    /// As [`Self::radii`], in one pass for several runs on the same vectors and under one metric.
    pub fn radii_of_runs(runs: &[(Self, &[Sample], &WriteHistory)]) -> Vec<Vec<Radius>> {
        let searches = Vec::from_iter(runs.iter().flat_map(|(scorer, samples, history)| {
            samples.iter().map(move |sample| (scorer, sample, history, scorer.wanted(sample)))
        }));
        let Some(&(&Self { schema: Schema { metric, dim, .. }, vectors, .. }, ..)) =
            searches.first()
        else {
            return vec![Vec::new(); runs.len()];
        };
        let queries = Vec::from_iter(searches.iter().flat_map(|search| search.0.query(search.1)));
        let k = runs.iter().map(|run| run.0.k).fold(1, usize::max);
        let ids = runs.iter().map(|run| run.2.ids());
        let truth = ExactSearch { metric, dim, queries: &queries, k }.run(
            ids.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default(),
            |first, out| vectors.fill(first, out),
            |query, id| {
                let (_, sample, history, filter) = &searches[query];
                vectors.admits(filter.as_ref(), id) && history.was_live(id, sample.span)
            },
        );
        let mut truth = truth.iter();
        let radii = |(scorer, samples, _): &(Self, &[Sample], _)| {
            let radii = truth.by_ref().take(samples.len()).map(|nearest| Radius {
                distance: nearest.get(scorer.k - 1).map_or(f32::INFINITY, |kth| kth.distance),
                neighbours: nearest.len().min(scorer.k),
            });
            radii.collect()
        };
        runs.iter().map(radii).collect()
    }

    pub fn grade_all(&self, samples: &[Sample], radii: &[Radius]) -> Vec<Grade> {
        assert_eq!(samples.len(), radii.len());
        samples.par_iter().zip(radii).map(|(sample, &radius)| self.grade(sample, radius)).collect()
    }

    fn grade(&self, sample: &Sample, radius: Radius) -> Grade {
        let query = self.query(sample);
        let mut found = 0;
        for hit in &sample.hits {
            let actual = if hit.id >= FIRST_PROBE_ID {
                Ok(hit.distance)
            } else if !self.vectors.admits(self.wanted(sample).as_ref(), hit.id) {
                Err(AnswerBreach::Unwanted { id: hit.id })
            } else {
                verify_distance(self.schema, &query, &self.vectors.of(hit.id), hit)
            };
            match actual {
                Ok(actual) => found += usize::from(actual <= radius.distance),
                Err(breach) => return Grade { recall: 0.0, breach: Some(breach) },
            }
        }
        // Where nothing matches, nothing can be missed. Failed searches have a limit of their own.
        let recall = match radius.neighbours {
            0 => 1.0,
            neighbours => found.min(neighbours) as f64 / neighbours as f64,
        };
        Grade { recall, breach: None }
    }

    fn wanted(&self, sample: &Sample) -> Option<Wanted> {
        self.filter.and_then(|shape| shape.of_search(sample.number))
    }

    fn query(&self, sample: &Sample) -> Vec<f32> {
        self.queries.get(sample.number, sample.due)
    }
}

/// Returns the true distance from `query` to the hit's `vector`, or a breach if the reported
/// distance differs from it by more than rounding.
pub fn verify_distance(
    schema: Schema,
    query: &[f32],
    vector: &[f32],
    hit: &Hit,
) -> Result<f32, AnswerBreach> {
    let precision = match schema.datatype {
        Datatype::F32 => 1e-5,
        Datatype::F16 => 1e-3,
    };
    let scale = match schema.metric {
        Metric::Cosine => 2.0,
        Metric::L2 | Metric::Dot => query.iter().chain(vector).map(|x| x * x).sum(),
    };
    let actual = distance(schema.metric, query, vector);
    if (hit.distance - actual).abs() <= precision * scale {
        Ok(actual)
    } else {
        Err(AnswerBreach::WrongDistance { id: hit.id, reported: hit.distance, actual })
    }
}

#[cfg(test)]
mod tests {
    use trellis_standin::{Fbin, write_fbin};

    use super::super::write_history::tests::{span_ms, write_from_10_to_20_ms};
    use super::*;
    use crate::data::{Population, WriteKind};

    /// Points on a line, which is searched from 0 for the nearest two. The first five are imported.
    /// Id 0 is deleted, and id 5 inserted, between 10 and 20 ms.
    const LINE: [f32; 6] = [1.0, 2.0, -2.0, 3.0, 4.0, 0.5];

    #[test]
    fn a_saved_sample_keeps_a_long_id() {
        let hits = vec![Hit { id: 1 << 62, ..Hit::default() }];
        let saved = serde_json::to_string(&Sample { hits: hits.clone(), ..Sample::default() });
        assert_eq!(serde_json::from_str::<Sample>(&saved.unwrap()).unwrap().hits, hits);
    }

    fn honest(ids: &[u64]) -> Vec<Hit> {
        ids.iter()
            .map(|&id| Hit { id, distance: LINE[id as usize].powi(2), ..Hit::default() })
            .collect()
    }

    fn grade(hits: Vec<Hit>, span: SearchSpan) -> Grade {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_fbin(&file, 6, 1, [LINE.to_vec()]).unwrap();
        let history = WriteHistory::new(Population::new(1, 5), 1, 1);
        assert_eq!(WriteKind::BOTH.map(|write| write_from_10_to_20_ms(&history, write, 0)), [5, 0]);
        let scorer = RecallScorer {
            schema: Schema { dim: 1, metric: Metric::L2, datatype: Datatype::F32 },
            k: 2,
            filter: None,
            vectors: &Vectors::File(Fbin::open(&file).unwrap()),
            queries: &Queries::Listed { dim: 1, vectors: vec![0.0] },
        };
        let samples = [Sample { span, hits, ..Sample::default() }];
        scorer.grade_all(&samples, &scorer.radii(&samples, &history))[0]
    }

    #[test]
    fn either_of_two_tied_neighbours_counts_and_a_farther_one_does_not() {
        let recall = |ids| grade(honest(ids), span_ms(1, 2)).recall;
        assert_eq!([recall(&[0, 1]), recall(&[0, 2]), recall(&[0, 3])], [1.0, 1.0, 0.5]);
    }

    #[test]
    fn a_short_reply_scores_what_it_holds_and_an_error_scores_nothing() {
        assert_eq!(grade(honest(&[0]), span_ms(1, 2)).recall, 0.5);
        assert_eq!(grade(Vec::new(), span_ms(1, 2)).recall, 0.0);
    }

    #[test]
    fn a_search_is_scored_against_the_data_of_its_own_time() {
        assert_eq!(grade(honest(&[5, 1]), span_ms(21, 22)).recall, 1.0);
        assert_eq!(grade(honest(&[5, 3]), span_ms(21, 22)).recall, 0.5);
        // While both writes are in flight, a reply may reflect either, both or neither.
        for ids in [[0, 1], [1, 2], [5, 0], [5, 1]] {
            assert_eq!(grade(honest(&ids), span_ms(12, 13)).recall, 1.0);
        }
    }

    #[test]
    fn a_far_id_with_a_doctored_distance_is_a_breach_and_scores_nothing() {
        let mut hits = honest(&[0, 1]);
        hits[1].id = 4;
        let breach = AnswerBreach::WrongDistance { id: 4, reported: 4.0, actual: 16.0 };
        assert_eq!(grade(hits, span_ms(1, 2)), Grade { recall: 0.0, breach: Some(breach) });
    }
}
