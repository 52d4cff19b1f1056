# W12: a partition that returns after a long outage has dangling edges for a moment (open)

**How it showed.** By reading [H3](bug-H3-full-memory.md)'s fix, which caused it, and then in
`known_issue_w12_a_partition_that_returns_after_long_answers_with_no_dangling_edge`. The other partitions go on freeing slots once one has
had no majority for 30 s. When it returns, it gets its leases before it has been told which slots, and has swept its edges to them.

**What a user sees.** Nothing, as far as we have found. A walk ignores an edge to a free slot, an edge to a reused one is only a poor edge, and a
hit is always read from its own partition. `check` waits for the sweep. But promise 13 forbids such an edge.

**Why it is open.** No fix was tried. Three things are wanted, and in general only two can be had. Let P be lost, Q free a slot that P points at,
and then Q be lost and P return. Either Q must not have freed the slot, and so grows without bound during an outage, which was H3. Or P must
stay silent until Q is back, although it has a majority, against promises 8 and 9. Or P has the edge.

The usual case, in which Q is up, could be closed: P would keep searches out until every partition that it can reach has answered it, as
a revived partition does ([W10](bug-W10-searches-after-a-revival.md)). That would lengthen the recovery from every long outage and restart.

H3's fix stays, because the old bug was worse: one lost partition ended with every upsert refused, everywhere.
