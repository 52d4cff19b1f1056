"""Versioned writes through the Python client, the command line, exports and backups."""

import json
import os
import subprocess
import sys
import urllib.request
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import trellis
from harness import TRELLIS, Cluster

EXAMPLE = Path(__file__).parent.parent / "clients/python/examples/follow_feed.py"
LONG_ID = "an id that is too long to be packed into its key"


def run(*arguments: Any, status: int = 0) -> str:
    done = subprocess.run([TRELLIS, *arguments], check=False, capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return done.stderr


def state(shop: trellis.Collection, ids: list[Any]) -> dict[Any, tuple[float, Any, int | None]]:
    found = shop.get(ids)
    rows = zip(found.vectors[:, 0].tolist(), found.payloads, found.versions, strict=True)
    return dict(zip(found.ids.tolist(), rows, strict=True))


def call(cluster: Cluster, method: str, path: str, **body: Any) -> Any:
    data, headers = json.dumps(body).encode(), {"content-type": "application/json"}
    request = urllib.request.Request(cluster.urls[0] + path, data, headers, method=method)
    with urllib.request.urlopen(request) as reply:
        return json.load(reply)


def test_the_example_keeps_a_catalogue_in_step(cluster: Cluster) -> None:
    done = subprocess.run(
        [sys.executable, EXAMPLE, cluster.urls[0]], check=True, capture_output=True
    )
    assert b"are as the catalogue has them" in done.stdout


def test_a_stale_write_is_reported_and_changes_nothing(client: trellis.Client, target: Any) -> None:
    shop = client.create(target.name, 2)
    rows = [[1, 0], [5, 0], [3, 0]]
    payloads = [{"a": 1}, {"a": 5}, {"a": 3}]
    assert shop.upsert([1, 1, 1], rows, payloads, versions=[1, 5, 3]).tolist() == [1]
    # A repeat is saved, but another write with the same version is not.
    assert shop.upsert([1], [[5, 0]], [{"a": 5}], versions=[5]).tolist() == []
    assert shop.upsert([1], [[6, 0]], [{"a": 5}], versions=[5]).tolist() == [1]
    assert shop.upsert([1], [[5, 0]], [{"a": 6}], versions=[5]).tolist() == [1]
    assert shop.set_payload([1], [{"a": 4}], versions=[4]).tolist() == [1]
    assert shop.delete([1], versions=[4]).tolist() == [1]
    assert state(shop, [1]) == {1: (5, {"a": 5}, 5)}

    # A change without a version keeps the point's, and an upsert without one clears it.
    shop.set_payload([1], [{"b": 0}])
    assert state(shop, [1]) == {1: (5, {"a": 5, "b": 0}, 5)}
    shop.upsert([1], [[7, 0]])
    assert state(shop, [1]) == {1: (7, None, None)}

    assert shop.delete([1, 2], versions=[8, 2**64 - 1]).tolist() == []
    assert shop.upsert([1, 2], rows[:2], versions=[8, 9]).tolist() == [1, 2]
    assert shop.set_payload([1], [{"a": 7}], versions=[7]).tolist() == [1]
    with pytest.raises(trellis.WriteRefused, match="no point with this id"):
        shop.set_payload([3], [{"a": 10}], versions=[10])
    assert shop.set_payload([1], [{"a": 10}], versions=[10]).tolist() == []
    assert shop.count() == 0 and shop.scroll().ids.tolist() == []
    with pytest.raises(ValueError, match="2 ids and 1 versions"):
        shop.delete([1, 2], versions=[1])


def test_a_late_delete_takes_the_point_and_keeps_newer_changes_for_its_upsert(
    client: trellis.Client, target: Any
) -> None:
    shop = client.create(target.name, 2)
    shop.upsert([1], [[1, 0]], [{"title": "coat", "price": 20}], versions=[1])
    shop.set_payload([1], [{"price": 15}], versions=[7])
    assert shop.delete([1], versions=[5]).tolist() == []
    assert state(shop, [1]) == {} and shop.count() == 0
    shop.upsert([1], [[6, 0]], [{"price": 18, "new": True}], versions=[6])
    assert state(shop, [1]) == {1: (6, {"price": 15, "new": True}, 7)}


def test_writes_without_versions_make_an_id_forget_its_own(
    client: trellis.Client, target: Any, load: Any, tmp_path: Path
) -> None:
    shop = client.create(target.name, 2)
    shop.upsert([1, 2], [[9, 0], [9, 0]], [{"a": 9}, {"a": 9}], versions=[900, 900])
    shop.delete([1], versions=[900])
    shop.delete([1])
    pq.write_table(pa.table({"id": [2], "vector": [[8.0, 0.0]]}), tmp_path / "rows.parquet")
    load(tmp_path / "rows.parquet", "--append", "--keep-payloads")
    assert state(shop, [2]) == {2: (8, {"a": 9}, None)}
    assert shop.upsert([1, 2], [[1, 0], [1, 0]], versions=[1, 1]).tolist() == []
    assert state(shop, [1, 2]) == {1: (1, None, 1), 2: (1, None, 1)}


def test_a_removal_makes_nothing_and_an_early_change_is_made(
    client: trellis.Client, target: Any
) -> None:
    shop = client.create(target.name, 2, fields={"tag": "keyword"})
    shop.upsert([1], [[1, 0]], [{"seller": "unknown"}], versions=[1])
    shop.set_payload([1], [{"tag.old": None}], versions=[2])
    assert shop.get([1]).payloads == [{"seller": "unknown"}]
    shop.set_payload([1], [{"seller.banned": True}], versions=[4])
    shop.set_payload([1], [{"seller": {"name": "ann"}}], versions=[3])
    assert shop.get([1]).payloads == [{"seller": {"name": "ann", "banned": True}}]


def test_a_change_that_contradicts_its_version_is_stale(
    client: trellis.Client, target: Any
) -> None:
    shop = client.create(target.name, 2)
    shop.upsert([1], [[1, 0]], versions=[1])
    shop.set_payload([1], [{"price": 15}], versions=[2])
    assert shop.set_payload([1], [{"price": 99, "stock": 1}], versions=[2]).tolist() == [1]
    assert shop.get([1]).payloads == [{"price": 15}]


def test_versions_keep_no_removed_name_and_take_no_room(
    client: trellis.Client, target: Any, cluster: Cluster, tmp_path: Path
) -> None:
    shop = client.create(target.name, 2)
    shop.upsert([1], [[1, 0]], [{"watchers": {"jane-doe": 1}}], versions=[1])
    shop.set_payload([1], [{"watchers.jane-doe": None}], versions=[2])
    run("export", f"--url={cluster.urls[0]}", f"--collection={target.name}", tmp_path / "a.parquet")
    [row] = pq.read_table(tmp_path / "a.parquet").to_pylist()
    assert row["trellis_version"] and "jane" not in str(row)
    stock = {f"store-{at:04}": 1 for at in range(3500)}
    assert shop.set_payload([1], [stock], versions=[3]).tolist() == []
    assert shop.get([1]).payloads == [{"watchers": {}, **stock}]


def test_an_older_value_of_another_type_does_not_block_a_new_vector(
    client: trellis.Client, target: Any, cluster: Cluster
) -> None:
    shop, path = client.create(target.name, 2), f"/collections/{target.name}"
    shop.upsert([1], [[1, 0]], [{"price": "ask"}])
    call(cluster, "PUT", f"{path}/index", field_name="price", field_schema="float")
    call(cluster, "PUT", f"{path}/points/vectors", points=[{"id": 1, "vector": [9, 0]}])
    assert state(shop, [1]) == {1: (9, {"price": "ask"}, None)}


@pytest.mark.parametrize("plain", ["change", "upsert"])
def test_an_appended_export_has_what_was_written_without_a_version(
    client: trellis.Client, target: Any, load: Any, cluster: Cluster, tmp_path: Path, plain: str
) -> None:
    shop, export = client.create(target.name, 2), tmp_path / "shop.parquet"
    shop.upsert([1], [[1, 0]], [{"seller": {"name": "a"}}], versions=[1])
    if plain == "upsert":
        shop.upsert([1], [[2, 0]], [{"model": "new"}])
    shop.set_payload([1], [{"seller.name": "b"}], versions=[2])
    if plain == "change":
        shop.set_payload([1], [{"seller": "closed"}])
    exported = state(shop, [1])
    run("export", f"--url={cluster.urls[0]}", f"--collection={target.name}", export)
    shop.delete([1])
    shop.upsert([1], [[1, 0]], [{"seller": {"name": "a"}}], versions=[1])
    load(export, "--append", "--drop-payloads")
    assert state(shop, [1]) == exported


def test_a_place_is_checked_once_it_has_been_changed(client: trellis.Client, target: Any) -> None:
    shop = client.create(target.name, 2, fields={"place": "geo"})
    shop.upsert([1, 2], [[1, 0], [2, 0]], [{"place": {"lat": 1, "lon": 2}}, {}])
    shop.set_payload([1], [{"place.lat": 3, "place.name": "Oslo"}])
    for id, change in [(1, {"place.lat": None}), (2, {"place.lat": 3})]:
        with pytest.raises(trellis.WriteRefused, match="another type"):
            shop.set_payload([id], [change])
    assert shop.get([1, 2]).payloads == [{"place": {"lat": 3, "lon": 2, "name": "Oslo"}}, {}]


def test_a_large_version_is_spelt_as_an_id_is(
    client: trellis.Client, target: Any, cluster: Cluster
) -> None:
    def post(name: str, **body: Any) -> Any:
        return call(cluster, "POST", f"/v1/collections/{target.name}/{name}", **body)

    shop, large = client.create(target.name, 2), 2**60 + 1
    post("upsert", points=[{"id": 1, "vector": [1, 0], "version": str(large)}])
    assert post("get", ids=[1])["points"][0]["version"] == str(large)
    assert post("delete", ids=[1], versions=[str(large - 1)])["results"][0]["code"] == "stale"
    assert shop.get([1]).versions == [large]


def test_an_append_skips_stale_rows(
    client: trellis.Client, target: Any, load: Any, tmp_path: Path
) -> None:
    def append(versions: list[int | None], *flags: str, status: int = 0) -> str:
        prices = [{"price": version} for version in versions]
        table = {"id": [1, 2], "vector": [[float(it or 0), 0.0] for it in versions], "v": versions}
        pq.write_table(pa.table(table | {"offer": prices}), tmp_path / "rows.parquet")
        flags = ("--payload", "--version-column=v", *flags)
        return str(load(tmp_path / "rows.parquet", *flags, status=status))

    append([5, 5])
    assert "Stale rows that changed nothing: 1" in append([4, 6], "--append")
    assert "give a whole number" in append([None, 9], "--append", status=1)
    target.set_payload([1], [{"stock": 1}], versions=[6])
    append([7, 3], "--append", "--keep-payloads")
    assert state(target, [1, 2]) == {
        1: (7, {"offer": {"price": 7}, "stock": 1}, 7),
        2: (6, {"offer": {"price": 6}}, 6),
    }


def test_an_appended_export_counts_each_part_by_its_own_version(
    client: trellis.Client, target: Any, load: Any, cluster: Cluster, tmp_path: Path
) -> None:
    shop, export = client.create(target.name, 2), tmp_path / "shop.parquet"
    shop.upsert([1], [[1, 0]], [{"a": 1, "b": 1, "c": 1}], versions=[1])
    shop.set_payload([1], [{"a": 7}], versions=[7])
    run("export", f"--url={cluster.urls[0]}", f"--collection={target.name}", export)
    shop.delete([1])
    shop.upsert([1], [[3, 0]], [{"a": 3, "b": 3, "c": 3}], versions=[3])
    load(export, "--append", "--drop-payloads")
    assert shop.set_payload([1], [{"c": 5}], versions=[5]).tolist() == []
    assert state(shop, [1]) == {1: (3, {"a": 7, "b": 3, "c": 5}, 7)}


@pytest.mark.parametrize("named", [{}, {"title": {"dim": 3}}], ids=["bulk", "by upserts"])
def test_versions_outlast_an_export_a_backup_and_a_salvage(tmp_path: Path, named: Any) -> None:
    ids, backups = ["plain", "whole", LONG_ID, "deleted"], tmp_path / "backups"
    backups.mkdir()
    env = os.environ | {"TRELLIS_BACKUPS": str(backups)}
    with Cluster(tmp_path / "c", 1, env=env) as cluster, cluster.client() as client:
        shop = client.create("shop", 2, id_type="string", vectors=named)
        url = f"--url={cluster.urls[0]}"
        shop.upsert(ids[:1], [[0, 0]])
        shop.upsert(ids[1:], [[1, 0]] * 3, [{"a": 1, "b": 1}] * 3, versions=[1] * 3)
        shop.set_payload([LONG_ID], [{"a": 5}], versions=[5])
        shop.delete(["deleted", LONG_ID + " either"], versions=[5, 5])
        shop.set_payload(["deleted"], [{"a": 7}], versions=[7])
        expected = state(shop, ids)
        run("export", url, "--collection=shop", tmp_path / "shop.parquet")
        run("import", url, "--collection=imported", tmp_path / "shop.parquet")
        run("backup", "create", url, "--collection=shop")
        run("backup", "restore", url, f"--backups={backups}", "--collection=shop", "--as=restored")
        late = ["deleted", LONG_ID + " either"]
        assert (
            client.collection("restored").upsert(late, [[4, 0]] * 2, versions=[4, 4]).tolist()
            == late
        )
        for copy in map(client.collection, ["imported", "restored"]):
            assert state(copy, ids) == expected
            assert copy.set_payload([LONG_ID], [{"a": 3, "b": 3}], versions=[3]).tolist() == []
            assert state(copy, [LONG_ID]) == {LONG_ID: (1, {"a": 5, "b": 3}, 5)}
        restored = client.collection("restored")
        restored.upsert(["deleted"], [[6, 0]], [{"a": 6, "b": 6}], versions=[6])
        assert state(restored, ["deleted"]) == {"deleted": (6, {"a": 7, "b": 6}, 7)}
        cluster.command("down")
    [data] = cluster.directory.glob("server-*/")
    run("salvage", data, "--collection=shop", "--out", tmp_path / "saved")
    rows = pq.read_table(tmp_path / "saved/shop.parquet").to_pylist()
    assert {row["id"]: row["trellis_version"] for row in rows}["whole"] == "1"
