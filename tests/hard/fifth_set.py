"""Queries that lie between the clusters of the data, or far from all of them."""

import numpy as np

from .cases import QUERIES, Case, case, normal, some, unit, zipf_choice

ROWS = 200_000


def with_blends(rng, points, metric):
    """Holds some points out, and makes queries of them, of their mixtures and of no point."""
    rows, held = points[:-QUERIES], points[-QUERIES:]
    dim, length = rows.shape[1], np.median(np.linalg.norm(held, axis=1))
    directions = {
        "blend": held + some(rng, rows),
        "three": some(rng, rows) + some(rng, rows) + some(rng, rows),
        "analogy": held + some(rng, rows) - some(rng, rows),
        "sparse": rng.choice(np.eye(dim), (QUERIES, 3)).sum(axis=1),
    }
    queries = {kind: length * unit(each) for kind, each in directions.items()}
    return Case(rows, {"like": held, "midpoint": (held + some(rng, rows)) / 2, **queries}, metric)


def identities(rng):
    centres = unit(normal(rng, 20_000, 128))[zipf_choice(rng, 20_000, ROWS)]
    return unit(centres + 0.6 * unit(normal(rng, ROWS, 128)))


def clips(rng):
    drift = np.cumsum(0.03 * normal(rng, ROWS // 160, 160, 256), axis=1)
    frames = (normal(rng, ROWS // 160, 1, 256) + drift).reshape(-1, 256)
    frames = unit(unit(frames * np.arange(1, 257) ** -0.3) + unit(normal(rng, 256)))
    return rng.permutation(frames) @ np.linalg.qr(normal(rng, 256, 256))[0]


@case
def identities_dot(rng):
    """Clusters of very uneven sizes."""
    return with_blends(rng, identities(rng), "dot")


@case
def identities_cosine(rng):
    return with_blends(rng, identities(rng), "cosine")


@case
def clips_dot(rng):
    """Runs of near-duplicates that drift slowly."""
    return with_blends(rng, clips(rng), "dot")


@case
def clips_l2(rng):
    return with_blends(rng, clips(rng), "l2")
