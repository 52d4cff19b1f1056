# H12: the metadata's leader could panic as a drain ended

**How it showed.** By reading. It was not seen on real servers.

**Cause.** A new generation is planned on the servers that are up. That list is refreshed after the metadata is, so for a moment it
can name a server that has just been removed. Such a server no longer counts as draining, and `Metadata::with_zones` indexed the
servers with it.

**Fix.** `with_zones` leaves out a server that the metadata does not have, and so does the list for new partitions.

**Test.** `a_list_of_servers_from_before_a_drain_ended_can_still_be_given_its_zones`.

**Cost.** None.
