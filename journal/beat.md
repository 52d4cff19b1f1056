# The beat

## The problem

At 5,000 inserts a second, an insert took about 1,000 µs of the control threads, in 14 packets. Of 1,137 µs in a profile, system calls took 263,
applying 298, polling Raft 114, sweeps and surveys 105, allocation 95, and planning back-edges and pruning 124. An entry costs eight messages and
three syncs whatever it holds. [Pacing](write-cost.md) was each server's own affair, so a follower was woken by each of its leaders at a different
time. And it began only when searches crowded a server.

## The options

| Design | Verdict |
|---|---|
| Each server paces its own leaders, as in d7f54cc | Replaced. |
| All leaders propose at the same moments, by the wall clock | Built. No protocol changes, and clocks that differ only share less. |
| One directory shard for each server | Not built. It needs a migration, and on the beat a server's shards share their packets and syncs anyway. |

## What was built

Leaders propose once in 16 ms (`replica/src/beat.rs`), and paced control threads turn on a grid of 2 ms. An insert takes two beats, and a delete three.

The beat would starve a client that waits for each reply. So a steady stream is paced on trial, and is let go if its rate falls by 30%, for twice
as long each time (`server/src/control/pacer.rs`). The simulator starts and stops each server's beat at random.

## Measurements

Ten servers of two threads on 16 cores of a busy host, with 1.5 million `f16` vectors on a RAM disk, and no link-time optimisation. Each line is one
window of 3 to 5 s, and the same build varied by up to 40% with the host's load. Times are µs over all servers for each insert, or for each delete where
there are only deletes. They include what the idle cluster takes, which is 117 µs at 5,000 a second.

| Load a second | Build | All threads | Control | Packets | p50, p99 in ms |
|---|---|---|---|---|---|
| 5,000 inserts | before | 1,828 | 1,011 | 13.8 | 17, 28 |
| | cbdc8677 | 1,387 | 521 | 7.1 | 56, 79 |
| 2,500 deletes | before | 1,424 | 1,125 | 16.1 | 14, 18 |
| | cbdc8677 | 801 | 600 | 7.9 | 63, 73 |
| Both | before | 1,951 | 1,105 | 17.3 | 21, 36 |
| | cbdc8677 | 1,295 | 490 | 7.9 | 59, 92 |

That commit had a beat of 20 ms, which left p99 too near to 100 ms. It also moved [pruning](linking.md) off the control thread.
The thread that syncs the log woke 0.22 times for each insert, down from 1.08.

## What is left

- An overwrite that moves a vector to another partition takes about six beats, which is over 100 ms.
- All servers apply at once. Where they share a host, their gates close together.
  So a turn's entries are now decoded and prefetched before the gate closes. That saved no CPU that one run could show, and its effect on searches is not measured.
- Collapsing the heaps into huge pages saved about 8% in two windows. It was not built.
