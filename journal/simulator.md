# The simulator

**Problem.** The promises have to hold in orders of events that a test on real processes meets once a month, and cannot
meet again. `crates/sim` runs the production `Node` and `Engine` of a whole cluster on one thread, from a seed. Its
`lib.rs` states the fault model.

    cargo run -p trellis-sim -- --count 10000      # many seeds, on all cores
    cargo run -p trellis-sim -- 498 --log info     # one seed, with its faults and elections
    scripts/planted-bugs

To show that a change keeps behaviour as it was, run `cargo run -p trellis-sim -- --count 100` before and after it. The last line is a
digest of the seeds' traces: the bytes of every message between servers, when each was sent, and the number of events.

## Choices
- **Storage is real too.** Only the `Disk` is in memory, so the log's recovery, checkpoints, merges and blob transfer all
  run under torn writes. A crash runs each pending job for a random number of writes, and then stops the disk.
- **Tiny data, tiny limits.** At most 300 ids, a beam of 12 or 24, and in most runs a log of 48 KiB. Half a simulated
  minute then holds hand-offs, checkpoints, snapshots and reuse of slots. It says nothing about recall or speed.
- **A few kinds of fault to a seed,** so that each kind comes often enough to overlap with itself.
- **Every vector is different,** so a get or a hit's distance names the write that it came from. That keeps the
  linearizability check to a page: unknown upserts that nobody saw drop out, and unknown deletes are interchangeable.
- **Every acknowledgement is followed up** a nanosecond later, through any server, for the new vector and the old.
- **Every other seed creates, imports and drops collections** under a second name, amid the faults. Its checker and planted bugs are in
  [collection-life-cycle.md](collection-life-cycle.md).
- **One seed in eight upgrades the cluster** amid the faults, and rolls servers back. Its checks and planted bugs are in
  [upgrades.md](upgrades.md).
- **A fifth of the seeds have one fault at a time,** and there every request must succeed after the 2 s of grace unless it
  needs a partition that has lost its majority. This check found five of the bugs in [bugs-found.md](bugs-found.md).

## Results
[audits-to-d7f54cc.md](audits-to-d7f54cc.md) has the latest runs. At 12996a2, `cargo run -p trellis-sim -- --count 10000` **passes every seed, with none excused.** It takes about four hours of CPU,
and was run as 16 ranges of 625 seeds, on as many eight-core VMs. All pass again at 86b6c66, which changed the walk.

| In seeds 0 to 9,999 | |
|---|---|
| Faults | 117,660, in 98 simulated hours |
| Writes | 12.2 million saved, 896,354 refused and 932,064 unknown |
| Searches | 20.6 million, of which 6.1 million were bound to find a saved vector |
| Collections under the second name | 25,111 creates, 17,157 imports and 33,071 drops succeeded. 2,075 drops came while cells or replicas were moving. |
| Servers | 4,397 joined, and 2,502 were drained |

