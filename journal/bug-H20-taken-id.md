# H20: an empty server took the id of one that had moved

**How it showed.** Servers 1 and 2 came back with each other's addresses, and 2 had lost its disk. The empty one joined as 1. The real 1
exited as "a copy", so one lost disk left every partition of three servers down.

**Cause.** An empty server is known only by its address, and any answer to [a mover's question](bug-L10-started-copy.md) counted as its
original's. Nothing could give the empty server id 2, for which the real 1 waits as a witness. And a leader had logged the removal of 1's
replica with no majority to commit it. If 1 did return, it helped to commit that, and the other voter was the lost disk.

## The fix
The first mistake cannot be avoided, since it looks just like an emptied server beside a dead one. So it is undone.
- **The server gives way** when it is asked for its id, if a group that lacks another server has no replica on it, and each replica that it
  does have can be spared (`node/src/member/addresses.rs`). It removes its enrolment, and joins again 4 s later. Its log is set aside.
  It never gives way to a clone of its own disk, which it knows by the incarnation in the question.
  The asker still needs its witnesses, so an old copy stops as before, and the id is free again 10 s later.
- **A joiner gets the id that is missing.** If the server of its address is heard at another's address, the peers follow such moves until
  they come to a server that has been silent for 3 s (`member/admission.rs`). A mover does not have its address recorded while it waits for that server.
- **A leader replaces a lost replica only once a majority has answered since the loss** (`consensus/src/group/reconfigure.rs`).

If no group needs the moved disk, or the other server has become needed too, the mover still exits. Its message now gives both causes, and
says to keep the directory.

**Tests.** In `node/tests/scenarios/identity.rs`: `an_emptied_server_and_a_sound_one_may_swap_addresses_whichever_starts_first`,
`a_rebuilt_server_does_not_give_way_to_its_former_disk` and `a_server_that_gave_way_to_an_old_copy_gets_its_id_back`.
In `consensus`: `a_disk_that_returns_does_not_help_to_remove_itself_from_beside_a_lost_one`.

**A review** of the code found no way to lose a saved write. A server has all of its groups from the moment it starts, and can be spared only once it has
heard a majority of each serve without it. But a sound server that was still waiting for a new replica, of a partition that lacked another server, gave way
to a clone of its own disk, and was rebuilt. `a_server_that_awaits_a_new_replica_does_not_give_way_to_a_clone_of_its_own_disk` fails without the mend.

## Cost
A rebuild begins up to two ticks later, or 3 s while an address has changed and is not yet recorded. No format changes: the id is sent in an
envelope that older builds ignore, and the incarnation in a field that was zero. A clone that runs an older build is not recognised.
