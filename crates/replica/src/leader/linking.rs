//! Finding edges for vertices that are fresh or under-linked, and slowing writers when that falls
//! behind, or the server's checkpoints do.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use trellis_graph::{LinkCandidate, SlabId, SlotState as Slot};
use trellis_search::LinkBaton;
use trellis_types::{Address, Moment};

use super::{LEADERS, LeaderTurn, back_edges};
use crate::context::WriteContext;
use crate::linker::{LOST_AFTER, LinkSearch, LinkingTicket};
use crate::message::{BacklogLevel, ReplicaMessage};
use crate::state::{PartitionCommand, PartitionState};

/// About how many linking searches a server runs at once. They are divided among its leaders in
/// proportion to their backlogs, because writers wait for the partition that is furthest behind.
const MAX_SEARCHES: usize = 768;
const MIN_SEARCHES: usize = 4;
/// Vertices that are linked together know little of each other's edges. So beyond four
/// times [`FIRST_WINDOW`], a leader runs one search for this many of its vertices.
const VERTICES_PER_SEARCH: usize = 64;
const FIRST_WINDOW: usize = 16;
/// A search that takes this long, which is a quarter of the time that it is allowed, has been queueing.
/// While cells are changing, the searches of all servers may start on the same three.
const SLOW_SEARCH: Duration = LOST_AFTER.checked_div(4).unwrap();
const WARY_FOR: Duration = Duration::from_secs(10);
/// How many vertices may be between the start of their search and their `Connect` command's effect.
const MAX_UNDER_WAY: usize = 512;
/// How long linking pauses after a search has failed, which usually means that a server has.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Upserts are held back once this many vertices wait to be linked for the first time, until half
/// as many do.
const CONGESTED_FRESH: usize = 1024;
/// Reassignments are throttled once this many vertices wait. This is far below [`CONGESTED_FRESH`],
/// so that reassignments never cause upserts to be held back.
const BUSY_FRESH: usize = 128;
const CONGESTION_REMINDER: Duration = Duration::from_millis(250);

/// How many searches a leader may run, given how long they take. As in TCP, it doubles in each
/// round of quick searches, shrinks to a fraction after a slow one, and then grows by one a round for a while.
struct SearchWindow {
    size: f32,
    shrunk_at: Moment,
}

impl Default for SearchWindow {
    fn default() -> Self {
        Self { size: FIRST_WINDOW as f32, shrunk_at: Moment::ZERO }
    }
}

impl SearchWindow {
    fn record(&mut self, began: Moment, is_found: bool, now: Moment) {
        if now - began < SLOW_SEARCH {
            let is_wary = self.shrunk_at > Moment::ZERO && now - self.shrunk_at < WARY_FOR;
            let growth = f32::from(is_found) / if is_wary { self.size } else { 1.0 };
            self.size = (self.size + growth).min(MAX_SEARCHES as f32);
        } else if began >= self.shrunk_at {
            // Searches that began earlier say nothing about the present size.
            self.size = (self.size / if is_found { 2.0 } else { 4.0 }).max(1.0);
            self.shrunk_at = now;
        }
    }
}

#[derive(Default)]
pub(super) struct Linking {
    /// `fresh` and `under_linked` are served alternately, so that neither inserts nor the repairs
    /// after deletes can starve the other.
    fresh: VecDeque<Address>,
    under_linked: VecDeque<Address>,
    under_linked_next: bool,
    /// Each has its vertex, that vertex's point, and when it began.
    searches: BTreeMap<LinkingTicket, (Address, Vec<f32>, Moment)>,
    window: SearchWindow,
    proposed: BTreeSet<Address>,
    paused_until: Moment,
    /// The backlog level that was last reported to all servers. `reminder` is when to repeat it.
    reported: BacklogLevel,
    reminder: Moment,
}

impl Linking {
    pub fn new(state: &PartitionState) -> Self {
        let fresh = state.index.read().graph.addresses(Slot::Fresh).collect();
        let under_linked = state.protocol.under_linked.iter().copied().collect();
        Self { fresh, under_linked, ..Self::default() }
    }

    pub fn handle_inserted(&mut self, vertex: Address) {
        self.fresh.push_back(vertex);
    }

    pub fn handle_under_linked(&mut self, vertex: Address) {
        self.under_linked.push_back(vertex);
    }

    pub fn handle_linked(&mut self, vertex: Address) {
        self.proposed.remove(&vertex);
    }

    /// Begins the slab's searches again, since their vertices' new codes would pass for reused slots.
    pub fn handle_reanchored(&mut self, slab: SlabId) {
        let void = self.searches.extract_if(.., |_, (vertex, ..)| SlabId::of(*vertex).0 == slab);
        self.fresh.extend(void.map(|(_, (vertex, ..))| vertex));
    }

