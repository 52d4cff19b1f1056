"""Queries that are much shorter than the rows, which all have one length."""

import numpy as np
from hardships import is_full_reply
from lab import Lab, promised

from harness import eventually

ROWS, DIM, QUERIES = 100_000, 96, 40


def test_a_short_query_among_normalised_series_is_full_given_time(lab: Lab) -> None:
    def is_full(query: np.ndarray) -> bool:
        return is_full_reply(lab, {"vector": query.tolist(), "deadline_ms": 30_000})

    rng = np.random.default_rng(3)
    turns = rng.integers(1, 4, (ROWS, 1)) * np.arange(DIM) / DIM + rng.random((ROWS, 1))
    series = np.sin(2 * np.pi * turns) + 0.12 * rng.normal(size=(ROWS, DIM)).cumsum(axis=1)
    series -= series.mean(axis=1, keepdims=True)
    lab.up(1, memory="1GiB")
    lab.load(series / series.std(axis=1, keepdims=True), "--metric=l2")
    queries = rng.normal(size=(QUERIES, DIM))
    eventually(lambda: all(map(is_full, queries)))
    full = sum(map(is_full, 0.1 * queries))
    promised(full == QUERIES, f"{full} of {QUERIES} are full")
