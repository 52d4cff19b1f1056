# Leasing each partition's summary

## The problem
Under `dot`, a search skips a partition on the word of its list of [long vectors](long-vectors.md). Servers vouched for the lists of lost partitions
to each other, in a protocol of nine messages with rules for pauses, cuts and slow servers. It still gave wrong full replies in four cases
([W15](bug-W15-stale-long-vectors.md)), and needless partial ones in four more ([A3](bug-A3-long-vectors-after-a-restart.md)). That page shows why no rule can mend both: a majority that is
cut off looks dead, and may save a vector of any length. So promise 9 gave way. Under `dot`, every search needs every partition.

## The rule
A list counts only under a lease, and no change to it is acknowledged while a lease still hides that change. Unknown means visit.

- A replica revises its list as it applies each entry, and publishes it before it reports the entry as applied. So its read lease covers the list.
- Any other server asks the leader every 0.2 s, and may use the answer for 0.6 s from when it asked. Search threads check that time themselves.
  One request and one answer cover all of a leader's partitions, and carry only digests unless a list has changed.
- Only a leader with a read lease answers. So 0.66 s after an entry has settled, no lease lacks it, whoever gave it. That time-out is all that safety needs.
- To be quicker, the leader sends the new list to its holders, and acknowledges once each has sent a receipt or lapsed.
- A new leader revokes the leases of all servers, unless the leader of the term before has told it which have any.

A version is a log index that has *settled*. With an applied one, a holder could send a receipt and then take an older list from a deposed leader.

Under other metrics a summary has only far groups, and is a hint. A heartbeat carries one hash of its sender's hints, so no message is sent
while nothing changes. Each server saves its hints when they change, which mends the power cut of [W6](bug-W6-later-groups.md).

## What was tried, and failed
The times are virtual, from the scripted cluster and the simulator.

| Attempt | Outcome |
|---|---|
| A lease of 1 s, like a read lease | Not built. After a leader's death a long vector would wait 1.1 s to settle and 1.1 s more, past the grace period. |
| No lease for any server that heartbeats show to be slow | With a leader 20 ms away, a healthy server lost its lease. Now it must also have held up a write for 0.1 s. |
| Announce a change, and let holders ask | Two round trips. With a server 70 ms away and a limit of 0.2 s, it was not shunned, and writes took 250 ms each. With 0.1 s, one 40 ms away was. Sending the list takes one trip, and tells them apart. |
| A new leader just waits 0.66 s | Safe, and the simplest. But the simulator's seed 50 failed: a planned hand-over made writes miss a deadline of 0.4 s with nothing wrong. Hence revoking, and the hand-over of holders, without which a dead server would do the same. |
| Keep revising the list every 15 ms | Not built. A follower's searches would lack a saved vector for that long, so followers would need receipts too. |

## A machine that is paused with its clock
Its leases look good when it wakes. To confirm them by the grantors' clocks, as read leases are, each search would have to probe every leader. Instead:

- A coordinator scores no list. Only a visit does, and a visit is abandoned unless its read leases are confirmed. That catches any pause of over 1.1 s.
- A server drops its leases at the first heartbeat that shows its clock to have stood still for over 0.1 s.

Three cases are left. Each can only lose recall.

1. A pause of between 0.06 and 1.1 s, until a heartbeat shows it, and for 0.6 s at most.
2. A leader that was replaced during such a pause grants for up to 1 s after it wakes, to servers that have heard of no successor.
3. With no pause: a leader is replaced without a hand-over, and its successor has yet to learn of a server that has just joined and has a lease. That lasts 0.6 s at most.

## Checks and costs
Sixty random runs of cuts, pauses, deaths and slow links assert at every step that no list in use lacks a saved vector. Eight planted bugs are caught.
One of them, `overtaken-list`, first got through: its test replayed only renewals, which carry no list.

After a leader's death, searches go to a surviving replica for its list until there is a new leader. A dead holder delays a change of the list by up to 0.66 s, where
it was 0.4 s, and a delete that changes the list now waits too. The time of such writes on real servers was not measured again.
