# H21: `cluster down` returned before the servers had ended

**How it showed.** With a binary whose name did not start with "trellis", 9 of 30 runs of `cluster down && cluster start` failed with
"another server is using the data directory".

**Cause.** A process that is exiting has no command line, but still holds its files. It was told from a kernel thread, which has none
either, by its name.

**Fix** (`local/src/process.rs`). It is told by the kernel's flag for its own threads.

**Test.** `a_process_whose_last_thread_has_yet_to_end_is_exiting_whatever_its_name`.

**Cost.** If another program has been given the pid and is exiting too, a command waits for that.
