# A test of requests at the limits, in pairs

**Problem.** The limits count one size each, while a request's cost is often the product of two. Bugs 1801 to 1816 were all found by hand, and `tests/floods.py` has one large request for each route, is timed, and is not run by CI.

**Design.** `tests/limit_calls.py` lists eighteen sizes, and makes a call for each pair that a verb has, on each of four collections. `tests/limit_protocols.py` spells a call in HTTP, gRPC and both of Qdrant's forms,
with as many items as its body has room for. `tests/test_limits.py` has a seed choose one call for each verb and protocol, and 24 callers send it at once, while another key searches and writes.

- **The cap is the kernel's record of the peak resident size,** which must stay within `--memory`. A cgroup would need root, and is laxer, since the kernel would drop the program's own pages first.
- **Nothing is timed.** The other key's searches have a long deadline, and none may fail. A write's deadline cannot be raised, so one in twenty may.
- **A call that is refused as invalid fails the test,** or a mistake in spelling it would go unseen.
- Callers hang up after 2 s, so what they began goes on beside the next calls.

**What it found.** Two other samples and about 110 chosen calls kept servers of 256 and 384 MiB within their memory, and the other key lost no search or write. A third sample took a server of 160 MiB to 164, which is
[bug 510](bug-510-nearly-full.md). The other key's only waits of over 0.7 s were [bug 5261](bug-5261-long-texts-hold-the-control-thread.md). At its usual size the server is never nearly full.

**What it lacks.** String ids, sparse vectors, versions and Qdrant's examples are not among the sizes, and it has one server.
