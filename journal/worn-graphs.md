# Why searches grew dearer after writes

## The problem
At 10M, searches took 117 steps after the import, and 149 after some minutes of the main job and a few faults. Recall rose with them, from 0.976 to 0.981.

## Wrong guesses
- **The recall monitor, or the faults.** Five real servers with 500,000 vectors took 100,000 inserts and 50,000 deletes, with no fault. Recall rose from 0.991 to 0.993, and no server's strictness passed 1.012.
- **That lost edges were not the cause.** In the `hard` example, the same history added only 2% through the slack that [grows with lost edges](even-effort.md). But its vertices still had 20.95 edges of 21, which arithmetic ruled out.

## The cause
The example's sweep searched lists that it had not sorted, so most edges to freed vertices stayed. Servers do not share that code. `mostly-deleted` therefore seemed to lack a tenth of its edges, lacked far more,
and scored 0.94. We had mended that with a slack that grew by five times the lacking share. With a sound sweep the case scores 0.998 with no such slack at all,
and the main job's history costs 111 steps with it and 91 without.

## The choice
Some of the slack is needed, since a worn graph is worse by more than its sightings show. These are counts from twenty servers in one process, with 4M stand-in vectors and the hand-off threshold of 10M.
In the worn graph 12% of the rows were deleted, swept and inserted again, so the truth is the same. There are 1,000 ordinary queries, and 500 of the sparsest twentieth.

| | Recall; sparsest | Steps | Hand-offs | Codes scanned for the sparsest |
|---|---|---|---|---|
| Imported | 0.9736; 0.9702 | 128 | 1.00 | 5,400 |
| Worn, with no more slack | 0.9683; 0.9624 | 129 | 0.94 | 6,000 |
| **Worn, 2.5 times the lacking share** | 0.9726; 0.9682 | 145 | 1.02 | 11,400 |
| Worn, 5 times | 0.9771; 0.9744 | 162 | 1.08 | 18,800 |

The second row is free, but at 10M the sparsest queries begin at 0.958, and it would leave them nothing. **So a worn graph still costs an eighth more steps, for the same recall.**

The last column probably explains the searches that failed with every server up. About one in a thousand uses up its steps, and then scans up to a million codes, which a loaded server may not finish in time.
Those fallbacks are needed: the six that we traced had found 3 to 9 of their ten results by walking.

## What did not make the graph better
An import of 330,000 took 70,000 inserts and 35,000 deletes. This is the recall of the sparsest fifth, in 2,000 queries with no added slack, each at 172 to 174 steps. The import alone has 0.9855.

| Linking | Recall |
|---|---|
| As it is | 0.9798 |
| An edge that is within its target's radius is never covered | 0.9801 |
| Back-edges demote hubs 1.6 times as much | 0.9800 |
| Both, and a remote edge is evicted only if few are local | 0.9807 |
| All 21 neighbours are offered an edge back, not 15 | 0.9803 |
| The walk expands within 20% of the 32nd, not 5% | 0.9800 |
| It hands off for a quarter of the votes | 0.9805 |
| The last three together | 0.9820 |

New vertices are missed in 2.7% of cases, and the last row brings that to 1.6%. But the old ones, which are most, stay at 1.8% whatever linking does, against 1.45% in the import.
By estimate, the last row would cost the main job as much in linking as it saves in searches.

## Replacing everything
    trellis bench load --rows 300k --seed 92
    trellis bench replace --times 2 --count 3k --deadline-ms 2000

On five real servers with the chosen slack, recall was 0.988 after one pass and 0.989 after two, against 0.991 for a fresh import. Vertices settled at 18.9 edges.
Searches took 103 and 104 steps against 80, **which is 1.30 times where the aim is 1.2.**
