# S7: a read-only key held both request budgets

**How it showed.** A read-only key had 1,000 streams open once on each of some connections, and then only asked for `/healthz` three times a second. Another key's
searches at k = 300, its gets of 50 ids and half of its 16 searches at once were refused, and its gRPC connection was closed. Unread or abandoned reads did much the same.
The read-only key also sent upserts and left the 403s unread, and all of the other's gRPC upserts of 50 points were refused.

**Causes.** Beyond a connection's 64 KiB, a budget went to whoever came first. And a request's budget was chosen by its path, whoever sent it.

**Fix.** Whatever one key holds of a budget, all the others together may hold an eighth of it. A caller that may not write is always charged to the reads' budget.

**Tests.** `a_key_that_fills_a_pool_leaves_other_keys_a_reserve_which_has_an_end` and
`writes_that_a_read_only_key_may_not_make_take_nothing_from_the_budget_for_writes`.

**What it does not do.** A read that needs more than the eighth (5 MiB on a server of 256) can still be refused. Two keys together can use the reserve up,
and clients that share a key are not kept apart.

## Cost
With several keys, each budget can be exceeded by a further eighth. A charge beyond the allowance takes a lock. Its time was not measured.
