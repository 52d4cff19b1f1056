# Journal

Why Trellis is as it is: each problem, the options, what was measured, and the wrong guesses. A figure dates from its
choice, and many were taken on a busy host. [docs/benchmarks.md](../docs/benchmarks.md) is about performance as a whole,
and [ARCHITECTURE.md](../ARCHITECTURE.md) says how the parts fit.

## Searching
- [disk-layout.md](disk-layout.md): codes and edges in RAM, and only full vectors on disk.
- [codes.md](codes.md): four bits a dimension, and where that is too coarse.
- [router.md](router.md): finding a point's cell among 50,000.
- [hand-off-rule.md](hand-off-rule.md): when to pass the baton, and why there is no entry point.
- [remote-scoring.md](remote-scoring.md): judging a neighbour that is on another server.
- [walk-speed.md](walk-speed.md): where a walk's time goes.
- [reranking.md](reranking.md): which records to look at, and why the cache has a say.
- [stopping.md](stopping.md): how a search judges for itself when it is done.
- [near-duplicates.md](near-duplicates.md): codes that can rank within a clump, and a beam that copies cannot crowd.
- [long-vectors.md](long-vectors.md): finding what wins by dot product from far away.
- [recall-monitor.md](recall-monitor.md): holding recall as data and queries change.
- [other-data.md](other-data.md): what failed on data that Trellis was not tuned on.
- [second-baton.md](second-baton.md): when to start a search again, and who gives way in overload.
- [overload-and-slow-servers.md](overload-and-slow-servers.md): one hedger, one failure detector and one shedder, where there were two of each.
- [client-protocol.md](client-protocol.md): streams, and failing over without making overload worse.

## Building and placing the graph
- [bulk-build.md](bulk-build.md): building one graph on many servers.
- [partitioning.md](partitioning.md): cutting cells into partitions, and placing their replicas.
- [growth.md](growth.md): splitting and merging cells while a collection serves.
- [rebalancing.md](rebalancing.md): moving replicas when servers join or are drained, and keeping their spread over zones.
- [hot-regions.md](hot-regions.md): choosing among replicas, and adding more where searches crowd.

## Writing
- [write-path.md](write-path.md): the directory of ids, and the outboxes between partitions.
- [overwrites.md](overwrites.md): why no search goes back to an id's old vector, and none waits for a commit.
- [directory.md](directory.md): sharing the ids out again when a collection gains partitions.
- [graph-upkeep.md](graph-upkeep.md): keeping the graph good under churn, without a rebuild.
- [slot-reuse.md](slot-reuse.md): freeing slots so that no edge points at a reused one.
- [applying-under-searches.md](applying-under-searches.md): changing a graph that is being searched, and reading an overloaded disk.
- [control-thread.md](control-thread.md): what a write costs in CPU.

## Storage
- [log.md](log.md): a cheap sync, and telling a tear from damage.
- [checkpoints.md](checkpoints.md): saving only what has changed in a graph whose every slab changes.
- [segments.md](segments.md): records on disk, and reading them.
- [record-cache.md](record-cache.md): halving the reads of searches that never repeat.
- [bursts.md](bursts.md): why a short stall of the disk failed a thousand searches.
- [memory.md](memory.md): holes between the slabs, and how much room the replicas must leave.

## Replication and faults
- [read-leases.md](read-leases.md): how every replica answers searches and none is stale.
- [old-disks.md](old-disks.md): noticing a disk that has come back empty or old.
- [slow-servers.md](slow-servers.md): doing without a server that is slow, losing packets, half cut off, or starting.
- [recovery.md](recovery.md): repairing damage, and surviving full disks, with no operator.
- [metadata.md](metadata.md): what the cluster agrees on, and why nothing waits for it.
- [collection-life-cycle.md](collection-life-cycle.md): dropping a collection that cut-off servers are serving, and being sure of a 404.

## Operating
- [security.md](security.md): TLS on one port, who counts as a server, and what it costs.
- [hostile-requests.md](hostile-requests.md): bounding the memory, sockets and time that a client can take, and keeping web pages out.
- [python-and-page.md](python-and-page.md): a client whose failures cannot be overlooked, and a page that is only a client.
- [upgrades.md](upgrades.md): one format version for the cluster, golden bytes, and stopping at what cannot be read.
- [export.md](export.md): a backup that misses nothing while ids move, finding damage in one, and refusing other versions.

## Testing and measuring
- [simulator.md](simulator.md): a whole cluster on one thread, from a seed.
- [boundaries.md](boundaries.md): keeping storage out of the client, clocks out of the state machines, and a server's parts apart.
- [words.md](words.md): the field's terms in place of coined ones, and the key to older commits.
- [unsafe-code.md](unsafe-code.md): what Miri and AddressSanitizer can and cannot see of each `unsafe` module.
- [bugs-found.md](bugs-found.md): what the fault tests found.
- [load-generator.md](load-generator.md): measuring a collection that changes under the measurement.

## Where it stands
- [packets.md](packets.md): acknowledgements that ride on messages, turns spaced by their packets, and why batons are not batched.
- [scaling.md](scaling.md): 100M vectors, 40 machines and 200 servers, and why a search costs more on more.
- [rivals.md](rivals.md): one graph against independent shards on the same engine, all searched or only the nearest.
- [baseline.md](baseline.md): the rated load of the first whole version, and what limited it.
- [where-it-stands.md](where-it-stands.md): what limits the main job now, and what to try next.
