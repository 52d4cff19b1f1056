# Checking a collection while it is written to

**Problem.** `check` waited until nothing changed, and had 600 s in all. A collection of billions is never at rest, and reading its records takes longer than that.

Each partition can be audited alone, but two findings compare partitions: an edge with its target's slot, and the directory with the records.

| Option, on paper | |
|---|---|
| Pause all writes, and clone every graph | Writes stall. And a write copies each slab that a clone shares, so the graphs would soon take twice their memory. |
| Audit twice, and report what persists | It reads every record twice, and a slot that is reused between the passes looks like damage. |
| Checksums for buckets of ids, until each has once balanced | At 7,500 writes a second it takes about five passes. |
| **Leaders note what changes** | Chosen. It takes one pass, and the result is exact. |

- **Edges.** An edge dangles if its target was free at the census, and has not been filled since.
- **The directory.** Each directory's last version at the start is its mark. Both checksums cover only versions up to the marks, which can only disappear. The directory
  lists those that it removed meanwhile, and a bit for each slot says whether the census still saw them.
- **Replicas** are compared at an entry that is yet to come. If one passes it before it hears, the next aim is twice as far ahead. [Bug 720](bug-720-check-at-two-billion.md) changed that, and the first of the limits below.
- **Orphans cannot be judged.** Evictions make some, and a leader looks for them only after many edits. They are reported apart.

A check still drains first, and turns to this only when it has seen clients' writes in five different seconds. A server then holds one clone at a time, and drops it before
it reads the records. The time-out now runs from the last progress.

**Limits.** A change of leader starts the check again, and it waits while a generation changes. The server that runs it holds two bits for each vector, 500 MB at 2B,
and neither they nor the clone are charged to `--memory` beforehand.
