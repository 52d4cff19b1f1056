# 624: a create was acknowledged, and its collection never worked

**Found by** the simulator, once a volume could fail to mount beside an unwitnessed rollback.

**How it showed.** A create reached a server that was waiting for its notaries. It succeeded when the volume was mounted, but its partition never had a leader.

**Cause.** A create named its members' incarnations as it arrived. By the time that the metadata had a leader, one was of an old disk and one of the bare mount point.

**Fix.** They are named when the create is first sent to a leader (`node/src/member/changes.rs`), as a generation's are.

**What is left.** Two of its disks that go after that are two lost disks, and need `--revive`.

**Cost.** None.

**Test.** `a_create_that_waits_for_a_volume_to_be_mounted_makes_a_collection_that_works`, seen to fail.
