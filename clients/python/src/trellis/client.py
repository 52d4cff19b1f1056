"""The client, for asyncio. `blocking` offers the same calls to code that has no event loop."""

import math
import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from time import monotonic
from typing import Any
from urllib.parse import quote

import numpy as np
from numpy.typing import ArrayLike
from orjson import Fragment

from .batches import (
    MAX_BATCH_HITS,
    MAX_BATCH_POINTS,
    MAX_DIM,
    SEARCH_CALLS_AT_ONCE,
    AnyIds,
    SearchBatches,
    as_floats,
    as_id,
    as_ids,
    batch_points,
    each,
    get_points,
)
from .errors import PartialResult, TrellisError
from .offload import off_loop
from .payloads import AnyPayload, as_json, batch_payloads, changes_as_json, narrowing
from .pinning import ID_TYPE, Pin
from .results import (
    NO_ID,
    BatchHits,
    CollectionInfo,
    Datatype,
    FieldType,
    Hits,
    Ids,
    IdType,
    Metric,
    Points,
    Sparse,
    Trace,
    from_json,
)
from .servers import Servers
from .vectors import AnyVectors, as_query, as_rows, matrix_of, members, named_of
from .writes import Progress, Rows, Write, versions_of, with_versions

MAX_DEADLINE_MS = 600_000


class AsyncClient:
    """A connection to a whole cluster, for use in `async with`.

    `url` names any of its servers, or several. The others are learnt from the first that answers.
    `url`, `api_key` and `ca` default to `$TRELLIS_URL`, `$TRELLIS_API_KEY` and `$TRELLIS_CA`, and
    the key is sent only over `https`. `timeout` is the seconds that a call other than a search may
    go on without getting anywhere. Only one cluster ever takes its calls: the one whose id is
    `cluster` or `$TRELLIS_CLUSTER`, or else the one that it first finds at `url`. With
    `behind_proxy`, or if `$TRELLIS_BEHIND_PROXY` is `true`, it connects to nothing but `url`.
    """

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
        url = url or os.environ.get("TRELLIS_URL") or "http://127.0.0.1:7700"
        self._seeds = [u.strip("/ ") for u in (url.split(",") if isinstance(url, str) else url)]
        if not all(seed.startswith(("http://", "https://")) for seed in self._seeds):
            raise ValueError(f"{url} must begin with http:// or https://")
        self._api_key = api_key or os.environ.get("TRELLIS_API_KEY")
        self._ca = os.fspath(ca) if ca else os.environ.get("TRELLIS_CA")
        self._cluster = cluster or os.environ.get("TRELLIS_CLUSTER")
        self._behind_proxy = behind_proxy or os.environ.get("TRELLIS_BEHIND_PROXY") == "true"
        self._connected: Servers | None = None
        self.timeout = timeout

    async def __aenter__(self) -> "AsyncClient":
        self._connected = Servers(
            self._seeds, self._api_key, self._ca, self._cluster, self._behind_proxy
        )
        try:
            await self._connected.discover(self.timeout)
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        servers, self._connected = self._servers, None
        await servers.close()

    @property
    def _servers(self) -> Servers:
        if self._connected is None:
            raise RuntimeError("the client is not connected; use it inside `async with`")
        return self._connected

    def collection(self, name: str) -> "AsyncCollection":
        """A collection that exists already. No server is asked."""
        return AsyncCollection(self, name)

    async def create(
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
    ) -> "AsyncCollection":
        """Creates a collection, unless it exists with these very settings.

        `vectors` gives further ones by name, as `{"photo": {"dim": 512, "metric": "cosine"}}`, and
        `sparse_vectors` as `{"words": {"idf": True}}`. With no `dim` there is no unnamed one.
        """
        collection = self.collection(name)
        body: dict[str, Any] = {
            "dim": dim,
            "metric": metric,
            "datatype": datatype,
            "target_recall": target_recall,
            "id_type": id_type,
            "fields": dict(fields or {}),
        }
        for kind, named in {"vectors": vectors, "sparse_vectors": sparse_vectors}.items():
            if named:
                body[kind] = {name: dict(settings) for name, settings in named.items()}
        await self._servers.change("PUT", collection._path, self.timeout, body)
        return collection

    async def collections(self) -> list[CollectionInfo]:
        reply = await self._servers.read("/v1/collections", self.timeout, None)
        return [from_json(CollectionInfo, collection) for collection in reply["collections"]]

    async def set_alias(self, alias: str, collection: str) -> None:
        """Creates an alias, or switches it. Every later call through it reaches `collection`."""
        path = f"/v1/aliases/{quote(alias, safe='')}"
        await self._servers.change("PUT", path, self.timeout, {"collection": collection})

    async def delete_alias(self, alias: str) -> None:
        """Removes an alias, and keeps its collection."""
        path = f"/v1/aliases/{quote(alias, safe='')}"
        await self._servers.change("DELETE", path, self.timeout, None)

    async def aliases(self) -> dict[str, str]:
        """The collection that each alias stands for."""
        reply = await self._servers.read("/v1/aliases", self.timeout, None)
        return {alias["alias"]: alias["collection"] for alias in reply["aliases"]}

    async def status(self) -> dict[str, Any]:
        """The servers, partitions and warnings of `GET /v1/cluster`."""
        return dict(await self._servers.read("/v1/cluster", self.timeout, None))


