# A4: a lost partition reaches far (open)

**How it shows.** Ten servers hold 20,000 vectors of 32 dimensions in overlapping clusters. Two are killed, so that 3 of 40 partitions, with
7.6% of the vectors, have no majority. In four runs at 6564c74:

| | |
|---|---|
| Searches with none of their 100 nearest in a lost partition that are partial | 147 to 153 of 426 (35% to 36%) |
| Searches with one of their 10 nearest there that are full | 0 of 182 |
| Inserts that would be stored in a healthy partition, and are refused | 66 of 1,000 |

None of that is lateness. The deadline was a second, and in the three runs that were timed every reply came within 55 ms, and each of those partial
ones named only lost partitions. Three runs of cc1b5db had 146 to 154 partial and the same 66 refused, so the fixes since have changed nothing here.

No answer is wrong and nothing is lost. Neither half turned out to be a defect that a small change mends.

## Searches
**Cause.** A search cannot know that a partition has none of its nearest without looking. It goes there if edges or centroids suggest that it
might, and most such visits find nothing. A reply is partial if one of those visits could not be made.

This was measured on the search tests' collection of 16,000 vectors, by losing each of its 32 partitions in turn. Of 3,578 searches with none of
their 100 nearest in the lost partition, 290 were partial. To see where a healthy search goes, that partition was then given a server of its own.

| | The healthy search went there | It did not |
|---|---|---|
| Partial without it | 275 | 15 |
| Full without it | 32 | 3,256 |

So 95% of those partial replies do need the partition, as promise 9 defines that. The same was not measured on the ten servers.

**Tried.** `route.rs` marks a reply partial at half of the gain that causes a hand-off. Without that margin (`MISSED_SHARE` of 1) 287 were
partial instead of 290, so it was kept.

**Why it stayed open.** To call these replies full would be to vouch for a partition that the stopping rule wanted to see, and some would be wrong.
The cure is for healthy searches to make fewer fruitless visits at the same recall. That needs a better estimate of
[what a remote partition holds](remote-scoring.md), and was not attempted.

**Since then** [edges vote for hand-offs](even-effort.md), and fewer visits are fruitless. In one process, with 20,000 vectors made as the audit makes them, on ten servers,
three of the 40 partitions were lost in seven ways. Of 1,209 searches with none of their 100 nearest there, 43 were partial (3.6%). Full replies had a recall of 0.996.
That is `most_searches_that_are_far_from_three_lost_partitions_of_forty_stay_full`. It was not run on the old code.

## Inserts
**Cause.** An id's [directory entry](write-path.md) is in a partition chosen by a hash of the id, so each partition has an equal share of them.
Only that entry says whether the id exists, and where its vector is.

**Why it is open.** Without the entry an insert cannot be told from an overwrite. Saving it anyway would leave the old vector to be found after
its overwrite was acknowledged, and nothing would order two writes of the id. Putting the directory elsewhere only changes which loss stops those
ids, and gathering it in one group would make that group special. More replicas for directories than for vectors would narrow the gap, but that
is a new design, and was not attempted. The refusal is definite and names the partition, so the client can try again.

## Measured again, on real servers
At e7a5fe8 ten servers imported 20,000 vectors from the same distribution. Four pairs that shared three partitions were killed in turn. Each outage had 1,000
searches with a deadline of 20 s, and 2,000 inserts. A vector counted as lost if a search for it did not find it. A refused insert counted as belonging elsewhere if its vector was
then saved under one of five other ids.

| Vectors lost | 7.6% | 8.1% | 7.9% | 7.1% |
|---|---|---|---|---|
| Partial, of the searches with none of their 100 nearest lost | 37 of 643 | 36 of 667 | 46 of 624 | 36 of 679 |
| Full, of those with one of their 10 nearest lost | 0 of 161 | 1 of 148 | 2 of 159 | 1 of 130 |
| Recall of full replies, against all 20,000 | 0.999 | 0.998 | 0.998 | 0.996 |
| Refused, of the inserts that belong elsewhere | 149 of 1,831 | 111 of 1,841 | 164 of 1,842 | 137 of 1,875 |

So 5.9% of the far searches are partial, where 35% were. The price is that a few replies are now full although a true neighbour was lost. Of the inserts 7.6% are refused,
which is the lost share of the directory, as it was before.

## Tests
The one that is left runs in virtual time, and is expected to fail.
- `known_issue_a4_inserts_that_are_stored_outside_a_lost_partition_are_saved` loses one partition of five, and 85 of 387 are refused. It first
  checks that each of those has its directory entry there.

## Cost
None: nothing was changed.
