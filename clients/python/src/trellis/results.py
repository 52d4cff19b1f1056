"""What calls return."""

from dataclasses import dataclass, field, fields
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

Ids = NDArray[Any]
"""Of `np.uint64`, or of `str` objects in a collection of string ids."""
Payload = dict[str, Any]
Floats = NDArray[np.float32]
Metric = Literal["l2", "cosine", "dot"]
Datatype = Literal["f32", "f16"]
IdType = Literal["integer", "string"]
FieldType = Literal["keyword", "integer", "float", "bool", "uuid", "datetime", "geo", "text"]

NO_ID = np.uint64(2**64 - 1)
"""Fills a row of `BatchHits.ids` that has fewer than `k` hits. Its distance is infinite.

A point may have this id too, since any 64 bits are an id. `BatchHits.counts` tells them apart.
Rows of string ids are filled with `None`.
"""


@dataclass(frozen=True)
class Sparse:
    """A sparse vector: distinct indices, and a value for each."""

    indices: ArrayLike
    values: ArrayLike


@dataclass(frozen=True)
class CollectionInfo:
    name: str
    dim: int
    metric: Metric
    datatype: Datatype
    target_recall: float
    count: int
    count_is_current: bool
    partitions: int
    rebalancing: bool
    measured_recall: float | None
    deleting: bool
    id: int
    id_type: IdType
    fields: dict[str, FieldType]
    measured_recall_error: float | None = None
    vectors: dict[str, dict[str, Any]] = field(default_factory=dict)
    sparse_vectors: dict[str, dict[str, Any]] = field(default_factory=dict)


@dataclass(frozen=True)
class Trace:
    """The path that a search took: `servers` held its baton, in this order."""

    servers: list[int]
    handoffs: int
    steps: int
    scanned: int
    reads: int
    cache_hits: int
    rung: int | None = None


@dataclass(frozen=True, eq=False)
class Hits:
    """What one search found, nearest first. If it is `partial`, nearer points may be missing."""

    ids: Ids
    distances: Floats
    partial: bool
    missing_partitions: list[int]
    trace: Trace | None
    payloads: list[Payload | None] | None = None
    """With `with_payload`, each hit's payload, or `None` if it has none."""


@dataclass(frozen=True, eq=False)
class BatchHits:
    """A row of `k` for each query, and for each query whether its search was partial.

    Only the first `counts[row]` entries of a row are hits. The rest are padding.
    """

    ids: Ids
    distances: Floats
    partial: NDArray[np.bool_]
    counts: NDArray[np.intp]
    payloads: list[list[Payload | None]] | None = None
    """With `with_payload`, those of each row's hits, with no padding."""


@dataclass(frozen=True, eq=False)
class Points:
    """The points that exist, in the order in which they were asked for."""

    ids: Ids
    vectors: Floats
    """The unnamed ones. A point that has none has a row of NaNs."""
    partial: bool = False
    """The collection has lost a partition for good, so an absent id may have been lost."""
    payloads: list[Payload | None] = field(default_factory=list)
    next: str | None = None
    """After `scroll`, where the next page starts, unless this is the last."""
    versions: list[int | None] = field(default_factory=list)
    """The newest version that has written any part of each, if one has."""
    named: list[dict[str, Floats | Sparse]] = field(default_factory=list)
    """The other vectors of each."""


Record = TypeVar("Record", CollectionInfo, Trace)


def from_json(kind: type[Record], reply: dict[str, Any]) -> Record:
    """Ignores the fields that a newer server may add, and those that an older one lacks."""
    return kind(**{field.name: reply[field.name] for field in fields(kind) if field.name in reply})
