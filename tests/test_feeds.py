"""Random feeds of versioned writes, which must end alike however they are ordered and batched."""

import json
import random
import struct
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import grpc
import pytest

from flood_requests import message
from harness import PATIENCE_S

IDS, MOST_WRITES, ORDERS, CONSUMERS = 100, 10, 4, 3
# Few names, so that the paths of an id's writes often meet.
NAMES = "ab"
OUTCOMES = ["unknown", "saved", "refused"]
# After these, a call is sent again.
PASSING_STATUSES = {429, 503, 504}
PASSING_CODES = {"RESOURCE_EXHAUSTED", "UNAVAILABLE", "DEADLINE_EXCEEDED"}


class Write(NamedTuple):
    verb: str
    id: int
    version: int
    members: dict[str, Any] | None

    @property
    def vector(self) -> list[int]:
        return [self.version, self.id]


def invent_value(rng: random.Random, version: int, depth: int) -> Any:
    if depth and rng.random() < 0.6:
        return invent_object(rng, version, depth - 1)
    return rng.choice([version, version, [version], f"v{version}"])


def invent_object(rng: random.Random, version: int, depth: int) -> dict[str, Any]:
    return {name: invent_value(rng, version, depth) for name in NAMES if rng.random() < 0.7}


def invent_change(rng: random.Random, version: int) -> dict[str, Any]:
    """No path lies within another, since a change may not set both."""
    paths = {".".join([name, *rng.choices(NAMES, k=rng.randrange(3))]) for name in NAMES}
    chosen = rng.sample(sorted(paths), rng.randint(1, len(paths)))
    return {path: rng.choice([None, invent_value(rng, version, 1)]) for path in chosen}


def invent_writes(rng: random.Random, id: int) -> Iterator[Write]:
    """In order. The first is no change, which would have no point to wait for."""
    for version in range(1, rng.randint(2, MOST_WRITES) + 1):
        verb = rng.choice(["upsert", "merge", "delete", *["payload"] * 4 * (version > 1)])
        if verb == "payload":
            yield Write(verb, id, version, invent_change(rng, version))
        else:
            has_payload = verb != "delete" and rng.random() < 0.9
            yield Write(verb, id, version, invent_object(rng, version, 2) if has_payload else None)


def read_varint(data: Iterator[int], byte: int) -> int:
    return byte if byte < 128 else byte & 127 | read_varint(data, next(data)) << 7


def read_message(encoded: bytes) -> Iterator[tuple[int, Any]]:
    data = iter(encoded)
    for byte in data:
        key, number = read_varint(data, byte), read_varint(data, next(data))
        yield key >> 3, bytes(next(data) for _ in range(number)) if key & 7 else number


def merge(url: str, name: str, writes: list[Write]) -> list[str]:
    def point(write: Write) -> bytes:
        payload = [] if write.members is None else [(4, json.dumps(write.members).encode())]
        vector = struct.pack("<2f", *write.vector)
        return message((1, write.id), (2, vector), *payload, (5, write.version))

    request = message((1, name.encode()), *((2, point(write)) for write in writes))
    options = [("grpc.enable_http_proxy", 0)]
    with grpc.insecure_channel(url.removeprefix("http://"), options) as channel:
        reply = channel.unary_unary("/trellis.v1.Trellis/Merge")(request, timeout=PATIENCE_S)
    results = [dict(read_message(result)) for _, result in read_message(reply)]
    return [result.get(5, b"").decode() or OUTCOMES[result.get(2, 0)] for result in results]


def post(url: str, name: str, writes: list[Write]) -> list[str]:
    def point(write: Write) -> dict[str, Any]:
        given = {"vector": write.vector, "payload": write.members}
        given = {"set": write.members} if write.verb == "payload" else given
        return {"id": write.id, "version": write.version, **given}

    verb = writes[0].verb
    body = {"ids": [it.id for it in writes], "versions": [it.version for it in writes]}
    data = json.dumps(body if verb == "delete" else {"points": list(map(point, writes))}).encode()
    with urllib.request.urlopen(f"{url}/v1/collections/{name}/{verb}", data, PATIENCE_S) as reply:
        return [result.get("code", result["outcome"]) for result in json.load(reply)["results"]]


def send(url: str, name: str, writes: list[Write], may_be_early: bool = True) -> list[Write]:
    """Makes one call, and returns the writes that the manual says to send again."""
    try:
        ends = (merge if writes[0].verb == "merge" else post)(url, name, writes)
    except urllib.error.HTTPError as error:
        assert error.code in PASSING_STATUSES, error.read()
        return writes
    except grpc.RpcError as error:
        assert error.code().name in PASSING_CODES, error
        return writes
    left = [pair for pair in zip(writes, ends, strict=True) if pair[1] not in ("saved", "stale")]
    passing = ["refused", "unknown", *["not_found"] * may_be_early]
    assert all(end in passing for _, end in left), left
    return [write for write, _ in left]


def send_in_order(url: str, name: str, writes: list[Write]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    for write in writes:
        while send(url, name, [write], may_be_early=False):
            assert time.monotonic() < deadline, f"{write} never ends"
            time.sleep(0.05)


def send_in_batches(rng: random.Random, url: str, name: str, queue: list[Write]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while queue:
        assert time.monotonic() < deadline, f"the feed never ends: {queue[:5]}"
        verb, size = queue[0].verb, rng.choice([1, 4, 16, 64])
        places = [at for at, write in enumerate(queue) if write.verb == verb][:size]
        batch = [queue.pop(at) for at in reversed(places)][::-1]
        queue += send(url, name, batch)


def state(collection: Any) -> dict[int, Any]:
    found = collection.get(range(IDS))
    rows = zip(found.vectors.tolist(), found.payloads, found.versions, strict=True)
    return dict(zip(found.ids.tolist(), rows, strict=True))


@pytest.mark.parametrize("seed", [1, 2])
def test_a_feed_ends_as_in_order_however_it_is_sent(cluster, client, seed):
    rng = random.Random(seed)
    by_id = [list(invent_writes(rng, id)) for id in range(IDS)]
    feed = [write for writes in by_id for write in writes]
    ordered = client.create(f"ordered-{seed}", 2)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda writes: send_in_order(cluster.urls[0], ordered.name, writes), by_id))
    expected = state(ordered)
    assert IDS / 2 < len(expected) < IDS

    for order in range(ORDERS):
        shuffled = client.create(f"shuffled-{seed}-{order}", 2)
        queue = feed + rng.choices(feed, k=len(feed) // 3)
        rng.shuffle(queue)
        if order % 2:
            # A call then has many writes of one id.
            queue.sort(key=lambda write: write.id)
        with ThreadPoolExecutor(CONSUMERS) as pool:
            consumers = [
                pool.submit(
                    send_in_batches,
                    random.Random(rng.random()),
                    cluster.urls[at % len(cluster.urls)],
                    shuffled.name,
                    queue[at::CONSUMERS],
                )
                for at in range(CONSUMERS)
            ]
        for consumer in consumers:
            consumer.result()
        found = state(shuffled)
        for id in range(IDS):
            assert found.get(id) == expected.get(id), by_id[id]
        assert shuffled.count() == len(expected)
    assert not cluster.panics()
