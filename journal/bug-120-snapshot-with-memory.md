# 120: a machine that went back with its memory lost saved writes

**How it showed.** Of five servers, A ran in QEMU, and shared a partition with B and C. A was snapshotted with its memory, C was killed, and writes were saved. Then B was killed, A was reverted,
and C was started. A saved upsert was missing, a search returned a deleted id, and the log forked.

**Cause.** Every guard against an old disk began at a start of the process. A kept its boot id, so witnesses took its old position for a delayed packet. It also kept its leadership, its leases and its connections.

## The rule

A revert is safe if it is treated as a restart. So the work is to notice it, and to keep what the server says until then from counting (`consensus/src/continuity`).

1. **Time gives it away.** If the machine's clock went back, every peer's clock seems to jump ahead. If it did not, its own does. A jump of 1.5 s counts.
2. **One peer whose clock has not jumped is proof enough** that the server did not go back, if a round trip to it began after the doubt arose. So a peer's reboot costs one round trip. [3601](bug-3601-3602-two-machines-go-back.md) has since made that two peers.
   A server with no such peer *wakes*: it takes a new boot id, steps down, drops its leases, and waits for its witnesses as after a restart.
3. **Every packet carries a pass:** the last reading of the addressee's clock that the sender trusts. A packet whose pass is over about a second old is held until the same boot shows a newer one. A reverted server never does.
   Writes and proposals carry one too, since the snapshot may hold some that were sent afterwards.
4. **Witnesses keep a hash of the batch at each position.** In the second before it notices, a reverted leader can write more batches than were lost.

Votes, grants and acknowledgements need no rule of their own, since all travel in such packets. Two voters no longer answer without confirming their leases.

## Options that lost

| Option | Why not |
|---|---|
| Witnesses echo their highest position, and nothing more | The server acts before any echo arrives, and its log can overtake that position. |
| A quorum after every reconnection | Three servers would wait for good if one died while another was cut off. Clocks tell a cut from a revert. |
| Drop packets with a stale pass | An entry that takes over a second on a thin link would never arrive. |
| Take a gap between heartbeats as the sign | A connection that survives delivers a cut-off peer's backlog, with no gap. So the lead of its clock is compared, and may change only as fast as clocks drift. |
| Name a clock by its process | A server whose only live peer restarts would wake, and then wait for a third that had just died. The kernel's boot id avoids that. Naming it by the boot id would have two servers wake each other for ever. |
| The hypervisor's generation id | Not every hypervisor has one, a restored container has none, and it arrives after the first packets have left. |

## What the simulator found

A server cannot be copied, so the snapshot is a second world from the same seed, stopped at that moment. In three of the first sixty seeds a create returned a collection that had been dropped.
The reverted server had used a proposal's ticket again, and was given the remembered outcome. Waking now draws new tickets, and new numbers for lookups and writes.

## Cost

- A pause of over 1.5 s, even by `SIGSTOP`, counts as a restart, since a revert whose clock leaps forward looks the same. Writes that the server holds then end unknown, and it needs its witnesses.
- About 25 bytes in each packet, and a hash of each batch of the log. Neither was timed.

## What is left

These are in [guarantees.md](../docs/guarantees.md#what-no-server-can-tell-apart): a snapshot that is restored within 3 s, a second machine whose clock stood still or went back over the same time, and a snapshot of a group's only voter.
In each, all that heard the lost run are silent, or else an echo would give the revert away. The servers that are left have the same memory, clocks and messages as in a harmless run, which must serve.

| Harmless | Harmful |
|---|---|
| C is cut off, and B dies. C's link to A heals, and is a little quicker than it was. | A and B saved a write first, and A went back by as much as the link has gained. |
| B is dead. A and C are paused together with their clocks, and resume. | Only C was paused. A and B saved a write, B died, and A went back to the start of the pause. |
| A lone server goes on, and nobody has joined it. | Others joined and saved writes. It went back, and they are silent. |

A lower threshold than 1.5 s would only move the first row. With C cut off beforehand, a write takes milliseconds, so some revert always hides within the delays and drift that the guarantees allow, and every slow link would then wake servers.

**Tests.** `consensus/src/tests/memory_snapshots.rs`, and a third of the simulator's seeds.
