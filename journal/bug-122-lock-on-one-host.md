# 122: the directory's lock held only on one host

**How it showed.** Two lone servers ran on one directory, through two FUSE mounts that pass on the locks of files, as NFS does. Both saved points, and the next start found the log damaged.

**Cause.** A server locked the directory itself. Linux's NFS client sends a regular file's lock to the server, but keeps a directory's to itself.

**Fix.** A server locks the file `trellis.lock` too (`store/src/disk/lock.rs`). It keeps the directory's lock, which excludes a build of format 8 on the same host, and holds if somebody deletes the file.
A server that made the file removes it as it ends, since one that refuses a directory must leave it unchanged. The file is left out of `Disk::list`, so no snapshot of set-aside replicas links it. On a disk with no room for it the server starts all the same, since only a running server can delete points.

**Mounts that pass on no locks,** such as NFS with `nolock`, at first still let two servers in. On a network file system the holder now also changes the lock file's text five times a second (`store/src/disk/beacon.rs`).
A server that finds text there watches it for 4 s, and stays out if it changes. A holder that finds another's text stops. To refuse such mounts by their options was rejected: it would stop servers that run
alone on them, and FUSE shows no such option.

**Cost.** On a network file system, five small syncs a second. A start takes 0.4 s longer, or 4.4 s after a crash.

**What is left,** where no lock is passed on. A holder that is frozen for over 4 s while a second server starts may write for 0.2 s after it wakes. An older build changes no text. Real NFS has not been tried.

**Why it stays.** In one run the holder's host has lost power. In the other it is frozen. The second server sees the same files, which stand still for as long as it watches, and gets its lock in both, as it would from a mount that passes locks on.
After the power cut it must start by itself. Nor can it fence the holder: such a file system takes a write to an open file from any host, whatever has been renamed since.

| Option | Why not |
|---|---|
| The holder reads the text before each write | It can be frozen between the two. It also adds a round trip to every sync of the log. |
| The text names the holder's process, and the second server looks for it | That works only on one host, where the test runs and the bug does not arise. |
| The second server never takes over | Every crash on a network file system would need an operator, also where locks work. |

**Tests.** `either_lock_alone_keeps_a_server_out_and_a_server_holds_both`, and on two FUSE mounts `test_a_second_server_stays_out_of_a_directory_whose_mounts_pass_on_no_locks`.
