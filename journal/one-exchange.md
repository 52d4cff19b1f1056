# One exchange in each beat

**Problem.** On twenty servers of one core, writes took about 220 µs for each search, and on ten about 150. Applying them on read replicas was blamed for the difference.

**Method.** Ten and twenty real servers of one search thread held 2M `f16` vectors, on 16 cores of an EPYC without AVX-512 whose other cores were full, without link-time optimisation.
They took the skewed writes of their rated loads, and fewer searches. Ten had a core each, and twenty shared all 16. Switches changed on the running cluster.
Figures are for one server and one second. CPU is that of the control, log, lookup and linking threads. One setting's CPU varied by a tenth from window to window, and the counts by 2%.

| Twenty servers, 2,200 inserts a second | CPU, ms | Entries | Packets | Turns |
|---|--:|--:|--:|--:|
| A beat of 25 ms, as they had | 209 | 474 | 1,999 | 532 |
| A beat of 50 ms | 161 | 240 | 1,363 | 348 |

Applying entries was a fifth of the control thread. The rest was the beat's own packets, turns and entries, and twenty servers saw too many writes to be allowed the longest beat.
