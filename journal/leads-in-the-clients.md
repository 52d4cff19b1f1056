# Leads in the clients and connectors

Independent tests of 54b9b63d left these suspicions, with no script. Each that could change or return the wrong points was followed up.

| Lead | Outcome |
|---|---|
| A bound of NaT deletes everything. A second `must` hides the first. | Fixed with [301](bug-301-null-condition-widens-a-write.md), whose tests have both. |
| `set_payload` with an Arrow column removes members. | Reproduced, and fixed as [331](bug-331-arrow-nulls-removed-members.md). |
| Groups with `mmr` or no query get 400. | Fixed with [310](bug-310-qdrant-differed-silently.md). |
| An empty `prefetch`, a threshold with no query, and a named vector beside the unnamed are ignored. | Fixed with 310: each is refused. |
| A score that equals the threshold is kept. `"3"` deletes point 3. `with_payload=["a.b"]` drops a scalar `a`. | Fixed with 310: each is as in the local mode. |
| Rust's `get` hides a lost partition. | Fixed with 113. |
| Qdrant's `set_payload` by filter, or an append, spans two collections. | Ruled out by reading. Since [306](bug-306-one-call-mixed-two-collections.md) every step names the collection's id. Before format 8 an append compares ids at its end. |
| Python's `timeout` starts before its sort. The Rust client does not refresh its servers while its only collection gives errors. A server leaves after 5 s. | Fixed with 314, 312 and 324. |

The rest were only read, and not reproduced. Each can make a call slow, partial, refused or unknown, and says so. None can change or return a wrong point.

- Searches that fetch payloads are partial beside hot overwrites.
- The Rust client hedges only a first attempt.