def version_of(point: dict[str, Any]) -> int | None:
    """A large one comes as a string of digits."""
    return int(point["version"]) if "version" in point else None


class AsyncCollection:
    def __init__(self, client: AsyncClient, name: str) -> None:
        self.name = name
        self._client = client
        self._path = f"/v1/collections/{quote(name, safe='')}"

    async def info(self) -> CollectionInfo:
        reply = await self._client._servers.read(self._path, self._client.timeout, None)
        return from_json(CollectionInfo, reply)

    async def update(
        self,
        *,
        fields: Mapping[str, FieldType | None] | None = None,
        target_recall: float | None = None,
    ) -> None:
        """Declares `fields`, or with `None` no longer. What is left out stays as it is."""
        body = {"fields": dict(fields or {}), "target_recall": target_recall}
        await self._client._servers.change("PATCH", self._path, self._client.timeout, body)

    async def drop(self, *, force: bool = False) -> None:
        """Deletes the collection with all its points, unless an alias stands for it.

        If a partition has no majority this times out, and the deletion finishes when that returns.
        `force` finishes it if that majority's disks are lost, once every server is up again.
        """
        path = f"{self._path}?force=true" if force else self._path
        await self._client._servers.change("DELETE", path, self._client.timeout, None)

    async def upsert(
        self,
        ids: AnyIds,
        vectors: AnyVectors,
        payloads: Iterable[AnyPayload | None] | None = None,
        *,
        versions: Iterable[int] | None = None,
        progress: Progress = True,
    ) -> Ids:
        """Inserts or overwrites any number of points. An id that repeats ends with its last vector.

        For named vectors, `vectors` is a dict with a matrix or a list for each. In a list, `None`
        is a vector that its point lacks. The unnamed vector's key is `""`.

        If this returns, all are saved and every later search sees them. Otherwise a `WriteError`
        says what became of each; any other `TrellisError` means that nothing was written.
        `progress` shows a bar once the write has taken two seconds, or is a function that is told
        how many are saved, and of how many. A point keeps nothing of its former payload.

        With the source's `versions`, the newest write of an id stands, in whatever order they come.
        A row that is no newer than its point changes nothing: its id is returned, and a
        `WriteError` counts it as saved. A row whose outcome is unknown is sent again.
        """
        row_ids = await off_loop(as_ids, ids)
        of_rows, numbers_per_row = await off_loop(as_rows, vectors, len(row_ids))
        texts = [] if payloads is None else await off_loop(as_json, payloads, len(row_ids))
        numbers = await versions_of(versions, len(row_ids))

        def body(rows: Rows) -> Any:
            points = [{"id": row_ids[row], **members(of_rows[row])} for row in rows]
            if texts:
                for point, row in zip(points, rows, strict=True):
                    point["payload"] = Fragment(texts[row])
            return {"points": with_versions(points, rows, numbers)}

        client = self._client
        write = Write(client._servers, self._path, "upsert", row_ids, body, client.timeout, numbers)
        return await write.run(min(batch_points(numbers_per_row), batch_payloads(texts)), progress)

    async def set_payload(
        self,
        ids: AnyIds,
        changes: Iterable[AnyPayload],
        *,
        versions: Iterable[int] | None = None,
        progress: Progress = True,
    ) -> Ids:
        """Merges a dict into each point's payload, and ends as `upsert` does.

        A member replaces the one of its name, or removes it if `None`. Absent ids are refused.
        A name with dots, such as `"seller.banned"`, is a path unless it is within double quotes.
        A version counts only for the members that its change names.
        """
        row_ids = await off_loop(as_ids, ids)
        numbers = await versions_of(versions, len(row_ids))
        texts = await off_loop(changes_as_json, changes, len(row_ids))

        def body(rows: Rows) -> Any:
            points = [{"id": row_ids[row], "set": Fragment(texts[row])} for row in rows]
            return {"points": with_versions(points, rows, numbers)}

        client = self._client
        write = Write(
            client._servers, self._path, "payload", row_ids, body, client.timeout, numbers
        )
        return await write.run(
            min(MAX_BATCH_POINTS, batch_payloads(texts)), progress, replaces=False
        )

    async def delete(
        self, ids: AnyIds, *, versions: Iterable[int] | None = None, progress: Progress = True
    ) -> Ids:
        """Deletes any number of points, and ends as `upsert` does. Absent ids are no error.

        A version is remembered for a day, so that no older write brings its point back.
        """
        row_ids = await off_loop(as_ids, ids)
        numbers = await versions_of(versions, len(row_ids))

        def body(rows: Rows) -> Any:
            given = {} if numbers is None else {"versions": [numbers[row] for row in rows]}
            return {"ids": row_ids[rows].tolist(), **given}

        client = self._client
        write = Write(client._servers, self._path, "delete", row_ids, body, client.timeout, numbers)
        return await write.run(MAX_BATCH_POINTS, progress)

    async def get(self, ids: AnyIds) -> Points:
        """The stored vectors. Absent ids are left out."""
        wanted, client, pin = await off_loop(as_ids, ids), self._client, Pin(self._path)

        async def fetch(batch: Ids) -> Points:
            path = f"{pin.path}/get"
            reply = await client._servers.read(
                path, client.timeout, lambda _: {"ids": batch.tolist()}, is_bulky=True
            )
            pin.learn(reply)
            return await self._points_of(reply, dim_if_empty=0)

        # The vectors count as the longest there are, until a reply has shown their length.
        parts, rest, size = [], wanted, get_points(MAX_DIM)
        most = MAX_BATCH_POINTS
        while len(rest):
            try:
                part, rest = await fetch(rest[:size]), rest[size:]
            except TrellisError as error:
                # Only a reply shows how large the payloads are.
                if error.code != "too_large" or size == 1:
                    raise
                most = size = size // 2
                continue
            parts.append(part)
            if len(part.ids):
                size = min(
                    most, get_points(MAX_DIM if any(part.named) else part.vectors.shape[1] or 1)
                )
        partial = any(part.partial for part in parts)
        if not (parts := [part for part in parts if len(part.ids)]):
            return Points(wanted[:0], np.empty((0, (await self.info()).dim), np.float32), partial)
        vectors = np.vstack([part.vectors for part in parts])
        payloads = [payload for part in parts for payload in part.payloads]
        versions = [version for part in parts for version in part.versions]
        found = np.hstack([part.ids for part in parts])
        named = [vectors for part in parts for vectors in part.named]
        return Points(found, vectors, partial, payloads, None, versions, named)

    async def _points_of(self, reply: dict[str, Any], dim_if_empty: int | None = None) -> Points:
        points = reply["points"]
        vectors = [point["vector"] for point in points]
        dim = max(map(len, vectors), default=0) or (
            (await self.info()).dim if points or dim_if_empty is None else dim_if_empty
        )
        return Points(
            await self._ids_of(points, reply),
            matrix_of(vectors, dim),
            reply.get("partial", False),
            [point.get("payload") for point in points],
            reply.get("next"),
            list(map(version_of, points)),
            list(map(named_of, points)),
        )

    async def scroll(
        self,
        filter: AnyPayload | None = None,
        *,
        start: str | None = None,
        limit: int = 100,
        order_by: str | None = None,
        descending: bool = False,
    ) -> Points:
        """A page of the points that match. Give its `next` as `start`, until that is `None`.

        `order_by` is a declared field of numbers or dates. A point without a value is left out.
        """
        body = narrowing(filter, None, None) | {"from": start, "limit": limit}
        if order_by is not None or descending:
            body |= {"order_by": order_by, "descending": descending}
        return await self._points_of(await self._by_filter("scroll", body))

    async def count(self, filter: AnyPayload | None = None) -> int:
        """How many points match."""
        return int((await self._by_filter("count", narrowing(filter, None, None)))["count"])

    async def facet(
        self, field: str, filter: AnyPayload | None = None, *, limit: int = 10
    ) -> dict[str | int | bool, int]:
        """The commonest values of a declared field, in order, with how many matches have each."""
        body = narrowing(filter, None, None) | {"field": field, "limit": limit}
        values = (await self._by_filter("facet", body))["values"]
        return {one["value"]: one["count"] for one in values}

    async def delete_by_filter(self, filter: AnyPayload) -> int:
        """Deletes the points that match, and counts them. If this raises, some may be left."""
        reply = await self._by_filter("delete-by-filter", narrowing(filter, None, None))
        return int(reply["count"])

    async def _by_filter(self, call: str, body: dict[str, Any]) -> Any:
        """These may take long, so they are not also sent elsewhere, as other reads are."""
        servers, timeout = self._client._servers, self._client.timeout
        body = body | {"deadline_ms": min(math.ceil(1000 * timeout), MAX_DEADLINE_MS)}
        return await servers.change("POST", f"{self._path}/{call}", timeout + 1, body)

    async def _ids_of(self, points: list[dict[str, Any]], reply: dict[str, Any]) -> Ids:
        """A large integer comes as a string of digits, so the ids alone may not show their type."""
        ids = [point["id"] for point in points]
        texts = [id for id in ids if isinstance(id, str)]
        are_strings = any(not text.isdecimal() or not 2**53 <= int(text) < 2**64 for text in texts)
        if texts and len(texts) == len(ids) and not are_strings:
            # A server that has yet to be upgraded does not say.
            are_strings = (reply.get(ID_TYPE) or (await self.info()).id_type) == "string"
        return np.array(ids, object) if are_strings else np.array(list(map(int, ids)), np.uint64)

    async def search(
        self,
        vector: ArrayLike | Sparse | None = None,
        k: int = 10,
        *,
        using: str | None = None,
        id: int | str | None = None,
        filter: AnyPayload | None = None,
        exclude: AnyIds | None = None,
        max_distance: float | None = None,
        group_by: str | None = None,
        deadline: float = 1.0,
        beam: int | None = None,
        exact: bool = False,
        allow_partial: bool = False,
        trace: bool = False,
        with_payload: bool = False,
    ) -> Hits:
        """The `k` nearest points, of those that match `filter`, by the vector `using`.

        A stored point's `id` may take the place of `vector`. With `group_by`, only the nearest
        point with each value of that field counts. For a next page, `exclude` the ids so far,
        which also leaves out their groups.
        It ends within `deadline` seconds, whatever the servers do. If it had to stop early it
        raises `PartialResult`, unless that is allowed. `beam` fixes the width of the walk.
        `exact` scores every vector, for which a large collection needs a long deadline.
        """
        request: dict[str, Any] = {
            **as_query(vector, using),
            "k": k,
            "beam": beam,
            "exact": exact,
            "trace": trace,
        }
        request |= {"with_payload": with_payload, "id": None if id is None else str(as_id(id))}
        if exclude is not None:
            filter = {"must": filter, "must_not": {"has_id": as_ids(exclude)}}
            if group_by is not None:
                request["exclude_groups"] = True
        request |= narrowing(filter, max_distance, group_by)
        reply = await self._client._servers.read(
            f"{self._path}/search",
            deadline,
            lambda left_s: request | {"deadline_ms": math.ceil(1000 * left_s)},
        )
        hits = Hits(
            ids=await self._ids_of(reply["hits"], reply),
            distances=np.array([hit["distance"] for hit in reply["hits"]], np.float32),
            partial=reply["partial"],
            missing_partitions=reply["missing_partitions"],
            trace=from_json(Trace, reply["trace"]) if trace else None,
            payloads=[hit.get("payload") for hit in reply["hits"]] if with_payload else None,
        )
        if hits.partial and not allow_partial:
            missing = hits.missing_partitions
            why = f"could not reach partitions {missing}" if missing else "stopped early"
            raise PartialResult(hits, f"the search {why}")
        return hits

    async def search_many(
        self,
        vectors: ArrayLike,
        k: int = 10,
        *,
        using: str | None = None,
        filter: AnyPayload | None = None,
        max_distance: float | None = None,
        group_by: str | None = None,
        deadline: float = 1.0,
        beam: int | None = None,
        exact: bool = False,
        with_payload: bool = False,
        allow_partial: bool = False,
        at_once: int = 1024,
    ) -> BatchHits:
        """A `search` for each row, sent in batches, with at most `at_once` searches in flight.

        Each search's `deadline` counts from when its batch is sent.
        """
        queries = await off_loop(as_floats, vectors, 2)
        wanted = narrowing(filter, max_distance, group_by) | ({"using": using} if using else {})
        found = BatchHits(
            ids=np.full((len(queries), k), NO_ID),
            distances=np.full((len(queries), k), np.inf, np.float32),
            partial=np.zeros(len(queries), np.bool_),
            counts=np.zeros(len(queries), np.intp),
            payloads=[[] for _ in queries] if with_payload else None,
        )
        ids: dict[int, Ids] = {}
        pin = Pin(self._path)

        calls = min(SEARCH_CALLS_AT_ONCE, at_once)
        limits = (
            at_once // max(calls, 1),
            batch_points(queries.shape[1]),
            MAX_BATCH_HITS // max(k, 1),
        )
        batches = SearchBatches(len(queries), max(1, min(limits)), deadline)

        async def search(rows: slice) -> None:
            def body(left_s: float) -> Any:
                rest = {
                    "k": k,
                    **wanted,
                    "beam": beam,
                    "exact": exact,
                    "with_payload": with_payload,
                    "deadline_ms": math.ceil(1000 * left_s),
                }
                return {"searches": [{"vector": query, **rest} for query in queries[rows]]}

            async with pin.turn():
                began, path = monotonic(), f"{pin.path}/search/batch"
                reply = await self._client._servers.read(path, deadline, body)
                results = reply["results"]
                # A server that is behind may find nothing in a collection that has been dropped.
                if any(one.get("hits") or one.get("partial") is False for one in results):
                    pin.learn(reply)
            batches.record(len(results), monotonic() - began)
            if error := next((result["error"] for result in results if "error" in result), None):
                raise TrellisError(error["code"], error["message"])
            found.partial[rows] = [result["partial"] for result in results]
            found.counts[rows] = [len(result["hits"]) for result in results]
            hits = [hit for result in results for hit in result["hits"]]
            is_hit = np.arange(k) < found.counts[rows, None]
            ids[rows.start] = await self._ids_of(hits, reply)
            if found.payloads is not None:
                found.payloads[rows] = [[hit.get("payload") for hit in r["hits"]] for r in results]
            found.distances[rows][is_hit] = [hit["distance"] for hit in hits]

        await each(batches, search, calls)
        if any(part.dtype == object for part in ids.values()):
            found = replace(found, ids=np.full(found.ids.shape, None))
        if ids:
            in_order = np.hstack([ids[first] for first in sorted(ids)])
            found.ids[np.arange(k) < found.counts[:, None]] = in_order
        if found.partial.any() and not allow_partial:
            raise PartialResult(found, f"{found.partial.sum()} of the searches stopped early")
        return found
