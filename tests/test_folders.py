"""A folder gives the same columns however it is named, and whatever is imported beside it."""

import subprocess
from pathlib import Path
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import TRELLIS


def part(folder: Path, id: int = 1) -> Path:
    folder.mkdir(parents=True)
    pq.write_table(pa.table({"id": [id], "vector": [[1.0, id]]}), folder / "0.parquet")
    return folder


SPELLINGS = [".", "0.parquet", "..", "../shop=7/", "../../day=3/shop=7/0.parquet", "../../../link"]


@pytest.mark.parametrize("path", SPELLINGS)
def test_folders_give_their_columns_however_the_path_is_spelt(
    load, target, tmp_path, monkeypatch, path
):
    monkeypatch.chdir(part(tmp_path / "night/day=3/shop=7"))
    (tmp_path / "link").symlink_to("night/day=3/shop=7")
    assert "would be left out" in load(path, part(tmp_path / "other/day=3/shop=8", 2), status=1)
    load(path, "--payload")
    assert target.get([1]).payloads == [{"day": 3, "shop": 7}]


ICEBERG = [f"metadata/{name}.metadata.json" for name in ("v1", f"00001-{UUID(int=7)}.gz")]
ICEBERG += [f"metadata/v3-{UUID(int=7)}.metadata.json", "metadata/v3.metadata.json.gz"]


def test_a_documents_metadata_is_no_tables_log(load, target, tmp_path):
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/doc.pdf.metadata.json").touch()
    load(part(tmp_path / "rows"))
    assert target.count() == 1


@pytest.mark.parametrize("log", ["_delta_log/0.json", ".hoodie/x", "_spark_metadata/0", *ICEBERG])
def test_no_part_of_a_table_with_a_log_is_imported(load, tmp_path, monkeypatch, log):
    monkeypatch.chdir(part(tmp_path / "night/day=3/shop=7"))
    (tmp_path / "link").symlink_to("night/day=3/shop=7")
    (tmp_path / "night" / log).parent.mkdir()
    (tmp_path / "night" / log).touch()
    for path in [*SPELLINGS, tmp_path]:
        assert "rows that were deleted" in load(path, "--payload", status=1)


def test_a_column_that_begins_with_an_underscore_is_no_marker(load, target, tmp_path):
    load(part(tmp_path / "_day=3").parent, "--payload")
    assert target.get([1]).payloads == [{"_day": 3}]


@pytest.mark.parametrize("first, expected", [("40", 38), ("XS", "38")])
def test_a_column_keeps_the_type_that_the_collection_has(load, target, tmp_path, first, expected):
    for id, (day, size) in enumerate([(0, "38"), (0, first), (1, "38"), (1, "XL"), (2, "38")]):
        part(tmp_path / f"{day}/size={size}", id)
    for day in "012":
        load(tmp_path / day, "--payload", "--append")
    assert target.get([0, 2, 4]).payloads == [{"size": expected}] * 3


def test_a_column_has_the_type_that_pandas_noted(load, target, tmp_path):
    frame = pd.DataFrame({"id": [1], "vector": [[1.0, 2.0]], "size": ["38"], "cost": [1e21]})
    frame.to_parquet(tmp_path, partition_cols=["size", "cost"])
    load(tmp_path, "--payload")
    assert target.get([1]).payloads == [{"size": "38", "cost": 1e21}]


def test_a_column_has_the_type_that_is_declared(load, target, tmp_path):
    part(tmp_path / "month=07/price=0.50/sold=True")
    load(tmp_path, "--payload", "--field=month=integer,price=float,sold=bool")
    assert target.get([1]).payloads == [{"month": 7, "price": 0.5, "sold": True}]


def test_one_of_several_senders_guesses_no_type(load, tmp_path):
    assert "--field size=" in load(
        part(tmp_path / "size=38"), "--payload", "--sender=1/2", status=1
    )


