# Bugs 5151 and 5152: a starved server led again too soon, and was blamed on its disk

**Found by** a run at 100M on ten machines, at 41af9798. No request failed for either.

**5151.** A server that looked well once it was spared relapsed within 1.2 s of each return, and four leaderships went back to it each time. The [wait to lead](fitness.md#forgiving) doubles only once it has run out,
so the wait to serve outgrew it. It is now at least a quarter longer than that. Test: `a_server_that_starves_whenever_it_serves_never_gets_to_lead`.

**5152.** `status` said that a server which kept being stopped had a slow disk, since its syncs end late too. A shortage of CPU is now named first. No test has both signs at once.
