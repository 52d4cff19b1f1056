//! True time, and the events that lie ahead in it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use trellis_node::Input;
use trellis_search::{EngineRequest, RecordReadId};
use trellis_store::RecordHandle;
use trellis_types::ServerId;

use crate::history::Time;

#[allow(clippy::large_enum_variant, reason = "most events are of the large kind")]
pub enum WorldEvent {
    /// An event on a server. If `boot` is set, the event is dropped unless that boot of the process
    /// is still running. A message from the network has no `boot`.
    Server { server: usize, boot: Option<u32>, server_event: ServerEvent },
    /// The replicas' graphs are checked for dangling edges.
    Inspection,
    /// A server that is or was short of CPU measures that.
    Vitals { server: usize },
    /// Some client makes a request.
    Client,
    /// The consumer of a feed takes its replies, and sends a write.
    Feed,
    /// The same for the writers of named vectors.
    Family,
    /// The owner of the second name creates, imports or drops a collection.
    Owner,
    /// The operations on the second name take their next steps.
    NameSteps,
    /// Clients check a change to the second name that has just been acknowledged.
    NameChanged,
    /// The same for a switch of the alias.
    AliasSwitched,
    /// A client checks a write that has just been acknowledged.
    FollowUp { operation: usize },
}

pub enum ServerEvent {
    Control(ControlEvent),
    Search(SearchEvent),
    /// A job gets its turn on the disk.
    Job(u64),
}

/// What wakes a server's control thread.
#[allow(clippy::large_enum_variant, reason = "most events are of the large kind")]
pub enum ControlEvent {
    Input(Input),
    Alarm,
}

/// What wakes a server's search thread.
pub enum SearchEvent {
    Request {
        operation: usize,
        request: EngineRequest,
    },
    Message(Bytes),
    Read(RecordReadId, RecordHandle),
    PeerLost(ServerId),
    Job(ServerId, Box<trellis_search::Job>, std::sync::Arc<trellis_search::View>),
    Finished(ServerId, Box<trellis_search::FinishedJob>),
    /// A suspended walk gets its next slice.
    Resume,
    Alarm,
}

#[derive(Default)]
pub struct EventQueue {
    now: Time,
    /// Events at the same time happen in the order in which they were added.
    events: BTreeMap<(Time, u64), Box<WorldEvent>>,
    added: u64,
}

impl EventQueue {
    pub fn now(&self) -> Time {
        self.now
    }

    pub fn add(&mut self, delay: Duration, event: WorldEvent) {
        self.added += 1;
        self.events.insert((self.now + delay, self.added), Box::new(event));
    }

    /// Moves time on to the next event, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Time) -> Option<WorldEvent> {
        let next = self.events.first_entry().filter(|next| next.key().0 <= limit);
        self.now = next.as_ref().map_or(limit.max(self.now), |next| next.key().0);
        next.map(|next| *next.remove())
    }
}