    pub fn handle_neighbours(
        &mut self,
        turn: &mut LeaderTurn,
        ticket: LinkingTicket,
        found: Option<Vec<LinkCandidate>>,
    ) {
        let Some((vertex, point, began)) = self.searches.remove(&ticket) else { return };
        self.window.record(began, found.is_some(), turn.cx.now);
        let state = turn.state;
        let graph = &state.index.read().graph;
        let most = 4 * FIRST_WINDOW + graph.counts().live() / VERTICES_PER_SEARCH;
        self.window.size = self.window.size.min(most as f32);
        if !graph.state(vertex).is_live() || graph.point(vertex).as_ref() != Some(&point) {
            return; // It was deleted during the search, and its slot may have been reused.
        }
        // Candidates in unknown cells are left out: applying an edge into a cell that does not
        // exist would crash every replica, and again at every restart.
        let cells = state.layout.owners.len();
        let is_known = |edge: &LinkCandidate| (edge.neighbour.address.cell.0 as usize) < cells;
        // Only a vertex that is alone in its collection may be linked with no edges.
        let is_usable = |found: &Vec<_>| found.is_empty() || found.iter().any(is_known);
        let Some(mut edges) = found.filter(is_usable) else {
            self.paused_until = turn.cx.now + PAUSE_AFTER_FAILURE;
            return self.fresh.push_back(vertex);
        };
        edges.retain(is_known);
        back_edges::send(turn, vertex, graph.epoch, &mut edges);
        turn.propose_lazily(PartitionCommand::Connect { vertex, edges });
        self.proposed.insert(vertex);
        if self.proposed.len() >= MAX_UNDER_WAY / 16 {
            turn.proposals.hurry();
        }
    }

    pub fn backlog(&self) -> usize {
        (self.fresh.len() + self.under_linked.len() + self.searches.len()).min(CONGESTED_FRESH)
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        let search_bytes = LinkBaton::bytes(state.layout.space.schema().dim);
        let most = (cx.work_bytes / search_bytes).min(MAX_SEARCHES);
        let least = (most / LEADERS).clamp(1, MIN_SEARCHES);
        let share = most * self.backlog() / cx.linking_backlog.max(1);
        while self.searches.len() < share.max(least).min(self.window.size as usize)
            && self.searches.len() + self.proposed.len() < MAX_UNDER_WAY
            && cx.due(self.paused_until)
            && let Some(vertex) = self.next_vertex()
        {
            self.search(cx, state, vertex);
        }
        self.report_congestion(cx, state);
    }

    fn next_vertex(&mut self) -> Option<Address> {
        self.under_linked_next = !self.under_linked_next;
        let under_linked =
            self.under_linked.pop_front_if(|_| self.under_linked_next || self.fresh.is_empty());
        under_linked.or_else(|| self.fresh.pop_front())
    }

    fn search(&mut self, cx: &mut WriteContext, state: &PartitionState, vertex: Address) {
        let graph = &state.index.read().graph;
        let wanted =
            graph.state(vertex) == Slot::Fresh || state.protocol.under_linked.contains(&vertex);
        let Some(point) = graph.point(vertex).filter(|_| wanted) else { return };
        let ticket = LinkingTicket { partition: state.partition, number: cx.number() };
        self.searches.insert(ticket, (vertex, point.clone(), cx.now));
        let (collection, baton) =
            (state.layout.collection, Box::new(LinkBaton::new(vertex, point)));
        cx.new_searches.push(LinkSearch { origin: cx.me, ticket, collection, baton });
    }

    fn report_congestion(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        let is_at = |backlog, limit: usize| {
            self.fresh.len() >= if self.reported >= backlog { limit / 2 } else { limit }
        };
        let must_save = cx.is_behind_with_saving || cx.unsavable.contains(&state.partition);
        let backlog = if must_save || is_at(BacklogLevel::Congested, CONGESTED_FRESH) {
            BacklogLevel::Congested
        } else if is_at(BacklogLevel::Busy, BUSY_FRESH) && !state.layout_version().is_stable() {
            BacklogLevel::Busy
        } else {
            BacklogLevel::Small
        };
        if backlog != self.reported || backlog > BacklogLevel::Small && cx.due(self.reminder) {
            self.reported = backlog;
            self.reminder = cx.now + CONGESTION_REMINDER;
            for server in cx.topology.live_servers() {
                cx.send(server, ReplicaMessage::Congestion { partition: state.partition, backlog });
            }
        }
    }
}
