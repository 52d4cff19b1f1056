# L12: the local commands and `export` acted on the wrong data

| How it showed | Cause | Fix |
|---|---|---|
| A copy of a local cluster ran on the original's directories, so a delete in the copy destroyed the original. | `cluster.json` has absolute paths. | They are pointed into the directory that the file is in, certificates and keys too. A running server is still found if its directory was renamed. |
| `cluster start` said "Ready" when another cluster had its ports. | Any answer from the port counted. | It starts nothing unless every stopped server's port is free. An answer counts only once the server's own process holds its data directory, which it opens after its port. The cluster's id would not do, since a copy has the same one. |
| Of two `cluster up` at once, the loser deleted the winner's files. | `up` took no lock. | It locks the directory, as the other commands do. |
| `export` replaced a symbolic link or a pipe, and reported success. | It renamed its draft onto the path as given. | It follows links, and refuses anything but a regular file. |

**Tests.** In `trellis/tests/processes/identity.rs`:
`a_copy_of_a_local_cluster_runs_on_its_own_data_and_never_passes_for_the_original`,
`cluster_up_waits_for_another_in_the_same_directory_and_leaves_its_files_alone` and `an_export_writes_through_a_link_and_refuses_a_pipe`.

## Cost
A copy keeps the original's ports, so only one of the two runs at a time. An export cannot be piped, and never could. No format
changes, and no server's speed is touched.
