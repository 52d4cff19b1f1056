# H13: upserts take a small, nearly full server past `--memory` (open)

**How it showed.** Three servers of 128 MiB held 144,000 vectors of 1,024 dimensions, in 121 MiB each. 12,000 upserts were all saved, and
took a server to 153 MiB, and to 138 once it was idle. The build of e9ff9b4 did the same.
In another run, which also rebuilt a server, the peak was 206 MiB.
Servers of 256 MiB that were about as full peaked at 263. These figures include about 20 MiB of the program's own pages.

**Cause.** Upserts are refused once replicas take 90% of the memory. On a small server the tenth that is left is less than the program,
the Raft logs' tails, requests and the allocator need. How much each takes was not measured.

**Why it is open.** No fix was tried. The plain one is to refuse upserts where placing stops, which leaves 32 MiB or a quarter. But a server
that a rebuild or an import has filled to that mark would then refuse every upsert, which was [H4](bug-H4-placement-ignores-memory.md).
Both marks would have to be lowered, and a server of 64 MiB would hold next to nothing.

**Test.** `known_issue_h13_upserts_keep_a_small_server_within_its_memory`.
