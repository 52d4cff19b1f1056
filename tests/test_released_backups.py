"""What the released build backed up and exported is still of use.

It made `made-by-54b9b63d`: a backup of `FIRST`, then an incremental one and an export of `SECOND`.
"""

import json
import os
import shutil
import subprocess

import pytest

from harness import ROOT, TRELLIS, Cluster

FIRST, SECOND = {"a": 0, "b": 1, "c": 2, "d": 3}, {"b": 9, "c": 2, "d": 3}


@pytest.fixture
def place(tmp_path):
    return shutil.copytree(ROOT / "tests/made-by-54b9b63d", tmp_path / "place")


@pytest.fixture
def cluster(tmp_path, place):
    with Cluster(tmp_path, 1, env=os.environ | {"TRELLIS_BACKUPS": place}) as cluster:
        yield cluster


def run(cluster: Cluster, *words: str) -> str:
    env = cluster.env | {"TRELLIS_URL": cluster.urls[0]}
    return subprocess.check_output([TRELLIS, *words, "--collection=photos"], env=env, text=True)


def check(cluster: Cluster, name: str, expected: dict[str, int]) -> None:
    with cluster.client() as client:
        got, info = client.collection(name).get(list("abcde")), client.collection(name).info()
    assert (info.metric, info.fields) == ("dot", {"n": "integer"})
    assert list(got.ids) == list(expected)
    assert got.vectors.tolist() == [[1, n] for n in expected.values()]
    assert got.payloads == [{"n": n} for n in expected.values()]


def test_its_export_is_imported(cluster, place):
    run(cluster, "import", str(place / "photos.parquet"))
    check(cluster, "photos", SECOND)


def test_its_backups_are_listed_verified_restored_followed_and_pruned(cluster, place):
    names = sorted(path.stem for path in place.glob("photos/*.json"))
    for name, copy, expected in zip(names, ["first", "photos"], [FIRST, SECOND], strict=True):
        assert name in run(cluster, "backup", "list")
        run(cluster, "backup", "verify", f"--name={name}")
        run(cluster, "backup", "restore", f"--name={name}", f"--as={copy}")
        check(cluster, copy, expected)
    with cluster.client() as client:
        client.collection("photos").upsert(["e"], [[1, 5]], [{"n": 5}])
    run(cluster, "backup", "create")
    assert "deleted: 1" in run(cluster, "backup", "prune", "--keep=1")
    run(cluster, "backup", "verify")
    run(cluster, "backup", "restore", "--as=third")
    check(cluster, "third", SECOND | {"e": 5})


def test_a_new_clusters_backup_replaces_its_backups(cluster, place):
    gone = json.loads(next(place.glob("photos/*.json")).read_text())["backup"]["cluster"]
    with cluster.client() as client:
        photos = client.create("photos", 2, metric="dot", id_type="string", fields={"n": "integer"})
        for id, n in (SECOND | {"e": 5}).items():
            photos.upsert([id], [[1, n]], [{"n": n}])
    run(cluster, "backup", "create")
    assert "deleted: 2" in run(cluster, "backup", "prune", "--keep=1", f"--replaced={gone}")
    run(cluster, "backup", "restore", "--as=third")
    check(cluster, "third", SECOND | {"e": 5})


def test_damage_to_its_older_manifest_stops_nothing(cluster, place):
    older = min(place.glob("photos/*.json"))
    older.write_bytes(older.read_bytes()[:-20] + b"\xff")
    run(cluster, "backup", "verify")
    run(cluster, "backup", "restore")
    check(cluster, "photos", SECOND)
    assert "deleted: 1" in run(cluster, "backup", "prune", "--keep=1")
