# H7: copies of snapshots filled disks, or never ended

**How it showed.** While one server kept failing to copy a snapshot, the healthy leader deleted none of that partition's old blobs,
and the receiver kept what each attempt had finished. With `--rebuild-rate 1MiB`, a drain never ended under writes.

**Cause.** A source kept *all* of a partition's blobs for 3 s after sending any chunk. A receiver that kept starting again renewed that
for ever. And one that waited over 3 s for its own rate limit lost it, and had to start again. A receiver collected garbage only once
its replica was running.

**Fix.**
- A source pins, for each receiver, only the checkpoints that it had when that receiver's copy began. The rest is collected as usual.
- A receiver that is waiting for its rate limit renews its pin each second, by asking for the empty chunk at a blob's end. Older
  builds answer that too. A pin lasts 10 s.
- Before another attempt, a receiver removes the blobs that failed attempts have left and that the new snapshot does not share.
  If its disk is full, it removes them all. It never removes a blob that it had before.
- `--rebuild-rate 0` is refused.

A copy still cannot catch up with a partition that is written faster than the rate allows it to be copied. And a receiver that
restarts forgets its failed attempts, whose blobs then stay until the replica is running.

**Tests.** `a_copy_that_keeps_failing_fills_no_disk` and `a_move_ends_although_its_rate_makes_it_wait_long_between_chunks`.

**Attack.** A drain of two collections under overwrites, at `--rebuild-rate 2MiB`, while the receiver was killed and paused for 12 s and another server was killed.
It ended within 40 s, also when the drained server ran e9ff9b4. No server held more than twice the 5 MiB that its replicas need, and after a restart of all every saved vector was there.

**Cost.** One small message a second for each waiting copy. No format changed.
