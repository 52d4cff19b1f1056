//! Passes back-edges from the leader that has linked a vertex to the leaders of its neighbours.
//!
//! They go in no outbox and are not acked. One that is lost costs only an edge between two
//! partitions, and every vertex is kept reachable from within its own.

use trellis_graph::LinkCandidate;
use trellis_types::Address;

use super::LeaderTurn;
use crate::message::ReplicaMessage;
use crate::state::{BackEdge, PartitionCommand};

/// Takes the plans for other partitions out of a vertex's `edges`, and sends them there. The vertex
/// must be alive in this reclaim `epoch`.
pub(super) fn send(
    turn: &mut LeaderTurn,
    vertex: Address,
    epoch: u64,
    edges: &mut [LinkCandidate],
) {
    let (own, layout) = (turn.state.partition, &turn.state.layout);
    for edge in edges {
        let to = layout.owner(edge.neighbour.address.cell);
        if to != own
            && turn.state.may_be_linked_from(to)
            && let Some(back_edge) = BackEdge::along(edge, vertex, epoch)
            && let Some(leader) = turn.cx.topology.leader(to)
        {
            turn.cx.send_lazily(leader, ReplicaMessage::BackEdge { to, back_edge });
            edge.back_edge = None;
        }
    }
}

pub(super) fn receive(turn: &mut LeaderTurn, back_edge: BackEdge) {
    if (back_edge.to.address.cell.0 as usize) < turn.state.cell_count() {
        turn.proposals.push_back_edge(back_edge, turn.cx.now);
    }
}

/// Declines the offers that a log of formats 3 to 6 has left unplanned.
pub(super) fn decline_old_offers(turn: &mut LeaderTurn) {
    let count = turn.state.protocol.offers.len();
    if count > 0 && !turn.proposals.has_waiting() {
        turn.propose_lazily(PartitionCommand::PlaceBackEdges(vec![None; count]));
    }
}
