# Bug 5001: a relay swallowed probes of leases

**Found by** an independent test of faults under load. For up to 6.5 s after a cut had healed, 40 to 80% of the searches that were sent to that server got a 504. It showed after about one cut in seven.

**Cause.** Links that have been silent are gone round for 6 s. A relay takes the final receiver off a message and sends it on. Its link then saw a probe like any of its own, and sent just the round's number as a datagram.
So the answer came to the relay, which had not asked. A replica whose two grantors were both relayed never had its lease confirmed, and hedges saved its searches only until their budget was spent.
Two broken links from one server had the same effect for as long as they lasted.

**Fix.** Only a server's own probes go as datagrams. One that it relays goes on the link, with its asker's name.

**Elsewhere.** A search's scans and reads had just been made to ask no relayed server, since their calls cannot be relayed. After a cut that would have left partitions out, so such a server now gets one try.

**Cost.** None.

**Test.** `test_a_replica_whose_links_to_both_others_are_relayed_has_its_lease_confirmed`, which failed first.
