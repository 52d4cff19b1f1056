# H4: placement ignored memory

**How it showed.** After one server's death, the rebuild took the others past `--memory`, and every upsert was refused. So did adding one
small server, and a drain with no room, which could not be cancelled.

**Cause.** The planner counted replicas. A move looked only at whether its receiver was full already, and a rebuild not even at that.

**Fix.** Every server sends its replicas' sizes to all the others each second. `Room` charges each server for all that the metadata
places on it, arrived or not, against 87% of its memory, or [less](bug-H13-small-servers-exceed-memory.md) if it is small.
- A rebuild or a move begins only if the replica is known to fit. Otherwise it waits, with a warning.
- A server that could not hold an even share is left out of the balance, of new partitions and of imports, if the others can do without
  it. If it has replicas, they leave. A smaller share would not last, because each generation divides the cells to fill servers evenly.
- A drain is refused if the even placement without that server would overfill another.

A drain that was accepted still cannot be cancelled. If the collections then outgrow the other servers, it waits with a warning, and
so does any change of cells. Adding a server or deleting vectors ends the wait.

A server whose `--memory` has been lowered does not start if four fifths of its checkpoints' rows would not fit, and says what it had before.
One that is less far over starts, and refuses upserts, because only a running server can delete.

**Tests.** In `node/tests/scenarios/memory.rs`: `a_server_does_not_start_with_less_memory_than_it_had_if_its_replicas_cannot_fit`,
`a_rebuild_that_does_not_fit_waits_with_a_warning_until_a_server_is_added`,
`a_drain_that_does_not_fit_is_refused_until_a_server_is_added`, `a_server_too_small_for_a_share_is_given_none_until_it_has_more_memory` and
`replicas_leave_a_small_server_that_the_collections_have_outgrown`.

**What a review broke.** The first fix held back three things that fit. `cluster/tests/metadata/memory.rs` has tests for all three, which fail
without their mends.
- Upserts fill a server beyond its capacity for placing. Its replacement, of the same size, then never got the last partitions, and it could
  not be drained to one either. A server may now hold as much as each of a partition's other servers does, if it is no smaller.
- The margin for a joining server left out one as large as the others, when those were about 73% to 87% full, which is just when one is added.
  It now applies only to a server that is smaller than all that have a share.
- Read replicas took the room that a rebuild needed, for as long as they stayed hot. A voter is now placed as if they were not there, and
  they are retired from a server that has been given too much.

On real processes of 64 MiB, a replacement had 10 or 11 of 12 partitions before the mend, and all of them after it. It then goes over
`--memory` as far as the servers that it copies do ([H13](bug-H13-small-servers-exceed-memory.md)).

The room for the work on long vectors was reviewed by reading. Whichever replicas a server is given within its capacity, they leave it short of its mark for upserts.
But an import counted that room only once it had recorded its sizes, which takes format 4. Before that it could fill a server up to 31 MiB beyond the mark, which
is the room that later writes need. It now counts the room from the sizes that it is about to claim (`Room::expecting`), in any format.
`an_import_leaves_room_for_the_work_on_long_vectors` fails without that.

**Cost.** A partition stays at two replicas while no server has room for a third. A small server's memory goes unused. Each pair of servers
exchanges one more small message a second, which was not measured. No format changed.
