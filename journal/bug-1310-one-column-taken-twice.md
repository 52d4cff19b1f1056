# Bug 1310: a named vector was also imported as the unnamed one

**Found by** an independent test of the operator's tools.

**How it showed.** A file had ids, and a structure `trellis_vectors` with the member `title`. All 20 points got `title` as their unnamed vector too.

**Cause.** That column counted as the file's only list of numbers.

**Fix.** It does not, and a file may have only named vectors. No column can give two of the ids, the versions, the vectors and the named vectors, even by flags.

**Cost.** `--version-column` can no longer name the column of ids.

**Test.** `test_a_column_is_taken_for_only_one_thing`, which fails without the fix.
