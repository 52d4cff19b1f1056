# Spending effort where the misses are

## The problem

After [search-effort.md](search-effort.md), mean recall at 10M was 0.983 against a target of 0.95, and we expected that surplus to buy a third of a search.
It bought a ninth. **The surplus is in the mean, and the promise is for each kind of query.** By the distance of the true tenth neighbour, the sparsest
twentieth had 0.956 on ten servers and 0.950 on twenty. The densest tenth had almost no misses, but it also took only three tenths of the sparsest's steps.
On one server, a slack that leaves the worst tenth at 0.952 takes 92 steps. A C++ prototype took 101 for that, so the walk was already where it could be.

## Method

All figures are counts, from servers in one process, with no record cached. The stand-in is 10M f16 vectors of seed 7 and 12,000 queries, as one graph with a plan
for each size. Temporary probes logged each stride of a walk and each remote candidate, and regressions on those suggested the rules. Their constants were then
fitted by whole searches, on the stand-in and 42 cases of `tests/hard` with up to 300 queries a kind. Seventeen other cases were first run once the constants were fixed.
A hard kind's *work* is as in search-effort.md.

## Results

| Stand-in | Recall | Worst tenth; sparsest twentieth | Steps | Hand-offs | Reads | KB sent |
|---|---|---|---|---|---|---|
| 10 servers, before | 0.983 | 0.959; 0.956 | 127 | 0.42 | 17.5 | 2.9 |
| **10 servers** | 0.975 | 0.962; 0.962 | 113 | 0.37 | 14.8 | 2.6 |
| 20 servers, before | 0.979 | 0.954; 0.950 | 136 | 0.82 | 18.3 | 6.4 |
| **20 servers** | 0.971 | 0.957; 0.958 | 125 | 0.77 | 15.7 | 6.4 |

The first row's recalls were scored by distance, which f16 rounds, and have the 0.048 added that this cost on twenty servers.
Midpoints became dearer: 570 steps instead of 410, though 5.2% fall back instead of 8.7%.

| Hard kinds, imported | Kinds | Least recall before | Now | Work, geometric mean |
|---|---|---|---|---|
| Fitted, k = 10 | 156 | 0.941 | 0.960 | 1.01 times |
| Unseen, k = 10 | 76 | 0.971 | 0.977 | 1.07 times |
| The 48 weakest fitted, k = 1; 100, before the last two rules for reads and far queries | 48 | 0.963; 0.955 | 0.977; 0.970 | 1.08; 1.04 times |

**So hard data is no cheaper.** It is safer: `mostly-deleted` was under the target before.
At k = 1 and 100 the unseen kinds have at least 0.965. So have 56 kinds that were grown by upserts, at all three.

## Each change

To compare them, a search costs its steps, 100 for a hand-off and a little for its bytes, scaled to equal recall in the worst slices. Each was tried alone on twenty servers.

| Change | Why | That cost |
|---|---|---|
| The slack follows the harmonic mean of the best 30's sightings, not the mean of 16's | Of eleven features it predicted misses best. Rarely seen vertices show how many are unseen. | −3% |
| ... and only its square root | | −3% |
| The slack falls where the near centroids differ by much of the scale | The next best feature. Dense queries had recall to spare. | −7% |
| Later holders get more slack | They inherit sightings that say nothing of their own part. With 0.6 of the slack, they cost the sparsest 0.03. | −4% at 1.5 times; 1.2 is used |
| The slack grows with the edges that vertices lack | Sightings do not show what deletes have cut. | Nothing on an import. `mostly-deleted` rose from 0.941 to 0.95. |
| Candidates vote by their sightings squared, and those with several are kept longer | In logistic fits the power was 1.3 on text, 2.0 on the stand-in and 2.6 in few dimensions. | Nothing here. But one threshold now suits all: `counts-f16` loses 2.5% on unvisited servers, not 3.3%, so large collections can take a higher one. |
| A record on disk is read within 1.4 deviations, and a cached one within 1.8, where both had 2.7 | Reads are the limit in the ssd profile. | 17.5 reads to 13.9, for about 0.004 of recall |
| ... but only if the search has scanned nothing | With dot products whose large components cancel, a test fell to 0.925. | Back to 14.8 |
| A query that is twice as far as the trigger needs falls back after 48 steps, not 250 | | Nothing here. 4% less work on 55 hard kinds, at the same recall. |
| A walk that has reached all of its near cells needs 16 sightings to be an island, and 9 at k = 1 | Real text is flat, and not cut into islands. | Held-out sentences fall back in 24% of searches, not 52%, and scan 39,000 codes, not 87,000. Rare words do so more: 32%, not 27%. |

## Few dimensions, found late

The higher threshold for large collections had been tried only on the stand-in. So after it landed we made a case against it: 2.5M uniform vectors of 12 dimensions, on twenty servers.

| Recall of 500 queries | Ordinary | Midpoints |
|---|---|---|
| The old rules | 0.968 | 0.928 |
| ... with the threshold of 10M | 0.961 | 0.914 |
| The new rules | 0.960 | 0.910 |
| ... with the threshold of 10M, and fewer reads | 0.930 | 0.846 |
| **The new rules, and more votes where cells are deep** (91a11848) | 0.980 | 0.950 |

A walk there takes some 60 steps and meets few candidates, and the home's centroid is two scales away, where the stand-in's is 1.3. Votes now grow with that ratio.
The stand-in's hand-offs rose by 2%, which the tables above do not include. This rule was fitted to that one case, in a build with probes, and the hard cases were not run again.
**At 10M such midpoints are probably still short,** as they were before. No case that we ran from `tests/hard` is both large and of few dimensions, and it needs one.

## What failed

- **A better choice of the first server.** Weighing the near cells by the query's own scale, or more evenly, changed hand-offs by under 0.3%. Nor did it help the planner.
- **A better estimate of remote gain, again.** A logistic model of ten features, fitted to each kind by itself, lost 13.4% of the stand-in's remote results at a given number of hand-offs,
  where the votes lose 14.1%. What is left is chance, and only a remote vertex's code could remove it.
- **Handing off by the next server's own gain,** and not the sum of all that is left. It raised the mean by 0.001, and lowered the sparsest by 0.004.
- **Choosing among all servers,** and not the best partition's replicas: 0.6% fewer hand-offs.
- **A last visit to the coordinator,** for the candidates that point back to it. Made by searches of over 150 steps, it raised the sparsest by 0.009 for two steps. But it adds a visit
  to a quarter of all searches, and those are the slowest already. By estimate it saves 3%, so it was not kept.
- **A higher threshold for small collections.** `counts-f16` fell to 0.925. Every search of such a kind ends with votes just under the threshold, so the threshold is its loss.
- **A slack that grows with the steps.** Short walks then stop at once: the mean fell to 0.917.
- **Walking on instead of scanning, for flat data.** It took 5% more work.
- **Replaying one long walk's strides to judge other rules.** That overstated steps by 30%, since a stride is cut short at the slack. Only whole searches would do.

## What is left

- The monitor never lowers effort. A shadow search takes milliseconds, so a server sees about a hundred in three minutes, and the surplus is about as small as their error.
- Under the dot product with unequal lengths, every search of `recommendations`, `varied-norms-dot` and `long-100` falls back, and the scan adds at most 0.002. We found no sign that tells them from kinds that need it.
- At k = 1, 14 of the 48 weakest kinds still miss over 0.5% of their queries, where 16 did.
- The cases of over 400,000 rows, but for the stand-in, and those that need a language model or recordings were not run.
