"""Files of random schemas give the ids and values that pyarrow reads from them."""

import datetime
import json
import random
import subprocess
import uuid
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import TRELLIS

ROWS = 300
NS_IN = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
INTEGERS = [pa.type_for_alias(f"{sign}int{bits}") for sign in ["", "u"] for bits in [8, 16, 32, 64]]
KEYS = [
    *INTEGERS,
    *[pa.string(), pa.large_string(), pa.bool_(), pa.date32(), pa.time32("ms"), pa.time64("ns")],
    *[pa.decimal128(9, 2), pa.decimal128(18, 0), pa.decimal128(38, 10), pa.decimal256(70, 30)],
    *[pa.timestamp(unit, zone) for unit in NS_IN for zone in [None, "UTC"]],
    *[pa.duration(unit) for unit in NS_IN],
]
LEAVES = [*KEYS, pa.float32(), pa.float64()]


def random_type(rng: random.Random, depth: int = 0) -> pa.DataType:
    if depth == 3 or rng.random() < 0.5:
        return rng.choice(LEAVES)
    inner = random_type(rng, depth + 1)
    members = {"first": inner, "array": random_type(rng, depth + 1), "last": rng.choice(LEAVES)}
    members["last.1"] = members["last"]
    return rng.choice(
        [
            pa.list_(inner),
            pa.large_list(inner),
            pa.struct(members),
            pa.map_(rng.choice(KEYS), inner),
        ]
    )