@pytest.mark.parametrize("path", [".", "..", "../../lang=en/out", "../../links", "../../links/out"])
def test_a_distant_folder_gives_its_column_however_the_path_is_spelt(
    load, target, tmp_path, monkeypatch, path
):
    monkeypatch.chdir(part(tmp_path / "lang=en/out"))
    (tmp_path / "links").mkdir()
    (tmp_path / "links/out").symlink_to("../lang=en/out")
    load(path, "--payload")
    assert target.get([1]).payloads == [{"lang": "en"}]


def test_a_folder_that_the_whole_import_is_in_needs_no_flag(load, target, tmp_path):
    load(part(tmp_path / "run=3/a"), part(tmp_path / "run=3/b", 2) / "0.parquet")
    assert target.count() == 2


def test_a_folder_fills_no_null_and_adds_nothing_to_an_export(cluster, load, target, tmp_path):
    (folder := tmp_path / "id=5/lang=en").mkdir(parents=True)
    rows = {"id": [1, 2], "vector": [[1.0, 2.0]] * 2, "lang": ["de", None], "n": [1, 2]}
    pq.write_table(pa.table(rows), folder / "rows")
    load(folder / "rows", "--payload")
    command = [TRELLIS, "export", "--url", cluster.urls[0], "--collection", target.name]
    subprocess.run([*command, folder / "out"], check=True)
    load(folder / "out", "--payload", "--append")
    assert target.get([1, 2]).payloads == [{"lang": "de", "n": 1}, {"n": 2}]


@pytest.mark.parametrize("name", ["month", "a[0]", "x."])
@pytest.mark.parametrize(
    "first, second, expected",
    [("12", "01", 1), ("1.5", "0.50", 0.5), ("true", "False", False), ("01", "12", "12")],
)
def test_an_append_reads_any_spelling_by_the_collections_type(
    load, target, tmp_path, name, first, second, expected
):
    for id, value in enumerate([first, second]):
        load(part(tmp_path / f"{name}={value}", id), "--payload", "--append")
    assert target.get([1]).payloads == [{name: expected}]


def test_an_index_that_partitions_have_lost_matters_only_if_it_may_be_the_ids(
    load, target, tmp_path
):
    frame = pd.DataFrame({"id": [5, 9], "vector": [[1.0, 2.0]] * 2, "shop": [7, 8]})
    frame = frame.rename_axis("row")
    frame.drop(columns="id").to_parquet(tmp_path / "without", partition_cols=["shop"])
    assert "--id-column" in load(tmp_path / "without", "--payload", status=1)
    frame.to_parquet(tmp_path / "with", partition_cols=["shop"])
    assert "index=True" in load(tmp_path / "with", "--payload", "--id-column=row", status=1)
    load(tmp_path / "with", "--payload")
    assert target.get([5, 9]).payloads == [{"shop": 7}, {"shop": 8}]


def test_an_export_that_was_partitioned_keeps_that_column(cluster, load, target, tmp_path):
    load(part(tmp_path / "rows"))
    command = [TRELLIS, "export", "--url", cluster.urls[0], "--collection", target.name]
    subprocess.run([*command, tmp_path / "out"], check=True)
    table = pq.read_table(tmp_path / "out").append_column("shop", [["a"]])
    pq.write_to_dataset(table, parts := tmp_path / "parts", partition_cols=["shop"])
    assert "would be left out" in load(parts, "--skip-checksum", "--append", status=1)
    load(parts / "shop=a", "--skip-checksum", "--append", "--payload")
    assert target.get([1]).payloads == [{"shop": "a"}]


def test_every_link_on_the_way_gives_its_column(load, target, tmp_path):
    part(tmp_path / "raw")
    (tmp_path / "day=3").mkdir()
    (tmp_path / "day=3/shop=7").symlink_to("../raw")
    (tmp_path / "latest").symlink_to("day=3/shop=7/")
    load(tmp_path / "latest", "--payload")
    assert target.get([1]).payloads == [{"day": 3, "shop": 7}]
