//! How other threads reach the control thread.
//!
//! The queue is bounded by its senders: requests by the [`Handle`](crate::Handle)'s permits, and
//! the rest by the work that the control thread itself gave out.

use std::io;
use std::sync::Arc;

use mio::{Registry, Token, Waker};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use trellis_node::{Input, Operation, Reply, Request};
use trellis_types::Moment;

use crate::gateway::Call;
use crate::gateway::connections::ConnectionPermit;
use crate::peers::Socket;
use crate::permits::Permit;

pub const WAKE_TOKEN: Token = Token(0);

pub enum InboxEvent {
    Input(Input),
    Request(Request, Caller),
    /// A new connection from a peer. Its permit is released once the control thread has taken the
    /// socket, to which the limit on peer connections then applies.
    Accepted(Socket, ConnectionPermit),
    Dialed(Token, io::Result<Socket>),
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
    asleep: bool,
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
        queue.events.push(event);
        if std::mem::take(&mut queue.asleep) {
            drop(queue);
            waker.wake().expect("an eventfd can always be written");
        }
    }

    /// Queues an input for the node.
    pub fn input(&self, input: Input) {
        self.push(InboxEvent::Input(input));
    }

    /// Returns whether the queue is empty, so that the control thread may sleep. If so, the next
    /// push wakes the thread.
    pub fn doze(&self) -> bool {
        let mut queue = self.0.0.lock();
        queue.asleep = queue.events.is_empty();
        queue.asleep
    }

    pub fn is_empty(&self) -> bool {
        self.0.0.lock().events.is_empty()
    }

    pub fn take(&self) -> Vec<InboxEvent> {
        let mut queue = self.0.0.lock();
        queue.asleep = false;
        std::mem::take(&mut queue.events)
    }
}
