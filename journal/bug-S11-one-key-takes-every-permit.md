# S11: one key's gets had another's refused

**How it showed.** A read-only key kept thousands of small gets waiting on a server of 2 GiB. Two of another key's eight gets were refused as `overloaded`.
Smaller servers hid it, since their [budget of memory](bug-S7-one-key-holds-the-budget.md) runs out first.

**Cause.** All keys shared the 8,192 permits for reads that wait for the control thread, and the node's 1,024 places for lookups.

**Fix.** Permits are counted by key (`server/src/permits.rs`). Each bound has a further quarter, for the keys that hold under a sixteenth of it. If a
server has several keys, their lookups have a bound of 512, so that they never reach the node's. In the same flood no get was then refused.

**Large gets.** Somebody else found one more bound that knew no keys: a gateway's 32 MiB for the ids of waiting gets. Some twenty gets of 10,000 ids fill it, which a large
server's budget allows. It now has the same reserve.

**Tests.** `a_key_that_takes_all_the_permits_that_it_can_leaves_some_for_another` and `a_key_whose_gets_fill_the_gateway_has_only_its_own_refused`.

**Cost.** With several keys, one that has over 512 lookups waiting on a server has the rest refused, where it could have 1,024.
