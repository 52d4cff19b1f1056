"""The cluster's servers, which of them to ask, and when another may be asked instead."""

import asyncio
import contextlib
import itertools
import json
import math
import random
import re
from collections.abc import Awaitable, Callable, Iterable
from time import monotonic
from typing import Any

import aiohttp
import orjson

from .authorities import Authorities
from .direct import Connections, Exchange, Response, move_to_loop
from .errors import TrellisError
from .pinning import COLLECTION_ID, ID_TYPE

# A partition has three replicas, so a fourth try would rarely find what three did not.
MAX_TRIES = 3
# A read that has had no answer for this share of its time, or this long, is also sent elsewhere.
PATIENCE_SHARE = 0.4
MAX_PATIENCE_S = 2.0
CONNECT_TIMEOUT_S = 2.0
COMPARE_TIMEOUT_S = 1.0
# Half the rate below which a server gives up on a request, so that the server decides.
SLOWEST_BYTES_PER_S = 16 << 10
PROBE_INTERVAL_S = 0.5
PROBES_PER_DISCOVERY = 120
# How many servers that seem well are probed each time, since one that is cut off still answers.
SPOT_CHECKS = 4
# An integer of over 64 bits has 19 digits or more. A literal is found sooner than a class of bytes.
DIGITS_TO_ZEROS = bytes.maketrans(b"123456789", b"0" * 9)
MANY_ZEROS = re.compile(b"0" * 19 + b"+")

# The API's errors. A reply with any other code, or with another status, is not a server's.
STATUS_OF = {
    "invalid_argument": 400,
    "unauthenticated": 401,
    "permission_denied": 403,
    "not_found": 404,
    "method_not_allowed": 405,
    "already_exists": 409,
    "too_large": 413,
    "overloaded": 429,
    "internal": 500,
    "unavailable": 503,
    "deadline_exceeded": 504,
}
# Any other code means that the request itself is at fault, so that no server would take it.
NOT_TAKEN = {"unavailable", "overloaded"}
IN_DOUBT = {"deadline_exceeded", "internal", "connection_lost"}


