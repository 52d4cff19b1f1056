# Journal

Each page here records one design decision: the problem, the options, what was measured, and which guesses were wrong.
Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, which says how the parts fit together and defines
[Trellis's own words](../ARCHITECTURE.md#words).

A figure here was measured when its decision was made, often on a busy machine, and may be out of date. For the performance
of the whole system, see [docs/benchmarks.md](../docs/benchmarks.md).

## Searching
- [disk-layout.md](disk-layout.md): why codes and edges are in RAM, and searches read only full vectors from disk.
- [codes.md](codes.md): quantising to four bits a dimension, and where that is too coarse.
- [router.md](router.md): finding the nearest of 50,000 cells quickly.
- [hand-off-rule.md](hand-off-rule.md): when a search moves to another server, and why the graph has no entry point.
- [remote-scoring.md](remote-scoring.md): estimating the worth of a neighbour that is stored on another server.
- [walk-speed.md](walk-speed.md): where the CPU time of a graph walk goes.
- [reranking.md](reranking.md): which records to read, and why cached ones are used more freely.
- [stopping.md](stopping.md): how a search estimates its own recall, and so decides when to stop.
- [near-duplicates.md](near-duplicates.md): making codes fine enough to rank near duplicates, and keeping copies from filling the beam.
- [long-vectors.md](long-vectors.md): finding long vectors that win by dot product although they are stored far from the query.
- [recall-monitor.md](recall-monitor.md): measuring recall in production, and keeping it up as data and queries change.
- [other-data.md](other-data.md): what failed on data that Trellis was not tuned on.
- [second-baton.md](second-baton.md): when to hedge a search with a second baton, and which searches to refuse in an overload.
- [overload-and-slow-servers.md](overload-and-slow-servers.md): merging duplicate mechanisms for hedging, failure detection and load shedding.
- [client-protocol.md](client-protocol.md): streaming searches over gRPC, and failing over without making an overload worse.

## Building and placing the graph
- [bulk-build.md](bulk-build.md): building one graph on many servers.
- [partitioning.md](partitioning.md): grouping cells into partitions, and placing their replicas.
- [growth.md](growth.md): splitting and merging cells while a collection is in use.
- [rebalancing.md](rebalancing.md): moving replicas when servers join or are drained, and keeping their spread over zones.
- [hot-regions.md](hot-regions.md): choosing among replicas, and adding read replicas where searches concentrate.

## Writing
- [write-path.md](write-path.md): the directory of ids, and the outboxes between partitions.
- [overwrites.md](overwrites.md): why no search returns an id's old vector after another has returned the new, and why none waits for a commit.
- [directory.md](directory.md): resharding the directory when a collection gains partitions.
- [graph-upkeep.md](graph-upkeep.md): keeping recall up through many inserts and deletes, without rebuilding the graph.
- [slot-reuse.md](slot-reuse.md): freeing deleted vertices' slots so that no edge points at a reused one.
- [applying-under-searches.md](applying-under-searches.md): changing a graph while it is being searched, and reading from an overloaded disk.
- [control-thread.md](control-thread.md): what a write costs in CPU.

## Storage
- [log.md](log.md): making the log cheap to sync, and telling a torn write from corruption.
- [checkpoints.md](checkpoints.md): incremental checkpoints of a graph whose changes are scattered over every slab.
- [segments.md](segments.md): how records are laid out on disk, and how they are read.
- [record-cache.md](record-cache.md): a cache that halves the reads even though no query is repeated.
- [bursts.md](bursts.md): why a short stall of the disk failed a thousand searches.
- [memory.md](memory.md): fragmentation between slabs, and how much free memory a server must keep.

## Replication and faults
- [read-leases.md](read-leases.md): how every replica can answer searches without ever being stale.
- [old-disks.md](old-disks.md): detecting a disk that has come back empty or as an old copy.
- [slow-servers.md](slow-servers.md): routing around a server that is slow, losing packets, partly cut off, or starting.
- [recovery.md](recovery.md): repairing damaged files, and surviving full disks, without an operator.
- [metadata.md](metadata.md): what the cluster's metadata holds, and why searches and writes never wait for it.
- [collection-life-cycle.md](collection-life-cycle.md): dropping a collection that cut-off servers still serve, and making a 404 linearizable.

## Operating
- [security.md](security.md): TLS on one port, how servers authenticate each other, and what that costs.
- [hostile-requests.md](hostile-requests.md): bounding the memory, sockets and time that a client can take, and refusing other sites' web pages.
- [attacks-on-the-limits.md](attacks-on-the-limits.md): floods with no key and with a read-only one, and what they broke.
- [python-and-page.md](python-and-page.md): a Python client whose failures cannot be overlooked, and a status page that uses only the public API.
- [upgrades.md](upgrades.md): one format version for the cluster, golden files, and stopping at data that cannot be decoded.
- [export.md](export.md): a backup that misses no id while vectors move, detecting damage to it, and refusing other versions.

## Testing and measuring
- [simulator.md](simulator.md): running a whole cluster on one thread, deterministically from a seed.
- [boundaries.md](boundaries.md): keeping storage out of the client, clocks out of the state machines, and the parts of a server separate.
- [words.md](words.md): replacing coined words with the field's terms, with a table for reading older commits.
- [unsafe-code.md](unsafe-code.md): what Miri and AddressSanitizer can and cannot see of each `unsafe` module.
- [bugs-found.md](bugs-found.md): what the fault tests found.
- [slow-log.md](slow-log.md): recording where slow searches' time goes, and giving each burst of them a cause.
- [load-generator.md](load-generator.md): measuring recall and latency while the collection is being written to.

## Where it stands
- [packets.md](packets.md): piggybacking acknowledgements, batching writes into fewer packets, and why batons are not batched.
- [scaling.md](scaling.md): 100M vectors, 40 machines and 200 servers, and why a search costs more in a larger cluster.
- [rivals.md](rivals.md): one graph compared with independent shards on the same engine, searching all shards or only the nearest.
- [baseline.md](baseline.md): the throughput of the first complete version, and what limited it.
- [where-it-stands.md](where-it-stands.md): what limits throughput now, and what to try next.
