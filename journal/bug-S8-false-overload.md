# S8: an idle server refused writes as overloaded

**How it showed.** A read-only key sent 400 searches a second, each with 1 µs left. A fifth of another key's upserts were refused, and at 2,000 a second two fifths.
The 400 did no harm when they had a second each, and so were really carried out.

**Cause.** Any wait is too long for such a search, so it is shed. The share of searches that are shed was the only sign of overload, and that share of writes was refused.

**Fix.** Writes are shed only while the server's load, which is how busy its search threads are or how long their queues, is at least a half.
That left a server that was over half busy anyway, or whose host was. So a search that arrives with under 0.5 ms is now not counted when it is shed
at once. It gets the same answer as before.

**Tests.** `searches_with_no_time_left_do_not_have_an_idle_server_refuse_writes` and `searches_with_no_time_left_do_not_have_a_busy_server_refuse_writes`.

By reading, such a search still counts if it is admitted and then shed by another thread or server. Each of those has cost real work.

**What is left.** CPU is still not shared out between keys. One that really overloads a server has others' searches and writes refused, as
[the guide](../docs/operations.md#limits) says. On a server that is over half busy, searches that allow a millisecond or so still count, and so does the
tail of a large burst. Leaving those out would stop writes from being shed when such searches really overload a server. A cure needs queues and shares
for each key, and was not tried. **It is a known issue**, shown by `known_issue_s8_one_callers_hasty_searches_do_not_have_others_refused`.

## Cost
A server of many threads, of which only a few are overloaded, may no longer shed writes.
