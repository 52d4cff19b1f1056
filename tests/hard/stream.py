"""A stream of searches that saturates a cluster, of which some are scored."""

import asyncio
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, NamedTuple

import aiohttp
import orjson

BATCH = 8
# So many batches are in flight for each search thread of each server.
BATCHES_PER_THREAD = 2


class Sent(NamedTuple):
    """One search's JSON. Its reply is kept if it has a `label`."""

    body: bytes
    label: Any = None


@dataclass
class Received:
    """The labelled searches of a stream with their replies, and how fast the whole stream went."""

    replies: list[tuple[Any, dict]] = field(default_factory=list)
    per_second: float = 0.0


def for_seconds(seconds: float, draw: Callable[[], Sent]) -> Iterator[Sent]:
    """Draws searches for so long, counting from the first."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        yield draw()


def saturate(urls: list[str], threads: int, searches: Iterable[Sent]) -> Received:
    """Sends each server its next batch as soon as it has answered one."""
    return asyncio.run(send_all(urls * (threads * BATCHES_PER_THREAD), iter(searches)))


async def send_all(urls: list[str], searches: Iterator[Sent]) -> Received:
    received, began, count = Received(), time.monotonic(), 0

    async def work(session: aiohttp.ClientSession, url: str) -> None:
        nonlocal count
        while batch := list(islice(searches, BATCH)):
            count += len(batch)
            body = b'{"searches":[%b]}' % b",".join(search.body for search in batch)
            async with session.post(url, data=body) as response:
                text = await response.read()
            if any(search.label is not None for search in batch):
                reply = orjson.loads(text)
                # A call that fails as a whole is an error for each of its searches.
                pairs = zip(batch, reply.get("results", [reply] * len(batch)), strict=True)
                received.replies += [(one.label, own) for one, own in pairs if one.label]

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await asyncio.gather(*(work(session, url) for url in urls))
    received.per_second = count / (time.monotonic() - began)
    return received
