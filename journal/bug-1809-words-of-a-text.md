# Bug 1809: Qdrant's text conditions each cut the text into words

**Found by** an independent test of the limits.

**How it showed.** A query with 128 conditions on a `text` index held a search thread for half a second for each payload of 58 KB. The same filter in Trellis's own API took 0.15 s in all.

**Cause.** On an index, Qdrant looks for the words in all of a key's strings together. That rule joined the strings and cut them again for each condition, while the other rules shared their words.

**Fix.** The joined text and its words are kept for each path, for as long as one payload is tested.

**Test.** `a_text_is_cut_into_words_once_for_all_conditions` counts the bytes that are cut, in both dialects.

**Cost.** None was seen.
