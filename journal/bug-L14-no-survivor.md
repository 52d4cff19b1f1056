# L14: a group with no surviving replica could not be revived

**How it showed.** Three of five disks were lost, so that one partition had no replica left and others had one. `--revive` gave those
others a leader, but they waited for ever to compare themselves with the lost one. Nothing could be exported, since a list needs every
directory. Likewise the metadata stayed without a leader if all of its voters lost their disks, although every other server has a copy.

**Cause.** Only a replica could ask for a revival.

**Fix** (`node/src/member/refounding.rs`). A server with `--revive` asks about each group that has no leader and no replica there. If
*every* server answers three times that it has none and cannot start one, with the same version of the metadata, the group is founded
again. Its members' serials leap, so that none is taken for a former one.
- The metadata's first voter founds that group from its copy, which is then the newest. That counts as a [revival](bug-H2-metadata-majority.md).
- A partition gets a new, empty origin through the metadata's log. It seals itself, and so the [collection](bug-L2-revival-that-missed-writes.md).
  Its directory is worked out from the others' records, so an id survives if its vector does.
- It is never searched, so a search that needs it is partial. Under the dot product that is every search, since its long vectors are unknown.
- The pages of a list say that they are partial. That comes with the records, and not from the metadata, of which a server's copy may be old.
  A server refuses such a page unless the request allows it, so no older client or script can take it for a whole list. The export's file is marked too.

**Tests.** `what_survives_the_loss_of_a_whole_partition_can_be_exported` and `the_metadata_is_revived_from_a_copy_when_no_voter_survives` were
expected failures. Beside them are tests of a loss under load, of a last replica that is only down, and of the newest copy on a server that is
down. `what_is_left_after_the_loss_of_a_partition_never_passes_for_a_whole_backup` uses real processes. The guide was also followed on four,
five and nine real servers, the last losing five disks. Each time exactly the other partitions' vectors were rescued.

**Cost.**
- Format 4 has a command, three messages and four fields more. The poll for the metadata is sent even in format 3, if every server can read it.
- The collection takes no more writes, where those that did not need the lost partition used to go on.
- Every server must answer, so one that is dead must first be replaced or drained.
- `--revive` cannot tell three empty disks from three that failed to mount.
- A partition whose last replica has lost its files, but not its log, is not given up until that server's directory is emptied.

## Attacks
Each of these broke the fix, and has a test that fails without its remedy (`node/tests/scenarios/revival.rs`, `trellis/src/files/export.rs`).

| Attack | What happened | Now |
|---|---|---|
| The three volumes were only unmounted, and come back | The empty partition replaced each real replica. | The server exits before it saves the metadata that has the loss, and takes no snapshot of the empty partition. The guide says how to read the disk. |
| The three logs were only set aside | The partition was given up, which lets its servers remove those logs. | A server with such a log never says that it lacks a replica. |
| `--revive` stays in a unit file | It revived and gave up at any later loss. | It lapses once every group has had a leader for 3 s, and on a new disk, which may hide the one with the lapse. |
| The metadata's former voters come back | Their group acknowledged a create that no server ever saw. | A leader whose log lacks a revival that its copy has takes no command. |
| e9ff9b4 imports a partial export | It passed for whole. | The mark is in the settings, which that build then refuses. |

The Python client also dropped the `partial` of a get, and now returns it.

The cost is that a second revival needs a start without the flag in between, and that a damaged log must be moved away by hand before a partition is
given up. A flag still counts on a volume that is rolled back to before its lapse, until every group has a leader. In format 3 no revival is counted,
so the metadata's former voters are not noticed there.
