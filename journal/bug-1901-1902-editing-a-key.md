# Bugs 1901 and 1902: editing a key broke its calls

**Found by** an independent test of keys. After a collection was added to a key's line, a running Rust client failed every search for good. Lists
that were under way during the edit were empty, with a 200.

**Cause.** An edit revoked the key and made another with the same secret. A search stream kept the revoked one. Lists took any failure
of the key's check for "not yours".

**Fix.** There is one record for each secret, and an edit replaces its grant. So every holder sees the present rights.

- A call that writes, imports or backs up notes the right that it needs and the collections that it has entered. It ends if an edit takes one of those away, and not otherwise.
- A key that is removed and put back is the same key, so its streams work again.
- A list reads the grant once, and fails if the key has been removed.

**Tests.** `a_running_clients_searches_follow_each_edit_of_its_key`, `test_a_list_is_whole_or_fails_if_its_key_changes_meanwhile`, and
`a_new_file_applies_to_the_keys_that_calls_hold_and_only_if_it_is_sound`. The last replaces a test that asserted that an edit revokes.

**Cost.** A write with a key makes two small allocations.
