# The write-ahead log

**Problem.** A server is in a dozen Raft groups, and a write waits for several syncs in a row. So a
sync must be cheap, one sync must serve all groups, and the log must never open with a silent hole.

## How to sync
4 KiB writes into a 16 MiB file, each followed by a sync. ext4 on a virtual SSD that other work was
using too, three runs each: `fio --name=x --size=16m --rw=write --bs=4k` and the options shown.

| Design | Options | Syncs a second |
|---|---|---|
| Append to a growing file | `--file_append=1 --fallocate=none --create_on_open=1 --fdatasync=1` | 3,336 / 3,282 / 4,819 |
| `fallocate`, then direct writes | `--direct=1 --fallocate=native --fdatasync=1` | 4,708 / 6,726 / 7,211 |
| Write over old data, buffered | `--overwrite=1 --fdatasync=1` | 6,321 / 10,751 / 10,503 |
| **Write over old data, direct** | `--direct=1 --overwrite=1 --fdatasync=1` | 6,704 / 10,266 / 10,639 |
| The same with `O_DSYNC` | `--direct=1 --overwrite=1 --sync=dsync` | 7,250 / 9,309 / 10,449 |

`fallocate` gets only half of the gain, because the first write to a reserved extent still changes
metadata. So the log writes zeroes 256 KiB ahead of itself, and keeps up to eight obsolete files to
write over. Direct I/O is no faster than buffered, but leaves nothing in the page cache.

The log itself (`cargo run -p trellis-store --example disk_costs DIR`, 2 KB batches, three runs):

| | p50, µs | p99, µs |
|---|---|---|
| A file that is still growing | 110 / 112 / 111 | 578 / 566 / 541 |
| A reused file | 103 / 109 / 120 | 196 / 192 / 206 |
| Beside a checkpoint that writes flat out | 219 / 255 / 280 | 418 / 478 / 452 |

## Padding
A sync writes at least a page, and an insert makes several entries on three servers each. So at low
rates the bytes written follow the number of syncs, and not the size of entries. While the log is
first growing, the zeroes double them. `trellis bench run`, batches of 10, 3M vectors a server or fewer:

| Inserts a second, for each server | KB written for an insert, by the log alone | |
|---|---|---|
| 44 | 62 | a growing log: half is zeroes |
| 60 | 47 | likewise |
| 100 | 34 | likewise |
| 160 | 14 | a log that reuses its files |
| 500 | 4.4 | likewise, and short of processor time |

- Batches that would not fill a page are now at least 2 ms apart, with 16 ms of credit after a lull.
  That caps the padding at 2 MB/s a server. It is a bound more than a gain: at 44 inserts a second
  it changed nothing (61 KB without it).
- The log's length counts batches as well as bytes. A log of tiny batches could otherwise take forty
  times its nominal size, and go on writing zeroes for as long.
- Batches of 512 bytes were not built. This disk says that its sectors are 4 KiB, so such a write could
  tear one that holds acknowledged data.

With `fio` reading flat out on a shared host (117,000 to 132,000 a second), 2,000 syncs a second left
85,000 to 123,000, and about 4,000 left 98,000 to 116,000. Syncs cost reads a tenth or so, but fewer
of them were not measurably cheaper.

## A tear or damage?
- A batch starts on a page of its own. That wastes 2 KiB a sync on average, and means that no write
  ever touches a sector with acknowledged data in it.
- A batch is written only after the one before it is synced. So recovery looks at every page: a bad
  batch with a good one after it is damage, and the log refuses to open.
- The checksum covers the file's number and the offset, so a reused file's old batches are not valid.
- Each batch says which records are obsolete, and files go only after that is durable. A missing
  first file is therefore told from one that was dropped.

- Clients' bytes must never pass for a batch: see [L7](bug-L7-forged-log-batch.md).
- The name of another file says how far the log has got: see [L11](bug-L11-lost-log-tail.md).

**What it cannot see:** after a crash, damage to the very last batch looks like a log that ends earlier.
That is an old disk, which only the server's peers can notice. A server with too few peers moves the marker after every batch.

A full disk fails while the zeroes are written, before the batch is, so the log stays usable. A failed
sync ends the log for good: the kernel reports a lost write once, and a retry would seem to succeed.
