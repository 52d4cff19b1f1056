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
//! | A holder walks its part of the graph. | `walk`, `beam`, `copies`, `terrain`, `slices` |
//! | It stops when it expects to have missed little enough. | `stopping`, `effort` |
//! | It reads the best vertices' records. | `visit`, `rerank`, `findings` |
//! | The baton moves on, or goes home. | `gain`, `route` |
//! | Seldom, a hit is in the middle of an overwrite. | `provisional`, `trail` |
//!
//! `watch` measures the recall of live searches.

mod baton;
mod beam;
mod coordinator;
mod copies;
mod effort;
mod engine;
mod findings;
mod gain;
mod io;
mod message;
mod nearby;
mod numbering;
mod provisional;
mod request;
mod rerank;
mod route;
mod shedding;
mod slices;
mod stopping;
mod terrain;
mod trail;
mod view;
mod visit;
mod walk;
mod watch;

pub use engine::Engine;
pub use io::{Output, Read, ReadId, Work};
pub use message::{Endpoint, Message, Ticket};
pub use request::{Answer, Hit, Neighbour, Request, SearchError, Trace, WiringRequest};
pub use shedding::{Shedder, affordable_wait};
pub use stopping::{Question, Record, Recorder};
pub use trellis_routing::{Former, Layout, Placement};
pub use view::{Collection, View};
pub use watch::{RecallWatch, recall};
