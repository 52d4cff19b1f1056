# S8: one key's searches had other keys' calls refused

**How it showed.** A read-only key sent 400 searches a second, each with 1 µs left. A fifth of another key's upserts were refused, although the server was idle.
A key that really overloaded a server, or sent searches of 2 ms or large bursts, had half of the other's upserts refused, and many of its searches.

**Cause.** All searches of a thread waited in one queue, and were counted by one shedder. The share of searches that it shed was the only sign of overload, and that
share of everybody's writes was refused.

**Fix.** Writes are shed only while the server's load is at least a half, and a search that arrives with under 0.5 ms is not counted. And if a server has
several keys, each thread is shared out between them (`search/src/shares.rs`, `server/src/searcher/queue.rs`):

- Each key's walks have a queue of their own, and the queues get equal time. A key that is alone gets all of it.
- Long walks and long rerankings take turns by key. The reads of a key that has few go first.
- Each key has its own shedder, which sees only its own waits, and sheds only its own searches and writes.
- Each bound on a thread's searches and batons has a further quarter, for the keys that hold under a sixteenth of it.
- The tasks that read, parse and answer a key's requests run one after another, and give way after each millisecond (`server/src/gateway/connections/turnstile.rs`).
  And while several keys' walks wait, they get as long as the sockets have just had, up to 4 ms. Without these two, reading and refusing a flood could keep the
  other key waiting for over a second. Counting reads of sockets was tried first, but one read can end hundreds of costly requests.

Doing this only where searches are admitted would not be enough, since a flood through one server overloads others with its batons. So the top 16 bits of a
search's ticket are now a *tag*, from a hash of its key. No holder ever looked inside a ticket, so no format changes. A tag that a server does not know counts as
no key. So do the searches that an older build coordinates. The slow log prints tickets without their tags, or a read-only key could check guesses at
another key against them. An older build prints the whole ticket, so during an upgrade its entries are not joined with a newer one's.

**Measured** while reads were counted, on three servers of one thread, on a host with a load average of 60 to 150. A read-only key flooded for 5 s, and another key searched and upserted.
These are the calls of that key that failed, of 400 to 1,400:

| Flood of searches | Before | After |
|---|---|---|
| 20,000 a second at one server | 123 | 0 |
| 70,000 a second at all three | 127 | 0 |
| Only at the other two servers | 6 | 0 |
| With deadlines of 2 ms | 113 | 0 |
| With deadlines of 5 s | 33 | 0 |
| In bursts of 3,000 | 4 | 0 |
| With a beam of 4,096 | 94 | 0 |
| With k = 1,000 | 88 | 0 |
| As fast as 12 streams can send | 173 | 0 |
| Over HTTP/2, 100 at a time on 18 connections | 57 | 0 |
| Over HTTP/1.1, on 300 connections | 89 | 1 |
| Batches of 100 on 180 streams | 193 | 1 |

Those two were searches with the default deadline, and one of those failed with no flood too. At a load average of 180, up to 6% of those failed in a flood.

**Tests.** `hasty_searches_with_a_read_only_key_have_no_writes_of_another_key_refused` on a real server, `searches/keys.rs` in `search`, and the tests in `shares.rs`, `queue.rs` and `turnstile.rs`.
Also `searches_with_no_time_left_do_not_have_an_idle_server_refuse_writes`, and the same for a busy one.

## Gets, batches and dozens of keys

A read-only key could still keep another waiting elsewhere. [The last attacks](attacks-on-the-limits.md#a-fifth-time) have the figures.

- **Gets and listings** waited in one queue for each directory. Now each key's have their own, and take turns with each other and with writes
  (`replica/src/gateway/sending.rs`). The top bits of a request's id name its key, and never leave the server. The windows have a reserve for keys that hold little.
  The queues are still by directory, so gets for one that is down hold up no others.
- **Gets of one id** each had a lookup of their own on the leader's disk, one after another. One lookup now serves all that were at the front when it began.
- **Large messages** queued for four other threads in one line. Only four of a key's now queue at a time.
- **A batch of searches** was started in one go. A stream now yields after about 250 searches, also once their collection has been looked up. Decoding is still done
  at once, but two million fields could hide in one search, or in a group. Now a batch's searches have at most 100,000, and the fields of groups are counted.
  A damaged search is refused, since the decoder would follow a group past its end.
- **Dozens of keys** filled each reserve. What a key may hold of one now shrinks with what is left of it, so keys that flood together stop short of its end.

Statuses needed nothing, since all that wait are answered by one poll.

**Tests.** `write_path/keys.rs` in `replica`, `the_thread_does_other_work_before_it_has_started_all_of_a_large_batch`, the two that begin with `dozens_of_keys`, and
those in `permits.rs` and `limits.rs`.

**Dozens of keys** could still take the reserve, by leaving their replies unread or by taking it one after another.
Giving each key half of an equal share, whatever the others hold, was tried. It let them all together pass the budget by a further half, and was taken out.
Now each key has a floor, and unspent floors count as used, so that the bound on all of them is as before. The tests that had shown the failure are
`dozens_of_keys_whose_unread_replies_fill_a_pool_leave_room_for_another` and `dozens_of_keys_that_fill_a_pool_one_after_another_leave_room_for_another`.
Each idle key takes a 128th of a budget from the others, up to three eighths in all. A request above its key's floor can still be refused in such a flood.

Clients that share a key share its fate, and so do two keys with the same tag, which is one pair in 65,536.

## Cost
An application that searches with one key and writes with another no longer has its writes shed when its searches overload a server. With several keys, a thread can
hold a quarter more searches and queued batons, and the progress of a few more long walks. Each poll of a client's task then also takes a lock and reads the clock, whose time was not
measured. A server of many threads, of which only a few are overloaded, may not shed writes. With several keys, a gateway can hold and send a quarter more
gets, and a directory can be asked for one page of ids for each key at once. The change to streams was not timed.

**Since then,** 0676c2f2 replaced `queue.rs` by [one scheduler](scheduler.md). What dozens of keys can still do is a [stated limit](../docs/guarantees.md#limits).
