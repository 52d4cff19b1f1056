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
//! | A search waits for its thread, and later for whatever else it needs. | `scheduler`, `fair_queue`, `timers` |
//! | It is admitted, or shed. | `shedding`, `shares`, `coordinator` |
//! | The router says where to begin. | `baton`, and the crate `routing` |
//! | A holder walks its part of the graph. | `walk`, `beam`, `visited`, `local_graph`, `slices`, `job` |
//! | A filter decides which vertices count, and whether to scan instead. | `filtering`, `walk/filter`, `walk/matches` |
//! | The target recall sets how far it goes. | `effort` |
//! | A costly search ends in time to reply. | `budget` |
//! | The holder reads its best vertices' records. | `rerank`, `shortlist`, `result_set` |
//! | It makes sure of the leases that it has used. | `lease_checks`, `probes`, `findings` |
//! | The baton is handed off, or the results go to the coordinator. | `gain`, `route` |
//! | Seldom, codes cannot rank the results, and records are read instead. | `sifting` |
//! | Seldom, a hit is in the middle of an overwrite. | `provisional`, `forwarded_hit`, `read_positions` |
//!
//! `recall_monitor` measures the recall of live searches.

mod baton;
mod beam;
mod budget;
mod coordinator;
mod effort;
mod engine;
mod fair_queue;
mod filtering;
mod findings;
mod forwarded_hit;
mod gain;
mod io;
mod job;
mod lease_checks;
mod linking;
mod local_graph;
mod message;
mod payloads;
mod probes;
mod provisional;
mod query_points;
mod raw;
mod read_positions;
mod recall_monitor;
mod request;
mod rerank;
mod result_set;
mod route;
mod scheduler;
mod shares;
mod shedding;
mod shortlist;
mod sifting;
mod slices;
mod timers;
mod view;
mod visited;
mod walk;

pub use engine::Engine;
pub use io::{Output, Read, RecordReadId, WorkCounts};
pub use job::{FinishedJob, Job, Urgency};
pub use linking::{LinkBaton, LinkMap, LinkScratch};
pub use message::{SearchMessage, SearchTicket, ThreadId};
pub use probes::Probes;
pub use recall_monitor::{RecallMonitor, ShadowPace, recall};
pub use request::{Answer, EngineHit, EngineRequest, Reason, SearchError, Trace};
pub use shares::{KeyTag, KeyTags, has_room};
pub use shedding::{Shedder, WriteQuota, affordable_wait};
pub use slices::Walker;
pub use trellis_routing::{FormerLayout, Route, RoutingLayout, ServingReplicas};
pub use view::{CollectionView, View};
