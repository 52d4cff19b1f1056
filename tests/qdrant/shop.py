"""The points that the checks of Qdrant's clients share, and how they compare replies."""

import uuid
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

import grpc
import numpy as np
import pytest
from pydantic_core import to_jsonable_python
from qdrant_client import QdrantClient
from qdrant_client.http.exceptions import UnexpectedResponse

from harness import random_vectors

QUERY, OTHER = random_vectors(2, seed=1).tolist()
IDS = [*range(250), 2**53 - 1, *(str(uuid.uuid5(uuid.NAMESPACE_URL, str(n))) for n in range(49))]
TITLES = ["Red wool coat", "Blue rain-coat, large", "red raincoat", "Wool socks", None]


def points():
    rng = np.random.default_rng(2)
    for row, (id, vector) in enumerate(zip(IDS, random_vectors(len(IDS)).tolist(), strict=True)):
        payload = {
            "price": round(rng.uniform(0, 100), 2),
            "seller": f"s{row % 7}",
            "stock": row % 3 == 0,
            "title": TITLES[row % 5],
            "tags": [tag for tag in ["sea", "sky", "sand"] if rng.random() < 0.4],
            "sizes": [{"eu": int(eu), "left": row % 4} for eu in rng.integers(36, 44, row % 3)],
            "maker": {"name": f"m{row % 11}", "since": 1990 + row % 30},
        }
        yield {"id": id, "vector": vector, "payload": payload if row % 50 != 49 else {}}


def matches(key, **match):
    return {"key": key, "match": match}


FILTERS = [
    {"must": [{"key": "price", "range": {"gte": 20, "lt": 50}}, matches("stock", value=True)]},
    {"should": [matches("seller", value="s1"), matches("tags", any=["sea", "sand"])]},
    {"must_not": [matches("seller", **{"except": ["s1", "s2"]}), {"has_id": IDS[::2]}]},
    {"must": [{"has_id": [3, 4, 999, IDS[-1].replace("-", "").upper()]}]},
    {"must": [{"is_empty": {"key": "tags"}}], "must_not": [{"is_null": {"key": "title"}}]},
    {"must": [matches("sizes[].eu", value=40), {"key": "maker.since", "range": {"gt": 1999}}]},
    {"must": [{"nested": {"key": "sizes", "filter": {"must": [matches("eu", value=38)]}}}]},
    {"must": [{"key": "tags", "values_count": {"gte": 2}}]},
    {"must": [{"key": "tags", "is_empty": False}, {"key": "title", "is_null": True}]},
    {"must": [{"slice": {"total": 3, "index": 1}}]},
    {"must": [{"key": "sizes[].eu", "values_count": {"lt": 2}}]},
    {
        "min_should": {
            "conditions": [matches("tags", value=t) for t in ["sea", "sky", "sand"]],
            "min_count": 2,
        }
    },
    *({"must": [matches("title", **{rule: "red coat"})]} for rule in ["text", "text_any"]),
    *({"must": [matches("title", **{rule: "Wool"})]} for rule in ["prefix", "substring"]),
    {"must": [matches("title", phrase="rain coat")]},
]

PROTOCOLS = ["rest", "grpc"]
STATUSES = {
    "INVALID_ARGUMENT": 400,
    "UNIMPLEMENTED": 400,
    "NOT_FOUND": 404,
    "ALREADY_EXISTS": 409,
    "UNAVAILABLE": 503,
    "DEADLINE_EXCEEDED": 504,
}


def plain(value):
    """A reply as JSON, without what is null, and the versions that Trellis does not show."""
    value = to_jsonable_python(value)
    if isinstance(value, dict):
        return {k: plain(v) for k, v in value.items() if v is not None and k != "version"}
    return list(map(plain, value)) if isinstance(value, list) else value


def assert_same(found, expected):
    def roughly(value):
        if isinstance(value, dict):
            return {key: roughly(member) for key, member in value.items()}
        if isinstance(value, list):
            return list(map(roughly, value))
        return pytest.approx(value, abs=1e-5) if isinstance(value, float) else value

    assert plain(found) == roughly(plain(expected)), f"\n{plain(found)}\n{plain(expected)}"


def as_sent(value: Any, protocol: str) -> Any:
    """Protobuf cannot tell an empty payload from none."""
    value = to_jsonable_python(value)
    if isinstance(value, dict) and protocol == "grpc":
        return {k: as_sent(v, protocol) for k, v in value.items() if k != "payload" or v}
    return [as_sent(one, protocol) for one in value] if isinstance(value, list) else value


def connect(url: str, protocol: str, **options: Any) -> QdrantClient:
    port, is_grpc = urlsplit(url).port, protocol == "grpc"
    return QdrantClient(url=url, grpc_port=port, prefer_grpc=is_grpc, timeout=60, **options)


def refusal_of(call: Callable[[], object]) -> tuple[int, str]:
    """The message of a call that fails, and its status as REST would give it."""
    with pytest.raises((UnexpectedResponse, grpc.RpcError)) as refusal:
        call()
    return status_and_message(refusal.value)


def status_and_message(error: UnexpectedResponse | grpc.RpcError) -> tuple[int, str]:
    if isinstance(error, UnexpectedResponse):
        return error.status_code, error.structured()["status"]["error"]
    return STATUSES[error.code().name], error.details()
