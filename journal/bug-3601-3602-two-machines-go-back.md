# 3601, 3602: two machines that go back together can lose a write

3601 is fixed wherever any server can tell. What is left of it, and 3602, are open, and no rule can end them without a wait that the guarantees' table rules out.

**Found by** random attacks on the fix of [1605](bug-1604-1605-absent-notaries.md), in virtual time. fcdde5a4 has both. Neither has been shown on real processes.

## 3601: with their memory and clocks

**Cause.** Two machines that share no partition, A and B, both go back to snapshots. To each, every other clock has jumped but the second machine's. By [120](bug-120-snapshot-with-memory.md)'s rule one peer whose clock
has not jumped was proof that a server had not gone back, so neither woke. Their markers do not help, since no process restarts.

**Fix** (`consensus/src/continuity`). A *sound* peer is one that is up, and whose clock has not jumped.

1. **A doubt ends by round trips to two sound peers.** One is enough only if no other is up.
2. **One is never enough if some clock has surely jumped,** and the server then wakes. That is so if more time has passed for a peer since it got a heartbeat than has passed here since that was sent, beyond all drift.
   Delays cannot feign it, so a slow link that heals wakes nobody.
3. **A peer that lost the same time is no first-hand witness.** A server that wakes on such evidence, or on the echo of a heartbeat that it never sent, keeps the clocks that it trusted. A peer whose clock still agrees with those, in the
   same boot, needs a spare, as a restarted witness does.

**The argument.** A can harm its partition only with a partner C, and nothing that it says counts until it trusts C's clock again. That clock has jumped or is new, so A doubts it. Only B is sound, since only two machines went back.
Every other peer that A believes to be up is either heard, and doubted, or falls silent. Until then rule 1 keeps the doubt open. If any that is heard has kept its clock, rule 2 wakes A. Its witnesses then
judge it as an old disk, and B's word needs a spare whether B has woken or not, by rule 3. That is the case of [two old disks](bug-109-two-old-disks.md). Each rule only adds doubt, so no run is admitted that was refused before.

**What failed.** Rule 3 at first applied only after a sure jump. In the 37th random attack A woke sooner, by an echo, and B vouched for it at first hand before it had woken itself.

The fix also reshuffled the simulator's seeds, and `a_search_that_is_paused_with_its_coordinator_and_then_handed_off_*` then met too few hand-offs. It left to one coin in each of eight seeds whether the searches
wake before the control thread. If they do, each seed has 3 to 14 hand-offs, and otherwise 0 to 3. Every seed now runs in both orders, with the same bound.

| Option that lost | Why |
|---|---|
| Wake at any jump within one boot of a peer | A link whose delay falls by 1.5 s looks like that. It would also miss a peer whose process has restarted. |
| Wake at any sure jump, however many peers are sound | One machine whose clock leaps would wake the whole cluster. |
| Always need two sound peers | Three servers would wake at every reboot of one, and four would wait after two deaths, which the table rules out. |

**Cost.** Two machines that are paused together with their clocks for over 1.5 s now ask their witnesses, as one does. So do the other two of three servers, if one's clock leaps. A rebooted peer is trusted after the second round trip
and not the first, or once a second sound peer that has just died counts as down. No message or file has changed.

**What cannot be had.** Of four servers, C and D are A's partners. In one run both die, and C's machine boots again. In the other C dies, A and D save a write with B as their notary, D dies, A and B go back to before C died, and C boots.
C has the same disk and a new clock in both, and A and B the same memory and clocks. The table promises that the first serves. So the write is lost if every other server that A hears has rebooted since the snapshot.
A peer that had long been silent at the snapshot shows only a span of over a tenth of that silence.

**Tests.** `two_machines_that_go_back_with_their_clocks_lose_no_write`, which passed 1,500 seeds, `one_clock_that_has_jumped_outweighs_a_peer_that_went_back_too` and `a_new_clock_is_not_trusted_on_the_word_of_one_peer_while_another_is_up`. All were seen to fail.
`known_issue_3601_*` is the harmful run above, and `two_that_keep_running_serve_with_one_that_reboots_after_two_deaths` the harmless one.

## 3602: in a cluster that has given a server up

Of four servers, R has been away for over 10 s, so P has two notaries, Q and W, of which either is a quorum. R returns as Q is cut off, and saves a write with P, whose position only W saves. Then R dies, the volumes of P and W both go back,
and P loses its marker. The spare that P asks for does not exist.

**No rule can prevent it.** There are two moments at which one could, and at each the live servers cannot tell the run from one that the table says is served.

| Moment | The harmless run | Its row |
|---|---|---|
| R, P and W save the write | Q has died. | One has long been away, a second fails for good, and the first returns |
| P, W and Q go on without it | R never returned, and P and W restarted while Q was cut off or down. | One server dies, and over 11 s later any others restart |

Nothing that the first moment writes can reach the second: it is on R, which is dead, and on P and W, which have gone back to before R returned. So fences, embargoes and larger quorums among them change nothing.
Only a wait at one of the moments would do, and that would stop four servers after two ordinary faults. `require_witness` chooses the second wait, and P's marker tells the runs apart unless it goes back too.

**Tests.** `known_issue_3602_*` and `the_same_disks_serve_if_the_server_that_was_given_up_saved_nothing` stage the two runs from the same disks.
