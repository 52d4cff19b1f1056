"""Keeps work that grows with a call's size off the event loop, where other calls have deadlines."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sized
from concurrent.futures import Future
from contextvars import ContextVar, copy_context
from operator import length_hint
from threading import Thread
from typing import Any, TypeVar

Result = TypeVar("Result")

# Starting a thread holds the loop up too, so this many rows are not worth one.
FEW_ROWS = 100
# These packages' columns are in memory. Another's may ask a database, even for its length.
EAGER_PACKAGES = {"builtins", "numpy", "pandas", "polars", "pyarrow", "torch"}


async def on_new_thread(work: Callable[[], Result]) -> Result:
    """Not in a pool, whose threads may all be busy, or be waiting for this very call."""
    result: Future[Result] = Future()
    result.set_running_or_notify_cancel()

    def run() -> None:
        try:
            result.set_result(work())
        except BaseException as error:
            result.set_exception(error)

    try:
        Thread(target=copy_context().run, args=[run]).start()
    except RuntimeError:
        # From 3.12, Python starts no thread as it exits.
        run()
    return await asyncio.wrap_future(result)


# The blocking client has all work done by its caller's thread, which is waiting anyway.
RUN_BY_CALLER: ContextVar[Callable[[Callable[[], Any]], Awaitable[Any]] | None] = ContextVar(
    "RUN_BY_CALLER", default=None
)


def is_quick_to_read(argument: object) -> bool:
    is_eager = type(argument).__module__.partition(".")[0] in EAGER_PACKAGES
    return is_eager and isinstance(argument, int | Sized) and length_hint(argument) <= FEW_ROWS


async def off_loop(work: Callable[..., Result], *arguments: Any) -> Result:
    # An iterator, such as a database's cursor, may be tied to this thread.
    listed = [list(one) if isinstance(one, Iterator) else one for one in arguments]
    by_caller = RUN_BY_CALLER.get()
    if not by_caller and all(map(is_quick_to_read, listed)):
        return work(*listed)
    result: Result = await (by_caller or on_new_thread)(lambda: work(*listed))
    return result
