"""Points with several vectors, by their names. The empty name is that of the unnamed one."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from .batches import as_floats, as_list
from .results import Floats, Sparse

AnyVectors = ArrayLike | Mapping[str, Iterable[ArrayLike | Sparse | None]]


def as_sparse(vector: Sparse) -> dict[str, Any]:
    values, indices = as_floats(vector.values, axes=1), np.asarray(vector.indices)
    if indices.shape != values.shape or (len(indices) and indices.dtype.kind not in "iu"):
        raise ValueError("a sparse vector needs an integer index for each value")
    if len(indices) and not 0 <= int(indices.min()) <= int(indices.max()) < 2**32:
        raise ValueError("indices must be from 0 to 2**32 - 1")
    return {"indices": indices.astype(np.uint32), "values": values}


def as_query(vector: ArrayLike | Sparse | None, using: str | None) -> dict[str, Any]:
    """It has no member that an older server would refuse without need."""
    named = {"using": using} if using else {}
    if isinstance(vector, Sparse):
        terms = as_sparse(vector)
        return {"vector": terms["values"], "indices": terms["indices"], **named}
    return {"vector": None if vector is None else as_floats(vector, axes=1), **named}


def as_rows(vectors: AnyVectors, count: int) -> tuple[list[dict[str, Any]] | Floats, int]:
    """Each point's vectors, for `members`, and the most numbers that any point has."""
    if not isinstance(vectors, Mapping):
        matrix = as_floats(vectors, 2)
        if len(matrix) != count:
            raise ValueError(f"there are {count} ids and {len(matrix)} vectors")
        return matrix, matrix.shape[1]
    rows: list[dict[str, Any]] = [{"vectors": {}} for _ in range(count)]
    sizes = [0] * count
    for name, column in vectors.items():
        if len(listed := as_list(column)) != count:
            raise ValueError(f"there are {count} ids and {len(listed)} vectors `{name}`")
        for row, given in enumerate(listed):
            if given is not None:
                vector = as_sparse(given) if isinstance(given, Sparse) else as_floats(given, 1)
                (rows[row]["vectors"] if name else rows[row])[name or "vector"] = vector
                sizes[row] += 2 * len(vector["values"]) if isinstance(vector, dict) else len(vector)
    return rows, max(sizes, default=0)


def members(row: dict[str, Any] | Floats) -> dict[str, Any]:
    return row if isinstance(row, dict) else {"vector": row}


def named_of(point: dict[str, Any]) -> dict[str, Floats | Sparse]:
    return {
        name: Sparse(**vector) if isinstance(vector, dict) else np.array(vector, np.float32)
        for name, vector in point.get("vectors", {}).items()
    }


def matrix_of(vectors: list[Any], dim: int) -> Floats:
    """A point that lacks the unnamed vector has a row of NaNs."""
    rows = [vector or [np.nan] * dim for vector in vectors]
    return np.array(rows, np.float32).reshape(len(rows), dim)
