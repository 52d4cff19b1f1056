# Bug 2105: read replicas fill a disk again and again

**Found by** an independent test of growth and read replicas. On disks near their reserve, standing replicas gave way and were copied again at once. In one minute 110 were copied, and 41 of 60 small batches had refusals.

**Cause.** Their quota is a share of the free and held bytes, and ignores the reserve. Those for hot partitions tested no disk at all. For memory, adding and retiring had one threshold.

**Fix.** A server reports its reserve, from format 10. Read replicas of either kind may take half of what its voters leave above that. They give way at four fifths, which is before upserts are refused.
A server whose read replicas have given way, for disk or for memory, gets none for five minutes after it last lacked room (`cluster/src/read_replicas.rs`).

**Rejected.** Taking the quota's 30% of only the room above the reserve would leave small disks without read replicas that fit well.

**Cost.** A short lack of room costs five minutes of more hand-offs. A new leader of the metadata forgets that wait, but still adds only what fits.

**Tests.** `standing_replicas_give_way_before_a_disk_is_down_to_its_reserve_and_later_take_half_its_room` counts copies. `test_read_replicas_that_gave_way_do_not_fill_the_disk_again` was an expected failure that needed a race.
It now allows no new copy at all.
