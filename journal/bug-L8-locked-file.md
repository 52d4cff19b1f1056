# L8: a locked file was taken for a missing one

**How it showed.** Any local user could `flock` the two enrolment files of two servers while they started. Each server then took
itself for new, joined again, and erased its log and blobs. 100 saved points of 100 were lost. The same user could read all the
data. A joining server also removed any file whose name began with `log-`.

**Cause.** The thread that frees removed files holds an exclusive lock, so `RealDisk` took any such lock to mean "removed".
Files were made with the default mode. Enrolling began by erasing.

**Fix.**
- A locked file counts as missing only if it has no name left. Otherwise it is used without the shared lock, and while any such
  handle is open no file is freed gradually.
- Files are created with mode 0600. An older file is made private when it is opened, and the directory at start. The `identity`
  file is never opened, because a change of mode would change its identity, and the server would take itself for a copy. It
  holds no data. A directory that is sticky or has subdirectories keeps its mode: it may be `/tmp`.
- Enrolling sets the log aside ([L7](bug-L7-forged-log-batch.md)) and keeps the blobs. A disk with a log never founds a cluster.
- The names of logs and blobs are matched exactly. A `tmp-N` that is not whole pages long is somebody else's.

**Tests.** In `store/src/disk/real.rs`: `a_file_that_another_program_has_locked_is_read_as_usual` and the two after it. In
`node/tests/scenarios/damaged_logs.rs`: `a_joining_server_removes_nothing_that_is_not_its_own`, and
`a_server_that_has_lost_its_enrolment_keeps_its_log_while_it_cannot_be_rebuilt`.

## Cost
One `fstat` for each file that is opened, which was not measured. Backups must run as the server's user or as root. No format
changes.
