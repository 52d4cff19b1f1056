"""The client for code that has no event loop. It runs the asyncio client on a thread of its own,
so the rules of failover are written once, and it works inside a notebook's loop too. Only a search
begins on its caller's thread, where it usually ends: see `direct`."""

import asyncio
import atexit
import contextlib
import functools
import os
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping, Sequence
from queue import SimpleQueue
from typing import Any, Concatenate, ParamSpec, TypeVar

from .client import AsyncClient, AsyncCollection
from .offload import RUN_BY_CALLER
from .results import Datatype, FieldType, IdType, Metric

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
Callbacks = SimpleQueue[Callable[[], object] | None]

CLOSED_DURING_CALL = "the client was closed during the call; its outcome is unknown"
REENTERED = "the client cannot be used from within one of its own calls"


class LoopThread:
    """A caller may be interrupted at any step, by an exception or by a signal's handler that waits.
    So it holds nothing that another thread waits for. That rules out `concurrent.futures.Future`,
    and the locks here are only ever tried, to settle who came first."""

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._serve, name="trellis", daemon=True)
        self._first_to_stop = threading.Lock()
        self._is_stopping = False
        self._finishing: asyncio.Task[None] | None = None
        self._pid = os.getpid()
        self._thread.start()

    def run(self, call: Coroutine[Any, Any, Result], callbacks: Callbacks | None = None) -> Result:
        """Waits for `call`, and meanwhile runs what it puts in `callbacks`."""
        queue = callbacks or SimpleQueue()
        task: asyncio.Task[Result] | None = None
        results: list[Result] = []
        errors: list[BaseException] = []
        claim = threading.Lock()

        def start() -> None:
            nonlocal task
            if self._finishing is None and claim.acquire(blocking=False):
                RUN_BY_CALLER.set(functools.partial(self._run_by_caller, queue))
                task = self._loop.create_task(call)
                task.add_done_callback(end)

        def withdraw() -> bool:
            """Returns false if the call has been started, or withdrawn already."""
            if is_first := claim.acquire(blocking=False):
                call.close()
            return is_first

        def end(done: asyncio.Task[Result]) -> None:
            # The task is freed on this thread, since Python ignores Ctrl-C while it frees one.
            nonlocal task
            task = None
            if done.cancelled():
                errors.append(RuntimeError(CLOSED_DURING_CALL))
            elif (error := done.exception()) is not None:
                errors.append(error)
            else:
                results.append(done.result())
            queue.put(None)

        if threading.current_thread() is self._thread:
            call.close()
            raise RuntimeError(REENTERED)
        try:
            if not self._is_stopping:
                self._submit(start)
            # If stopping has not begun by now, the loop comes to `start` first.
            if (self._is_stopping or self._is_forked()) and withdraw():
                raise RuntimeError("the client is closed, or belongs to another process")
            while callback := queue.get():
                callback()
        except BaseException:
            # After Ctrl-C, an upload must not go on in the background.
            if not withdraw():
                self._submit(lambda: task and task.cancel())
            raise
        if errors:
            raise errors.pop()
        return results.pop()

    def begin_here(self, call: Coroutine[Any, Any, Result]) -> Result:
        """As `run`, for a call that needs no loop until it first waits."""
        if not (
            self._is_stopping or self._is_forked() or threading.get_ident() == self._thread.ident
        ):
            try:
                call.send(None)
            except StopIteration as ended:
                result: Result = ended.value
                return result
        return self.run(call)

    def stop(self, clean_up: Callable[[], Awaitable[None]] | None = None) -> None:
        """Ends every call, and then the thread. Only the first to ask waits for that."""

        def start() -> None:
            if self._finishing is None:
                self._finishing = self._loop.create_task(self._finish(clean_up))
                self._finishing.add_done_callback(lambda _: self._loop.stop())

        if threading.current_thread() is self._thread:
            raise RuntimeError(REENTERED)
        if self._is_forked():
            return
        self._is_stopping = True
        is_first = self._first_to_stop.acquire(blocking=False)
        # The first may have been interrupted here.
        self._submit(start)
        if is_first:
            self._thread.join()
            if self._finishing:
                self._finishing.result()

    async def _run_by_caller(self, callbacks: Callbacks, work: Callable[[], Result]) -> Result:
        """If `work` raises, the caller has the exception, and cancels the call."""
        results: asyncio.Queue[Result] = asyncio.Queue()
        callbacks.put(lambda: self._submit(functools.partial(results.put_nowait, work())))
        return await results.get()

    def _serve(self) -> None:
        while not (self._finishing and self._finishing.done()):
            # A task that raises one of these also stops the loop. Its caller gets the exception.
            with contextlib.suppress(SystemExit, KeyboardInterrupt):
                self._loop.run_forever()
        self._loop.close()

    def _is_forked(self) -> bool:
        # A fork leaves the thread behind. `Thread.is_alive` would not do here: if Ctrl-C interrupts
        # it, it says for ever after that the thread has ended.
        return os.getpid() != self._pid

    def _submit(self, callback: Callable[[], object]) -> None:
        """Has the loop run `callback`, unless it ends first."""
        if self._is_forked():
            return
        try:
            self._loop.call_soon_threadsafe(callback)
        except RuntimeError:
            # It may instead be a `RecursionError`, or come from a signal's handler.
            if not self._loop.is_closed():
                raise

    async def _finish(self, clean_up: Callable[[], Awaitable[None]] | None) -> None:
        while calls := asyncio.all_tasks() - {asyncio.current_task()}:
            for call in calls:
                call.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if clean_up:
            await clean_up()


