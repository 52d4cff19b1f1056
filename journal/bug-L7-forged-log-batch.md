# L7: chosen vectors forged a batch of the log

**How it showed.** A client sent only valid upserts. After a clean restart all three servers found their logs damaged and erased
them, and every collection was gone.

**Cause.** A batch's checksum has no secret, so a vector can hold a batch that is valid at some page of some file: a *decoy*.
Files were reused uncleared, and recovery tries every page, to tell damage from a tear. A decoy could also be met in the
remains of a torn batch. And a damaged log was erased at once.

**Fix.** A secret in the checksum would need a new format, and would protect nobody until the upgrade was finalized. Instead
recovery never gets to see a decoy. The writer can recognise one without knowing what it aims at, since it is a page that begins
with the magic and is not the first of its batch.
- A file that has held a decoy is removed and not reused. Recovery finds such files again after a restart, and does not append
  to one.
- A batch with a decoy is written and synced twice, first with the decoys spoilt. If the first write is torn there is no decoy.
  If the second is, the header and the records' lengths are whole, and recovery steps over the batch.
- An older build may have left decoys. One that claims an earlier position is ignored. One that claims a later position counts
  as a sign of damage only if its first record names the same incarnation as the last genuine record, which the API never shows.
- A damaged log is renamed to `set-aside-N-*`, and removed once the server votes everywhere again and every group has a leader.
- A write that reported a full disk may have landed, and was then repeated in the next file, which looked like damage. The first
  batch of a file may now take the place of the batch before it.
- A later review found that a log that was set aside could keep its disk too full for the rebuild, and so stay for ever. On a disk
  that is short of room it is now removed once every group has had a leader for five seconds.

**What is left** concerns only files that an older build wrote, at the first start of this one. A decoy is still believed if it
guesses the file, the very page at which the log ends, and the exact number of records, or if its author knows the incarnation.
The founder's first incarnation can be worked out from the cluster's id.

The old files need not be retired early. That start reads them all, and neither appends to nor reuses one in which a decoy claims a position that is still to come. After its first
append no decoy counts (`a_decoy_that_an_older_build_left_is_harmless_after_one_append`).

**Why that cannot be closed.** Take a lone server of an older build, and two runs. In one it saves a write, as the last batch of its log. In the other
it does not, and a client has left those very bytes in that page, which it can, since it knows the founder's incarnation. The files are then the same
(`such_a_decoy_leaves_the_same_files_as_a_batch_that_was_saved`). An older build writes nothing when it stops, no other file says where the log ends, and there is no peer to
ask. Promise 1 requires the batch in the first run, so any build believes it in the second, as the older build itself would at its next start.

| Narrowing it by | Why not |
|---|---|
| Dropping a tail that names another incarnation | A server that was found old and rebuilt has just such a tail. Two of those, upgraded together, would cost a partition two disks with no attacker at all. |
| Requiring a batch's padding to be zero | A long vector fills the page. |
| Keeping only what a peer has heard of | An entry that is on all three disks is saved with no witness. After a power cut all three would drop it. |

Since [format 7](format-floor.md) such a log is refused, unless the operator gives `--trust-old-log`.

**Tests.** In `store/tests/log.rs`: `a_record_cannot_forge_a_batch_for_the_next_use_of_its_file` and the three after it. In
`node/tests/scenarios/damaged_logs.rs`: `a_damaged_log_is_kept_until_the_server_has_been_rebuilt` and
`a_log_that_was_set_aside_does_not_keep_its_server_too_full_to_be_rebuilt`. The refusal is shown by
`a_log_from_before_format_4_is_refused_and_left_as_it_is_until_it_has_been_trusted_once`.

## Cost
No format changes. Each append compares eight bytes of each page. A batch with a decoy takes two syncs, and its file must be
replaced by a new one. A start reads the needed files twice. None of this was timed. A log that is set aside keeps its room on
the disk during the rebuild, unless that room is needed.
