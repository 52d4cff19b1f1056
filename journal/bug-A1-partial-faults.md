# A1: partial faults were worse than dead servers

**How it showed.** For as long as the fault lasted, the clients of healthy servers saw writes stall or end unknown: when one link lost
15% of its packets, when a zone did, and when a server paused for 0.85 s in every 3. With one server dead and another's disk hung,
writes ended unknown where they should have been refused.

**Causes and fixes.** [slow-servers.md](slow-servers.md) explains spikes, and how servers report them.

| Fault | Cause | Fix |
|---|---|---|
| A lossy link | Only a silent link was relayed. | A link whose two ends report each other is relayed too (`node/src/member/relay_routes.rs`). It stays so until 6 s after the last probe over it that came late. Trips are now timed between all servers, since writes pass between servers that share no group. |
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
whose limit is 12. A leader that is slow when it is elected is now challenged within three ticks. No test shows this by itself.

**What is left.**
- Loss is found statistically, and a lease then lasts a second more. So a few requests fail or stall just after the grace period:
  `known_issue_a1_writes_that_a_lossy_zone_stalls_end_within_the_grace_period`.
- A link that goes on losing packets now and then disturbs writes again, for over a second, probably because the detour ends when no probe
  has been late for 6 s. With real processes, 19 and 37 of 2,000 writes suffered in two runs of 40 s
  ([the audit](../docs/audit.md#every-promise-at-8342024)). The simulator's test does not show it, but
  `known_issue_a1_a_detour_outlasts_a_lucky_spell_of_a_link_that_has_long_been_lossy` shows the detour ending.
- While most servers keep stalling, one that becomes slow holds up writes for longer than the grace period:
  `known_issue_a1_a_server_that_becomes_slow_while_all_keep_stalling_holds_up_writes_too_long`.
- Writes that a leader holds as it becomes very slow still wait for a trip to it and back:
  `known_issue_a1_a_write_that_a_leader_holds_as_it_turns_slow_ends_within_the_grace_period`.
- With two of a partition's disks hung and all its servers up, writes end unknown. Disks that share a host stall together for a
  moment, and refusing then would do more harm: `known_issue_a1_with_two_disks_hung_writes_are_refused`.
- Since L1's fix drops silent witnesses sooner, one of the eleven seeds of the pausing server stalls writes at its second pause. We did not
  find why. It failed the test with 13 items where 12 are allowed, and a later mend of something else left 10.
- A server that pauses less often than every 10 s stalls writes each time, as a crash would.
- The late replies of unharmed servers were not looked into.

**Cost.** A heartbeat has a new field, in format 4. Until that is finalized, only one server of a lossy zone is reported. A server
that was frozen or cut off for about a second takes no searches for 4 s after, or 12 s if it happens again, unless a group needs it.
On a busy host several servers can now be excluded at once, where before that needed 2.5 s of slowness. A lossy link's traffic takes
one more trip. None of these was measured.
