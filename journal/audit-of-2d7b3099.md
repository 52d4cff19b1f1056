# Checking 2d7b3099 from outside

A model that wrote none of the code recorded what clients sent and got back while real servers failed, and checked the record against the
[promises](../docs/guarantees.md). **It found no lost write and no wrong answer.** The targets for time were **missed on a busy host**, and met on an idle one,
except by searches for listed ids.

## Method

Each server had one search thread, a network namespace and an ext4 volume. A recorder that shares no code with Trellis searched, wrote, changed payloads,
deleted by filter and switched aliases, on 15,000 to 40,000 vectors of 16 dimensions that grew meanwhile. Every write had a tag of its own. At the end each id was read back.
The checker can fail: in a record of 7f4e348b, it caught all 27 kinds of falsified reply.

- *Bursts* are kills, power cuts, pauses, cuts, lost packets, hung and slow disks, empty and old disks, joins and drains, often several at once.
- An *upgrade* rolls from 5b5237a6 past half way, rolls two servers back, rolls all forward, and finalizes format 9.
- *New features* are named and sparse vectors, versions with late repeats, dotted changes, facets, ordered scrolls, fusion, conditional upserts, and filters by date, place, words and UUID.
  They went through HTTP, gRPC, the Python client and Qdrant's REST and gRPC, and each reply was compared with a model.

The twelve runs had 36 minutes of load, on up to two clusters at a time. The longest lasted seven minutes. Faults include planned restarts and drains.

