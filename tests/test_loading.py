"""`trellis import` takes files as users have them, and so does `upsert` with columns."""

import datetime
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import trellis

ROWS = np.random.default_rng(1).integers(1, 100, (40, 4))
SPARK = pa.struct(
    {
        "type": pa.int8(),
        "size": pa.int32(),
        "indices": pa.list_(pa.int32()),
        "values": pa.list_(pa.float64()),
    }
)


def table(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, row_group_size=700)
    return path


def frame(path, index, **columns):
    pd.DataFrame({"vector": list(ROWS), **columns}, index).to_parquet(path, row_group_size=7)
    return path


@pytest.mark.parametrize("ids", [range(1, 41), range(900, 782, -3), range(40)], ids=str)
@pytest.mark.parametrize("name", ["id", "sku", None])
def test_an_evenly_spaced_index_of_pandas_gives_the_ids(load, target, tmp_path, ids, name):
    flags = [] if name == "id" else ["--id-column", name or "__index_level_0__"]
    load(frame(tmp_path / "f", pd.RangeIndex(ids, name=name), n=range(40)), "--payload", *flags)
    got = target.get(ids)
    assert np.array_equal(got.vectors, ROWS) and got.payloads == [{"n": n} for n in range(40)]


def test_an_index_of_pandas_is_never_dropped_silently(load, target, tmp_path):
    path = tmp_path / "f"
    for name in ["sku", None]:
        assert "--id-column" in load(frame(path, pd.RangeIndex(1, 41, name=name)), status=1)
    pq.write_table(pq.read_table(frame(path, pd.RangeIndex(1, 41, name="id")))[5:], path)
    assert "index=True" in load(path, status=1)
    frame(path, pd.RangeIndex(2000, 2040, name="year"), id=range(40))
    assert "`year` would be left out" in load(path, status=1)
    load(path, "--payload")
    assert target.get([39]).payloads == [{"year": 2039}]


def test_every_range_of_a_multi_index_is_a_column(load, target, tmp_path):
    levels = [pd.RangeIndex(40), pd.RangeIndex(1, 41, name="id"), pd.RangeIndex(70, 110, name="at")]
    pd.DataFrame({"vector": list(ROWS)}).set_index(levels).to_parquet(tmp_path / "f")
    load(tmp_path / "f", "--payload")
    got = target.get(range(1, 41))
    assert np.array_equal(got.vectors, ROWS) and got.payloads == [{"at": n} for n in range(70, 110)]


def test_slices_of_a_frame_are_numbered_through_if_they_are_in_order(load, target, tmp_path):
    slices = [frame(tmp_path / str(start), pd.RangeIndex(start, start + 40)) for start in [0, 40]]
    assert "--row-ids" in load(*reversed(slices), status=1)
    load(*slices)
    assert np.array_equal(target.get(range(40, 80)).vectors, ROWS)


def test_every_kind_of_matrix_is_numbered_through_in_the_order_given(load, target, tmp_path):
    files = []
    for dtype in ["<f2", ">f2", ">f4", ">f8", "<i2", ">i4", "<i8", "<u2", ">u4", "<u8"]:
        for order in "CF":
            files.append(tmp_path / f"{len(files)}.npy")
            np.save(files[-1], ROWS.astype(dtype, order=order))
    bins = {"fbin": "<f4", "f16bin": "<f2", "u8bin": "u1", "i8bin": "i1", "ibin": "<i4"}
    for extension, dtype in bins.items():
        files.append(tmp_path / f"rows.{extension}")
        files[-1].write_bytes(np.uint32(ROWS.shape).tobytes() + ROWS.astype(dtype).tobytes())
    for extension, dtype in {"fvecs": "<f4", "bvecs": "u1", "ivecs": "<i4"}.items():
        files.append(tmp_path / f"rows.{extension}")
        files[-1].write_bytes(b"".join(b"\4\0\0\0" + row.tobytes() for row in ROWS.astype(dtype)))
    load(*files)
    expected = np.tile(ROWS, (len(files), 1))
    assert np.array_equal(target.get(range(len(expected))).vectors, expected)


