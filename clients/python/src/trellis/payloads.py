"""Payloads on their way to a server."""

import datetime
import json
import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from orjson import Fragment

AnyPayload = Mapping[str, Any]

MAX_PAYLOAD_BYTES = 64 << 10
MAX_BATCH_BYTES = 1 << 20
# A float of under 64 bits in a type of Polars, such as `Struct({'price': Float32})`.
NARROW = re.compile("Float(16|32)[,)}]")


def as_json(payloads: Iterable[AnyPayload | None], count: int) -> list[bytes]:
    """Not by orjson, which writes a NaN as the `null` that removes a member."""
    encoder = json.JSONEncoder(
        ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=as_plain
    )
    texts = [encoder.encode(payload).encode() for payload in checked(payloads, count)]
    if max(map(len, texts), default=0) > MAX_PAYLOAD_BYTES:
        raise ValueError("a payload is larger than 64 KiB as JSON")
    return texts


def narrowing(
    filter: AnyPayload | None, max_distance: float | None, group_by: str | None
) -> dict[str, Any]:
    """Not by orjson either, for which a bound of NaN would be no bound."""
    options = {"filter": filter, "max_distance": max_distance, "group_by": group_by}
    return {
        name: Fragment(json.dumps(option, allow_nan=False, separators=(",", ":"), default=as_plain))
        for name, option in options.items()
        if option is not None
    }


def checked(payloads: Iterable[AnyPayload | None], count: int) -> list[AnyPayload | None]:
    listed = typed_rows(payloads) if is_typed(payloads) else list(payloads)
    if not all(payload is None or isinstance(payload, Mapping) for payload in listed):
        raise ValueError("expected a dict for each id")
    if len(listed) != count:
        raise ValueError(f"there are {count} ids and {len(listed)} payloads")
    return listed


def is_typed(column: Any) -> bool:
    """Whether this is a column of any library whose type gives all rows the same members."""
    # A frame has no `dtype`, though one of its columns may have that name.
    if hasattr(type(column), "dtype"):
        return str(column.dtype).lower() != "object"
    return hasattr(column, "to_pylist")


def typed_rows(column: Any) -> list[Any]:
    """Python's values have no float32, so those are told by the column's type, through Arrow."""
    # A Series of pandas wraps an array, which may wrap one of Arrow.
    column = getattr(column, "array", column)
    if hasattr(column, "__arrow_array__"):
        column = column.__arrow_array__()
    is_arrow = hasattr(column, "__arrow_c_array__") or hasattr(column, "__arrow_c_stream__")
    if not is_arrow or not (hasattr(column, "to_pylist") or NARROW.search(str(column.dtype))):
        return list(column)
    import pyarrow as pa  # type: ignore[import-untyped]

    def as_typed(value: Any, kind: Any) -> Any:
        kind = getattr(kind, "storage_type", kind)
        if pa.types.is_dictionary(kind) or pa.types.is_run_end_encoded(kind):
            return as_typed(value, kind.value_type)
        if isinstance(value, float):
            return np.float32(value) if kind in (pa.float16(), pa.float32()) else value
        if not kind.num_fields or pa.types.is_union(kind):
            return value
        if isinstance(value, dict):
            return {name: as_typed(member, kind.field(name).type) for name, member in value.items()}
        if isinstance(value, tuple):
            return [as_typed(member, kind.field(at).type) for at, member in enumerate(value)]
        if isinstance(value, list):
            return [as_typed(item, kind.field(0).type) for item in value]
        return value

    whole = pa.chunked_array(column)
    return [as_typed(row, whole.type) for row in whole.to_pylist()]


def as_plain(value: object) -> Any:
    if isinstance(value, np.generic | np.ndarray):
        # These would become the `null` that removes a member or a bound.
        if np.ma.is_masked(value) or (value.dtype.kind in "mM" and np.isnat(value).any()):
            raise ValueError("NaT and masked values are not JSON compliant")
        if value.dtype.kind == "M":
            return np.asarray(
                np.datetime_as_string(value.astype(date_unit(value.dtype)), timezone="UTC")
            ).tolist()
        is_narrow = value.dtype.kind == "f" and value.dtype.itemsize <= 4
        if is_narrow and value.ndim == 0:
            # The shortest spelling, as `trellis import` stores it: 19.99, not 19.989999771118164.
            return float(np.format_float_scientific(np.float32(value.item())))
        if is_narrow or value.dtype.names:
            return list(np.asarray(value)[()])
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, datetime.date):
        # The NaT of pandas is a datetime too.
        if (text := value.isoformat()) == "NaT":
            raise ValueError("NaT and masked values are not JSON compliant")
        return text
    raise TypeError(f"a payload cannot hold a {type(value).__name__}")


def date_unit(kind: np.dtype[Any]) -> np.dtype[Any]:
    """A server reads no date that ends with its year, its month, its hour or its minute."""
    is_coarse = np.datetime_data(kind)[0] in ("Y", "M", "W", "h", "m")
    return np.dtype("datetime64[s]") if is_coarse else kind


def changes_as_json(changes: Iterable[AnyPayload], count: int) -> list[bytes]:
    listed = [change or {} for change in checked(changes, count)]
    # Each row of a typed column has the members of every other, as nulls.
    if is_typed(changes) and any(member is None for row in listed for member in row.values()):
        raise ValueError("a null in a column may mean a removal or no change; pass a list of dicts")
    return as_json(listed, count)


def batch_payloads(texts: list[bytes]) -> int:
    return MAX_BATCH_BYTES // max(map(len, texts), default=1)
