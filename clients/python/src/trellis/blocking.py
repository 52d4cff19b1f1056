"""The client for code that has no event loop. It runs the asyncio client on a thread of its own,
so the rules of failover are written once, and it works inside a notebook's loop too."""

import asyncio
import atexit
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, TypeVar

from .client import AsyncClient, AsyncCollection
from .results import Datatype, Metric

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


class LoopThread:
    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="trellis", daemon=True)
        self._thread.start()

    def is_running(self) -> bool:
        return self._thread.is_alive()

    def run(self, call: Coroutine[Any, Any, Result]) -> Result:
        # A fork leaves the thread behind, and the call would wait for it for ever.
        if not self.is_running():
            call.close()
            raise RuntimeError("the client is closed, or belongs to another process")
        future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        finally:
            # After Ctrl-C, an upload must not go on in the background.
            future.cancel()

    def stop(self) -> None:
        self.run(self._cancel_calls())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _cancel_calls(self) -> None:
        calls = asyncio.all_tasks() - {asyncio.current_task()}
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


def blocking(
    method: Callable[Concatenate[Any, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate[Any, Arguments], Result]:
    @functools.wraps(method)
    def call(self: Any, /, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        thread: LoopThread = self._thread
        return thread.run(method(self._inner, *args, **kwargs))

    return call


class Client:
    """Connects at once, and is otherwise as `AsyncClient`. Threads may share one."""

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        api_key: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 30.0,
        cluster: str | None = None,
    ) -> None:
        self._inner = AsyncClient(url, api_key=api_key, ca=ca, timeout=timeout, cluster=cluster)
        self._thread = LoopThread()
        try:
            self._thread.run(self._inner.__aenter__())
        except BaseException:
            self._thread.stop()
            raise
        atexit.register(self.close)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        atexit.unregister(self.close)
        if self._thread.is_running():
            self._thread.run(self._inner.__aexit__())
            self._thread.stop()

    def collection(self, name: str) -> "Collection":
        """A collection that exists already. No server is asked."""
        return Collection(self._inner.collection(name), self._thread)

    def create(
        self,
        name: str,
        dim: int,
        *,
        metric: Metric = "l2",
        datatype: Datatype = "f32",
        target_recall: float = 0.95,
    ) -> "Collection":
        """Creates a collection, unless it exists with these very settings."""
        created = self._inner.create(
            name, dim, metric=metric, datatype=datatype, target_recall=target_recall
        )
        return Collection(self._thread.run(created), self._thread)

    collections = blocking(AsyncClient.collections)
    status = blocking(AsyncClient.status)


class Collection:
    def __init__(self, inner: AsyncCollection, thread: LoopThread) -> None:
        self.name = inner.name
        self._inner, self._thread = inner, thread

    info = blocking(AsyncCollection.info)
    drop = blocking(AsyncCollection.drop)
    upsert = blocking(AsyncCollection.upsert)
    delete = blocking(AsyncCollection.delete)
    get = blocking(AsyncCollection.get)
    search = blocking(AsyncCollection.search)
    search_many = blocking(AsyncCollection.search_many)
