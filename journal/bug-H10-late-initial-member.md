# H10: an imported partition stayed down with two of its three voters up

**How it showed.** Simulator seed 7000477. A server was away while a partition was imported, and the placement gave it up. The leader died
before the replacement could vote. The server returned, and the partition stayed down.

**Cause.** The server was still a voter, but started its replica only from the first checkpoint's blobs, and only if it was in the
placement. The others had deleted those blobs, and without a leader they could not send a snapshot.

**Fix.** While the group has no leader, an initial member that is out of the placement, or whose copy has failed, starts without the files
(`node/src/member/replicas/arrival.rs`). It is then a damaged replica: it votes and keeps the log, and gets its state by a repair. This is
as safe as any first start, since a member that has run before is never created again.

**Tests.** Those in `sim/src/late_members.rs`. The two in which the placement gives the member up fail without the fix.

**Cost.** No format changes. Such a replica is reported as damaged until it has been repaired or removed.

## The wait for a witness that died later
[L1's fix](bug-L1-old-disk.md) brought the symptom back. C has long been away, A dies, and C restarts. C waited for A, since it might have saved
writes with A alone and been rolled back. But A had dropped C, and could not have taken it back without telling somebody.

**The rule** (`consensus/src/proxy.rs`). While a silent server C is outside A's synced set of witnesses, A's heartbeats carry a *proxy*: the furthest
claim that A has heard from C, and a digest of the cluster's servers. A peer holds the latest, in memory only, and gives it up when A asks it to confirm
any addition. C does without A if **every** other server vouches for its disk and holds the same proxy, its metadata is as new as theirs and has that
digest, and its own claim passes against the proxy's.

**Why it is safe.** As in L1, an entry that C's going back could lose had a witness X whose replica listened to C, and who knew a later position of C.

- If X is not A, it tells C, since C waits for all of them.
- If A listened before it made the proxy, the proxy has that position, and C judges itself by it.
- If A listened afterwards, it had added C, and some server D had confirmed that before C's present boot. D then gave the proxy up, and takes
  none from a heartbeat with an earlier position than that request's. If D has restarted, with whatever disk, it has forgotten the proxy, and takes one only from
  a heartbeat that echoes its new boot. If D was removed, the digest differs. So D holds no such proxy, and C waits.
- If A has lost its disk, it can vote again only after a third server has heard of its new incarnation, and then passes on no proxy of the old, or has heard
  of a position of C from after C did. C's disk is then either known to be old, or knows the new incarnation and takes no proxy of the old.

**What a second look found.** The third point took two things for granted: that every addition is confirmed, and that D confirmed before C's present boot. The
first three cases below lost a saved write, and the last forked the log. Each has a test in `proxies.rs`.

| Case | Now |
|---|---|
| D has been removed, but is still in A's set. A then needs no confirmation, and yet left a proxy with the new digest. | A leaves no proxy while a server in its set is unlisted or gone. |
| A commits D's removal, and is cut off before anyone hears of it. | No proxy counts while a server other than A and C is being drained. Whoever acknowledged the removal had learned of the drain. |
| A restarts with `--without-witness D`, but D was only cut off, and still holds the proxy. | The first rule, and a holder passes on no proxy once it has heard a later boot of A. |
| C acknowledges an entry to a paused A, is rolled back, and goes on by proxy. A wakes, has C confirmed, and commits the entry. | After leaving a proxy, A listens to C only once C has answered a request from after the confirmation. |

**What a third look found.** The first case forked the log, and the second lost a saved write. The third was found by reading.

| Case | Now |
|---|---|
| As in the last row above, but C answers from a later boot, or from the incarnation that it begins when A finds it out. A then counted the old acknowledgement. | A listens only to the very boot that has answered. |
| A is emptied, and only C hears from it again. C leads, and makes it a voter with the help of B, who still holds the old proxy. A and C save a write, A dies, and C is rolled back. | C takes no proxy from another incarnation than the last that it has heard of. |
| The same, but A is an initial member of a new partition. That takes one entry, which C could send before it had saved what it heard. | The metadata's leader ends its own proxy of A, and holds the entry back until its position has moved on (`Groups::prepare_to_name`). |

`a_paused_author_of_a_proxy_wakes_to_late_packets_and_never_forks_the_log` is random, and about four rollbacks in five go on by proxy in it. It passed on 1,000 seeds,
but did so before these fixes too: all seven cases took reasoning to find. Formats 3 and 4 were only read. No proxy is left without a logged set, which takes format 4.

One case is left to the operator, and is listed under L1. If A is told to do without *all* of its witnesses while they are in fact running, no holder hears of that, and a
rollback of C after A's death goes unnoticed. Take two runs in which C is away, and A leaves its proxy and falls silent. In the first A is dead. In the second it is cut off, restarts with the flag,
saves a write with C, and dies, and C is rolled back. Only A and C knew of any of that, so the servers that are up have the same disks and hear the same. C must go on in the first run, or this bug is
back, and so it does in the second. Nor can A refuse C, since it sees just what it would if its witnesses were dead, which is what the flag is for. A proxy that lapsed would bring the bug back for any
C that returns later. So the flag cannot be made safe against a false statement while there are proxies. `require_witness` does without them.
The test is `known_issue_l1_a_proxy_ends_when_its_author_does_without_all_of_its_running_witnesses`.

**What still waits.** A cluster of three, where B cannot take C back. A second server that is down, that is being drained, or that has restarted since A died. A
copied directory, and `require_witness`.

**Tests.** `consensus/src/tests/proxies.rs`, `a_late_initial_member_that_restarts_makes_a_majority`, and
`a_volume_that_is_rolled_back_after_a_long_absence_never_loses_a_write`. Each of six checks was taken out in turn, and a test failed each time: the giving up,
the position and the echo of a heartbeat, the digest, the claim, and the need for every server. All three random tests of rollbacks passed on 1,200 fresh
seeds, of which the one that goes back and forth takes every second.

**Cost.** Two fields of a heartbeat in format 4, of about 50 bytes each, which are set only while a server is silent. A server that was dropped is listened to
a round trip and a sync later when it returns, and after each later restart. A change that founds partitions is sent again if it finds the set unsynced. Speed was not measured.

That delay made `full_disks_refuse_writes_and_go_on_searching` fail. The test was right: a server that restarted on a full disk was ready only if it
got a lease before its peers learned of the disk. [H14](bug-H14-last-byte.md) mends that, and the test again waits for each server in turn.

**Since then,** e2f57cc2 replaced proxies by [notaries](notaries.md), and `proxy.rs` and the tests of proxies are gone. The random test is `a_paused_leader_wakes_to_late_packets_and_never_forks_the_log`.
