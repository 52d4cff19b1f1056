# Salvaging points with no cluster

**Problem.** A revival needs a survivor's log, its router and a directory ([116](bug-116-damaged-only-survivor.md)). Each way to do without one inside a running cluster needed all servers to agree,
and one attempt misplaced writes. Yet a record holds its own id, revision, vector and payload.

**Chosen.** `trellis salvage` reads stopped directories and writes exports. It needs no agreement, and cannot harm its input.

One rule merges all evidence: an id's revisions only rise, so its highest known revision wins, whether that is a sound record, a removal, or only a mention (`replica/src/offline`).

| Source | Says |
|---|---|
| A checkpoint's graph | Which rows of its segments are live |
| Deliveries in the log | Later puts and removals. These come from committed outboxes, so they count even if their own entry is not known to be committed. |
| Committed intents in the log | That a revision was replaced, and by what, even if the partitions that store either are lost |
| A directory | Each id's revision, which names the points that are missing and rules out deleted ones |

**With no log there is no manifest,** and a blob's length, salt and block size are only in that. They are worked out from the file (`store/src/blob/identify.rs`): a CRC run backwards gives each block's salt, and the length is
the one of about 4,000 that gives the hash in the file's name. A segment has no header, so it is known by plausible records in every sound block (`store/src/records/unlisted.rs`).
A directory's table passes that test, since small integers are finite floats, and so is ruled out first. In doubt a file is reported and skipped.

**Cut files.** With no log and a partition's files cut short, nothing was written: "a stored payload is malformed". Where a segment's payloads begin was inferred from the file's length, and from taking a bad block for one
of records. A wrong guess could as well have given a point another's payload. Now only a sound block marks the end of the records. If bad blocks hide it, each place is tried, and it counts only if no other gives well-formed payloads.
A test of eight kinds of damage to each file and each group of files, with and without the log, failed in that way. It and reading found these siblings:

- A directory's table that was cut was not read at all, and the report did not say when missing ids could not be named.
- With no manifest, a flipped bit was not corrected, and a damaged segment was not named.
- A log whose end was cut could look whole, and hide the checkpoint that had replaced the one it names.
- One payload that could not be decoded ended the whole collection.

**Not built.**

- Using the graph with no manifest. That needs the order of its layers and each segment's number, which a long blob's salt does not give. The directories rule out deleted points instead. Where an id's directory is lost too, it is listed as unconfirmed.
- Correcting a bit of the log, whose checksum is not linear. A bad batch is skipped.
- Writing out a vector whose payload is lost. Its id is listed as missing.
- Doing without both enrolment files. Any other server's directory supplies them.

**Exports.** `export --allow-partial` gets a failed batch's points one by one, and leaves out those that time out while a partition is known to be damaged. At first they were awaited in order, so each bad point held up the sound ones behind it,
and a collection with twelve bad blocks took over 180 s. Out of order the whole test takes 66 s. A reply that names bad points would be quicker, but needs a new format, which a damaged cluster may be unable to finalize.

**Tests.** `tests/known_issues/test_salvage.py`, and the four tests of 116 that were expected to fail.
