# A5: twenty servers do not reliably carry 1.7 times the searches of ten (open)

**How it showed.** At e9ff9b4, with 10M vectors and one core for each server, ten servers answered 11,900 to 13,100 searches a second flat out, and
twenty 13,700 to 15,100: 1.14 times as many. The CPU for a search rose from 715 to 1,130 µs.

## Measured again, at fa4be0e
On a 32-core EPYC, with the set-up of `scripts/known-issue-scaling`, but a warm-up of 22 s, runs of 10 s and 1,500 samples. The sizes alternated.
Two clusters of ten ran at once: the first three rows are their means, and the rest are of the first.

| | 10 servers | 20 servers |
|---|---|---|
| Searches a second | 13,256, 11,043, 11,623 | 21,196, 19,215, 21,064 |
| CPU a search, µs | 718, 850, 814 | 887, 980, 893 |
| Recall | 0.973, 0.977, 0.976 | 0.975, 0.973, 0.973 |
| The search's own time in walks, µs | 535, 639, 611 | 632, 689, 629 |
| Steps, and codes scanned | 86, and 8,700 | 94, and 9,400 |
| Hand-offs | 0.57 | 1.10 |
| Control threads' CPU a search, µs | 11, 16, 15 | 22, 28, 22 |
| Cores busy | 9.5 | 18.8 |
| Busiest server over the mean | 1.01 to 1.02 | 1.02 to 1.03 |
| Seconds that the machine's cores waited for its host | 0.5, 25.7, 24.6 | 0.4, 9.5, 4.4 |

The three pairs give **1.60, 1.74 and 1.81**, and the medians 1.81. We do not count that as met. The host held up the last two runs of ten more
than those of twenty, and the only undisturbed pair is the one that gives 1.60.

It is far better than 1.14, and **we do not know why.** e9ff9b4 was not run beside it, so the machine may be part of it. The fix of
[W3](bug-W3-deadline.md), which limits the work of the costliest searches, is a guess.

## Where the extra CPU goes
In the undisturbed pair a search costs a quarter more on twenty, and 1.7 allows 18%.

- **About half is the walk.** It has a tenth more steps and codes, and twice the hand-offs, and each new holder has to begin.
- **The rest is outside the walk:** about 25 µs of the search threads' time in the kernel, 11 µs of the control threads, and 60 µs that we did not
  divide between passing batons and shadow searches.
- **No walk is done twice.** The steps that all servers counted are within 1% of those in the replies, so second batons cost next to nothing.
- **It is not imbalance, the disk or idling.** Both sizes keep 94% of their cores busy, and a search reads at most 0.03 blocks. An idle server takes
  1.7% of a core among ten, and 2.7% among twenty.
- `perf` shows nearly the same flat profile at both sizes. Sifting and the scoring kernel lead, with 6 to 8% each.

We found no defect to remove, and changed nothing.

**Test.** `scripts/known-issue-scaling` exits 1 while the medians give less than 1.7. The code is so near that line that a disturbed host can
make it pass, as it would have here. The promise itself is about separate machines, where nothing has been measured since the stopping rule.

**Cost.** None, since nothing was changed.
