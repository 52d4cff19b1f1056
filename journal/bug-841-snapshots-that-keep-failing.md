# Bug 841: a restarted server's snapshots kept failing

**Found by** the simulator's [seed 90000835](long-runs-of-seeds.md#at-2d7b3099) at 2d7b3099, and traced by an independent tester. No write was lost and no answer was wrong.

**How it showed.** A restarted server was not ready after 10 s. Eight snapshots in a row failed, each for a blob that no peer had.

**Cause.** A source pinned a checkpoint only at the receiver's first request. The receiver first inspected its own files, behind its other background jobs. Meanwhile the source had taken
another checkpoint, often one that it had asked for in the very tick of the offer, and removed the blobs. A damaged replica's copy of a peer's checkpoint had the same gap.

**Fix** (`node/src/member/transfer/pins.rs`). A source pins a checkpoint for 2 s as it offers it. The receiver asks for the pin as soon as it takes the offer, and renews it during the inspection.
With the second change alone, a receiver 200 ms away still never caught up. With the first alone, one whose jobs took 3 s needed twice as many of them.

**Cost.** A replaced checkpoint's files stay for up to 2 s longer while a member needs a snapshot.

**Test.** `a_restarted_server_catches_up_while_its_peers_keep_taking_checkpoints` has a tail of 512 KiB, a busy and a distant receiver, and fails without the pins.

## Still open: writes that outrun the tail
The first expected failure kept a tail of 8 KiB in RAM, beside writes of a megabyte a second. Its snapshots were all installed, with or without the pins, but the tail had passed each by then, so the server never caught up.
That test was at first dropped as wrong, since it shows the tail's bound and not the missing pins. An independent review pointed out that the failure is real all the same, and that the seed's own tail is 8 KiB.
On a real server the bound is a sixteenth of `--memory`, up to 512 MiB. No fix has been tried, and it has not been shown on real servers.
`known_issue_841_a_restarted_server_catches_up_while_writes_outrun_the_tail` has that workload again, and is expected to fail.
