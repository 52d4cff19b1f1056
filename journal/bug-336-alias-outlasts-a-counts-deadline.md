# Bug 336: counts, scrolls and deletes by filter through an alias overran their deadline

**Found by** an independent test of the clients, as a variant of 315. Without a majority, `deadline_ms: 500` was answered after 4 s.

**Cause.** The deadline bounded every step but the lookup of the name.

**Fix.** It bounds that too.

**Cost.** Such a call gets 504, where it got 503.

**Test.** `test_a_call_by_filter_through_an_alias_ends_at_its_deadline`.
