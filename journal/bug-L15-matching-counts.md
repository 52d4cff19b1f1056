# L15: a revived partition took another history for its own

**How it showed.** A review doubted that equal outbox counts prove equal histories, and the simulator bore that out. A leader was cut off with
a delete in its log. Its successor saved another delete, whose message to the vector's partition had the same number. Then the other two disks
were lost. The revival committed the first delete, found that the counts agreed, and resumed. One id was then listed with no vector, so gets of it
failed, and the other's vector was never removed. The same could follow the choice between [two histories](../docs/recovery.md#two-histories).

**Cause.** The [comparison](bug-L2-revival-that-missed-writes.md) assumed that a survivor's log is a prefix of the one that was lost.

**Fix** (`replica/src/state/epochs.rs`). A leader's first entry begins an epoch with a random name. Batches and acks name the epoch and
the index that they follow from, and their receiver keeps those. A revived partition resumes only if its log has them all. Raft's terms would not
do, since a revival or an old disk can give one term two leaders. Nor would a hash of the messages, since the same `Put` may be stored at another address.

**Tests.** `a_deposed_leader_that_is_revived_does_not_take_its_successors_messages_for_its_own` fails without the fix. Two histories that
were both committed have only a unit test, in `epochs.rs`.

**Cost.** Format 4 has a command and four fields more. A batch or an ack grows by about 12 bytes. A partition keeps up to 64 of its own epochs and
8 of each other partition's, and a fork that is older than that goes by the counts alone. So does whatever was sent in format 3.
Measured for [the later fixes together](runs-to-d7f54cc.md#the-later-fixes), not for this one alone: at 20,000 searches a second the median write went from 48 ms to 57.

**Attack.** Only a revived partition consults the epochs, and no batch or ack waits for one, so they cannot seal or stall any other. A rolling
upgrade from e9ff9b4 under writes, then restarts, and then a revival from current replicas left the collection writable.
