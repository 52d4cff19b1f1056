"""Payloads on their way to a server."""

import json
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from orjson import Fragment

from .batches import as_list
from .results import Ids

AnyPayload = Mapping[str, Any]

MAX_PAYLOAD_BYTES = 64 << 10
MAX_BATCH_BYTES = 1 << 20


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
    listed = as_list(payloads)
    if not all(payload is None or isinstance(payload, Mapping) for payload in listed):
        raise ValueError("expected a dict for each id")
    if len(listed) != count:
        raise ValueError(f"there are {count} ids and {len(listed)} payloads")
    return listed


def as_plain(value: object) -> Any:
    if isinstance(value, np.generic | np.ndarray):
        # These would become the `null` that removes a member or a bound.
        if np.ma.is_masked(value) or (value.dtype.kind in "mM" and np.isnat(value).any()):
            raise ValueError("NaT and masked values are not JSON compliant")
        if value.dtype in (np.float16, np.float32):
            # The shortest spelling, as `trellis import` stores it: 19.99, not 19.989999771118164.
            return np.asarray(value, np.float32).astype(str).astype(float).tolist()
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a payload cannot hold a {type(value).__name__}")


def combined(ids: Ids, changes: Iterable[AnyPayload]) -> list[AnyPayload]:
    """Gives each row all the changes of its id, since only an id's last row is sent."""
    by_id: dict[Any, dict[str, Any]] = {}
    # Each row of a typed column has the members of every other, as nulls.
    is_arrow = hasattr(changes, "to_pylist") or hasattr(changes, "__arrow_c_stream__")
    is_typed = is_arrow and str(getattr(changes, "dtype", "")) != "object"
    for id, change in zip(ids, checked(changes, len(ids)), strict=True):
        if is_typed and any(member is None for member in (change or {}).values()):
            raise ValueError(
                "a null in a column may mean a removal or no change; pass a list of dicts"
            )
        by_id.setdefault(id, {}).update(change or {})
    return [by_id[id] for id in ids]


def batch_payloads(texts: list[bytes]) -> int:
    return MAX_BATCH_BYTES // max(map(len, texts), default=1)
