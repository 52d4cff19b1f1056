# Servers that are not quite dead

**Problem.** A dead server stalls writes for 1.1 s, and is then done without. One that was slow, half cut off, catching up
or about to run out of disk was waited for as long as it stayed that way. The audit had seen writes disturbed for up to
8.6 s, but on a crowded host. So it was first repeated on a VM with nothing else to do:

    scripts/audit local -own-disks -memory 1GiB -seed 202 -for 6m -calm 4s -bench-rows 100k -bench-rate 1000

Most of the misses had been the host's. Searches met the targets of promise 7, and after a kill, a freeze, a cut or a power cut writes
resumed within 1.5 s. Reading the record fault by fault, and later runs, left the causes below.

## A slow server
With 20 to 640 ms on each of its links, a server kept its leaderships and its leases. A write waits for every replica that has
a lease, so nearly all went at its pace, and those of a popular id queued until they were refused as overload.

| Option | |
|---|---|
| Tighten the rule that drops a replica which is 0.4 s behind | It sees nothing in an idle group, and nothing wrong with a slow leader. |
| Count it as down | A group whose other replica then died would refuse writes, with a live majority. |
| Let it find out by itself, and step aside | Its word takes a slow trip too, and a hand-over takes three. |
| **Each group does without it, if the others are a majority** | Built. |

Heartbeats echo each other, which times the round trip on one clock (`consensus/src/peer_latency.rs`). A log's wait for its disk,
beyond 100 ms, is added. A member is slow when for 0.4 s its *best* trip has been 30 ms more than twice the *worst* of a
majority. So a host that stalls all its servers alike loses nobody. A slow member still gets every entry and still votes.
It gets no grants, and its heartbeats put off no election.

- The first version let a slow leader's entries through during that election. Each could turn a candidate back into a
  follower, or put a voter ahead of it, and in a scenario a write still waited 1.7 s after the grace.
- It also wanted two slow trips, which on a slow link take long to make. The audit saw writes disturbed for 2.64 s.
  Now one is enough if no quick one follows within 150 ms.
- Because the signal belongs to the server, a stalled disk is known to all of its groups. Before, each found out at its
  own next write, however long after the grace that came.

## A disk that is steadily slow
With one disk held to 50 writes a second, a write's p99 went from 0.1 s to 1.5 s, and nothing warned. Few of its waits passed the 100 ms that a sound disk may take, but every write waited for several.

A disk now *drags* if the median of its log's waits, over 32 ticks, is 15 ms more than four times the upper quartile of its group's majority. It is then slow like any other member, and `status` names it.
That takes 1.6 s, and so does its return. The first rule compared two medians, and a simulated cluster whose disks all turned slow at once then lost a leader, since one median rises a tick before the others.
The rule is off while the cluster is unsteady. A disk whose log is mostly idle does not drag, so a trickle of writes still waits for it.

Six real servers on eight cores of a busy host took 500 inserts and 250 deletes a second, with one held to 50 writes and 100 reads by the `blkio` cgroup. One run each, of 10 s, from 4 s after the throttling began:

| A write's p50 and p99, ms | Sound disks | One slow disk |
|---|---|---|
| 9adb3ad8 | 36, 72 | 309, 572 |
| With the rule | 33, 73 | 51, 88 |

## A disk that stalls while the log is idle
A write reaches the log only after its directory lookup, so a leader's stalled disk can keep its own log idle. In one simulated run
that hid the stall for 0.6 s, and the old lease then outlasted the grace.

| Option | |
|---|---|
| Sync an idle log every tick or two | Idle servers would write for ever. |
| Report a lookup's wait as the disk's | Lookups also queue on a sound disk, and a leader would be deposed for being busy. |
| **Sync an idle log when a lookup is overdue** | Built. A false alarm costs one empty batch a tick. |

At each tick, a job in the quick lane that has taken 50 ms makes the log sync an empty batch (`node/src/member/disk_watch.rs`).
From there the rule above applies. That lane has the lookups, the gets, and the measurement of free space at every tick.

