# H25: Ctrl-C could leave the blocking Python client closed

**How it showed.** A loop of searches was interrupted 600 times, at moments a microsecond apart. After one of them every call raised "the client is
closed", although nobody had closed it.

**Cause.** Each call asked `Thread.is_alive` whether a fork had left the loop's thread behind. In Python 3.11, an exception inside that method marks
the thread as ended for good.

**Fix.** The client compares process ids (`blocking.py`).

**Test.** `test_ctrl_c_at_any_step_of_starting_a_call_leaves_the_client_open` failed without the fix.

**Cost.** None.
