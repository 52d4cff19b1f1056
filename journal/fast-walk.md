# One walk, one trigger, one fallback

The walk of d7f54cc asked a fitted ensemble when to stop, and climbed a ladder of special scans. It was replaced by a slack, a trigger and
one queue of cells. On the 281 kinds of query in two thirds of `tests/hard`, imported on ten servers in one process, every kind reaches
0.95 at k of 1, 10 and 100.
