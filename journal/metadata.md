# The cluster's metadata

**Problem.** Servers must agree on who belongs, which collections exist and where their partitions go. Yet losing the
majority that agrees on it must stop neither searches nor writes, and a server needs nothing but its own address and
its directory to find its way back.

## What the metadata does not hold
It holds where replicas *should* be, never who votes or leads. Each partition's Raft group follows its placement one
change at a time, and heartbeats say who leads and who may answer. So nothing on the path of a search or a write asks
the metadata anything, and a stale copy costs a detour at worst. That was not true of dropped collections until
[their partitions were closed first](collection-life-cycle.md).

| Question | Choice | Why not otherwise |
|---|---|---|
| Who votes on it? | Up to five *metadata voters*, in one more Raft group | With every server a voter or a learner, one leader would replicate to hundreds. |
| How do the rest hear? | Every envelope between servers carries the sender's version. Whoever sees a newer one asks that sender for a copy. | Sending changes needs a log of them on every server. Whole copies repair any gap, and there is one path to test. They will grow costly with many thousands of partitions. |
| When is a version used? | After it is on disk, in two copies | A server could otherwise acknowledge writes to a collection, lose power, and wait for the metadata voters to tell it again what the collection is. If the save fails the version is used anyway, since it may be the deletion that frees the disk. |
| What if a command arrives twice? | It has a ticket, and the last 4,096 outcomes are kept | Making each command idempotent is not enough: a late repeat of a creation brings a deleted collection back. |
| Figures for `status`? | Asked of every server when wanted | On heartbeats they would cost every pair of servers something ten times a second. |
| When has a creation ended? | When every live server says that it can search and write the collection, or after 5 s | A client may use any server next. One that does not know a name [looks it up](collection-life-cycle.md) before it says so. |

## Joining, and coming back with nothing
A server is known by its address. One with an empty directory sends join requests to its `--join` addresses, and at any server that
it hears a heartbeat from. Any member that lists the address hands back the old id, which needs no majority.

The bootstrap server is the hard case, because it is started with the same settings both times. At first it guessed from its
peers' silence, and could found a second cluster. Now only [`trellis init`](bug-L4-second-cluster.md) lets it found one. And since
an address may pass from one cluster to another, a server [checks whose answer it takes](bug-L5-another-cluster.md).

At first one join request was enough to be admitted. A server with a wrong `--advertise` would then have become a member that
is down for ever, and a metadata voter too. Now a newcomer must return a number that is sent to the address it gave.

## Imports
An import holds its name from the start, and clients see nothing until the last command. It belongs to one request of
one run of one server. That server aborts it when nothing drives it any more, which covers its own restart, and the
metadata voters' leader aborts it when that server has been silent for 10 s. Collections and partitions take their ids from one
counter and blobs carry their owner's id, so a server that was down throughout can still tell what to delete.

## Placement
A new or rebuilt replica goes to a zone that the partition lacks, and then to the server with the fewest replicas. A
server receives one at a time. The first planner chose among idle servers only. A test showed that it put two replicas
in one zone whenever the right zone's server was busy, so now it waits.

A placement's first server should lead, and placements are reordered until no swap evens the counts further. With 20
partitions on 5 servers each led 4, and again after three of them had been wiped in turn.

## Measured
`trellis cluster up --servers 40 --threads 1 --memory 256MiB`, then `cluster add --servers 160`, with no collection. It
was the dev profile, on a 32-core host whose load average was above 70, so the times are upper bounds. CPU is from each
thread's `schedstat`, over 5 s.

| Servers | Time to form | Idle CPU of a server | Its resident size |
|---|---|---|---|
| 40 | 6.8 s | 0.7% of a core | 18 MiB |
| 200 | 47 s more, joining one at a time | 1.7% | 18 MiB |

All 200 restarted and were ready in 6.4 s. Every pair of servers exchanges heartbeats, so a server's idle cost grows
with the cluster.

## Not done
- A rebuilt replica is placed without regard to which partitions are adjacent. [rebalancing.md](rebalancing.md) is about
  the moves that do regard it.
