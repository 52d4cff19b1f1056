//! What every part of a member needs: who and when it is, and the means to send and to start jobs.

use std::sync::Arc;

use trellis_store::{Blobs, Disk};
use trellis_types::format::FormatVersion;
use trellis_types::{Moment, PartitionId, ServerId};

use super::Member;
use super::post::Post;
use crate::job::Sequel;
use crate::wire::Message;
use crate::{Channel, Config, Job, Lane, Output, Reply, RequestId};

pub struct Context {
    pub me: ServerId,
    pub config: Arc<Config>,
    pub disk: Arc<dyn Disk>,
    pub now: Moment,
    /// The newest format that this server may write or send.
    pub format: FormatVersion,
    pub post: Post,
    pub outputs: Vec<Output>,
}

impl Context {
    pub fn send(&mut self, to: ServerId, message: Message) {
        self.post.send(to, Channel::Control, &message);
    }

    pub fn reply(&mut self, request: RequestId, reply: Reply) {
        self.outputs.push(Output::Reply(request, reply));
    }

    /// Has the host do `work`, and `then` runs in a later turn unless the member has ended.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        lane: Lane,
        work: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut Member, T) + Send + 'static,
    ) {
        self.outputs.push(Output::Job(Job::new(lane, move || {
            let result = work();
            Sequel::Then(Box::new(move |member| then(member, result)))
        })));
    }

    pub fn blobs(&self, owner: PartitionId) -> Blobs {
        Blobs::new(self.disk.clone(), owner)
    }
}