async def send_once(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp would repeat a PUT or DELETE after these errors, and so hide that it is in doubt."""
    try:
        return await send(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as cause:
        raise aiohttp.ClientConnectionError(str(cause)) from cause


def encoded(body: Any) -> bytes:
    return orjson.dumps(body, option=orjson.OPT_SERIALIZE_NUMPY)


def decoded(text: bytearray) -> Any:
    """orjson is the quicker, but would round a payload's integers of over 64 bits."""
    if b'"payload"' in text and may_have_long_integer(text):
        return json.loads(text)
    return orjson.loads(text)


def reply_in(response: Response) -> Any:
    _, said, text = response
    return decoded(text) | {name: said[name] for name in (COLLECTION_ID, ID_TYPE) if name in said}


def may_have_long_integer(text: bytearray) -> bool:
    for run in MANY_ZEROS.finditer(text.translate(DIGITS_TO_ZEROS)):
        start, end = run.span()
        largest = 2**63 if text.endswith(b"-", 0, start) else 2**64 - 1
        if end - start > len(str(largest)) or int(text[start:end]) > largest:
            return True
    return False


def is_running(loop: asyncio.AbstractEventLoop) -> bool:
    """Whether it is on this thread."""
    try:
        return asyncio.get_running_loop() is loop
    except RuntimeError:
        return False


def abandon(tasks: Iterable[asyncio.Task[Any]]) -> None:
    for task in tasks:
        if not task.cancel() and not task.cancelled():
            task.exception()


def shortfall(reply: dict[str, Any]) -> float:
    """How much a search's reply, or a batch's, lacks that another server might give."""
    if "error" in reply:
        return math.inf if reply["error"]["code"] in NOT_TAKEN | IN_DOUBT else 0
    return len(reply.get("missing_partitions", ())) + sum(map(shortfall, reply.get("results", ())))


class Servers:
    def __init__(
        self,
        seeds: list[str],
        api_key: str | None,
        ca: str | None,
        cluster: str | None,
        behind_proxy: bool,
    ) -> None:
        self._seeds = seeds
        self._behind_proxy = behind_proxy
        # A dead server's address may pass to another cluster, which this header makes refuse.
        self._cluster = {"Trellis-Cluster": cluster} if cluster else {}
        self._members: list[str] = []
        self._suspects: set[str] = set()
        # Those that answer, and say that they are not ready. They are asked before the suspects.
        self._unready: set[str] = set()
        self._key = {"Authorization": f"Bearer {api_key}"} if api_key else {}
        has_tls = any(seed.startswith("https://") for seed in seeds)
        self._authorities = Authorities(ca if has_tls else None)
        connector = aiohttp.TCPConnector(limit=0)
        self._session = aiohttp.ClientSession(connector=connector, middlewares=[send_once])
        self._loop, self._direct = asyncio.get_running_loop(), Connections(CONNECT_TIMEOUT_S)
        self._watcher = asyncio.create_task(self._watch())

    async def close(self) -> None:
        self._direct.close()
        self._watcher.cancel()
        await asyncio.wait([self._watcher])
        await self._session.close()

    async def read(
        self,
        path: str,
        timeout_s: float,
        body: Callable[[float], Any] | None,
        is_bulky: bool = False,
    ) -> Any:
        """Makes a call that changes nothing, and returns the first answer of any server.

        `body` is given the seconds that are left. A search that could not reach some partitions is
        also sent elsewhere, because its server may be cut off. If none does better, it stands.
        With `is_bulky`, the time begins again whenever some of a reply arrives.
        A blocking caller may begin this on its own thread.
        """
        deadline = monotonic() + timeout_s
        patience_s = min(PATIENCE_SHARE * timeout_s, MAX_PATIENCE_S)
        untried = self._choose()
        asked: dict[asyncio.Task[Any], str] = {}
        is_link_slow = False
        if not is_running(self._loop):
            begun = self._ask_directly(untried[0], path, body, timeout_s, patience_s)
            if begun and begun.response and begun.response[0] == 200:
                with contextlib.suppress(json.JSONDecodeError, KeyError, TypeError):
                    if not shortfall(reply := reply_in(begun.response)):
                        return reply
            await move_to_loop()
            if begun:
                url = untried.pop(0)
                rest = self._outcome(url, path, timeout_s, lambda: begun.finish(deadline))
                asked[asyncio.create_task(rest)] = url
                # No other server is asked before that reply has been looked at.
                is_link_slow = begun.response is not None
        failure = None
        partials: dict[str, Any] = {}
        arriving: set[asyncio.Task[Any] | None] = set()

        def extend() -> None:
            nonlocal deadline
            if is_bulky:
                deadline = monotonic() + timeout_s
                arriving.add(asyncio.current_task())

        try:
            while (left_s := deadline - monotonic()) > 0 and (untried or asked):
                if untried and not is_link_slow:
                    url, request = untried.pop(0), body(left_s) if body else None
                    call = self._call(url, "POST" if body else "GET", path, request, None, extend)
                    asked[asyncio.create_task(call)] = url
                wait_s = min(patience_s, left_s) if untried or partials else left_s
                arriving.clear()
                ended, _ = await asyncio.wait(asked, timeout=wait_s, return_when="FIRST_COMPLETED")
                # While two replies are arriving, a third copy would only crowd the link.
                is_link_slow = not ended and len(arriving) > 1
                if partials and not (ended or untried):
                    break
                for task in ended:
                    overtaken = list(asked.values())[: list(asked).index(task)]
                    url = asked.pop(task)
                    try:
                        reply = task.result()
                    except TrellisError as error:
                        if error.code not in NOT_TAKEN | IN_DOUBT:
                            raise
                        failure = error
                    else:
                        if shortfall(reply):
                            partials[url] = reply
                            continue
                        self._unready.update(partials)
                        self._suspects.update(overtaken)
                        return reply
        finally:
            abandon(asked)
        if partials:
            return min(partials.values(), key=shortfall)
        if failure and not asked:
            raise failure
        raise TrellisError("deadline_exceeded", f"no server answered within {timeout_s:g} s")

    def _ask_directly(
        self,
        url: str,
        path: str,
        body: Callable[[float], Any] | None,
        timeout_s: float,
        patience_s: float,
    ) -> Exchange | None:
        if body is None or not timeout_s > 0:
            return None
        request = path, self._headers(url), encoded(body(timeout_s))
        return self._direct.ask(url, self._authorities.context, request, monotonic() + patience_s)

    def _headers(self, url: str) -> dict[str, str]:
        return self._cluster | (self._key if url.startswith("https://") else {})

    async def change(self, method: str, path: str, timeout_s: float, body: Any) -> Any:
        """Turns to another server only if the last certainly did not take the change.

        A repeat of one that is in doubt could land after somebody's later change, and undo it.
        """
        *others, last = self._choose()
        for url in others:
            try:
                return await self._upload(url, method, path, body, timeout_s)
            except TrellisError as error:
                if error.code not in NOT_TAKEN:
                    raise
        return await self._upload(last, method, path, body, timeout_s)

    async def _upload(self, url: str, method: str, path: str, body: Any, timeout_s: float) -> Any:
        """A server's time begins once it has the request. So a call also gets the time that its
        bytes may take on a slow link, for as long as the server is not silent."""
        data = b"" if body is None else encoded(body)
        longest_s = timeout_s + len(data) // SLOWEST_BYTES_PER_S
        call = asyncio.create_task(self._call(url, method, path, data or None, longest_s))
        silence = asyncio.create_task(self._until_silent(url, timeout_s))
        try:
            await asyncio.wait([call, silence], return_when="FIRST_COMPLETED")
            if call.done():
                return call.result()
        finally:
            abandon([call, silence])
        self._suspects.add(url)
        raise TrellisError("connection_lost", f"{url} did not answer in {timeout_s} s")

    async def _until_silent(self, url: str, for_s: float) -> None:
        silent_at = monotonic() + for_s
        await asyncio.sleep(for_s / 4)
        while (left_s := silent_at - monotonic()) > 0:
            with contextlib.suppress(TrellisError):
                await self._call(url, "GET", "/healthz", None, left_s)
                silent_at = monotonic() + for_s
            await asyncio.sleep(min(PROBE_INTERVAL_S, silent_at - monotonic()))

    async def discover(self, timeout_s: float) -> None:
        """Learns the cluster's servers. Those that cannot be reached stay suspects."""
        cluster = await self.read("/v1/cluster", timeout_s, None)
        if not self._cluster:
            await self._learn_cluster(None if self._members else cluster.get("cluster"))
        members = [server["url"] for server in cluster["servers"] if not self._behind_proxy]
        self._suspects |= set(members) - set(self._members)
        self._suspects &= {*members, *self._seeds}
        self._unready &= {*members, *self._seeds}
        self._members = members
        self._direct.forget_all_but({*members, *self._seeds})
        await self._probe()

    async def _learn_cluster(self, of_a_seed: str | None) -> None:
        """Only the seeds say which cluster is meant, and one that is not upgraded says nothing."""
        ids = {of_a_seed} if of_a_seed else set()

        async def ask(url: str) -> None:
            with contextlib.suppress(TrellisError):
                health = await self._call(url, "GET", "/healthz", None, COMPARE_TIMEOUT_S)
                if health.get("cluster"):
                    ids.add(health["cluster"])

        if len(self._seeds) > 1 or not ids:
            await asyncio.gather(*map(ask, self._seeds))
        if len(ids) > 1:
            why = f"the URLs lead to different clusters, {' and '.join(sorted(ids))}"
            raise TrellisError("invalid_argument", f"{why}; correct them, or pass cluster=")
        if ids:
            self._cluster = {"Trellis-Cluster": ids.pop()}

    def _choose(self) -> list[str]:
        members = sorted(self._members, key=lambda _: random.random())
        ranked = sorted(
            dict.fromkeys(members + self._seeds),
            key=lambda url: (url in self._suspects, url in self._unready),
        )
        if self._behind_proxy:
            # The proxy may pass another try to another server.
            return (ranked * MAX_TRIES)[: max(MAX_TRIES, len(ranked))]
        # Until the members are known, any seed may be the only one that is alive.
        return ranked[:MAX_TRIES] if members else ranked

    async def _watch(self) -> None:
        for turn in itertools.count(1):
            await asyncio.sleep(PROBE_INTERVAL_S)
            self._authorities.refresh()
            await self._probe(random.sample(self._members, min(SPOT_CHECKS, len(self._members))))
            if turn % PROBES_PER_DISCOVERY == 0:
                with contextlib.suppress(TrellisError):
                    await self.discover(MAX_TRIES * MAX_PATIENCE_S)

    async def _probe(self, others: Iterable[str] = ()) -> None:
        async def probe(url: str) -> None:
            with contextlib.suppress(TrellisError):
                await self._call(url, "GET", "/readyz", None, CONNECT_TIMEOUT_S)
                self._suspects.discard(url)
                self._unready.discard(url)

        await asyncio.gather(*map(probe, self._suspects.union(self._unready, others)))

    async def _call(
        self,
        url: str,
        method: str,
        path: str,
        body: Any,
        timeout_s: float | None,
        on_progress: Callable[[], None] = lambda: None,
    ) -> Any:
        data = body if isinstance(body, bytes | None) else encoded(body)

        async def fetch() -> Response:
            async with self._session.request(
                method,
                url + path,
                data=data,
                headers=self._headers(url),
                timeout=aiohttp.ClientTimeout(total=timeout_s, sock_connect=CONNECT_TIMEOUT_S),
                allow_redirects=False,
                ssl=self._authorities.context,
            ) as response:
                text = bytearray()
                async for piece in response.content.iter_any():
                    text += piece
                    if response.status == 200:
                        on_progress()
                return response.status, response.headers, text

        return await self._outcome(url, path, timeout_s, fetch)

    async def _outcome(
        self, url: str, path: str, timeout_s: float | None, fetch: Callable[[], Awaitable[Response]]
    ) -> Any:
        try:
            status, _, text = response = await fetch()
            if status == 200:
                return reply_in(response)
            reply = decoded(text)
            error = TrellisError(reply["error"]["code"], reply["error"]["message"])
            if STATUS_OF.get(error.code) != status:
                raise KeyError(f"{status} {error.code}: {error}")
            if path == "/readyz" and error.code == "unavailable" and url not in self._suspects:
                self._unready.add(url)
                raise error
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as cause:
            error = TrellisError("unavailable", str(cause))
        except (asyncio.TimeoutError, TimeoutError):
            error = TrellisError("connection_lost", f"{url} did not answer in {timeout_s} s")
        # A reply that is not in Trellis's words is a proxy's, which cannot know what became of it.
        except (aiohttp.ClientError, OSError, json.JSONDecodeError, KeyError, TypeError) as cause:
            error = TrellisError("connection_lost", f"no reply came from {url}: {cause}")
        if error.code in ("unavailable", "connection_lost"):
            self._suspects.add(url)
        raise error
