# Saying it in the field's words

## The problem
A review found that an engineer who knows Raft and HNSW had to learn about 70 coined words before reading the code, of which the
glossary had 11. Some words had several meanings. A *lead* was a remote vertex and also Raft's leadership. *Mail* was what partitions send
each other and also what servers do. Over 130 type names were each defined more than once: there were five `Layout`s and three `Ticket`s.

## The choice
A name is the field's usual term wherever there is one, and otherwise says what it is. The 20 words that are Trellis's own are in
[the glossary](../ARCHITECTURE.md#words). A word that only one module needs, such as a search's *allowance* of misses, is explained in that module.
A longer glossary would have cost nothing to write, but every reader would have paid for it, and none of its words could be looked up
anywhere else.

This is the only page that uses the old words. It is the key to commits from before the change.

| Before | Now |
|---|---|
| **Consensus** | |
| life, run | incarnation, boot (`BootId`) |
| keeper, reader | metadata voter, read replica |
| founder of a group, of a cluster | initial member, bootstrap server |
| a lead (Raft's) | leadership |
| beat, stance, note | heartbeat, sender role, `GroupMessage` |
| seat, standing | `MemberInfo`, `Admission` |
| bystander, summons, testimony | outside witness, witness request, witness replies |
| caution | vote guard |
| pace, stumble, stumbler | peer latency, spike, spiking peer |
| **The write path** | |
| mail, letter, parcel, receipt | outbox (`Mailboxes`), outbox message, batch, ack |
| courier, to post | outbox sender, to enqueue |
| errand, order, verdict | item (`PendingItem`), request (`ItemRequest`), response (`ItemResponse`) |
| note, a message of notes | `ReplicaMessage`, `ReplicaPacket` |
| registrar, listing, custody | directory owner, directory entry, ownership |
| giver, taker, stretch, excerpt | donor, recipient, id range, range scan |
| ledger, atlas, reign | protocol state, topology cache, leader epoch |
| division, annex, supplement | applied layout, sidecar, directory delta |
| ration, shipment, upkeep | reassign throttle, reassign batch, reclaim scheduler |
| a check's question, finding, survey | `CheckRequest`, `CheckResponse`, inventory |
| the phases Posted and Settled | Preparing and Stable |
| **The graph** | |
| shelf, palette, mentions | slab, dictionary, cell reference counts |
| to wire, frayed, stray | to link, under-linked, orphan |
| to link, to unlink | to add a back-edge, to remove edges |
| sighting (of a neighbour, by a linking search) | observed neighbour |
| twin | duplicate |
| **Searching** | |
| lead, terrain, site | remote candidate, local graph, local slab |
| survey, seed | cell ranking, near cell |
| drained (of a partition), to scour | searched, to scan the next cell |
| findings | result set |
| doubt, inquiry | pending hit, resolution |
| forward, trail | forwarding pointer, forwarded hit |
| watch, trial | recall monitor, shadow search |
| strain, appeal, prospects | load score, preference, server gains |
| wary, upkeep | tracking, background |
| **The node and the server** | |
| mail, post, detour | messages, messenger, relay route |
| pulse, roster | heartbeat payload, liveness table |
| knock, pass | join request, cookie |
| standing, survey, upkeep | API view, status poll, resource monitor |
| goal | target placement |
| sequel, chore | job result, file task |
| wound, to mend, loan | damaged blob, to refetch, peer checkpoint |
| badge, seat | nonce, connection permit |
| manner, a log batch's site | checkpoint options, position |
| **Import** | |
| conductor, crew, order, brief | orchestrator, remote builders, command, spec |
| workpiece, parcel, itinerary | partition build, payload, visit plan |
| to regather, appeal | to relocate, affinity |
| **Tools** | |
| a local cluster's roster | cluster file |
| the benchmark's ledger, order | write history, assignment |
| the simulator's dice, agenda, happening | rng, event queue, server event |
| the simulator's trouble, story | fault, id history |
| the audit's incarnation, errand | instance, task |

Outside tests and examples, every type now has a name of its own, such as `RoutingLayout`, `WriteLayout` and `StoredLayout`, or
`SearchTicket`, `ItemTicket` and `ProposalTicket`. The exceptions are six that Rust code usually tells apart by their modules: `Args`,
`Config`, `Done`, `Error`, `Output` and `Result`.

### The second round
After the first round, readers still needed nine words beyond the glossary, and more were explained only where they appeared. Each was
either renamed, or found to be standard, or put in the glossary.

| Before | Now | Why |
|---|---|---|
| a holder's turn | visit | A turn is now only one pass of an event loop. |
| `Visit`, `Screen`, `Nearby` | `Reranking`, `ProvisionalFilter`, `PackedNeighbours` | |
| probe (of a slab) | sample | IVF probes cells. Outside the benchmark, a probe is now only a health check. |
| close, entered (of a cell) | must be scanned, scanned or sampled | |
| to drop a vertex | to remove it | A collection is dropped, as in SQL. |
| a vector's move, `--move-rate` | reassignment, `--reassign-rate` | It is SPFresh's word. Only replicas move. The old flag still works. |
| a search that moved, or was dropped | handed off, abandoned | |
| `Index` | `VectorIndex` | A log has indexes too. |
| stage (a generation and its phase) | layout version | A stage is a step of an import or of a benchmark. |
| one write overtakes another | they are coalesced | |
| the command `Record` | `Acknowledge` | A record is stored data. |

*Layout* went into the glossary. These are standard, and need no entry: space (as in hnswlib), score, tick, record, intent, gateway,
coordinator, read replica, fingerprint, forwarding pointer and shadow search. These say what they are: near cell, remote candidate and
target placement.

## Hard choices
| | |
|---|---|
| **Slab, not block** | A block is what the disk reads and the cache holds. Page, chunk, segment and bucket are taken too. A slab is an array of equal slots that are freed and used again, which is what this is. |
| **Outbox message, not message** | Servers, Raft and searches all have messages. Only the code of the outboxes uses the short form. |
| **Request and response, not write request and outcome** | They also carry gets and pages of ids, and an outcome is what the API tells a client. |
| **Protocol state, not replicated state** | The index and the directory are replicated as well. |
| **Near cell, not probe** | IVF scans every cell that it probes, and a search here only samples most of its near cells. A seed is now a seed of randomness, or the first server that a client is given. |
| **Stable, not Settled** | A write settles. The last phase of a generation had nothing to do with that. |
| **Linking** | It is HNSW's word for giving a vertex its edges. It had meant placing back-edges, which is now called that. A link between two servers keeps its usual name. |
| **Clump stays** | The usual word is cluster, which means the servers. |
| **Witness stays** | In other systems a witness is a voter with no data, so the glossary says what it is here. It is also in the name of a setting. |
| **Condemn, sweep, sighting, halo and nemesis stay** | They are the usual terms of garbage collection, capture and recapture, graph partitioning, and Jepsen. |
| **Holder, member, ticket and enrolment stay** | They mean what they do in English, and the last is in the name of a file on disk. |

## How we know that nothing else changed
The first round is one commit, 11fe104, which follows b298f24. The second is d370b18 and eaee050, which follow 2792cd6. They do nothing but rename.

- **The simulator.** `cargo run -p trellis-sim -- --count 100` hashes every message of 100 runs, and when it was sent. It prints the digest
  `ac20f478ae88bae8` both before and after the first round, and `477621e13b7ee2a6` before and after each commit of the second.
- **The formats.** No `.hex` file in `tests/golden` has changed, though three have new names. In the `.layout` files only the column of
  names has changed.

Two strings keep the old words: `"life"` and `"next run"` in `consensus/src/groups` are hashed to draw random numbers, so to change
them would change the traces.

## The size of the code
These count the lines of `crates/*/src` that are neither blank nor comments, without tests, the simulator, the fuzz targets and the fitted weights.

| | Lines | Tokens |
|---|---|---|
| b2e6fbd, before this work | 41,735 | 409,900 |
| b1270f0, after it | 43,096 | 416,800 |
| 86b6c66, after a pass over the crates to simplify them | 41,399 | 413,700 |
| eaee050, after the second round of names | 41,430 | 413,700 |
| ac4b2a2, with the slow log, which is no part of this work | 42,776 | 428,000 |
| 63754ed, after a second pass | 42,383 | 424,200 |

We expected one mechanism for each job to shrink the code, and it saved only 74 lines. Giving the parts of `Member` their own state added 240, and longer names
wrapped nearly a thousand more. Most of what the first pass saved was such wrapping. The stopping rule and several fixes grew the code in the same period.

The second pass, `ac4b2a2..63754ed`, removed 393 lines and 3,737 tokens, against an aim of 7,000. Leaving out the slow log, the code is now
about 700 lines shorter than before this work, and the same length in tokens (409,940 against 409,899). The pass did not look at search, the graph or the benchmark.

- A server's settings are defined once, for the flags, the file and the server.
- The node passes the write path's requests, replies and errors through, where it had copied them into types of its own.
- A Raft group's events have one type, which the node and the write path share.
- A node's messages to itself go through one queue, where four callers each had a special case.
- `tokio-util`, `postcard` and `utoipa` replace hand-written adapters and schemas.

The digest stayed `477621e13b7ee2a6` until the queue (077673f), which changes the order of events. 500 seeds pass both there and at 63754ed.

`MemoryDisk` and the import's in-process builders, about 3,500 tokens, are used only by tests and the simulator, but are counted. To move them would
lower the figure and simplify nothing.
