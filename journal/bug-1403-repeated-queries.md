# Bug 1403: a few repeated queries counted as proof

**Found by** an independent test of recall. Sixteen lucky queries were repeated for 80 s. New queries of their kind then had a recall of 0.84, where they had 0.96 after a rest.

**Cause.** A repeat was dropped only within one batch. In each later one it was a new trial, which made its bins common and faded the stored rows' trials.

**Fix.** A client's trial carries a fingerprint of 16 bits, and the evidence remembers the last 8,000. So every server knows them, and they outlast a restart. Writes make it forget them as fast as they fade the counts.
A repeat goes into a table of its own, which can only raise a rung. [The baseline](bug-1401-1404-faint-rows.md) bounds whatever else traffic can do.

| Option | Verdict |
|---|---|
| A hash of the query | Not kept. Near copies escape it. The fingerprint is of its three nearest neighbours. |
| Drop repeats | Not kept. A popular query that misses could never raise its rung. |
| Count a repeat only while it misses | Not kept. In a stream from a finite pool, only misses would be counted in the end, and every rung would rise. |

**Cost.** A kind that only a few distinct queries make up no longer grows cheap. Nor does one whose queries all have the same three neighbours. One new query in nine is taken for a repeat once 8,000 are known, which takes 16 KB.

**Tests.** `repeated_queries_earn_nothing_until_the_data_has_changed`, `a_repeated_query_that_misses_raises_its_rung_...`, and the second half of `faint_and_rare_styles_...`, in which faint styles fell to 0.874 with the old evidence.
