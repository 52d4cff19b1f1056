//! Whether a write may begin. A head's directory decides that once, for all the graphs of a point, since
//! a write that the head has committed cannot be taken back if a sibling then has no room for it.

use trellis_types::{PartitionId, PointKey};

use crate::leader::LeaderTurn;
use crate::state::REMAINS_COPIES;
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

/// Takes memory for a grave with remains of this size. Whether servers are full is judged only once a second, and
/// remains can come far faster than vectors. So they also draw on what this server last had to spare.
pub(super) fn admit_remains(turn: &mut LeaderTurn, bytes: usize) -> Result<(), Refusal> {
    turn.cx.topology.has_memory_to_move(None, turn.state.partition)?;
    let left = turn.cx.spare_bytes.checked_sub((REMAINS_COPIES * bytes) as u64);
    turn.cx.spare_bytes = left.ok_or(Refusal::MemoryFull(turn.cx.me))?;
    Ok(())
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trellis_store::NoGate;
    use trellis_types::vectors::{Entry, Kind, with_entries};
    use trellis_types::{CollectionId, Moment, ServerId};

    use super::*;
    use crate::context::WriteContext;
    use crate::leader::Proposals;
    use crate::state::PartitionState;
    use crate::{KnownPlacement, Topology};

    /// Runs `test` in a member of a family, on a server that has memory only for overwrites.
    fn with_full_memory(family: Family, test: impl FnOnce(&LeaderTurn)) {
        let (me, mut state) = (ServerId(1), PartitionState::empty(PartitionId(1)));
        Arc::get_mut(&mut state.layout).unwrap().family = family;
        let cx = &mut WriteContext::new(me, 1, Arc::new(NoGate));
        cx.layouts.insert(CollectionId(2), PartitionState::empty(PartitionId(1)).layout);
        let placed = |&id| (id, KnownPlacement { replicas: vec![me], leader: Some(me) });
        let topology = Topology {
            partitions: state.layout.partitions.iter().map(placed).collect(),
            up: [me].into(),
            memory_full: [me].into(),
            takes_overwrites: [me].into(),
            ..Topology::default()
        };
        cx.topology.set_topology(topology, Moment::ZERO);
        test(&LeaderTurn { cx, state: &state, proposals: &mut Proposals::default(), epoch: 1 });
    }

    #[test]
    fn it_is_the_head_that_refuses_an_overwrite_which_is_an_insert_in_a_sibling() {
        let titled = with_entries(&[], [Entry { name: "title", kind: Kind::F32, data: &[0; 4] }]);
        with_full_memory(Family::Head(vec![(CollectionId(2), "title".into())]), |turn| {
            let admit = |old, new| siblings_have_room(turn, 7.into(), [old, new]);
            assert_eq!(admit(&[], &titled), Err(Refusal::MemoryFull(ServerId(1))));
            assert_eq!((admit(&titled, &titled), admit(&titled, &[])), (Ok(()), Ok(())));
        });
        with_full_memory(Family::Sibling(CollectionId(2), "title".into()), |turn| {
            assert_eq!(has_memory(turn, None, PartitionId(2)), Ok(()));
        });
    }
}
