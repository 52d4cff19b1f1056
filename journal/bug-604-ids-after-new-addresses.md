# An emptied server kept another's id, or answered no search

**Found.** Independent tests of operations and of replication rotated three servers' addresses and emptied one. Either two processes kept one id and none was ready, or the
server that had given its id back timed out on every search.

**Cause.** A moved server asked for its id for 2 s only, and never through its old address, where the only useful peer was. And search threads kept the first id that their server
had.

**Fix.** The question is relayed there too, and repeated until the move is recorded. A search thread whose server has a new id closes its connections, ends its searches and makes
a new engine.

**Cost.** A few messages a second from a server whose move is not recorded yet.

**Test.** `serving::an_emptied_server_gives_back_the_id_of_one_that_returns_late_among_rotated_addresses`. The new engine was checked only with the finder's script.
