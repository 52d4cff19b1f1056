# 226: one batch of searches can overload a small, idle server (open)

**Found by** an independent test of the memory that is reserved for each API key.

**How it showed.** One server of 256 MiB got one batch of 800 searches, with 384 dimensions, `k` = 10 and payloads of 0.8 KB. With 60 keys, 59 of them unused, 149 and 150 searches
ended as `overloaded`. None did with one key, with 512 MiB, or before keys had reserves. A batch of 1,000 lost 466, where it had lost 256 before, and it loses some with one key too.

**Cause,** by reading. Unspent reserves lower the ceiling for large charges from 3/4 to 5/8 of the pool. A batch holds many charges, so `largest_charge` does not bound it.

No fix has been tried.