| Run | Servers | Requests | Faults |
|---|---|---|---|
| Upgrade amid bursts; new features; backups | 5 to 6 | 79,239 | 38 |
| Bursts under `dot`; gRPC and Python; new features; backups | 5 to 6 | 112,627 | 67 |
| Old disks and upset drains; erasure; backups | 4 to 7 | 135,263 | 53 |
| Bursts with standing read replicas, zones, string ids and `f16`; backups | 12 | 60,955 | 38 |
| Two replicas lost | 6 | 30,214 | 5 |
| The metadata's majority lost | 9 | 28,205 | 7 |
| Damaged files; new features | 4 | 52,784 | 17 |
| The five runs of 2d7b3099 under [Time](#time) | 6 | 511,687 | 91 |
| **All** | | **1,010,974** | **316** |

The Rust client made 1,555,428 more searches, which `trellis bench` checked. The project's own audit added two short runs, with TLS and with imports from three senders. It found
no breach in 13,367 requests amid 33 faults, and called eight figures of time inconclusive.

## Safety

| Promise | Result |
|---|---|
| 1, 3 | Every id was linearizable, and no refused write showed. None of 22,369 searches lost an id that was being overwritten. |
| 2 | All 157,379 full searches for a saved vector found it, and all 35,758 with noise. |
| 5 | All 550,472 replies had distinct ids in order. |
| 6 | None of 19,392 exact full replies missed anything. Full replies kept the target for each kind and each 10 s. Two of 277,503 had at most half of their true hits. |
| 8 | All servers saved and searched again after each of 192 faults or bursts, within 6.2 s. Beside a lost partition, only writes that needed it were refused. |
| 9 | All 516 searches that needed a lost partition named it. Searches and writes went on without the metadata. |
| 13 | `trellis check` was clean after every run. |
| 14, 15 | Names and aliases were linearizable over 48,189 checks. All three upgrades rolled back and finalized. |
| 16 | All 17 exports and backups had the right points. |
| 17 | No payload was stale, and every hit matched. Counts, scrolls and facets were right. |
| 18 | None of 10,600 deleted vectors, payloads and ids was in a file after 30 s. |
| Versions, named vectors | No late repeat changed a point, 77 unknown writes were whole or absent, and each conditional upsert had one winner. |

The scan for erasure missed 5 of 1,880 live points, its control. All five were read back, so the scan can overlook about one point in 400.

## Time

Six servers in three zones failed one at a time, or a zone at a time. The Rust client sent skewed searches to 500,000 vectors of 96 dimensions, beside writes. The recorder added 300 searches a second
over HTTP, and one Python client about 80, all with a deadline of 50 ms. The rate of 1,436 is 60% of what `bench rated` held for 10 s **on the busy host**, and so is a light load on the idle one.
Upgrades had 2,000 a second on 300,000 vectors, from 5b5237a6's client, and no other fault.

The figures are outside the grace period, and a planned restart gets none. HTTP calls to a harmed server are left out, as are searches during which the recorder itself stalled for 10 ms.

| Run | Host, cores | Rust searches not full | HTTP searches not full | HTTP writes not saved | HTTP replies over 2 ms late, also in grace |
|---|---|---|---|---|---|
| Faults, 438 s | busy, 8 | **0.80%** of 383,968 | **1.5%** of 92,604 | **120** of 9,032 | **962** of 137,061 |
| Upgrade | busy, 8 | **3.7%** of 199,904 | **6.8%** of 23,112 | **103** of 2,182 | **158** of 23,923 |
| Faults, 223 s | idle, 16 | 0 of 237,964 | 16 of 51,487 | 0 of 5,139 | 0 of 70,817 |
| Upgrade | idle, 16 | 0 of 199,904 | 1 of 22,847 | 0 of 2,327 | 0 of 23,628 |
| Faults, 108 s | idle, 8 | 0 of 117,637 | 3 of 26,946 | 0 of 2,645 | 0 of 35,489 |
| 5b5237a6, beside the last | idle, 8 | 0 of 117,743 | 2 of 26,862 | 0 of 2,625 | 0 of 35,359 |

**The first two rows miss promises 4, 7 and 8.** Seven of their 50 windows of 10 s had a recall under 0.95, counting errors as zero. The other 24 cores were full, and the load average was 60 to 80.
Nearly all failures in the first came in bursts of about a second that `bench` blames on `no_core`, although the eight cores were half idle in one sample. Writes were then refused as "holding searches up".
About 570 of its HTTP failures came as `bench` ended and scored recall on the same cores. The later rows were made to tell the host from the build, with the same seeds and rates, and replace nothing.
The third began while the other cores were still emptying. **Why a busy neighbour costs so much was not traced.** At 50b028d6 and 7f4e348b, side by side on starved cores, 66% and 65% failed.

On the idle host:

- **Searches whose filter lists their ids miss the 0.1% while a fault lasts:** 9 of 1,441 were partial. 5b5237a6 had two such replies during restarts. The cause was not traced.
- No search of the Rust or Python client was late or failed, even in the grace period. The Rust client's p99 was 3.3 to 4.6 ms.
- 1.0% and 1.6% of the Rust client's writes were refused or unknown in the two runs of faults, against 1.2% for 5b5237a6. It does not say whether those were within the grace period.

At twice the busy host's rated load, for 15 s, 2.3% of searches were partial or errors, none was wrong, and the recall of all that were sent was 0.967.
In the seven other runs, also on busy cores, 2.3% of replies came over 15 ms late, mostly through the recorder's one Python process. None in any run came 500 ms late.

## Recall on new data

Ten sets were written without reading the search code or `tests/hard`, with 43 kinds of query. The first is real text, embedded by Minish Lab's potion-base-8M, and the rest are synthetic.
Each was imported with up to 250,000 rows, and grown by upserts to 100,000, on five servers. Each kind was asked at `k` of 1, 10 and 100: quietly, amid a flood of the first kind and overwrites,
the same at 50 ms, and as the flood itself. A *cell* is one set, way of loading, kind, `k` and traffic. It counts if 40 of its 50 to 300 queries had full replies.

| Set | Metric, dimensions | Kinds | Worst cell, imported | Grown |
|---|---|---|---|---|
| Lines of Rust | cosine, 256 | a line, a word, a question, another topic | 0.989 | 0.997 |
| Names and streets as trigrams | cosine, 192 | a typo, a surname, a prefix, moved house | 0.992 | 0.995 |
| Molecules' fingerprints | cosine, 256 | an analogue, a fragment, new, two linked | 0.991 | 0.999 |
| Faces | cosine, 128 | known, a stranger, blurred, a morph, filtered | 0.995 | 0.997 |
| A language model's rotated keys | dot, 96 | next token, a rare one, an earlier one, a key | 0.996 | 0.998 |
| A recommender's items | dot, 64 | a fan, broad, cold, dislikes, a new item | 0.998 | 0.999 |
| Colour histograms | l2, 125 | a product, one colour, two, a street, filtered | 0.996 | 0.998 |
| Perceptual hashes | l2, 128 | a repost, edited, unseen, a collage | 1.000 | 1.000 |
| Heartbeats | l2, 96 | a patient, arrhythmia, a loose lead, hum | 0.998 | 0.999 |
| Raw features of payments | l2, 40 | usual, huge, no age, a burst | 0.999 | 0.997 |

All 921 cells that count met the target, in 167,768 full replies. The other 51, all at 50 ms, had too few. The worst cells at 50b028d6 and 7f4e348b had 0.979 and 0.980.
**The floods lasted under a minute, and 63% of the replies were at rung 6 or above,** so this says little about the effort that hours of traffic earn.

## Earlier builds

Seventeen runs of 50b028d6 and 7f4e348b had 1,089,726 requests amid 333 faults, and no loss or wrong answer. The load average reached 190, and time was often missed.
About 820 replies came over 500 ms late, all through the recorder's Python process, and about 100 writes were answered late, seven of them over plain HTTP.
Once the driver started a new server with 5b5237a6 after finalizing. That server stopped and said why, as it should. In that run `check` had not ended after 60 s, which did not recur.

## The manual, and changed tests

A newcomer's path through TLS, keys, backups, drains, snapshots, revivals and salvage worked at 50b028d6, with processes in place of ssh and systemd. Eight places needed a guess, and were mended.
The worst was that no page said how to go on once every disk is lost.

The replaced tests of scans' rungs and of earned hand-offs are as strict as before, one of them after a second change. Those of the client's queues lost only what tested lingering, which is gone.
**1abdd409 is not as strict:** three seeds of the simulator that failed now pass. It excuses the wait of known issue 627 at a later moment, under the same conditions as before, and touches no rule of safety.

## Not judged

- Promises 10 to 12, and 60% of the rated load of an idle host, or twice it.
- A server that dies holding 2,000 searches. Two tries at 2d7b3099 did not get so many in flight. One at 50b028d6 found no breach, and missed its target with 98.75% full.
- One cluster for half an hour, more than 500,000 vectors or twelve servers, and data that is not cached.
- Machines that go back with their memory, clocks, S3, and Qdrant's Go and JavaScript clients. Revivals and keys were tried only at 50b028d6, with no load.
