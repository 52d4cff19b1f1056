# 226: one batch of searches overloaded a small, idle server

**Found by** an independent test of the memory that is reserved for each API key.

**How it showed.** One server of 256 MiB got one batch of 800 searches, with 384 dimensions, `k` = 10 and payloads of 0.8 KB. With 60 keys, 59 of them unused, 149 and 150 searches
ended as `overloaded`. None did with one key, with 512 MiB, or before keys had reserves. A batch of 1,000 lost 466, and some with one key too.

**Cause.** A batch kept the charges of its body and of every finished search until its end, all in the pool for reads. Its later searches found the pool full, and waiting could not have helped.
Unspent reserves only made that come sooner.

**Fix.** What a batch keeps is claimed from what the process has to spare, as the replies of Qdrant's API already were. Both now use `ReplyMemory`. So the pool holds only the searches that
are running, and one of a batch waits for it until its deadline.

**Rejected.** One charge for the whole batch would be capped at half of the pool, and so let a reply of any size through. Having every search wait would keep a lone one from going to another server.

**What is left.** If the reply does not fit in the server at all, the searches beyond what fits are still `overloaded`, and say how much is needed. Batches that run at once share that room.

**Cost.** A batch reads the resident size once for each MiB of its reply. That was not measured.

**Test.** `no_search_of_a_lone_batch_is_refused_while_the_server_has_room_for_the_reply`.

**A loosened test.** The change that added the reserves had replaced a bound on what other keys get beside a full pool, an eighth of the first key's part, with one on the total. The first is back.
That part is taken on a server with no floors, as it was then, since floors come out of it.
