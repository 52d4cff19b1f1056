# Planting ninety bugs in one build

## The problem
While the walk, the write path and the rule for old disks were replaced, the [planted bugs](simulator.md#planted-bugs) grew from 43 to 91. CI checks only that each patch still
applies. Nobody had run them all, since the script made an optimised build for each, and first ran 500 seeds with no bug, at 4 s each.

## Options
These were tried on 32 cores with a load of 100 to 220.

| Option | Outcome |
|---|---|
| Three scratch copies, with the patches in the order of their crates | After seven minutes none had finished its first build, and 91 were to follow. |
| A switch for each bug in the product's code | Not tried. The bugs would then ship. |
| **The script makes those switches from the patches** | One build had 85 bugs, and 60 had their verdict after seven minutes. It began with the dependencies built, and used more threads. |

The script finds the functions that a patch changes, and gives each both bodies, under a test of a variable. So the patches stay as short as they were. A constant cannot be switched so,
nor a function that returns an `impl`, and those patches still get a build each. Only the seed or the test that failed is run again with no bug.

## What the run found
At e7a5fe8, 86 were caught as they stood: 33 of them by seeds, of which the latest was 49.

| Bug | What happened | Now caught by |
|---|---|---|
| `follower-acks-early` | **Missed** by the test that it named. Probably a commit by two now waits for notaries, which hides it. But a commit by all rests on the acknowledgements alone. | The new `an_entry_that_only_the_leader_has_synced_is_not_committed` |
| `short-grant` | Seed 7 once caught it. We stopped the seeds after 6 minutes of CPU. Probably the grantors' confirmation of every answer now hides it. | The new `a_voter_that_is_cut_off_stops_answering_before_a_write_settles_without_it` |
| `crowded-zone`, `ignored-fence`, `ignored-hold` | Few seeds reach them, and we stopped after 5 minutes of CPU each. | Tests that existed, which their patches now name |

All five were then seen to be caught, and so were the eleven bugs of `scripts/check-unsafe --planted`.

**At 1ee3939 all 93 that there then were are caught,** the latest by seed 49. A run just before it missed `unchecked-forgetting`, but another run was overwriting its programs, and it was not repeated.
So give each run its own `--scratch`.

**Just after 2995d9d2, 93 of 94 were caught.** `revival-without-all` was missed, probably because other waits now hold its test's revival back too.
Its patch names a new test of `consensus` alone, which was seen to catch it.
