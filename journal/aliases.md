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

## What it costs
Ten servers on 16 cores of a busy host, with 3M vectors, no writes, and no LTO. The two ways ran alternately.

| | By its own name | Through an alias |
|---|---|---|
| One HTTP search at a time, p50 in ms | 1.38, 1.49, 1.46 | 2.61, 1.88, 2.34 |
| 32 in flight over HTTP, servers' µs a search | 768, 747, 822 | 1,199, 1,210, 1,270 |
| 96 in flight from the Rust client, searches a second | 20,703, 19,526 | 13,304, 14,496 |
| The same, servers' µs a search | 401, 416 | 718, 666 |

The guess had been 50 µs for a lookup at each server that it touches, and so a few percent in all. It is nearer 450 µs, and at 1,400 searches a second a server, few share one. That was not profiled.
Part of it may be that a search which waited for a lookup lost the route that its client had sent.

## Searches need no lookup
A search already does all that a lookup does: its reply waits until the leases that it read under are confirmed. It lacked only the fence. So the third option was not needed
in full. The results bring one replica's fence *back*, and the API judges it by the rule that judges a lookup. No replica refuses anything. If the fence does not vouch for the
server's copy, the answer is dropped, and the search is made again after a lookup.

A replica now repeats its lease when its fence rises, so that searches see the fence before the replica reports it.

| 1M vectors, 64 in flight, otherwise as above | By its own name | Through an alias |
|---|---|---|
| Searches a second | 18,115, 17,579 | 18,763, 19,871 |
| Servers' µs a search | 441, 429 | 430, 414 |

Writes, gets and a search among listed ids still make a lookup. Running a search beside its lookup was not built, since it would have kept the lookups.

An audit had seen [3 of 1,380 requests fail](audit-of-aliases-and-backups.md), and had not kept their errors. The wait for a lookup counted against a search's deadline, which may be why, but that is a guess.
Now none of 15,919 searches failed while another alias of their collection was switched 52 times. A server was also paused during each of six switches, and sent 20 searches before it woke. All reached the new collection.

## What checks it
A third of the simulator's seeds switch an alias between two collections, and remove it, amid the faults (`sim/src/checks/aliases.rs`). They check lookups, and every search whose fence vouches for its
server's copy. That the API demands one or the other is tested only with real processes.

| Planted bug | Caught by |
|---|---|
| A replica vouches during a switch | 7 of 12 such seeds, the first being 1 |
| The fence is ignored | 2 of 68, which were 97 and 146. It needs a server with a stale copy that still reaches the others, so a directed test stalls a disk. |

## Naming a collection by its id

- A reply's `Trellis-Collection-Id` header says which collection answered, and `Trellis-Id-Type` gives its `id_type`. In a call's path, `@ID` or `NAME@ID` stands for just that collection, and never for a later one.
  Use it to keep several requests to one collection, as the Python client and `import --append` do.

## Why a collection cannot be renamed
A server uses a collection's own name with no lookup. That is safe because a name is freed only when its partitions close. A rename would free the name while they go on serving, so a stale server could answer from,
or save into, the collection that the name used to mean. None of these was built.

| Option | Verdict |
|---|---|
| Wait until every server has saved the rename | A server that later goes back to an old disk or a snapshot has the old name again, and nothing makes it look that up. |
| Look every name up, as for an alias | Every write and get would pay what the table above shows. |
| The old name stays an alias for good | That is only an alias. |
| Requests carry how many renames their server knew of, and a partition refuses those that knew of fewer | It is right, and costs a collection that was never renamed no bytes. But writes, gets, listings, scans and searches each need the number and a new refusal, and it takes a format. |

So give clients an alias from the start. A restore [keeps an alias an alias](bug-437-438-backups-logs-and-aliases.md), which was the case that asked for a rename.
