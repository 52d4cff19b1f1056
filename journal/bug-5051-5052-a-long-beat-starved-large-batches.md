# Bugs 5051 and 5052: a long beat starved large batches

**Found by** an independent test of [the longer beat](long-beat.md). Beside many searches, 604 of a batch's 1,500 versioned changes of one point were refused as too late (5051), and 3,233 of 8,000 changes of distinct points (5052). The points had two vectors.

**Cause.** A gateway gave a directory 128 items at a time, and sent 64 versioned writes of an id in a round. Those bounds were chosen for the shortest beat. At the longest, such a write takes about 0.35 s, so an item took more than the 2 ms that a batch is allowed.
The pacer shortens the beat for a high rate, but the window kept the rate low.

**Fix.** Both bounds grow with the beat's period, up to four times, and the directory's window of bytes up to three (`EntryPace::stretch`). A gateway that holds none of the busy replicas is not paced itself, so it goes by the period that the cluster's load calls for.
The beat is unchanged, and so is all that happens while no window is full. The window of bytes for each server, which protects slow links, is unchanged too.
A write by filter also gathers 500 matches before it writes, where it wrote each page of at most 120 and waited for that.

| Option that lost, by reasoning | Why |
|---|---|
| A full window shortens the beat | Every leader that the batch needs would have to hear of it, siblings' too, and searches would lose the beat's gain for each large batch. |
| Widen the window with the measured latency | Overload raises that too, so queues would grow when they should not. |
| Allow a batch more time | Clients that are already deployed would give up first. |

**Measured** once, on a busy host with the debug profile: the two batches were saved whole in 2.6 s and 12.9 s. They are allowed 8 s and 21 s.

**Test.** `a_large_batch_takes_little_longer_on_a_long_beat_even_if_its_gateway_keeps_none`, in virtual time.
