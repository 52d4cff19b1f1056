# W11: a lost disk that came back gave stale answers

**How it showed.** In one of about 600 seeds of a test that swaps a volume back and forth. A server starts with an empty disk, and the leader
proposes to remove its member. Before that commits, the server starts with its real disk again. It answered for a second without
writes that had been saved.

**Cause.** It got a grant from a voter that had just restarted. For its first second such a voter does not know its holders, so it reports
every member instead. Once it had applied the removal, that left out the holder that it did know of.

**Fix.** It reports the members and its known holders (`consensus/src/lease.rs`).

**Test.** `a_lost_disk_that_comes_back_as_its_member_is_removed_gives_no_stale_answer` fails without the fix.

**A second restart** of the voter was left open, and is closed under [115](bug-115-waivers-clones-and-returned-disks.md).

**Cost.** Writes wait for such a grant to lapse. No format changes. Nothing was measured.
