# A1: partial faults were worse than dead servers (open for some slow servers and lossy links)

**How it showed.** For as long as the fault lasted, the clients of healthy servers saw writes stall or end unknown: when one link lost
15% of its packets, when a zone did, and when a server paused for 0.85 s in every 3. With one server dead and another's disk hung,
writes ended unknown where they should have been refused.

**Causes and fixes.** [slow-servers.md](slow-servers.md) explains spikes, and how servers report them.

| Fault | Cause | Fix |
|---|---|---|
| A lossy link | Only a silent link was relayed. | A link whose two ends report each other is relayed too (`node/src/member/relay_routes.rs`). It stays so while probes over it keep coming late. Trips are now timed between all servers, since writes pass between servers that share no group. |
| A lossy zone | Two spiking peers meant a starved host, on which nobody is excluded, and a heartbeat could report only one. | A host is starved if over two thirds of a server's neighbours spike. A heartbeat lists them all. A report counts against a server only if its author has no more reports against itself. A server in a reported server's zone is judged sooner. |
| A pausing server | Its pauses were too far apart to count, and hardly showed in trips. | Silences count. One of 0.8 to 1.6 s marks a server for 4 s. Two of 0.4 s or more within 10 s mark it for 12 s. |
| A dead server and a hung disk | The majority was judged by who is up. | With one of a partition's servers down, another whose log has waited a second does not count (`replica/src/topology.rs`). |
| A paused server seconded any report | All of its trips look stalled. | It seconds none while most of its neighbours seem to have stalled. |

**Tests.** `sim/src/bad_networks.rs` holds each of the first three faults for about 20 s. These are the shares of written items after
the grace period that were not saved, with deadlines of 0.4 and 3 s:

| | Before, in 20 seeds | After |
|---|---|---|
| Link | 19% | none of about 18,000, in 11 seeds |
| Zone | 54% | 2 of 52,115, in 50 seeds |
| Pauses | 7% | none of about 12,000, in 11 seeds |

The last two rows of the first table are tested by `with_one_server_dead_and_the_disk_of_another_hung_writes_are_refused` and
`a_server_that_has_paused_itself_does_not_second_a_report_against_another`.

In the first version, the simulator's seed 23 was still going round a link 30 s after it had healed. A penalty kept a detour going, and
probably jitter did too, by making probes 50 ms late. Now only a fresh spike begins a detour, and only a probe that is 150 ms late prolongs it.

**What a review broke.** Each of these came from the first fix, and has a test that fails without its mend.

| After | What went wrong | Mend | Test |
|---|---|---|---|
| A server paused, and then another's disk hung or its network turned slow | Both were done without, so writes stalled until the first one's penalty was over. | A server that lags is no part of the majority that lets a group do without one that spikes. | `a_server_that_has_paused_stands_in_for_one_that_turns_slow` |
| A server was cut off for a second, and then another turned slow | The first took all its peers to have paused, and so its host to be starved. Writes stalled for 3.5 s or more. | A silence of all neighbours at once counts against none. | `a_server_that_was_cut_off_does_not_take_the_others_to_have_paused` |
| The only server outside a group paused | It was not asked to be a witness, so it could not reveal an old disk. | Servers that spike are asked last. | `a_server_that_keeps_pausing_is_asked_to_be_a_witness_if_no_other_is_outside_the_group` |
| A link stalled and healed, and then its relay died | The two ends lost each other too, and writes stalled for 2.7 s. | A lossy link is gone round only through a server that was heard in the last 0.2 s. | `writes_resume_within_the_grace_period_when_the_relay_round_a_lossy_link_dies` |

If only one end still finds the link lossy, the other cannot tell it from a broken one, and keeps a dead relay for a second.
A write with a replica down may wait a tick or two for an outside witness that spikes, if there is no other.

A server that has just paused can also win the election that its pause began. It then kept the leadership for a whole election time-out, and
so into its next pause. That stalled 10 written items in seed 10 of `the_other_servers_clients_are_served_while_one_server_keeps_pausing`,
whose limit is 12. A leader that is slow when it is elected is now challenged within three ticks
(`a_leader_that_was_slow_already_when_it_was_elected_is_soon_voted_out`). Since then no request has failed or stalled in 133 seeds of that fault.

