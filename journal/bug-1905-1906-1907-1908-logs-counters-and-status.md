# Bugs 1905 to 1908: the logs, counters and `status` misled

**Found by** an independent test of a user's work.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 1905 | The slow log had no sparse search, and none among listed ids. | Only the engine's walks were logged. | The pipeline logs searches that make no walk. All of their time counts as `walk`. | `test_the_slow_log_has_searches_that_make_no_walk` |
| 1906 | An id with a line break wrote a line of the server's log. | The text log printed messages as they were. | Its formatter escapes control characters in every field. | `test_an_id_cannot_write_a_line_of_the_log` |
| 1907 | A key's counters included its 400s and 403s, and the server's did not. | They were counted elsewhere, as a call began. | The functions that count for the server count for the key. | `test_a_keys_counters_leave_out_its_mistakes` |
| 1908 | A key for `shop` was shown no partition of `shop/title`. | A sibling's own name was matched. | Its head's is, for recall too. | `test_a_key_searches_named_vectors_but_looks_up_nothing_beyond` |

`trellis slow-log` also said "none", and exited 0, when every server had refused it. It now fails. And the status page could trace only the unnamed
vector. It now takes a point's first dense one (`test_it_traces_a_search_of_a_named_vector`).

**Cost.** A message of several lines is one line of the text log, and its fields' names are no longer in italics.

**Left as it is.** A key's counters have no `outcome`, so that their series stay as they were. A later page of Qdrant's counts as each of its searches.
A limited key is shown no warning, since some name other collections. A dense search whose walk was quick, and whose later reads were slow, is not in the slow log.
