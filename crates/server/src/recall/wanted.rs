//! How many queries of its own a server should try, for each kind of search.

use trellis_search::recall::{Evidence, SearchKind};
use trellis_types::CollectionId;
use trellis_types::format::FormatVersion;

use super::rows::Census;
use super::trials::BATCH;
use crate::Handle;

/// A batch within the budget has so many blends at most, since each may scan much of the collection.
const BLENDS_AT_ONCE: usize = 4;

/// The ways to make a query.
#[derive(Clone, Copy, PartialEq)]
pub enum Made {
    Row,
    FaintRow,
    Blend,
}

impl Made {
    pub const ALL: [Self; 3] = [Self::Row, Self::FaintRow, Self::Blend];

    fn for_own(kind: SearchKind) -> Self {
        if kind.is_blend() { Self::Blend } else { Self::Row }
    }
}

#[derive(Clone, Default)]
pub struct Wanted(Vec<(Made, SearchKind, usize)>);

impl Wanted {
    /// The kinds for which stored rows or blends are tried.
    pub fn own_kinds() -> impl Iterator<Item = SearchKind> {
        SearchKind::USUAL.into_iter().chain(SearchKind::BLENDS)
    }

    /// What the evidence lacks, as far as it fits in a batch that has `room` for so many rows.
    pub fn in_budget(handle: &Handle, id: CollectionId, room: usize) -> Self {
        let (view, keeper) = (handle.view(), &handle.recall.keeper);
        let held = view.collections.get(&id).filter(|it| !it.local.is_empty());
        let Some(collection) = held.filter(|_| keeper.is_caught_up(id)) else {
            return Self::default();
        };
        let evidence = keeper.evidence(id);
        let rows = Census::of(collection).rows(collection.layout.partitions.len(), evidence.rows);
        let own = Self::own_kinds().filter(|&kind| evidence.trials_lacking(kind, rows) > 0);
        let count = |kind: SearchKind| if kind.is_blend() { BLENDS_AT_ONCE } else { room };
        let own = own.map(|kind| (Made::for_own(kind), kind, count(kind)));
        let faint = SearchKind::FAINT.into_iter().filter_map(|kind| {
            let lacking = evidence.faint_trials_lacking(kind, rows);
            // A few more than it lacks, or every write would call for another scan.
            (lacking > 0).then(|| (Made::FaintRow, kind, lacking.clamp(room / 4, room)))
        });
        Self(own.chain(faint).collect())
    }

    /// This server's `share` of an import's rows and blends, and of the faint rows that go with them.
    pub fn after_import(handle: &Handle, share: &[(SearchKind, usize)], servers: usize) -> Self {
        let mut untried = Evidence::default();
        if handle.view().format >= FormatVersion::WHOLE_WRITES {
            untried.count_by_source();
        }
        let own = share.iter().map(|&(kind, trials)| (Made::for_own(kind), kind, trials));
        let faint =
            share.iter().filter(|it| SearchKind::FAINT.contains(&it.0)).map(|&(kind, rows)| {
                let most = untried.faint_trials_lacking(kind, u64::MAX).div_ceil(servers);
                (Made::FaintRow, kind, rows.min(most))
            });
        Self(own.chain(faint).collect())
    }

    /// The batch that follows the `first` so many trials of each kind.
    pub fn batch_from(&self, first: usize) -> Self {
        let left = |&(made, kind, trials): &(_, _, usize)| {
            (made, kind, trials.saturating_sub(first).min(BATCH))
        };
        Self(self.0.iter().map(left).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&(.., trials)| trials == 0)
    }

    /// Each kind that wants such queries, and how many.
    pub fn of(&self, made: Made) -> impl Iterator<Item = (SearchKind, usize)> {
        self.0.iter().filter(move |it| it.0 == made).map(|&(_, kind, trials)| (kind, trials))
    }
}
