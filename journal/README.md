# Journal

Each page here records one design decision: the problem, the options, what was measured, and which guesses were wrong.
Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, which says how the parts fit together and defines
[Trellis's own words](../ARCHITECTURE.md#words).

A figure here was measured when its decision was made, often on a busy machine, and may be out of date. For the performance
of the whole system, see [docs/benchmarks.md](../docs/benchmarks.md). [runs-to-d7f54cc.md](runs-to-d7f54cc.md) has every run up to that release.
- [where-the-time-goes.md](where-the-time-goes.md): importing and searching 2B vectors on 144 machines, by phase and by part of a search, beside the limits.
- [runs-of-2d7b3099.md](runs-of-2d7b3099.md): the rated load against 5b5237a6, twenty servers against ten, and every hold that failed.
- [second-hold-at-100m.md](second-hold-at-100m.md): partial replies and the slowdown at 100M are mended, and what a cold start does to a rating.
- [runs-of-f9f734c1.md](runs-of-f9f734c1.md): the rated load against 5b5237a6 on a disturbed host, and the marketplace mix at 10M.
- [where-the-time-goes-on-one-host.md](where-the-time-goes-on-one-host.md): the holds and imports at 10M and 100M, by part of a search and by thread, beside their limits.
- [runs-of-b01cb7d9.md](runs-of-b01cb7d9.md): the rated load against 5b5237a6, three runs each.
- [runs-of-e7a5fe8.md](runs-of-e7a5fe8.md): the rated load, and the tail under faults, before the last tuning.
- [runs-after-d7f54cc.md](runs-after-d7f54cc.md): writes, backups, faults, filters, scaling and separate machines, each on an earlier build.

## Searching
- [fields-facets-and-orders.md](fields-facets-and-orders.md): dates, places and words in columns, facets and orders as scans, and pages at an offset.
- [scoped-keys.md](scoped-keys.md): API keys with a right and some collections, which follow their file.
- [versions.md](versions.md): versioned writes, with a stamp for each path and a grave for each delete.
- [query-pipeline.md](query-pipeline.md): one way from any protocol's search to its hits, with one charge of memory and one kind of grouping.
- [paging.md](paging.md): why later pages repeated hits and groups, and what stops that.
- [disk-layout.md](disk-layout.md): why codes and edges are in RAM, and searches read only full vectors from disk.
- [codes.md](codes.md): quantising to four bits a dimension, and where that is too coarse.
- [accessor.md](accessor.md): scoring, expanding and scanning in batches, and how far that is from the roofline.
- [slabs-of-format-7.md](slabs-of-format-7.md): edges that widen with their dictionary, radii, and opening older slabs.
- [router.md](router.md): finding the nearest of 50,000 cells quickly.
- [router-in-levels.md](router-in-levels.md): the same for a million cells, changing by differences, and what a client holds.
- [hand-off-rule.md](hand-off-rule.md): when a search moves to another server, and why the graph has no entry point.
- [remote-scoring.md](remote-scoring.md): estimating the worth of a neighbour that is stored on another server.
- [walk-speed.md](walk-speed.md): where the CPU time of a graph walk goes.
- [reranking.md](reranking.md): which records to read, and why cached ones are used more freely.
- [walk-machinery.md](walk-machinery.md): cards, a Bloom filter and where to prefetch, with each one's own gain and the roofline.
- [query-rounded-once.md](query-rounded-once.md): scoring with no state for a slab, the beam in registers, and why that gained an eighth and not two thirds.
- [lean-visit.md](lean-visit.md): one round for searches and linking, what each trim gained, and why better entries and strides gain nothing.
- [met-slabs.md](met-slabs.md): a table of the slabs that a walk meets, where a visit's work is beside its limit, and why scoring fewer codes gains nothing.
- [width.md](width.md): a search's CPU by rows, dimensions, k and metric, and beside SymphonyQG.
- [fast-walk.md](fast-walk.md): one walk, one trigger and one fallback, and the hand-off and rerank rules that go with them.
- [ladder.md](ladder.md): one ladder of effort, what each rung costs, and how lost partitions are judged on it.
- [fallback-tail.md](fallback-tail.md): why that walk lowered the rated load, and what to try.
- [first-hold-at-100m.md](first-hold-at-100m.md): what each group of changes gained on a cluster, and what stands between that and 50,000 a second.
- [search-effort.md](search-effort.md): fewer steps, scans and hand-offs, and why fallbacks could not be made much shorter.
- [even-effort.md](even-effort.md): moving effort from dense queries to sparse ones, and why the surplus of recall bought so little.
- [few-dimensions.md](few-dimensions.md): what a remote candidate's vote is worth, and why far more in few dimensions.
- [worn-graphs.md](worn-graphs.md): why searches grew dearer after writes, and what a worn graph really needs.
- [many-results-and-dot.md](many-results-and-dot.md): less slack for many results, a gain under the dot product that was taken back, and unreached cells.
- [stopping.md](stopping.md): the fitted ensemble that they replaced.
- [near-duplicates.md](near-duplicates.md): making codes fine enough to rank near duplicates, and keeping copies from filling the beam.
- [long-vectors.md](long-vectors.md): finding long vectors that win by dot product although they are stored far from the query.
- [leased-summaries.md](leased-summaries.md): leasing the lists of long vectors, so that no full reply rests on a stale one.
- [survey-of-changed-slabs.md](survey-of-changed-slabs.md): finding far groups at a cost that follows the writes, and not the size.
- [evidence.md](evidence.md): earning rungs by trials against exact truth, with stored rows as queries, and why the evidence is not in the metadata.
- [what-the-margin-buys.md](what-the-margin-buys.md): spending the recall above the target saves 6%, so the floor was made safer instead, and the fallback rarer at 100M.
- [spread-of-misses.md](spread-of-misses.md): why the first evidence made no search cheaper, and earning rungs by how evenly the misses are spread.
- [rungs-at-scale.md](rungs-at-scale.md): why the earned rung rises with the collection, what each setting buys at 100M, and a rung 4 with fewer hand-offs.
- [ladder-against-its-aims.md](ladder-against-its-aims.md): which of the ladder's six aims hold, and which have not been measured.
- [recall-monitor.md](recall-monitor.md): the monitor that this replaced, with one strictness for all searches.
- [shadow-budget.md](shadow-budget.md): holding the searches that measure recall to 0.5% of a core.
- [other-data.md](other-data.md): what failed on data that Trellis was not tuned on.
- [second-baton.md](second-baton.md): when to hedge a search with a second baton, and which searches to refuse in an overload.
- [scheduler.md](scheduler.md): one table and one fair queue for all that waits on a search thread.
- [lease-rounds.md](lease-rounds.md): confirming leases by rounds that a whole server shares, while the baton goes on.
- [drivers-and-workers.md](drivers-and-workers.md): why few threads have connections, and the rest share their walks.
- [fixed-costs.md](fixed-costs.md): messages, wake-ups and the event loop around a walk.
- [overload-and-slow-servers.md](overload-and-slow-servers.md): merging duplicate mechanisms for hedging, failure detection and load shedding.
- [near-saturation.md](near-saturation.md): what sets the p99 near saturation, and why the gate is still there.
- [threads-at-the-limit.md](threads-at-the-limit.md): layouts of threads and cores gain a tenth at most, since a host's idle third is mostly not there to be had.
- [waits-in-series.md](waits-in-series.md): what a search waits for, cores for each server, polling drivers, and a gate for each replica, which lost.
- [seats.md](seats.md): thirty switches changed at random in one run, and the core that each driver now has to itself.
- [patience.md](patience.md): what a search costs around its walk, and how long it waits to share that.
- [client-batches.md](client-batches.md): when a busy client lets searches linger, what the generator costs, and the batch call.
- [client-protocol.md](client-protocol.md): streaming searches over gRPC, and failing over without making an overload worse.

## Building and placing the graph
- [bulk-build.md](bulk-build.md): building one graph on many servers.
- [import-speed.md](import-speed.md): fewer and cheaper comparisons in an import, and why it does not demote hubs.
- [check-beside-writes.md](check-beside-writes.md): auditing partitions at different moments, without pausing writes.
- [import-for-billions.md](import-for-billions.md): many senders, a plan made beforehand, resuming, and numbers of 40 bits.
- [imports-beside-searches.md](imports-beside-searches.md): an import that leaves other collections their caches and their CPU time.
- [loading.md](loading.md): files as users have them, bad rows, and payloads in the bulk builder.
- [partitioning.md](partitioning.md): grouping cells into partitions, and placing their replicas.
- [planning-in-levels.md](planning-in-levels.md): doing that faster and better, and evening out the servers' work.
- [growth.md](growth.md): splitting and merging cells while a collection is in use.
- [rebalancing.md](rebalancing.md): moving replicas when servers join or are drained, and keeping their spread over zones.
- [ailing-servers.md](ailing-servers.md): moving replicas beside a server that is slow, hung or full.
- [standing-replicas.md](standing-replicas.md): read replicas of bordering partitions, so that more servers make no more hand-offs.
- [fewer-probes.md](fewer-probes.md): placing replicas so that few peers confirm all of a server's leases, and what a hand-off costs.
- [price-of-distribution.md](price-of-distribution.md): bounds on what cheaper leases, hand-offs and placement could gain, and what was tried for each.
- [hot-regions.md](hot-regions.md): choosing among replicas, and adding read replicas where searches concentrate.

## Writing
- [write-path.md](write-path.md): the directory of ids, and the outboxes between partitions.
- [ids.md](ids.md): one 128-bit key for integers, UUIDs and other strings, and large integers in JSON.
- [filters.md](filters.md): walking or scanning a filter's matches, when a scan stops, and what each share costs.
- [marketplace.md](marketplace.md): filters at 256 dimensions and k = 100, on real text, and against faiss.
- [marketplace-tail.md](marketplace-tail.md): which of the marketplace's searches are long, and why more trials for a hundred results were not kept.
- [columns.md](columns.md): declared fields in RAM, and why they are never stored.
- [grades-and-earned-scans.md](grades-and-earned-scans.md): a byte a slot for filters, how far a scan goes, and why checks ran away at k = 100.
- [payloads.md](payloads.md): where payloads lie, changing one without touching the graph, and returning them with hits.
- [overwrites.md](overwrites.md): why no search returns an id's old vector after another has returned the new, and why none waits for a commit.
- [moved-vectors.md](moved-vectors.md): why log indexes, and no clock, decide whether a search has missed a vector that moved.
- [directory.md](directory.md): resharding the directory when a collection gains partitions.
- [graph-upkeep.md](graph-upkeep.md): keeping recall up through many inserts and deletes, without rebuilding the graph.
- [hub-demotion.md](hub-demotion.md): better edges from inserts, rings of copies, and what linking costs.
- [slot-reuse.md](slot-reuse.md): freeing deleted vertices' slots so that no edge points at a reused one.
- [tail-under-faults.md](tail-under-faults.md): stalled servers, cold caches, overload, and upkeep on a full host or link.
- [upkeep-budget.md](upkeep-budget.md): one budget for the work that no client waits for, and copies from several peers.
- [upkeep-stalls.md](upkeep-stalls.md): sweeps that follow the deletes, and the pauses that only large partitions have.
- [erasure.md](erasure.md): getting a deleted point out of the files in a stated time.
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
- [notaries.md](notaries.md): committees that vouch for a disk, so that a live majority serves by itself.
- [host-evidence.md](host-evidence.md): why a host that has not rebooted cannot vouch for a crashed or paused server, and what could.
- [marker.md](marker.md): a file on another device shows that a volume has gone back.
- [salvage.md](salvage.md): getting points out of damaged directories with no cluster.
- [copysets.md](copysets.md): fewer pairs of servers share a partition, against more hand-offs.
- [fitness.md](fitness.md): one judgement of whether a server is slow, which every part uses.
- [slow-servers.md](slow-servers.md): routing around a server that is slow, losing packets, partly cut off, or starting.
- [recovery.md](recovery.md): repairing damaged files, and surviving full disks, without an operator.
- [metadata.md](metadata.md): what the cluster's metadata holds, and why searches and writes never wait for it.
- [collection-life-cycle.md](collection-life-cycle.md): dropping a collection that cut-off servers still serve, and making a 404 linearizable.
- [reads-from-leaseholders.md](reads-from-leaseholders.md): how searches read points and scan sparse vectors with no leader, and wait for no write.
- [named-vectors.md](named-vectors.md): why a point's further vectors are in hidden collections, and sparse ones in columns.
- [qdrant-grpc.md](qdrant-grpc.md): serving Qdrant's gRPC API by rewriting its requests.
- [qdrant-api.md](qdrant-api.md): serving Qdrant's REST API, what its clients showed, and listing every match of a filter.
- [aliases.md](aliases.md): switching a name away from a collection that goes on serving.

## Operating
- [everyday-operations.md](everyday-operations.md): searches beside imports, floods of writes, lost zones and the like, on five servers.
- [many-collections.md](many-collections.md): what idle collections cost, and fewer partitions.
- [zones.md](zones.md): keeping searches in their client's zone.
- [security.md](security.md): TLS on one port, how servers authenticate each other, and what that costs.
- [hostile-requests.md](hostile-requests.md): bounding the memory, sockets and time that a client can take, and refusing other sites' web pages.
- [limits-in-pairs.md](limits-in-pairs.md): a seeded test of calls with two sizes at their limits, through every protocol.
- [attacks-on-the-limits.md](attacks-on-the-limits.md): floods with no key and with a read-only one, and what they broke.
- [python-and-page.md](python-and-page.md): a Python client whose failures cannot be overlooked, and a status page that uses only the public API.
- [upgrades.md](upgrades.md): one format version for the cluster, golden files, and stopping at data that cannot be decoded.
- [format-floor.md](format-floor.md): reaching format 7 by one restart, and reading older directories where they lie.
- [backups.md](backups.md): incremental backups that miss no moving point, without stopping writes.
- [installing.md](installing.md): the wheel, and founding a cluster and learning zones on Kubernetes.
- [export.md](export.md): a backup that misses no id while vectors move, detecting damage to it, and refusing other versions.

## Testing and measuring
- [audit-targets-and-restored-checks.md](audit-targets-and-restored-checks.md): when a missed target fails the audit, what each one was, and what the restored and new checks find.
- [audit-of-markers-versions-and-speed.md](audit-of-markers-versions-and-speed.md): three ways past the marker, recall on unseen data, and recorded faults.
- [audit-of-every-part.md](audit-of-every-part.md): the audit of 1ee3939b and e97e8a9e, its misses of time, and a bug that it could not catch.
- [audit-of-aliases-and-backups.md](audit-of-aliases-and-backups.md): the audit of 435f49a, a fault that killed the wrong servers, and the review of changed tests.
- [audit-of-format-7.md](audit-of-format-7.md): what the audit could not see, the attempts to break each fix, and the check of every promise.
- [audit-of-format-9.md](audit-of-format-9.md): recorded faults, old disks and upgrades on five servers, and what a busy host could not show.
- [audit-of-notaries-and-filters.md](audit-of-notaries-and-filters.md): three findings, the attempts on L17 and H18, and the review of replaced tests.
- [audit-of-scale-and-filters.md](audit-of-scale-and-filters.md): recall of each kind of query, recorded faults, named vectors and the review of replaced tests.
- [audit-of-2d7b3099.md](audit-of-2d7b3099.md): recorded faults through every client, upgrades, time on a busy and an idle host, and recall on ten new data sets.
- [audits-to-d7f54cc.md](audits-to-d7f54cc.md): every audit up to that release.
- [simulator.md](simulator.md): running a whole cluster on one thread, deterministically from a seed.
- [planted-bugs.md](planted-bugs.md): planting ninety bugs in one build, and those that had slipped through.
- [freezing-format-7.md](freezing-format-7.md): what the golden files lacked, and the last reading of changed tests.
- [freezing-format-9.md](freezing-format-9.md): the commands whose effects no test had pinned, and what builds from before the freeze left on disk.
- [boundaries.md](boundaries.md): keeping storage out of the client, clocks out of the state machines, and the parts of a server separate.
- [words.md](words.md): replacing coined words with the field's terms, with a table for reading older commits.
- [manual.md](manual.md): rewriting the manual for an operator, and where its details went.
- [unsafe-code.md](unsafe-code.md): what Miri and AddressSanitizer can and cannot see of each `unsafe` module.
- [fast-ci.md](fast-ci.md): running the tests in lanes and with caches, and what the flaky ones turned out to be.
- [blind-cases.md](blind-cases.md): ten hard cases that were written with no knowledge of the search, and their first results.
- [review-of-checks-since-5b5237a6.md](review-of-checks-since-5b5237a6.md): which changed tests are as strict as before, and which are not.
- [review-of-loosened-checks.md](review-of-loosened-checks.md): which loosened checks and promises were restored, and which open bugs lack a test.
- [bugs-found.md](bugs-found.md): what the fault tests found.
- [slow-log.md](slow-log.md): recording where slow searches' time goes, and giving each burst of them a cause.
- [load-generator.md](load-generator.md): measuring recall and latency while the collection is being written to.

## Where it stands
- [review-of-the-fixes-for-slow-servers.md](review-of-the-fixes-for-slow-servers.md): the records, the tests that became looser, and the leads that nobody traced.
- [third-hold-at-100m.md](third-hold-at-100m.md): where the time goes at 100M, each change's gain, and what stands in the way.
- [recovery-from-stalls.md](recovery-from-stalls.md): what a stall costs near the rated load, and why idle cores are not spare capacity.
- [dropped-prefetches.md](dropped-prefetches.md): why each row is prefetched twice, what a step is made of, and why the layout stays.
- [degree.md](degree.md): why 32 edges gain about what they cost.
- [what-the-ladder-spends.md](what-the-ladder-spends.md): rung 2's far side, who the slowest 1% are, and the shapes that lost.
- [exact-votes.md](exact-votes.md): how many hand-offs 10, 20 and 40 servers make, and why a better estimate of their gain lost.
- [inside-a-hand-off.md](inside-a-hand-off.md): a trace of a hand-off's milliseconds and microseconds.
- [probes-by-datagram.md](probes-by-datagram.md): confirming leases over UDP, which waits less and costs about the same.
- [one-exchange.md](one-exchange.md): what a beat sends and when, and why writes are not what keeps twenty servers from 1.7.
- [long-beat.md](long-beat.md): most of what writes cost was fixed, so the beat lengthens under load.
- [beat.md](beat.md): all of a cluster's leaders propose at the same moment, and when a stream of writes is paced.
- [writes-under-load.md](writes-under-load.md): linking with less work, a shorter beat, what makes the files grow, and an import that had no edges.
- [cold-control-thread.md](cold-control-thread.md): whose fault a long hold's bad minutes were, two stalls behind the gate, an arena on huge pages, and other beats.
- [linking.md](linking.md): a baton of its own for linking, pruning where the candidates are, and back-edges that are planned once.
- [write-roofline.md](write-roofline.md): an insert's cost by call stack, its floor, and what was and was not worth cutting.
- [write-cost.md](write-cost.md): where a write's CPU goes, pacing log entries, and sending an intent's message before it settles.
- [packets.md](packets.md): piggybacking acknowledgements, batching writes into fewer packets, and why batons are not batched.
- [scaling.md](scaling.md): 100M vectors, 40 machines and 200 servers, and why a search costs more in a larger cluster.
- [many-peers.md](many-peers.md): what a hand-off costs, fewer partitions, and heartbeats in slots among 200 servers.
- [two-billion.md](two-billion.md): what had to change before 2B could be imported on 144 machines.
- [hundred-million-and-a-billion.md](hundred-million-and-a-billion.md): 100M on 10, 20 and 40 machines, and 1B on 64.
- [separate-machines.md](separate-machines.md): what a message costs between machines, and 100M on 10, 20 and 40 of them.
- [slow-servers-at-100m.md](slow-servers-at-100m.md): a starved server, a rolling restart and `check` beside writes, at 100M on separate machines.
- [rivals.md](rivals.md): one graph compared with independent shards on the same engine, searching all shards or only the nearest.
- [baseline.md](baseline.md): the throughput of the first complete version, and what limited it.
- [where-it-stands.md](where-it-stands.md): what limits throughput now, and what to try next.

## Bugs
An audit of commit e9ff9b4 gave each bug an id: L for lost data, W for a wrong answer, H for a crash or a hang, S for security and A for
availability. Each page says how the bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost. A fix whose
page names no format changed none. The
[known issues](../docs/known-issues.md) are what is still open.

- [bug-L1-old-disk.md](bug-L1-old-disk.md): an old disk lost saved writes.
- [dropping-witnesses.md](dropping-witnesses.md): two wedges in which a dropped witness could never be taken back.
- [lone-disk.md](lone-disk.md): why the only server of a cluster needs `--alone` to restart.
- [bug-L2-revival-that-missed-writes.md](bug-L2-revival-that-missed-writes.md): reviving a replica that had missed writes lost new writes and crashed servers.
- [bug-L3-revival-during-a-rebuild.md](bug-L3-revival-during-a-rebuild.md): `--revive` did nothing during a rebuild.
- [bug-L4-second-cluster.md](bug-L4-second-cluster.md): an emptied server founded a second cluster.
- [bug-L5-another-cluster.md](bug-L5-another-cluster.md): nobody checked which cluster answered.
- [bug-L6-stale-block.md](bug-L6-stale-block.md): a stale block passed its checksum.
- [bug-L7-forged-log-batch.md](bug-L7-forged-log-batch.md): chosen vectors forged a batch of the log.
- [bug-L8-locked-file.md](bug-L8-locked-file.md): a locked file was taken for a missing one.
- [bug-L9-import-bit-flip.md](bug-L9-import-bit-flip.md): one flipped bit between import builders.
- [bug-L10-started-copy.md](bug-L10-started-copy.md): starting a copy of a data directory made the cluster give up sound replicas.
- [bug-L11-lost-log-tail.md](bug-L11-lost-log-tail.md): a lost newest log file went unnoticed.
- [bug-L12-local-tools.md](bug-L12-local-tools.md): the local commands and `export` acted on the wrong data.
- [bug-L13-three-damaged-replicas.md](bug-L13-three-damaged-replicas.md): three replicas that were damaged in different blobs could not be repaired.
- [bug-L13-unknown-outcomes.md](bug-L13-unknown-outcomes.md): unknown outcomes that were reported as failures.
- [bug-L14-no-survivor.md](bug-L14-no-survivor.md): a group with no surviving replica could not be revived.
- [bug-L15-matching-counts.md](bug-L15-matching-counts.md): a revived partition took another history for its own.
- [bug-L16-unsettled-entry.md](bug-L16-unsettled-entry.md): a rollback could undo a write that a search had seen, if it was never acknowledged.
- [bug-L17-abandoned-changes.md](bug-L17-abandoned-changes.md): changes that were never committed outbid the newest copy of the metadata at a revival.
- [bug-W1-unsettled-outbox.md](bug-W1-unsettled-outbox.md): outbox messages left before their entry had settled, which is also a part of L13.
- [bug-W2-large-coordinates.md](bug-W2-large-coordinates.md): a large coordinate, or only tiny ones, hid saved vectors (open: some such searches are partial).
- [bug-W3-deadline.md](bug-W3-deadline.md): hard searches missed the default deadline (open).
- [bug-W4-rounded-query.md](bug-W4-rounded-query.md): an f16 collection walked towards the rounded query.
- [bug-W5-dot-product.md](bug-W5-dot-product.md): three kinds of data missed the target under the dot product.
- [bug-W6-later-groups.md](bug-W6-later-groups.md): tight groups that came after the cells were missed whole (open).
- [bug-W7-partial-replies.md](bug-W7-partial-replies.md): `measured_recall` left out partial replies and errors.
- [bug-W7-shadow-codes.md](bug-W7-shadow-codes.md): the shadow search shared the blind spots of what it checked.
- [bug-W8-padding.md](bug-W8-padding.md): `search_many` padded with a legal id.
- [bug-W8-parquet-misread.md](bug-W8-parquet-misread.md): Parquet files were misread silently.
- [bug-W9-admitted.md](bug-W9-admitted.md): three wrong answers that the documents admitted.
- [bug-W10-searches-after-a-revival.md](bug-W10-searches-after-a-revival.md): searches of a read-only collection contradicted its gets.
- [bug-W11-returned-disk.md](bug-W11-returned-disk.md): a lost disk that came back gave stale answers.
- [bug-W12-edges-after-a-long-outage.md](bug-W12-edges-after-a-long-outage.md): a partition that returns after a long outage stores dangling edges for a moment, though none is followed (a stated limit).
- [bug-W13-sifting-skipped-a-home.md](bug-W13-sifting-skipped-a-home.md): a sifting skipped the new home when another cell was lost.
- [bug-W14-missed-reassignments.md](bug-W14-missed-reassignments.md): searches missed the vectors that a survivor had never reassigned.
- [bug-W15-stale-long-vectors.md](bug-W15-stale-long-vectors.md): a stale list of long vectors gave wrong full replies.
- [bug-W16-deletes-during-a-hand-over.md](bug-W16-deletes-during-a-hand-over.md): a deleted id came back after a revival during a hand-over.
- [bug-W17-oversized-cell.md](bug-W17-oversized-cell.md): searches missed a group in the newest slabs of an oversized cell.
- [bug-W18-short-replies.md](bug-W18-short-replies.md): a full reply was short of vectors that were reassigned during its search.
- [bug-W19-rows-along-a-line.md](bug-W19-rows-along-a-line.md): searches by dot product missed later rows whose codes erred by more than any score.
- [bug-W20-receding-last-result.md](bug-W20-receding-last-result.md): an exact search missed a vector when its last result was overwritten.
- [bug-columns-from-a-damaged-block.md](bug-columns-from-a-damaged-block.md): a damaged block gave points the filter values of others.
- [bug-H1-pinned-log.md](bug-H1-pinned-log.md): one stuck group kept the whole log.
- [bug-H2-metadata-majority.md](bug-H2-metadata-majority.md): the metadata lost its majority for good.
- [bug-H3-full-memory.md](bug-H3-full-memory.md): full memory was a deadlock.
- [bug-H4-placement-ignores-memory.md](bug-H4-placement-ignores-memory.md): placement ignored memory.
- [bug-H5-unbounded-traffic.md](bug-H5-unbounded-traffic.md): traffic between servers had no bound in bytes (open for links of about 2 Mbit/s or less).
- [bug-H6-linking-collapses.md](bug-H6-linking-collapses.md): linking collapsed when a new collection first spread over many servers.
- [bug-H7-copies-of-snapshots.md](bug-H7-copies-of-snapshots.md): copies of snapshots filled disks, or never ended.
- [bug-H8-imports-and-creates-ignore-memory.md](bug-H8-imports-and-creates-ignore-memory.md): imports and creates ignored `--memory`.
- [bug-H8-imports-at-once.md](bug-H8-imports-at-once.md): imports that began together broke each other's connections.
- [bug-H9-all-addresses-change.md](bug-H9-all-addresses-change.md): a cluster whose addresses all changed never formed again.
- [bug-H10-late-initial-member.md](bug-H10-late-initial-member.md): an imported partition stayed down with two of its three voters up.
- [bug-H11-python-hangs.md](bug-H11-python-hangs.md): the blocking Python client hung.
- [bug-H12-drain-panic.md](bug-H12-drain-panic.md): the metadata's leader could panic as a drain ended.
- [bug-H12-io-errors.md](bug-H12-io-errors.md): a read error stopped a server instead of starting a repair.
- [bug-H12-start-after-drain.md](bug-H12-start-after-drain.md): `cluster start` failed after a drain.
- [bug-H13-small-servers-exceed-memory.md](bug-H13-small-servers-exceed-memory.md): upserts took a nearly full server past `--memory` (open for the smallest, and the longest vectors).
- [bug-H14-last-byte.md](bug-H14-last-byte.md): disks filled themselves to the last byte, and then took no deletes.
- [bug-H15-forgotten-answer.md](bug-H15-forgotten-answer.md): a revived partition resumed, and then halted.
- [bug-H16-log-ahead-of-the-metadata.md](bug-H16-log-ahead-of-the-metadata.md): revived partitions waited for ever when a log was ahead of the metadata.
- [bug-H17-a-move-blocks-a-replacement.md](bug-H17-a-move-blocks-a-replacement.md): a drain stalled, and a partition lost its spread over zones.
- [bug-H18-drain-waits-for-another-dead-server.md](bug-H18-drain-waits-for-another-dead-server.md): a dead server's drain waited for another.
- [bug-H19-two-voters.md](bug-H19-two-voters.md): one lost disk stops a cluster that is growing to three (a stated limit; a fix was undone).
- [bug-H20-taken-id.md](bug-H20-taken-id.md): an empty server took the id of one that had moved.
- [bug-H21-down-returns-early.md](bug-H21-down-returns-early.md): `cluster down` returned before the servers had ended.
- [bug-H22-other-names.md](bug-H22-other-names.md): a new cluster never formed if `join` had other names for its servers.
- [bug-H23-drain-beside-a-long-dead-server.md](bug-H23-drain-beside-a-long-dead-server.md): a drain never ended beside a long-dead server.
- [bug-H24-dead-server-keeps-its-vote.md](bug-H24-dead-server-keeps-its-vote.md): one lost disk stopped the metadata beside a long-dead server.
- [bug-H25-ctrl-c-closes-the-client.md](bug-H25-ctrl-c-closes-the-client.md): Ctrl-C could leave the blocking Python client closed, or hung.
- [bug-H26-damaged-length.md](bug-H26-damaged-length.md): one damaged byte left a link between servers deaf.
- [bug-H27-late-rejection.md](bug-H27-late-rejection.md): after a late rejection, a leader sent its only follower nothing more.
- [bug-S1-callers-with-no-key.md](bug-S1-callers-with-no-key.md): a caller with no key took a secured server down (open for new connections in a flood of hellos).
- [bug-S2-costly-searches.md](bug-S2-costly-searches.md): one search could harm all others.
- [bug-S3-round-the-budget.md](bug-S3-round-the-budget.md): ways round the memory budget.
- [bug-S4-certificates.md](bug-S4-certificates.md): certificates that were trusted too far, or expired unannounced.
- [bug-S5-limits-as-stated.md](bug-S5-limits-as-stated.md): limits that did not hold as stated.
- [bug-S6-largest-get.md](bug-S6-largest-get.md): the largest requests took a small server past its memory.
- [bug-S7-one-key-holds-the-budget.md](bug-S7-one-key-holds-the-budget.md): a read-only key held both request budgets.
- [bug-S8-false-overload.md](bug-S8-false-overload.md): one key's searches had other keys' calls refused.
- [bug-S9-sifting-holds-the-thread.md](bug-S9-sifting-holds-the-thread.md): a search that sifts kept other clients waiting.
- [bug-S10-uncharged-lookups.md](bug-S10-uncharged-lookups.md): streamed searches held memory that nothing was charged for.
- [bug-S11-one-key-takes-every-permit.md](bug-S11-one-key-takes-every-permit.md): one key's gets had another's refused.
- [bug-A1-partial-faults.md](bug-A1-partial-faults.md): partial faults were worse than dead servers (open for some slow servers and lossy links).
- [bug-A2-cut-off-server.md](bug-A2-cut-off-server.md): the Python client kept asking a server that was cut off.
- [bug-A3-long-vectors-after-a-restart.md](bug-A3-long-vectors-after-a-restart.md): under the dot product, every search was partial after a restart of all with one partition lost (open, as part of 218).
- [bug-A4-reach-of-a-lost-partition.md](bug-A4-reach-of-a-lost-partition.md): a lost partition reaches far (open).
- [bug-A5-scaling.md](bug-A5-scaling.md): twenty servers do not carry 1.7 times the searches of ten (open).
- [bug-A6-tail-latency.md](bug-A6-tail-latency.md): p99 is over 15 ms well below the promised load (open).
- [bug-A7-edges-into-lost-cells.md](bug-A7-edges-into-lost-cells.md): some searches of a revived collection stayed partial with every server up.
- [bug-A8-cells-left-after-emptying.md](bug-A8-cells-left-after-emptying.md): a collection that had emptied kept too many cells.
- [bug-F1-outrun-filter.md](bug-F1-outrun-filter.md): a narrow filter was partial if hundreds of vectors moved past its search.
- [bug-A9-arriving-replica.md](bug-A9-arriving-replica.md): a replica that arrived during a search made it partial.
- [bug-A10-jitter-taken-for-loss.md](bug-A10-jitter-taken-for-loss.md): jitter on a slow network kept sound links relayed.
- [bug-A11-overtaken-batches.md](bug-A11-overtaken-batches.md): a batch that overtook another was dropped, and writes waited for a time-out.
- [bug-A12-hits-lost-by-waiting.md](bug-A12-hits-lost-by-waiting.md): a search that had hits gave an error after waiting for a slow disk.
- [bug-A13-voter-goes-back.md](bug-A13-voter-goes-back.md): an election against a slow leader failed, and left its group with none.
- [bug-A14-probes-while-cells-change.md](bug-A14-probes-while-cells-change.md): a search probed at every visit while cells were changing, though no vector could move.
- [bug-starved-repair.md](bug-starved-repair.md): a damaged replica was not repaired while checkpoints kept falling due.
- [long-runs-of-seeds.md](long-runs-of-seeds.md): what each run of fresh seeds has found since the rewrite.
- [restored-simulator-checks.md](restored-simulator-checks.md): what the simulator's weakened checks had hidden, and its new faults.

### Bugs of 54b9b63d
The hundreds are: 1 old disks, 2 searches, 3 calls and clients, 4 backups and imports, 5 memory and disks, 6 availability, 7 security.

- [bug-101-sole-voter-rollback.md](bug-101-sole-voter-rollback.md): a volume from when its server was the sole voter answered alone.
- [bug-102-rolled-back-follower.md](bug-102-rolled-back-follower.md): one rolled-back follower forked the log.
- [bug-103-forgotten-disk.md](bug-103-forgotten-disk.md): an old disk that no witness remembered was vouched for.
- [bug-104-unmounted-volume.md](bug-104-unmounted-volume.md): a server whose volume failed to mount vouched for an old disk.
- [bug-105-revival-from-a-replaced-replica.md](bug-105-revival-from-a-replaced-replica.md): a revival went on from a replica that had been replaced.
- [bug-106-revival-over-a-majority.md](bug-106-revival-over-a-majority.md): a revival overruled intact majorities.
- [bug-107-local-cluster-joined-a-real-one.md](bug-107-local-cluster-joined-a-real-one.md): a throw-away cluster joined a real one.
- [bug-108-routers-not-scrubbed.md](bug-108-routers-not-scrubbed.md): routers were never scrubbed.
- [bug-109-two-old-disks.md](bug-109-two-old-disks.md): two old volumes that shared no partition lost saved writes.
- [bug-110-founders-first-snapshot.md](bug-110-founders-first-snapshot.md): the founder's first snapshot founded a second cluster.
- [bug-111-survivor-without-files.md](bug-111-survivor-without-files.md): a revival chose a survivor with no files.
- [bug-112-power-cut-emptied-cluster-json.md](bug-112-power-cut-emptied-cluster-json.md): a power cut emptied `cluster.json`.
- [bug-113-lost-point-called-absent.md](bug-113-lost-point-called-absent.md): A point of a lost partition was called absent.
- [bug-114-voters-that-nobody-chose.md](bug-114-voters-that-nobody-chose.md): a move passed through voters that nobody chose.
- [bug-115-waivers-clones-and-returned-disks.md](bug-115-waivers-clones-and-returned-disks.md): leftover flags, returned disks, clones and `--alone`.
- [bug-117-drained-notaries.md](bug-117-drained-notaries.md): notaries that were drained while cut off vouched for an old disk.
- [bug-118-emptied-drained-witness.md](bug-118-emptied-drained-witness.md): a drained server that returns empty is excused as a witness, and one old disk forks the log.
- [bug-120-snapshot-with-memory.md](bug-120-snapshot-with-memory.md): a machine that went back with its memory lost saved writes.
- [bug-121-twin-volumes.md](bug-121-twin-volumes.md): volumes that were formatted together, or cloned, had one identity.
- [bug-122-lock-on-one-host.md](bug-122-lock-on-one-host.md): on NFS, two servers could write one log.
- [bug-116-damaged-only-survivor.md](bug-116-damaged-only-survivor.md): a revival gives up a partition whose only survivor is damaged.
- [bug-201-walks-stop-early.md](bug-201-walks-stop-early.md): Walks stopped early on new data.
- [bug-202-horizon-closes-early.md](bug-202-horizon-closes-early.md): A scan of matches stopped early.
- [bug-203-undeclared-filters.md](bug-203-undeclared-filters.md): Undeclared filters lost recall.
- [bug-204-filters-and-new-topics.md](bug-204-filters-and-new-topics.md): Filtered searches missed new topics.
- [bug-205-scans-drop-pointers.md](bug-205-scans-drop-pointers.md): A filtered search lost an id that was being overwritten.
- [bug-206-counts-beside-overwrites.md](bug-206-counts-beside-overwrites.md): Counts were wrong beside overwrites.
- [bug-207-unlisted-groups.md](bug-207-unlisted-groups.md): Later groups were missed whole.
- [bug-208-hnsw-ef.md](bug-208-hnsw-ef.md): Qdrant's hnsw_ef lost recall.
- [bug-209-groups-of-a-list.md](bug-209-groups-of-a-list.md): `group_by` on a list returned the wrong points.
- [bug-210-text-filters-break-words.md](bug-210-text-filters-break-words.md): text filters cut words at combining marks, and did not fold case.
- [bug-211-made-up-query.md](bug-211-made-up-query.md): Counting and listing failed on zero-mean vectors.
- [bug-212-count-on-a-broken-link.md](bug-212-count-on-a-broken-link.md): One broken link made a count fail.
- [bug-213-small-replies-refused.md](bug-213-small-replies-refused.md): small replies were refused as having over 8 MiB of payloads.
- [bug-214-listed-ids-wait-for-writes.md](bug-214-listed-ids-wait-for-writes.md): Searches among listed ids were partial beside writes.
- [bug-215-shared-lookup.md](bug-215-shared-lookup.md): One search's short deadline failed the rest of its batch.
- [bug-216-filtered-shadows.md](bug-216-filtered-shadows.md): Filtered recall was never measured.
- [bug-217-prepared-cells.md](bug-217-prepared-cells.md): An exact search was partial with every server up.
- [bug-218-distant-searches.md](bug-218-distant-searches.md): Searches far from a lost partition were partial.
- [bug-219-what-nothing-leads-to.md](bug-219-what-nothing-leads-to.md): Full replies missed lone vectors, long vectors and near ties (partly open).
- [bug-219-blends.md](bug-219-blends.md): trying made-up faint likenesses of the outliers that no list has room for.
- [bug-219-outliers-before-their-lists.md](bug-219-outliers-before-their-lists.md): holding an outlier's acknowledgement until servers list it.
- [leads-on-replication.md](leads-on-replication.md): What became of the suspicions about replication and membership.
- [leads-on-searches.md](leads-on-searches.md): The leads that three studies of searches left.
- [bug-220-hard-queries.md](bug-220-hard-queries.md): Some hard queries are partial in a healthy cluster.
- [bug-221-distant-server.md](bug-221-distant-server.md): One server 12 ms away failed searches.
- [bug-222-gets-starve.md](bug-222-gets-starve.md): Gets of a busy point could time out.
- [bug-223-filters-while-spreading.md](bug-223-filters-while-spreading.md): Filtered searches missed far matches while a new collection spread.
- [bug-224-stray-misses.md](bug-224-stray-misses.md): One stray miss began a fallback, which overloaded a large collection.
- [bug-225-long-searches.md](bug-225-long-searches.md): A search of over a second was never full beside overwrites.
- [bug-226-lone-batch-overloads.md](bug-226-lone-batch-overloads.md): one batch of searches overloaded a small, idle server.
- [bug-227-blended-queries.md](bug-227-blended-queries.md): a blend of two rows missed its nearest.
- [bug-228-runs-of-near-duplicates.md](bug-228-runs-of-near-duplicates.md): an unlike query missed the nearest run of near-duplicates.
- [bug-229-searches-wait-for-notaries.md](bug-229-searches-wait-for-notaries.md): beside a dead server, searches waited for slow disks.
- [bug-230-diffuse-cells.md](bug-230-diffuse-cells.md): diffuse cells hide the results, the more so on more servers.
- [bug-231-results-left-on-other-servers.md](bug-231-results-left-on-other-servers.md): results in farther cells are left on other servers.
- [bug-301-null-condition-widens-a-write.md](bug-301-null-condition-widens-a-write.md): a null or empty condition widened a write.
- [bug-302-numbers-compared-inexactly.md](bug-302-numbers-compared-inexactly.md): filters rounded large integers and long doubles.
- [bug-303-write-by-filter-destroyed-newer-upsert.md](bug-303-write-by-filter-destroyed-newer-upsert.md): a write by filter destroyed a saved upsert that did not match.
- [bug-304-append-resent-unknown-writes.md](bug-304-append-resent-unknown-writes.md): `import --append` resent writes whose outcome was unknown.
- [bug-305-python-deleted-other-ids.md](bug-305-python-deleted-other-ids.md): Python's `delete` removed other ids than were meant.
- [bug-306-one-call-mixed-two-collections.md](bug-306-one-call-mixed-two-collections.md): one call, export or handle mixed two collections.
- [bug-307-rename-undid-a-switch.md](bug-307-rename-undid-a-switch.md): `rename_alias` undid a switch, and concurrent creates all succeeded.
- [bug-308-hit-mixed-two-versions.md](bug-308-hit-mixed-two-versions.md): a Qdrant hit mixed two versions of a point.
- [bug-309-hex-ids-rewritten.md](bug-309-hex-ids-rewritten.md): Qdrant's API took hex ids for other ids.
- [bug-310-qdrant-differed-silently.md](bug-310-qdrant-differed-silently.md): Qdrant's API differed silently, and refused valid calls.
- [bug-311-float32-stored-two-ways.md](bug-311-float32-stored-two-ways.md): one float32 price was stored as two numbers.
- [bug-312-client-stayed-with-a-cut-off-zone.md](bug-312-client-stayed-with-a-cut-off-zone.md): the Rust client stayed with a cut-off zone.
- [bug-313-client-kept-a-former-address.md](bug-313-client-kept-a-former-address.md): the Rust client did not follow servers to new addresses.
- [bug-314-large-calls-overran-deadlines.md](bug-314-large-calls-overran-deadlines.md): clients overran deadlines beside large calls.
- [bug-315-writes-outlasted-their-limits.md](bug-315-writes-outlasted-their-limits.md): writes outlasted their time limits.
- [bug-316-bad-id-ended-a-write-half-way.md](bug-316-bad-id-ended-a-write-half-way.md): a bad id ended a Python upsert half way.
- [bug-317-local-servers-outlived-their-program.md](bug-317-local-servers-outlived-their-program.md): `LocalClient`'s servers outlived their program.
- [bug-318-stale-server-broke-a-declared-field.md](bug-318-stale-server-broke-a-declared-field.md): a paused server saved a write that broke a declared field.
- [bug-319-cancelled-calls-failed-their-neighbours.md](bug-319-cancelled-calls-failed-their-neighbours.md): cancelled gRPC calls failed the others on their connection.
- [bug-320-searches-failed-during-a-switch.md](bug-320-searches-failed-during-a-switch.md): searches through an alias failed while it was switched.
- [bug-321-gateway-error-called-a-refusal.md](bug-321-gateway-error-called-a-refusal.md): Python called a gateway's timeout a refusal.
- [bug-322-slow-link-left-upserts-unknown.md](bug-322-slow-link-left-upserts-unknown.md): an upsert on a slow link ended unknown.
- [bug-323-client-stayed-with-a-dead-proxy.md](bug-323-client-stayed-with-a-dead-proxy.md): the Rust client stayed with a dead proxy.
- [bug-324-restart-left-upserts-unknown.md](bug-324-restart-left-upserts-unknown.md): a rolling restart left large upserts unknown.
- [bug-325-small-qdrant-calls-refused.md](bug-325-small-qdrant-calls-refused.md): small calls to Qdrant's API got 413.
- [bug-326-doubles-during-an-upgrade.md](bug-326-doubles-during-an-upgrade.md): during an upgrade, old and new servers read a double differently.
- [bug-327-undefined-condition-emptied-a-collection.md](bug-327-undefined-condition-emptied-a-collection.md): an `undefined` condition, or an empty `except`, emptied a collection.
- [bug-328-search-many-outlasted-its-deadline.md](bug-328-search-many-outlasted-its-deadline.md): `search_many` outlasted its deadline.
- [bug-329-write-tied-to-a-dropped-collection.md](bug-329-write-tied-to-a-dropped-collection.md): a Python write was tied to a dropped collection.
- [bug-330-groups-lacking-beside-changes.md](bug-330-groups-lacking-beside-changes.md): Qdrant's groups were too few while their field changed.
- [bug-331-arrow-nulls-removed-members.md](bug-331-arrow-nulls-removed-members.md): `set_payload` with an Arrow column removed members.
- [bug-332-tensor-mask-taken-for-ids.md](bug-332-tensor-mask-taken-for-ids.md): Python took a PyTorch mask for ids 0 and 1.
- [bug-333-arrow-float32-widened.md](bug-333-arrow-float32-widened.md): Python widened the float32 of an Arrow column.
- [bug-334-searches-tied-to-a-dropped-collection.md](bug-334-searches-tied-to-a-dropped-collection.md): `search_many` was tied to a dropped collection.
- [bug-336-alias-outlasts-a-counts-deadline.md](bug-336-alias-outlasts-a-counts-deadline.md): counts, scrolls and deletes by filter through an alias overran their deadline.
- [bug-337-append-abandons-batches.md](bug-337-append-abandons-batches.md): after a rejected batch, an append abandoned those in flight.
- [bug-335-groups-had-an-id-twice.md](bug-335-groups-had-an-id-twice.md): Qdrant's groups had two versions of one point.
- [bug-338-deleting-an-index-dropped-a-collection.md](bug-338-deleting-an-index-dropped-a-collection.md): deleting the index on `..` dropped the collection.
- [bug-339-typed-columns-and-masks.md](bug-339-typed-columns-and-masks.md): the fixes of 332 and 333 broke maps, and let in frames and a column of masks.
- [bug-340-async-client-waits-for-a-pool.md](bug-340-async-client-waits-for-a-pool.md): the asynchronous client waited for the application's threads.
- [bug-341-spread-over-proxies.md](bug-341-spread-over-proxies.md): behind proxies, the Rust client also used one whose server was cut off.
- [bug-342-pandas-array-removed-members.md](bug-342-pandas-array-removed-members.md): the nulls of a pandas array removed members.
- [bug-343-python-programs-broke.md](bug-343-python-programs-broke.md): working Python programs raised errors.
- [bug-344-commands-on-a-slow-link.md](bug-344-commands-on-a-slow-link.md): imports, appends and exports failed on a slow link.
- [bug-345-threads-for-small-calls.md](bug-345-threads-for-small-calls.md): a burst of small async calls made a search late.
- [bug-347-scans-during-a-drain.md](bug-347-scans-during-a-drain.md): calls by filter were refused after restarts during a drain.
- [bug-348-long-ids-on-a-slow-link.md](bug-348-long-ids-on-a-slow-link.md): an export of long ids failed on a slow link.
- [bug-349-python-get-on-a-slow-link.md](bug-349-python-get-on-a-slow-link.md): Python's `get` timed out while its reply was arriving.
- [bug-353-634-nginx.md](bug-353-634-nginx.md): nginx resent writes, and limited bodies.
- [bug-350-python-rounds-long-integers.md](bug-350-python-rounds-long-integers.md): Python rounded a payload's integers of over 64 bits.
- [bug-346-slow-counts-in-an-upgrade.md](bug-346-slow-counts-in-an-upgrade.md): calls by filter timed out while servers of 54b9b63d remained.
- [bug-351-writes-that-aged-in-a-socket.md](bug-351-writes-that-aged-in-a-socket.md): an abandoned upsert on a paused server undid a later delete.
- [bug-352-the-floor-is-format-8.md](bug-352-the-floor-is-format-8.md): in format 7, writes by filter destroyed saved upserts.
- [bug-354-uuids-by-spelling.md](bug-354-uuids-by-spelling.md): a `uuid` index compared spellings.
- [bug-355-scroll-from-any-uuid.md](bug-355-scroll-from-any-uuid.md): a scroll from the nil UUID returned nothing.
- [bug-356-dotted-changes.md](bug-356-dotted-changes.md): a change of `seller.banned` was saved at the top level.
- [bug-357-collection-info.md](bug-357-collection-info.md): a collection's description broke Qdrant's schema.
- [bug-358-drop-behind-an-alias.md](bug-358-drop-behind-an-alias.md): one unlogged call deleted the collection that an alias served.
- [leads-in-the-clients.md](leads-in-the-clients.md): what became of the suspicions about clients and connectors.
- [bug-401-import-on-one-copy.md](bug-401-import-on-one-copy.md): an import that filled the disks succeeded, on one copy.
- [bug-402-backup-inherits-damage.md](bug-402-backup-inherits-damage.md): a backup succeeded on top of a damaged file.
- [bug-403-prune-breaks-running-backup.md](bug-403-prune-breaks-running-backup.md): `prune` broke a running backup, which still reported success.
- [bug-404-pandas-index.md](bug-404-pandas-index.md): after pandas's `set_index("id")`, every vector got another id.
- [bug-405-clusters-share-a-place.md](bug-405-clusters-share-a-place.md): two clusters restored and pruned each other's backups.
- [bug-406-older-export-drops-payloads.md](bug-406-older-export-drops-payloads.md): an older `export` dropped every payload.
- [bug-407-dotted-columns.md](bug-407-dotted-columns.md): a column `seller.id` never matched.
- [bug-408-folder-columns.md](bug-408-folder-columns.md): a folder's column was dropped, or changed its type.
- [bug-409-part-of-a-delta-table.md](bug-409-part-of-a-delta-table.md): a partition of a Delta table gave its deleted rows.
- [bug-410-parquet-values-altered.md](bug-410-parquet-values-altered.md): Parquet's values changed on their way in.
- [bug-411-export-beside-other-data.md](bug-411-export-beside-other-data.md): an export lost its settings or its payloads.
- [bug-412-backup-waits-for-silent-server.md](bug-412-backup-waits-for-silent-server.md): a backup waited for good for a silent server.
- [bug-412-import-waits-for-hung-disk.md](bug-412-import-waits-for-hung-disk.md): an import waited for ever for a hung disk.
- [bug-413-import-server-lost-while-planning.md](bug-413-import-server-lost-while-planning.md): an import failed if a server died while it was planned.
- [bug-413-one-server-cannot-reach-the-store.md](bug-413-one-server-cannot-reach-the-store.md): a backup failed if one server could not reach the store.
- [bug-414-sound-files-refused.md](bug-414-sound-files-refused.md): sound files were refused, and two flags misbehaved.
- [bug-415-way-back-export.md](bug-415-way-back-export.md): the old build refused the export that was its way back.
- [bug-416-damaged-manifest-has-no-owner.md](bug-416-damaged-manifest-has-no-owner.md): a damaged manifest was taken for another cluster's.
- [bug-417-pandas-multi-index.md](bug-417-pandas-multi-index.md): only the first range of a MultiIndex was read.
- [bug-418-import-ignores-sigterm.md](bug-418-import-ignores-sigterm.md): an import from S3 ignored SIGTERM while it checked its rows.
- [bug-419-unreadable-old-manifest.md](bug-419-unreadable-old-manifest.md): one unreadable old manifest stopped `restore`, `verify` and `prune`.
- [bug-420-append-splits-a-folders-type.md](bug-420-append-splits-a-folders-type.md): an append split the type of a folder's column.
- [bug-421-distant-folder.md](bug-421-distant-folder.md): a distant folder gave a column or none, by how the path was spelt.
- [bug-422-dotted-members.md](bug-422-dotted-members.md): dotted members were nested, and `name` beside `name.1` was refused.
- [bug-423-sound-files-taken-for-a-table.md](bug-423-sound-files-taken-for-a-table.md): sound files were taken for an Iceberg table.
- [bug-424-silent-store.md](bug-424-silent-store.md): a backup failed if S3 was silent to one server.
- [bug-425-iceberg-names.md](bug-425-iceberg-names.md): some Iceberg tables were imported with their deleted rows.
- [bug-426-partitioned-export.md](bug-426-partitioned-export.md): a partitioned export lost its partition column.
- [bug-427-nesting-by-statistics.md](bug-427-nesting-by-statistics.md): nesting depended on a file's statistics.
- [bug-428-link-to-a-link.md](bug-428-link-to-a-link.md): a link to a linked partition gave no column.
- [bug-429-caller-loses-the-store.md](bug-429-caller-loses-the-store.md): a backup did not outlive the server that was called.
- [bug-430-parts-of-two-exports.md](bug-430-parts-of-two-exports.md): parts of two collections passed for one export.
- [bug-431-null-beside-a-folder.md](bug-431-null-beside-a-folder.md): a null kept a dotted column flat, if one of them was a folder.
- [bug-432-listing-cut-short.md](bug-432-listing-cut-short.md): a listing of S3 that broke off was not made again.
- [bug-433-one-empty-mount.md](bug-433-one-empty-mount.md): one server's empty mount point failed every backup.
- [bug-434-append-erased-payloads.md](bug-434-append-erased-payloads.md): `import --append` erased payloads.
- [bug-435-rewritten-exports.md](bug-435-rewritten-exports.md): an export that pandas rewrote lost its payloads and settings.
- [bug-436-habits-of-s3-stores.md](bug-436-habits-of-s3-stores.md): a truncated listing of S3 was taken for a whole one.
- [bug-437-438-backups-logs-and-aliases.md](bug-437-438-backups-logs-and-aliases.md): good backups logged a failure, and a restore took an alias's name.
- [leads-about-backups-and-files.md](leads-about-backups-and-files.md): what became of the suspicions about backups and files.
- [bug-501-saved-payload-aborts-servers.md](bug-501-saved-payload-aborts-servers.md): a saved payload aborted servers and spoiled backups.
- [bug-502-payload-changes-fill-disks.md](bug-502-payload-changes-fill-disks.md): small changes of large payloads filled every disk.
- [bug-503-filters-freeze-a-server.md](bug-503-filters-freeze-a-server.md): a text filter or `group_by` froze a server.
- [bug-504-reads-of-payloads-pass-memory.md](bug-504-reads-of-payloads-pass-memory.md): reads of payloads took a server to seven times `--memory`.
- [bug-505-declared-fields-pass-memory.md](bug-505-declared-fields-pass-memory.md): declared fields took every replica to twice `--memory`.
- [bug-506-qdrant-batches-pass-memory.md](bug-506-qdrant-batches-pass-memory.md): Qdrant's batches and their replies passed `--memory`.
- [bug-507-deletes-on-a-full-disk.md](bug-507-deletes-on-a-full-disk.md): deleting everything left full disks full.
- [bug-508-deleted-payloads-stay-in-memory.md](bug-508-deleted-payloads-stay-in-memory.md): saved and deleted payloads stayed in RAM, and upserts stayed refused.
- [bug-509-failing-checkpoints.md](bug-509-failing-checkpoints.md): a replica that could not checkpoint grew without bound.
- [leads-on-memory-and-disks.md](leads-on-memory-and-disks.md): the suspicions about memory and disks, panics, and floods of every route.
- [bug-510-nearly-full.md](bug-510-nearly-full.md): nearly full memory and disks, in part.
- [bug-511-no-room-to-catch-up.md](bug-511-no-room-to-catch-up.md): a volume that was over half full could not catch up.
- [bug-512-counts-stall-other-calls.md](bug-512-counts-stall-other-calls.md): four counts stalled a server's other calls.
- [bug-513-stopped-after-a-full-disk.md](bug-513-stopped-after-a-full-disk.md): a replica stopped just after its full disk had room again.
- [bug-514-searches-wait-for-each-other.md](bug-514-searches-wait-for-each-other.md): searches with payloads waited for each other.
- [bug-517-writes-crowd-searches-out.md](bug-517-writes-crowd-searches-out.md): a flood of writes failed searches, and was hardly refused itself.
- [bug-518-packed-slabs.md](bug-518-packed-slabs.md): slabs stayed packed after deletes, which slowed searches.
- [bug-601-stale-names.md](bug-601-stale-names.md): A stale name pinned a connection to the wrong server.
- [bug-602-replicas-hidden-by-a-drain.md](bug-602-replicas-hidden-by-a-drain.md): A rolling restart during a drain left no replica searchable.
- [bug-603-all-unready-together.md](bug-603-all-unready-together.md): Every server failed `/readyz` at once.
- [bug-604-ids-after-new-addresses.md](bug-604-ids-after-new-addresses.md): An emptied server kept another's id, or answered no search.
- [bug-605-log-on-a-hung-disk.md](bug-605-log-on-a-hung-disk.md): A log that could not be written stopped the server.
- [bug-608-lone-server-and-names.md](bug-608-lone-server-and-names.md): A lone server never grew if its list had host names.
- [bug-609-rebuilds-that-never-end.md](bug-609-rebuilds-that-never-end.md): A rebuild stayed on a hung disk, or never began.
- [bug-606-five-waits.md](bug-606-five-waits.md): five waits for notaries, of which three remain.
- [bug-607-dead-notaries.md](bug-607-dead-notaries.md): three dead servers of nine stopped partitions that had their majority.
- [bug-610-creates-beside-a-dead-server.md](bug-610-creates-beside-a-dead-server.md): Imports and creates were refused beside one dead server of three.
- [bug-611-hidden-format-mismatch.md](bug-611-hidden-format-mismatch.md): An empty server hid a mismatch of formats.
- [bug-612-stalls-and-slow-recovery.md](bug-612-stalls-and-slow-recovery.md): stalls on bad links, and slow recovery (partly open).
- [bug-613-stopped-in-turn.md](bug-613-stopped-in-turn.md): servers that stopped in turn waited for the last.
- [bug-614-roll-call-to-older-builds.md](bug-614-roll-call-to-older-builds.md): a revival waited for servers of an older build.
- [bug-615-one-id-after-a-swap.md](bug-615-one-id-after-a-swap.md): Two processes kept one id after they swapped addresses.
- [bug-616-finalized-on-return.md](bug-616-finalized-on-return.md): An upgrade was finalized as soon as a crashed server returned.
- [bug-617-votes-for-a-dead-candidate.md](bug-617-votes-for-a-dead-candidate.md): Voters waited four seconds for a candidate that had died.
- [bug-618-waiver-lapsed-early.md](bug-618-waiver-lapsed-early.md): `--without-witness` lapsed before it had acted.
- [bug-623-cut-taken-for-a-stop.md](bug-623-cut-taken-for-a-stop.md): a cut of a few seconds was taken for a stop.
- [bug-622-leader-taken-for-resigned.md](bug-622-leader-taken-for-resigned.md): a rebuilt replica never followed its leader.
- [bug-624-create-on-disks-that-are-gone.md](bug-624-create-on-disks-that-are-gone.md): a create was acknowledged, and its collection never worked.
- [bug-625-wait-called-overload.md](bug-625-wait-called-overload.md): a wait for notaries was called overload.
- [bug-626-get-loses-its-place.md](bug-626-get-loses-its-place.md): a get of a busy point gave up its place early.
- [bug-627-power-cut-beside-an-absent-notary.md](bug-627-power-cut-beside-an-absent-notary.md): three servers of four wait for the fourth after a power cut, as all small clusters now do, and after long pauses too (open).
- [bug-628-once-unmounted-witness.md](bug-628-once-unmounted-witness.md): a server that was once unmounted was taken for a stand-in on its own volume (partly open).
- [bug-629-writes-before-the-first-heartbeats.md](bug-629-writes-before-the-first-heartbeats.md): a server that had just started refused writes.
- [bug-630-writes-stall-after-grace.md](bug-630-writes-stall-after-grace.md): a write stalls past a short deadline after the grace period: four causes, of which one is fixed.
- [bug-635-reply-to-the-old-boot.md](bug-635-reply-to-the-old-boot.md): the first write through a restarted server could end as unknown.
- [bug-636-restarted-servers-are-shunned.md](bug-636-restarted-servers-are-shunned.md): a server that had just restarted was taken for too slow.
- [bug-655-volume-mounted-again.md](bug-655-volume-mounted-again.md): a volume that was mounted again was taken for a stand-in of its own stand-in.
- [bug-660-create-answers-with-an-old-id.md](bug-660-create-answers-with-an-old-id.md): a snapshot of a server that had heard nobody let it use its tickets twice.
- [bug-661-two-voters-while-a-move-is-put-off.md](bug-661-two-voters-while-a-move-is-put-off.md): a group kept two voters for 20 s beside learners that had caught up.
- [bug-438-backups-logs-and-aliases.md](bug-438-backups-logs-and-aliases.md): see [bug-437-438-backups-logs-and-aliases.md](bug-437-438-backups-logs-and-aliases.md).
- [bug-634-nginx.md](bug-634-nginx.md): see [bug-353-634-nginx.md](bug-353-634-nginx.md).
- [bug-515-imports-empty-the-cache.md](bug-515-imports-empty-the-cache.md): see [imports-beside-searches.md](imports-beside-searches.md).
- [bug-637-edge-to-a-free-slot.md](bug-637-edge-to-a-free-slot.md): the simulator took a slot for free that a dead leader had just reused.
- [bug-631-full-voter-holds-drains.md](bug-631-full-voter-holds-drains.md): a full voter held up drains.
- [bug-632-full-bystander-holds-drains.md](bug-632-full-bystander-holds-drains.md): a server that is full at finalization held up drains.
- [bug-119-scrubbed-before-loading.md](bug-119-scrubbed-before-loading.md): a survivor that would have loaded was given up, if the scrub found its damage first.
- [bug-619-slow-disks-blamed-on-the-majority.md](bug-619-slow-disks-blamed-on-the-majority.md): on slow disks a large batch is refused for want of a majority.
- [bug-620-follower-never-caught-up.md](bug-620-follower-never-caught-up.md): a new leader did not catch up its only follower.
- [bug-633-helm-upgrades.md](bug-633-helm-upgrades.md): the chart's upgrades failed under Helm 4, or stopped a second pod.
- [bug-621-two-voters-in-one-zone.md](bug-621-two-voters-in-one-zone.md): a change of membership put two of three voters in one zone.
- [bug-701-revocation-silently-skipped.md](bug-701-revocation-silently-skipped.md): a revoked certificate stayed trusted.
- [bug-702-backups-readable-by-all.md](bug-702-backups-readable-by-all.md): every user could read backups in a directory.
- [bug-703-erasure-put-off.md](bug-703-erasure-put-off.md): deleted points were not erased in time.
- [bug-704-hints-and-anchors.md](bug-704-hints-and-anchors.md): a dropped collection stayed in `hints`, and a cell's first vector in its anchor.
- [bug-705-data-outlives-prune.md](bug-705-data-outlives-prune.md): data outlived `prune`, and a terminated import.
- [bug-706-misleading-alerts.md](bug-706-misleading-alerts.md): Alerts missed outages, and fired for absent ids.
- [bug-707-trusted-too-long.md](bug-707-trusted-too-long.md): a drained server stayed trusted, and `LocalClient` was open to every local user (partly open).
- [bug-709-authorities-read-once.md](bug-709-authorities-read-once.md): a change of authority cut off running clients.
- [bug-708-private-key-in-the-log.md](bug-708-private-key-in-the-log.md): a blank line in `key.pem` put the key in the log.
- [bug-711-centroids-and-frames.md](bug-711-centroids-and-frames.md): centroids and frames gave deleted vectors away (partly open).
- [bug-712-no-erasure-before-admission.md](bug-712-no-erasure-before-admission.md): a server that waited for a witness erased nothing.
- [leads-on-operations.md](leads-on-operations.md): what became of the suspicions about the chart, the unit and recoveries.
- [bug-713-drain-revokes-a-shared-key.md](bug-713-drain-revokes-a-shared-key.md): a drain stopped a cluster whose certificates shared a private key.
- [bug-714-member-with-a-revoked-key.md](bug-714-member-with-a-revoked-key.md): a drained machine that rejoined at once was a member with a revoked key.
- [bug-730-fallback-at-100m.md](bug-730-fallback-at-100m.md): at 100M, 0.15% of ordinary searches were partial at any rate.
- [bug-810-one-probe-capped-a-rating.md](bug-810-one-probe-capped-a-rating.md): a stall during a probe capped the rated load.
- [bug-720-check-at-two-billion.md](bug-720-check-at-two-billion.md): `check` did not finish on 576 large partitions, and caused elections. Then it stalled beside writes, moves and slow servers.
- [bug-760-delete-between-a-change-and-a-merge.md](bug-760-delete-between-a-change-and-a-merge.md): a late delete left members that a later merge then kept.
- [bug-761-a-read-cut-short-was-taken-for-proof.md](bug-761-a-read-cut-short-was-taken-for-proof.md): a search at its deadline could return an overwrite too soon.
- [bug-780-new-fields-in-a-rolling-upgrade.md](bug-780-new-fields-in-a-rolling-upgrade.md): a server of format 8 ignored the new fields of a request.
- [bug-781-nested-new-field-was-dropped.md](bug-781-nested-new-field-was-dropped.md): a new field within a new field was not encoded.
- [bug-710-kept-files-outlive-an-upgrade.md](bug-710-kept-files-outlive-an-upgrade.md): during an upgrade, replicas that were set aside were never erased.
- [bug-770-listing-skipped-matches.md](bug-770-listing-skipped-matches.md): a scroll or a delete by filter could skip matches.
- [bug-790-narrow-filters-missed-parts.md](bug-790-narrow-filters-missed-parts.md): narrow filters missed the few rows that share a part with the query.
- [bug-793-import-waits-for-a-slow-server.md](bug-793-import-waits-for-a-slow-server.md): an import waited for replicas that would never get leases.
- [bug-820-import-ends-with-a-lost-sender.md](bug-820-import-ends-with-a-lost-sender.md): an import ended when a sender's machine was lost.
- [bug-821-restart-drops-standing-replicas.md](bug-821-restart-drops-standing-replicas.md): servers that were still loading seemed too small for their read replicas.
- [bug-840-a-start-behind-checkpoints.md](bug-840-a-start-behind-checkpoints.md): a restarted server served nothing while it saved its backlogs.
- [bug-841-snapshots-that-keep-failing.md](bug-841-snapshots-that-keep-failing.md): a restarted server could not copy a checkpoint from peers that kept replacing it. Writes that outrun the tail are still open.
- [bug-792-filtered-walks-kept-rung-4.md](bug-792-filtered-walks-kept-rung-4.md): a filtered walk kept rung 4 where the same query without its filter fell back.
- [bug-830-floor-for-a-hundred.md](bug-830-floor-for-a-hundred.md): many searches for a hundred results took a rare hard kind's recall down to 0.94.
- [bug-850-copies-lost-their-stamps.md](bug-850-copies-lost-their-stamps.md): a point that was restored by an upsert forgot which version wrote which part.
- [bug-851-rarity-among-many-terms.md](bug-851-rarity-among-many-terms.md): among many terms, a sparse search scored a common one as the rarest.
- [bug-852-answers-that-differ-from-qdrants.md](bug-852-answers-that-differ-from-qdrants.md): ties in facets and `mmr`, and why the other differences from Qdrant stay.
- [bug-853-scans-stalled-on-a-lone-server.md](bug-853-scans-stalled-on-a-lone-server.md): after a restart of a lone server, counts, facets and sparse searches read every point.

### Bugs of fcdde5a4
The designs come first. Ids from 3001 on were found while the others were being fixed.

- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes of fcdde5a4's bugs cost the main job.
- [repeated-ids.md](repeated-ids.md): an id that comes several times in one call.
- [stamps-as-a-tree.md](stamps-as-a-tree.md): stamps as a tree, and points that are derived from it.
- [bug-219-cut-off-servers.md](bug-219-cut-off-servers.md): a server that is cut off misses new outliers (still open).
- [bug-830-901-hard-kinds.md](bug-830-901-hard-kinds.md): poor replies to hard kinds, and cases that were never measured.
- [bug-902-1312-1313-revived-graphs-differ.md](bug-902-1312-1313-revived-graphs-differ.md): a revival left a point's graphs different.
- [bug-902-searches-of-different-graphs.md](bug-902-searches-of-different-graphs.md): searches by different vectors disagreed until a write was saved.
- [bug-904-a-limited-key-could-tell-what-exists.md](bug-904-a-limited-key-could-tell-what-exists.md): a limited key could tell which collections exist.
- [bug-905-revoking-takes-a-restart.md](bug-905-revoking-takes-a-restart.md): revoking a certificate took a restart.
- [bug-906-no-long-hold.md](bug-906-no-long-hold.md): no load has been shown to hold for 15 minutes (open).
- [bug-907-busy-host.md](bug-907-busy-host.md): searches fail during faults and upgrades on a busy host (open).
- [bug-908-cold-caches.md](bug-908-cold-caches.md): servers with cold caches failed searches of a heavy load.
- [bug-909-long-tail-of-filtered-searches.md](bug-909-long-tail-of-filtered-searches.md): filtered searches for 100 results have a long tail (open).
- [bug-1001-1008-1103-writes-that-a-sibling-refuses.md](bug-1001-1008-1103-writes-that-a-sibling-refuses.md): the head committed writes that a sibling refused.
- [bug-1002-late-delete-left-the-point.md](bug-1002-late-delete-left-the-point.md): a versioned delete that a change had overtaken left its point for good.
- [bug-1003-1004-2001-2004-spelt-stamps.md](bug-1003-1004-2001-2004-spelt-stamps.md): stamps spelt their paths out.
- [bug-1005-1201-1207-2003-one-id-twice-in-a-call.md](bug-1005-1201-1207-2003-one-id-twice-in-a-call.md): one id twice in a call.
- [bug-1006-1101-1102-3004-a-write-with-two-ends.md](bug-1006-1101-1102-3004-a-write-with-two-ends.md): a write had two ends.
- [bug-1007-1904-2005-removals-and-declared-types.md](bug-1007-1904-2005-removals-and-declared-types.md): a removal made an object, and types were checked on the wrong thing.
- [bug-1009-early-change-refused-for-good.md](bug-1009-early-change-refused-for-good.md): a change that came early was refused as if for good.
- [bug-1010-graves-passed-memory.md](bug-1010-graves-passed-memory.md): graves took a server to nearly twice its `--memory`.
- [bug-1011-1912-2205-points-with-no-vector.md](bug-1011-1912-2205-points-with-no-vector.md): a flag had to be set before a point could lack its vector.
- [bug-1104-1206-sparse-searches-are-counts.md](bug-1104-1206-sparse-searches-are-counts.md): a sparse search needs all that a count needs.
- [bug-1202-1203-missing-groups.md](bug-1202-1203-missing-groups.md): missing groups.
- [bug-1204-1911-dates-and-polygons-that-differ-from-qdrants.md](bug-1204-1911-dates-and-polygons-that-differ-from-qdrants.md): dates and polygons that Qdrant reads otherwise.
- [bug-1208-idf-counted-empty-vectors.md](bug-1208-idf-counted-empty-vectors.md): the IDF counted empty vectors.
- [bug-1301-1302-1304-1305-1309-restores-public-too-early.md](bug-1301-1302-1304-1305-1309-restores-public-too-early.md): a restore was public before it was whole.
- [bug-1303-older-export-drops-vectors-and-versions.md](bug-1303-older-export-drops-vectors-and-versions.md): format 8's `export` dropped named vectors and versions.
- [bug-1306-backup-lacks-grave-and-write.md](bug-1306-backup-lacks-grave-and-write.md): a backup had neither a delete nor the write that replaced it.
- [bug-1307-3205-appended-exports-altered-points.md](bug-1307-3205-appended-exports-altered-points.md): an appended export did not give a point its row.
- [bug-1308-import-keeps-the-older-version.md](bug-1308-import-keeps-the-older-version.md): `--skip-bad-rows` kept an id's last row, and not its newest.
- [bug-1310-one-column-taken-twice.md](bug-1310-one-column-taken-twice.md): a named vector was also imported as the unnamed one.
- [bug-1311-uuid-index-refused-during-upgrade.md](bug-1311-uuid-index-refused-during-upgrade.md): a Qdrant `uuid` index was refused until the upgrade was finalized.
- [bug-1401-1404-faint-rows.md](bug-1401-1404-faint-rows.md): stored rows flattered the graph.
- [bug-1402-quick-searches.md](bug-1402-quick-searches.md): when time was short, the replies that stayed full were the poor ones.
- [bug-1403-repeated-queries.md](bug-1403-repeated-queries.md): a few repeated queries counted as proof.
- [bug-1405-changed-target.md](bug-1405-changed-target.md): changing `target_recall` made searches exact.
- [bug-1501-a-server-short-of-cpu.md](bug-1501-a-server-short-of-cpu.md): a server that was short of CPU got writes refused.
- [bug-1502-bench-score-read-a-long-id-as-0.md](bug-1502-bench-score-read-a-long-id-as-0.md): `bench score` read a long id as 0.
- [bug-1601-restarted-witness.md](bug-1601-restarted-witness.md): 1601: one restart of any witness stranded a returning server.
- [bug-1602-1603-dead-witness-beside-a-bad-disk.md](bug-1602-1603-dead-witness-beside-a-bad-disk.md): 1602, 1603: a full or slow disk kept a dead server as a witness for ever.
- [bug-1604-1605-absent-notaries.md](bug-1604-1605-absent-notaries.md): 1604, 1605: committees followed deaths too fast for a power cut, and too slowly for a pause.
- [bug-1606-slow-disks-elect-no-leader.md](bug-1606-slow-disks-elect-no-leader.md): 1606: slow disks never elected a leader.
- [bug-1607-1608-markers-that-did-not-work.md](bug-1607-1608-markers-that-did-not-work.md): 1607, 1608: a server had no working marker, and did not know.
- [bug-1801-1802-a-name-copied-for-every-point.md](bug-1801-1802-a-name-copied-for-every-point.md): a name was copied for every point or member.
- [bug-1803-1815-memory-of-scans.md](bug-1803-1815-memory-of-scans.md): scans took memory that they had not claimed, and misread a refusal.
- [bug-1804-1810-1814-lists-in-columns.md](bug-1804-1810-1814-lists-in-columns.md): a list cost as much as its whole slab.
- [bug-1805-turns-of-scans.md](bug-1805-turns-of-scans.md): one key's sparse searches starved another's.
- [bug-1806-joined-filters-break-a-link.md](bug-1806-joined-filters-break-a-link.md): joined filters break a link between servers.
- [bug-1807-filters-of-writes.md](bug-1807-filters-of-writes.md): a write's filter held the control thread.
- [bug-1808-late-changes-froze-a-server.md](bug-1808-late-changes-froze-a-server.md): one call of late versioned changes stopped the control thread.
- [bug-1809-words-of-a-text.md](bug-1809-words-of-a-text.md): Qdrant's text conditions each cut the text into words.
- [bug-1811-trimming-groups-holds-a-thread.md](bug-1811-trimming-groups-holds-a-thread.md): trimming the payloads of groups held a search thread.
- [bug-1812-bulk-change-refuses-others.md](bug-1812-bulk-change-refuses-others.md): one bulk change got the writes of other keys refused.
- [bug-1816-freeing-columns.md](bug-1816-freeing-columns.md): declaring a field that did not fit stalled and filled a server.
- [bug-5261-long-texts-hold-the-control-thread.md](bug-5261-long-texts-hold-the-control-thread.md): texts that no column holds were cut into words to their ends.
- [bug-1901-1902-editing-a-key.md](bug-1901-1902-editing-a-key.md): editing a key broke its calls.
- [bug-1903-removed-key-keeps-its-import.md](bug-1903-removed-key-keeps-its-import.md): a removed key's import went on.
- [bug-1905-1906-1907-1908-logs-counters-and-status.md](bug-1905-1906-1907-1908-logs-counters-and-status.md): the logs, counters and `status` misled.
- [bug-1909-1910-1952-older-spellings-of-vectors.md](bug-1909-1910-1952-older-spellings-of-vectors.md): the older spellings of a vector.
- [bug-1951-a-fraction-as-the-start-of-an-order.md](bug-1951-a-fraction-as-the-start-of-an-order.md): a fraction as the start of an order.
- [bug-2002-stand-ins-choose-the-frame.md](bug-2002-stand-ins-choose-the-frame.md): points with no vector chose the frame, also in an import (5106).
- [bug-5432-points-without-vectors-never-spread.md](bug-5432-points-without-vectors-never-spread.md): points with no dense vector filled three servers and never spread, also in a restore (5433).
- [bug-2006-qdrants-grpc-behind-nginx.md](bug-2006-qdrants-grpc-behind-nginx.md): Qdrant's gRPC failed behind the shipped nginx settings.
- [bug-2007-sparse-scans-tied-to-a-drivers-core.md](bug-2007-sparse-scans-tied-to-a-drivers-core.md): sparse scans could be tied to a driver's core.
- [bug-2101-2103-2108-waits-for-a-lease.md](bug-2101-2103-2108-waits-for-a-lease.md): moves wait for a server that has no lease.
- [bug-2102-2104-servers-that-cannot-receive.md](bug-2102-2104-servers-that-cannot-receive.md): plans count on a server that can take nothing.
- [bug-2105-read-replicas-fill-disks-again.md](bug-2105-read-replicas-fill-disks-again.md): read replicas fill a disk again and again.
- [bug-2106-2107-retired-replicas-stay.md](bug-2106-2107-retired-replicas-stay.md): retired read replicas are not deleted.
- [bug-2109-fourth-collection-never-spreads.md](bug-2109-fourth-collection-never-spreads.md): a fourth collection never spreads.
- [bug-2201-text-searches-scan-everything.md](bug-2201-text-searches-scan-everything.md): some searches of real text scan the whole collection (open).
- [bug-2202-long-lists-of-ids.md](bug-2202-long-lists-of-ids.md): a search among a long list of ids is always partial.
- [bug-2203-searches-for-over-300.md](bug-2203-searches-for-over-300.md): a search for 301 results took the fallback.
- [bug-2204-scans-in-slices.md](bug-2204-scans-in-slices.md): the scans that measure recall failed searches in bursts.
- [bug-2301-2302-named-searches-of-the-rust-client.md](bug-2301-2302-named-searches-of-the-rust-client.md): the Rust client's named searches fail beside a slow server.
- [bug-2303-2309-reads-keep-to-a-slow-server.md](bug-2303-2309-reads-keep-to-a-slow-server.md): sparse and by-id searches keep going to a slow server.
- [bug-2304-2305-2310-damaged-survivor.md](bug-2304-2305-2310-damaged-survivor.md): a damaged survivor could not be mended.
- [bug-2306-a-dict-of-versions.md](bug-2306-a-dict-of-versions.md): Python took a dict's keys for versions.
- [bug-2307-2308-empty-sparse-queries-and-f16-pages.md](bug-2307-2308-empty-sparse-queries-and-f16-pages.md): an empty sparse query, and a page of `f16` vectors.
- [bug-3001-repeated-create-refused.md](bug-3001-repeated-create-refused.md): a create could not be repeated once a point lacked the first vector.
- [bug-3002-3202-plain-writes-kept-versions.md](bug-3002-3202-plain-writes-kept-versions.md): writes without a version did not make an id forget its versions.
- [bug-3003-tie-was-made-in-part.md](bug-3003-tie-was-made-in-part.md): a different write with a used version overwrote a member.
- [bug-3005-scan-on-a-lagging-replica.md](bug-3005-scan-on-a-lagging-replica.md): a scan on a lagging replica left out live points.
- [bug-3006-3007-stale-settings.md](bug-3006-3007-stale-settings.md): a server acted on a collection's former settings.
- [bug-3022-remains-passed-memory.md](bug-3022-remains-passed-memory.md): late deletes moved payloads into memory.
- [bug-3023-3024-halves-of-a-place.md](bug-3023-3024-halves-of-a-place.md): order and batching showed when a place was set in halves.
- [bug-3025-deep-removals-are-forgotten-early.md](bug-3025-deep-removals-are-forgotten-early.md): removals of deep paths were forgotten before there were 3,000.
- [bug-3061-3062-a-stuck-write-holds-up-other-reads.md](bug-3061-3062-a-stuck-write-holds-up-other-reads.md): a stuck write held up reads of other ids.
- [bug-3101-3102-3103-qdrant-calls-that-succeeded-wrongly.md](bug-3101-3102-3103-qdrant-calls-that-succeeded-wrongly.md): calls of Qdrant's API that succeeded with a wrong answer.
- [bug-3121-groups-with-a-prefetch-end-early.md](bug-3121-groups-with-a-prefetch-end-early.md): groups with a prefetch end early.
- [bug-3122-a-removed-key-changes-the-cluster.md](bug-3122-a-removed-key-changes-the-cluster.md): a removed key finishes its change of the cluster.
- [bug-3201-a-structures-nulls-erased-members.md](bug-3201-a-structures-nulls-erased-members.md): a structure's nulls erased members.
- [bug-3203-salvage-overlooks-a-cut-log.md](bug-3203-salvage-overlooks-a-cut-log.md): `salvage` said nothing of a log that was cut short.
- [bug-3204-an-append-with-versions-erased-members.md](bug-3204-an-append-with-versions-erased-members.md): an append with versions erased members that were saved without one.
- [bug-3221-3225-outdated-graves-and-unnamed-keys.md](bug-3221-3225-outdated-graves-and-unnamed-keys.md): a backup had outdated graves, and an export's record followed a key's position.
- [bug-3223-import-into-an-empty-collection.md](bug-3223-import-into-an-empty-collection.md): an import into an empty collection undid writes.
- [bug-3224-repeated-create-of-one-vector.md](bug-3224-repeated-create-of-one-vector.md): a create could not be repeated once a point had lacked the only vector.
- [bug-3226-read-only-collection-had-no-backup.md](bug-3226-read-only-collection-had-no-backup.md): a collection that a revival made read-only could not be backed up.
- [bug-3401-too-large-depends-on-order.md](bug-3401-too-large-depends-on-order.md): `too_large` depends on order (open).
- [bug-3402-what-format-9-left.md](bug-3402-what-format-9-left.md): what format 9 had left stayed until a point was written again.
- [bug-3403-a-late-delete-dropped-newer-changes.md](bug-3403-a-late-delete-dropped-newer-changes.md): in format 9, a late delete dropped the changes that had overtaken it.
- [bug-3451-count-after-a-long-outage.md](bug-3451-count-after-a-long-outage.md): a count missed points just after a long outage.
- [bug-3571-short-queries.md](bug-3571-short-queries.md): short queries among rows of one length were partial at any deadline.
- [bug-5341-a-stand-in-was-logged-as-a-notary.md](bug-5341-a-stand-in-was-logged-as-a-notary.md): a bare mount point vouched for a machine that had gone back.
- [bug-5342-a-distant-server-was-given-up-late.md](bug-5342-a-distant-server-was-given-up-late.md): a dead server that shared no group was given up after the table's 11 s.
- [bug-3601-3602-two-machines-go-back.md](bug-3601-3602-two-machines-go-back.md): 3601, 3602: two machines that go back together can lose a write.
- [bug-3621-a-dead-zone-before-finalizing.md](bug-3621-a-dead-zone-before-finalizing.md): 3621: until an upgrade is finalized, servers that restart soon after a zone has died wait for it.
- [bug-3701-an-error-hid-an-unknown-outcome.md](bug-3701-an-error-hid-an-unknown-outcome.md): an error hid an unknown outcome.
- [bug-3901-bench-counts-missing-matches.md](bug-3901-bench-counts-missing-matches.md): `bench run` counted hits that do not exist as missed.
- [bug-4001-scans-counted-as-other-threads.md](bug-4001-scans-counted-as-other-threads.md): the scans of trials were counted as other threads' work.
- [bug-4041-burst-of-searches.md](bug-4041-burst-of-searches.md): a short burst of searches left the measured recall a wide margin for good.
- [bug-5153-5154-a-drain-at-100m.md](bug-5153-5154-a-drain-at-100m.md): a drain at 100M stalls its receivers, and throws copies away.
- [bug-5461-idf-miscounts-beside-overwrites.md](bug-5461-idf-miscounts-beside-overwrites.md): `idf` miscounts a point that is being overwritten.
- [bug-5401-5404-hung-receivers-stop-erasure.md](bug-5401-5404-hung-receivers-stop-erasure.md): a receiver with a hung disk stops its sender's erasure.
- [bug-5402-left-behind-but-ready.md](bug-5402-left-behind-but-ready.md): a server that a generation has left behind stays ready.
- [bug-5403-drain-leaves-votes-on-bad-disks.md](bug-5403-drain-leaves-votes-on-bad-disks.md): a drain leaves the metadata's majority on two bad disks.
- [bug-4161-checkpoints-take-the-last-room.md](bug-4161-checkpoints-take-the-last-room.md): a disk that is filled before a checkpoint refuses deletes.
- [bug-4162-upsert-refused-on-a-busy-host.md](bug-4162-upsert-refused-on-a-busy-host.md): an upsert of 2,000 points was partly refused on a busy host. Linking had not become slower.
- [bug-4201-an-upgrade-deletes-a-point-that-was-appended.md](bug-4201-an-upgrade-deletes-a-point-that-was-appended.md): an upgrade deletes a point that was appended after its late delete.
- [bug-4202-deletes-fill-a-nearly-full-disk.md](bug-4202-deletes-fill-a-nearly-full-disk.md): deletes of points with several vectors fill a nearly full disk.
- [bug-4203-stamps-make-small-reads-too-large.md](bug-4203-stamps-make-small-reads-too-large.md): stamps make small reads too large.
- [bug-5151-5152-a-starved-server-at-100m.md](bug-5151-5152-a-starved-server-at-100m.md): a starved server led again too soon, and was blamed on its disk.
- [bug-5001-relays-swallowed-probes.md](bug-5001-relays-swallowed-probes.md): a relay swallowed probes of leases, so searches failed after a cut had healed.
- [bug-5201-a-late-request-for-a-summary.md](bug-5201-a-late-request-for-a-summary.md): a late request for a summary held up writes.
- [bug-5202-5204-probes-by-datagram.md](bug-5202-5204-probes-by-datagram.md): a repeated round, a repeated nonce and a revoked key in the probes of leases.
- [bug-5051-5052-a-long-beat-starved-large-batches.md](bug-5051-5052-a-long-beat-starved-large-batches.md): a long beat starved large batches.
- [bug-5101-a-whole-backup-could-not-be-restored.md](bug-5101-a-whole-backup-could-not-be-restored.md): a whole backup could not be restored.
- [bug-5281-orphans-waited-for-minutes.md](bug-5281-orphans-waited-for-minutes.md): vectors that writes had cut off waited many minutes for an edge. Partly open.
- [bug-5241-a-distant-client-keeps-to-a-slow-server.md](bug-5241-a-distant-client-keeps-to-a-slow-server.md): a distant client kept to a slow server.
- [bug-5281-orphans-waited-for-minutes.md](bug-5281-orphans-waited-for-minutes.md): vectors that writes had cut off waited many minutes for an edge.
- [bug-5282-5283-5284-leads-of-the-hold.md](bug-5282-5283-5284-leads-of-the-hold.md): a false alarm of `measured_recall`, mimalloc's error line, and slow repeats in `bench run`.
- [bug-5103-an-import-erased-a-plain-change.md](bug-5103-an-import-erased-a-plain-change.md): an import with versions erased a change that had none.
- [bug-5104-5107-a-crash-lost-the-flag-for-bare-points.md](bug-5104-5107-a-crash-lost-the-flag-for-bare-points.md): a crash lost the flag for points with no vector.
- [bug-5105-an-append-skipped-points-that-outlived-a-delete.md](bug-5105-an-append-skipped-points-that-outlived-a-delete.md): an append skipped the rows of points that had outlived a delete.
- [bug-5321-first-vectors-need-the-metadata.md](bug-5321-first-vectors-need-the-metadata.md): a grown collection's first vectors need the metadata (open).
- [bug-5431-sparse-searches-hid-changed-points.md](bug-5431-sparse-searches-hid-changed-points.md): beside a lost partition, sparse searches hid points whose payloads had changed.
