# Bug 1812: one bulk change gets the writes of other keys refused (open)

**Found by** an independent test of requests at the limits. While one call set 8 KB on 9,000 points, about 60% of another key's writes to another collection were refused.

**Likely cause,** from reading the code. All keys' waiting writes share one limit of 32 MiB (`replica/src/gateway`).

**No fix has been tried.** Give each key a share, as gets have.

**Test,** expected to fail: `test_a_bulk_change_gets_no_write_of_another_key_refused`.
