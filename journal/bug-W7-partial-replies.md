# W7: `measured_recall` left out partial replies and errors

**How it showed.** It said 0.998 while clients got 0.62 to 0.80 ([W3](bug-W3-deadline.md)).

**Cause.** A sampled search was compared with its shadow search only if its reply was full.

**Fix.** A partial reply scores what it holds, and an error scores zero. Only full replies make later searches stricter, since more work is
no cure for a lack of time. While a partition is lost nobody knows what it holds, so a partial reply is then scored against the rest.
A request that is refused before it reaches a search thread is not counted.

**Shadow searches also ran at clients' expense**, which is part of A6. One got a whole slice in every turn of its thread, which was about
two thirds of the thread. Its slices are now a quarter as long, and while searches are queued it has one every 20 ms.

**Tests.** `partial_replies_and_errors_lower_the_recall_but_make_no_search_stricter`, `a_shadow_search_waits_while_searches_are_queued`.

**Cost.** Partial replies now get shadow searches too, at the same low rate. On a saturated thread a shadow search may not finish, and then
measures nothing. The effect on p99 was not measured.
