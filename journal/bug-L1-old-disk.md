# L1: an old disk lost saved writes (open in two cases)

**How it showed.** C is away while A and B save writes. A stops, and B returns with its volume rolled back. B waited 0.8 s for A, and
then made a majority with C: 100 of 100 saved writes were lost, and a delete came back. A recognised copy did the same after its group
had moved. So did a disk from before `require_witness`, once an emptied server had rejoined through it and vouched for it.

**Causes.** The wait had a time-out. A copy took its partners from its checkpoint and not from its log. And the setting, which had no
time-out, could only be learned from a peer.

## The fix
No time-out lets a server past a witness that it needs. What is left to choose is whom it needs.

Each server logs a **set of witnesses** (`consensus/src/witness_set.rs`), and its replicas listen to no server outside that set. After
a restart it waits for exactly the set on its disk.

| | Rule |
|---|---|
| Who is in it | The servers that share a group with it and are heard. Others make the running ones up to two. |
| Dropping one | After 0.3 s if its connection has closed. If it is silent, after 1 s when two others are running or the server is stopping, and otherwise after 11 s. Only while another is running, so a server that is cut off drops nobody. |
| Adding one | It is logged as pending. It counts once a present member has saved the position of that record. |
| No set on the disk | Wait for every server, with metadata as new as any peer's. This is the rule until format 4 is finalized. |
| A member was removed, or has lost its disk | The same, since it may have been the only one to know of an addition. `--revive` expects lost disks, and skips this once. |

**Why it is safe.** Let B's disk be from time *t*, with the set *W*. Suppose that an entry settled after *t*, and that B's going back
could lose it. Then some voter lacks it, so before it settled a server *X* that B's replica listened to had saved a position of B from
after *t* (`group/settle.rs`): the leader if B followed, and a follower if B led.

- If B added nobody after *t*, its set only shrank, so *X* is in *W*.
- Otherwise take the first addition. The member that confirmed it was in *W*, and saved a position from after *t*.

Either way a member of *W* tells B that its disk is old, and B waits for all of *W*. This covers groups that were founded or joined
after *t*, since their members had to be added.

**Groups that need not wait** (`groups/clearance.rs`). While a member of *W* is down, B still takes part in a group if every other voter
has vouched, and has the same membership with no change under way. A committed change would be in one of their logs, so they have been
the voters since *t*, and *X* would be among them. B's position then moves on, so its claims carry a *doubt*: the position at which
it stood. The absent witness judges that one, even after B has restarted again.

**Forks that stayed silent.** A fork now takes `--without-witness`, two bad disks or an older build. A replica that was far behind used to
take the other history's snapshot without a word. A checkpoint now lists its last 64 terms, and a replica whose last committed entry
has another term keeps its log and reports the fork. A witness also saves its commit index, so it never takes a settled entry for one
that may be replaced. Still unseen is a snapshot from over 64 terms later, or one whose term there is the same by a double vote.

## What cannot be had
In each row the servers that are up have the same disks, and hear the same, in both runs. So they must wait in both.

| They wait when | Because it looks like |
|---|---|
| A, B and C lose power together, and B and C return | C lost power first. A and B saved a write, and B was rolled back. |
| A and B die together, and B returns to C | C was cut off. A and B saved a write, and B was rolled back. |
| C has long been away, A dies, and C returns to B | This one is a choice. If B and C went on, then A and B could never restart without C: B might have saved writes with C and been rolled back. A restart beside a dead server is far more common. |

More servers do not help in the first two rows, since two replicas must go on saving writes when all others fail at once (promises 8
and 9). In the third they do. With a fourth server to confirm it, B takes back a C that was only cut off. A C that has restarted
goes by A's [proxy](bug-H10-late-initial-member.md#the-wait-for-a-witness-that-died-later).

Two cases cannot be told from honest runs, and there the choice is to go on.
- A disk from when the cluster had one server, with no `join` list: see below.
- If B is rolled back while A is emptied, two of the partition's three disks are lost, and nobody is left who knows. It looks like a
  power cut after which one disk is empty, from which the cluster must resume.

## A disk from a cluster of one
It names no witness. It used to answer alone after 0.8 s. When the others returned it was rebuilt, which erased what it had saved. Worse, if it had
changed its metadata often enough, they took that for the newer, and deleted the collections that it lacked. And after enough restarts its
position passed the one that they remembered, and they vouched for it.

- **The `join` list is not on the disk**, so the server now waits for each other address in it (`node/src/member/lone_disk.rs`). One that asks to
  join has no data. A member brings newer metadata, and the wait for every server. A founder's first boot waits for nothing.
- **With no list**, the disk, the settings and the silence are those of a cluster that never grew, which must resume. To refuse a second server
  unless the first has a list would break every cluster that is started with `serve` and `serve --join`. This stays a known issue:
  `known_issue_l1_a_disk_from_when_the_cluster_had_one_server_does_not_answer_alone`.
