"""The client for code that has no event loop. It runs the asyncio client on a thread of its own,
so the rules of failover are written once, and it works inside a notebook's loop too."""

import asyncio
import atexit
import functools
import os
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, Concatenate, ParamSpec, TypeVar

from .client import AsyncClient, AsyncCollection
from .results import Datatype, Metric

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
Callbacks = SimpleQueue[Callable[[], object] | None]


class LoopThread:
    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="trellis", daemon=True)
        # Held while a call is handed to the loop, so that none is handed to one that is stopping.
        # It is re-entrant because a signal's handler may close the client.
        self._lock = threading.RLock()
        self._is_stopping = False
        self._pid = os.getpid()
        self._thread.start()

    def run(self, call: Coroutine[Any, Any, Result], callbacks: Callbacks | None = None) -> Result:
        """Waits for `call`, and meanwhile runs what it puts in `callbacks`."""
        callbacks = callbacks or SimpleQueue()
        future = self._submit(call, is_last=False)
        if future is None:
            raise RuntimeError("the client is closed, or belongs to another process")
        try:
            future.add_done_callback(lambda _: callbacks.put(None))
            while callback := callbacks.get():
                callback()
            if future.cancelled():
                raise RuntimeError("the client was closed during the call; its outcome is unknown")
            return future.result()
        finally:
            # After Ctrl-C, an upload must not go on in the background.
            future.cancel()

    def stop(self, clean_up: Callable[[], Awaitable[None]] | None = None) -> None:
        """Ends every call, and then the thread. Only the first to ask does so."""
        if future := self._submit(self._finish(clean_up), is_last=True):
            try:
                future.result()
            finally:
                self._loop.call_soon_threadsafe(self._loop.stop)
                self._thread.join()
                self._loop.close()

    def _submit(self, call: Coroutine[Any, Any, Result], is_last: bool) -> Future[Result] | None:
        if threading.current_thread() is self._thread:
            call.close()
            raise RuntimeError("the client cannot be used from within one of its own calls")
        # A fork leaves the thread behind, and perhaps the lock held. `Thread.is_alive` would not do
        # here: if Ctrl-C interrupts it, it says for ever after that the thread has ended.
        if os.getpid() == self._pid:
            with self._lock:
                if not self._is_stopping:
                    self._is_stopping = is_last
                    return asyncio.run_coroutine_threadsafe(call, self._loop)
        call.close()
        return None

    async def _finish(self, clean_up: Callable[[], Awaitable[None]] | None) -> None:
        while calls := asyncio.all_tasks() - {asyncio.current_task()}:
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if clean_up:
            await clean_up()


def blocking(
    method: Callable[Concatenate[Any, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate[Any, Arguments], Result]:
    @functools.wraps(method)
    def call(self: Any, /, *args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        thread: LoopThread = self._thread
        callbacks: Callbacks = SimpleQueue()

        def prepare(argument: Any, name: str = "") -> Any:
            """The caller's own code runs on the caller's thread, where it may use the client."""
            if name == "progress" and callable(argument):
                return lambda *counts: callbacks.put(functools.partial(argument, *counts))
            return list(argument) if isinstance(argument, Iterator) else argument

        start: Callable[..., Coroutine[Any, Any, Result]] = method
        named = {name: prepare(argument, name) for name, argument in kwargs.items()}
        return thread.run(start(self._inner, *map(prepare, args), **named), callbacks)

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
        """Calls that other threads are making raise `RuntimeError`."""
        atexit.unregister(self.close)
        self._thread.stop(self._inner.__aexit__)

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