The simulator's stalls hold up that measurement too, so there the probe always begins within two ticks. A real file system may
answer it from memory. Then a stall is timed from the first read or sync that meets it, and if that comes late, so does the delay to writes.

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
With one link cut, every partition has its majority, but outbox traffic between the leaders at its two ends was lost. Writes waited
5 s and ended unknown for as long as the cut lasted. Moving the leaderships away from one end would still have left that server's
own clients stuck. So each envelope names the servers that its sender does not hear, and messages go by way of one that hears
both ends (`node/src/member/relay_routes.rs`). Batons at first only avoided that server, and now [take the same way](#batons-and-a-broken-link).

## A lost partition
Writes that began before a majority was known to be lost cannot finish. They filled their gateways' windows, so that writes
to healthy partitions queued behind them for 5 s. Now their clients are told `unknown` as soon as the loss is known.
Linking was suspected too, wrongly: its searches go round a lost partition, and back-edges to it are dropped beyond a bound.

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
| `damage-live` | Nothing was stalled. The first write to read a bad block of a directory was refused, however long after the damage. The leadership moves within a tick, so the gateway now tries again. | 4 of 29, and 3.27 s | no write disturbed in 30 |

What is left of `slow` is an election at 0.9 to 1.1 s and then one round trip to the old leader, which took over a second in those three.

The longer delays that earlier audits laid to repairs look like the machine's. The same two runs, with a simulation at idle priority on the same VM for
part of the time, gave 3.95 s and 9.43 s: many writes took just over the audit's 0.5 s, long after any fault, and each is laid to the last repair.
With that VM to itself, a run of 36 faults missed no target of timeliness, and writes resumed within 1.30 s of every fault and repair:

    scripts/audit local -own-disks -seed 31 -for 300s -rate 200 -hold 5s -calm 2s -grow 100 -faults damage,empty-disk,old-disk,kill-all,\
        power-cut-all,storm,stutter,full-disk,failed-disk,cut-link,mute,deafen,split,old-witness,empty-witness,kill-majority,drain,replace

## A starved host
On a host with a load average of 130, the audit saw every server found slow in turn, each for a tenth or two of a second. Leaderships
moved and were handed back all the time, and `/readyz` failed for two minutes, because some lease was always missing.

Now a server counts **spikes**, which are trips that are suddenly late. While two of its peers keep spiking, a member must
be slow for 1.2 s instead of 0.4 (at first 2.5 s), and no leadership is handed back. The figures below are from when that meant three trips of 150 ms in 10 s;
[packet loss](#a-server-that-loses-packets) changed the definition. The price is that a server which really becomes slow
meanwhile holds writes up for longer ([A1](bug-A1-partial-faults.md)). And a server that was ready stays so for 3 s after a lease has lapsed.

Five servers were each stopped at random, in bursts of up to five pauses of 0.1 to 0.45 s, for 55 s under `audit local -faults none -rate 100`:

| | Changes of who is slow, over all groups | Leaderships taken, the first ones included | Late searches |
|---|---|---|---|
| Before | 2,209 | 186 | 22.9% |
| After | 121 | 27 | 23.7% |

So the churn has gone, but it was not what made searches late. Nor does this rescue a cluster that is offered far more writes than
it can take. With five servers and their clients on one core, a restarted server did not have all its leases again until the
load ended two minutes later, before or after the change.

## A server that loses packets
With 15% of one server's packets lost, up to 4.5% of the *other* servers' writes had been seen to end unknown. `scripts/bad-network`
repeats that with five real servers in network namespaces, where nftables drops the packets. Half of its requests are about 40 ids,
so that searches keep meeting overwrites.

**Cause.** A trace of the heartbeats showed a sawtooth. TCP stalls for 200 to 700 ms to retransmit, about twice a second, and trips
between the stalls take a millisecond. The rule for a slow server looks at its *best* trip, so the server was slow for a few tenths of a
second at a time, and kept its leases and leaderships. Every write then waited for its retransmissions. Where it led, a stall of 0.8 s made it
look dead, and gateways gave up the writes that it held as unknown. Overwrites stayed unfinished for so long that searches which met them
ran out of time. Besides, a server that looked down did not count as slow, so each long stall ended with a new lease for it.

**Fix.** Spikes were already counted, to recognise a starved host. They now count against a server if it is the only one that has them
(`consensus/src/peer_latency.rs`). A spike is a trip that is 75 ms later than the best recent one, or [up to 100 ms](bug-A10-jitter-taken-for-loss.md) on a slow network.
Two within 2 s mark the server for 4 s, and
each further one adds 4 s, up to 12. Heartbeats name the server that their sender has marked. One that two servers name is slow in every group
that has a majority without it. A wait for the disk is no longer part of a spike: a disk that stops for a quarter of a second, as ours
does, should not cost a server its share of the searches.

The simulator models the stalls (`sim/src/world/network.rs`), and `sim/src/bad_networks.rs` holds the fault for 20 s in each of 20 seeds.
Half of its writes have only 400 ms. These are the failures after the grace, of about 39,000 searches and 26,000 written items. The first four rows
used a model in which a fast retransmission took no time. Quiet links then stalled less often than in the real trace, so it now takes until the next packet.

| Rule | Searches | Writes | |
|---|---|---|---|
| Before | 2,593 | 5,341 | |
| Three spikes in 10 s make a server slow, with a spike as it was defined | 1,395 | 3,037 | Few stalls follow a trip that was four times as quick. |
| A spike is 100 ms over the best trip | 272 | 474 | Nearly all in the first seconds. |
| Two in 2 s are enough, even with no quick trip between them | 155 | 237 | |
| The same, in the final model, where "before" has 2,362 and 5,164 | 60 | 48 | One grant keeps a lease, so the quietest link decides. |
| Servers share what they see, and a long fault is remembered for longer | 31 | 6 | |
| 75 ms, and two servers must agree | 11 | 2 | |
| The same, after a change to rebalancing had altered every run | 41 | 24 | Over the limit. In 80 seeds it was 113 and 46, and before that change 85 and 39. |
| One stall of 150 ms is enough to second another server's report | 15 | 0 | In 80 seeds, 44 and 8. One spike would not do, since jitter causes those. |

- At first a server also acted on its own word alone. In one simulated run jitter made it call a sound server slow, and a write ran out of time.
- Sending searches elsewhere as soon as a server was marked, a second before its lease lapses, made things worse: 174 failures against 109,
  in 80 seeds. Probably that server is the one that can tell a search that an id's old vector still stands.
- Having the server [give its lease back](read-leases.md#recalling-a-grant) saves part of that second. It came later, with [A1](bug-A1-partial-faults.md).

On 4-core VMs, each figure is of `scripts/bad-network --rounds 5`, about 54,000 searches and 13,500 writes after the grace.
"Before" is a release build, and "after" a build with the `dev` profile.

| Fault | Searches that failed | Writes that ended unknown | Writes' p50 and p99 |
|---|---|---|---|
| 15% loss both ways | 2.33%, then 0.017% | 1.83%, then 0.007% | 422 and 2,949 ms, then 21 and 82 |
| 15% of what it sends (`--fault outbound-loss`) | 2.15%, then 0.34% on a slow VM | 2.20%, then 0.022% | 278 and 2,035 ms, then 50 and 164 |
| `--percent 5` | 0.50%, then 0.013% | 0.037%, then 0.007% | 40 and 731 ms, then 13 and 46 |

That slow VM failed 0.24% of searches with no fault. Just before two servers had to agree, another had 0.022% with the fault.
The one to five writes that still end unknown in such a run were not traced. The server is usually marked within a second, but its lease lasts
for a second more, so some trouble can outlast the grace. Once the loss ends, it takes up to 12 s to come back.

False alarms would cost a server's share of the searches. Six servers on eight cores raised none in 30 s at twice what they could answer.
With five servers each paused at random for a minute, 30 leaderships were taken, against 29 before, and 2.4% of searches failed, against 2.1%.
Both were measured before two servers had to agree, which can only make alarms rarer.

## Batons and a broken link
One broken link had been seen to fail 0.13% of searches, long after the grace. Batons avoided the server at the far end, which is
enough for a walk, since every partition has other replicas. But a search that meets an unfinished overwrite may ask *every* replica of the old
vector. Its baton was then sent over the broken link, or the reply to its coordinator was.

Search threads now use the relay that writes use, and the rule that avoided the server is gone. It costs a message one more trip, and only
while a link is broken. In the simulator 13 of 50,000 searches failed before, and none does now. With `scripts/bad-network --fault cut --rounds 5`,
15 of 54,000 were partial before, and none is now. There were also 20 errors before and 5 after; the 20 came within one second, as when a VM stalls.

## Not done
- Writes that a slow leader already holds still wait for one trip to it and back, and may end after the grace. They could be reported
  as unknown at once, as a dead server's are. We think that a late `saved` is the better answer.
- A server whose searches are slow but whose control thread is quick is avoided only by the failure detectors of
  clients and coordinators ([overload-and-slow-servers.md](overload-and-slow-servers.md)).
- One slow link between two otherwise quick servers is not gone round.

A server that keeps pausing, a lossy link and several lossy servers were dealt with later, as [A1](bug-A1-partial-faults.md). That also
changed when a host counts as starved: more than two thirds of a server's neighbours must keep spiking.
