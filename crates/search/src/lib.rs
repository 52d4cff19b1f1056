//! Baton-passing search, as a state machine that does no I/O.
//!
//! The thread that takes a search *coordinates* it: it keeps the deadline and alone replies. The
//! search's state, the *baton*, goes to a server that holds the query's home cell. That server
//! *walks* all of the graph that it holds, *reranks* its best vertices from disk, and passes the
//! baton on only if another server is expected to *gain* enough.
//!
//! [`Engine`] ties these together, and `walk.rs` is the search itself.

mod admission;
mod backlog;
mod baton;
mod beam;
mod calibrate;
mod coordinator;
mod effort;
mod engine;
mod findings;
mod gain;
mod health;
mod io;
mod layout;
mod message;
mod nearby;
mod provisional;
mod request;
mod rerank;
mod route;
mod terrain;
mod view;
mod walk;
mod watch;

pub use admission::affordable_wait;
pub use backlog::strain;
pub use calibrate::{Calibration, Measured};
pub use effort::MAX_BEAM;
pub use engine::Engine;
pub use io::{Output, Read, ReadId, Work};
pub use layout::{Former, Layout, Placement};
pub use message::{Endpoint, Message, Ticket};
pub use request::{Answer, Hit, Neighbour, Request, SearchError, Trace, WiringRequest};
pub use view::{Collection, View};
pub use watch::{RecallWatch, recall, thorough};