- **The fork is found, and both sides are kept.** Only a lone server can admit the second, so a call from one that it never admitted shows that it is old. If its log
  may have a write or a change of metadata from any boot but the first, it exits before it says a word. Otherwise it is rebuilt.
- **A server's position leaps when it first logs a set of witnesses**, and a lone disk's never does.

A second look found two honest servers that these guards stopped. One waited for itself, since its list had it under another name.
It now sends each awaited address a cookie, and knows the one that comes back. The other had welcomed a second server while its disk was too
full to save the metadata, and exited when that one called after a restart. A lone server now welcomes nobody until the metadata is saved. No drain
leaves fewer than three servers, so a cluster never becomes lone again.

The tests are in `node/tests/scenarios/lone_disks.rs`. A client cannot stop such a server, since it knows only the cluster's id, which is the same.

**If it admits new servers** before the others return, it is no longer lone, and gives out ids that they have used. They used to adopt its metadata if that had
the higher version, with whatever it had created and dropped. Or they found its disk old, and it was rebuilt, which erased what it had saved. It heard just what it would if
the server that it admitted had been emptied and moved, the cluster had grown, and it had then been rolled back. Nor do incarnations or positions tell the two runs apart.

So the command that admits the second server now draws a **mark** (`HistoryMark`), which stays in the metadata and begins every envelope. A server ignores any envelope with another mark,
and warns in `status`. A cluster that grew before format 5 has the mark zero. Only the first server can be lone, so only it may have no mark where others have one.
The tests are `a_lone_disk_that_has_admitted_new_servers_and_the_others_both_keep_their_writes` and `a_fork_whose_servers_have_the_same_addresses_…`.

**What is left** is a fork that grows before format 5 is finalized on it, from a cluster that did so too. Both have the mark zero, and older builds must be able to run them.
- Between two revivals no id is given out twice. So a server refuses a version in which a counter of ids has gone back, or an id has another meaning, and ignores its sender until that restarts
  or the metadata is revived (`Metadata::cannot_lead_to`). The test is `a_lone_disk_that_has_admitted_new_servers_deletes_no_collection_…`. The fork's metadata still
  passes if it has admitted as many servers, and has used and dropped every later id, or given it the same name.
- The old disk may still be rebuilt (`known_issue_l1_a_lone_disk_that_has_admitted_…`).

A review found no way for a sound cluster to get two marks. It added two servers at once, restarted either side or finalized format 5 at 40 moments of that, and
rolled the first server back beside a new or an emptied one.

**The others may have to wait.** A fork is no witness: it exits, or is ignored. So if all three servers had failed together, the other two wait for the first, as in the
first row of the table, and `status` says so. To them it is only down, and may have been the one to know that either is old. On real processes, 20 forks were staged: the others were
cut off, paused, or killed with the first or after it, and the old disk idled, saved a write, or admitted one server or two. The others waited only if they had been killed with it and it had
forked. The guide's steps made the cluster whole within about a second each time, with every write that it had saved. `--without-witness 0` ended the wait too, and left the fork running
(`servers_that_lost_their_witness_to_a_fork_say_so_and_go_on_once_told_to_do_without_it`).

The mark takes format 5, and up to 13 bytes in each envelope between members. Each version that a server fetches is compared with the last. Neither was timed.

