# Imports and creates were refused beside one dead server of three

**Found.** An independent test of operations killed one server of three. Imports were refused at once, and creates once the other two had restarted.

**Cause.** A new group names each member's incarnation, which was taken only from heartbeats heard since the server started. And an import needed three able servers, at its start and after a loss.

**Fix.** A minority of a new group's members may have the incarnation that the server saved as their witness. If that has ended since, the member is replaced like any lost disk.
An import with two able servers builds on those, and gives each partition's third replica to a server that is absent. It also outlives one of three. It still succeeds only once a majority
has every row (401).

**Cost.** Such a collection has two copies until the third server returns, as every other has. It has the partitions of an import on two servers.

**What is left.** An import is still refused if the third server's disk is full, or its `--plan` is for three. A server that has never heard of the dead one cannot name it, and refuses as before.

**Tests.** `test_two_servers_of_three_create_a_collection_after_they_have_restarted` and `test_two_servers_of_three_take_an_import` failed before the fix.
`two_servers_of_three_finish_an_import_and_the_third_gets_every_row_when_it_returns` was not run without it. It replaces half of a test, which required that import to fail.
