# L10: starting a copy of a data directory made the cluster give up sound replicas

**How it showed.** Copies of three data directories were started on other ports, as if to try a backup. The real servers, which had
had no fault, removed replicas, and once half of the collections had no majority even after a restart.

**Cause.** A server's peers sent its traffic to whichever address had last claimed its id. So they told the copy that its disk was
old. It began a new incarnation, and they replaced the real server's replicas with that one's.

## The fix
A server may really move, and [all may move at once](bug-H9-all-addresses-change.md), so a new address cannot simply be refused.
A server whose disk lists it at another address passes these checks, in `node/src/mover.rs` and `member/addresses.rs`:

| It is | Which shows because | Then |
|---|---|---|
| a copy of the files | the directory's identity has changed, or its log is gone | It exits before it sends anything. |
| a clone of the volume, and the original runs | for 2 s it asks for its own id, directly and through its peers, and the original answers | It exits. |
| a clone that is old, and the original is down | a witness says so | It exits, and neither its disk nor a peer learns of a new incarnation. |

`--moved` overrides the first and the last, for a copy that is meant to replace its server. A lone server has no peer to mislead,
and is not checked.

Peers protect themselves too, for a copy that cannot hear its original or runs an older build. While they have heard a server within
1.5 s, they ignore another address that claims its id, unless that is the address in the metadata. They also ignore another process
that claims the same address, as a copy with the original's `advertise` does, until it shows that it gets their messages.

A clone that is up to date, of a server that is silent, *is* that server as far as anyone can tell, and takes its place with nothing
lost. Clones of all servers that are started while the whole cluster is down are a cluster that has moved. Neither must be
run beside the originals afterwards.

**Tests.** In `node/tests/scenarios/identity.rs`: `copies_that_are_started_beside_a_running_cluster_stop_and_harm_nothing`,
`a_copy_that_its_original_cannot_stop_is_ignored` and `an_old_copy_does_not_take_the_place_of_a_server_that_is_down`.
`copies_with_their_originals_settings_are_ignored_even_while_the_originals_restart` covers the time in which peers do listen to a
copy that has its original's `advertise`. It hears no witness, so it claims nothing. Pauses and restarts of real processes showed the same.

## Cost
A server at a new address starts 2 s later. If its files were copied there, or had their owner changed, it needs `--moved` once. A
server that restarts within 1.5 s is heard one round trip later. No format changes: the question is an ordinary header from a server
to itself, which older builds ignore. Each envelope costs one more lookup, which was not measured.
