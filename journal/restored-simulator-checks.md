# The simulator's weakened checks, restored

An independent review listed checks that had been weakened after they failed. We put each back, and traced what failed then.

| Weakening | Now | What failed |
|---|---|---|
| With notaries down, any `NoMajority` and `Overloaded` passed | A refusal must name a partition that waits. Unknown writes and failed gets stay excused, but not for a minority of seven | [625](bug-625-wait-called-overload.md) |
| Three servers had no restarts beside a dead one | They get every other fault as it dies, and restarts 11 s later. Earlier ones wait, as the guarantees say, and so do all with `require_witness` | Nothing in the seeds that were run |
| Slow runs asked nothing of deadlines under 1 s, which was nearly every search | Every request must succeed | [229](bug-229-searches-wait-for-notaries.md), in four of the first 53 seeds, and [626](bug-626-get-loses-its-place.md) |
| 3.3 s passed before liveness was judged | It is judged at once, and the calm ends no earlier than it did | Nothing |
| Live servers need not be ready | They must be within 10 s, and stay so | A server that had kept pausing is shunned for 12 s, and rightly says that it is unready. Only such a server gets 14 s |
| A job that came up twice was passed over | Only one that was given a second time is | Nothing |
| No trial of `consensus` swapped a disk in a joint configuration | `a_disk_that_is_lost_in_the_middle_of_a_swap_never_loses_a_write` | Nothing |

## Seed 4501303 was the simulator's fault

A second replay on 54b9b63d agrees with [the first](long-runs-of-seeds.md). A job drew 12.5 s, 66 ms before its disk recovered. With jobs capped at 1 s from second 54, the seed passes.

## Seed 9106942 was the simulator's fault

We replayed it on 54b9b63d. A change of payload waited behind three writes of its id, which were saved in 1.0, 1.4 and 1.5 s. It was refused after 1.18 s of its 1.62, and never took effect.
No fixed deadline suits every queue. So in slow runs with a server down, a write or a get with two or more writes ahead of it has 50 delays for each turn, where all had 100. It must still succeed.
We first tried 33, but a turn takes up to 60 there.
`a_queue_of_writes_to_one_id_is_saved_within_the_clients_deadlines` fails without that.

## New faults

- A cluster grows from one server under load, and a volume goes back to any moment of that, even to before its first start.
- A volume goes back to when its server was cut off, or to the middle of any other fault. Others lose power or are split off as it returns.
- A server runs on a bare mount point or in an empty directory, and then has its data again. That also happens beside an unwitnessed rollback, which showed [624](bug-624-create-on-disks-that-are-gone.md).
- A revival's servers start in any order, and one of them has been away until its replicas were replaced. No saved write may be missing then.

The check of zones now begins when a partition first has three voters. Growth from one voter to two failed it, and no earlier run had such a partition.

Three servers get no bare mount point amid other faults. We tried: a server that crashed after it had taken the stand-in as its notary waited for it, as the guarantees say of a volume that does not return.
