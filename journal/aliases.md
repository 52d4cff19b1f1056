# Aliases

## The problem
To bring in a new model, every caller had to change the collection's name at once. An alias solves that only if its switch is linearizable: a caller that
already embeds with the new model gets nonsense, and no error, from a stale server that still searches the old collection.

A drop stops stale servers by [closing the partitions](collection-life-cycle.md). An alias's former collection goes on serving, so that cannot work. And
production traffic goes through the alias, so it must survive the loss of the metadata's majority.

## Options
Only the last was built. The others fell to the argument beside them.

| Option | Why not, or why |
|---|---|
| Wait until every server has heard | One dead server would block every switch. |
| Each server leases the aliases from the metadata's leader | Searches would stop a second after the metadata lost its majority, and a machine that was paused with its clock would trust a lease that had ended. |
| Batons and writes carry the version by which their alias was resolved, and replicas compare it with a fence | It adds no round trip. But it changes the baton, the lease check, the gateway and the directory, and each needs a new refusal and a retry. |
| **Every request waits for a shared lookup, which a replica with a fence can answer** | Lookups, and their defence against paused clocks, were already there. Neither searches nor writes know of aliases. |

The fence is one number in the partition's Raft membership, so it settles, moves and survives old disks as closing does. The switch takes effect when the
last partition has reported. Until then only the metadata's leader can say that it has not, so requests go on to the former collection, and none fails.

There were two traps.

- **A partition that is younger than the switch** has never been fenced, and would vouch for any copy. So the asker accepts only a partition that its own copy lists.
- **Two stuck switches could hold each other.** Refusing to drop the target of a switch would make a swap of two damaged collections impossible to end. So a drop
  cancels the switch, whose outcome is then unknown.

Any partition may vouch, so all must be fenced. A switch away from a collection that has lost a majority therefore waits, just when an operator may want it most.
Deleting that collection with `force` ends it.
