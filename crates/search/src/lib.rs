//! Baton-passing search, as a state machine that does no I/O.
//!
//! The thread that takes a search *coordinates* it: it keeps the deadline and alone replies. The
//! search's state, the *baton*, goes to a server that holds the query's home cell. That server
//! *walks* all of the graph that it holds, *reranks* its best vertices from disk, and passes the
//! baton on only if another server is expected to *gain* enough.
//!
//! [`Engine`] ties these together, and `walk` is the search itself. In the order of a search:
//!
//! | Step | Read |
//! |---|---|
//! | It is taken, or shed. | `shedding`, `coordinator` |
//! | The router says where to begin. | `baton`, and the crate `routing` |
//! | A holder walks its part of the graph. | `walk`, `beam`, `copies`, `local_graph`, `slices` |
//! | It stops when it expects to have missed little enough. | `stopping`, `effort` |
//! | It reads the best vertices' records. | `visit`, `rerank`, `result_set` |
//! | The baton moves on, or goes home. | `gain`, `route` |
//! | Seldom, a hit is in the middle of an overwrite. | `provisional`, `forwarded_hit` |
//!
//! `recall_monitor` measures the recall of live searches.

mod baton;
mod beam;
mod coordinator;
mod copies;
mod effort;
mod engine;
mod forwarded_hit;
mod gain;
mod io;
mod local_graph;
mod message;
mod nearby;
mod numbering;
mod provisional;
mod recall_monitor;
mod request;
mod rerank;
mod result_set;
mod route;
mod shedding;
mod slices;
mod stopping;
mod view;
mod visit;
mod walk;

pub use engine::Engine;
pub use io::{Output, Read, RecordReadId, WorkCounts};
pub use message::{SearchMessage, SearchTicket, ThreadId};
pub use recall_monitor::{RecallMonitor, recall};
pub use request::{
    Answer, EngineHit, EngineRequest, LinkCandidate, LinkingRequest, SearchError, Trace,
};
pub use shedding::{Shedder, WriteQuota, affordable_wait};
pub use stopping::{Question, RecordedAssessment, Recorder};
pub use trellis_routing::{FormerLayout, RoutingLayout, ServingReplicas};
pub use view::{CollectionView, View};
