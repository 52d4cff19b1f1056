# Bug 841: a restarted server's snapshots keep failing (open)

**Found by** the simulator's [seed 90000835](long-runs-of-seeds.md#at-2d7b3099) at 2d7b3099. No write was lost and no answer was wrong.

**How it showed.** A restarted server was not ready after 10 s. Eight snapshots in a row failed, each for a blob that no peer had.

**The likely cause, which was not confirmed.** Its peers took up to three checkpoints a second, so each offer was probably replaced before its blobs were pinned. No fix has been tried.

    cargo run -p trellis-sim -- 90000835 --log info

**Test,** expected to fail: `known_issue_841_*`. Any change to the protocol changes what a seed does, so it stages the case instead: the restarted server's background jobs take half a second, beside steady writes.
