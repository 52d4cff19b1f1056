# Erasing deleted points

## The problem
Six minutes after their deletion, 100 of 100 vectors could still be read from the files, and deleting 95% of a collection grew its disk. A deleted point was in four places:

| Where | Until |
|---|---|
| Its segment | a fifth of that was garbage |
| Its slot, as a code, and so in the graph's layers | the slot was reused and the layers were folded |
| The log | enough had been written after it |
| The log's spare files | they were written over |

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Overwrite the record in place | Blobs are immutable and named by their hash. Peers, the scrub and hard links rely on that. |
| A key for each record, which a delete destroys | The keys need erasing just the same, and each read must decrypt. |
| A deadline for each delete | It needs a time in the replicated state. Under steady deletes every segment is due anyway. |
| **Timers on what exists already** | |

## How it works
Three timers, which know nothing of each other, and store nothing. With T for `--erase-within-s`:

1. A round of reclaiming begins within T/10, and is overdue after another T/10. Freeing a slot overwrites its code.
2. Every T/3, a replica that has ever had a delete, and has changed, takes a checkpoint with a patience of 0. That rewrites each segment with any garbage, and folds the layers.
3. Every T/3, the log goes on in a new file and reuses none of the old. Their batches count as overdue, which already brings checkpoints and relogging.

A code is not overwritten by zeros. Those stand for the anchor, which is nearer to most queries than most vertices are, so scans would rank free slots first.

## Measured
With T of 60 s on three real servers, none of the 100 vectors was left after 90 s. After the mass delete the files fell from 149 to 94 MiB, where the script stops waiting.
Half of the simulator's seeds run with a T of 9 s.

## What it costs
A collection with steady deletes is rewritten three times in T. For 150M vectors on a server and a day, that is about 3 MB/s, by arithmetic. A restart starts the timers again:
to erase at each start instead would rewrite everything in every rolling upgrade.
