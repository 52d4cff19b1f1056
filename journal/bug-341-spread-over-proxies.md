# Bug 341: behind proxies, the Rust client also used one whose server was cut off

**Found by** an independent test of the fix of 323, which caused it. With the second of three proxies before a server that was cut off, 31% of writes were not saved.

**Cause.** Calls went round all the proxies, and a server that is cut off still answers probes.

**Fix.** The client keeps to the first that answers, in the order given.

**What is left.** If that one's own server is cut off, the client stays, as that of 54b9b63d did. A proxy has to check `/readyz`.

**Test.** `a_client_behind_proxies_keeps_to_the_first_that_answers`.