## Flags that are forgotten
`--without-witness` and `--revive` shortened the wait at every start for as long as they stayed in a unit file. Each now lapses, and a file in the data
directory records that (`node/src/waivers.rs`): the first when its server is up, and the second when the wait has ended once. A disk from before
that file is still let through, unless another witness has heard from the server since, because it looks just like the flag's first use.
`--revive` [stops reviving](bug-L14-no-survivor.md#attacks) too.
Tests: `a_forgotten_without_witness_lets_no_old_disk_through` and the two after it.

## What a second look found
- **A volume that was rolled forward passed for current.** A leader that is cut off writes hundreds of batches that nobody hears of. Rolled
  back to before them, it has broken no promise, and saves writes. Rolled forward again, it was *ahead* of what its witnesses knew, and
  they vouched for it. Each boot's positions now lie above all of the boot before (`LogBatcher::leap`). Test:
  `a_volume_that_is_rolled_forward_to_a_longer_log_that_it_had_abandoned_is_found_out`. That takes format 4. It could still miss an abandoned
  history that includes a restart of its own, if no witness saved a single step of that boot. No test has produced one.
- **Replicas were moved to a waiting server**, and as the emptiest it got them first. They never arrived. The planner now passes it over.
  Imports and growth still use it, since a group that it founds is cleared like any other. Test: `a_server_that_waits_for_a_dead_witness_is_given_no_replicas`.
- **A server that had been silent for 3 s held up another's restart for good**, even among five. The 11 s are needed only where the last
  running witness alone could take it back, so only there are they kept. Tests: `a_silent_server_is_dropped_within_the_grace_period_…`,
  `a_server_that_stops_in_good_order_…`. With three servers, a crash within those 11 s still waits.
- [W11](bug-W11-returned-disk.md), found by `a_volume_that_goes_back_and_forth_amid_random_faults_never_loses_a_write`.

## Tests
- `consensus/src/tests/witnesses.rs` has a test for each rule. `a_rolled_back_volume_waits_for_its_only_witness_however_long` is the first
  way, in formats 3 and 4, and `a_copy_waits_for_the_partners_in_its_log_and_not_those_of_its_checkpoint` is the second.
- `an_emptied_server_that_rejoins_through_an_old_disk_does_not_let_it_take_part` is the third.
- `a_volume_that_is_rolled_back_amid_random_faults_never_loses_a_write` rolls a volume back to any earlier moment, among three to six
  servers that die, are cut off and return in any order, while groups move.
- The simulator no longer holds a rolled-back server down until a witness is up, and stages the worst case with the setting off too.

With the time-out put back, five of the first group and the random test fail. With the fix, 1,800 fresh seeds of the random test passed, and
900 of the simulator. With the wait for logged witnesses taken out, `an_emptied_server_that_rejoins_…`, `by_default_a_restart_waits_…` and
`a_rolled_back_volume_loses_nothing` fail too.

These tests asserted the loss, or a resumption from the table above, and were replaced.

| Test | Now |
|---|---|
| `an_unwitnessed_rollback_loses_saved_writes_by_default` | It loses nothing, on the same seeds. |
| `a_power_cut_to_all_loses_nothing_and_a_bare_majority_resumes` | The third server has long been dead. The limits are the same. |
| `a_minority_neither_settles_nor_answers_and_resumes_with_the_majority` | It resumes in the same time if the third died earlier, and must wait for it if not. |
| `while_most_of_the_cluster_is_silent_…_but_not_for_ever` | It waits for ever for the third replica, and for nobody else. |
| `a_moved_directory_needs_all_its_partners_only_once`, `a_server_that_is_down_holds_the_format_back_…`, `a_restarted_server_names_a_dead_witness_…` | Time passes between one server's death and another's restart. |
| `a_witness_that_comes_late_is_still_believed`, `a_group_is_not_revived_without_a_voter_…`, `two_histories_are_reported_…`, `a_replica_with_lost_blobs_…` | Their set-up uses `--without-witness` where it used the time-out. |
| `a_replica_that_missed_its_own_removal_revives_nothing` | The servers that failed together use `--without-witness`, so the same two resume. |
| `a_server_that_waits_for_a_dead_witness_is_given_no_replicas` | Another server restarts in its set-up, since a proxy would end the wait. |
| `a_list_of_ids_agrees_with_the_saved_writes_…` | A server that restarts does without those that are down. The limits are the same. With the wait, 460 of its 1,000 lists were answered, and without it 990. |

## Cost
- **Availability.** The three rows above wait for the missing server or for an operator. `status` and the log name it.
- A server that waits has no part in any group that has a voter down, and no replica is moved to it. If it restarts again meanwhile, it waits in all
  of its groups.
- Until format 4 is finalized a restart waits for every server, so a dead one must be drained before an upgrade, or be named with
  `--without-witness`. Servers of an older build keep their time-out, and can still lose writes.
- A lone server that restarts waits for every address in its `join` list, even one that has yet to be started. A lone disk that took writes after an
  honest restart, and is restored once the cluster has grown, exits too, and an operator must empty it.
- A flag that has lapsed works again only after a start without it.
- A restart no longer waits 30 s when most of the cluster is silent.
- **Speed.** The first message from a new partner waits for two syncs and a round trip. A write with a replica down logs its commit index
  in syncs that it already needed. Neither was measured by itself.
- **Format 4:** two log records, two messages, a field of a claim and a field of a checkpoint. A position takes about four more bytes once
  its server has restarted.

Measured for [all the fixes together](runs-to-d7f54cc.md#the-cost-of-the-fixes), not for this one alone: a start of all ten servers takes 2.4 to 2.8 s where it took 2.0 to
2.4, and under load the median write takes a fifth longer. No server was down in those runs.

**Since then,** e2f57cc2 replaced sets of witnesses by [notaries](notaries.md), and removed `witness_set.rs` and `clearance.rs`. The `known_issue_l1_` tests are gone. A [lone disk](lone-disk.md) is tested by
`a_disk_from_when_the_cluster_had_one_server_does_not_answer_alone` and `a_lone_disk_that_has_admitted_new_servers_and_the_others_both_keep_their_writes`. What is still open is [115](bug-115-waivers-clones-and-returned-disks.md).
