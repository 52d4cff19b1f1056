"""Random calls get from a cluster what they get from the local mode of Qdrant's Python client.

Set SEEDS to try more of them.
"""

import json
import os
import uuid

import grpc
import pytest
from pydantic_core import to_jsonable_python
from qdrant_client import QdrantClient, models
from qdrant_client.http.exceptions import UnexpectedResponse
from random_calls import DIM, IDS, RandomCalls
from shop import PROTOCOLS, as_sent, assert_same, connect, status_and_message

ROUNDS, READS_PER_ROUND = 25, 12


def with_exact_payloads(value):
    """Payloads are compared as text, so that a null counts, and 1 is neither true nor 1.0."""
    if isinstance(value, dict):
        return {
            name: json.dumps(member, sort_keys=True)
            if name == "payload"
            else with_exact_payloads(member)
            for name, member in value.items()
        }
    return list(map(with_exact_payloads, value)) if isinstance(value, list) else value


def scroll(remote, name, offset=None, **options):
    """Trellis marks a UUID that is an offset, and needs the mark if the point is absent."""
    marked = uuid.UUID(offset).urn if isinstance(offset, str) else offset
    points, following = remote.scroll(name, offset=marked, **options)
    if isinstance(following, str):
        assert following.startswith("urn:uuid:")
        following = following.removeprefix("urn:uuid:")
    return points, following


@pytest.mark.filterwarnings("ignore:Local mode")
@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", "3"))))
@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_random_calls(cluster, seed, protocol):
    calls, name = RandomCalls(seed), f"{protocol}-{seed}"
    if protocol == "grpc":
        calls.integers = [number for number in calls.integers if number < 2**63]
    remote, local = connect(cluster.urls[seed % 3], protocol), QdrantClient(":memory:")

    def compare(method, options):
        try:
            if method == "scroll":
                found = scroll(remote, name, **options)
            else:
                found = getattr(remote, method)(name, **options)
        except (UnexpectedResponse, grpc.RpcError) as refusal:
            status, message = status_and_message(refusal)
            assert status == 400, (method, options)
            if "a write needs" not in message:
                with pytest.raises(ValueError):
                    getattr(local, method)(name, **options)
            return None
        expected = getattr(local, method)(name, **options)
        if not isinstance(found, models.UpdateResult):
            try:
                assert_same(*with_exact_payloads(as_sent([found, expected], protocol)))
            except AssertionError as difference:
                raise AssertionError(
                    f"{method} {to_jsonable_python(options, exclude_none=True)}"
                ) from difference
        return found

    def present():
        return [point.id for point in compare("scroll", {"limit": 100, "with_vectors": True})[0]]

    distance = ["Cosine", "Euclid", "Dot"][seed % 3]
    compare(
        "create_collection", {"vectors_config": models.VectorParams(size=DIM, distance=distance)}
    )
    for round in range(ROUNDS):
        if round % 5 == 0 or len(present()) < len(IDS) / 2:
            compare(*calls.upsert(IDS))
        ids = present()
        # An index would refuse the next write, so it is there only for the reads. The local mode
        # has none, so one that would change answers gets another spelling: see check_engine.py.
        indexed = sorted({calls.key() for _ in range(6)}) if round % 10 == 5 else []
        kinds = [calls.choice(["keyword", "integer", "float", "bool"]) for _ in indexed]
        indexed = [
            key if kind in ("float", "bool") else key + "[][][]"
            for key, kind in zip(indexed, kinds, strict=True)
        ]
        for key, kind in zip(indexed, kinds, strict=True):
            remote.create_payload_index(name, key, kind)
        for _ in range(READS_PER_ROUND * (1 + len(indexed))):
            compare(*calls.read(ids))
        for key in indexed:
            remote.delete_payload_index(name, key)
        compare(*calls.write(ids))
        present()
    compare("delete_collection", {})
