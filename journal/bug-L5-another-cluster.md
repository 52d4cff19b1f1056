# L5: nobody checked which cluster answered

**How it showed.** A server was down, and a server of another cluster had its address. The Python client saved 15 of 60 writes
there, and `trellis export` succeeded with that cluster's rows. A new server at a dead server's address joined the dead server's
cluster, and not the one that it had been told to join.

**Cause.** Servers checked the cluster's id in each other's messages, but calls carried none. A joining server asked whoever sent
it a heartbeat, and took the first welcome.

## The fix for clients
A call may carry the header `Trellis-Cluster`, and a server of another cluster refuses it as `unavailable`, which every client
already takes to mean "not taken; ask another". The check is in the one place that all HTTP and gRPC calls pass
(`server/src/gateway/access.rs`). Both clients learn the id from the URLs that they were given, never from an address that they were
told of, and send it on every connection, an import's included. If those URLs lead to two clusters they refuse to connect.

An old client sends no id, and is served as before. An old server gives none and ignores the header, so a client of a cluster that is
being upgraded learns the id once its first URL's server has been.

## The fix for joining
`node/src/joiner.rs` asks its `join` list first. After 2 s of silence it also asks the servers that send it heartbeats, but takes
their welcome only if their cluster has a server of the list, and never lets them add it as a new member. A cookie is a hash
of the cluster's id, so answers from two clusters can be told apart with no change of format. A welcome from a cluster that has
most of the list is taken at once. Any other answer must be the only one for 2 s.

## What addresses cannot decide
If the only server that answers at the given addresses is another cluster's, then that is the cluster which the addresses name.
The same holds for an emptied server with no list, at an address that two clusters remember. `--cluster ID` settles these, for a
server and for a client, and the servers of `cluster up` are always given it.

**Tests.** `node/tests/scenarios/identity.rs`, `no_call_or_command_reaches_another_cluster_at_a_dead_servers_address` and
`tests/test_client_identity.py`.

## Cost
A new server with several addresses in `join` and no `cluster` joins up to 2 s later, and so does an emptied one whose list is
silent. A client with several URLs takes up to 1 s longer to connect if one of them hangs. A client must connect again if its
cluster is destroyed and made anew. A call has one more header, and a stream of searches is checked once; this was not measured.
