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
metadata. So the log writes zeroes 256 KiB ahead of itself, and keeps one obsolete file to write
over. Direct I/O is no faster than buffered, but leaves nothing in the page cache.

The log itself (`cargo run -p trellis-store --example disk_costs DIR`, 2 KB batches, three runs):

| | p50, µs | p99, µs |
|---|---|---|
| A file that is still growing | 110 / 112 / 111 | 578 / 566 / 541 |
| A reused file | 103 / 109 / 120 | 196 / 192 / 206 |
| Beside a checkpoint that writes flat out | 219 / 255 / 280 | 418 / 478 / 452 |

## A tear or damage?
- A batch starts on a page of its own. That wastes 2 KiB a sync on average, and means that no write
  ever touches a sector with acknowledged data in it.
- A batch is written only after the one before it is synced. So recovery looks at every page: a bad
  batch with a good one after it is damage, and the log refuses to open.
- The checksum covers the file's number and the offset, so a reused file's old batches are not valid.
- Each batch says which records are obsolete, and files go only after that is durable. A missing
  first file is therefore told from one that was dropped.

**What it cannot see:** damage to the very last batch, or the loss of the last file, looks like a log
that ends earlier. That is an old disk, which only the server's peers can notice.

A full disk fails while the zeroes are written, before the batch is, so the log stays usable. A failed
sync ends the log for good: the kernel reports a lost write once, and a retry would seem to succeed.
