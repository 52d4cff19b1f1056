"""A write of any size: cut into batches, of which every item ends saved, refused or unknown."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Iterable
from time import monotonic
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tqdm import tqdm

from .batches import as_versions, each
from .errors import TrellisError, UnknownOutcome, WriteRefused
from .offload import off_loop
from .pinning import Pin
from .results import Ids
from .servers import IN_DOUBT, NOT_TAKEN, Servers

Rows = NDArray[np.intp]
Progress = bool | Callable[[int, int], object]

BATCHES_AT_ONCE = 4
FIRST_PAUSE_S, MAX_PAUSE_S = 0.05, 1.0
SECONDS_BEFORE_BAR = 2
REFUSED, UNKNOWN, SAVED, STALE = range(4)
OUTCOMES = {"refused": REFUSED, "unknown": UNKNOWN, "saved": SAVED}


def last_rows(ids: Ids) -> Rows:
    """The last row of each id, in order."""
    if ids.dtype == object:
        # Sorting strings would keep every other thread from running.
        by_id = {id: row for row, id in enumerate(ids)}
        return np.sort(np.fromiter(by_id.values(), np.intp))
    _, from_end = np.unique(ids[::-1], return_index=True)
    return np.sort(len(ids) - 1 - from_end)


def first_rows(ids: Ids) -> Rows:
    """For each row, the first that has its id."""
    by_id: dict[Any, int] = {}
    return np.fromiter((by_id.setdefault(id, row) for row, id in enumerate(ids)), np.intp)


def cut_between_ids(firsts: Rows, size: int) -> list[Rows]:
    """Parts that have all the rows of their ids, in order. Only one id's may pass `size` rows."""
    rows = np.argsort(firsts, kind="stable")
    ends = np.append(np.flatnonzero(np.diff(firsts[rows])) + 1, len(rows))
    parts, start = [], 0
    while start < len(rows):
        least, most = np.searchsorted(ends, [start, start + size], side="right")
        end = int(ends[max(least, most - 1)])
        parts.append(rows[start:end])
        start = end
    return parts


async def versions_of(versions: Iterable[int] | None, count: int) -> list[int] | None:
    return None if versions is None else await off_loop(as_versions, versions, count)


def with_versions(
    points: list[dict[str, Any]], rows: Rows, versions: list[int] | None
) -> list[dict[str, Any]]:
    if versions is None:
        return points
    return [point | {"version": versions[row]} for point, row in zip(points, rows, strict=True)]


