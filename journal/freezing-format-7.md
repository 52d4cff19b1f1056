# Freezing format 7

## What the golden files lacked
Every type had its layout and samples. But the recorded log and the recorded data directory were of older formats, so no test would have noticed a later build that gave a command of
format 7 another effect. Both are now recorded in format 7 too, and the log has payloads and changes to them. Their first replay differed from the checkpoint in two numbers. The test had
counted entries from 2, where the group began at 3, which did not matter until forwarding pointers held log indexes.

A release was three steps by hand, and is now `scripts/release-format`. The rolling upgrade and a test of power cuts then use that commit's own build, which costs CI 11 minutes of CPU beside its other builds.

## The last reading of changed tests
A model that wrote none of the changes read each test that had been listed as replaced since 14884cc. It agreed with [the first reading](audit-of-aliases-and-backups.md#changed-tests), and mended what that had only noted.

| Change | Now |
|---|---|
| The lossy zone under `dot` counted from 0.66 s after grace | The promise itself is an expected failure of A1 again. As first written it failed on 1 item of 4,723, which any change could have hidden. So it also counts writes that stall past grace, as they do in 9 of 20 seeds. |
| A differing replica had only an empty slab | A second test has it differ in one vertex. The tombstone could not come back: even on a vertex that nobody writes, it halts the replica. |
| No Rust test counted values through a list | One does. |
| Scores are within three sigmas, and not to the bit | Left. The bits were those of a deleted scorer, and the bias and the spread are bounded. |
| A frozen server is one of two, and not of three | Left, and slightly weaker. Among three there is no burst to explain. |
| The API's fuzzing repeats a late scroll, count or delete by filter | As strict. Only a documented 504 is repeated, and only once the request's own deadline has run out. With no deadline it still fails. |
| The expected failure of F1 became an ordinary test | As strict, with the same set-up. |
| A search's wait for probes no longer counts a hedge's late start | Stricter for nine searches in ten, at 12 ms and not 16. For a coordinator's first twenty it is 18. A second round trip still fails it. |
