//! One small checker for each promise. All but `edges` and `zones` treat the system as a black box,
//! and judge only the clients' history.

mod aliases;
mod edges;
mod filters;
mod names;
mod payloads;
mod register;
mod replies;
mod searches;
#[cfg(test)]
mod tests;
mod zones;

use std::fmt;

use trellis_types::{CollectionId, Metric};

pub(crate) use self::edges::{no_dangling_edge, no_vertex_without_edges};
pub(crate) use self::searches::is_at;
pub(crate) use self::zones::ZoneSpread;
use crate::history::History;

/// The rules that a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// Each id is a linearizable register, whose reads are gets and the hits of searches. It
    /// follows that a saved write survives.
    Linearizable,
    /// A collection's name is a linearizable register too, which creates, imports and drops write,
    /// and which every reply reads.
    NameIsLinearizable,
    /// So is an alias, which switches write.
    AliasIsLinearizable,
    /// A get returns the payload that was upserted with its vector, merged with every change that has
    /// been saved or seen since, and with no change that was refused or that came before.
    PayloadIsCurrent,
    /// Once every write of a feed has been saved or found stale, each point is as if they had come in order.
    NewestVersionStands,
    /// The graphs of a point's named vectors all have a write once it is saved, and all or none if it never is.
    GraphsAgree,
    /// A vector that was refused, or never sent, is never returned.
    RefusedStaysOut,
    /// No search returns a vector after its delete or overwrite was saved.
    DeletedStaysOut,
    /// A search for a saved vector returns its id, if the reply is full or lacks only other
    /// partitions. This holds even if the id is overwritten during the search or in the second
    /// before it, provided that the new vectors are near enough to be results.
    SavedIsFound,
    /// A full search has as many hits as were asked for, if there are that many vectors.
    FullHasAllHits,
    /// Every hit matched its filter at some time during the search, by the payload that it is returned with.
    HitsMatch,
    /// A full reply has every point that matched throughout: if the reply is short, if the search is exact
    /// and the point is near enough, or if the point is the query.
    MatchesAreFound,
    /// Hits are distinct, in order, and no more than were asked for.
    HitsAreOrdered,
    OneReplyInTime,
    /// Outside the grace period, every request succeeds unless it needs a partition that has no
    /// majority. A write that needs such a partition is refused, a search whose home is in one is
    /// partial, and both replies name the partition.
    Available,
    /// When the faults end, the cluster becomes whole again with no operator.
    Recovers,
    /// No edge dangles, no vertex is unreachable or has no edges, and no replica has diverged.
    GraphIsSound,
    /// The cluster's format version rises only when every member can read the new one, and no
    /// operator is holding it back. Until then nothing is encoded in the new version.
    FormatWaitsForAll,
    /// No change of voters lets the loss of a zone cost a partition a majority that it would have kept.
    ZonesStaySpread,
    /// The production code neither panics nor spins.
    Runs,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub rule: Rule,
    pub evidence: String,
}

impl Rule {
    pub(crate) fn broken<T>(self, evidence: String) -> Result<T, Breach> {
        Err(Breach { rule: self, evidence })
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.rule, self.evidence)
    }
}

/// Checks the safety rules, which must hold at every moment and so in an unfinished run too.
/// Returns how many searches were for a saved vector that they were required to find.
///
/// `lasting` is the collection that is never dropped. All others have had the *second name*, under
/// which collections are created and dropped throughout a run.
pub(crate) fn safety(
    history: &History,
    lasting: CollectionId,
    metric: Metric,
) -> Result<u64, Breach> {
    names::check(history, lasting)?;
    aliases::check(history)?;
    history.by_collection(lasting).map(|history| safety_of(&history, metric)).sum()
}

fn safety_of(history: &History, metric: Metric) -> Result<u64, Breach> {
    let id_histories = history.id_histories();
    let bound_to_find = searches::check(history, &id_histories, metric)?;
    let hits = searches::readings(history, &id_histories, metric);
    for (&id, id_history) in &id_histories {
        register::check(id, id_history, hits.get(&id).map_or(&[], Vec::as_slice))?;
    }
    payloads::check(history)?;
    Ok(bound_to_find)
}

/// Checks the liveness rules, which must hold once every request has had time to end.
pub(crate) fn timeliness(history: &History, lasting: CollectionId) -> Result<(), Breach> {
    replies::one_in_time(history)?;
    history.by_collection(lasting).try_for_each(|history| replies::available(&history))?;
    aliases::available(history)?;
    names::available(history)
}
