# Bugs 1006, 1101, 1102 and 3004: a write had two ends

**Found by** independent tests of the write path, and of recorded histories under faults.

**Symptoms.**
- 1006, 1102: a get showed a delete or an overwrite, and a later search by the second vector had the old point. So did a search by that same vector, after one among listed ids.
- 1101: a repeated delete by filter succeeded, and the second vector still found the point.
- 3004: with one vector too, a delete of every point succeeded without waiting for deletes that had only begun.

**Cause.** For its client a write ended when every sibling had it. For gets, scans and lists it ended when the head had it, and a list took a delete for done once it had begun.
Gets had to pass, because a sibling reads the head by a get.

**Fix.** A sibling now reads by `Action::Follow`, and only that passes an unsynced write.
- A scan for keys reports the unsynced ids as moved, so its caller gets each, and waits.
- A list keeps an id until its delete has ended (`replica/src/leader/listing.rs`). A new leader cannot tell whether an earlier one answered the client, so its page waits for such deletes.
- A search among listed ids reads the graph that it is `using`.

**Tests.** `no_read_shows_a_write_that_a_sibling_lacks`, `an_id_is_listed_for_as_long_as_a_search_may_return_it`, the first and third tests of `test_whole_points.py`, and the audit's race `together`.

**Cost.** Gets wait only from format 10, since a sibling of format 9 reads by a plain get, and would wait for itself. A get of a busy id now waits for the siblings too, as do sparse searches and those that return vectors.
While a sibling cannot take a write, gets of that id fail, and so do scrolls and writes by filter that scan its directory. That was already so for a write that the head could not finish.

Searches of different graphs, and those failures, were fixed by [doubted copies](bug-902-searches-of-different-graphs.md), which replaced the first and third of the points above.
