# Export, and files of another version

## The problem
A backup must not lose an id. But an overwrite may take an id to another partition at any moment, and growth moves many.

## Options
- **Read each partition's records in turn.** The reads are sequential, so this would be the fastest. But an id that moves
  from a partition that is yet to be read into one that has been is lost, with no sign. One that moves the other way comes
  twice, which `import` refuses. Not built.
- **Pin a snapshot of every partition first.** That shortens the window without closing it, and holds memory and files on
  every server for as long as the client takes. Not built.
- **List the directory in order of id, and `get` each id.** Chosen. An id keeps its place in that order wherever its
  vector goes, and a `get` is linearizable. Servers keep nothing between calls, so any call can be repeated on any other.

A page asks the leader of every directory for its ids from some id on, and ends where the shortest answer does. So one
partition that is down fails the page. A leader applies the writes under way to its page, because a client hears "saved" a
moment before the directory records it, and confirms that it still leads. It does not answer while its share is being handed over.

At first it only *added* the ids of the writes under way, deletes among them, so `/ids` listed an id for a moment after its
delete was saved. An export was not affected, since its `get` waits for the delete. A write whose intent is committed is certain
to finish, and every later `get` waits for it, so a page now shows each such id as it will be afterwards. A page could not miss a
saved id: the intent is in the leader's state before anyone is told "saved", and leaves it in the entry that records the id.

`count` does not have that hole. It is read from replicas that hold a lease, and a write is saved only when all of those have it.
It had another: a server that had not yet heard of a new generation added up only the partitions that it knew, and called 8
vectors of 100 current. It now sees from its peers' answers that it is behind, and says that its count is not current.

The price is up to two random reads for each vector. A million of 96 floats, on five servers with TLS that shared a busy
disk, took 29 s, and the client 65 MB of memory. `--parallel 16` in place of 4 took 33 s. The simulator does not list ids;
`tests/processes/export.rs` does, beside overwrites, growth and lost servers.

## Finding damage
An export had no checksum, so one with flipped bits restored with wrong vectors, and `check` was clean.

| Option | |
|---|---|
| Parquet's own CRC for each page | It covers neither the footer, which has the settings and the row counts, nor the pages' headers. |
| A hash of the decoded rows and the settings | It would survive a rewrite by another tool. But damaged pages would be decoded before they were judged, and it could be compared only at the end of a pass that decodes everything. |
| A second file, or bytes after the footer | The first gets separated from its export, and the second is no longer Parquet. |
| **XXH3-128 of every byte, in the footer's key-value metadata** | Chosen. It is computed while the file is written, with zeros in its own place. Verifying is one sequential read, before the cluster is contacted, so a refused restore has nothing to clean up. |

A checksum that is optional protects nothing once its key is damaged: the file would pass for another tool's. So a file counts
as an export if it has the checksum's key, the settings' key *or* the schema name `trellis`, and then it must verify. The tests
flip every bit of a file in turn, zero runs of up to 512 bytes at every offset, and cut it at every length. The price is that an
export which Arrow has rewritten keeps the keys and is refused, as is one from before checksums. `--skip-checksum` is for those.
The hash finds accidents. It is not a signature.

Looking for other ways in which a bad export could look whole found one. Every read names its collection, so if that was dropped
and created again, the export went on in the new one, and reported success with no rows. A collection now shows its `id`, and
an export compares it before it writes the footer.

## Columns that import does not know
They were dropped with no word, so a file whose ids were in `photo_id` was imported with row numbers. A warning would scroll past
in a job's log, and the import takes long enough that finding out afterwards is costly. So it is an error, with flags to name
the ids or to leave columns out. Row numbers need `--row-ids` whenever the file has any column beside its vectors, even one that is ignored.

## Other versions
Every file had a magic number or a checksum, but one of another version looked damaged, and a server repairs damage by
erasing it and copying from its peers. An upgrade of all servers could have erased everything. Now a data directory has one
version, which is checked before anything is read. It is in the *name* of a file, so that damage cannot change it and
keep a server from repairing itself. At first nothing was converted, and no test noticed a change to a format whose version was
not raised. [upgrades.md](upgrades.md) has what replaced that.

## In parts
With its servers' files in RAM, one export wrote 250,000 rows a second, and took 2.4 µs of its own CPU for each. So one machine needs over an hour for 2B, however many disks
serve it. Ranges of ids would have to be agreed among the machines, so each part lists all ids and gets those of its hash. The part is named in the footer, and `import` wants them all.
