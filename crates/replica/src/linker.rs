//! Runs a server's part in linking searches, its own leaders' and those that others hand off to it.
//!
//! Visits are made in batches, as jobs. Batons and results travel between control threads, in
//! packets that writes need anyway. A baton may be lost, so its leader's server times it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_search::{LinkBaton, LinkMap, LinkScratch};
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use crate::WriteLayout;
use crate::context::WriteContext;
use crate::job::{Lane, Product};
use crate::message::ReplicaMessage;
use crate::replica::Replica;

/// A search has failed if it has not come back this long after it left its leader's server.
pub(crate) const LOST_AFTER: Duration = Duration::from_secs(2);
const VISITS_PER_JOB: usize = 32;
const MAX_JOBS: usize = 16;

/// Identifies one linking search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LinkingTicket {
    pub number: u64,
    pub partition: PartitionId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LinkSearch {
    /// The server whose leader wants the edges.
    pub origin: ServerId,
    pub ticket: LinkingTicket,
    pub collection: CollectionId,
    pub baton: Box<LinkBaton>,
}

#[derive(Default)]
pub(crate) struct Linker {
    maps: BTreeMap<CollectionId, Arc<LinkMap>>,
    /// The searches that wait for a visit here, each with when it arrived.
    waiting: VecDeque<(Moment, LinkSearch)>,
    jobs: usize,
    #[allow(clippy::vec_box, reason = "each is large, and goes to a job and back")]
    scratches: Vec<Box<LinkScratch>>,
    /// This server's searches that have been handed off, each with when it counts as lost, in order.
    away: VecDeque<(Moment, LinkingTicket)>,
}

impl Linker {
    pub fn set_layout(&mut self, layout: &WriteLayout) {
        let former = layout.former.iter().map(|former| &former.router);
        let routers = [&layout.router].into_iter().chain(former).cloned().collect();
        let (owners, in_use) = (layout.owners.iter().copied(), layout.partitions_in_use().to_vec());
        let map = LinkMap::new(owners, in_use, routers, layout.space.scoring());
        self.maps.insert(layout.collection, Arc::new(map));
    }

    pub fn forget(&mut self, collection: CollectionId) {
        self.maps.remove(&collection);
        self.waiting.retain(|(_, search)| search.collection != collection);
    }

    /// Sends a search of one of this server's leaders to its first holder.
    pub fn begin(&mut self, cx: &mut WriteContext, mut search: LinkSearch) {
        let Some(map) = self.maps.get(&search.collection) else { return };
        match search.baton.begin(cx.me, map, |id| cx.topology.linkers(id)) {
            first if first == cx.me => self.enqueue(cx, search),
            first => self.hand_off(cx, first, search),
        }
    }

    fn hand_off(&mut self, cx: &mut WriteContext, to: ServerId, search: LinkSearch) {
        self.away.extend((search.origin == cx.me).then_some((cx.now + LOST_AFTER, search.ticket)));
        cx.send_lazily(to, ReplicaMessage::Link(search));
    }

    pub fn enqueue(&mut self, cx: &WriteContext, search: LinkSearch) {
        let has_room = self.waiting.len() * LinkBaton::bytes(search.baton.dim()) < cx.work_bytes;
        if self.maps.contains_key(&search.collection) && (search.origin == cx.me || has_room) {
            self.waiting.push_back((cx.now, search));
        }
    }

    /// Hands each search off, or gives its edges to its leader.
    pub fn handle_visited(
        &mut self,
        cx: &mut WriteContext,
        searches: Vec<LinkSearch>,
        scratch: Box<LinkScratch>,
    ) {
        self.jobs = self.jobs.saturating_sub(1);
        self.scratches.push(scratch);
        for search in searches {
            let LinkSearch { origin, ticket, ref baton, .. } = search;
            match baton.next_server(|id| cx.topology.linkers(id), ticket.number) {
                Some(next) => self.hand_off(cx, next, search),
                None => {
                    cx.send_lazily(origin, ReplicaMessage::Linked { ticket, edges: baton.edges() })
                }
            }
        }
    }

    /// The next search that must have come back by now. Most have.
    pub fn next_overdue(&mut self, now: Moment) -> Option<LinkingTicket> {
        Some(self.away.pop_front_if(|(lost_at, _)| *lost_at <= now)?.1)
    }

    /// Starts jobs. While writes are paced, one that would not be full waits up to a beat.
    pub fn poll(&mut self, cx: &mut WriteContext, replicas: &BTreeMap<PartitionId, Replica>) {
        while let Some(&(arrived, LinkSearch { origin, ticket, collection, .. })) =
            self.waiting.front()
        {
            if origin != cx.me && cx.now - arrived >= LOST_AFTER {
                self.waiting.pop_front();
                continue;
            }
            let is_full = self.waiting.len() >= VISITS_PER_JOB;
            if self.jobs >= MAX_JOBS
                || !is_full && !cx.due(cx.entry_pace.time_for_background(arrived))
            {
                return;
            }
            let is_alike = |(_, search): &mut (_, LinkSearch)| search.collection == collection;
            let batch = std::iter::from_fn(|| Some(self.waiting.pop_front_if(is_alike)?.1));
            let mut searches = Vec::from_iter(batch.take(VISITS_PER_JOB));
            // A replica that is behind does no harm, since its epoch is behind too. One that has yet to
            // catch up is left out only because few of its vertices would be admitted.
            let usable =
                replicas.values().map(|replica| (&replica.state, replica.leader.is_some()));
            let usable = usable.filter(|&(state, leads)| {
                state.layout.collection == collection
                    && (leads || state.index.has_had_lease())
                    && searches
                        .iter()
                        .all(|search| state.may_be_linked_from(search.ticket.partition))
            });
            let indexes =
                Vec::from_iter(usable.map(|(state, _)| (state.partition, state.index.clone())));
            let (me, gate, map) = (cx.me, cx.gate.clone(), self.maps[&collection].clone());
            let mut scratch = self.scratches.pop().unwrap_or_default();
            self.jobs += 1;
            cx.spawn(ticket.partition, Lane::Link, move || {
                for search in &mut searches {
                    gate.walk(&mut || {
                        let locked =
                            Vec::from_iter(indexes.iter().map(|(id, at)| (*id, at.read())));
                        let graphs = Vec::from_iter(locked.iter().map(|(id, at)| (*id, &at.graph)));
                        search.baton.visit(me, &map, &graphs, &mut scratch);
                    });
                }
                Product::Visited(searches, scratch)
            });
        }
    }
}
