"""One key makes calls at the documented limits, and the server keeps its memory and serves another.

The test makes a sample of the calls, chosen by LIMITS_SEED. To make all whose names match:

    LIMITS='upsert.*grpc' LIMITS_MIB=256 scripts/end-to-end -k limits -n 0 -s
"""

import collections
import itertools
import os
import random
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from flood_requests import Request, compact, message, post, rpc
from floods import Caller, call, peak_mib
from harness import Cluster, eventually
from limit_calls import COLLECTIONS, ONLY_QDRANTS, VERBS, Call, calls
from limit_protocols import PROTOCOLS, QDRANTS, Protocol, fitted
from test_keys import POINT, QUERY, Shop

MEMORY_MIB = int(os.environ.get("LIMITS_MIB", "512"))
SEED = int(os.environ.get("LIMITS_SEED", "1"))
CALLERS = 24
# A caller hangs up after this long. What it began goes on beside the next calls.
CALLERS_PATIENCE_S = 2
# A point may be absent, and a reply too large. Any other refusal shows a call beyond a limit.
SERVED = {200, "unsaved", 404, "NOT_FOUND", 413, "OUT_OF_RANGE"}
SHED = {429, 503, 504, "RESOURCE_EXHAUSTED", "UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED"}

Ends = collections.Counter[int | str]


def spelt_calls() -> Iterator[tuple[Call, Protocol]]:
    for one in calls():
        for protocol in QDRANTS if ONLY_QDRANTS & {*one.sizes} else PROTOCOLS:
            yield one, protocol


def chosen_calls() -> Iterator[tuple[Call, Protocol]]:
    if pattern := os.environ.get("LIMITS"):
        yield from (it for it in spelt_calls() if re.search(pattern, f"{it[0]} {it[1].__name__}"))
        return
    choose = random.Random(SEED).choice
    for verb, protocol in itertools.product(VERBS, PROTOCOLS):
        yield choose([it for it in spelt_calls() if (it[0].verb, it[1]) == (verb, protocol)])


@pytest.fixture
def shop(tmp_path: Path) -> Iterator[Shop]:
    with Cluster(tmp_path, 1, "--tls", memory=f"{MEMORY_MIB}MiB", threads=2) as cluster:
        yield Shop(cluster)


def caller(shop: Shop, key: str) -> Caller:
    return shop.cluster.urls[0].removeprefix("https://"), Path(shop.cluster.ca).read_text(), key


def fill(owner: Caller) -> None:
    def insist(request: Request) -> None:
        eventually(lambda: call(owner, request) == 200)

    for collection in COLLECTIONS:
        insist(("PUT", f"/v1/collections/{collection.name}", compact(collection.settings())))
        points = collection.stored()
        step = len(points) // 10
        for first in range(0, len(points), step):
            insist(post(collection.name, "upsert", points=points[first : first + step]))


def flood(flooder: Caller, request: Request, other: Caller) -> tuple[Ends, Ends, float]:
    """Returns how its calls and the other key's writes ended, and that key's longest wait."""
    writes, waits = Ends(), [0.0]
    with ThreadPoolExecutor(CALLERS) as pool:
        ends = [pool.submit(call, flooder, request, CALLERS_PATIENCE_S) for _ in range(CALLERS)]
        while not writes or not all(end.done() for end in ends):
            began = time.monotonic()
            assert call(other, post("other", "search", **QUERY)) == 200
            writes[call(other, post("other", "upsert", **POINT))] += 1
            waits.append(time.monotonic() - began)
    return Ends(end.result() for end in ends), writes, max(waits)


def test_calls_at_the_limits_keep_a_server_within_its_memory_and_serving_others(shop: Shop) -> None:
    """A container's limit would have killed the server for any higher peak of its resident size."""
    flooder, other = (caller(shop, shop.add_key("write")) for _ in range(2))
    pid, all_writes = shop.cluster.cluster_file["servers"][0]["pid"], Ends()
    fill(flooder)
    for one, protocol in chosen_calls():
        print(one, protocol.__name__, end=": ", flush=True)
        ends, writes, wait_s = flood(flooder, fitted(protocol, one), other)
        print(f"{peak_mib(pid)} MiB, {dict(ends)}; others {dict(writes)}, {wait_s:.2f} s")
        all_writes += writes
        assert peak_mib(pid) <= MEMORY_MIB
        assert all(end in SERVED | SHED or str(end).endswith("Error") for end in ends)
    # A write has no deadline to raise, so a busy host can fail a few.
    assert all_writes[200] >= 0.95 * all_writes.total()
    assert not shop.cluster.panics()


def test_grpc_upserts_of_many_small_named_vectors_wait_for_the_memory_that_they_take(
    tmp_path: Path,
) -> None:
    """Each takes forty times its size once it is decoded, and is only then found invalid."""
    point = message(*[(7, message((1, b"%x" % name))) for name in range(16)])
    request = rpc("Upsert", "own", *[(2, point)] * 19_000)
    with Cluster(tmp_path, 1, "--tls", memory="192MiB", threads=16) as cluster:
        flooder = caller(Shop(cluster), cluster.api_key)
        with ThreadPoolExecutor(CALLERS) as pool:
            ends = Ends(pool.map(call, [flooder] * 4 * CALLERS, itertools.repeat(request)))
        assert {*ends} <= SHED | {"INVALID_ARGUMENT"}
        assert peak_mib(cluster.cluster_file["servers"][0]["pid"]) <= 192
