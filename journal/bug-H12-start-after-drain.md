# H12: `cluster start` failed after a drain

**How it showed.** Once a server of a local cluster had been drained, every `trellis cluster start` failed.

**Cause.** It started the drained server too. That one exits at once, as it should, and any exit counted as a failure.

**The fix.** A server that exits with success, and logs that it was drained and removed, is marked `drained` in `cluster.json`. It is
then neither started nor listed. If its directory is emptied it is started again, and joins as a new server, as before.

**Test.** `a_dead_server_can_be_drained_but_never_one_of_the_last_three` used to expect the failure, as its proof that a drained server
stays out. It now checks that in the server's log and at its port, and that the cluster starts, stops and starts again.

## Cost
None to servers. `cluster.json` has a new optional key.
