# Bug 1208: the IDF counted empty vectors

**Found by** an independent test of the clients. With 60 empty texts among 66, BM25's best hit was not that of Qdrant's engine.

**Cause.** The number of documents was the number of points that have the vector. The engine counts those that have a term. Qdrant's local mode
counts as we did, which is why our comparison with it passed.

**Fix.** Count the points with a value in the terms' column. Every build can answer that, so it needs no format.

**Test.** `test_an_empty_vector_is_no_document`.

**Cost.** The count now reads the terms' column, and the payload of a vector too long for it, as the scan for frequencies does. It was not timed.
