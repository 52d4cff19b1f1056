# Running every test in under 15 minutes

**Problem.** `scripts/test` took 30.5 minutes on 32 cores, ran its stages in series, and stopped at the first failure. No check was to be dropped, and nothing retried.

## What it does now
It compiles and lints, then tests in lanes, and then runs alone what needs a quiet host. These are minutes in a fresh clone, on a quiet host of 32 cores, from one run of each.

| | 5b5237a6 | 3dbf0140 | Its CPU |
|---|---|---|---|
| Builds and lints; now Miri too | 5.4 | 4.6 | 133 |
| Rust's tests | 7.1, with Miri | 4.5, beside the next three | 99 |
| AddressSanitizer | 2.0 | 1.2 | 1 |
| Python's tests | 7.2 | 5.0 | 14 |
| Isolated faults | 3.6 | 3.9 | 15 |
| Timed tests, alone | | 0.3 | |
| The audit, alone | 5.3 | 1.7 | 5 |
| **In all** | **30.5** | **11.6** | |

The second run had 2,428 tests, of which five failed. Its target folder took 8.7 GB. The cache had no compiled dependencies yet for the release build, the lints or Miri.
CPU leaves out servers that outlive the command that started them. The changes were timed together, and not one by one. A run with empty caches has not been timed, and on two cores only the order of the stages was tried.

## Choices
- **Lanes by priority, not by fixed cores.** Tests in virtual time take 78 of those 99 CPU-minutes, and have no deadlines. They run under `SCHED_IDLE`, on whatever the real servers leave.
  Fixed cores were not tried: they would deny a server's bursts the cores that another lane leaves idle.
- **No network namespaces for the lanes.** They need root, and the harnesses' claims on ports already hold between processes.
- **nextest** runs all binaries at once, and names a test that hangs. The search crate's tests share graphs within a process, so they stay with `cargo test`.
- **Compiled dependencies are kept as an archive,** which a fresh clone unpacks into its target folder. Cargo then checks each by version, features and compiler. Trellis's own crates are never kept,
  since Cargo judges those by the times of their files. For that reason clones do not share a target folder either.
- **Python environments are kept without the client,** which an editable install would tie to one clone.
- **The build from which upgrades roll is optimised.** That costs 42 CPU-minutes, once. At a load of over 100, three tests ran out of their 180 s to import into 54b9b63d unoptimised. Against 5b5237a6 optimised they took 21 to 35 s.
- **The audit's runs go four at a time.** The host was busy in 20 of their seconds: 6 of 25, 6 of 62, 6 of 79, 2 of 25, and none in the other four runs. No figure fell short in those or any other seconds,
  so nothing was excused. The share with one run at a time has not been measured. The log ends with each run's busy seconds and excused figures.

## One crate
With dependencies already built, at a load of 50 to 80 and with four test threads, `scripts/check store` took 59 s, and 17 s after an edit of a comment.
`scripts/check search` took 330 s, and 270 s again, which misses its aim of three minutes. Nearly all of that is its tests, which need 20 CPU-minutes. It has not been timed on a quiet host.

## Flaky tests
| Test | What was found |
|---|---|
| `test_a_server_that_has_just_restarted_refuses_no_write` | It failed 11 times in 32 under load, by a real bug: [635](bug-635-reply-to-the-old-boot.md). |
| Peaks of memory | They were to move to the release build. But the least margins are 13 of 84 MiB and 15 of 128, so they keep the build with assertions, and print their margins. |
| Shedding, bursts and the client's failover | They assume a host with cores to spare, and now run alone. Failover still uses real clocks. |
| `Lab.start`, and full disks | They wait for the port, and claim it. |
| The README's example | A mirror of Hugging Face refused its model. A commoner one then stands in, with a warning. Its raw token embeddings put the frying pan before the scarf, so it is distilled as model2vec does it. |
| The rolling upgrade under load | It had one partial reply in the run above, and is unchanged. The same programs then passed it 12 times of 12, on a busier host. In the failure, seven of its eight restarted servers, of both builds, were taken for too slow within 0.7 s of starting, for up to 8.5 s. One was again while the next server stopped. The cause is not known. It is bug 636. Running fewer real-server tests at once was tried and taken back, since it would only hide this. |

Still judged by the wall clock are the waits in `tests/known_issues`, and the expected failures of 218 and 606. That of H13 still depends on a peak's coming about.

## Restored checks
- **Linking again.** Once linking searches could find fresh vertices, the test's two vertices found each other, and it passed with the second search taken out. A new test fails then.
- **Miri** runs every AVX-512 kernel: [unsafe-code.md](unsafe-code.md).
- **The 16 ms of `distant_servers.rs` are not restored,** since the product fails them. A coordinator's first 20 searches are allowed 18 ms, because it hedges them after 6. Two of 191 such searches waited over 16 ms,
  the longer for 16.1, and the other 1,514 searches for under 11. We suspect that early hedge, and have not traced it.
- **`-timely` is still off.** The run above would have passed with it, but one run does not show how often chance fails it. With other builds on the host, four of the eight runs would have failed. `scripts/audit --faults -timely` tries it.

## A crowded server's margin
`the_largest_requests_are_refused_by_a_server_that_has_no_room_for_them` failed once at f9f734c1: a get of 6.3 MiB was never served. Its server is given 20 MiB more than one start took, but the next start took 3 MiB more, which left under 1 MiB to spare.
Raising the 20 to 23 passed, and the outside check rightly called that looser. The size is now measured again at the final budget, and the 20 stands. Why starts differ by 3 MiB has not been traced.
