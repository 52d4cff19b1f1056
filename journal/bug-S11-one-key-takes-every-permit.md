# S11: one key's gets had another's refused

**How it showed.** A read-only key kept thousands of small gets waiting on a server of 2 GiB. Two of another key's eight gets were refused as `overloaded`.
Smaller servers hid it, since their [budget of memory](bug-S7-one-key-holds-the-budget.md) runs out first.

**Cause.** All keys shared the 8,192 permits for reads that wait for the control thread, and the node's 1,024 places for lookups.

**Fix.** Permits are counted by key (`server/src/permits.rs`). Each bound has a further quarter, for the keys that hold under a sixteenth of it. If a
server has several keys, their lookups have a bound of 512, so that they never reach the node's. In the same flood no get was then refused, but they
[still waited](bug-S8-false-overload.md) for up to 4.6 s.

**Test.** `a_key_that_takes_all_the_permits_that_it_can_leaves_some_for_another`.

**Cost.** With several keys, one that has over 512 lookups waiting on a server has the rest refused, where it could have 1,024.
