# Bug 5261: texts that no column holds were cut into words to their ends

**Found by** the [test of requests at the limits](limits-in-pairs.md). Beside deletes of 100 points with 16 vectors and 8,000 words each, another key waited about 2 s, in two runs on a busy host.

**How it showed.** With one such call, another key's write took up to 0.45 s if the text was a declared field, and 0.07 s if it was not.

**Cause.** Each sibling writes a point again before its delete, and finds the keys of its fields as it applies that. Every word of a text was folded, sorted and hashed, and only then was the text found to have
more than the 256 words that a column holds.

**Fix.** A text is cut in pieces of 4 KiB, and no further once it has too many distinct words. Columns are not stored, and get the same keys as before.

**Cost.** A long text of few distinct words has them hashed once for each piece, and is still cut to its end. Nothing was measured after the fix but the bytes that the test counts.

**Test.** `a_text_with_too_many_words_for_a_column_is_not_cut_to_its_end`.
