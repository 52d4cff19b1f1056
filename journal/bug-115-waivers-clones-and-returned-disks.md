# 115: leftover flags, returned disks, clones and `--alone`

**Found by** an independent reading of the limits that these pages admit.

## Fixed

**A leftover flag came back with a snapshot.** A flag's lapse was a file, which a snapshot from before the lapse lacks. That file is now written at the first start with the flag, and names
the boot and the mounting in which the flag holds (`node/src/waivers.rs`). So the flag must be renewed after a boot.
Test: `a_forgotten_without_witness_does_not_hold_on_a_volume_from_before_its_lapse`.

**The rest of [W11](bug-W11-returned-disk.md).** A restarted voter assumed that only present members held its grants, but a removed one may. If its group has ever removed a member, it now vouches for nothing until
its earlier grants have expired (`Leases::report`). For that second, writes settle by the other two voters and their notaries, or wait if those have restarted too.
Test: `a_restarted_voter_vouches_for_nothing_while_a_removed_member_may_hold_its_grant`. It tests the rule alone: three attempts to stage the stale answer in a whole cluster did not produce it.

**Forks after 64 terms** were already narrowed. A checkpoint keeps 1,024 terms, and a replica that cannot find its history in a snapshot is set aside, not deleted.

## Runs that no server can tell apart

In each row, the servers that run have the same disks and settings, and hear the same. They must serve in the first run.

| Harmless | Harmful |
|---|---|
| A lone server restarts with `--alone`. | Its cluster grew, its volume and settings went back, and the others are down. |
| S is gone for good, and an operator gives `--without-witness S` to a sound disk. | The disk is old, and only S knows. Or the flag is left over, and the volume went back to before its first use. |
| A and B lose power while C and D are cut off. A never returns. | A and B did without C and D, and saved writes. B then went back, and meets only C and D. |
| A stopped cluster starts again. | Clones of its volumes have run elsewhere meanwhile, and cannot be heard. |

The third row is why fencing the named servers does not help. The fence would be on A's disk, which is away, and on B's, which has lost it. Once C or D has heard from either, it knows B's later
position, and needs no fence.

**A second reader checked** the four rows, and they hold. A clone can see that its volume or address is new, but so can a cluster that has moved. A directory that `cp` restores in the same boot does not
renew a flag, since the flag's file names the directory's identity too.

## The flags became calls

**Problem.** A flag that stayed in the settings counted again if the volume went back to before its first use, since the file that said it had lapsed went back too. No file on that volume can help.

**Chosen.** `trellis end-wait` and `trellis revive` call the running server (`node/src/member/waivers.rs`). The order is only in memory. It lapses three seconds after nothing needs it,
and after ten minutes in any case, so a revival that is stuck does not cover the next loss. A snapshot with memory brings it back only from within that time. This removed the `lapsed-*` files, and two restarts of each server from a revival.

| Rejected | Why |
|---|---|
| Any server passes the order on | It needs a new message, and a cluster with no majority cannot finish an upgrade. The command calls each server itself. |
| The order holds until its witness returns, as the flag did | That may be months, in which any snapshot with memory has it. |
| The command must quote a token of the present boot | It would stop a script that repeats the command blindly, but not one that reads `status`. Either is a false order, and no accident of a restart. |

An empty server used to ignore `--revive`, lest it be left over. It now takes the order like any other, so a revival works in whichever order servers start.

At first `trellis revive` called each server once. In 1 run of 20 a server was still starting, and the command succeeded while that one went on waiting. It now repeats the call until each has taken it.

`--moved` stays a flag. Its server has exited, so there is nothing to call, and if it is left over it can cost only that one server's replicas.

**Tests.** `node/tests/scenarios/waivers.rs`.