Any change to the protocol or to the walk changes what each seed does, so the run has to be repeated after one.
The bugs that earlier runs found are in [bugs-found.md](bugs-found.md#the-simulator), and the wrong checks are described
[below](#where-the-test-was-wrong). The longer of those runs had these failures:

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| 4b7245b | 10,000 | none | Searches did not yet race overwrites, and the checks were less strict. |
| c4f0a3e | 10,000 | 9263 | A search missed its deadline, because its [resolution went round and round](overwrites.md#a-resolution-that-went-round-and-round). |
| ea77063 | 3,000 | 439 | A deadlock under `require_witness`, which 52f4c26 fixed. |
| | | 1043 | Two drains and two joins on the slowest disks outlasted the limit of 30 s. a982fea removed [two needless waits](rebalancing.md#what-the-simulator-found). |
| 1567302 | 10,000 | none | The runs that led up to it had found five bugs and one wrong check. |
| 04ffff0 | 10,000 | 537 | A search was partial just after the grace, because a stalled disk was noticed too late. Fixed in 118777f. |
| | | 1381 | A leader removed a voter whose disk had come back. Fixed in 118777f. |
| | | 4657 | The test [left its own fault model](#where-the-test-was-wrong). |
| 53082df | about 7,500, and then stopped | 7857 | Two drains and the refilling of both servers outlasted the limit of 30 s. [Six more waits](rebalancing.md#what-the-simulator-found) were removed. |
| 4cd4d95 | 10,000 | 2548 | A vote was split, and a partition had no leader for 2.2 s. The better of the two candidates now stands again early. |
| | | 6229 | Refilling a server one replica at a time outlasted the limit of 30 s. A server with few replicas now receives two at a time. |

Since 1567302 each run on changed code has found one to three seeds like these, all of them about time and none a wrong answer. So other ranges of
seeds are likely to hold a few more. The 600 seeds from 9,200,000 at 28a1cac held two: [A10](bug-A10-jitter-taken-for-loss.md) and
[W13](bug-W13-sifting-skipped-a-home.md).

A run prints how often disks lost data. These are the counts for each 1,000 seeds, over 3,600 from 9,200,400:

| | |
|---|---|
| Volumes rolled back | 386, of which 161 were started with every witness down |
| Synced writes lost | 203 to blobs and 193 to logs. Only those that changed a file are counted. |
| Two disks lost, and `--revive` | 273. The collection then took writes in 251, and was read-only in 22. |

## Planted bugs
Each is a patch in `crates/sim/planted`. At 12996a2 `scripts/planted-bugs` caught all 38 that there were. This is the first seed that failed, and the check that failed it.

| Bug | Seed | Check | Bug | Seed | Check |
|---|---|---|---|---|---|
| `ack-before-settled` | 0 | SavedIsFound | `repeated-message` | 11 | RefusedStaysOut |
| `ack-before-sync` | 1 | Recovers | `short-grant` | 7 | SavedIsFound |
| `crowded-zone` | 65 | ZonesStaySpread | `stale-description` | 1 | NameIsLinearizable |
| `dropped-between-slices` | 0 | Runs | `stale-homes` | 204 | SavedIsFound |
| `duplicate-hits` | 0 | HitsAreOrdered | `stale-not-found` | 1 | NameIsLinearizable |
| `early-overwrite` | 1 | Linearizable | `stale-observation` | 14 | GraphIsSound |
| `early-slot-reuse` | 0 | GraphIsSound | `timeout-as-refusal` | 0 | RefusedStaysOut |
| `finalized-by-a-majority` | 5 | FormatWaitsForAll | `two-directory-owners` | 11 | DeletedStaysOut |
| `follower-acks-early` | 31 | Available | `unchecked-block` | 9 | Runs |
| `fourth-voter` | 0 | ZonesStaySpread | `unclosed-drop` | 1 | NameIsLinearizable |
| `grant-without-floor` | 4 | DeletedStaysOut | `unconditional-reassignment` | 2 | DeletedStaysOut |
| `ignored-hold` | 21 | FormatWaitsForAll | `unconfirmed-read` | 230 | DeletedStaysOut |
| `ignored-lease` | 1 | NameIsLinearizable | `unfinished-reassignments` | 11 | SavedIsFound |
| `late-reply` | 0 | OneReplyInTime | `ungated-field` | 5 | FormatWaitsForAll |
| `lease-when-closed` | 1 | NameIsLinearizable | `unheld-id-range` | 11 | Runs |
| `lookup-before-version` | 1 | NameIsLinearizable | `unmarked-partial` | 1 | NameIsLinearizable |
| `no-forwarding-pointers` | 20 | SavedIsFound | `unsettled-close` | 9 | NameIsLinearizable |
| `old-disk-unnoticed` | 19 | DeletedStaysOut | `unsettled-drop` | 4 | Linearizable |
| `one-home` | 1 | SavedIsFound | `unsynced-blob` | 1 | Recovers |

`dropped-between-slices` had got through 500 seeds at 2f7f708, although 60 seeds met a dropped vertex in a search's beam 391 times. The search began before the drop,
so it may return that vector. Harm needs the record to have moved too, in the same short gap. A walk now asserts that each vertex it ranks is live (fa3fc21).

`duplicate-hits` used to return both vectors of an overwrite. No search meets both any more, so that got through 500 seeds,
and it now returns both copies of a move.

Random faults seldom reach five of the bugs. Four had been deleted after the simulator missed them in 300 to 600 seeds, and seeds 0 to 139 no
longer catch `stale-observation`. All can do harm. Each one's patch now names a directed test in a line `Caught by:`, and the script runs that
instead of the seeds. It has seen each test pass without the bug, and fail with it.

| Bug | Test | Harm |
|---|---|---|
| `forgotten-grants` | `nobody_reads_stale_through_a_restart`, in the model check of [leases](read-leases.md) | A write settles while a holder still answers without it. |
| `leading-when-closed` | `a_closed_group_takes_no_write_or_read_and_gives_no_lease_after_a_power_cut` | A dropped collection takes writes. |
| `lease-while-replaying` | `a_restarted_replica_answers_no_search_until_it_has_replayed_its_log` | Searches lack saved vectors. The test's log takes several turns to replay, and the simulator's probably does not. |
| `restarted-versions` | `an_ids_versions_go_on_rising_after_a_new_partition_has_taken_over_its_directory_entry` | An overwrite gets a lower version, and a search that meets both vectors prefers the old. The test checks the versions. |
| `stale-observation` | `a_slow_linking_search_adds_no_edge_to_a_slot_that_was_freed_meanwhile` | An edge points at a freed slot. |

Four more have directed tests, because so few seeds reach them that a catch would depend on luck: `no-forwarding-pointers`,
`repeated-message`, `stale-homes` and `unconfirmed-read`. Seeds 0 to 39 caught each of the other 33 at 28a1cac or soon after. Since then `follower-acks-early` has been given a
directed test too, and `trusted-clock` was added with one. That makes 43 bugs, of which 11 name a test. [planted-bugs.md](planted-bugs.md) has the run after format 7.

## Where the test was wrong
The checks of what clients are told have only been added to. Three things about availability were changed after they failed, and a
second reader found two of the changes too lenient:
- Writes had 400 ms on any network. At 8 ms a hop, queued writes to one id ran out of that with no fault at all. A write
  that is bound to succeed now has 100 times the network's and the disk's delay, if that is more. At first all writes
  did, so fewer timed out half done; that was taken back.
- An ordinary full disk is felt only when the log next grows, perhaps after the grace. Making it fail every write at once
  hid a real weakness, for which the log now keeps a reserve. Both kinds are held to availability again.
- The next disk was lost as soon as three replicas served, even if one was known to be damaged. It now waits for
  `status` to have no warning, as an operator would.

Later the excuses for a lost partition were narrowed. Before, a batch was excused whole, whatever its outcome, if any of its ids had
ever been sent a vector with either home there. Now each item is judged by the vectors that its id may still have and the one home that it
is written to, and must be *refused*, naming such a partition. A search must name each of its homes that is lost, and a partial
one must still find a saved vector whose homes are not. That failed 4 seeds in 3,000: see [bugs-found.md](bugs-found.md).

The rule that a search must name each of its lost homes was wrong under the dot product. It took the home to be the cell that would store the query, where
such a search has no reason to go. It is now the cell that scores best, in which the search begins (6188b8d).

Seed 4657 at 04ffff0 left the fault model. It rolled a volume back while one peer was restarting and the only witness was down, and then started
that server without the witness. That is the [documented limit](old-disks.md#exactly-what-is-assumed) of the default, which the model includes only under
`require_witness`. Such a server now stays down until the episode's other faults are over (0ef3688). That at first held back too much, and was narrowed twice:
to images of a volume, and only while most servers are up (53082df), and then to starts at which no running server knows that the disk is old.
Since [L1](bug-L1-old-disk.md) was fixed, nothing is held back.

The check of zones excuses the removal of a voter whose replica is lost, and took any replica on the voter's server to be that one. But a server that had
been wiped, rebuilt, and then given its first disk back holds a replica of an earlier member, and the voter is lost all the same. The check now
asks for the voter's own incarnation.

A seed could also hang for ever. A power cut can undo a blob's removal, and the simulated disk then had it among both its live and its freed
blobs. Losing a write to that blob locked it twice.

## What it cannot see
Processor time and so overload, the server's threads and sockets, the block cache, the API and the client library, and the bulk
builder. Two disks are lost only at the end of a run, with [a revival](bug-L2-revival-that-missed-writes.md).

Seed 9501667 showed one more case. A leader had rightly proposed to rebuild a voter whose disk was empty, and the first disk was back before that
change was committed. A change in the log cannot be taken out, so the check now excuses a rebuild on the very disk that had replaced the voter's.
