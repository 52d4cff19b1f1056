"""Recall for each kind of query by itself, on a small share of the cases in hard/."""

import json
import time
import urllib.request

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
        pytest.param("far-region", id="upserted-far-region"),
        pytest.param("long-100-later", id="long-vectors-under-dot"),
        pytest.param("three-times-ms", id="a-unix-time-beside-each-vector"),
        pytest.param("tight-blobs", id="queries-between-clusters"),
    ],
)
def test_every_kind_of_query_reaches_the_target_from_the_first_search(cluster, name):
    trial = Trial(cluster, name, catalog.make(name), [USUAL_K], deadline_ms=1000 * PATIENCE_S)
    trial.load("import")
    assert_all_reach_the_target(trial.first_searches())


def test_near_duplicates_are_found_while_they_move_to_cells_of_their_own_and_afterwards(cluster):
    trial = Trial(cluster, "moved", catalog.make("clumps-later"), [USUAL_K], 1000 * PATIENCE_S)
    trial.load("import")
    give_up, has_changed = time.monotonic() + 10 * PATIENCE_S, False

    def describe():
        url = f"{cluster.urls[0]}/v1/collections/moved"
        with urllib.request.urlopen(url, timeout=PATIENCE_S) as reply:
            return json.load(reply)

    first_cells = describe()["cells"]
    while True:
        assert time.monotonic() < give_up, "the cells did not settle"
        info = describe()
        # On a busy host, the whole change may fit in one round of searches.
        has_changed |= info["rebalancing"] or info["cells"] != first_cells
        assert_all_reach_the_target(trial.first_searches())
        if has_changed and not info["rebalancing"]:
            return


def assert_all_reach_the_target(scores):
    missed = [
        f"{score.kind} has a recall of {score.recall:.3f}, and missed {', '.join(score.misses())}"
        for score in scores
        if score.misses()
    ]
    assert not missed, "\n".join(missed)


def test_a_tie_is_a_hit_but_a_repeated_deleted_or_unknown_id_is_not():
    rows = np.array([[0.0], [1], [2], [-2], [3]])
    truth = Truth(Case(rows, {"origin": np.zeros((1, 1))}, deleted=np.array([0])), max_k=2)
    replies = [[1, 2], [1, 3], [1, 4], [1, 1], [0, 1], [1, 99], []]
    assert [truth.recall("origin", 0, 2, ids) for ids in replies] == [1, 1, 0.5, 0.5, 0.5, 0.5, 0]
