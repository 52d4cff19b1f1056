"""The blocking client begins a search on its caller's thread, and still fails over."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

import trellis
from harness import eventually
from test_client_retries import error, found, partial

WARM_UP_K = 77


def play(replies: list[Any], call: Callable[[trellis.Client], Any]) -> tuple[Any, list[bool]]:
    """Three servers give `replies` in turn. Also returns which requests the caller sent."""
    are_direct: list[bool] = []
    connected: set[str] = set()

    async def handle(request: web.BaseRequest) -> web.StreamResponse:
        assert "Authorization" not in request.headers, "a key was sent in the clear"
        if request.method == "GET":
            return web.json_response({"servers": [{"url": url} for url in urls]})
        is_direct = "User-Agent" not in request.headers
        if (await request.json())["k"] == WARM_UP_K:
            connected.update([request.host] if is_direct else [])
            return found(0)
        are_direct.append(is_direct)
        reply = replies.pop(0)
        if reply == "hang up" and request.transport:
            request.transport.abort()
        if callable(reply):
            return await reply()
        return await asyncio.Future() if isinstance(reply, str) else reply

    def run_client() -> Any:
        with trellis.Client(urls, api_key="secret") as client:
            points = client.collection("c")
            eventually(lambda: points.search([0], WARM_UP_K, deadline=60) and len(connected) == 3)
            try:
                return call(client)
            except (trellis.TrellisError, RuntimeError) as raised:
                return raised

    async def run() -> Any:
        async with contextlib.AsyncExitStack() as stack:
            servers = [await stack.enter_async_context(RawTestServer(handle)) for _ in range(3)]
            urls.extend(str(server.make_url("")) for server in servers)
            return await asyncio.to_thread(run_client)

    urls: list[str] = []
    return asyncio.run(run()), are_direct


def search(client: trellis.Client, deadline: float = 5) -> list[int]:
    return list(client.collection("c").search([0], deadline=deadline).ids)


def test_an_answer_needs_no_other_thread() -> None:
    assert play([found(7)], search) == ([7], [True])


def test_a_request_that_is_at_fault_is_sent_once() -> None:
    raised, are_direct = play([error(400, "invalid_argument")], search)
    assert (raised.code, are_direct) == ("invalid_argument", [True])


@pytest.mark.parametrize(
    "failure",
    [
        lambda: "silence",
        lambda: "hang up",
        lambda: error(503, "unavailable"),
        lambda: partial(3),
        lambda: web.Response(text="a proxy's page"),
    ],
)
def test_a_search_that_one_server_fails_goes_to_another(failure: Callable[[], Any]) -> None:
    assert play([failure(), found(7)], search) == ([7], [True, False])


def test_a_slow_answer_still_counts_once_another_server_has_been_asked() -> None:
    is_overtaken = asyncio.Event()

    async def slow() -> web.Response:
        await is_overtaken.wait()
        return found(7)

    async def silent() -> None:
        is_overtaken.set()
        await asyncio.Future()

    assert play([slow, silent, silent], lambda client: search(client, 30))[0] == [7]


def test_a_search_ends_though_every_server_is_silent() -> None:
    raised, _ = play(["silence"] * 3, lambda client: search(client, 0.3))
    assert raised.code == "deadline_exceeded"


def test_closing_the_client_ends_a_search_that_its_caller_waits_for() -> None:
    clients: list[trellis.Client] = []

    async def close() -> None:
        await asyncio.to_thread(clients[0].close)
        await asyncio.Future()

    def call(client: trellis.Client) -> list[int]:
        clients.append(client)
        return search(client, 600)

    raised, are_direct = play([close, "silence", "silence"], call)
    assert isinstance(raised, RuntimeError) and are_direct[0]
