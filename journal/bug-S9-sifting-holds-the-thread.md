# S9: a search that sifts kept its thread's sockets from being served

**How it showed.** In the audit's part `costly`, a cheap search of another collection took 55 ms, while a zero query ran on the same server. On one
server, each of 20 zero queries against cached unit vectors held up other clients for most of its 45 ms. No answer was wrong. It is a hole in the fix of [S2](bug-S2-costly-searches.md).

**Cause.** A search that sifts goes on to its next batch by sending its baton to its own thread. The driver then had empty queues, so it waited
for its inbox. An event was already there, so that wait never yielded, and the runtime did not look at its sockets.

**Fix.** The driver yields whenever its inbox is not empty after a turn, whatever the event is.

On one server, a cheap search with the default deadline then waited at most 18 ms during a zero query, where it had waited 25 to 67.

One that allowed 2 s still waited for all 45 ms, because each batch came back more urgent than it was. Giving a batch the urgency of a new search would not
help beside a zero query with a shorter deadline. So another walk now goes between two batches. It overtakes at most three: more are an overload, and new searches
must then wait, or none would be shed.

**Tests.** `a_patient_search_waits_for_one_batch_of_a_search_that_sifts_but_not_in_an_overload`, and
`sockets_are_served_while_a_driver_keeps_sending_itself_events`, which counts turns. A test that timed a real server was tried first, but on a busy host it passed without the fix.

**Cost.** One more look at the sockets after a turn during which an event arrived. It was not measured. A search that sifts can wait for one walk in each batch.

**Since then,** 0676c2f2 replaced the first test by `a_patient_search_waits_for_no_batch_of_the_searches_that_sift`.
