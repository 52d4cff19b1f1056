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


# The blocking client replaces this with its caller's thread, which works even as Python exits.
RUN_ELSEWHERE: ContextVar[Callable[[Callable[[], Any]], Awaitable[Any]]] = ContextVar(
    "RUN_ELSEWHERE", default=on_new_thread
)


async def off_loop(work: Callable[..., Result], *arguments: Any) -> Result:
    # An iterator, such as a database's cursor, may be tied to this thread.
    listed = [list(one) if isinstance(one, Iterator) else one for one in arguments]
    if all(
        isinstance(one, int) or (isinstance(one, Sized) and length_hint(one) <= FEW_ROWS)
        for one in listed
    ):
        return work(*listed)
    result: Result = await RUN_ELSEWHERE.get()(lambda: work(*listed))
    return result
