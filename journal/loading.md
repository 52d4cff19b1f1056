# Loading what users have

## The problem
Tried as a marketplace's engineer would, the nightly load could not be imported. `import` took one file, in three exact layouts, into a new collection.
One null, NaN or repeated id ended it, often minutes in, with no file or row in the message. String ids and payloads went by upserts.

## Bad rows
| Option | Why not, or why |
|---|---|
| Servers drop bad rows, and report them | A server knows neither file nor row. A repeated id shows only in the directory, after its rows have slots, so one would have to be torn out of a sealed cell. |
| The importer checks rows as it sends them | The number of rows must be announced first. Into a live collection, half the rows would be saved before a bad one was met. |
| **One pass over the files before anything is sent** | It reads them once more, on all cores. The same rules as the server's are called, so there is one copy of them. |

Repeated ids are found by sorting a 64-bit hash of each. Only if two are equal are the files read again, to compare the keys and to find the rows.
The last row wins, as it would by upserts. Rows that have no ids are numbered, and appending those would silently overwrite points 0, 1, 2 and so on. So that needs `--first-id`.

A collection's length of vector is the median of the first rows. With the first row's, one odd row and `--skip-bad-rows` would have left out all the others.

## Payloads in the bulk builder
Every stage reads rows of one size by position, so payloads wait in a spool of their own. A segment needs each one's length with its record, and its bytes after all records.
Assembling therefore copies each cell's payloads, in the order of its slots, to a second spool. A cell whose payloads exceed its share of memory is read once for each part.
Keys in the spools grew from 8 bytes to 16 for every import, which is 16 bytes of some 480 a row. One layout was worth that.

## A collection that exists
It is filled by upserts, even if it is empty. Building in bulk and swapping would be faster, but a write that came between the check and the swap would be lost.

## S3
An import reads its files three times: to check, to sample and to send. Reading by ranges would need no disk, but would fetch everything three times, and a column-major `.npy` in tiny pieces.
So objects are downloaded once, in parts that must all have the listed ETag. The price is room in `TMPDIR`, which an import from many senders will have to divide among them.

## Parquet without Arrow
The Arrow crates would cast any list and write JSON, but add minutes to a build. Vectors use the column readers, whose levels say which row is null or short.
Ids and payloads use the record reader, on only their columns. Its own JSON gives decimals as strings, and nanoseconds, which pandas writes, as bare integers. So the conversion is ours.

## Appending beside searches
An append kept 16 batches in flight. That fills the leaders' backlog of linking, so gateways hold back everybody's upserts. Now it reads the servers' histograms twice a second, and halves its batches in flight while over 1% of searches take 8 ms.

4M vectors as f16, five servers on 16 cores of a very busy host, and the main job at 15,000 searches a second, by `scripts/p99-beside`:

| | Rows/s | Searches' p99 alone, ms | Beside | Other writes' p99 alone, ms | Beside |
|---|---|---|---|---|---|
| 16 batches | 5,100 to 5,400 | 9.4, 14.1, 13.3 | 18.6, 19.6, 20.5 | 93 to 135 | 561 to 610 |
| Paced | 2,100 to 3,000 | 12.7, 15.5, 15.3 | 17.3, 22.0, 15.7 | 72 to 86 | 96 to 111 |

Other writers gain, but that host broke 15 ms with no append. A cluster whose searches are always slow gets one batch at a time.

On an idle 32-core EPYC, searches do stay under 15 ms. These are ten warm servers of 73e8fa9f with f32 vectors, under 19,000 skewed searches a second and their writes, which is half the rated load.
One file of 1M rows was appended again and again, under new ids, until each run ended.

| Points before | Seconds | Rows appended | Searches' p99, alone; beside | Failed | Other writes' p99, alone; beside |
|---|---|---|---|---|---|
| 10.1M | 230 | 1M in 79 s, and 561,000 more | 6.4; 10.7 | 0.003% | 55; 88 |
| 12.0M | 86 | 263,000 | 9.9; 12.0 | 0.006% | 77; 90 |
| 12.5M | 86 | 262,000 | 10.4; 11.0 | 0.008% | 68; 82 |

**Searches stayed dearer afterwards:** flat out, the three runs began with 85,700, 53,000 and 47,400 a second. The cause was not traced. The file was unlike new data: stored rows with every 13th number moved by up to 0.15,
which takes them off the stand-in's surface, and every pass after the first added exact copies.

The generator takes ids below 2^62 that it did not write for wrong answers, so such a run needs a `--first-id` above that.