def random_value(rng: random.Random, kind: pa.DataType, nulls: float = 0.15) -> Any:
    if rng.random() < nulls:
        return None
    if pa.types.is_map(kind):
        keys = dict.fromkeys(random_value(rng, kind.key_type, 0) for _ in range(rng.randrange(3)))
        return [(key, random_value(rng, kind.item_type)) for key in keys]
    if pa.types.is_struct(kind):
        return {member.name: random_value(rng, member.type) for member in kind}
    if pa.types.is_nested(kind):
        return [random_value(rng, kind.value_type) for _ in range(rng.randrange(3))]
    if pa.types.is_decimal(kind):
        most = 10 ** rng.randint(1, kind.precision)
        return Decimal(f"{rng.randrange(1 - most, most)}e-{kind.scale}")
    if pa.types.is_integer(kind):
        return rng.getrandbits(kind.bit_width) - (
            pa.types.is_signed_integer(kind) << kind.bit_width - 1
        )
    if pa.types.is_floating(kind):
        return rng.gauss(0, 1) * 10 ** rng.randint(-20, 20)
    if pa.types.is_time(kind):
        return rng.randrange(86_400 * 10**9 // NS_IN[kind.unit])
    if pa.types.is_date(kind):
        return rng.randint(-700_000, 2_900_000)
    if pa.types.is_temporal(kind):
        return rng.randint(-(2**62), 2**62) // NS_IN[kind.unit]
    if pa.types.is_boolean(kind):
        return rng.random() < 0.5
    return "".join(rng.choices('a."\\\n\0é😀', k=rng.randrange(5)))


def fraction(ns: int) -> str:
    digits = f"{ns % 10**9:09}"
    while digits.endswith("000"):
        digits = digits[:-3]
    return f".{digits}".rstrip(".")


def plain(number: Decimal) -> str:
    return f"{number:f}".rstrip("0").rstrip(".") if "." in f"{number:f}" else f"{number:f}"


def documented(value: pa.Scalar) -> Any:
    """What docs/api.md says that a value becomes."""
    kind = value.type
    if not value.is_valid:
        return None
    if pa.types.is_map(kind):
        return {as_key(documented(entry[0])): documented(entry[1]) for entry in value.values}
    if pa.types.is_struct(kind):
        return {name: documented(member) for name, member in value.items() if member.is_valid}
    if pa.types.is_nested(kind):
        return [documented(item) for item in value.values]
    if pa.types.is_floating(kind):
        return Decimal(str(kind.to_pandas_dtype()(value.as_py())))
    if pa.types.is_date(kind):
        return value.as_py().isoformat()
    if not pa.types.is_temporal(kind):
        return value.as_py()
    ns = value.value * NS_IN[kind.unit]
    if pa.types.is_duration(kind):
        return f"{'-' * (ns < 0)}PT{plain(Decimal(f'{abs(ns)}e-9'))}S"
    text = f"{np.datetime64(ns // 10**9, 's')}{fraction(ns)}"
    return text.split("T")[1] if pa.types.is_time(kind) else f"{text}Z"


def as_key(value: Any) -> str:
    if isinstance(value, Decimal):
        return plain(value)
    return value if isinstance(value, str) else json.dumps(value)


@pytest.fixture
def stored(cluster, load, target, tmp_path):
    """Imports a file, and gives each id's vector and payload, with every digit."""

    def run(path):
        load(path, "--payload")
        command = [TRELLIS, "export", "--url", cluster.urls[0], "--collection", target.name]
        subprocess.run([*command, tmp_path / "out"], check=True)
        return {
            row["id"]: (row["vector"], json.loads(row.get("payload") or "{}", parse_float=Decimal))
            for row in pq.read_table(tmp_path / "out").to_pylist()
        }

    return run


@pytest.mark.parametrize("seed", range(24))
def test_a_file_of_a_random_schema_gives_what_pyarrow_reads(stored, tmp_path, seed):
    rng, path = random.Random(seed), tmp_path / "rows.parquet"
    kinds = {f"c{at}": random_type(rng) for at in range(12)}
    columns = {
        name: pa.array([random_value(rng, kind) for _ in range(ROWS)], kind)
        for name, kind in kinds.items()
    }
    columns["vector"] = pa.array([[row, 0.5] for row in range(ROWS)], pa.list_(pa.float32()))
    ids = rng.choice([range(5, 5 + 3 * ROWS, 3), rng.sample(range(2**62), ROWS)])
    table = pa.table(dict(rng.sample(list(columns.items()), len(columns))))
    options = {
        "row_group_size": rng.choice([7, 290]),
        "use_dictionary": rng.random() < 0.5,
        "data_page_version": rng.choice(["1.0", "2.0"]),
        "use_deprecated_int96_timestamps": rng.random() < 0.5,
        "use_compliant_nested_type": rng.random() < 0.5,
        "store_decimal_as_integer": rng.random() < 0.5,
    }
    if seed % 2:
        frame = table.to_pandas(types_mapper=pd.ArrowDtype).set_index(pd.Index(ids, name="id"))
        frame.to_parquet(path, **options)
    else:
        ids = [f"p{id}" for id in ids] if seed % 4 else ids
        pq.write_table(table.append_column("id", pa.array(ids)), path, **options)
    read, found = pq.read_table(path), stored(path)
    assert len(found) == ROWS
    for row, id in enumerate(ids):
        payload = {name: documented(read[name][row]) for name in kinds if read[name][row].is_valid}
        assert found[id] == ([row, 0.5], payload)


def test_values_that_no_random_file_has_are_kept(stored, tmp_path):
    last, key = datetime.datetime.max, uuid.uuid4()
    columns = {
        "last": (pa.array([last]), "9999-12-31T23:59:59.999999Z"),
        "by_key": (
            pa.MapArray.from_arrays([0, 1], pa.array([key.bytes], pa.uuid()), [1]),
            {str(key): 1},
        ),
        "flag": (pa.ExtensionArray.from_storage(pa.bool8(), pa.array([1], pa.int8())), True),
        "sites": (pa.array([{"a.b": 1}], pa.map_(pa.string(), pa.int8())), {"a.b": 1}),
        "No.": ([3], 3),
    }
    dotted = {"seller.id": ["s"], "seller": [{"home.town": "t"}]}
    table = pa.table(
        {"id": [1], "vector": [[1.0, 2.0]], **dotted} | {n: c[0] for n, c in columns.items()}
    )
    pq.write_table(table, tmp_path / "f", use_deprecated_int96_timestamps=True)
    expected = {name: value for name, (_, value) in columns.items()}
    assert stored(tmp_path / "f")[1][1] == expected | {"seller": {"id": "s", "home.town": "t"}}


PERIODS = pa.Table.from_pandas(pd.DataFrame({"x": pd.period_range("2024-01", periods=1, freq="M")}))
UNFIT = {
    "periods of pandas": [("x", PERIODS["x"])],
    "two columns `x`": [("x", [1]), ("x", [2])],
    "would overwrite": [("x", [{"y": 1}]), ("x.y", [2])],
    "a key twice": [("x", pa.array([[("k", 1), ("k", 2)]], pa.map_(pa.string(), pa.int8())))],
}


@pytest.mark.parametrize("reason", UNFIT)
def test_a_value_that_cannot_be_kept_is_refused(load, tmp_path, reason):
    names, columns = zip(("id", [1]), ("vector", [[1.0, 2.0]]), *UNFIT[reason], strict=True)
    pq.write_table(pa.table(list(columns), list(names)), tmp_path / "f")
    assert reason in load(tmp_path / "f", "--payload", status=1)


def test_a_dotted_column_keeps_its_name_beside_one_that_can_have_no_members(stored, load, tmp_path):
    rows = {"id": [1, 2], "vector": [[1.0, 2.0]] * 2, "name": ["a", None], "name.1": ["b", "c"]}
    flattened = pd.json_normalize([{"seller": {"id": "s"}}, {"seller": None}])
    pd.DataFrame(rows).join(flattened).to_parquet(path := tmp_path / "f")
    assert "no filter could match" in load(path, "--payload", "--field=name.1=keyword", status=1)
    assert {id: payload for id, (_, payload) in stored(path).items()} == {
        1: {"name": "a", "name.1": "b", "seller": {"id": "s"}},
        2: {"name.1": "c"},
    }


@pytest.mark.parametrize(
    ("folder", "column"),
    [
        ("seller.id=s", {"seller": [None]}),
        ("seller=__HIVE_DEFAULT_PARTITION__", {"seller.id": ["s"]}),
    ],
)
def test_a_null_stands_in_no_dotted_columns_way_across_folders(stored, tmp_path, folder, column):
    (path := tmp_path / "table" / folder).mkdir(parents=True)
    pq.write_table(pa.table({"id": [0], "vector": [[1.0, 2.0]]} | column), path / "f.parquet")
    assert stored(path.parent)[0][1] == {"seller": {"id": "s"}}


@pytest.mark.parametrize("last", [None, float("nan"), 1.5])
def test_only_a_value_stands_in_a_dotted_columns_way(stored, tmp_path, last):
    seller = pa.array([None] * (ROWS - 1) + [last], pa.float64())
    rows = {"id": range(ROWS), "vector": [[1.0, 2.0]] * ROWS, "seller.id": ["s"] * ROWS}
    table = pa.table(rows | {"seller": seller})
    pq.write_table(table, tmp_path / "f", write_statistics=False, row_group_size=290)
    expected = {"seller.id": "s"} if last == 1.5 else {"seller": {"id": "s"}}
    assert stored(tmp_path / "f")[0][1] == expected
