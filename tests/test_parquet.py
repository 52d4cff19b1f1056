"""A Parquet file is imported as the data that it holds, or is refused."""

import subprocess
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import TRELLIS, random_vectors

IDS = [7, 8, 9]
VECTORS = random_vectors(3, dim=4)
FLOATS = pa.FixedSizeListArray.from_arrays(VECTORS.ravel(), 4)
BYTES = pa.array([[1, 2, 3, 4]] * 3, pa.list_(pa.int8()))
SPARSE = pa.array([{"size": 4, "indices": [1, 3], "values": [0.5, 0.25]}] * 3)


def decimals(scale):
    return pa.array([Decimal(id) for id in IDS], pa.decimal128(12, scale))


def write(path, columns, **options):
    pq.write_table(pa.table(columns), path, store_decimal_as_integer=True, **options)
    return path


def run_import(cluster, name, path):
    target = ["--url", cluster.urls[0], "--collection", name]
    command = [TRELLIS, "import", *target, path, "--ignore-other-columns"]
    return subprocess.run(command, check=False, capture_output=True, text=True)


MISREAD = {
    "decimal-ids": ({"id": decimals(2), "vector": FLOATS}, "does not hold integers"),
    "dates": ({"id": pa.array(IDS, pa.date32()), "vector": FLOATS}, "does not hold integers"),
    "times": ({"id": pa.array(IDS, pa.timestamp("ns")), "vector": FLOATS}, "not hold integers"),
    "part-of-ids": ({"id": [{"a": id, "b": 1} for id in IDS], "vector": FLOATS}, "not hold"),
    "other-column": ({"id": IDS, "vector": [[True] * 4] * 3, "box": FLOATS}, "not a plain list"),
    "unnamed-column": ({"id": IDS, "embedding": BYTES, "box": FLOATS}, "--vector-column"),
    "sparse": ({"id": IDS, "vector": SPARSE}, "not a plain list"),
    "unnamed-sparse": ({"id": IDS, "embedding": SPARSE}, "not a plain list"),
}


@pytest.mark.parametrize("name", MISREAD)
def test_a_column_that_would_be_misread_is_refused(cluster, tmp_path, name):
    columns, reason = MISREAD[name]
    result = run_import(cluster, name, write(tmp_path / "rows.parquet", columns))
    assert result.returncode == 1
    assert reason in result.stderr


def test_a_column_is_taken_for_only_one_thing(client, target, load, tmp_path):
    shop = client.create(target.name, 4, vectors={"title": {"dim": 4}})
    titles = [{"title": row.tolist()} for row in VECTORS]
    path = write(tmp_path / "rows.parquet", {"id": IDS, "trellis_vectors": titles})
    for flag in ["--vector-column=trellis_vectors", "--version-column=id"]:
        assert "can give only one of" in load(path, flag, status=1)
    load(path)
    assert len(shop.search(VECTORS[0], deadline=20).ids) == 0
    assert shop.search(VECTORS[0], k=1, using="title", deadline=20).ids[0] == IDS[0]


def test_of_an_ids_rows_the_newest_is_kept(target, load, tmp_path):
    rows = [(1, 3), (1, 2), (2, 1), (2, 5), (2, 4), (3, 6), (3, 6)]
    ids, versions = zip(*rows, strict=True)
    vectors = [[float(number), 1.0] for number in range(len(rows))]
    path = write(tmp_path / "rows.parquet", {"id": ids, "vector": vectors, "at": versions})
    assert "has a newer version" in load(path, "--version-column=at", "--skip-bad-rows")
    assert target.get([1, 2, 3]).vectors[:, 0].tolist() == [0, 3, 6]


def test_whole_decimals_are_ids_and_a_list_of_strings_is_not_taken_for_vectors(cluster, tmp_path):
    columns = {"id": decimals(0), "embedding": FLOATS, "tags": [["a"], [], ["b", "c"]]}
    path = write(tmp_path / "rows.parquet", columns, write_page_checksum=True)
    assert run_import(cluster, "sound", path).returncode == 0
    with cluster.client() as client:
        found = [client.collection("sound").search(vector, k=1).ids[0] for vector in VECTORS]
    assert found == IDS


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize("stored", [VECTORS, np.int64(IDS)], ids=["vectors", "ids"])
def test_a_page_that_fails_its_checksum_is_refused(cluster, tmp_path, version, stored):
    options = {"use_dictionary": False, "compression": "none", "data_page_version": version}
    columns = {"id": IDS, "vector": FLOATS}
    path = write(tmp_path / "rows.parquet", columns, write_page_checksum=True, **options)
    data = bytearray(path.read_bytes())
    data[data.index(stored.tobytes()) + 2] ^= 0x10
    path.write_bytes(data)
    result = run_import(cluster, "flipped", path)
    assert result.returncode == 1
    assert "checksum" in result.stderr
