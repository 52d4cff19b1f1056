# Bug 431: a null kept a dotted column flat, if one of them was a folder

**Found by** an independent test of the fix of 427, which caused half of it. A folder `seller.country=de` beside a column `seller` of only nulls was imported flat, so filters matched nothing.

**Cause.** A column was read for values only if a dotted column *of the file* began with its name. And a folder counted as a value even if it stood for null.

**Fix.** Columns of files and of folders follow one rule.

**Cost.** One more reading of such a column.

**Test.** `test_a_null_stands_in_no_dotted_columns_way_across_folders`, which fails without the fix.
