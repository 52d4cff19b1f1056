# H22: a new cluster never formed if `join` had other names for its servers

**How it showed.** Three servers advertised IP addresses, and their `join` lists had host names. The first said for ever that it would found
a cluster once most of the list had started. So did a lone server whose list had only another name for itself.

**Cause.** The founder counted a peer's join request only if the address in it was in the list.

**Fix** (`node/src/joiner.rs`). A founder that has heard too few probes each name, with a token for that name. A server with no cluster repeats the token, and
gives its own address. A name that leads back to the founder leaves the list, and two names for one peer count once. Counting any join request
would have been simpler, but a server that is not in the list must not stand in for one that is (L4).

**Test.** `a_cluster_is_founded_although_its_join_list_has_other_names_for_its_servers`.

**Cost.** With other names in the list, founding takes a second or two longer. No format changes: the probe is made of envelopes that
members and older builds ignore.
