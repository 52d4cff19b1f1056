# 636: a server that had just restarted was taken for too slow

**Found by** `upgrade::the_recorded_build_is_upgraded_under_load_after_a_roll_back_half_way`, on a host whose cores were all busy.

**How it showed.** One search was partial, with no hits, while one server of four was being restarted. No answer was wrong.
Seven of that run's eight restarted servers were excluded from leases within 0.7 s of starting, for up to 8.5 s. When the next server stopped, some partitions had one replica in use.

**Repeating it.** Restarts beside light load showed nothing. With four servers on three busy cores, 4,500 writes a second, and each restarted half a second after the last was ready,
the second, third and fourth were excluded for 4 to 8 s each.

**Cause.** A starting server replays its log and catches up in long turns. Its heartbeats then come late, and two such *spikes* within 2 s earn the penalty that is meant for a lossy link.
The server also timed its own stalls, and reported its links as bad, which counts against the end that has most of them.

**Fix.** A link's spikes and pauses count only once both of its ends have started, which is when they hold leases in most of their groups (`Peers::started_at`).
At first one lease was enough, and one restart of twelve still earned the penalty. The metadata's lease can come long before the partitions'.
A penalty from before the restart goes on, so that a server cannot clear its name that way.

In the same run with the fix, a server that was catching up was still found slow, as it was, but mostly for 0.1 to 0.4 s, and only until its first quick trip.

**Wrong guesses.** That the silence of the restart earns the penalty for a pause, which needs both heartbeats to be of one boot. And that heartbeats wait for the connection: a server echoes only the newest.

**Test.** `the_stalls_of_a_server_that_is_starting_are_not_held_against_it` fails without the fix. The upgrade test is unchanged. Servers of 5b5237a6 still judge the old way while an upgrade rolls.
