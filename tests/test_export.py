"""An export is ordinary Parquet, which another implementation reads and can write again."""

import json
import subprocess

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import TRELLIS, fetch, random_vectors


def test_arrow_reads_an_export_and_its_rewrite_is_imported_only_on_request(cluster, tmp_path):
    def run(command, collection, *arguments):
        target = ["--url", cluster.urls[0], "--collection", collection]
        return subprocess.run([TRELLIS, command, *target, *arguments], check=False).returncode

    vectors = random_vectors(1000)
    cluster.load("original", vectors)
    exported, rewritten = tmp_path / "exported.parquet", tmp_path / "rewritten.parquet"
    assert run("export", "original", exported) == 0

    table = pq.read_table(exported)
    assert table["id"].to_pylist() == list(range(1000))
    assert np.array_equal(table["vector"].to_pylist(), vectors)

    # Arrow keeps the metadata, and with it a checksum that no longer fits.
    pq.write_table(table.slice(0, 500), rewritten)
    assert run("import", "half", rewritten) == 1
    assert run("import", "half", rewritten, "--skip-checksum") == 0


@pytest.fixture
def exported(cluster, client, tmp_path):
    """An export of one point, which has a payload."""
    client.create("old", dim=2, metric="cosine").upsert([1], [[1, 2]], [{"a": {"b": 2**64 - 1}}])
    path = tmp_path / "old.parquet"
    subprocess.run(
        [TRELLIS, "export", "--url", cluster.urls[0], "--collection=old", path], check=True
    )
    client.collection("old").drop()
    return path


def test_columns_that_were_added_to_an_export_join_its_payloads(exported, load, target):
    table = pq.read_table(exported)
    pq.write_table(table.append_column("a", [[1]]), exported)
    assert "would overwrite" in load(exported, "--skip-checksum", "--payload", status=1)
    pq.write_table(table.add_column(0, "brand", [["x"]]).append_column("a.c", [[1]]), exported)
    assert "`brand`, `a.c` would be left out" in load(exported, "--skip-checksum", status=1)
    load(exported, "--skip-checksum", "--payload")
    assert target.get([1]).payloads == [{"brand": "x", "a": {"b": 2**64 - 1, "c": 1}}]


def test_ignoring_other_columns_leaves_out_an_exports_payloads(exported, load, target):
    load(exported, "--ignore-other-columns")
    assert target.get([1]).payloads == [None]


def test_a_file_beside_an_export_is_checked_against_its_fields(exported, load, tmp_path):
    pq.write_table(pa.table({"id": [2], "vector": [[1, 0]], "n": ["x"]}), tmp_path / "more")
    assert "more, row 0" in load(
        tmp_path / "more", exported, "--payload", "--field=n=float", status=1
    )


def test_an_export_that_repeats_a_name_is_appended_with_the_last(exported, client, load, target):
    table = pq.read_table(exported)
    pq.write_table(table.set_column(2, "payload", [['{"a": [{"n": 1, "n": 2}]}']]), exported)
    client.create(target.name, dim=2)
    load(exported, "--skip-checksum", "--append")
    assert target.get([1]).payloads == [{"a": [{"n": 2}]}]


@pytest.mark.parametrize("flags", [[], ["--payload"]], ids=str)
@pytest.mark.parametrize("convert", [str, json.loads], ids=["text", "structure"])
def test_an_export_that_pandas_rewrote_keeps_its_payloads(exported, load, target, flags, convert):
    frame = pd.read_parquet(exported)
    frame["payload"] = [convert('{"a": {"b": 5}}')]
    others = pd.DataFrame({"id": [0], "payload": ["" if convert is str else None]}, dtype=object)
    frame = pd.concat([others, frame], ignore_index=True).astype({"id": int})
    frame.assign(vector=[[1.0, 2.0, 3.0]] * 2).to_parquet(exported)
    load(exported, *flags)
    assert target.get([0, 1]).payloads == [None, {"a": {"b": 5}}]


def test_a_column_payload_is_objects_or_a_member_but_never_both(load, target, tmp_path):
    def rows(*texts):
        tags = pa.array(['["a"]', "null"], pa.json_())
        columns = {"id": [1, 2], "vector": [[1], [2]], "payload": texts, "tags": tags}
        pq.write_table(pa.table(columns), tmp_path / "rows.parquet")
        return tmp_path / "rows.parquet"

    assert "row 0: its `payload` is not" in load(rows("fragile", "{}"), "--payload", status=1)
    assert "row 1" in load(rows("{}", "{'a': 1}"), "--payload", status=1)
    load(rows("fragile", "heavy"), "--payload")
    first = {"payload": "fragile", "tags": ["a"]}
    assert target.get([1, 2]).payloads == [first, {"payload": "heavy"}]


def test_an_import_takes_another_collections_settings_and_names_its_metric(
    cluster, client, tmp_path
):
    def run(name, *flags):
        command = [TRELLIS, "import", "--url", cluster.urls[0], "--collection", name, *flags]
        return subprocess.check_output([*command, tmp_path / "rows.npy"], text=True)

    def settings(name):
        found = json.loads(fetch(f"{cluster.urls[0]}/v1/collections/{name}"))
        return [found[key] for key in ["dim", "metric", "datatype", "id_type", "fields"]]

    np.save(tmp_path / "rows.npy", random_vectors(5))
    client.create("model", dim=2, metric="cosine", id_type="string", fields={"price": "float"})
    assert "metric: l2" in run("unlike")
    assert "metric: cosine" in run("alike", "--like=model", "--datatype=f16")
    assert settings("alike") == [8, "cosine", "f16", "string", {"price": "float"}]
    for name in ["model", "unlike", "alike"]:
        client.collection(name).drop()
