# 631: a full voter held up drains

**Found by** an independent test of the fix of 118. 54b9b63d has it too.

**How it showed.** While a voter's disk was below its reserve, drains hung, even those of dead servers. So three full servers could not be replaced by bigger ones.

**Cause.** A full server gets no leases, and the planner took a replica without one for one that had not caught up. So no move began, no draining server lost its vote on the metadata, and none was removed.
A drain also waited if the plan gave one of its replicas to the full server.

**Fix.** In a drain, a full voter is treated like one that is down: it is not waited for if its group is known to have the voters of its placement. Any server with room takes a replica that was meant for a full one.
The move then drops the draining voter, and not the full one, which might have to take the replica back.

**Option that lost.** Leaving full servers out of the plan would move all their replicas away, and back once that had made room.

**Tests.** `servers_whose_disks_are_full_are_replaced_one_by_one` and `a_drain_does_not_wait_for_a_full_server_that_was_to_take_a_share`, both seen to fail.
