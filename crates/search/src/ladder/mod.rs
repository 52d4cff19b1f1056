//! How hard a search tries: one ladder of effort, from a lean walk up to an exact search.
//!
//! The first holder makes a lean walk, and reads its [signs](signs::Signs). The collection's audits say which [rung](rung::Rung)
//! searches with such signs need, and the search goes on there. `climb` keeps its place on the ladder, and
//! chooses each next action. `effort` scales every rung to the number of results and the target recall.
//!
//! Nothing here touches the graph. journal/ladder.md has the measurements.

pub(crate) mod climb;
pub(crate) mod effort;
pub(crate) mod rung;
pub(crate) mod signs;
