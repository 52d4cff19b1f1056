"""Recall of queries that lie far from every cluster of the data."""

import numpy as np
from lab import promised

from hard import catalog

ROWS, QUERIES = 200_000, 2000


def unit(rows):
    return np.float32(rows / np.linalg.norm(rows, axis=-1, keepdims=True))


def recall(lab, rows, queries, k, metric="dot", servers=4):
    lab.up(servers)
    lab.load(rows, f"--metric={metric}")
    shares, halves = [], (rows**2).sum(axis=1) / 2 if metric == "l2" else 0
    for batch in np.array_split(queries, len(queries) // 50):
        searches = [{"vector": query, "k": k, "deadline_ms": 60_000} for query in batch.tolist()]
        best = np.argpartition(batch @ rows.T - halves, -k)[:, -k:]
        replies = lab.ask("search/batch", searches=searches)["results"]
        for reply, ids in zip(replies, best.tolist(), strict=True):
            if not reply["partial"]:
                shares.append(len({hit["id"] for hit in reply["hits"]} & set(ids)) / k)
    return np.mean(shares)


def test_a_blend_of_two_rows_finds_its_nearest_among_clusters_of_uneven_sizes(lab):
    rng, dim, clusters = np.random.default_rng(3), 128, 20_000
    sizes = 1 / np.arange(1, clusters + 1)
    centres = rng.choice(
        unit(rng.normal(size=(clusters, dim))), ROWS + QUERIES, p=sizes / sizes.sum()
    )
    rows = unit(centres + 0.6 * unit(rng.normal(size=centres.shape)))
    found = recall(lab, rows[:ROWS], unit(rows[:QUERIES] + rows[ROWS:]), k=1)
    promised(found >= 0.95, found)


def test_a_sparse_query_finds_its_nearest_among_runs_of_near_duplicates(lab):
    rng, dim, run = np.random.default_rng(3), 256, 160
    drift = np.cumsum(0.03 * rng.standard_normal((ROWS // run, run, dim), np.float32), axis=1)
    frames = (rng.standard_normal((ROWS // run, 1, dim), np.float32) + drift).reshape(-1, dim)
    frames = unit(unit(frames * np.arange(1, dim + 1) ** -0.3) + unit(rng.normal(size=dim)))
    rows = rng.permutation(frames) @ np.float32(np.linalg.qr(rng.normal(size=(dim, dim)))[0])
    queries = unit(rng.choice(np.eye(dim), (QUERIES, 3)).sum(axis=1))
    found = recall(lab, rows, queries, k=10)
    promised(found >= 0.95, found)


def test_a_long_walk_finds_its_nearest_among_many_small_cells(lab):
    case = catalog.make("composed-06")
    found = recall(lab, unit(case.rows), unit(case.queries["nothing"]), 1, "cosine", servers=10)
    promised(found >= 0.95, found)


def test_a_query_of_fragments_finds_its_nearest_among_fingerprints_in_tight_cells(lab):
    rng, dim = np.random.default_rng(3), 256
    scaffolds, fragments = rng.random((3000, dim)) < 0.07, rng.random((1500, dim)) < 0.025

    def draw(parts, shape, skew):
        weights = np.arange(1, len(parts) + 1) ** -skew
        return rng.choice(parts, shape, p=weights / weights.sum()).any(axis=1)

    rows = draw(scaffolds, (ROWS, 1), 0.7) | draw(fragments, (ROWS, 3), 0.8)
    # The noise breaks ties, which `recall` would count as misses.
    queries = draw(fragments, (1000, 3), 0.8) + 1e-3 * rng.normal(size=(1000, dim))
    found = recall(lab, unit(rows), unit(queries), 10, "cosine", servers=10)
    promised(found >= 0.95, found)


def test_a_query_of_objects_finds_its_nearest_among_scenes_on_other_servers(lab):
    case = catalog.make("scenes-with-objects")
    queries = 1.5 * case.queries["object"]
    found = recall(lab, np.float32(case.rows), np.float32(queries), 10, "l2", servers=10)
    promised(found >= 0.95, found)
