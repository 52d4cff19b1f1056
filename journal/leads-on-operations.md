# Leads on operations

An independent test of the operator's tools left these suspicions.

| Lead | Outcome |
|---|---|
| The chart cannot pass `--revive`, `--without-witness` or `--moved` | **True by reading, and fixed** by the value `flags`. It also could not stop a server to work on its files (`stopped`), name more than three servers in `--join`, or mount a directory for backups (`backupsClaim`). The test is `test_its_values_allow_a_revival_and_a_backup_to_a_directory`, written after the fix. Kubernetes itself was not run. |
| The unit makes a directory for backups read-only, and empties `/tmp` | **True by reading, and fixed.** `/var/backups/trellis` is writable. `/tmp` no longer is, so a backup there fails instead of vanishing. The unit also had no place for flags, or for S3's credentials. It passes `systemd-analyze verify`, and was not run. |
| A container's first process survives SIGABRT | **Reproduced and fixed.** The kernel drops the signal that the handler raises again, so that process now exits. `test_a_fatal_signal_ends_a_containers_first_process` fails without the fix. |
| `check_memory` ignores the log | **Reproduced, and open** as part of 510. With 266 MiB of log, and `--memory` lowered from 4 GiB to 128 MiB, a server peaked at 168 MiB, and then served at 93. Refusing to start would not be better, since only a running server shortens its log. |
| Giving a partition up goes by a stale list of servers | **Fixed already,** with 106: `Refounding::poll` waits for the same roll call. This was only read. |
| One partial search, just after an emptied server joined | **Not traced.** The reply said that it was partial, so it was not wrong. |
| Two "replica is damaged" lines after a power cut | **Not traced.** That was d7f54cc, on a volume that had been shut down under it, and its data was whole. |

## The alerts

`deploy/tests/test_monitoring.py` runs the shipped rules in a real Prometheus, beside a real cluster. It covered health, a lost majority, a total outage and the recovery.
It now also sees the alerts on searches and writes rise in the outage, and stay down for callers' mistakes. An alert counts once it is pending: the test does not wait out its `for`.
The six alerts on speed, recall, load, linking, certificates and refused connections are never provoked.
