# Moving replicas beside a server that is up, but unwell

## The problem
The planner knew two kinds of server: up and down. It took a lease as the sign that a replica was there. But a slow, hung or full server is up, and is given no lease on purpose.
So no rule for dead servers applied to it, and it was waited for without end (bugs [2101, 2103, 2108](bug-2101-2103-2108-waits-for-a-lease.md), [2102, 2104](bug-2102-2104-servers-that-cannot-receive.md),
[2106 and 2107](bug-2106-2107-retired-replicas-stay.md)). Four special cases excused a full disk, but only during a drain.

## Options
Only the last was built. The others were rejected by reasoning.

- **Count it as down.** Nothing moves while a server with replicas is down, so the wait would still be five minutes. All its good copies would then be rebuilt.
- **Leave it out of the sharers.** Every replica would move off it at the first slow spell, and back afterwards. And a drain whose only possible receiver is slow would never end.
- **Let it keep what it has, send it nothing, and ask for no lease.** Chosen. It replaces the four special cases.

## The rules
- **Evidence without leases** (`cluster/src/ailing.rs`). A group's leader says that it has the voters of its placement, and a server's report lists the replicas that it has loaded. Neither decides a vote:
  the group still passes one only to a member that has caught up.
- **Takers** (`cluster/src/sharers.rs`). Only fit servers with memory, and with disk for two of the largest replica, are given a share. Without that margin, a disk that had been relieved would be filled again.
  The others are last resorts for a drain or a rebuild. A full disk gives replicas away first.
- **Cells** are divided by replicas, and not equally among servers, while a holder can take no more. Otherwise the next generation would send vectors to the server that had just been relieved.
- **Whether a server is slow** is the cluster's one judgement of fitness. But each group withholds leases by its own majority, and when half of all servers are slow, the cluster finds none so.
  So no wait for the lease of a loaded replica lasts over 10 s (`node/src/member/leaseless.rs`).

## What went wrong on the way
- A random test of the planner found a target that never ended. Its only move was one that a drain in another zone forbade, and it still counted as progress.
- A first form gave an ailing server a second for every phase of a generation, which a hung one used up five times. It now gets that only while it keeps up.

## Against a dead server
`sim/src/ailing_servers.rs` times each change in virtual time, from 6 s after the fault, on two seeds. The dead server is given up after 5 s. A change may take those 5 s more than beside it, and 15 s at most.

| Change | Beside a slow, hung or full disk | With that server dead |
|---|---|---|
| A drain, of it or of another | 0.7 to 3.4 s | 0.2 to 3.0 s |
| An added server gets a share | 3.7 to 5.0 s | 3.1 to 3.4 s |
| Two generations | 4.3 to 9.3 s | 7.7 and 40.5 s |
| A drain that only the slow server can receive | 9.9 and 12.2 s | It does not end |
| A drain while three of six are slow, which may take 30 s | 22.4 and 24.4 s | About 3 s with one dead |

## What is left
- A drain waits if the zones leave only a full or hung disk to receive, and `status` says so.
- A slow receiver must still be able to load a checkpoint before the log has left it behind (bug 841). With the simulator's log of 8 KiB it could not, and the old voter stayed.
- A full disk gives up only what is beyond an even share. To move more, drain it.
- Servers that are always slow, as in a distant zone, get replicas only from drains and rebuilds.
