# 512: four counts stalled a server's other calls

**Found by** an independent test of the core, on real processes.

**How it showed.** Four counts with a text filter ran over 4,000 payloads of 53 KB. Another collection's batch of searches, with a deadline of a second, took 16.5 s.

**Cause.** A scan of matches looked at the clock only between slabs, while it held one of the four threads that also parse large requests. It selected a whole replica's slabs in one go too.

**Fix.** A slab's tally can pause after any record, and selecting after any slab. So a scan gives its thread up every 20 ms, and one that has passed its deadline is not resumed.
In the finder's script that batch now takes at most 0.16 s (one run).

**Cost.** A tally that resumes reads its last chunk again. That was not measured.

**Test.** `a_count_can_pause_after_each_payload_of_a_slab`. It needs the new interface, so it was not seen to fail.
