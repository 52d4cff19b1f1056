# Searches and zones

**Problem.** With three zones 2 ms apart and clients in one, the Rust client's p50 went from 2 to 8 ms. Neither clients nor batons knew of zones, so two hops in three crossed them.

**Choice.** A server in the chooser's own zone has its load score lowered by enough to outweigh any gain elsewhere (`favour_own_zone`). Clients and batons both choose by that score, so nothing else changes, and faults, cold replicas and detours still come first.
The favour fades between scores of 0.65 and 0.95. Without that, a zone with all of the clients would overload while two stood idle.

**Cost.** The server with most of a query's neighbourhood may be in another zone, so a search makes somewhat more hand-offs, all of them near.

**What still crosses.** A reply waits for a majority of its leases' clocks, which is one round trip. It overlaps the walk.

**Not built:** finding a client's zone by timing. A name is what servers are given too, and does not waver on a busy host.

**Tests.** `batons_stay_in_their_coordinators_zone` in the simulator, whose random runs have zones in three seeds of seven, and `a_client_searches_in_its_own_zone_while_that_has_a_server`.
