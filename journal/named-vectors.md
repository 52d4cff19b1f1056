# Named vectors, sparse vectors and points with no vector

[docs/vectors.md](../docs/vectors.md) says what users get. This page says why it is built so.

## A head and siblings

| Design | Why not |
|---|---|
| One directory entry with several addresses | It changes intents, hand-overs, generations and backups, and searches would still not be isolated |
| Gateways write each graph | A gateway that dies leaves the graphs different |

So the head is an ordinary collection whose record has the whole point, and each further dense vector has an ordinary hidden collection. Growth, balance, recall and repair work on those unchanged.

- **A sync carries no data.** The sibling holds the id's queue while it reads the head. So late and repeated syncs are harmless, and any leader can send them.
- **The mark `unsynced` is replicated** by the entry that begins a write, and is apart from the intent. A sibling's read would otherwise queue behind the write that waits for it.
- **Only a collection that has siblings, or a point that has a section, has new bytes.** The golden files of the others are unchanged.

## No vector

A point that lacks the head's vector gets a stand-in, hashed from its id, and searches get a filter. A fifth state of slots would save that filter and the stand-in's memory, but `is_live` would have to be
told apart from "has a record" in 27 files, and a collection of only such points could never split.

A collection gets the filter only once `has_bare` is committed, which comes before its first such point. A gateway that has yet to hear of it sees that from the replicas' columns (`server/src/query/bare.rs`).

## Sparse vectors

Terms follow no cell, so no router can help. A term is one key of a hidden integer column, with its index above its value, and a search is the scan that facets and orders use. So it is exact while points
move, and needs no new format of storage. With `idf` it takes three scans: of the terms' frequencies, of the points that have the vector, and of the scores.

**Its cost at size is not known, and the aim of 5 ms of CPU for a hybrid search is not shown.** One server had a million made-up titles of eight words, with 32 dimensions, in a development build on a busy host.
It was still reassigning after the load, which took 1.9 cores. A hybrid search then took 135 ms, nearly all in the sparse part, and a dense one 2 to 4 ms.

## Left to do

- Measure a sparse search on a settled collection, dense searches beside a flood of sparse ones, and the time of a write that has siblings. The docs' "twice as long" is from its steps.
- Plant a bug for `crates/sim/tests/named_vectors.rs`. Nothing yet shows that it catches a sibling that is left stale.
- A bulk import of such collections, and adding a vector to one that exists.
- A sibling's partition that is lost or revived is not rebuilt from the head, although it could be.
- Fusion and BM25's tokenizer are only in Qdrant's API.

## Other people's suites

Each ran once against one server, with its tests unchanged. A plug-in sent Haystack's `:memory:` stores to the server, and another supplied two names that Qdrant's suite imports from a newer Schemathesis.

| Suite | Before | Now | Why the rest fail |
|---|---|---|---|
| qdrant-client's congruence | 3% | 287 of 435 | Multivectors, keys with an index, formulas, distance matrices and errors' wording |
| Qdrant's API tests | 3% | 398 of 1,356 | Over 500 have a fixture with a multivector or a quantized datatype. Others need snapshots, strict mode or errors' wording |
| Haystack's store and filters | 45% | 162 of 166 | Three delete by `must: []`, which is refused on purpose. One sees the plug-in |

Some get an answer that differs from Qdrant's. [docs/qdrant.md](../docs/qdrant.md#what-differs) has three of the causes: 3 matches 3.0, UUIDs scroll in another order, and a change that names an absent point changes no other.
The rest are ties in facets and in `mmr`, a context's score that differs by 0.00001, and settings that are not echoed.
