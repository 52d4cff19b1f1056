"""When the Python client may ask again. A real server cannot be made to fail at just the right
moment, so these ones follow a script."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

import trellis
from trellis.servers import Servers


def error(status, code):
    return web.json_response({"error": {"code": code, "message": code}}, status=status)


def outcomes(by_id):
    results = [{"id": id, "outcome": outcome, "reason": "why"} for id, outcome in by_id.items()]
    return web.json_response({"results": results})


def found(id):
    hits = [{"id": id, "distance": 0}]
    return web.json_response({"hits": hits, "partial": False, "missing_partitions": []})


def play(replies, call, received, timeout=30):
    """Three servers give `replies` in turn, and note in `received` who was sent what."""

    async def handle(request):
        assert "Authorization" not in request.headers, "a key was sent in the clear"
        if request.method == "GET":
            return web.json_response({"servers": []})
        received.append((request.host, await request.json() if request.body_exists else None))
        reply = replies.pop(0)
        if callable(reply):
            return await reply(request)
        if reply == "hang up":
            request.transport.abort()
        return await asyncio.Future() if isinstance(reply, str) else reply

    async def run():
        async with contextlib.AsyncExitStack() as stack:
            servers = [await stack.enter_async_context(RawTestServer(handle)) for _ in range(3)]
            urls = [str(server.make_url("")) for server in servers]
            async with trellis.AsyncClient(urls, api_key="secret", timeout=timeout) as client:
                return await call(client.collection("c"))

    return asyncio.run(run())


@pytest.mark.parametrize(
    "reply",
    ["hang up", error(504, "deadline_exceeded"), error(500, "internal"), web.Response(status=503)]
    + [error(504, "GatewayTimeout"), error(502, 502), error(504, "unavailable"), error(408, [])],
)
def test_a_write_that_may_have_been_taken_is_never_sent_again(reply):
    received = []
    with pytest.raises(trellis.UnknownOutcome) as raised:
        play([reply], lambda points: points.delete([1, 2]), received)
    assert raised.value.unknown.tolist() == [1, 2] and len(received) == 1


def test_nor_is_the_deletion_of_a_collection_though_http_calls_that_idempotent():
    with pytest.raises(trellis.TrellisError) as raised:
        play(["hang up", web.json_response({})], lambda points: points.drop(), [])
    assert raised.value.code == "connection_lost"


def test_a_write_that_was_not_taken_goes_to_another_server():
    received = []
    replies = [error(503, "unavailable"), error(429, "overloaded"), outcomes({1: "saved"})]
    play(replies, lambda points: points.delete([1]), received)
    assert len({host for host, _ in received}) == 3


def test_of_a_batch_only_the_refused_items_are_sent_again():
    received = []
    replies = [outcomes({1: "saved", 2: "refused", 3: "unknown"}), outcomes({2: "saved"})]
    with pytest.raises(trellis.UnknownOutcome) as raised:
        play(replies, lambda points: points.delete([1, 2, 3]), received)
    assert [body["ids"] for _, body in received] == [[1, 2, 3], [2]]
    assert (raised.value.saved.tolist(), raised.value.unknown.tolist()) == ([1, 2], [3])


def test_a_write_that_keeps_being_refused_ends_as_refused():
    replies = [outcomes({1: "refused"}) for _ in range(20)]
    with pytest.raises(trellis.WriteRefused, match="1 refused, 0 unknown: why"):
        play(replies, lambda points: points.delete([1]), [], timeout=1)


def test_a_silent_server_is_overtaken_by_one_that_is_given_the_time_that_is_left():
    received = []
    hits = play(["silence", found(7)], lambda points: points.search([0], deadline=3), received)
    (first_host, first), (second_host, second) = received
    assert hits.ids.tolist() == [7] and first_host != second_host
    assert second["deadline_ms"] < first["deadline_ms"] <= 3000


def test_a_search_ends_though_every_server_is_silent():
    with pytest.raises(trellis.TrellisError) as raised:
        play(["silence"] * 3, lambda points: points.search([0], deadline=0.2), [])
    assert raised.value.code == "deadline_exceeded"


def partial(*missing):
    return web.json_response({"hits": [], "partial": True, "missing_partitions": missing})


def test_a_server_that_cannot_reach_partitions_is_passed_over_for_one_that_can():
    async def search(points):
        return [(await points.search([0], deadline=30)).ids.tolist() for _ in range(2)]

    assert play([partial(1), found(7), found(8)], search, []) == [[7], [8]]


def test_if_no_server_can_the_reply_that_misses_least_stands():
    replies = [partial(1, 2), partial(1), error(503, "unavailable")]
    hits = play(replies, lambda points: points.search([0], deadline=30, allow_partial=True), [])
    assert (hits.partial, hits.missing_partitions) == (True, [1])


def test_many_searches_wait_for_nothing_but_their_own_batches():
    received = []
    batch = {"results": [{"hits": [], "partial": False, "missing_partitions": []}]}
    headers = {"Trellis-Collection-Id": "7", "Trellis-Id-Type": "integer"}
    replies = [web.json_response(batch, headers=headers) for _ in range(2)]

    async def search(points):
        read, waits = points._client._servers.read, []

        def timed(path, timeout_s, *rest):
            waits.append((path, timeout_s))
            return read(path, timeout_s, *rest)

        points._client._servers.read = timed
        await points.search_many([[0], [1]], deadline=5)
        return waits

    paths = [f"/v1/collections/{name}/search/batch" for name in ("c", "@7")]
    assert play(replies, search, received) == [(path, 5) for path in paths]


def test_a_refusal_ties_a_write_to_no_collection(monkeypatch):
    stale = outcomes({1: "refused"})
    stale.headers.update({"Trellis-Collection-Id": "7", "Trellis-Id-Type": "integer"})
    change, paths = Servers.change, []

    def noted(servers, method, path, *rest):
        paths.append(path)
        return change(servers, method, path, *rest)

    monkeypatch.setattr(Servers, "change", noted)
    play([stale, outcomes({1: "saved"})], lambda points: points.delete([1]), [])
    assert paths == ["/v1/collections/c/delete"] * 2


def test_a_search_that_reached_nothing_ties_the_others_to_no_collection(monkeypatch):
    def batch(id, partial):
        results = [{"hits": [], "partial": partial, "missing_partitions": []}]
        headers = {"Trellis-Collection-Id": id, "Trellis-Id-Type": "integer"}
        return web.json_response({"results": results}, headers=headers)

    read, paths = Servers.read, []

    def noted(servers, path, *rest):
        paths.append(path)
        return read(servers, path, *rest)

    monkeypatch.setattr(Servers, "read", noted)
    replies = [batch("7", True), batch("8", False), batch("8", False)]
    play(replies, lambda c: c.search_many([[0]] * 3, deadline=9, at_once=1, allow_partial=True), [])
    assert [path.split("/")[3] for path in paths if "search" in path] == ["c", "c", "@8"]


def test_a_call_needs_none_of_the_applications_threads():
    async def delete_from_the_only_thread(points):
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        await asyncio.to_thread(
            lambda: asyncio.run_coroutine_threadsafe(points.delete([1]), loop).result(20)
        )

    received = []
    play([outcomes({1: "saved"})], delete_from_the_only_thread, received)
    assert [body for _, body in received] == [{"ids": [1]}]


def trickle(tenths, stalls=False):
    """The reply to a get, which arrives over so many tenths of a second."""

    async def send(request):
        response = web.StreamResponse()
        await response.prepare(request)
        for _ in range(tenths):
            await response.write(b" ")
            await asyncio.sleep(0.1)
        if stalls:
            await asyncio.Future()
        await response.write(b'{"points": [{"id": 1, "vector": [0]}]}')
        return response

    return send


def test_a_get_outlasts_its_timeout_while_its_reply_arrives():
    assert play([trickle(25)] * 3, lambda points: points.get([1]), [], timeout=2).ids == [1]


def test_a_server_whose_reply_trickles_is_overtaken():
    received = []
    play([trickle(300), trickle(0), trickle(0)], lambda c: c.get([1]), received, timeout=2)
    assert len(received) > 1


def test_a_get_turns_to_a_third_server_beside_a_slow_one_and_a_silent_one():
    async def silent(request):
        await asyncio.Future()

    received = []
    play([trickle(50), silent, trickle(0)], lambda c: c.get([1]), received, timeout=2)
    assert len(received) == 3


def test_a_get_fetches_no_third_copy_while_two_arrive():
    received = []
    play([trickle(25)] * 3, lambda c: c.get([1]), received, timeout=2)
    assert len(received) == 2


def test_a_get_ends_though_every_reply_stops_half_way():
    with pytest.raises(trellis.TrellisError) as raised:
        play([trickle(1, stalls=True)] * 3, lambda points: points.get([1]), [], timeout=1)
    assert raised.value.code == "deadline_exceeded"
