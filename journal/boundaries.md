# Boundaries in the code

**Problem.** Three things were less separate than the documents said. The client library depended on `search`, and through it on storage
and io_uring. Every write to a `SharedIndex` read the clock, in the gate, although the state machines claim to read none. And `Member`,
the control plane of one server, was one struct whose methods were spread over 28 files, each of which could change all of it.

## The client
A client needs only to choose a search's first server. That code is now the crate `routing`, which `search` uses too.

## The clock
The gate gives up on a stalled walk after a time, so it needs a clock. `store` now has only the `Gate` trait, and the server supplies
the gate that waits. The simulator has one thread, and needs none.

`scripts/check-boundaries` lints `node`, and every crate of ours that it depends on, with a list of banned clocks, threads and sockets.
A `clippy.toml` in each marked crate was the other option. It would not have caught the gate, which was in a crate below them.
The real disk and the record reader stay in `store` and are excused, but their constructors are on the list.

The check does not see into other libraries. The one known case is `rayon`, whose threads train routers and revise plans inside jobs.

## The member
Each part is now a type with private fields, or a few functions if it has no state. It is given a `MemberContext`, and any other part that
it needs, as arguments. `Member` only routes inputs and fixes the order of a turn.

- **Raft, the write path and the metadata are in the `MemberContext`.** Nearly every part reads them. Passing each separately would say more
  precisely who changes what, but would add up to three arguments to most functions.
- **A job's result is a value** (`JobResult`), and no longer a closure, since a closure could reach the whole member.
- **A fetch of blobs begins as a job, and ends in a `JobResult` too.** At first every part that fetches was handed the `Transfers`, and
  passed it down through its own calls.

`crates/node/src` grew from 6,237 lines to 6,455, of which 26 are code and the rest imports, comments and blank lines.
The digest of the simulator's traces was the same before and after each step.
