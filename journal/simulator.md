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
At 4b7245b seeds 0 to 9,999 all pass, with 115,560 faults, 9.3 million saved writes and 14 million searches
among them. A thousand seeds take 82 s on eight cores.

Since then searches race overwrites, batons can be slow, and the checks are stricter. Just before 294c234, with that commit's change,
**one of seeds 0 to 7,499 fails**, on availability. They had 87,831 faults, 6.8 million saved
writes and 11.7 million searches, and no wrong answer.

At c4f0a3e, `trellis-sim --count 10000` had 116,845 faults, 9.0 million saved writes and 15.6 million searches, and no wrong answer.
Seed 9263 failed, again on availability and on the slowest network: one search, for a vector that was being overwritten, missed its
deadline while nothing was wrong. Its causes, which [overwrites.md](overwrites.md#an-inquiry-that-went-round-and-round) describes, have been removed.

At ea77063, `trellis-sim --count 3000` had 34,259 faults, 3.9 million saved writes and 6.6 million searches, and no wrong answer. Two seeds failed to recover in time.
Seed 439 was a deadlock under `require_witness`, which 52f4c26 fixed. **Seed 1043 still fails there**, and nothing is stuck in it. On the slowest disks two of five servers are drained,
and join again empty 10 and 13 s after the last fault. Refilling them ends half a second before the limit of 30 s, and a new generation begins before the cluster has been whole for a second.

Each planted bug is a patch in `crates/sim/planted`. This is the first seed that failed, and the check that failed it.
All are from 3a413b8.

| Bug | Seed | Check | Bug | Seed | Check |
|---|---|---|---|---|---|
| `ack-before-sync` | 1 | Recovers | `stale-homes` | 159 | SavedIsFound |
| `duplicate-hits` | 0 | HitsAreOrdered | `stale-sighting` | 24 | GraphIsSound |
| `early-overwrite` | 0 | Linearizable | `timeout-as-refusal` | 0 | RefusedStaysOut |
| `early-slot-reuse` | 0 | Runs | `two-registrars` | 0 | DeletedStaysOut |
| `follower-acks-early` | 25 | DeletedStaysOut | `unchecked-block` | 87 | RefusedStaysOut |
| `grant-without-floor` | 10 | DeletedStaysOut | `unconditional-move` | 0 | DeletedStaysOut |
| `ignored-lease` | 0 | DeletedStaysOut | `unconfirmed-read` | 315 | Linearizable |
| `late-reply` | 0 | OneReplyInTime | `unfinished-moves` | 3 | SavedIsFound |
| `old-disk-unnoticed` | 30 | Recovers | `unheld-stretch` | 0 | Runs |
| `one-home` | 3 | SavedIsFound | `unmarked-partial` | 0 | FullHasAllHits |
| `receipt-before-settled` | 0 | SavedIsFound | `unsettled-drop` | 10 | Linearizable |
| `repeated-message` | 17 | RefusedStaysOut | `unsynced-blob` | 1 | Recovers |
| `short-grant` | 2 | SavedIsFound | | | |

`no-forwards` was added later, and is first caught at seed 6, by SavedIsFound.

`duplicate-hits` used to return both vectors of an overwrite. No search meets both any more, so that got through 500 seeds,
and it now returns both copies of a move.

Two others were **missed**, and are not kept. A restarted replica that forgets its grants got through 500 seeds; the
model check of [leases](read-leases.md) covers that rule. A lease given while a replica replays its log got through 600,
probably because a log this short is replayed within one turn.

## Where the test was wrong
The checks of safety have only been added to. Three things about availability were changed after they failed, and a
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

## What it cannot see
Processor time and so overload, the server's threads and sockets, the block cache, the API and the client library, the bulk
builder, the wider beam for unfamiliar queries, and two disks that lose data at once.
