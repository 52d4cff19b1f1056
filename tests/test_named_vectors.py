"""Named and sparse vectors through the Python client, exports and backups."""

import json
import os
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import trellis
from harness import TRELLIS, Cluster, random_vectors
from trellis import Sparse

COUNT = 300
IDS = list(range(COUNT))
VECTORS = {"photo": {"dim": 4, "metric": "dot"}, "title": {"dim": 6, "datatype": "f16"}}
# Each is lacked by some points, and all by every 210th.
COLUMNS: dict[str, list[Any]] = {
    "": [row if id % 2 else None for id, row in enumerate(random_vectors(COUNT, 8, 1))],
    "photo": [row if id % 3 else None for id, row in enumerate(random_vectors(COUNT, 4, 2))],
    "title": [
        row.astype(np.float16) if id % 5 else None
        for id, row in enumerate(random_vectors(COUNT, 6, 3))
    ],
    "words": [Sparse([id % 4, 10 + id], [id + 1, 1]) if id % 7 else None for id in IDS],
}


def fill(client: trellis.Client, name: str) -> trellis.Collection:
    shop = client.create(
        name, 8, vectors=VECTORS, sparse_vectors={"words": {}}, fields={"shelf": "integer"}
    )
    shop.upsert(IDS, COLUMNS, [{"shelf": id % 10} for id in IDS])
    return shop


def nearest(name: str, among: list[int]) -> list[int]:
    """To a vector of ones."""
    rows = {id: COLUMNS[name][id] for id in among if COLUMNS[name][id] is not None}
    distance = (lambda row: -row.sum()) if name == "photo" else lambda row: ((row - 1.0) ** 2).sum()
    return sorted(rows, key=lambda id: distance(rows[id].astype(np.float32)))


def assert_is_filled(shop: trellis.Collection) -> None:
    assert shop.count() == COUNT
    points = shop.get(IDS)
    for id, unnamed, named in zip(IDS, points.vectors, points.named, strict=True):
        given = {name: column[id] for name, column in COLUMNS.items() if column[id] is not None}
        np.testing.assert_equal(unnamed, given.pop("", np.nan))
        assert named.pop("words", None) == given.pop("words", None)
        np.testing.assert_equal(named, given)
    on_shelf = {"must": {"key": "shelf", "match": {"value": 3}}}
    for name, dim in [("", 8), ("photo", 4), ("title", 6)]:
        hits = shop.search(np.ones(dim), COUNT, using=name, exact=True, deadline=30)
        assert hits.ids.tolist() == nearest(name, IDS)
        hits = shop.search(np.ones(dim), 5, using=name, filter=on_shelf, deadline=30)
        assert hits.ids.tolist() == nearest(name, IDS[3::10])[:5]
    hits = shop.search(Sparse([3], [2]), 3, using="words", filter=on_shelf, deadline=30)
    assert (hits.ids.tolist(), hits.distances.tolist()) == ([283, 263, 243], [-568, -528, -488])


def test_each_vector_is_searched_in_its_own_graph(client: trellis.Client, target: Any) -> None:
    shop = fill(client, target.name)
    assert_is_filled(shop)
    assert [one.name for one in client.collections()] == [target.name]
    assert shop.count({"must": {"has_vector": "title"}}) == 240
    many = shop.search_many(np.ones((2, 6)), 3, using="title", exact=True, deadline=30)
    assert many.ids.tolist() == [nearest("title", IDS)[:3]] * 2
    assert 1 not in shop.search(id=1, using="photo", deadline=30).ids


def test_every_write_reaches_every_graph(client: trellis.Client, target: Any) -> None:
    shop = client.create(target.name, vectors=VECTORS)

    def found(name: str) -> list[Any]:
        hits = shop.search(
            np.ones(VECTORS[name]["dim"]), using=name, with_payload=True, deadline=30
        )
        return sorted(zip(hits.ids.tolist(), hits.payloads or [], strict=True))

    shop.upsert([1, 2, 3], {"photo": np.ones((3, 4)), "title": np.ones((3, 6))})
    shop.set_payload([1], [{"a": 1}])
    shop.upsert([2], {"photo": np.ones((1, 4))})
    shop.upsert([3], {"title": np.ones((1, 6))}, [{"a": 3}], versions=[5])
    assert shop.upsert([3], {"photo": np.ones((1, 4))}, versions=[4]).tolist() == [3]
    assert found("photo") == [(1, {"a": 1}), (2, None)]
    assert found("title") == [(1, {"a": 1}), (3, {"a": 3})]

    for vectors in [{"photo": np.ones((1, 4)), "title": np.ones((1, 5))}, {"other": [[1]]}, [[1]]]:
        with pytest.raises(trellis.TrellisError):
            shop.upsert([3], vectors)
    with pytest.raises(trellis.TrellisError, match="vector"):
        shop.search(np.ones(4))
    shop.delete_by_filter({"must": {"key": "a", "match": {"value": 1}}})
    assert (found("photo"), found("title")) == ([(2, None)], [(3, {"a": 3})])


def test_they_outlast_a_restart_an_export_and_a_backup(tmp_path: Path) -> None:
    (backups := tmp_path / "backups").mkdir()
    env = os.environ | {"TRELLIS_BACKUPS": str(backups)}
    with Cluster(tmp_path / "c", 1, env=env) as cluster:
        with cluster.client() as client:
            fill(client, "shop")
        cluster.command("down")
        cluster.command("start")
        for command in [
            ["export", "--collection=shop", tmp_path / "shop.parquet"],
            ["import", "--collection=imported", tmp_path / "shop.parquet"],
            ["backup", "create", "--collection=shop"],
            ["backup", "restore", f"--backups={backups}", "--collection=shop", "--as=restored"],
            ["check", "--collection=shop"],
        ]:
            subprocess.run([TRELLIS, *command, f"--url={cluster.urls[0]}"], check=True)
        with cluster.client() as client:
            for name in ["shop", "imported", "restored"]:
                assert client.collection(name).info().vectors.keys() == VECTORS.keys()
                assert_is_filled(client.collection(name))


def test_a_create_can_be_repeated_once_a_point_lacks_the_first_vector(client: trellis.Client):
    for name in ["repeated", "repeated"]:
        client.create(name, vectors=VECTORS).upsert([1], {"title": [COLUMNS["title"][1]]})
    with pytest.raises(trellis.TrellisError, match="exists"):
        client.create("repeated", vectors={"title": VECTORS["title"]})


def test_a_sparse_query_with_no_terms_has_no_hits(client: trellis.Client) -> None:
    shop = client.create("no-terms", 2, sparse_vectors={"words": {"idf": True}})
    shop.upsert([1], {"": [[1, 0]], "words": [Sparse([7], [1])]})
    assert shop.search(Sparse([], []), using="words", deadline=30).ids.tolist() == []


def test_a_page_of_f16_vectors_fits_grpcs_limit(cluster: Cluster, client: trellis.Client) -> None:
    vectors = {name: {"dim": 1536, "datatype": "f16"} for name in ("a", "b", "c")}
    client.create("halves", vectors=vectors).upsert(
        IDS, dict.fromkeys(vectors, np.ones((COUNT, 1536)))
    )
    url, body = f"{cluster.urls[0]}/v1/collections/halves/scroll", b'{"limit": 1000}'
    with urllib.request.urlopen(url, body) as reply:
        assert 0 < len(json.load(reply)["points"]) * 3 * 1536 * 4 < 4 << 20
