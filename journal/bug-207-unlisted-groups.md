# Later groups were missed whole

**Found.** An independent study of recall. In one run, 17 full replies to 3,000 searches had no true hit.

**Cause.** In a partition of few groups the far ones set the usual distance, and went unlisted.

**Fix.** Such a partition lists its nearer groups too. The same run has no such reply.

**Cost.** Not measured by itself.

**Test.** `a_partition_that_has_only_a_few_later_groups_lists_them_all`.
