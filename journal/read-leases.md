# Read leases

**Problem.** All three replicas must answer searches, with no message on the search's path, and never return what a saved
delete removed. They must go on answering while a leader is replaced, and writes must resume within 2 s of any one death.

## Options
| Design | A search pays | While there is no leader | A dead replica stalls writes |
|---|---|---|---|
| Ask the leader, or one peer, how far the log goes | a round trip on every server visited | only the peer variant answers | no |
| The leader grants leases | one atomic load | leases lapse, unless they outlast an election | one lease, plus the election |
| **Every voter grants to every other** | one atomic load | the two survivors renew each other | one lease, during which the election is held |

Asking one peer was later built too, and [lost](#against-a-quorum-barrier). Searches outnumber writes seven to one, so they pay nothing.
The rules are at the top of `crates/consensus/src/lease.rs`. Three choices differ from the textbook:

- **The leader does the sum.** Voters report "I have applied *n*, and these may hold my grants". Had each voter to learn
  by itself that its holders were up to date, followers would need messages between them for every write. As it is, a
  write settles one round trip after it commits, for 8 packets in all. An entry that nobody waits for costs 4.
- **A grant's floor does not rise.** The obvious rule, "apply what the grantor had applied when it granted", takes the
  lease from a survivor that missed the dead leader's last entry, until there is a new leader. But while a holder is
  listed, writes wait for it anyway. So the floor is set once for each unbroken series of grants. With the obvious rule,
  `both_survivors_answer_throughout_an_election_even_if_one_missed_the_last_entry` fails. A replica that lags is dropped
  by a separate rule, whose clock is the leader's heartbeats, and so stands still during an election.
- **Nothing is synced for a lease.** The commit index is not synced either, so after a power cut no replica knows how
  much it had applied. Each assumes that it was its whole log.

No rule asks that a holder votes. So the read replicas of a [hot partition](hot-regions.md) hold leases in the same way, and the
model and the random test below cover them too.

## Timing
Heartbeats go every 100 ms. A lease lasts 1 s for its holder and 1.1 s for its grantor. The election starts after 0.9 s.
Time-outs other than the lease count ticks that were really run, so a stalled server accuses nobody.

How long writes stall, in virtual time (`cargo test -p trellis-consensus writes_resume -- --nocapture`; each victim, four
phases of the heartbeat) and on real processes (`scripts/audit local -seed 11 -for 170s -hold 4s -calm 2s`, on 32 cores
that other work kept at a load average of about 150):

| Fault on one server | Virtual time | Real processes |
|---|---|---|
| Killed | 1.07 to 1.17 s | 1.26 s |
| Frozen | 1.07 to 1.17 s | 1.23 s |
| Cut off | 1.07 to 1.17 s | 1.28 s |
| Hears, but is not heard | 1.07 to 1.17 s | 1.31 s |
| Is heard, but does not hear | 1.24 to 1.30 s | 1.33 s |
| Its disk stalls | 1.42 to 1.54 s | |
| Asked to stop | under 0.05 s | no write over 0.5 s |

`scripts/failover --rows 100000` does the same under about 850 inserts/s. At a load average of 170, kills and freezes
took 1.12 to 1.24 s, but writes took 9.4 s to resume after a restart of all: every replica first applies its log since its
last checkpoint, and the control threads spent three quarters of their time waiting for a core. A run that also shared its
cores with the audit had slow writes for up to 20 s, and says nothing about failover. None lost a write.

## Recalling a grant
A slow server is not dead, so its lease need not be waited out. Once a holder has been slow for 0.4 s, the grantor sends its grant with a floor that cannot be reached.
The holder drops that grant, publishes its shorter lease, and only then sends the release that a stopping server sends. From then on it asks that grantor under another boot id.
So to the grantor it has stopped and restarted, which the model covers. No format changes: an older holder just stops counting the grant, and is waited for as before.

It saves up to 0.7 s, and nothing if the holder cannot be reached. `a_late_grant_does_not_restore_a_lease_that_was_given_back` and
`a_late_release_does_not_end_a_later_grant` fail if the boot id stays the same. The cost is that a server which is slow for between 0.4 and 1 s now loses its lease for a moment.

## Against a quorum barrier
The barrier was built in 97e91af, behind `TRELLIS_BARRIER`, and removed in eb937e0. A write was acknowledged once any two
replicas had applied it. Before a walk, the search thread asked one other replica of each partition that the baton had come for how
many vertices it had stored and dropped, and waited until its own had as many. The questions went between search threads,
to as few servers as covered the partitions, and batons that came meanwhile shared the next round. After 3 ms the third
replica was asked.

The main job, with that change on top of 31571a6: 10M vectors on 10 warm servers, on a 32-vCPU virtual machine that ran nothing
else. The two ran alternately, three times each, under `trellis bench run --rate R` for 8 or 10 s. Times are in ms.

| | | Leases | Barrier |
|---|---|---|---|
| 10,000 a second | CPU a search, µs | 959, 945, 872 | 1,502, 1,493, 1,457 |
| | p50 | 1.3, 1.2, 1.1 | 2.2, 2.1, 1.9 |
| | p99 | 6.9, 4.9, 4.4 | 10.0, 8.7, 8.2 |
| | Write p50 | 11.1, 10.4, 9.6 | 10.2, 10.4, 9.9 |
| 24,000 a second | p99 | 10.4, 12.7, 6.2 | 31.7, 43.6, the deadline |
| | Failed | none | 0.03%, 0.50%, 1.32% |
| A server killed, at 10,000 | p99 | 5.1, 5.1, 4.9 | 8.1, 10.9, 7.6 |
| | Slowest write | 1,182, 1,113, 1,105 | 852, 846, 862 |
| | Writes left unknown, of 12,020 | 11, 8, 4 | 19, 12, 5 |
| A server frozen, at 10,000 | p99 | 4.8, 5.4, 4.9 | 7.8, 9.0, 8.7 |
| | Slowest write | 1,709, 1,709, 1,506 | 1,708, 1,708, 1,308 |
| | Writes left unknown, of 12,020 | 238, 241, 212 | 264, 237, 186 |

Neither gave a wrong answer, or failed a search through a fault. Confirming all of a server's partitions for every baton, tried
once, was no better: 1,561 µs at 10,000, and p99 32.2 at 24,000. Runs flat out were made too, but the caches had not
filled after the restart, so they measured the disk.

**Leases are kept.** At 10,000 a second the barrier took 1.6 times the CPU, and it missed a rate that leases held every time.
The guess that its writes would hardly notice a death was wrong. They still wait for the election of the dead server's
groups, and so resume only 0.3 s sooner. What it does have is that it trusts no clock. It was never run in the simulator.

## What is assumed
- No server's clock runs more than 10% faster than another's. Offsets do not matter, since no two clocks are compared.
- The clock counts through pauses. `CLOCK_BOOTTIME` does so for a stopped process and a suspended machine. **A virtual
  machine whose clock is stopped with it breaks this**, so from format 6 on the grantors [confirm a lease](bug-W9-admitted.md#a-machine-that-is-paused-with-its-clock)
  before any answer rests on it. That puts a round trip on each visit's path after all.
- The host reads the clock *after* it receives a request for a grant, and checks the lease *before* it reads the index.
- A disk that has gone back in time is noticed: see [old-disks.md](old-disks.md).

## The model
`crates/consensus/src/tests/lease_model.rs` runs the production `Leases` under `stateright`, with Raft taken as given.
It has up to four replicas and two entries, one late message at a time, and one moment at which grants lapse. Members
are demoted, not removed. Every test run searches 3.3 million states, and `-- --ignored` about 27 million more, with two
restarts, or a restart during a change of membership. None has a stale read, nor have [the scenarios with pauses](probes-by-datagram.md#the-design). Each rule is then taken out:

| Taken out | The shortest stale read that the checker finds |
|---|---|
| A grant counts from the request | It is delayed until its grantor has forgotten it. |
| The allowance for drift | With the holder's clock 1 ms slower than allowed, the grantor moves on first. |
| The floor | A write settles without the reader, which then gets a grant. |
| Reports name the holders | A write settles while the reader holds a follower's grant. |
| A restarted grantor assumes holders | It grants, restarts, and reports none. |
| A restarted replica assumes its log | It vouches for a write, restarts, and grants with the floor of its checkpoint. |
| A change waits for the last to settle | Two changes drop the reader and its grantor, and the third replica settles alone. |
| One voter at a time | The same, in one step. |
| A swap of voters goes through a joint configuration | The reader's grantor is replaced, and an entry settles on the newcomer and the third voter. |
| A release names its boot | It arrives after the holder has restarted and got a new grant. |

The whole of `Groups` is also run under random loss, duplication, delay, cuts, freezes, drift, power cuts, moves and
lost disks, checking every lease after every event (`TRELLIS_SEEDS=0..4000 cargo test -p trellis-consensus random_faults`).
A joint configuration lasts about one tick, and that test still passed when leases counted only its old voters, or only its
new ones. So `faults_in_the_middle_of_a_swap_never_lose_a_write_or_allow_a_stale_answer` waits for one before it strikes,
and catches both mistakes.

## What went wrong
- The `raft` crate takes a change with several steps as a request for joint consensus, even if all but one change nothing.
  It then appended an empty entry at every tick. Steps are now applied singly.
- A follower far enough behind did not have the leader in its membership, so it never sent it a heartbeat, and was
  never offered a snapshot. The random test found it at its fourth seed.
- A planned stop cost 1.86 s, more than a crash. Now the server gives its grants back.
- A leader that could speak but not hear stalled writes for 3.8 s. It kept asking for grants, and was not found to lag
  until there was a new leader. Now a replica asks only those that it hears. That left 2.14 s on a busy host, so the lease
  was cut from 1.2 s to 1 s, and the same run then gave 1.44 s.
- The random test once failed by demanding that a new leader have everything ever settled. A server can wake from a
  freeze and announce a term that is already over. It has no lease, so the test was wrong, and now asks for all that was
  settled up to that term.
- Voters stand for election in turns, which seemed to make jitter needless. But two that had last heard different
  leaders took the same turn, and with their ticks in step split the vote again and again. A retry now has seeded jitter.
- The first test of the floor passed with the rule taken out: the election ended just before the dead leader's last
  grant did. It now has a slow disk.
