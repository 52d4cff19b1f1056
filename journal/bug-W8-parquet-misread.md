# W8: Parquet files were misread silently

**How it showed.** `trellis import` accepted four files and stored other data than they held: one with a flipped bit in a page that
had a checksum, one whose DECIMAL id 7 became 700, one whose column `vector` held bytes, so that another column was imported in its
place, and one with sparse vectors, whose indices were dropped.

**Cause.** The Parquet library verifies page checksums only if it is built with its feature `crc`. And columns were chosen among
Parquet's *leaf* columns by their physical types alone, so a leaf that did not suit was passed over for one that did.

**Fix.** Page checksums are verified. A column is first chosen by name, and then must suit as a whole, or the file is refused. With no
name to go by, every list of numbers is a candidate, whether or not it could be imported, and there must be only one. Ids must be plain
integers, or decimals with no fraction. That also refuses dates, times and one field of a struct.

**Tests.** `tests/test_parquet.py`.

**Cost.** Some files that were imported by a guess now need `--vector-column`. Pages with checksums are hashed as they are read.
