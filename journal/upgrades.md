# Upgrades, and stopping at what cannot be read

## The problem
An audit of 48edeca found that `State::apply` skipped a committed entry that it could not decode. The comment there said that every
replica has the same bytes and so skips alike, which is true only if every replica runs the same build. Two commits had also changed a
format without raising its version, and no test had noticed. Reading every decoder found more of the kind:

| What could not be decoded | At 48edeca | Now |
|---|---|---|
| A partition's entry | skipped, with the lease kept | the replica halts |
| A metadata command, or a change of Raft membership | skipped, with no log line | the replica halts |
| The metadata's checkpoint | the replica was retired, and its log dropped | the replica halts |
| A partition's manifest, sidecar, graph layer or segment | taken for damage, and replaced by a peer's | the replica halts |
| The server's enrolment | taken for damage; joining again then erased the log and every blob | the server does not start |
| A heartbeat's payload | taken for that of a healthy server | reported, and the sender counts as down |
| A message, a baton, a snapshot of the metadata, a router | dropped with no word of why | reported, and treated as lost |
| Bytes after any value | ignored by postcard | an error |

The five tests in `crates/node/tests/scenarios/unreadable.rs` all failed on 48edeca. In one of them the replica that had skipped an entry panicked
on a later one that depended on it.

## Halting
| Option | Why not |
|---|---|
| Exit the process | One bad entry would take a server's other eleven replicas with it, on all three of its servers, and `status` could not say why. |
| Drop the replica, and rebuild it from a peer | If all three cannot read it, all three erase it. |
| **Halt the one replica, and keep its files** | Chosen. To its group it is a crash, which is well tested. Its log cannot be trimmed until it is restarted. |

Raft counts an entry as applied when it hands it over, and queues the packet that says so right behind it. So halting must also withdraw
what is queued. Without that, `an_entry_that_most_replicas_cannot_decode_never_settles` fails.

A message does not halt anything. Every protocol already allows for its loss, and otherwise one stray packet could stop a server.

Damage and another format are told apart by the checksum: if that holds, a peer's copy would be no better. The magic numbers of the log and
of small files are not under a checksum, so for those the guard is the version in the name of a file, which is read first.

## Encoding
Postcard has no field tags, so a new field changes the bytes of everything that encloses it.

| Option | Why not |
|---|---|
| Protobuf for everything | It skips unknown fields, which is the very defect. It would also need a second set of types for over a hundred. |
| A `V2` of each changed type | A field deep in an outbox message would need new copies of the commands, notes and checkpoints around it. |
| Encode in the cluster's version, as Kafka does | A server that has not yet heard of the new version may have to pass on a value that uses it, and would lose the field. Replicas would also encode one state differently, and `check` compares those bytes. |
| **Encode in the oldest version that holds the value** | Chosen. The bytes depend on the value alone, and a new field costs one attribute. |

It costs one byte for each value. A value that uses a newer field is encoded twice, once to find that out. No field does so yet, so that has
not been measured. If it matters for batons, the first try can start from the view's version.

## The cluster's version
Kafka finalizes only when told to, and etcd at once. CockroachDB does it by itself unless a setting holds it back, and so does Trellis: a cluster
that nobody attends to should not stay on an old format for ever. It waits ten minutes first, so that there is time to roll back even with no hold.

The first plan for the hold was a flag on each server, which needs no API. But releasing it would take a second rolling restart. As a command in
the metadata's log it is also ordered with `Finalize`, so once a hold is acknowledged nothing can slip past it.

The ranges in the metadata are not enough by themselves. A server that is being rolled back is down, or has yet to record its old build. So
the leader also needs a heartbeat from every member that names the new version. One race is left: a server that stops just after that
heartbeat, and comes back with the old build. It exits at the first header that it hears, having written nothing in the new format.

## Golden bytes
Hand-written samples fall behind, since nothing makes anyone add one for a new variant. `serde-reflection` traces types, but keys them by bare
name, and Trellis then had several each of `Message`, `Ticket` and `Note`. So `crates/golden` has a deserializer of its own, which invents a value for
each variant at each position. Its numbers are hashes of positions, so no Rust name reaches the bytes.

Bytes alone cannot show that two fields of one type have changed places. So each format also has a layout, with names, in a separate file. A name
may be replaced there, but may not move.

What a command *does* is a format too. One test replays a recorded log of a partition and pins the state that results, and another does the
same for the metadata. The recorded log has no change of generation in it, so `Advance` and `HandOver` are pinned only as bytes.

## Testing it
There was only one version at first, so the simulator and the node's scenarios give servers ranges that differ. Each of these planted bugs is
caught by the check `FormatWaitsForAll`:

| Bug | First seed |
|---|---|
| `ignored-hold` | 13 |
| `finalized-by-a-majority` | 21 |
| `ungated-field` | 5 |

The test with real processes was run against scratch changes, each with the commit before it as the recorded one:

| Change | The upgrade test | `scripts/golden` |
|---|---|---|
| A new version, and a field in a log command that is set once it is finalized | passes | adds samples, and changes none |
| The same field, set at once | fails: an old replica halts | adds samples, and changes none |
| A field in the checkpoint, with no version | fails: the first upgraded server cannot load | refuses |
| Another hash of ids | fails: a get is not answered | refuses |

Building the recorded commit like the tests took 16 minutes of CPU, which is too long for two cores. With only the arithmetic optimised it takes 4.8
(`time scripts/build-recorded`). The test then took 61 s rather than 30, on a host whose load average was near 60.
