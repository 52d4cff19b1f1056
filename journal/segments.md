# Records on disk

**Problem.** The walk runs in RAM, so the SSD is read only to rank about a dozen candidates exactly.
Those reads should be few, cheap in CPU and trustworthy, and writes must not wear the disk out.

All figures are from ext4 on a virtual SSD that other work was using too, three runs each.

## Block size
`fio --name=x --size=2g --rw=randread --bs=... --direct=1 --ioengine=io_uring --iodepth=64
--iodepth_batch_submit=12 --iodepth_batch_complete_max=64 --runtime=2 --time_based`

| Read | Thousands a second |
|---|---|
| 512 B | 133 / 131 / 151 |
| **4 KiB** | 117 / 161 / 163 |
| 16 KiB | 83 / 95 / 93 |

We expected a sector for each record to be faster. It is not: the cost is per request. So a block is
4 KiB, and the nine neighbours that come along are free. Records never straddle blocks. At 96
dimensions that makes 410 B a vector as f32, and under 600 B with the graph (a test holds it there).

## Immutable segments
New records wait in RAM, with the log as their durable copy. A checkpoint writes one segment: those
records, now and then merged with several small segments, or with one that is 20% garbage. It is
written in address order, so merges read front to back. The graph alone says what is live, so a
delete costs the store nothing. Replacing a fortieth of the rows 200 times over keeps the files
within 1.25 times their first size, in at most 16 segments (`tests/checkpoints.rs`).

[checkpoints.md](checkpoints.md) says when segments are merged, and how the graph is saved.

## Reading
`cargo run -p trellis-store --example disk_costs DIR`: twelve random records out of a million, one
batch at a time, with checksums verified and blocks cached.

| Twelve records | p50, µs | CPU, µs |
|---|---|---|
| From the cache | 5.7 / 6.0 / 6.7 | 6.1 / 6.3 / 6.9 |
| io_uring | 153 / 168 / 188 | 64 / 72 / 84 |
| `pread` threads, woken by a condition variable | 337 / 423 / 396 | 670 / 831 / 757 |
| `pread` threads sharing a channel (dropped) | 459 / 543 / 540 | 939 / 1,100 / 1,100 |

The fallback costs ten times the CPU. Give a container io_uring if the data does not fit in RAM.

## Background writes
Blobs are written 256 KiB at a time, one write in flight. That still makes about 900 MB/s, and beside
it twelve reads take 0.25 ms at p50 and under 0.5 ms at p99. That did not hold with ten servers
on one disk, so a checkpoint now rests after each write for twelve times as long as it took.

A wrong guess: the worst read took about 20 ms, and we blamed one big sync at the end of a blob.
Syncing every 4 MiB changed nothing. The stall went away in five runs of six when the benchmark
stopped *deleting* its 410 MB file, on a file system mounted with `discard`. So a removed file
is now shrunk a megabyte at a time.
