# Bug 1807: a write's filter held the control thread

**Found by** an independent test of the limits.

**How it showed.** A Qdrant upsert of 300 points had an `update_filter` of 35 text conditions, and the stored points had 58 KB each. Every try got a 504, and another key's writes waited 3 s or failed.

**Cause.** The directory's leader tested the filter on each record as it arrived, and a whole window of them arrives in one turn. Only the filter's bytes were limited.
Deletes and changes by a filter took the same way. [Bug 1809](bug-1809-words-of-a-text.md) made each test 35 times as costly.

**Fix.** A leader counts the cost of its tests in each turn, by the measure that searches use. Once that is spent, further ids keep their queues and their records, as they do during a read of the disk, and are
tested in later turns, oldest first. Testing at the gateway and sending `HasPayload` was the other way, but other writes of a busy id could then starve it.

**Test.** `a_leader_tests_a_costly_filter_on_one_large_payload_in_a_turn`.

**Cost.** Such a call takes more turns, and its records stay in memory until they are tested.
