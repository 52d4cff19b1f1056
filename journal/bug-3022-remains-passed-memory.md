# Bug 3022: late deletes moved payloads into memory

**Found by** an independent test of the fix of [bug 1002](bug-1002-late-delete-left-the-point.md). 12,000 late deletes of points with 30 KB of newer members took a server of 256 MiB to 498, and a backup then to 856.

**Cause.** A delete is never refused for memory, since it frees some. But a late one moves the newer members from the disk into its grave. A backup copied all of those at once, with no claim.

**Fix.** A delete that leaves remains is refused, with no `code`, while its directory's servers have no memory. That is judged once a second, in which a quick host
still reached 326 MiB, so each also draws on what its leader last had to spare. Remains are charged four times their size, since a checkpoint or a backup
copies and encodes them whole. With twice, the server still reached 369 MiB. A backup claims that memory before it copies them.

**Cost.** Such a delete waits until there is room, and a backup fails if its claim is refused. Remains last a day. Writing them to a backup in pieces would end the latter.

**Test.** `test_late_deletes_keep_newer_members_only_while_memory_has_room`.
