# Bugs 5282, 5283, 5284: three leads of a hold at 100M

**Found by** a tester, in 31 minutes on ten machines. The causes are from reading, and each test shows its cause.

## 5282: `measured_recall` gave a false alarm
It showed 0.899 ± 0.047 for 70 s, while exact scoring gave about 0.975.

**Cause.** A server's turn for trials comes every few minutes at that size. Its sample was renewed every 2 s meanwhile, so it held only the last seconds, and yet was weighted by all searches since the last turn.
Four such batches made the figure, and the margin took their searches as independent. So one short stall on one server counted as a quarter of the cluster's traffic.

**Fix.** A waiting sample is renewed every 22 s. The margin is at least what the spread between batches gives.

**Cost.** In a large cluster a loss shows some seconds later. While recall is changing, or differs between servers, the margin is wider.

**Test.** `one_servers_stall_widens_the_margin_and_a_loss_on_all_servers_does_not`.

## 5283: "mimalloc: error: unable to allocate memory for a thread local heap"
It came soon after restarts, did no harm, and would break a JSON log.

**Cause.** mimalloc keeps a thread's bookkeeping for the fixed arena in that arena, from its first allocation there. A thread whose first work came when the arena was full could not have it.

**Fix.** Each thread makes one allocation as it starts. Turning mimalloc's messages off would also have hidden those about a corrupted heap.

**Test.** `objects_outlast_a_full_arena_whose_room_is_then_used_again` has such a thread, and counts the errors.

## 5284: `bench run` repeated unsaved writes at 110 a second
**Cause.** A batch never spanned two ranges of owed writes, and an overload leaves ranges of one or two.

**Fix.** Batches are filled from as many ranges as it takes.

**Test.** `scattered_writes_are_repeated_in_full_batches`.
