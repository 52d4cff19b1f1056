"""Keeps the requests of one call to one collection, whatever its name stands for meanwhile."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Mapping
from typing import Any

COLLECTION_ID, ID_TYPE = "Trellis-Collection-Id", "Trellis-Id-Type"


class Pin:
    """`path` has the collection's name until a reply has given its id, and then has that."""

    def __init__(self, path: str) -> None:
        self.path = path
        self._is_answered = False
        self._first = asyncio.Lock()

    def learn(self, reply: Mapping[str, Any]) -> None:
        self._is_answered = True
        if COLLECTION_ID in reply:
            self.path = f"/v1/collections/@{reply[COLLECTION_ID]}"

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Requests go one at a time until one has been answered."""
        async with self._first:
            if not self._is_answered:
                yield
                return
        yield
