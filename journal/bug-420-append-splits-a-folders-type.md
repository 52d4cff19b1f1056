# 420: an append split the type of a folder's column

**Found by** an independent test of the fix of 408.

**How it showed.** After `month=12`, an append of `month=01` stored text, which no range matched. An append under `a[0]=1` failed with an error about filters.

**Cause.** One strict test of spelling both guessed a type and read values, so `01`, `0.50` and `True` never took the collection's type. That type was sought by a filter, which not every name can be the key of.

**Fix.** Only the guess is strict. Once a type is known, any spelling is read by it. For a name that is no key, payloads are read until one has it.

**Cost.** `01234` appended among numbers loses its zero, so declare such a column as a keyword. A word appended among numbers is still text.

**Tests.** `test_an_append_keeps_the_type_of_a_folders_column`, `test_an_append_reads_any_spelling_by_the_collections_type`.
