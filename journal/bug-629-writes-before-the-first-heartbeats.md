# 629: a server that had just started refused writes for want of a majority that was there

**Found by** the process test `a_rolling_restart_under_load_fails_no_search_and_no_write`, once, on a busy host.

**How it showed.** A write was refused with "partition 9 has no live majority", though only one server of four was away at a time.

**Cause.** A server counts a peer as down until their heartbeats have crossed, but takes writes as soon as it has opened the collection. In the failed run's logs, 60 to 145 ms passed from
then until it took part. A peer dials again only 100 ms after a failure, so peers come into sight one by one, and the Rust client returns as soon as any one of them calls the server up.
The logs do not say which server refused the write, so it is an inference that this was that run's cause.

**A wrong guess** was that a server is ready before its peers count it as up. That would matter only once the next server had gone, and a server that stops stays for 800 ms.

**Fix.** `EarlyWrites` holds a starting server's writes until it sees a majority of every partition's voters, or for the 8 ticks after which a silent peer is taken for dead. The wait counts towards
the write's time-out. Answering 503 was not tried, since that helps only a client that knows another server.

Four real servers were restarted eight times in turn, and each was sent upserts over HTTP from its start until one was saved:

| Build | Restarts with that refusal |
|---|---|
| 54b9b63d | 8 |
| Before the fix | 8 |
| After it | 0 |

**What failed.** The first version held a write with a time-out of 400 ms beyond its deadline, which the simulator's `OneReplyInTime` caught. Each write is now let go at its deadline.

**Cost.** If a partition really has no majority, all writes to a server in its first 0.8 s wait until that is over, even those for other partitions.

**Tests.** `a_write_is_saved_though_its_server_has_yet_to_hear_from_its_peers` fails without the fix. Its neighbour bounds the wait.
`test_a_server_that_has_just_restarted_refuses_no_write` shows the same on real processes.
