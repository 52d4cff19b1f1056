//! How other threads reach the control thread.
//!
//! The queue is bounded by its senders: requests by the [`Handle`](crate::Handle)'s permits, and
//! the rest by the work that the control thread itself gave out.

use std::io;
use std::sync::Arc;

use mio::{Registry, Token, Waker};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use trellis_node::{Done, Input, Operation, Reply, Request};
use trellis_types::Moment;

use crate::gateway::Call;
use crate::gateway::connections::ConnectionPermit;
use crate::peers::Socket;
use crate::permits::Permit;

pub const WAKE_TOKEN: Token = Token(0);

pub enum InboxEvent {
    Input(Input),
    /// A job has made linking visits.
    Visited(Done),
    Request(Request, Caller),
    /// A new connection from a peer. Its permit is released once the control thread has taken the
    /// socket, to which the limit on peer connections then applies.
    Accepted(Socket, ConnectionPermit),
    Dialed(Token, io::Result<Socket>),
}

/// How soon an event needs a turn.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Under a long beat, all that follows from it waits for the [exchange](trellis_node::Beat::exchanges).
    ForExchange,
    Now,
}

impl InboxEvent {
    fn need(&self) -> Need {
        match self {
            Self::Request(Request::Operate(_, Operation::Write(_), _), _) | Self::Visited(_) => {
                Need::ForExchange
            }
            _ => Need::Now,
        }
    }
}

/// Where a request's reply goes.
pub struct Caller {
    pub reply: oneshot::Sender<Reply>,
    /// Held until the reply, even if the caller has stopped waiting for it.
    pub permit: Permit,
    /// Likewise keeps the request's memory charged.
    pub call: Option<Call>,
}

impl Caller {
    /// Whether the request would change something for a client that may have given up on it.
    pub fn is_too_late_for(&self, request: &Request, now: Moment) -> bool {
        let changes_nothing = match request {
            Request::Operate(_, operation, _) => !matches!(operation, Operation::Write(_)),
            Request::Lookup { .. } | Request::Status | Request::Room | Request::Book(..) => true,
            _ => false,
        };
        !changes_nothing && self.call.as_ref().is_some_and(|call| call.is_stale_write(now))
    }
}

#[derive(Clone)]
pub struct ControlInbox(Arc<(Mutex<InboxQueue>, Waker)>);

#[derive(Default)]
struct InboxQueue {
    events: Vec<InboxEvent>,
    greatest_need: Option<Need>,
    /// While the control thread is asleep, the least need for which it wants to be woken.
    wakes_for: Option<Need>,
}

impl ControlInbox {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self(Arc::new((Mutex::default(), Waker::new(registry, WAKE_TOKEN)?))))
    }

    /// Queues an event. It makes a system call only if the control thread is asleep and must be
    /// woken.
    pub fn push(&self, event: InboxEvent) {
        let (queue, waker) = &*self.0;
        let mut queue = queue.lock();
        let need = event.need();
        queue.events.push(event);
        queue.greatest_need = queue.greatest_need.max(Some(need));
        if queue.wakes_for.take_if(|least| need >= *least).is_some() {
            drop(queue);
            waker.wake().expect("an eventfd can always be written");
        }
    }

    /// Queues an input for the node.
    pub fn input(&self, input: Input) {
        self.push(InboxEvent::Input(input));
    }

    /// Returns whether no event has this need or a greater one, so that the control thread may sleep. If so,
    /// the next that does wakes the thread.
    pub fn doze(&self, least: Need) -> bool {
        let mut queue = self.0.0.lock();
        queue.wakes_for = (queue.greatest_need < Some(least)).then_some(least);
        queue.wakes_for.is_some()
    }

    pub fn has(&self, least: Need) -> bool {
        self.0.0.lock().greatest_need >= Some(least)
    }

    pub fn take(&self) -> Vec<InboxEvent> {
        let mut queue = self.0.0.lock();
        (queue.greatest_need, queue.wakes_for) = (None, None);
        std::mem::take(&mut queue.events)
    }
}
