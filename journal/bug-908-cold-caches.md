# Bug 908: servers with cold caches failed searches of a heavy load

**Found by** a hold at 100M just after a restart, in which 10.8% of searches failed for a minute. A tester then read that `/readyz` did not wait for the cache.

**Causes.**
- A server was ready once its replicas had leases. So a rolling restart could leave two or three replicas of a partition cold, and searches keep away from a cold one only while two others are warm.
- Nothing was preloaded unasked unless all records fitted in half of the cache. Nor was a replica called cold unless all that waited would fit.
- Replicas were called cold one by one, and up to 100 ms after they had leases. But a holder walks all of its replicas, so the first warm one drew searches into the rest.

**Fix.** A starting server calls all of its replicas cold. Once they are loaded, so that the cache's budget is known, it preloads whatever searches' misses would have had preloaded: all records, if at least half fit.
Then it is warm, and ready. It is so after two minutes in any case (`node/src/member/warming.rs`).

Withholding leases until then would have been simpler. But the server could then not stand in for one that dies meanwhile, and after a power cut nobody would answer at all.

**Cost.** A restart takes as much longer as reading the records does. After a restart of all servers, a load balancer that goes by `/readyz` waits as long, though clients that call the servers are answered.
If the records take between one and two times the cache, idle collections' may fill it, and the others' then come in by misses. Beyond two times, nothing is preloaded, as before.

**Tests.** Three in `node/tests/scenarios/serving.rs`, in virtual time. `a_restarted_server_has_cached_its_records_when_it_is_ready` replaces a test that waited ever longer for the cache. `scripts/everyday restart` times a rolling restart.

With 1M vectors on six servers of one core, at 4,200 searches a second, it failed 0.19% on cores that other work shared, in bursts for want of a core, and 0.00% on quieter ones. No search of the first run read the disk. Caches of that size fill in a moment, so only a run at size can show the gain.
