# 106: a revival overruled intact majorities

**Found by** an independent test of the operator's procedures, on real processes.

**How it showed.** A missed the cluster's growth from three servers to six. B and C lost their disks, and A was started first with `--revive`. All six
collections vanished from all six servers, with no warning.

**Cause.** "Every server" meant those of A's stale metadata, although its `--join` named the others. A revival's version leaps, and the check for another
history exempted revivals, so the three intact voters adopted it.

**Fix.**
- A revival waits until each address of `--join` that the metadata lacks has answered a roll call, and until it has any newer metadata that they report. The answer repeats
  the name that was called, since an address may be only another name for a known server. It also listens for two seconds after a start, for servers that call it.
- If the list does not name the later servers and all are down, nothing can tell A that the cluster grew. So a server refuses revived metadata that lacks it. The
  sides then ignore each other with a warning, the intact side keeps everything, and the guide says how to join them.

Refusing a revival with a lower next id was considered. It misses one that skipped ids because it did without a server.

**Cost.** Two new envelopes, which are sent only for a revival. A dead address must be taken out of `--join` first. A server that was drained while down, across a revival,
warns of another history on its return where it used to exit.

**Tests.** `a_server_that_missed_the_clusters_growth_waits_for_its_join_list`, `a_revival_that_could_not_know_of_the_majority_does_not_overrule_it`, and for the other
names `a_revival_takes_another_name_of_a_known_server_for_an_answer`.
