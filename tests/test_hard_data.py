"""Recall for each kind of query by itself, on a small share of the cases in hard/."""

import numpy as np
import pytest

from hard import catalog
from hard.cases import Case
from hard.scores import USUAL_K
from hard.trial import Trial
from hard.truth import Truth
from harness import PATIENCE_S


@pytest.mark.parametrize(
    "name",
    [
        pytest.param("clumps-later", id="upserted-near-duplicates"),
        pytest.param("far-region", id="upserted-far-region"),
        pytest.param("long-100-later", id="long-vectors-under-dot"),
        pytest.param("tight-blobs", id="queries-between-clusters"),
    ],
)
def test_every_kind_of_query_reaches_the_target_from_the_first_search(cluster, name):
    trial = Trial(cluster, name, catalog.make(name), [USUAL_K], deadline_ms=1000 * PATIENCE_S)
    trial.load("import")
    missed = [
        f"{score.kind} has a recall of {score.recall:.3f}, and missed {', '.join(score.misses())}"
        for score in trial.first_searches()
        if score.misses()
    ]
    assert not missed, "\n".join(missed)


def test_a_tie_is_a_hit_but_a_repeated_deleted_or_unknown_id_is_not():
    rows = np.array([[0.0], [1], [2], [-2], [3]])
    truth = Truth(Case(rows, {"origin": np.zeros((1, 1))}, deleted=np.array([0])), max_k=2)
    replies = [[1, 2], [1, 3], [1, 4], [1, 1], [0, 1], [1, 99], []]
    assert [truth.recall("origin", 0, 2, ids) for ids in replies] == [1, 1, 0.5, 0.5, 0.5, 0.5, 0]
