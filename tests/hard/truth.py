"""Exact nearest neighbours by brute force, and the recall of a reply against them."""

import numpy as np

BLOCK_ROWS = 8192
# A hit that is this little farther than the k-th neighbour ties with it. The servers compute in
# f32, which cannot order distances that are closer than this.
RELATIVE_TIE = 1e-6
ABSOLUTE_TIE = 1e-14


def as_stored(rows, datatype):
    """The rows with the precision that a collection of this datatype keeps."""
    return np.asarray(np.asarray(rows, np.float16) if datatype == "f16" else rows, np.float32)


class Truth:
    """The exact answers to a case's queries, for every k up to `max_k`."""

    def __init__(self, case, max_k):
        self.metric, self.sought = case.metric, case.sought
        self.is_lopsided = case.is_lopsided
        self.queries = {kind: as_stored(rows, "f32") for kind, rows in case.queries.items()}
        rows = case.rows if case.later is None else np.vstack([case.rows, case.later])
        self.rows = as_stored(rows, case.datatype)
        self.is_live = np.ones(len(rows), bool)
        self.is_live[case.deleted] = False
        # For each kind and query, the distances to its neighbours, nearest first.
        self.nearest = {
            kind: [
                np.sort(self.distances(query, ids))
                for query, ids in zip(queries, self.neighbours(queries, max_k), strict=True)
            ]
            for kind, queries in self.queries.items()
        }

    def recall(self, kind, index, k, ids):
        """The share of the `k` nearest that `ids` has. Repeated and deleted ids are misses."""
        nearest = self.nearest[kind][index][:k]
        live = [id for id in set(ids[:k]) if id < len(self.rows) and self.is_live[id]]
        limit = nearest[-1] + RELATIVE_TIE * abs(nearest[-1])
        limit += 0 if self.is_lopsided else ABSOLUTE_TIE
        return (self.distances(self.queries[kind][index], live) <= limit).sum() / len(nearest)

    def widened(self, vectors):
        """The vectors in f64, and of unit length under the cosine metric."""
        vectors = vectors.astype(np.float64)
        if self.metric == "cosine":
            vectors /= np.linalg.norm(vectors, axis=-1, keepdims=True)
        return vectors

    def distances(self, query, ids):
        query, rows = self.widened(query), self.widened(self.rows[ids])
        if self.metric == "dot":
            return -rows @ query
        squares = ((rows - query) ** 2).sum(axis=1)
        return squares / 2 if self.metric == "cosine" else squares

    def neighbours(self, queries, k):
        """The ids of each query's `k` nearest live rows, in no order. Rows are read in blocks."""
        queries, live = self.widened(queries), np.flatnonzero(self.is_live)
        best_ids, best = np.zeros((len(queries), 0), int), np.zeros((len(queries), 0))
        for start in range(0, len(live), BLOCK_ROWS):
            ids = live[start : start + BLOCK_ROWS]
            rows = self.widened(self.rows[ids])
            # The query's own length is left out, since it does not change the order.
            scores = -queries @ rows.T
            if self.is_lopsided and self.metric != "dot":
                scores = np.array([((rows - query) ** 2).sum(axis=1) for query in queries])
            elif self.metric == "l2":
                scores += (rows**2).sum(axis=1) / 2
            best_ids = np.hstack([best_ids, np.broadcast_to(ids, scores.shape)])
            best = np.hstack([best, scores])
            kept = np.argpartition(best, min(k, best.shape[1]) - 1, axis=1)[:, :k]
            best_ids, best = (np.take_along_axis(each, kept, axis=1) for each in (best_ids, best))
        return best_ids
