# Runs of the builds from d7f54cc to 778dea0f

These are whole-system measurements that later code has outdated. Each section names its build, and its verdicts are of that build.
[docs/benchmarks.md](../docs/benchmarks.md) has today's figures and the method. The plots' points are in [plots/later](plots/later).

The host is one virtual machine with 32 cores of an AMD EPYC, which ran nothing else. The load generator shares its cores.
Unless stated, a collection has 10M [synthetic vectors](../docs/benchmarks.md#data) of 96 floats, and three replicas. Every run is given.

## The rated load

**By the medians, the rated load is 43% of 54b9b63d's,** chiefly because [searches check their own recall](bug-224-stray-misses.md). The builds ran alternately on ten warm servers
of 6 GiB that shared files. Each cluster was loaded once. The later sections' figures are of builds without those checks, and their unnamed cluster is one of 1ee3939.

    trellis bench load --rows 10M --seed 770412
    trellis bench rated --traffic skewed --from 25k --seconds 30

| | 54b9b63d | a9f6dec3 |
|---|---|---|
| **Rated load,** skewed, held for 30 s | 46,328, 47,710, 43,685 | **21,250, 19,551, 20,131** |
| Recall | 0.978, 0.978, 0.979 | 0.989, 0.989, 0.989 |
| p99 of a search, ms | 10.0, 12.1, 9.5 | 13.5, 13.9, 11.7 |
| Partial or failed | 9, 21, 17 | 53, 56, 55 |
| Servers' CPU a search with its writes, µs | 426, 452, 445 | 942, 1,000, 924 |
| Hand-offs | 0.40, 0.54, 0.45 | 0.64, 0.67, 0.57 |
| The busiest server's CPU over the mean | 1.04, 1.04, 1.04 | 1.05, 1.08, 1.04 |

## Writes alone

**25,000 inserts a second are saved for five minutes, and no backlog grows.** In [one run](long-beat.md#on-a-quiet-host) on ten servers with 10M vectors, all 7.5M were saved, with a p99 of 159 ms.
They took 17 of the 32 cores of an EPYC without AVX-512. That build had an experimental form of the gate between writes and walks.

    trellis bench run --rate 10 --inserts 25k --deletes 0 --traffic skewed --seconds 300

## Backups and appends

Under 19,000 skewed searches a second with writes, three full backups of 11M vectors raised p99 from 5.8, 5.4 and 5.6 ms to 7.3, 5.9 and 6.6. The median rise is 18%, but one passes the aim of a fifth.
Each wrote 4.3 GiB in 35 s. At 73e8fa9, p99 was 10.7 ms while 1M rows were appended to 10M under that load, and 12.0 and 11.0 in two smaller appends. `scripts/p99-beside` makes such a comparison.

## Peers

**The aim of half of any peer's CPU is missed.** Peers and other shapes of collection have been timed beside Trellis only at 1M vectors, on a busy host, so those runs have their own pages.
In one process, [SymphonyQG](width.md) was about a tenth faster. With filters, [faiss](marketplace.md#against-faiss) was slower for six kinds of seven, but twice as slow for only two.

## 100M

**No load was held, where the aim is 50,000 searches a second.** In this one run of 778dea0f, 0.15% of searches were partial at any rate. Their [likely cause](what-the-margin-buys.md#the-fallback-at-100m) has since been
changed. Each of ten servers had 11 GiB, and replicas shared files but not memory. The processor had no AVX-512. [Its own page](where-the-time-goes-on-one-host.md) says where the time went.

    trellis bench load --rows 100M --datatype f16 --seed 730101
    trellis bench run --rate 19k --traffic skewed --seconds 589 --samples 4000

| With 1,900 inserts and 950 deletes a second | |
|---|---|
| Recall; of the sparsest tenth | 0.978; 0.952 |
| p50, p99 in ms | 5.0, **34.5** |
| Partial or failed; writes not saved | **0.54%; 0.88%** |
| Servers' CPU a search, with its writes | 1,080 µs |
| RAM for a stored vector | 387 B |

Searches alone ran at 42,300 a second for 6 s. The import left 35 GiB of files, and took **22 minutes,** where the aim is 15.

## Faults and overload

**Every aim is met but that for doubling.** These are single runs on the same cluster, at shares of 47,977 a second. Each figure covers 10 s.

    scripts/outage --dir c --rated 47977 --traffic skewed --samples 500 --cases kill,freeze,rebuild,overload

| Case | Load | p99 in ms | Failed |
|---|---|---|---|
| A server is killed, and then returns | 80% | 10.4, 10.3 | at most 0.004% |
| It is frozen, and then wakes | 80% | 13.9, 12.0 | 0.004% |
| One is rebuilt | 60% | 7.4, 6.6, 6.6 | at most 0.002% |
| Ten more join on the same 32 cores, at e7a5fe8 | 60% of its 37,404 | **20 to 118** | **0.02 to 4.4% for 80 s, and then 66%** |

At twice the rated load, 100% and then 92% of it was answered in full, and 42% of writes were refused.
The writes that a dying server held end unknown: 77 after the kill, and 840 after the freeze.

![Latency and failures in each half second after a server is killed](plots/later/failure.svg)

## Everyday operations

    scripts/everyday --dir d

This holds 70% of the rated load beside an import, an append, ten times the writes, a hot spot, 1,000 small collections, a zone that returns, and servers that join. It has no figures from a quiet host yet, only [a small trial](everyday-operations.md).

## Filters

**Recall holds, but the aims for throughput are missed from 1% to 0.01%.** This is one run of f73d102 on ten warm servers, beside writes.
Filters have [become cheaper](grades-and-earned-scans.md) since, and these figures and the next section's have not been taken again.

    trellis bench load --rows 10M --payloads --seed 190833
    scripts/filtered --prime 20 --seconds 6

| Points that match | All | 50% | 10% | 1% | 0.1% | 0.01% | One seller | Far away |
|---|---|---|---|---|---|---|---|---|
| Recall | 0.979 | 0.977 | 0.978 | 0.984 | 0.981 | 0.989 | 0.997 | 0.964 |
| Servers' µs a search | 366 | 504 | 940 | 2,378 | 2,084 | 5,258 | 1,269 | 3,992 |
| Share of the unfiltered throughput | 1 | 0.79 | 0.48 | **0.24** | **0.26** | **0.11** | 0.31 | 0.15 |
| The aim | | 0.7 | 0.35 | 0.35 | 0.35 | 0.25 | 0.25 | 0.1 |

A change of payload took 455 µs over all replicas, which is 0.55 of an insert. The aim is a half.

**A marketplace's mix is rated at only 86 searches a second, where the aim is 10,000.** [Its tail](../docs/known-issues.md) sets that, with one core busy:
p99 was 21 ms at that rate, and 32 ms at 625. Recall@100 was 0.985.

    trellis bench load --rows 10M --payloads --dim 256 --seed 190844
    trellis bench rated --filter marketplace --k 100 --change-share 0.5 --p99-ms 25 --traffic skewed

## Dates, places, words and facets

**A date costs what a price does, but a place costs 1.4 to 4.3 times as much, which misses the aim.** These are two runs of cdb1e1d8 with only 1M points, built without LTO.
Three servers of two threads shared eight cores of a busy host. No answer was partial.

    cargo run --release --example catalogue -- URL 1000000

| Servers' µs a search, by the points that match | 50% | 10% | 1% | 0.1% | 0.001% |
|---|---|---|---|---|---|
| A range of prices | 557, 413 | 1,087, 649 | 854, 579 | 914, 645 | |
| A range of dates | 664, 552 | 806, 638 | 920, 576 | 707, 561 | |
| An area | **1,235, 1,133** | **1,482, 984** | **3,133, 2,480** | **1,626, 1,681** | |
| A keyword | | | 545, 452 | | 2,019, 1,919 |
| A word of a text | | | 1,078, 885 | | 2,384, 2,138 |

| Median ms, among 100,000 matches | gRPC | HTTP | Qdrant's API |
|---|---|---|---|
| A facet of 100 values | 47, 33 | 51, 32 | 45, 33 |
| A page in order | 40, 38 | 39, 38 | 34, 34 |

A facet of all the points took **110 ms** (77 to 201), just after a restart. The aim is 100.

## Scaling

Each server has one core, and the collection has 10M vectors. Two clusters of ten run at once against one of twenty, so that
both load the host alike. Traffic is even, and a rate is held for only 30 s.

    scripts/scaling --seed 190822 --seconds 30 --probe-seconds 3 --warm-up 1

| At e97e8a9, alternately | Rated load | Flat out | Recall | Hand-offs |
|---|---|---|---|---|
| 10 servers, the mean of the two | 16,115, 16,094, 17,479 | 28,968, 29,995, 29,402 | 0.978 to 0.979 | 0.44 |
| 20 servers | 22,690, 21,895, 23,759 | 41,725, 45,998, 46,979 | 0.974 to 0.976 | 0.90 |
| Ratio of the medians | **1.41** | 1.56 | | |

**The aim of 1.7 is missed.** These runs had no [standing read replicas](../docs/operations.md#read-replicas), which [its own page](standing-replicas.md#on-real-servers) has shorter runs of. `--reach 0` measures without them.

![Throughput against servers](plots/later/scaling.svg)

## Separate machines

**Both aims are missed here: 1.7 times from 10 servers to 20, and ten minutes at 50,000 a second on 40.** These are runs of 1a83719, with 100M f32 vectors and even traffic. Each server had a VM of
4 Zen 5 cores, and six more sent the load. Packets pass through a tunnel that uses the same cores, and the VMs' speeds vary.

    trellis bench rated --deadline-ms 250 --p99-ms 150 --probe-seconds 3 --seconds 15 --assistants ... --save-replies replies
    trellis bench score replies/*
    trellis bench echo --relays ... --rate 8333 --handoffs 1.04     # on each generator, with `bench relay` beside each server

They depart from the [method](../docs/benchmarks.md#method) in four ways. Holds lasted 15 s. Servers had `--reassign-rate 0`. In the ssd profile inserts were refused, so all runs but those marked had a tenth more memory. That cause has since been removed, but not tried at this size.
And p99 was bounded at 150 ms, not at 5 ms over the echo's, which no hold met: ten servers had 34 ms at only 5,000 a second.

| Servers | 10 | 20 | 40 |
|---|---|---|---|
| Held with writes, 10 and 20 alternately | 25,346, 27,303, 26,928 | 35,125, 36,680, 36,680 | 50,000, once; no more was tried |
| ... over the size before, by the medians | | **1.36** | 1.36 |
| ... the last hold's recall; p50, p99 in ms; share over 50 ms | 0.970; 24, 77; 9% | 0.966; 24, 109; 15% | 0.963; 26, 142; 21% |
| ... servers' µs a search; hand-offs; reads; blocks cached | 692; 0.30; 12.6; 10% | 906; 0.63; 13.4; 12% | 1,287; 1.04; 13.4; 22% |
| A bare echo's p99 at that rate, by generator | 13 to 15 | 61 to 65 | 20 to 22 |
| Searches alone, flat out for 6 s | 41,954, 45,752, 41,506 (ssd) | 71,809, 67,986, 70,119 (ssd) | 107,102, 109,217, 107,189 |
| ... over the size before | | **1.67** | 1.53 |
| Import, in seconds | 1,327 | 721 | 596 |

The forty then ran 50,000 a second with writes for ten minutes, and one was cut off for the second half. Recall was 0.962 and no answer was wrong, but 0.13% of searches failed, and p99 was 170 ms.
[Its own page](separate-machines.md) has more.

**2B vectors on 144 machines** were imported in 34 minutes. They were searched 50,000 times a second only with a fixed `beam`, and 1% of those searches were partial or failed.
[capacity.md](../docs/capacity.md#measured) has the figures, and [its own page](where-the-time-goes.md) says where the time went.