class Write:
    """Sends refused items again, until nothing at all has been saved for `patience_s`.

    With `versions` it also sends again those whose outcome is unknown, and a stale one is done.
    """

    def __init__(
        self,
        servers: Servers,
        path: str,
        verb: str,
        ids: Ids,
        body: Callable[[Rows], Any],
        patience_s: float,
        versions: list[int] | None = None,
    ) -> None:
        self._versions = versions
        self._servers, self._ids, self._body = servers, ids, body
        self._pin, self._verb = Pin(path), verb
        self._patience_s = patience_s
        # Once a batch has been late they go one at a time, or a server may find each too slow.
        self._link: contextlib.AbstractAsyncContextManager[None] = contextlib.nullcontext()
        self._slow_link = asyncio.Lock()
        # What is never sent will never take effect, which is what a refusal says.
        self._outcomes = np.full(len(ids), REFUSED, np.uint8)
        # `first_rows`, if the rows of an id must take effect in order.
        self._firsts: Rows | None = None
        self._reasons: dict[int, str] = {}
        self._rejection: TrellisError | None = None

    async def run(self, batch_size: int, progress: Progress, replaces: bool = True) -> Ids:
        """Returns the stale rows' ids. With `replaces`, a row undoes its id's earlier ones."""
        rows, self._batch_size = np.arange(len(self._ids)), batch_size
        # Batches overtake each other. So without versions, either only an id's last row is sent, or
        # all of its rows are in one part, whose batches go in turn.
        if self._versions is None and not replaces:
            self._firsts = await off_loop(first_rows, self._ids)
            parts = await off_loop(cut_between_ids, self._firsts, batch_size)
        else:
            if self._versions is None:
                rows = await off_loop(last_rows, self._ids)
            parts = [rows[at : at + batch_size] for at in range(0, len(rows), batch_size)]
        self._give_up_at = monotonic() + self._patience_s
        saved = 0

        def count(newly_saved: int) -> None:
            nonlocal saved
            saved += newly_saved
            bar.update(newly_saved)
            if callable(progress):
                progress(saved, len(rows))

        hidden = progress is not True
        with tqdm(total=len(rows), unit=" points", delay=SECONDS_BEFORE_BAR, disable=hidden) as bar:
            await each(parts, lambda part: self._save(part, count), BATCHES_AT_ONCE)
        if saved < len(rows):
            raise self._failure(rows)
        return self._ids[np.flatnonzero(self._outcomes == STALE)]

    async def _save(self, part: Rows, count: Callable[[int], None]) -> None:
        pause_s = FIRST_PAUSE_S
        while len(part):
            rows, later = part[: self._batch_size], part[self._batch_size :]
            async with self._pin.turn(), self._link:
                if self._rejection or monotonic() >= self._give_up_at:
                    return
                before = self._outcomes[rows]
                is_final = await self._send(rows)
            # An earlier copy may still take effect, even if this one was refused.
            outcomes = self._outcomes[rows] = np.maximum(before, self._outcomes[rows])
            if saved := int(np.sum(outcomes >= SAVED)):
                self._give_up_at = monotonic() + self._patience_s
                count(saved)
            may_resend = outcomes <= (REFUSED if self._versions is None else UNKNOWN)
            again = rows[may_resend & ~is_final]
            part = np.concatenate([again, later])
            if self._firsts is not None:
                # A row that is unknown could yet undo the later rows of its id.
                in_doubt = self._firsts[rows[outcomes == UNKNOWN]]
                part = part[~np.isin(self._firsts[part], in_doubt)]
            if len(again) and len(part):
                await asyncio.sleep(pause_s * random.uniform(0.5, 1))
                pause_s = min(2 * pause_s, MAX_PAUSE_S)

    async def _send(self, rows: Rows) -> NDArray[np.bool_]:
        """Returns which of the rows got a refusal that would only be repeated."""
        # A second more than the server takes at most, so that its word on each item comes first.
        timeout_s, path = 6 + 0.002 * len(rows), f"{self._pin.path}/{self._verb}"
        began = monotonic()
        try:
            reply = await self._servers.change("POST", path, timeout_s, self._body(rows))
        except TrellisError as error:
            outcome = UNKNOWN if error.code in IN_DOUBT else REFUSED
            self._outcomes[rows], self._reasons[outcome] = outcome, str(error)
            if error.code not in IN_DOUBT | NOT_TAKEN:
                self._rejection = error
            return np.zeros(len(rows), np.bool_)
        if monotonic() - began > timeout_s:
            self._link = self._slow_link
        results = reply["results"]
        # A server that is behind may refuse them all for a collection that has been dropped.
        if any(result["outcome"] != "refused" for result in results):
            self._pin.learn(reply)
        self._outcomes[rows] = [
            STALE if result.get("code") == "stale" else OUTCOMES[result["outcome"]]
            for result in results
        ]
        failed = [result for result in results if result.get("code") != "stale"]
        self._reasons |= {OUTCOMES[r["outcome"]]: r["reason"] for r in failed if "reason" in r}
        return np.array(["code" in result for result in results], np.bool_)

    def _failure(self, rows: Rows) -> TrellisError:
        ids, outcomes = self._ids[rows], np.minimum(self._outcomes[rows], SAVED)
        saved, refused, unknown = (ids[outcomes == kind] for kind in (SAVED, REFUSED, UNKNOWN))
        if len(unknown):
            return UnknownOutcome(saved, refused, unknown, self._reasons[UNKNOWN])
        if self._rejection and not len(saved):
            return self._rejection
        reason = self._rejection or self._reasons.get(REFUSED, "the time ran out")
        return WriteRefused(saved, refused, unknown, str(reason))
