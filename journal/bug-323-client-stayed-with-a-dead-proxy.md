# Bug 323: the Rust client stayed with a dead proxy

**Found by** an independent test of the clients. With `behind_proxy` and several URLs, calls failed for as long as the first proxy was dead.

**Cause.** `behind_proxy` was treated as `Client::pinned`, which keeps only the first URL that answers.

**Fix.** Each further URL counts as a server, under an id that no server has, so the usual rules for retries and probes apply. It starts ejected, so that no write tries it unprobed while another works.

**What is left.** `Client::pinned` keeps to one URL, as it says.

**Test.** `a_client_behind_proxies_leaves_a_dead_one_for_another_and_for_nothing_else`.
