# Bugs 2301 and 2302: the Rust client's named searches fail beside a slow server (open)

**Found by** an independent test of clients under faults. With one server of three 40 ms away, 32% of searches with `using` timed out (2301). A client that started meanwhile failed all of them (2302). No search by the unnamed vector failed.

**Likely cause,** from reading the code. `search_any_server` (`client/src/search.rs`) makes one call in turn, with a patience of twice the deadline, so it neither hedges nor ejects. Before that, the client asks for the cluster's format
within the search's deadline. That call waits for every live server's usage, so it is dropped each time, and never remembered.

**No fix has been tried.** Send such searches in the stream like any other, and put the format in `Routes`.

**Tests,** expected to fail: `known_issue_2301_*` and `known_issue_2302_*`.
