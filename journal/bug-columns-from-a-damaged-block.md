# A damaged block gave points the filter values of others

**Seen.** The audit's first runs with filters and damaged disks had four wrong full replies: two hits that did not match, and two short replies that lacked a match.
All came within 5 s of a restart on a damaged disk. No release had the bug.

**Cause.** A segment's cursor noted which block it held before it had read it. If the read failed, the next row of that block was parsed from the block before.
Every older user of the cursor stops at the first error, or avoids bad blocks. The building of columns is the first that goes on.
The run also had a short time for erasure, which was suspected first, and had no part in it.

**Fix.** The block's number and its contents are assigned together, once the read has succeeded. `a_damaged_block_gives_no_point_the_values_of_another` fails without that.
