"""Loads a case into a real cluster, and sends its queries over HTTP in several sorts of traffic."""

import asyncio
import itertools
import random
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import aiohttp
import numpy as np
import orjson

import trellis
from harness import PATIENCE_S

from . import stream
from .scores import MIN_RECALL, USUAL_K, Outcome, Score
from .truth import Truth

WAYS = ["import", "upserts"]
WRITE_TRIES = 10
SEARCHES_AT_ONCE = 4
EASY_PER_HARD = 99
MAX_BEAM = 4096
# A saturating stream is scored for so long after it switches to another kind, on so many.
SWITCH_S = 10
SWITCH_SAMPLE = 3000


class Search(NamedTuple):
    kind: str
    index: int
    k: int


def write_all(write, ids):
    """Calls `write` again with the ids that were not saved. No one else writes them."""
    for _ in range(WRITE_TRIES - 1):
        try:
            return write(ids)
        except trellis.WriteError as error:
            ids = np.sort(np.concatenate([error.refused, error.unknown]))
    return write(ids)


class Trial:
    """One case in the collection `name`. With no `deadline_ms`, the servers' default applies."""

    def __init__(self, cluster, name, case, ks, deadline_ms=None):
        self.cluster, self.name, self.case, self.ks = cluster, name, case, ks
        self.deadline = {"deadline_ms": deadline_ms} if deadline_ms else {}
        # Computed before loading, so that the first search can follow the last write at once.
        self.truth = Truth(case, max(*ks, USUAL_K))
        self.random = random.Random(1)

    def load(self, way):
        """Plays the case's history, and returns as soon as its last write is acknowledged."""
        case, rows = self.case, self.truth.rows
        settings = {"metric": case.metric, "datatype": case.datatype}
        first, later = np.split(np.arange(len(rows)), [len(case.rows)])
        with self.cluster.client(timeout=PATIENCE_S) as client:
            collection = client.collection(self.name)

            def upsert(ids):
                collection.upsert(ids, rows[ids], progress=False)

            if way == "import":
                flags = [f"--{name}={value}" for name, value in settings.items()]
                self.cluster.load(self.name, rows[: len(first)], *flags)
            else:
                client.create(self.name, rows.shape[1], **settings)
                write_all(upsert, first)
            if len(later):
                write_all(upsert, later)
            if len(case.deleted):
                write_all(lambda ids: collection.delete(ids, progress=False), case.deleted)

    def first_searches(self):
        """Sends every query at every k, shuffled so that each kind is among the very first."""
        groups = list(itertools.product(self.truth.queries, self.ks))
        searches = [search for kind, k in groups for search in self.searches(kind, k)]
        self.random.shuffle(searches)
        outcomes = defaultdict(list)
        for search, outcome in zip(searches, self.send(searches), strict=True):
            outcomes[search.kind, search.k].append(outcome)
        return [Score(kind, k, "first", outcomes[kind, k]) for kind, k in groups]

    def among_easy(self, kind, k, easy_kind):
        """Scores a kind while it is one search in a hundred, and the rest are of `easy_kind`."""
        easy, stream = self.searches(easy_kind, k), []
        for search in self.searches(kind, k):
            stream += [*self.random.choices(easy, k=EASY_PER_HARD), search]
        outcomes = self.send(stream, scored=slice(EASY_PER_HARD, None, EASY_PER_HARD + 1))
        return Score(kind, k, f"1% among {easy_kind}", outcomes)

    def saturated(self, k: int, easy_kind: str, threads: int, settle_s: float) -> list[Score]:
        """Scores each kind as 1% of a saturating stream of `easy_kind`, and then just after the
        whole stream has switched to it. The servers have `settle_s` to get used to the stream."""
        urls = [f"{url}/v1/collections/{self.name}/search/batch" for url in self.cluster.urls]
        kinds = {kind: self.searches(kind, k) for kind in self.truth.queries}
        sent = {
            kind: [stream.Sent(self.body(search), search) for search in searches]
            for kind, searches in kinds.items()
        }
        easy = [stream.Sent(search.body) for search in sent[easy_kind]]

        def settle(seconds: float) -> None:
            draw = partial(self.random.choice, easy)
            stream.saturate(urls, threads, stream.for_seconds(seconds, draw))

        def score(kind: str, traffic: str, received: stream.Received) -> Score:
            own = [pair for pair in received.replies if pair[0].kind == kind]
            own = self.random.sample(own, min(len(own), SWITCH_SAMPLE))
            traffic += f", {received.per_second:.0f}/s"
            outcomes = list(itertools.starmap(self.outcome, own))
            return Score(kind, k, traffic, outcomes, is_saturated=True)

        def rare_among_easy() -> Iterator[stream.Sent]:
            for each in itertools.zip_longest(*sent.values()):
                hundred = [search for search in each if search]
                hundred += self.random.choices(easy, k=EASY_PER_HARD + 1 - len(hundred))
                yield from self.random.sample(hundred, len(hundred))

        settle(settle_s)
        received = stream.saturate(urls, threads, rare_among_easy())
        scores = [score(kind, f"1% among {easy_kind}", received) for kind in kinds]
        for kind in kinds:
            if kind != easy_kind:
                settle(settle_s / 4)
                switched = stream.for_seconds(SWITCH_S, partial(self.random.choice, sent[kind]))
                received = stream.saturate(urls, threads, switched)
                scores.append(score(kind, f"switched from {easy_kind}", received))
        return scores

    def body(self, search: Search, **options: int) -> bytes:
        query = np.ascontiguousarray(self.truth.queries[search.kind][search.index])
        request = {"vector": query, "k": search.k, "trace": True} | self.deadline | options
        return orjson.dumps(request, option=orjson.OPT_SERIALIZE_NUMPY)

    def narrowest_beam(self, kind, k):
        """The narrowest fixed beam that reaches the target, and its steps. None if none does."""
        too_narrow, enough, beam = k - 1, None, k
        while beam > too_narrow:
            score = Score(kind, k, "fixed", self.send(self.searches(kind, k), beam=beam))
            if score.recall >= MIN_RECALL:
                enough = beam, score.steps
            else:
                too_narrow = beam
            beam = (too_narrow + enough[0]) // 2 if enough else min(2 * beam, MAX_BEAM)
        return enough

    def streamed(self, kind, seconds):
        """Repeats a kind's queries, then scores the last round and asks what the servers report."""
        end = time.monotonic() + seconds
        outcomes = self.send(self.searches(kind, USUAL_K))
        while time.monotonic() < end:
            outcomes = self.send(self.searches(kind, USUAL_K))
        with self.cluster.client(timeout=PATIENCE_S) as client:
            measured = [server.get("measured_recall", {}) for server in client.status()["servers"]]
        reported = [recalls[self.name] for recalls in measured if self.name in recalls]
        return Score(kind, USUAL_K, f"alone for {seconds:g} s", outcomes, reported=reported)

    def searches(self, kind, k):
        return [Search(kind, index, k) for index in range(len(self.truth.queries[kind]))]

    def send(self, searches, scored=slice(None), **options):
        """Sends the searches in order, and returns the outcomes of those that are `scored`."""
        replies = asyncio.run(self.replies(searches, options))
        return list(map(self.outcome, searches[scored], replies[scored]))

    async def replies(self, searches, options):
        """Asks each server in turn. The Python client is not used, as its retries hide errors."""
        replies, waiting = [{}] * len(searches), enumerate(searches)
        urls = [f"{url}/v1/collections/{self.name}/search" for url in self.cluster.urls]

        async def work(session):
            for at, search in waiting:
                body = self.body(search, **options)
                try:
                    async with session.post(urls[at % len(urls)], data=body) as response:
                        replies[at] = orjson.loads(await response.read())
                except (aiohttp.ClientError, asyncio.TimeoutError) as error:
                    replies[at] = {"error": str(error)}

        async with aiohttp.ClientSession() as session:
            await asyncio.gather(*(work(session) for _ in range(SEARCHES_AT_ONCE)))
        return replies

    def outcome(self, search, reply):
        ids = [hit["id"] for hit in reply.get("hits", [])]
        is_sought = search.kind in self.truth.sought and search.k == USUAL_K
        return Outcome(
            recall=self.truth.recall(*search, ids),
            is_found=self.truth.sought[search.kind][search.index] in ids if is_sought else None,
            is_partial=reply.get("partial", False),
            trace=reply.get("trace"),
        )
