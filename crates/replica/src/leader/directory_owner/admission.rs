//! Whether a write may begin. A head's directory decides that once, for all the graphs of a point, since
//! a write that the head has committed cannot be taken back if a sibling then has no room for it.

use trellis_types::{PartitionId, PointKey};

use crate::leader::LeaderTurn;
use crate::{Family, Refusal};

/// How many unfinished writes may wait for any one other partition. The bound is per partition, so
/// that one that is down holds up only the writes that need it.
const MAX_OWED_WRITES: usize = 2048;

/// Whether a write that needs `partition` may begin.
pub(super) fn has_room(
    turn: &LeaderTurn,
    partition: PartitionId,
    is_delete: bool,
) -> Result<(), Refusal> {
    turn.cx.topology.accepts(partition, is_delete)?;
    let outbox = turn.state.protocol.mailboxes.outboxes.get(&partition);
    let owed = outbox.map_or(0, |outbox| outbox.urgent_count());
    if owed < MAX_OWED_WRITES { Ok(()) } else { Err(Refusal::Overloaded) }
}

/// Whether there is memory for a client's vector that goes `to` a partition. A sibling's has been admitted by its head.
pub(super) fn has_memory(
    turn: &LeaderTurn,
    from: Option<PartitionId>,
    to: PartitionId,
) -> Result<(), Refusal> {
    match turn.state.layout.family {
        Family::Sibling(..) => Ok(()),
        _ => turn.cx.topology.has_memory_to_move(from, to),
    }
}

/// Whether some sibling might refuse a write. Only then is the old record fetched to see which partitions it needs.
pub(super) fn doubts_siblings(turn: &LeaderTurn) -> bool {
    !turn.state.layout.family.siblings().is_empty() && !turn.cx.topology.takes_every_write()
}

/// Whether every sibling can follow a change of `id` between these stored payloads. An absent point's is empty.
pub(super) fn siblings_have_room(
    turn: &LeaderTurn,
    id: PointKey,
    [old, new]: [&[u8]; 2],
) -> Result<(), Refusal> {
    let topology = &turn.cx.topology;
    for (sibling, name) in
        turn.state.layout.family.siblings().iter().filter(|_| doubts_siblings(turn))
    {
        let layout = turn.cx.layouts.get(sibling).ok_or(Refusal::Overloaded)?;
        let [from, to] = [old, new].map(|stored| layout.owner_of_named(stored, name));
        let mut needed = [layout.directory_owner(id)].into_iter().chain(from).chain(to);
        needed.try_for_each(|partition| topology.accepts(partition, to.is_none()))?;
        to.map_or(Ok(()), |to| topology.has_memory_to_move(from, to))?;
    }
    Ok(())
}
