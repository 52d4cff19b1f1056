"""Writes by filter, and Qdrant's changes of payload, beside other writers."""

import json
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from harness import PATIENCE_S, eventually

IDS = range(300)
VECTORS = np.ones((len(IDS), 2))
STALE = {"must": {"key": "state", "match": {"value": "stale"}}}
LONG = {"must": {"key": "state", "match": {"any": ["stale", *map(str, range(2000))]}}}
EDITS = [
    ("POST", "delete", {}, []),
    ("POST", "payload/clear", {}, [None]),
    ("POST", "payload", {"payload": {"a": 1}}, [{"a": 1, "state": "stale"}]),
    ("PUT", "payload", {"payload": {"a": 1}}, [{"a": 1}]),
]


def qdrant(cluster, method, path, body):
    url = f"{cluster.urls[0]}/collections/c/points/{path}"
    request = urllib.request.Request(url, json.dumps(body).encode(), method=method)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    direct.open(request, timeout=PATIENCE_S).close()


def mark(points, state, step):
    for at in range(0, len(IDS), step):
        points.upsert(IDS[at : at + step], VECTORS[:step], [{"state": state}] * step)


def check_edits(cluster, points, filter):
    for method, path, body, edited in EDITS:
        mark(points, "stale", len(IDS))
        qdrant(cluster, method, path, body | {"filter": filter})
        assert [payload or None for payload in points.get(IDS).payloads] == edited * len(IDS)


@pytest.mark.parametrize("filter", [STALE, LONG])
def test_a_write_by_filter_spares_upserts_that_do_not_match(cluster, filter):
    with cluster.client() as client, ThreadPoolExecutor(1) as pool:
        points = client.create("c", 2)
        check_edits(cluster, points, filter)
        for method, path, body, _ in EDITS:
            mark(points, "stale", len(IDS))
            writing = pool.submit(mark, points, "fresh", 10)
            eventually(lambda: points.get([0]).payloads == [{"state": "fresh"}])
            qdrant(cluster, method, path, body | {"filter": filter})
            writing.result()
            assert points.get(IDS).payloads == [{"state": "fresh"}] * len(IDS)


def test_qdrant_takes_no_empty_condition_for_every_point(cluster):
    with cluster.client() as client:
        points = client.create("c", 2)
        mark(points, "stale", len(IDS))
        for method, path, body, _ in EDITS:
            with pytest.raises(urllib.error.HTTPError, match="400") as refusal:
                qdrant(cluster, method, path, body | {"filter": {"must": [{}]}})
            refusal.value.close()
        check_edits(cluster, points, {})