def test_any_list_of_numbers_or_vector_of_spark_is_a_vector(load, target, tmp_path):
    kinds = [pa.int8(), pa.uint8(), pa.int32(), pa.uint64(), pa.float64(), pa.decimal128(30, 9)]
    columns = [pa.array(ROWS.tolist(), pa.large_list(kind)) for kind in kinds]
    columns.append(pa.array([{"type": 1, "values": row} for row in ROWS.tolist()], SPARK))
    sparse = [
        {"type": 0, "size": 4, "indices": [1, 3], "values": row[1::2]} for row in ROWS.tolist()
    ]
    for number, column in enumerate([*columns, pa.array(sparse, SPARK)]):
        table(tmp_path / f"part-{number}.parquet", features=column)
    load(tmp_path)
    expected = np.vstack([*[ROWS] * len(columns), ROWS * [0, 1, 0, 1]])
    assert np.array_equal(target.get(range(len(expected))).vectors, expected)


def test_a_partitioned_folder_gives_its_columns_to_the_payloads(load, target, tmp_path):
    table(tmp_path / "size=7/shop=a%2Fb/part-0.parquet", id=[1, 2], vector=list(ROWS[:2]))
    table(tmp_path / "size=__HIVE_DEFAULT_PARTITION__/shop=5/0", id=[3], vector=list(ROWS[2:3]))
    nothing = {"id": pa.array([], pa.int64()), "vector": pa.array([], pa.list_(pa.int64()))}
    table(tmp_path / "size=1/shop=c/part-0.parquet", **nothing)
    table(tmp_path / "_temporary/part-0.parquet", id=[4], vector=list(ROWS[3:4]))
    for marker in ["_SUCCESS", "._SUCCESS.crc"]:
        (tmp_path / marker).touch()
    assert "`size`, `shop` would be left out" in load(tmp_path, status=1)
    load(tmp_path, "--payload")
    first = {"size": 7, "shop": "a/b"}
    assert target.get(range(9)).payloads == [first, first, {"shop": "5"}]
    (tmp_path / "_delta_log").mkdir()
    assert "rows that were deleted" in load(tmp_path, "--payload", "--append", status=1)


def test_columns_of_every_type_become_json(load, target, tmp_path):
    noon, key = datetime.datetime(2026, 3, 4, 12, 0, 0, 5000, datetime.timezone.utc), uuid.uuid4()
    stamp = "2026-03-04T12:00:00.005Z"
    columns = {
        "price": (pa.array([19.99], pa.float32()), 19.99),
        "cost": (pa.array([Decimal("-12.50")], pa.decimal128(20, 2)), -12.5),
        "big": (pa.array([2**64 - 1], pa.uint64()), 2**64 - 1),
        "kind": (pa.array(["shoe"]).dictionary_encode(), "shoe"),
        "day": ([noon.date()], "2026-03-04"),
        "nanos": (pa.array([noon], pa.timestamp("ns")), stamp),
        "micros": (pa.array([noon], pa.timestamp("us")), stamp),
        "millis": (pa.array([noon], pa.timestamp("ms", "UTC")), stamp),
        "tags": ([["a", None]], ["a", None]),
        "none": (pa.array([[]], pa.list_(pa.string())), []),
        "sales": (
            pa.array(
                [[{"at": noon, "n": 3}]],
                pa.list_(pa.struct({"at": pa.timestamp("ns"), "n": pa.int64()})),
            ),
            [{"at": stamp, "n": 3}],
        ),
        "sizes": (pa.array([{"eu": 42}], pa.map_(pa.string(), pa.int64())), {"eu": 42}),
    }
    stored = {name: column for name, (column, _) in columns.items()}
    missing = {"nan": [float("nan")], "null": [None]}
    ids = pa.array([key.bytes], pa.uuid())
    load(table(tmp_path / "rows", id=ids, vector=list(ROWS[:1]), **stored, **missing), "--payload")
    assert target.get([key]).payloads == [{name: value for name, (_, value) in columns.items()}]


def test_string_ids_and_payloads_stay_with_their_vectors(load, target, tmp_path):
    vectors = np.random.default_rng(2).normal(size=(9000, 8)).astype("f4")
    vectors[:500] = vectors[0]
    ids = [[str(row), f"p{row}", f"shop/photos/{row}.jpeg"][row % 3] for row in range(9000)]
    notes = ["é" * (row % 300) if row % 7 else None for row in range(9000)]
    path = table(tmp_path / "rows", id=ids, vector=list(vectors), note=notes)
    load(path, "--payload", "--field", "note=keyword")
    got = target.get(ids)
    assert list(got.ids) == ids and np.array_equal(got.vectors, vectors)
    assert got.payloads == [None if note is None else {"note": note} for note in notes]
    for row in range(500, 9000, 499):
        found = target.search(vectors[row], k=1, with_payload=True)
        assert (list(found.ids), found.payloads) == ([ids[row]], [got.payloads[row]])


