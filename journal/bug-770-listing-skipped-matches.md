# A scroll or a delete by filter could skip matches

**Found** by reading the code, while making a scan's listings shorter.

**Cause.** Each server gives its least 20,000 matching ids, and the listing goes on from the first id for which some server had no room. If all of a later server's ids lay
beyond that id, the later server's least took its place, and the matches between the two were never listed. That takes over 20,000 matches on one server, with ids that follow the vectors.

**Fix.** Ids beyond the cut are dropped before the next cut is made.

**Test.** `a_listing_goes_on_from_the_first_key_that_any_server_had_no_room_for`. The old order of steps goes on from 70, where 3 is right.
