# W10: searches of a read-only collection contradicted its gets

**How it showed.** The audit's part `revive-behind`. After `--revive` had sealed a collection, a get showed an id's new vector or none,
and searches returned the old one for good. Some returned the old and the new in turn.

**Cause.** Gets were answered from a directory that had been worked out again, while searches walked the graph as it was left. That
still had the old vector of each write that was under way, or that the survivor had missed. Sealing also confirmed every provisional
vector at once, while other partitions still served the old ones. And a revived partition was searched before it knew whether it had
lost anything.

**Fix** (`replica/src/leader/relisting.rs`).
- A sealed partition sends its records to their directories, which say which of them no get returns. It discards those through its
  log, and is then *tidied*. Only a record of a deleted id, or with a lower version than another, is ever discarded.
- Searches keep out of a replica from its revival until it resumes, and from its seal until it is tidied. They are partial meanwhile,
  and name the partition.
- A partition gives out its records only once its seal has settled. So no get shows the outcome of an unfinished write while some
  replica can still be searched for the old vector. Provisional vectors are confirmed when the partition is tidied.

Refusing every search would have been simpler, but an export and an import of a large collection take hours.

**Tests.** The simulator's drill (`sim/src/revival.rs`) now searches for each id's last few vectors. Every hit must be what a get returns,
and the reply must become full. Without the discards, `a_collection_revived_from_a_replica_that_missed_writes_can_be_read_in_full` fails.
There are also `a_revived_partition_is_not_searched_until_it_has_heard_from_all_the_others` and
`a_read_only_collection_is_unchanged_by_a_second_revival`. No test shows the wait for the seal to settle. One run of `revive-behind` had 5
breaches before the fix, and one had none after it.

**Cost.**
- Searches of a sealed collection are partial until every partition has had a leader, and has read its records once. That time was not
  measured on a large collection. A revived partition is not searched while another partition is down. If that one is lost for good,
  both states last until `--revive` gives it up ([L14](bug-L14-no-survivor.md)).
- Each record's id, version and address cross the network twice, and not once.
- Format 4 has two more commands, two messages and two fields.
