"""Calls that have several rows of one id."""

import json
import random
import urllib.request

import numpy as np
import pandas as pd
import pytest

from trellis.writes import cut_between_ids, first_rows


@pytest.fixture
def shop(client, target):
    shop = client.create(target.name, 2)
    shop.upsert([1, 2], [[1, 0], [2, 0]], [{"price": 20, "tags": ["sea"]}] * 2, versions=[5, 5])
    return shop


def outcomes(cluster, shop, call, points):
    url = f"{cluster.urls[0]}/v1/collections/{shop.name}/{call}"
    with urllib.request.urlopen(url, json.dumps({"points": points}).encode()) as reply:
        return [one.get("code", one["outcome"]) for one in json.load(reply)["results"]]


def test_each_change_of_an_id_has_its_own_outcome(cluster, shop):
    changes = [
        {"id": 1, "set": {"price": 15}},
        {"id": 2, "set": {"price": 99}, "version": 3},
        {"id": 1, "set": {"tags.new": True}},
        {"id": 2, "set": {"stock": 1}, "version": 8},
        {"id": 1, "set": {"stock": 2}},
    ]
    expected = ["saved", "stale", "invalid_argument", "saved", "saved"]
    assert outcomes(cluster, shop, "payload", changes) == expected
    assert shop.get([1, 2]).payloads == [
        {"price": 15, "tags": ["sea"], "stock": 2},
        {"price": 20, "tags": ["sea"], "stock": 1},
    ]


def test_of_two_different_upserts_with_one_version_the_second_is_stale(cluster, shop):
    points = [{"id": 1, "vector": [x, 0], "version": 6} for x in (3, 4, 3)]
    assert outcomes(cluster, shop, "upsert", points) == ["saved", "stale", "saved"]
    assert shop.get([1]).vectors.tolist() == [[3, 0]]


@pytest.mark.parametrize("versions", [None, range(6, 1206)])
def test_the_changes_of_an_id_may_add_up_to_more_than_a_payload(shop, versions):
    changes = [{"price": step, "seller.note": "n" * 60} for step in range(1200)]
    shop.set_payload([1] * 1200, changes, versions=versions)
    assert shop.get([1]).payloads[0]["price"] == 1199


def test_python_makes_an_ids_changes_in_order(shop):
    ann = {"name": "ann", "banned": True}
    changes = [{"seller.banned": False}, {"seller.mail": "a"}, {"seller": ann}, {"seller": None}]
    shop.set_payload([1, 2, 1, 2], changes)
    assert [payload.get("seller") for payload in shop.get([1, 2]).payloads] == [ann, None]


def test_an_ids_changes_stay_in_order_over_many_batches(shop):
    # A batch has a mebibyte.
    changes = [{"step": step, f"saw.{step}": 1, "text": "t" * 50_000} for step in range(200)]
    shop.set_payload([1, 2] * 100, changes)
    ends = [(payload["step"], len(payload["saw"])) for payload in shop.get([1, 2]).payloads]
    assert ends == [(198, 100), (199, 100)]


def test_no_id_is_in_two_parts():
    rng = random.Random(1)
    for _ in range(200):
        ids = np.array(rng.choices(range(8), k=rng.randrange(30)), np.uint64)
        parts = cut_between_ids(first_rows(ids), 4)
        assert sorted(row for part in parts for row in part) == list(range(len(ids)))
        assert sum(len(set(ids[part])) for part in parts) == len(set(ids))
        assert all(len(part) <= 4 or len(set(ids[part])) == 1 for part in parts)


@pytest.mark.parametrize(
    "versions",
    [
        {1: 6, 2: 6},
        {6, 7},
        b"\x06\x07",
        [True, True],
        pd.DataFrame({8: [6, 6], 9: [6, 6]}),
        np.ma.array([6, 6], mask=[False, True]),
    ],
    ids=lambda versions: type(versions).__name__,
)
def test_what_is_no_column_of_versions_is_refused(shop, versions):
    for write in (
        lambda: shop.upsert([1, 2], [[7, 0], [8, 0]], versions=versions),
        lambda: shop.set_payload([1, 2], [{"price": 1}] * 2, versions=versions),
        lambda: shop.delete([1, 2], versions=versions),
    ):
        with pytest.raises((TypeError, ValueError), match="version"):
            write()
    assert shop.get([1, 2]).versions == [5, 5]
