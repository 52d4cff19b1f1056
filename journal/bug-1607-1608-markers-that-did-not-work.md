# 1607, 1608: a server had no working marker, and did not know

**Found by** an independent test of replication and storage.

**How it showed.** C was cut off, and A and B saved a delete and an insert. A's volume went back, and B's directory was moved aside. A full search then returned the deleted id
and lacked the new one. In 1607, three containers shared `--marker-dir`, and each had its volume at the same path. In 1608, writes to the marker's device stalled for 4 s as A started.

**Cause.** A marker that failed was the same as one that had nothing against the disk.

- Its file was named by the data's path alone, so the second keeper waited for the first one's lock for ever.
- The keeper sent what it had read only after it had opened, locked and synced its own file. The server waited a second for that, and then went on without.
- A review found more of the kind. Any other device number passed for another disk, a given `--marker-dir` was not checked, and the chart's marker went with its pod.

**Fix.**

| Question | Answer |
|---|---|
| Whose file? | The name also has the volume's identity, and a keeper that finds it locked takes the next name. Every file is read, as before, so those of fcdde5a4 still count, and that build reads the new ones. |
| What if it is unread? | It is sent straight after reading. Until then, or after a failure to read, only witnesses that know at first hand admit the server: not an emptied one, nor `end-wait`, nor one that has restarted. |
| Does it work? | The keeper reports once a second, and tries failed folders again. `status` names a server whose keeper is silent or failing, or whose marker is off, in memory, in a container's layer, in an `emptyDir`, or on the data's disk. That is traced through partitions, logical volumes, arrays, btrfs subvolumes and ZFS pools. |
| Where by default? | The chart gives each pod a second claim, and the image has a folder and a volume for it. The unit's folder was already the best that a host has. |

A marker in a poor place is still kept and read. It only ever counts against a disk, and one on the same disk does catch the rollback of a logical volume.

**Rejected.** To wait for an unread marker whatever the witnesses say: a hung home folder on NFS would stop every rolling restart. To accept a quorum of restarted witnesses: they may all be old, which is one
of the cases that the marker is for. To list a missing marker among the `warnings`: scripts wait until those are empty, and a host with one disk can do nothing about it. It is the field `no_marker`, and a line of `status`.

**Cost.** After a power cut, a server whose marker cannot be *read* waits until it can, or until it is given another `--marker-dir`. Each pod has a claim of 1 GiB more. Kubernetes lets no
StatefulSet gain a claim, so an older release goes on without one until its operator follows docs/kubernetes.md.

**Tests.** `servers_with_one_path_and_one_folder_each_have_a_marker_even_on_twin_volumes`, `an_unread_marker_gives_way_only_to_witnesses_that_kept_running`, and on real volumes
`test_a_marker_counts_though_its_device_stalls_at_the_start` and `test_status_names_each_server_that_has_no_marker`. Real btrfs, ZFS and LVM were not run: their tests use made-up tables of mounts.
