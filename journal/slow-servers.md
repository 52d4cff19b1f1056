# Servers that are not quite dead

**Problem.** A dead server stalls writes for 1.1 s, and is then done without. One that was slow, half cut off, catching up
or about to run out of disk was waited for as long as it stayed that way. The audit had seen writes disturbed for up to
8.6 s, but on a crowded host. So it was first repeated on a VM with nothing else to do:

    scripts/audit local -own-disks -memory 1GiB -seed 202 -for 6m -calm 4s -bench-rows 100k -bench-rate 1000

Most of the misses had been the host's. Searches met the targets of promise 7, and after a kill, a freeze, a cut or a power cut writes
resumed within 1.5 s. Reading the record fault by fault, and later runs, left the causes below.

## A slow server
With 20 to 640 ms on each of its links, a server kept its leads and its leases. A write waits for every replica that has
a lease, so nearly all went at its pace, and those of a popular id queued until they were refused as overload.

| Option | |
|---|---|
| Tighten the rule that drops a replica which is 0.4 s behind | It sees nothing in an idle group, and nothing wrong with a slow leader. |
| Count it as down | A group whose other replica then died would refuse writes, with a live majority. |
| Let it find out by itself, and step aside | Its word takes a slow trip too, and a hand-over takes three. |
| **Each group does without it, if the others are a majority** | Built. |

Heartbeats echo each other, which times the round trip on one clock (`consensus/src/pace.rs`). A log's wait for its disk,
beyond 100 ms, is added. A member is slow when for 0.4 s its *best* trip has been 30 ms more than twice the *worst* of a
majority. So a host that stalls all its servers alike loses nobody. A slow member still gets every entry and still votes.
It gets no grants, and its heartbeats put off no election.

- The first version let a slow leader's entries through during that election. Each could turn a candidate back into a
  follower, or put a voter ahead of it, and in a scenario a write still waited 1.7 s after the grace.
- It also wanted two slow trips, which on a slow link take long to make. The audit saw writes disturbed for 2.64 s.
  Now one is enough if no quick one follows within 150 ms.
- Because the signal belongs to the server, a stalled disk is known to all of its groups. Before, each found out at its
  own next write, however long after the grace that came.

## A disk that is about to be full
The log runs on in its reserve after a disk has filled. In one run that lasted 4.3 s, and *then* writes stalled for 1.5 s.
A server that is short of room now reports an endless wait for its disk. Its leases lapse while it is still keeping up, so
no write waits. The price is its share of the searches, which it keeps only in groups that have no majority without it.

## A server that is starting
A restarted server took leases at once, and then answered slowly while it replayed its log. Now it asks for none until
it has finished. Six servers, each pinned to a core, 500,000 vectors, `trellis bench run --rate 10000`, two restarts each:

| The slowest batch of writes | While it stops on SIGTERM | While it starts |
|---|---|---|
| Before | 135, 73 ms | 312, 371 ms |
| After | 54, 127 ms | 132, 125 ms |

With no fault it was 80 to 97 ms.

## A broken link
With one link cut, every partition has its majority, but mail between the leaders at its two ends was lost. Writes waited
5 s and ended unknown for as long as the cut lasted. Moving the leads away from one end would still have left that server's
own clients stuck. So each envelope names the servers that its sender does not hear, and mail goes by way of one that hears
both ends (`node/src/member/detours.rs`). Batons take no detour: they avoid that server.

## A lost partition
Writes that began before a majority was known to be lost cannot finish. They filled their gateways' windows, so that writes
to healthy partitions queued behind them for 5 s. Now their clients are told `unknown` as soon as the loss is known.
Wiring was suspected too, wrongly: its searches go round a lost partition, and back-edges to it are dropped beyond a bound.

No partition frees a tombstone while any lacks a majority, since each must first sweep away its edges. That costs 130
bytes of RAM for each delete meanwhile, and searches walk through them. It is bounded: a server whose replicas need nearly
all of `--memory` refuses new vectors.

