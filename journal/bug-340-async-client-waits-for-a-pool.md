# Bug 340: the asynchronous client waited for the application's threads

**Found by** an independent test of the fix of 314, which caused it. With every worker of the loop's executor busy, a call of one row took 7.7 s. If the workers waited for such calls, all hung.

**Cause.** A call's input was prepared by `asyncio.to_thread`, in the pool that the application shares.

**Fix.** Each piece of that work gets a thread of its own. A pool of the client's own would still queue small calls behind large ones.

**Cost.** Starting a thread for each, which was not measured.

**Test.** `test_a_call_needs_none_of_the_applications_threads`.
