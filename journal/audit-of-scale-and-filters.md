# Checking filters, named vectors and the new import from outside

A model that wrote none of the code listed the [promises](../docs/guarantees.md), and checked them as a user, on real processes. **It found no lost write and no stale answer.** It found that some filtered searches
missed the target recall in full replies. Its servers had eight cores of a host whose load average was 30 to 310, so nothing here judges time.

## Findings

| Id | What was seen |
|---|---|
| 790 | With a random filter of 0.5% to 5%, queries that resemble only a part of a row had a recall of 0.855 to 0.942 at 94f333c2. At 778dea0f and 63fe8474 the worst was 0.92, at k = 1. |
| 791 | After 8bbdbdf7 the simulator's scripted faults kept a beat that no server had, since one of them failed with the real ones. |
| 792 | A filtered search stayed at rung 4 where the same query with no filter climbed to 7. With 30% matching, recall@10 was 0.937 ± 0.010 at 63fe8474. |
| 793 | An import did not end in 190 s while one server of five kept pausing. |

Recorded runs of faults and two upgrades from 5b5237a6, on 778dea0f, 94f333c2, 63fe8474 and the first build with named vectors, broke no rule of safety.
