"""A folder gives the same columns however it is named, and whatever is imported beside it."""

from pathlib import Path
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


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
    assert "would be left out" in load(path, status=1)
    load(path, "--payload")
    assert target.get([1]).payloads == [{"day": 3, "shop": 7}]


ICEBERG = [f"metadata/{name}.metadata.json" for name in ("v1", f"00001-{UUID(int=7)}.gz")]


def test_a_documents_metadata_is_no_tables_log(load, target, tmp_path):
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/doc.pdf.metadata.json").touch()
    load(part(tmp_path / "rows"))
    assert target.count() == 1


@pytest.mark.parametrize("log", ["_delta_log/0.json", ".hoodie/x", *ICEBERG])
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
