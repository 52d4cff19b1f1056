# L4: an emptied server founded a second cluster

**How it showed.** A first server with no `join` lost its disk in a power cut to all, and started first. It became ready, answered
404 for a collection that existed, saved writes, and never rejoined. The same happened with the guide's `join` list when two of
three servers were emptied and started a few seconds before the third, as "Two histories" asks.

**Cause.** A server founded a cluster when it had heard of none for 1.2 s, and most of its `join` list were empty too. That is
exactly what it sees when its peers are down.

## What can be known
An emptied server has the same settings and the same disk as a new one, and silence from its peers proves nothing.

| Founding when | Fails if |
|---|---|
| *all* of the `join` list are empty | there is no list, or the cluster is larger than its list |
| no mark outside the data directory says that the server has run before | the machine or the container is replaced, and the mark goes with the disk |
| a flag of `serve` says so | the flag stays in the unit file, and a restart repeats it |

Each takes an absence for permission. So the permission must be something present, which a lost disk cannot have.

## The fix
`trellis init --data DIR` puts the file `new-cluster` in an empty data directory (`node/src/founding.rs`). Only a server that starts
with that file founds a cluster, and the file is removed as soon as the disk has an enrolment. `init` refuses a directory that has
data. `cluster up` and `demo` do this themselves. A server that waits says in its log, and at `/readyz`, what to run.

The old guards stay, against an `init` that is run by mistake: the server listens first, and waits for most of its list. If a
cluster expects a member at its address, it rejoins that cluster if its list names it, and otherwise stops and says why. It
never founds under `--revive` or `--cluster`. An unused cluster of one server no longer gives itself up to a cluster that lists its
address, since it can no longer be an accident.

**`init` on every server.** At first three servers that had all been prepared, and were started together, founded three clusters,
although each listed the others. Now a marked server waits its turn behind each waiting server of its list that has a lower address,
and is taken in by the first. See `servers_that_were_all_prepared_by_init_found_one_cluster`.

**Tests.** `emptied_servers_found_no_second_cluster_however_long_their_peers_stay_away` and the others in
`node/tests/scenarios/identity.rs`, and `a_server_waits_for_a_cluster_unless_init_has_prepared_its_directory` on real processes.
`a_bootstrap_server_that_founded_a_second_cluster_goes_back_when_its_own_returns` waited for the second cluster to be ready. Its
replacement, of 17d6a51a, makes the same checks, and also that there never is one.
The scripts that first showed this and other bugs found their clusters with `serve` alone. They were run unchanged, through a wrapper
that runs `init` before the very first start of a cluster's first server, and never for a directory that has been served before.

## Cost
One more command for a cluster that is started by hand. A script that founds one with `serve` alone now waits for ever, and
must add it. A lone server whose disk is lost no longer comes back empty by itself. A founder takes 1.2 s longer, and 2 s
for each, if waiting servers of its list have lower addresses. No format changes, and an older build
ignores the file. Speed was not measured, and nothing on the path of a request has changed.

A volume that is rolled back to the moment between `init` and the first start has the file again, and is in every byte a new founder. With the
guide's `join` list it waits, and is taken back. With no list, and its peers down, it founds a cluster. That has another id, so neither takes the
other's data, and it logs an error when they call: `a_disk_from_between_init_and_the_first_start_never_passes_for_the_cluster`.
