"""The Python client while real servers die and freeze."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import trellis
from harness import PATIENCE_S, Cluster, eventually, random_vectors


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_searches_go_on_when_the_only_server_that_was_named_is_lost(tmp_path, harm):
    with Cluster(tmp_path, 3) as cluster, cluster.client() as client, ThreadPoolExecutor() as pool:
        points, vectors = client.create("c", dim=8), random_vectors(1000)
        points.upsert(range(1000), vectors)
        # Leases lapse if the server led the partition, and searches say so until another does.
        searches = pool.submit(points.search_many, vectors, 1, deadline=10, allow_partial=True)
        eventually(lambda: client.status()["servers"][0]["searches"])
        cluster.signal(0, harm)
        for hits in [searches.result(), points.search_many(vectors, 1, deadline=10)]:
            assert_array_equal(hits.ids[~hits.partial, 0], np.flatnonzero(~hits.partial))


def test_a_kill_during_an_upload_leaves_every_point_saved_or_named_as_unknown(tmp_path):
    with Cluster(tmp_path, 3) as cluster, cluster.client() as client:
        points, vectors, alive = client.create("c", dim=8), random_vectors(9000), [0]

        def kill(*_):
            if alive:
                cluster.signal(alive.pop(), signal.SIGKILL)

        saved = np.arange(9000)
        try:
            points.upsert(saved, vectors, progress=kill)
        except trellis.UnknownOutcome as error:
            assert sorted([*error.saved, *error.unknown]) == list(range(9000))
            saved = error.saved
        assert len(saved) >= 1000
        assert_array_equal(points.get(saved).vectors, vectors[saved])


def test_without_a_majority_nothing_passes_for_a_success(tmp_path):
    with Cluster(tmp_path, 3) as cluster, cluster.client(timeout=2) as client:
        points = client.create("c", dim=1)
        points.upsert([1], [[1]])
        cluster.signal(1, signal.SIGKILL)
        cluster.signal(2, signal.SIGKILL)
        eventually(lambda: points.search([1], deadline=2, allow_partial=True).partial)

        with pytest.raises(trellis.PartialResult, match="could not reach") as raised:
            points.search([1], deadline=2)
        assert raised.value.hits.missing_partitions
        with pytest.raises(trellis.PartialResult):
            points.search_many([[1]], deadline=2)
        with pytest.raises(trellis.WriteError) as raised:
            points.upsert([2], [[2]])
        assert [*raised.value.refused, *raised.value.unknown] == [2]

        cluster.command("start")
        assert points.search([1], k=1, deadline=PATIENCE_S).ids.tolist() == [1]
