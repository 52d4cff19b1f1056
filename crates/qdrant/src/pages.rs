//! The pages of a query that follow the first, by `offset`.
//!
//! A wider search finds near points that a narrower one missed, which would push hits of earlier pages onto a
//! later one. Even an exact one chooses otherwise among points that tie. So every page divides the hits into the same *blocks*,
//! each found by a search that leaves out those before. The first block is the first page, and each other is as long as all before it.

use std::ops::Range;

use trellis_api::{Result, limits};
use trellis_query::Selection;

use crate::query::{Hit, Search};
use crate::{Backend, Points};

impl<B: Backend> Points<'_, B> {
    pub async fn find_later_page(
        &self,
        mut search: Search,
        offset: usize,
        limit: usize,
        selection: &Selection,
    ) -> Result<Vec<Hit>> {
        let (end, mut page) = (offset + limit, Vec::new());
        for block in blocks(if search.near.is_some() { limit } else { end }, end) {
            let wanted =
                if block.end > offset { selection } else { &Selection::whole(false, false) };
            let hits = self.find(search.clone(), block.len(), wanted).await?;
            let is_last = hits.len() < block.len();
            search.filter.excluded.extend(hits.iter().map(|hit| hit.point.id()));
            let on_page = block.zip(hits).filter(|(rank, _)| (offset..end).contains(rank));
            page.extend(on_page.map(|(_, hit)| hit));
            if is_last {
                break;
            }
        }
        page.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        Ok(page)
    }
}

/// The ranks of the blocks that reach up to `end`, given the length of the first.
fn blocks(first: usize, end: usize) -> impl Iterator<Item = Range<usize>> {
    let next = move |last: &Range<usize>| {
        (last.end < end).then(|| last.end..limits::MAX_K.min(2 * last.end))
    };
    std::iter::successors(Some(0..first), next)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_page_begins_with_the_searches_of_the_one_before() {
        for limit in [1, 7, 10, 500] {
            let mut before = Vec::from_iter(std::iter::once(0..limit));
            for end in (2 * limit..=limits::MAX_K).step_by(limit) {
                let own = Vec::from_iter(blocks(limit, end));
                assert!(own.starts_with(&before), "{own:?} after {before:?}");
                assert!(own.iter().cloned().flatten().take(end).eq(0..end));
                assert!(own.len() <= 11 && own.last().unwrap().end <= limits::MAX_K);
                before = own;
            }
        }
    }
}