def blocking(
    method: Callable[Concatenate[Any, Arguments], Coroutine[Any, Any, Result]],
    begins_here: bool = False,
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
        begun = start(self._inner, *map(prepare, args), **named)
        return thread.begin_here(begun) if begins_here else thread.run(begun, callbacks)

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
        behind_proxy: bool = False,
    ) -> None:
        self._inner = AsyncClient(
            url, api_key=api_key, ca=ca, timeout=timeout, cluster=cluster, behind_proxy=behind_proxy
        )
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
        dim: int = 0,
        *,
        metric: Metric = "l2",
        datatype: Datatype = "f32",
        target_recall: float = 0.95,
        id_type: IdType = "integer",
        fields: Mapping[str, FieldType] | None = None,
        vectors: Mapping[str, Mapping[str, Any]] | None = None,
        sparse_vectors: Mapping[str, Mapping[str, Any]] | None = None,
    ) -> "Collection":
        """Creates a collection, unless it exists with these very settings."""
        created = self._inner.create(
            name,
            dim,
            metric=metric,
            datatype=datatype,
            target_recall=target_recall,
            id_type=id_type,
            fields=fields,
            vectors=vectors,
            sparse_vectors=sparse_vectors,
        )
        return Collection(self._thread.run(created), self._thread)

    collections = blocking(AsyncClient.collections)
    set_alias = blocking(AsyncClient.set_alias)
    delete_alias = blocking(AsyncClient.delete_alias)
    aliases = blocking(AsyncClient.aliases)
    status = blocking(AsyncClient.status)


class Collection:
    def __init__(self, inner: AsyncCollection, thread: LoopThread) -> None:
        self.name = inner.name
        self._inner, self._thread = inner, thread

    info = blocking(AsyncCollection.info)
    update = blocking(AsyncCollection.update)
    drop = blocking(AsyncCollection.drop)
    upsert = blocking(AsyncCollection.upsert)
    set_payload = blocking(AsyncCollection.set_payload)
    delete = blocking(AsyncCollection.delete)
    get = blocking(AsyncCollection.get)
    scroll = blocking(AsyncCollection.scroll)
    count = blocking(AsyncCollection.count)
    facet = blocking(AsyncCollection.facet)
    delete_by_filter = blocking(AsyncCollection.delete_by_filter)
    search = blocking(AsyncCollection.search, begins_here=True)
    search_many = blocking(AsyncCollection.search_many)
