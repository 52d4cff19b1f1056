# Bug 904: a limited key could tell which collections exist

**Found by** a review of the documented limits. Another team's collection was a 403, and a name that nobody had was a 404.

**Cause.** The key is matched against a collection's own name, which is known only once the name has been looked up.

**Fix.** If a name stands for nothing, the key is matched against that name, and gets the same 403 unless it is for it. That covers collections, `@ID`, aliases and their
targets, and backups.

**Test.** `test_no_name_leads_a_key_beyond_its_collections` now tries absent names too.

**Cost.** A key that reaches its collection by an alias that is not in its list gets 403, and not 404, once that alias is removed.

## The rest

- **An alias in the key's own list** that stood for another's collection was a 403, and a free name a 404. Both now get the free name's reply, word for word.
- **The servers' counters** in `status` counted every collection. A limited key now gets a list of chosen fields, so a new counter is hidden by default. `stored_vectors` counts its own partitions.
- **Files of keys that differed** went unreported, so a key that was removed on two servers of three still worked. Servers now give each other a hash of their keys and rights, and `status` warns.
  No API key can read that hash, since guesses at a weak key could be tried against it.

**Tests,** in `tests/test_keys.py`: `test_a_limited_key_takes_the_alias_of_another_collection_for_a_free_name`, which replaces the expected failure,
`test_a_limited_key_sees_no_total_that_counts_another_collection` and `test_status_warns_while_servers_have_different_keys`.

**Cost.** `trellis bench` and the status page show no CPU, memory or rates to a limited key.

**Still open.** Names are one space, so a key that may write learns that one is taken when it tries to take it (`test_a_limited_key_cannot_tell_a_taken_name_by_trying_to_take_it` is expected to fail). Connections with a server's certificate have no limit. That was not tried, since such a caller may do anything.
