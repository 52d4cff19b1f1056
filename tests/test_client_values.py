"""What the Python client makes of other libraries' arrays, before anything is sent."""

import asyncio
import subprocess
import sys
import threading

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import trellis
from trellis.batches import as_floats, as_ids
from trellis.payloads import as_json


class Tensor:
    """An element of a PyTorch tensor, which is an index even if it is a boolean."""

    def __init__(self, value):
        self.item = lambda: value

    def __index__(self):
        return int(self.item())


def test_a_mask_of_tensors_is_no_list_of_ids():
    assert as_ids([Tensor(8), Tensor(9)]).tolist() == [8, 9]
    with pytest.raises(TypeError, match="mask"):
        as_ids([Tensor(False), Tensor(True)])


@pytest.mark.parametrize(
    "form", [lambda matrix: matrix, list, lambda matrix: pd.Series(list(matrix))]
)
def test_what_lies_under_a_mask_is_no_vector(form):
    with pytest.raises(ValueError, match="masked"):
        as_floats(form(np.ma.array([[1.0, 2.0]], mask=[[False, True]])), axes=2)


@pytest.mark.parametrize(
    "form",
    [
        lambda column: column,
        lambda column: pa.chunked_array([column]),
        lambda column: pd.Series(column, dtype=pd.ArrowDtype(column.type)),
    ],
)
def test_a_float32_of_a_typed_column_has_its_shortest_spelling(form):
    inner = pa.list_(pa.struct({"c": pa.float32()}))
    kind = pa.struct({"a": pa.float32(), "b": inner, "wide": pa.float64()})
    row = {"a": 19.99, "b": [{"c": 0.1}, None], "wide": 19.989999771118164}
    wanted = b'{"a":19.99,"b":[{"c":0.1},null],"wide":19.989999771118164}'
    assert as_json(form(pa.array([row], kind)), 1) == [wanted]


def test_numpys_float32_is_spelt_alike_in_any_layout_and_under_any_print_options():
    payload = {
        "a": np.float32(1234567),
        "b": np.array([[19.99]], ">f4"),
        "c": np.array([(19.99, 1)], "f4,i4"),
    }
    with np.printoptions(legacy="1.13"):
        assert as_json([payload], 1) == [b'{"a":1234567.0,"b":[[19.99]],"c":[[19.99,1]]}']


def test_a_map_in_a_typed_column_is_a_list_of_pairs():
    column = pa.array([{"m": [("k", 0.1)]}], pa.struct({"m": pa.map_(pa.string(), pa.float32())}))
    assert as_json(column, 1) == [b'{"m":[["k",0.1]]}']


def test_a_frame_is_no_column_of_payloads():
    with pytest.raises(ValueError, match="a dict for each id"):
        as_json(pd.DataFrame({"p": [1, 2]}, index=[7, 3]), 2)


FLUSH_AT_EXIT = """
import asyncio, atexit, sys, trellis
async def flush():
    async with trellis.AsyncClient(sys.argv[1]) as client:
        await client.collection("at-exit").upsert([1], [[1]])
atexit.register(lambda: asyncio.run(flush()))
"""


def test_an_async_client_writes_as_python_exits(cluster, client):
    points = client.create("at-exit", dim=1)
    subprocess.run([sys.executable, "-c", FLUSH_AT_EXIT, cluster.urls[0]], check=True)
    assert points.get([1]).ids.tolist() == [1]


def test_a_small_async_call_starts_no_thread(cluster, monkeypatch):
    async def write():
        async with trellis.AsyncClient(cluster.urls[0]) as client:
            points = await client.create("no-thread", dim=1)
            monkeypatch.delattr(trellis.offload, "Thread")
            await points.upsert([1], [[1]], [{"a": 1}])
            return (await points.get([1])).payloads

    assert asyncio.run(write()) == [{"a": 1}]


def test_a_few_lazy_rows_are_not_read_on_the_event_loop(cluster, client):
    class Query:
        def __len__(self):
            readers.add(threading.current_thread())
            return 1

        def __iter__(self):
            readers.add(threading.current_thread())
            yield 1

    async def delete():
        async with trellis.AsyncClient(cluster.urls[0]) as client:
            await client.collection("lazy").delete(Query())

    readers = set()
    client.create("lazy", dim=1).delete(Query())
    assert readers == {threading.current_thread()}
    readers.clear()
    asyncio.run(delete())
    assert readers and threading.current_thread() not in readers


def test_a_view_of_an_arrays_memory_is_that_array():
    assert as_floats(np.eye(2).data, axes=2).tolist() == [[1, 0], [0, 1]]
    assert as_ids(np.array([8, 9]).data).tolist() == [8, 9]


def test_a_null_row_of_a_typed_series_is_no_payload():
    column = pd.Series(pd.arrays.ArrowExtensionArray(pa.array([{"a": 1}, None])))
    assert as_json(column, 2) == [b'{"a":1}', b"null"]


def test_a_union_may_hold_a_struct():
    kinds = [pa.array([{"a": 1}]), pa.array([2])]
    union = pa.UnionArray.from_sparse(pa.array([0], pa.int8()), kinds)
    assert as_json(pa.table({"u": union}), 1) == [b'{"u":{"a":1}}']


def test_no_name_of_a_member_makes_polars_need_pyarrow(monkeypatch):
    class Series(list):
        dtype = "Struct({'floating_rate': Float64, 'Float32': Boolean})"
        __arrow_c_stream__ = None

    monkeypatch.setitem(sys.modules, "pyarrow", None)
    assert as_json(Series([{"floating_rate": 0.5}]), 1) == [b'{"floating_rate":0.5}']
