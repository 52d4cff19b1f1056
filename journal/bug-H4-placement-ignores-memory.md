# H4: placement ignored memory

**How it showed.** After one server's death, the rebuild took the others past `--memory`, and every upsert was refused. So did adding one
small server, and a drain with no room, which could not be cancelled.

**Cause.** The planner counted replicas. A move looked only at whether its receiver was full already, and a rebuild not even at that.

**Fix.** Every server sends its replicas' sizes to all the others each second. `Room` charges each server for all that the metadata
places on it, arrived or not, against 87% of its memory.
- A rebuild or a move begins only if the replica is known to fit. Otherwise it waits, with a warning.
- A server that could not hold an even share is left out of the balance, of new partitions and of imports, if the others can do without
  it. If it has replicas, they leave. A smaller share would not last, because each generation divides the cells to fill servers evenly.
- A drain is refused if the even placement without that server would overfill another.

A drain that was accepted still cannot be cancelled. If the collections then outgrow the other servers, it waits with a warning, and
so does any change of cells. A server that is restarted with less memory than its replicas need still loads them all.

**Tests.** In `node/tests/scenarios/memory.rs`: `a_rebuild_that_does_not_fit_waits_with_a_warning_until_a_server_is_added`,
`a_drain_that_does_not_fit_is_refused_until_a_server_is_added`, `a_server_too_small_for_a_share_is_given_none_until_it_has_more_memory` and
`replicas_leave_a_small_server_that_the_collections_have_outgrown`.

**Cost.** A partition stays at two replicas while no server has room for a third. A small server's memory goes unused. Each pair of servers
exchanges one more small message a second, which was not measured. No format changed.
