# 635: a reply to a server that had just restarted was addressed to its old boot

**Found by** `test_a_server_that_has_just_restarted_refuses_no_write`, when CI's tests were tried on a host at a load of 130. It looked like a flaky test.

**How it showed.** The first write through a restarted server took 5 s, and ended as unknown. It had not taken effect. Nothing was lost, and no answer was wrong.

**Cause.** An envelope names the boot of its receiver when it is opened, and the receiver drops the write path's messages from one that names another boot.
A packet capture showed the restarted server sending the write to a follower before that had read anything of the new boot. The follower then reads it all in one turn.
By our reading of the code, it answers the first envelope with a greeting, which opens an envelope for the old boot. Its "not the leader" joins that envelope and is dropped, and a write is never sent twice.

**Wrong guesses.** That the harness's new wait for the port caused it: 2 runs of 16 failed without that. That the write went to a peer that had yet to dial again: the capture showed it arrive.

**Fix.** When a peer is heard from another boot, the envelopes that are open for it are closed first.

| Build, at a load of 110 to 140 | Runs that failed, of eight restarts each |
|---|---|
| 5b5237a6, release | 11 of 32 |
| With the fix, not optimised | 0 of 40 |

**Test.** `what_is_sent_after_a_peers_new_boot_was_heard_is_addressed_to_that_boot` fails without the fix.
