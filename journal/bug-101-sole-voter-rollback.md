# 101: a volume from when its server was the sole voter answered alone

**Found by** an independent test of replication and membership.

**How it showed.** A cluster grew from one server to six. Server 0's volume was snapshotted while it still had the partition's only vote, and came
back after a power cut, before the other two voters. It returned a deleted id, lacked a saved one, and saved writes alone.

**Cause.** A group with one voter commits "by all", which needs no notary. So nothing about the step from one voter to more was notarised, and the
notaries, which were down at the time, vouched for the old disk. Any other old replica needs a second voter, which knows better. This one did not.

**Fix.** A disk that has a group's only vote, or will once it has applied its log, waits for every server (`consensus/src/probation.rs`). That covers the
metadata and revived groups too. No entry follows the change that adds a voter until that change is applied and its commit index synced. So whoever
has a later entry has heard a position that the old disk lacks.

**Cost.** A sole voter that restarts waits for every server, and not for most of its notaries. Writes pause for a sync as a group gains its second voter.

**Test.** `a_disk_from_when_it_had_the_only_vote_waits_for_every_server`.
