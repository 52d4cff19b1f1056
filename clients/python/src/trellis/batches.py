"""Checking arrays before any of them is sent, and working through them a few parts at a time."""

import asyncio
import operator
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence, Set, Sized
from typing import Any, TypeVar
from uuid import UUID

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .results import Floats, Ids

Item = TypeVar("Item")
AnyIds = Iterable[int] | Iterable[str | UUID] | NDArray[Any]

MAX_BATCH_POINTS = 1000
# About 3 MB of JSON.
MAX_BATCH_COMPONENTS = 250_000
# About 4 MB of vectors. A server whose memory is full may refuse a get of over 6 MiB.
MAX_GET_COMPONENTS = 1_000_000
MAX_DIM = 4096
MAX_ID_BYTES = 512
# The most hits that the searches of one call may ask for.
MAX_BATCH_HITS = 100_000
SEARCH_CALLS_AT_ONCE = 8
# The share of their deadline that a batch of searches should take.
SEARCH_BATCH_SHARE = 0.05


def batch_points(dim: int) -> int:
    return max(1, min(MAX_BATCH_POINTS, MAX_BATCH_COMPONENTS // max(dim, 1)))


def get_points(dim: int) -> int:
    return min(MAX_BATCH_POINTS, MAX_GET_COMPONENTS // dim)


class SearchBatches:
    """Cuts `count` queries into batches. The first are small, and later ones are as large as can be
    answered well within the deadline, so that slow searches do not time out behind each other."""

    def __init__(self, count: int, most: int, deadline_s: float) -> None:
        self._count, self._most, self._aim_s = count, most, SEARCH_BATCH_SHARE * deadline_s
        # Each search of a batch finds the collection for itself, until a reply has given its id.
        self._size = 1

    def __iter__(self) -> Iterator[slice]:
        start = 0
        while start < self._count:
            rows = slice(start, min(start + self._size, self._count))
            start = rows.stop
            yield rows

    def record(self, size: int, took_s: float) -> None:
        growth = self._aim_s / max(took_s, self._aim_s / 4)
        self._size = max(1, min(int(size * growth), self._most))


def as_list(column: Iterable[Item]) -> list[Item]:
    """An Arrow column yields its own kind of scalar, unless it is asked for Python's values."""
    return list(column.to_pylist() if hasattr(column, "to_pylist") else column)


def as_id(id: Any) -> int | str:
    """Python would also take a boolean for an integer, and spell an enum's member by its name."""
    if isinstance(id, UUID):
        return str(id)
    if isinstance(id, str):
        if not 0 < len(id.encode()) <= MAX_ID_BYTES:
            raise ValueError(f"an id must have 1 to {MAX_ID_BYTES} bytes of UTF-8, unlike {id!r}")
        return str.__str__(id)
    return as_integer(id, "a boolean is not an id; if this is a mask, pass the ids that it selects")


def as_integer(value: Any, if_boolean: str) -> int:
    # The elements of NumPy's, PyTorch's and other arrays give Python's value by `item`.
    if isinstance(value.item() if hasattr(value, "item") else value, bool):
        raise TypeError(if_boolean)
    return operator.index(value)


def is_column(values: object) -> bool:
    """The others can be iterated too, but give their characters, bytes, keys or columns."""
    is_table = len(getattr(values, "shape", ())) > 1
    is_bytes = isinstance(values, memoryview) and values.itemsize == 1
    return not (is_table or is_bytes or isinstance(values, str | bytes | bytearray | Mapping))


def as_ids(ids: AnyIds) -> Ids:
    if isinstance(ids, memoryview) and ids.itemsize > 1:
        ids = np.asarray(ids)
    if not is_column(ids):
        raise ValueError(f"ids must be a list or one column, unlike this {type(ids).__name__}")
    if np.ma.is_masked(ids):
        raise ValueError("some of the ids are masked")
    if not isinstance(ids, np.ndarray) or (ids.ndim == 1 and ids.dtype.kind in "OUT"):
        listed = [as_id(id) for id in as_list(ids)]
        # Left to itself, NumPy makes floats of a list that has both small and 64-bit integers.
        ids = np.array(listed, dtype=object)
        if any(isinstance(id, str) for id in listed):
            if not all(isinstance(id, str) for id in listed):
                raise TypeError("ids must be all integers or all strings")
            return ids
    elif ids.ndim != 1 or (ids.dtype.kind not in "iu" and len(ids)):
        raise ValueError(f"ids must be a row of integers, not {ids.dtype} of shape {ids.shape}")
    if len(ids) and not 0 <= int(ids.min()) <= int(ids.max()) < 2**64:
        raise ValueError("ids must be from 0 to 2**64 - 1")
    return ids.astype(np.uint64)


def as_versions(versions: Iterable[int], count: int) -> list[int]:
    if not is_column(versions) or isinstance(versions, Set):
        kind = type(versions).__name__
        raise ValueError(f"versions must be a list or one column, in the ids' order, not a {kind}")
    if np.ma.is_masked(versions):
        raise ValueError("some of the versions are masked")
    listed = [as_integer(version, "a boolean is not a version") for version in as_list(versions)]
    if len(listed) != count:
        raise ValueError(f"there are {count} ids and {len(listed)} versions")
    if not all(0 <= version < 2**64 for version in listed):
        raise ValueError("versions must be from 0 to 2**64 - 1")
    return listed


def as_floats(vectors: ArrayLike, axes: int) -> Floats:
    if isinstance(vectors, memoryview):
        vectors = np.asarray(vectors)
    refuse_masks(vectors if axes == 2 and isinstance(vectors, Sequence) else [vectors])
    array = np.asarray(vectors)
    if axes == 2 and array.ndim == 1 and array.dtype == object and len(array):
        array = stacked(array)
    array = np.ascontiguousarray(array, dtype=np.float32)
    if array.ndim != axes:
        wanted = "one vector" if axes == 1 else "a matrix with a vector in each row"
        raise ValueError(f"expected {wanted}, not an array of shape {array.shape}")
    if not np.isfinite(array).all():
        raise ValueError("a vector has a NaN or an infinity")
    return array


def refuse_masks(vectors: Iterable[object]) -> None:
    if any(map(np.ma.is_masked, vectors)):
        raise ValueError("some of a vector's components are masked")


def stacked(rows: NDArray[np.object_]) -> Floats:
    """A column of pandas or Arrow comes as an object for each row."""
    for number, row in enumerate(rows):
        if not isinstance(row, Sized) or len(row) != len(rows[0]):
            raise ValueError(f"the vector in row {number} is missing, or not as long as the first")
    refuse_masks(rows)
    return np.array(list(rows), dtype=np.float32)


async def each(
    items: Iterable[Item], work: Callable[[Item], Awaitable[None]], at_once: int
) -> None:
    """The first failure ends all the work, and is raised."""
    if at_once < 1:
        raise ValueError("at least one must run at once")
    queue = iter(items)

    async def worker() -> None:
        for item in queue:
            await work(item)

    workers = [asyncio.create_task(worker()) for _ in range(at_once)]
    try:
        await asyncio.gather(*workers)
    finally:
        for task in workers:
            task.cancel()
