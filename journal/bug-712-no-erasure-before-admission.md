# 712: a server that waits for a witness erases nothing (open)

**Found by** an independent test of the operator's tools. Three servers were killed after some deletes, and one was started. After twice `--erase-within-s` it still had all 100 deleted vectors.

**Cause.** Until it is admitted, a server takes no part in its groups, so it takes no checkpoint that covers the deletes.

**Tried.** Beginning the pass without waiting for admission erased nothing. A fix would have to replay and rewrite a disk that may yet prove to be old, and
no fix can erase a point whose delete the server does not know to be committed.

**Test.** `known_issue_712_a_server_that_waits_for_a_witness_erases` is expected to fail.
