# H25: Ctrl-C could leave the blocking Python client closed, or hung

**How it showed.** A loop of searches was interrupted 600 times, at moments a microsecond apart. After one of them every call raised "the client is
closed", although nobody had closed it.

**Cause.** Each call asked `Thread.is_alive` whether a fork had left the loop's thread behind. In Python 3.11, an exception inside that method marks
the thread as ended for good.

**Fix.** The client compares process ids (`blocking.py`).

**Test.** `test_ctrl_c_at_any_step_of_starting_a_call_leaves_the_client_open` failed without the fix.

**What a review broke.** Ctrl-C a few steps later made every further call hang. In a tight loop of calls, that took under 50 real signals. The caller and the loop's
thread shared a `concurrent.futures.Future`, whose lock stays held if an exception comes just as it has been taken. A signal's handler that closed the client could
hang too, and Ctrl-C in `close` could leave other threads' calls waiting for ever.

So the two threads now share no lock. An outcome comes back through a `SimpleQueue`, which is safe to interrupt, and the loop's thread ends by itself once it has
been asked to. The same loop then took 30,000 signals. Four tests in `tests/test_client.py` act at each step of a call or of `close` (see `at_step`), and all hung before.

Three more hangs were found after that, and each has a test there:

- A `RuntimeError` from a signal's handler was taken for a closed loop, and the call waited for ever. It is now raised, unless the loop is closed.
- Callers still shared a lock among themselves. A handler that waited for other threads' calls, as one does that shuts a program down, could be holding it.
  Now nobody waits for a lock. A caller that finds the client stopping withdraws its call, unless the loop has claimed it first, and so will end it.
- Ids whose iteration raised `SystemExit` ended the loop's thread. Now they end only their own call.

**Cost.** None was seen. On a busy host, a get of one id took about 0.6 ms of the client's CPU, as at e00af806.
