//! What passes between a [`Node`](crate::Node) and its host.

use std::time::Duration;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_cluster::{Endpoint, Metadata};
use trellis_replica::{Beat, RequestId, WriteLayout};
use trellis_search::View;
use trellis_store::BlobId;
use trellis_types::{CollectionId, PartitionId, ServerId};

use crate::{Done, Job, Reply, Request};

pub enum Input {
    /// A message from another node. It may be late, repeated or garbage.
    Message(Bytes),
    /// The connection to this address has ended, or could not be made. If the other end closed or refused
    /// it, its server has probably stopped. Otherwise that may only be cut off.
    Disconnected {
        endpoint: Endpoint,
        has_hung_up: bool,
    },
    Request(RequestId, Request),
    Done(Done),
    /// A search could not read this blob.
    Damaged(BlobId),
    /// The busy share of the search threads, from 0 to 1.
    Load(f32),
    /// The part of that load which is for clients' searches, and not for the recall monitor.
    SearchLoad(f32),
    Vitals(Vitals),
    /// The host has filled its cache, as [`ApiView::is_warming`] asked.
    Warm,
    /// The beat on which to propose log entries, so that writes share them. There is none at first.
    Beat(Option<Beat>),
    /// The period of that beat on the servers that have one, as far as this one can tell.
    LikelyPeriod(Duration),
    /// Move the ticks a little towards this beat, so that many servers' heartbeats arrive together.
    AlignTicks(Beat),
    /// The date has jumped ahead, so searches wait for new leases.
    DateJumped,
    /// A scan waits for new leases on these partitions.
    RenewLeases(Vec<PartitionId>),
    /// Whether the API has writes that are arriving or being answered, for which a shutdown waits.
    Answering(bool),
    /// Hand over leadership, and then give [`Output::Stopped`].
    Shutdown,
}

/// What the host has seen of its threads and its cache.
pub struct Vitals {
    /// How near the server is to its tightest limit, from 0 to 1. Upkeep yields to this as to the load.
    pub strain: f32,
    /// The share of the last second or two for which its threads could not have run, from 0 to 1.
    pub withheld: f32,
    /// The replicas whose records are still on their way into the cache.
    pub cold: Vec<PartitionId>,
    pub cache: Arc<trellis_store::BlockCache>,
}

pub enum Output {
    /// A message for another node. The host need not guarantee its delivery. One that
    /// `is_urgent` is small, and should overtake those that are queued.
    Send { to: Endpoint, channel: Channel, message: Bytes, is_urgent: bool },
    /// The addresses at which this node is known to be heard, from now on. A connection to any other
    /// may lead to the wrong process.
    Reached(BTreeSet<Endpoint>),
    /// A job to run on any thread, and to answer with [`Input::Done`]. Jobs may end in any order.
    Job(Job),
    /// The reply to a request. Every request gets exactly one.
    Reply(RequestId, Reply),
    /// The view that searches should use from now on.
    View(Arc<View>),
    /// The view that the API should use from now on. It is `None` while the server belongs to no
    /// cluster, or is reading its disk again.
    ApiView(Option<Arc<ApiView>>),
    /// The node has shut down, and has no job left running.
    Stopped,
}

/// Messages on different channels should not queue behind one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    Control,
    Bulk,
}

/// What the server's API needs to know about the server and its cluster.
pub struct ApiView {
    pub server: ServerId,
    pub metadata: Arc<Metadata>,
    /// The collections whose routers have arrived.
    pub layouts: BTreeMap<CollectionId, Arc<WriteLayout>>,
    /// Whether the server should be sent requests. See `member/readiness.rs`.
    pub ready: bool,
    /// Whether the server has just started, has loaded its replicas, and waits for its host to fill the cache.
    pub is_warming: bool,
    /// The servers that are about to stop, and that clients should turn away from.
    pub leaving: Vec<ServerId>,
    /// The servers that are much slower than the rest, perhaps including this one. Clients should turn away from those too.
    pub slow: Vec<ServerId>,
    /// The new addresses that the metadata lacks, as it does for as long as it has no majority.
    pub moved: BTreeMap<ServerId, Endpoint>,
}

impl ApiView {
    pub fn endpoint_of(&self, server: ServerId) -> Option<&Endpoint> {
        self.moved.get(&server).or(self.metadata.servers.get(&server).map(|it| &it.endpoint))
    }
}
