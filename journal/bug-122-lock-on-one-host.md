# 122: the directory's lock held only on one host

**How it showed.** Two lone servers ran on one directory, through two FUSE mounts that pass on the locks of files, as NFS does. Both saved points, and the next start found the log damaged.

**Cause.** A server locked the directory itself. Linux's NFS client sends a regular file's lock to the server, but keeps a directory's to itself.

**Fix.** A server locks the file `trellis.lock` too (`store/src/disk/lock.rs`). It keeps the directory's lock, which excludes a build of format 8 on the same host, and holds if somebody deletes the file.
A server that made the file removes it as it ends, since one that refuses a directory must leave it unchanged. The file is left out of `Disk::list`, so no snapshot of set-aside replicas links it. On a disk with no room for it the server starts all the same, since only a running server can delete points.

**What is left.** A mount with `nolock` or `local_lock` passes on no lock, and a build of format 8 on another host takes none that is passed on. Real NFS has not been tried.

**Test.** `either_lock_alone_keeps_a_server_out_and_a_server_holds_both`.