**A detour that ended by luck.** At first a detour ended 6 s after the last late probe. At 15% loss each end sees one only every 4 s or so, and an end
that had given up stopped looking. With real processes, 19 and 37 of 2,000 writes suffered in two runs of 40 s
([the audit](audits-to-d7f54cc.md#every-promise-at-8342024)). One of 60 simulated seeds showed it too. There are now three rules, each with a test in `relay_routes.rs`:

- Each late probe adds 6 s, up to 18 s from then. Both ends watch the probes for as long as either goes round.
- A probe is late only if relayed messages kept arriving meanwhile. Otherwise the pauses of a busy host would keep a detour going.
- A lossy link with no way round counts as sound. Otherwise, among three servers, a link that had healed could not relay for a broken one for 18 s.

Afterwards no write of 16,000 suffered in eight such runs, and none in four with a lossy zone or four with a pausing server.

**A link whose stalls were long.** In 9 of 150 simulated seeds of the lossy link, requests still failed or stalled after the grace period, and in 4 of them writes took over 0.5 s.
The three that we traced had begun with long stalls. One of those is a single spike however long it lasts, and holds up the very report that would make the spikes mutual.
And a link that had been relayed for its silence was trusted again at its first message. So the worst links were found last. There are two more rules:

- If a peer echoes the same heartbeat in three further ticks, it is running and does not hear this server. No pause can feign that, so this end alone goes round the link, for 12 s
  (`a_link_that_stalls_once_is_gone_round_before_its_ends_give_each_other_up`). With 6 s, one seed's detour ended by luck.
- A link that falls silent while relayed messages arrive counts as lossy (`a_link_that_fell_silent_is_gone_round_for_a_while_after_its_next_message`).

Afterwards no write took over 0.5 s in those seeds, or in 150 others. In 2 of the 300, two requests failed in the first 0.2 s after the grace period, since loss is still
found only by its effects. A lossy zone is not helped: 6 of 60 seeds had a failure before and 9 after, all in the first 0.4 s. The cost is that a link which was cut for a moment is gone round for 6 to 12 s.

**Trying to break it.** On three to five simulated servers, a link broke 2 s after other faults had healed. A split, a server that was cut off in one direction or
both, and a cut that moved from link to link did no harm, in 12 seeds each. But if each way round had a link that had just been cut, those were still avoided, and the broken
link had no relay. Writes failed after the grace period, in some runs for all 8 s that we watched. That was so in all 8 seeds with four or five servers, and also without the two rules above. Now a link
that is only avoided is the last resort for a broken one. Of about 17,500 written items, 510 failed without that and none with it
(`a_broken_link_is_gone_round_over_links_that_have_just_healed`). It has no cost that we know of.
The last resort was the first such server, even if that one could not hear the sender and another could. One that hears it is now preferred
(`the_last_resort_is_a_server_that_hears_this_one_if_there_is_any`). By reading, no loop is possible, since a relay always sends directly.

A model of the routes alone then tried 4,681 random histories of cuts, in one direction or both, among three to five servers, with that preference and without. The counts
were alike. Wherever one link stayed broken, messages got through within 1.5 s. With two or three broken at once, after others had healed, one history in six took over 2 s.
In one, with three broken, two servers never reached each other. Each kept to a relay that the other could not hear, and so could not be told of that. Only one broken link is promised.

**A follower that alone found its leader slow.** After such a break, writes still stalled or failed for seconds in 14 of 100 seeds. Both ends of the link were marked for their silence,
but a server does not count itself as marked. So one end found the other slow, stood for election every three ticks, and ignored its leader's entries for two of them. It kept its lease,
so writes waited. It was meant to stop at the first rejection, but Raft ignores a pre-vote while it has a leader. A follower now rejects it, so a write waits a tick at most, and not 1.5 s
(`a_follower_that_alone_finds_the_leader_slow_holds_up_no_write_for_long`, `a_link_that_breaks_just_after_others_have_healed_fails_no_write`).

**The first two seconds of packet loss.** Real servers took 2.13 and 2.14 s to resume. Traces in the simulator showed three causes.

| Where the time went | Fix |
|---|---|
| The lossy servers reported sound ones, which were done without in their turn. A group then had no steady majority, and renewed the lossy server's lease. | A report shows only that a link is bad, whichever end makes it. It counts against the end whose zone has more bad links, or else which has more itself, or else which more servers report (`consensus/src/peers.rs`). |
| A stall of the messages *from* a server was counted only when it ended, up to 1.4 s later. | A neighbour that has missed two heartbeats is reported for as long as it is silent, if it has just spiked or another server reports it. |
| The lease then lasted for 1.1 s more. | A grantor [recalls](read-leases.md#recalling-a-grant) its grant once the holder has been slow for 0.4 s. |

These are the times until writes resumed, as the audit counts them, in 60 seeds of each fault:

| | Lossy zone: median | Seeds over 2 s | Lossy server: median | Seeds over 2 s |
|---|---|---|---|---|
| Before | 1.99 s, counting failed writes until they ended | 27 | 1.90 s | 20 |
| Without the recall | 1.81 s | 8 | 1.75 s | 8 |
| With it | 1.74 s | 2 | 1.57 s | 3 |
| The same, in 60 other seeds | 1.65 s | 2 | 1.52 s | 4 |

The test is `writes_usually_resume_well_within_the_grace_period_when_packets_begin_to_be_lost`. A recall after 0.1 s gave 1.52 s for the zone, but it and one after 0.3 s
cost leases in `stalls_of_a_busy_host_cost_no_lease_and_no_election`. To look for false alarms, five servers were each paused at random for up to 0.45 s, in 18 runs of 20 s.
With a pause every 2 s, 96 leaders were deposed before and 109 after, and 723 and 739 requests failed. With one every 8 s it was 168 and 163, and 175 and 159. Those runs had the earliest recall.

**Two hung disks.** With all of a partition's servers up, writes ended unknown for as long as two of its disks hung. Now a disk that has hung for 5 s, which is a
write's time-out, does not count towards the majority (`with_two_disks_hung_writes_are_refused`). Disks that share a host stall together for a moment, and
until then a write can still be saved by waiting (`a_write_waits_for_two_disks_that_stall_together_for_a_few_seconds`). From the first second on, it waits before it has begun,
so that it can still be refused (`with_two_disks_hung_no_write_after_the_grace_period_ends_unknown`, `an_overwrite_does_not_begin_while_its_old_vector_is_behind_hung_disks`).

**Late replies.** Earlier audits saw unharmed servers reply up to 79 ms late, on hosts that were 40% busy or more. On a quiet host none of 24,000 searches was
late under the first three faults, and the slowest took 4 ms. A server keeps a twelfth of the deadline for its reply, which is 4 ms by default. So a search that runs out
of time is late if its thread then waits longer than that for a core. That is the likely cause, and nothing was changed.

**What is left.**
- In about one simulated run in twenty, a few writes still end after the grace period when packets begin to be lost, at 2.0 to 3.1 s:
  `known_issue_a1_writes_that_a_lossy_zone_stalls_end_within_the_grace_period`. In those that we traced, loss was found late by chance, or a write was on its way to or from the old
  leader when TCP stalled for over a second. It cannot be sent to the new leader, since it might then take effect twice. If the connection is closed instead, it ends unknown at its deadline.
- While most servers keep stalling, one whose trips are not twice as long as those stalls is not found slow, or only at times. With stalls of 0.2 s and trips of 0.3 s, writes took 0.5 s,
  until [612](bug-612-stalls-and-slow-recovery.md). With trips of 0.4 to 0.8 s, the last write that is held up can end after 2.1 to 2.4 s:
  `known_issue_a1_writes_that_a_very_slow_server_holds_up_amid_stalls_end_within_the_grace_period`.
- Writes that a leader holds as it becomes very slow still wait for a trip to it and back:
  `known_issue_a1_a_write_that_a_leader_holds_as_it_turns_slow_ends_within_the_grace_period`. Only that leader can say whether they are void.
- Under `dot`, each leader waits once in 10 s for a slow server to learn of a long vector, for 0.4 s: `known_issue_a1_a_slow_server_holds_up_no_long_vector_after_the_grace_period`.
  Writes with a deadline that short then end unknown. Not waiting would widen [W15](bug-W15-stale-long-vectors.md), which gives wrong answers.
- A lossy link whose only relay is slow or far away is used as it is, which is worse than if it were broken ([below](#a-lossy-link-whose-only-relay-is-slow)):
  `known_issue_a1_a_lossy_link_is_no_worse_than_a_broken_one_if_the_only_relay_is_far_away`.
- A server that pauses less often than every 10 s stalls writes each time, as a crash would.

**A slow server got sound ones blamed.** In [the audit at 45f256a](audits-to-d7f54cc.md#the-targets-for-time-at-45f256a), server 0 became slow 4 s after server 3 had woken from a freeze.
Servers 3 and 4 were also held to be too slow, and writes took 4.2 s to resume. The record has no relays, but real servers that logged them showed the cause. One that wakes
may read a relayed message before any direct one. It then took that link for lossy, and went round it for 6 s or more, usually through server 0. So when that one
turned slow, the link's two ends seemed twice as slow to each other. A server with several such links took its host to be starved, and did without nobody for 2.5 s.

| Fix (`node/src/member/relay_routes.rs`) | Test |
|---|---|
| A link's silence is not held against it if this server heard nobody, or no other could relay for the peer. | `no_link_is_gone_round_because_one_of_its_ends_was_paused` |
| A server whose last two trips were slow, or whose last was very slow, relays only for a broken link that no other can go round. | `a_slow_server_relays_only_for_a_broken_link_that_no_other_can_go_round` |
| While only such servers could relay, a lossy link is not listed. Its other end would take it for a broken one, and use them. | The same |

The simulator stages both a freeze and a short cut, each 4 s before a server turns slow
(`writes_resume_within_the_grace_period_when_the_relay_round_a_healed_link_turns_slow`). These are the seeds in which writes took over 2 s to resume:

| | Before | After |
|---|---|---|
| A freeze | 2 of 15, at up to 6.0 s | 3 of 60, all under `dot` (see above) |
| A cut, among five servers | 10 of 15, at up to 6.3 s | 1 of 60, under `dot` |
| A cut, among three | 56 of 60, with only the first two fixes | none of 40 |

On five real servers and a busy host, amid seven freezes, writes resumed within 2.78 s of seven `slow` faults before, and within 1.66 s after. That is one run of each.
The cost is that a lossy link is not gone round through a server whose trips take 30 ms more than twice the quickest peer's, even if it is merely far away.

**A link broken in one direction** was then not gone round at all, if every relay was slow or far away. Its sender still heard the peer, and so took it for a lossy one.
Among three simulated servers, with 50 ms added to the third's messages, 97% of searches failed, where 26% had before. Now a slow server relays if the peer goes on listing
the sender for 0.3 s (`a_link_that_is_broken_in_one_direction_is_gone_round_though_the_only_relay_is_far_away`), and 28% fail. Without that wait, writes took over 2 s to resume in 6 of
80 seeds of the cut among three. With it none does.

Two faults at once still cost more than either. If a lossy link's only relay is 20 ms away, 58% of written items fail, where 33% did through that relay. And a server that keeps pausing
is not passed over as the relay for a broken link, so 4% fail, as before. These runs had deadlines of 0.4 and 3 s, and four seeds each.

**A slow server while most keep stalling.** It was done without only after 2.5 s, so writes were disturbed for 2.8 to 3.7 s. Now that takes 1.2 s, and with trips of up to 0.4 s they resume after 1.5 to 1.9 s
(`a_server_that_becomes_slow_just_after_all_have_kept_stalling_is_done_without_in_time`, `a_server_that_becomes_far_slower_than_the_stalls_of_all_is_done_without_in_time`).
With 0.8 s, `servers_that_are_slow_in_turn_soon_stop_deposing_each_other` had 20 elections. For the cost, three servers each paused at random, in bursts, for 80 minutes in all.
With pauses of up to 0.45 s there were 20 elections before and 21 after, and with up to 0.7 s, 5 and 17. Three that are slow in turn for 1.3 to 2 s each had none, and now have two in three turns.

**Attack on the refusal.** Five servers took small batches and batches of 2,000 while the syncs of two, three or all were held for 3 to 12 s. None of 9,549
refused writes took effect, and no saved insert was lost. In the run that recorded reasons, no write was refused for want of a majority unless the stall lasted
over 5 s. A batch of 2,000 has 9 s, and can fare worse than before: in one pair of runs with two disks stalled for 7 s, 935 of its items were refused, where before 108 ended unknown.

**Attack on the recall.** No stale answer was found. `recalled_grants_allow_no_stale_answer_amid_late_packets_and_restarts` makes servers slow in turn amid
other faults, and repeats their old packets. It fails at its first seed if a holder keeps a recalled grant, or its boot id. It passed 500 seeds, and as many with a recall after one tick,
and with every other server treating recalls as older builds do. By reading, those builds only compare a floor with what they have applied, and a boot id with another.

Two things were found:
- Overwrites of one id that waited for hung disks changed places at every tick, so the first could be made in place of the last. They were concurrent, so no answer was wrong.
  They now keep their order (`the_last_of_the_overwrites_that_wait_for_hung_disks_is_the_one_that_is_made`).
- A busy cluster has more false alarms, above all with zones. Three to nine servers each paused at random for up to 0.3 or 0.45 s, in 120 runs of a minute. Elections rose from 840 to 1,055,
  and at worst, with nine servers in three zones, from 269 to 382. There a replica had no lease for 11% of the time, instead of 8%. No group was ever without one,
  and writes stalled for over 0.7 s 5 times, instead of 13.

Of 600 new simulator seeds one failed, for [another reason](bug-A11-overtaken-batches.md).

**Cost.** A heartbeat has a new field, in format 4. Until that is finalized, only one server of a lossy zone is reported. A server
that was frozen or cut off for about a second takes no searches for 4 s after, or 12 s if it happens again, unless a group needs it.
On a busy host several servers can now be excluded at once, where before that needed 2.5 s of slowness. A lossy link's traffic takes
one more trip, for up to 18 s after it has healed. A write with a longer time-out than 5 s no longer waits out a longer stall of two disks.
None of these was measured. Writes that wait for hung disks are refused after three quarters of their time-out, where they might have been saved in the last quarter.

## A lossy link whose only relay is slow

Passing over slow relays made this case worse, and two mends were tried. These are the shares of written items that failed at the link's two ends, among three simulated
servers, with 15% loss and deadlines of 0.4 and 3 s. Each is from four seeds, and rounded. "Healed" is from 4 to 16 s after the end of 12 s of loss.

| | Relay 20 ms away | Healed | 50 ms away | 150 ms away | Healed |
|---|---|---|---|---|---|
| As it is | 55% | 8% | 71% | 88% | none |
| Through any relay, as before | 33% | not run | 58% | 90% | not run |
| Through a slow one, once the link has been found lossy for 2.5 s without it | 38% | 38% | 61% | 89% | 90% |
| Directly, and a copy of all but heartbeats and votes through the slow one | 37% | 35% | 60% | 86% | none |

Neither was kept. A third of the items fail even through the nearest of these relays, as they do if the link is broken, and through the farthest nothing is gained.
Meanwhile a detour outlasts the loss by up to 18 s, so both mends failed more writes after the link had healed. Copies also double the traffic, and have every
answer sent twice. Nor was the rule against slow relays undone: without it, one slow server stalled writes for up to 6 s soon after any short cut, while this case needs two lasting faults at once.

## Measured again, with notaries

Nothing here was mended, and all of the tests that are expected to fail were run again. These figures are in virtual time.

| Case | Before | Now |
|---|---|---|
| A zone begins to lose packets: the median time until writes resume | 1.65 to 1.74 s | 1.69 s |
| The seeds in which that takes over 2 s | 2 of 60 | 4 of 55, at 2.03 to 2.55 s |
| The same under `dot` | Counted in the row above, so this is worse. The cause was not traced. | In all of 5 seeds, writes still stall after 4 s |
| A lossy link among five servers: written items that fail after the grace period | A few in 300 seeds | None of 14,290, in 40 seeds of 6 s |
| A lossy link whose only relay is 20 ms away: written items that fail | 55% | 52% of 8,489 |
| The same link broken | 33% | 34% of 8,513 |
| A write that a leader holds as it turns slow | 2.3 s | 2.46 s |
| A very slow server amid stalls: writes resume after | 2.1 to 2.4 s | 2.35 s |
| One that is little slower than the stalls: the slowest write | 0.5 s | 0.40 s |

Through the distant relay, 80% of the searches failed too, whether the link was lossy or broken. That was not traced.

## Two causes traced

**Searches beside a distant relay.** A probe's round trip to the relay takes 40 ms of a deadline of 54, so a search that stays on its server has time. But each was overdue after 6 ms, and three such made the
coordinator eject *itself*. It then handed every search off, none finished, and so its estimate of a search's time never rose. A coordinator no longer counts a delay against its own server
(`most_searches_are_full_though_the_only_way_round_a_broken_link_is_far_away`).

| Failed, in four seeds | Before | After |
|---|---|---|
| Searches: broken link; lossy link | 80%; 80% | 12%; 18% |
| Written items | 34%; 52% | 32%; 41% |

The searches that are left end partial on their first server. We take them to be those that need a hand-off, for which there is no time. Writes fail because half have a deadline of 0.4 s, which is five round trips through the relay.

**A lossy zone under `dot`.** A long vector waits for every server that has a lease on its partition's summary. A late one was refused new leases only while its trips were slow, and under loss most trips are quick.
Now a server that is known to keep spiking gets none (`a_lossy_zone_holds_up_no_long_vector_once_its_leases_have_run_out`). In 12 seeds, 38% of the writes that were sent after the grace period stalled or failed before, and none after.
They resume after 1.6 to 2.25 s, which in six seeds is still too late. That fits a new leader's wait of 0.66 s for its predecessor's leases. Excusing any server that has a relay was tried, and let 2% fail again, since a lossy zone has relays too.
