//! Baton-passing search, as a state machine that does no I/O.
//!
//! The thread that receives a search coordinates it: that thread keeps the deadline and alone
//! replies. The search's state, the *baton*, goes to a server that holds the query's home cell.
//! During the baton's visit that server, its *holder*, walks all of the graph that it holds, and
//! reranks its best vertices from disk. It hands the baton off only if another server is expected
//! to *gain* enough.
//!
//! `engine` shows a search from top to bottom, and `walk` is the search itself. In the order of a search:
//!
//! | Step | Read |
//! |---|---|
//! | A search is admitted or shed, waits for its thread, and ends in time to reply. | `schedule` |
//! | The router says where to begin, and the search's state is made. | `baton`, and the crate `routing` |
//! | A holder walks its part of the graph. | `walk`, `graph` |
//! | The collection's audits, and the search's own evidence, set how far it goes. | `ladder` |
//! | The holder reads its best vertices' records. | `rerank` |
//! | It makes sure of its leases, and follows vectors that have moved. | `consistency` |
//! | The baton is handed off, or the results go to the coordinator. | `handoff` |
//!
//! `recall` measures the recall of live searches, and `linking` finds a new vertex's edges.

mod baton;
mod consistency;
mod engine;
mod graph;
mod handoff;
mod io;
mod ladder;
mod linking;
mod part_times;
pub mod recall;
mod request;
mod rerank;
mod schedule;
mod view;
mod walk;

pub use baton::message::{ProbeKey, SearchMessage, SearchTicket, ThreadId};
pub use consistency::probes::Probes;
pub use engine::Engine;
pub use io::{Output, Read, RecordReadId, WorkCounts};
pub use ladder::rung::Rung;
pub use ladder::signs::Signs;
pub use linking::{LinkBaton, LinkMap, LinkScratch};
pub use part_times::{Part, PartTimes};
pub use request::{Answer, EngineHit, EngineRequest, Reason, SearchError, Trace};
pub use schedule::job::{FinishedJob, Job, Urgency};
pub use schedule::shares::{KeyTag, KeyTags, has_room};
pub use schedule::shedding::affordable_wait;
pub use schedule::slices::Walker;
pub use trellis_routing::{FormerLayout, Route, RoutingLayout, ServingReplicas};
pub use view::{CollectionView, View};