## Afterwards
The first command again for 5 minutes, at 4532d52's changes and with a stricter audit, made 28 faults. Nothing was breached,
and 0.06% of searches were partial, late or errors outside the grace. No refusal blamed a healthy partition. Writes resumed
within 1.7 s of every fault but `slow`, which took 2.65 s. The VM lost 19% of its CPU time to other tenants, and 49 replies
of 118,000 were late. A run of only `slow`, `cut-link` and `rolling-restart` took 3.59 s at worst, again for `slow`.
During its rolling restarts none of 16,730 searches and 3,115 writes failed.

## Writes that a slow leader holds, and damaged files
The audit still saw writes disturbed beyond the grace by two faults. Each was run alone for four minutes, the two side by side on an 8-core VM:

    scripts/audit local -own-disks -seed 11 -for 240s -rate 200 -hold 6s -calm 2s -faults slow
    scripts/audit local -own-disks -seed 12 -for 240s -rate 200 -hold 8s -calm 2s -grow 100 -faults damage-live

| Fault | Cause | Before | After |
|---|---|---|---|
| `slow` | A write that the deposed leader had proposed may be sent again only once it is known to be void. That leader found out by catching up, which takes several slow trips. Now its successor's heartbeat says where the new term began. | at least 16 of 40 over 2 s, and 3.61 s at worst | 3 of 40, and 2.24 s |
| `damage-live` | Nothing was stalled. The first write to read a bad block of a directory was refused, however long after the damage. The lead moves within a tick, so the gateway now tries again. | 4 of 29, and 3.27 s | no write disturbed in 30 |

What is left of `slow` is an election at 0.9 to 1.1 s and then one round trip to the old leader, which took over a second in those three.

The longer delays that earlier audits laid to repairs look like the machine's. The same two runs, with a simulation at idle priority on the same VM for
part of the time, gave 3.95 s and 9.43 s: many writes took just over the audit's 0.5 s, long after any fault, and each is laid to the last repair.
With that VM to itself, a run of 36 faults missed no target of timeliness, and writes resumed within 1.30 s of every fault and repair:

    scripts/audit local -own-disks -seed 31 -for 300s -rate 200 -hold 5s -calm 2s -grow 100 -faults damage,empty-disk,old-disk,kill-all,\
        power-cut-all,storm,stutter,full-disk,failed-disk,cut-link,mute,deafen,split,old-witness,empty-witness,kill-majority,drain,replace

## A starved host
On a host with a load average of 130, the audit saw every server found slow in turn, each for a tenth or two of a second. Leads
moved and were handed back all the time, and `/readyz` failed for two minutes, because some lease was always missing.

Now a server counts **stumbles**: trips that suddenly take 150 ms or more. While two of its peers have each had three in 10 s, a member must
be slow for 2.5 s instead of 0.4, and no lead is handed back. The price is that a server which really becomes slow in those
10 s holds writes up beyond the grace. And a server that was ready stays so for 3 s after a lease has lapsed.

Five servers were each stopped at random, in bursts of up to five pauses of 0.1 to 0.45 s, for 55 s under `audit local -faults none -rate 100`:

| | Changes of who is slow, over all groups | Leads taken, the first ones included | Late searches |
|---|---|---|---|
| Before | 2,209 | 186 | 22.9% |
| After | 121 | 27 | 23.7% |

So the churn has gone, but it was not what made searches late. Nor does this rescue a cluster that is offered far more writes than
it can take. With five servers and their clients on one core, a restarted server did not have all its leases again until the
load ended two minutes later, before or after the change.

## Not done
- Writes that a slow leader already holds still wait for one trip to it and back, and may end after the grace. They could be reported
  as unknown at once, as a dead server's are. We think that a late `saved` is the better answer.
- A server whose searches are slow but whose control thread is quick is avoided only by each coordinator's own count of
  overdue batons ([second-baton.md](second-baton.md)).
- One slow link between two otherwise quick servers is not gone round.
- A server that keeps pausing for just under a lease is granted a new one each time, and stalls writes each time.
