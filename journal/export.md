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
partition that is down fails the page. A leader adds the writes under way, because a client hears "saved" a moment before
the directory records it, and confirms that it still leads. It does not answer while its share is being handed over.

The price is up to two random reads for each vector. A million of 96 floats, on five servers with TLS that shared a busy
disk, took 29 s, and the client 65 MB of memory. `--parallel 16` in place of 4 took 33 s. The simulator does not list ids;
`tests/processes/export.rs` does, beside overwrites, growth and lost servers.

## Other versions
Every file had a magic number or a checksum, but one of another version looked damaged, and a server repairs damage by
erasing it and copying from its peers. An upgrade of all servers could have erased everything. Now a data directory has one
version, which is checked before anything is read. It is in the *name* of a file, so that damage cannot change it and
keep a server from repairing itself. Nothing is converted: [operations.md](../docs/operations.md#restarting-and-upgrading)
has the policy. No test notices a change to a format whose version was not raised.