def test_bad_rows_are_named_by_place_and_skipped_only_on_request(load, target, tmp_path):
    good = [[1.0, 2.0]] * 3
    vectors = [[1.0], None, [1.0, None], [float("nan"), 1.0], *good, *good]
    prices = [1.0] * 6 + [float("inf"), 1.0, 1.0, 1.0]
    table(tmp_path / "a", id=[0, 1, 2, 3, None, -5, 6, 7, 8, 9], vector=vectors, price=prices)
    table(tmp_path / "b", id=[10, 7, 11], vector=good, price=[2.0] * 3)
    said = load(tmp_path, "--payload", status=1).replace(f"{tmp_path}/", "")
    reasons = ["components", "null or empty", "holds a null", "NaN", "id is null", "negative"]
    reasons += ["infinity", "comes again in b, row 1"]
    lines = [line for line in said.splitlines() if line.startswith("  a, row")]
    for row, (line, reason) in enumerate(zip(lines, reasons, strict=True)):
        assert line.startswith(f"  a, row {row}") and reason in line
    with pytest.raises(trellis.TrellisError, match="no collection"):
        target.get([8])
    assert "left out: 8" in load(tmp_path, "--payload", "--skip-bad-rows")
    got = target.get(range(12))
    assert list(got.ids) == [7, 8, 9, 10, 11]
    assert [payload["price"] for payload in got.payloads] == [2, 1, 1, 2, 2]


def test_a_collection_that_exists_is_filled_and_overwritten_only_on_request(
    client, load, target, tmp_path
):
    client.create(target.name, dim=4, metric="dot")
    path = tmp_path / "rows.npy"
    np.save(path, ROWS)
    assert '`metric` is "dot" and not "l2"' in load(path, "--metric", "l2", status=1)
    load(path)
    np.save(path, -ROWS)
    assert "give --append" in load(path, status=1)
    assert "give --first-id" in load(path, "--append", status=1)
    load(path, "--append", "--first-id", "30")
    np.save(path, np.vstack([2 * ROWS, [np.nan] * 4]))
    assert "row 40" in load(path, "--append", "--first-id", "0", status=1)
    assert np.array_equal(target.get(range(99)).vectors, np.vstack([ROWS[:30], -ROWS]))


def test_an_interrupted_fill_with_numbered_rows_is_completed(client, load, target, tmp_path):
    client.create(target.name, dim=4, datatype="f16")
    np.save(tmp_path / "rows.npy", ROWS / 3)
    target.upsert([0, 1, 30], ROWS[[0, 1, 30]] / 3)
    load(tmp_path / "rows.npy", "--append")
    assert len(target.get(range(99)).ids) == 40
    target.upsert([5], ROWS[[5]] / 3, [{"changed": True}])
    assert "give --first-id" in load(tmp_path / "rows.npy", "--append", status=1)


@pytest.mark.parametrize(
    "convert",
    [
        lambda rows: rows,
        lambda rows: rows.combine_chunks().to_batches()[0],
        lambda rows: rows.to_pandas(),
        lambda rows: rows.to_pandas(types_mapper=pd.ArrowDtype),
        lambda rows: pd.DataFrame(rows.to_pylist(), index=range(100, 140)),
    ],
    ids=["arrow", "arrow-batch", "pandas", "pandas-on-arrow", "pandas-of-lists"],
)
@pytest.mark.parametrize(
    "ids", [list(range(40)), [f"p{row}" for row in range(40)]], ids=["integer", "string"]
)
def test_upsert_takes_the_columns_of_a_table(client, target, convert, ids):
    payloads = [{"price": row, "tags": ["a"]} for row in range(40)]
    rows = pa.table({"id": ids, "vector": list(ROWS), "payload": payloads})
    columns = convert(pa.concat_tables([rows[:9], rows[9:]]))
    client.create(target.name, dim=4, id_type="string" if ids[0] == "p0" else "integer")
    target.upsert(columns["id"], columns["vector"], payloads=columns["payload"])
    got = target.get(ids)
    assert np.array_equal(got.vectors, ROWS) and got.payloads == payloads


@pytest.mark.parametrize("odd", [None, [1.0]])
def test_upsert_names_the_row_of_a_column_that_is_no_vector(target, odd):
    with pytest.raises(ValueError, match="row 1"):
        target.upsert([1, 2, 3], pa.array([[1.0, 2.0], odd, [3.0, 4.0]]))
