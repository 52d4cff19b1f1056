# Bug 2105: read replicas fill a disk again and again (open)

**Found by** an independent test of growth and read replicas. On disks near their reserve, standing replicas gave way and were copied again at once. In one minute 110 were copied, and 41 of 60 small batches had refusals.

**Likely cause,** from reading the code. The quota is a share of the free and held bytes, and ignores the reserve (`cluster/src/standing.rs`).

**No fix has been tried.** Report free bytes less the reserve, and check that a copy fits.

**Test,** expected to fail: `test_read_replicas_that_gave_way_do_not_fill_the_disk_again`.
