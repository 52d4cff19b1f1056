# What a vote is worth

## The problem
A search hands off when its remote candidates have enough votes, and a large collection needs up to 2.7 times as many. That was fitted to the stand-in.
With that threshold, midpoints of 2.5M uniform vectors of 12 dimensions had a recall of **0.913** on twenty servers, even after [a first correction](even-effort.md#few-dimensions-found-late).

    python -m hard export CASES uniform-12-large
    cargo run --release -p trellis-search --example hard -- --servers 20 CASES/uniform-12-large

## The cause
Temporary probes recorded each first holder's votes, and how many true results its server lacked.

| Queries | Votes for each remote result | Rarity | Gap from the 10th to the 30th, in scales | The home's centroid, in scales |
|---|---|---|---|---|
| Uniform in 12 dimensions, midpoints | 20 | 0.49 | 0.23 | 1.9 |
| `counts-f16` | 32 | 0.43 | 0.22 | 1.4 |
| Stand-in at 4M, ordinary | 74 | 0.33 | 0.13 | 1.2 |
| Stand-in at 4M, midpoints | 214 | 0.24 | | 0.8 |
| Common words | 360 | 0.26 | | 1.0 |

*Rarity* is the mean of one over the sightings of the best 30. A candidate votes by its sightings, but in few dimensions the results have few too. Over eighteen kinds, a Poisson
regression put the remote results at votes / 74 × (rarity / 0.31)^2.5 × (steps / 64)^0.37. That underestimates no kind by more than 1.4 times, where the votes alone do by 2.5.

## Options
All have the highest threshold, so they stand for any larger collection, in which fewer queries are near a border. There are 500 midpoints, and 1,000 ordinary queries of the stand-in at 4M on twenty servers.

| Votes count for more by | Midpoints' recall | The stand-in's hand-offs; recall |
|---|---|---|
| The centroid's distance, as before | 0.913 | 1.00; 0.974 |
| The regression's power of rarity | 0.909 | |
| ... with the threshold of a small collection | 0.939 | |
| Nothing, with a 27th of the threshold | 0.955 | |
| Rarity × gap, which also adds slack | 0.954 | 1.07; 0.976 |
| Rarity × gap × distance, likewise | 0.957 | 1.03; 0.975 |
| **Rarity × gap × distance², likewise** | **0.962** | 1.04; 0.975 |

**We wanted a rule that holds by construction, and this is still a fit.** A calibrated estimate is not enough. The stand-in at 10M leaves up to 0.7 results behind in a search, and can afford to, because few of its
searches end near the threshold. Nearly all midpoints do, and their walks miss 2.6% even on one server. A threshold that is safe for all would cost the stand-in over a quarter more hand-offs.
At least none of the three signs weakens as a collection grows.

Uniform vectors of 8 dimensions at 6M, which were not fitted to, have 0.997 and had 0.994. They now make 1.6 times the hand-offs, for nothing.
