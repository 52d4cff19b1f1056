# Bug 1812: one bulk change got the writes of other keys refused

**Found by** an independent test of requests at the limits. While one call set 8 KB on 9,000 points, about 60% of another key's writes to another collection were refused.

**Cause.** All keys' waiting writes shared one limit of 32 MiB, and one queue for each directory (`replica/src/gateway`).

**Fix.** Each key's writes are a flow of their own, as its gets are, so they take turns and have a share of each window. Beyond the limit, a batch is refused only if its key holds an equal share of it.
The reserve that gets have would not do: a batch is taken whole, and this one counted as 72 MB, far beyond any reserve.

**Result.** In the case, none of 77 writes failed, and the longest took 73 ms.

**Cost.** Each key that writes may have one batch beyond the limit. The pool for requests has already been charged for that. A key's writes now share its part of a window with its gets, as they always did on a server with one key.

**Test.** `keys_whose_changes_fill_the_gateway_have_only_their_own_writes_refused_or_held_up`, in virtual time. `test_a_bulk_change_gets_no_write_of_another_key_refused` does the same with two keys and two collections on a real server.
