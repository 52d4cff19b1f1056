# 317: `LocalClient`'s servers outlived their program

**Found by** an independent test of the clients.

**How it showed.** A program with a forked worker was killed. Its server ran on, and the data could not be opened again.

**Cause.** The servers stop at the end of a pipe, and the orphaned worker held that open.

**Fix.** A forked process closes the pipe at once, by `os.register_at_fork`.

**Cost.** None. A process that C code forks without `exec` still holds the pipe.

**Test.** `test_local_servers_end_with_a_program_that_has_forked_workers`.
