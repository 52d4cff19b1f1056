# Bug 904: a limited key could tell which collections exist

**Found by** a review of the documented limits. Another team's collection was a 403, and a name that nobody had was a 404.

**Cause.** The key is matched against a collection's own name, which is known only once the name has been looked up.

**Fix.** If a name stands for nothing, the key is matched against that name, and gets the same 403 unless it is for it. That covers collections, `@ID`, aliases and their
targets, and backups.

**Test.** `test_no_name_leads_a_key_beyond_its_collections` now tries absent names too.

**Cost.** A key that reaches its collection by an alias that is not in its list gets 403, and not 404, once that alias is removed.

**Still open under this id.** A key can tell that an alias within its own list stands for someone else's collection, and sees the cluster's totals. Key files that differ between servers go unreported, and
batons' connections have no limit.
