# H22: a new cluster never formed if `join` had other names for its servers

**How it showed.** Three servers advertised IP addresses, and their `join` lists had host names. The first said for ever that it would found
a cluster once most of the list had started. So did a lone server whose list had only another name for itself.

**Cause.** The founder counted a peer's join request only if the address in it was in the list.

**Fix** (`node/src/joiner.rs`). A founder that has heard too few probes each name, with a token for that name. A server with no cluster repeats the token, and
gives its own address. A name that leads back to the founder leaves the list, and two names for one peer count once. Counting any join request
would have been simpler, but a server that is not in the list must not stand in for one that is (L4).

**Test.** `a_cluster_is_founded_although_its_join_list_has_other_names_for_its_servers`.

**Trying to break it.** Three servers that had all been prepared by `init`, against the guide, founded two clusters if the list had another name for
the first. The second had heard enough of the list, so it never probed, and did not wait its turn. Now a join request from an unlisted, lower address starts
the probes too (`three_prepared_servers_found_one_cluster_although_one_is_listed_by_another_name`). A server with no mark never probes or founds.
After that, 600 random starts each gave one cluster: two to five servers, any of them prepared and any listed by other names, in any order and up to 5 s apart.

**Cost.** With other names in the list, founding takes a second or two longer. No format changes: the probe is made of envelopes that
members and older builds ignore.
