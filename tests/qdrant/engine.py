"""Qdrant's own engine, called with the JSON of its REST API, beside a cluster."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
import qdrant_edge as edge

Json = Any
MATCHES = {
    "value": edge.MatchValue,
    "any": edge.MatchAny,
    "except": edge.MatchExcept,
    "text": edge.MatchText,
    "text_any": edge.MatchTextAny,
    "phrase": edge.MatchPhrase,
    "prefix": edge.MatchPrefix,
}
ALL = 1000


def condition(json: Json) -> Any:
    match json:
        case {"nested": {"key": key, "filter": inner}}:
            return edge.NestedCondition(key, clauses(inner))
        case {"has_id": ids}:
            return edge.HasIdCondition(set(ids))
        case {"is_empty": {"key": key}}:
            return edge.IsEmptyCondition(key)
        case {"is_null": {"key": key}}:
            return edge.IsNullCondition(key)
        case {"key": key, "match": wanted}:
            [(rule, value)] = wanted.items()
            return edge.FieldCondition(key, match=MATCHES[rule](value))
        case {"key": key, "range": bounds}:
            has_dates = any(isinstance(bound, str) for bound in bounds.values())
            kind = edge.RangeDateTime if has_dates else edge.RangeFloat
            return edge.FieldCondition(key, range=kind(**bounds))
        case {"key": key, "geo_radius": {"center": center, "radius": radius}}:
            return edge.FieldCondition(
                key, geo_radius=edge.GeoRadius(edge.GeoPoint(**center), radius)
            )
        case {"key": key, "geo_bounding_box": corners}:
            box = edge.GeoBoundingBox(**{name: edge.GeoPoint(**at) for name, at in corners.items()})
            return edge.FieldCondition(key, geo_bounding_box=box)
        case {"key": key, "geo_polygon": {"exterior": outline, "interiors": holes}}:
            rings = [[edge.GeoPoint(**at) for at in ring["points"]] for ring in [outline, *holes]]
            return edge.FieldCondition(key, geo_polygon=edge.GeoPolygon(rings[0], rings[1:]))
        case {"key": key, "values_count": bounds}:
            return edge.FieldCondition(key, values_count=edge.ValuesCount(**bounds))
    return clauses(json)


def clauses(json: Json) -> edge.Filter:
    return edge.Filter(**{name: list(map(condition, listed)) for name, listed in json.items()})


class Both:
    """One collection in a cluster, and the same in the engine."""

    def __init__(self, url: str, name: str, folder: Path) -> None:
        self.http = httpx.Client(base_url=f"{url}/collections", timeout=60, trust_env=False)
        self.name = name
        self.call("PUT", "", vectors={"size": 2, "distance": "Euclid"})
        vectors = edge.EdgeVectorParams(size=2, distance=edge.Distance.Euclid)
        self.shard = edge.EdgeShard.create(str(folder), edge.EdgeConfig(vectors=vectors))

    def call(self, method: str, path: str, **body: Json) -> Json:
        reply = self.http.request(method, f"/{self.name}{path}", json=body)
        assert reply.status_code == 200, (body, reply.text)
        return reply.json()["result"]

    def upsert(self, payloads: dict[int, Json]) -> None:
        points = [{"id": id, "vector": [id, 0.0], "payload": it} for id, it in payloads.items()]
        self.call("PUT", "/points", points=points)
        self.shard.update(edge.UpdateOperation.upsert_points([edge.Point(**it) for it in points]))

    def index(self, key: str, kind: str) -> None:
        self.call("PUT", "/index", field_name=key, field_schema=kind)
        schema = getattr(edge.PayloadSchemaType, kind.title())
        if kind == "text":
            schema = edge.TextIndexParams(phrase_matching=True)
        self.shard.update(edge.UpdateOperation.create_field_index(key, schema))

    def compare(self, filter: Json) -> list[int]:
        """A scroll, a search and a count all find the engine's matches, which are returned."""
        points, _ = self.shard.scroll(edge.ScrollRequest(limit=ALL, filter=clauses(filter)))
        expected = [point.id for point in points]
        for path, query in [("scroll", {}), ("query", {"query": [0, 0]})]:
            found = self.call("POST", f"/points/{path}", filter=filter, limit=ALL, **query)
            assert [point["id"] for point in found["points"]] == expected, (path, filter)
        assert self.call("POST", "/points/count", filter=filter)["count"] == len(expected), filter
        return expected

    def compare_all(self, filters: list[Json]) -> None:
        """The same, and a fair share of the filters must match some points but not all."""
        with ThreadPoolExecutor(8) as pool:
            total, *counts = map(len, pool.map(self.compare, [{}, *filters]))
        assert sum(0 < count < total for count in counts) > len(filters) / 5

    def compare_facet(self, key: str, filter: Json, limit: int) -> None:
        hits = self.shard.facet(edge.FacetRequest(key, limit, True, clauses(filter)))
        expected = [{"value": hit.value, "count": hit.count} for hit in hits if hit.count]
        found = self.call("POST", "/facet", key=key, filter=filter, limit=limit)["hits"]
        assert found == expected, (key, filter, limit)

    def compare_order(self, order: Json, filter: Json, limit: int) -> None:
        """Points with equal values may come in any order."""
        direction = getattr(edge.Direction, order["direction"].title())
        own = edge.OrderBy(order["key"], direction, order["start_from"])
        scrolled, _ = self.shard.scroll(
            edge.ScrollRequest(limit=ALL, filter=clauses(filter), order_by=own)
        )
        queried = self.shard.query(edge.QueryRequest(ALL, query=own, filter=clauses(filter)))
        for path, request, points in [
            ("scroll", {"order_by": order}, scrolled),
            ("query", {"query": {"order_by": order}}, queried),
        ]:
            expected = [(point.order_value, point.id) for point in points]
            reply = self.call("POST", f"/points/{path}", filter=filter, limit=limit, **request)
            found = [(point["order_value"], point["id"]) for point in reply["points"]]
            assert [it[0] for it in found] == [it[0] for it in expected[:limit]], (
                path,
                order,
                filter,
            )
            assert len(set(found) & set(expected)) == len(found), (path, order, filter)

    def upsert_if(self, payloads: dict[int, Json], mode: str, filter: Json | None) -> None:
        """Makes a conditional upsert in both, and compares all of their payloads."""
        points = [{"id": id, "vector": [id, 0.0], "payload": it} for id, it in payloads.items()]
        self.call("PUT", "/points", points=points, update_mode=mode, update_filter=filter)
        own_mode = getattr(edge.UpdateMode, mode.title().replace("_", ""))
        own_points = [edge.Point(**it) for it in points]
        self.shard.update(
            edge.UpdateOperation.upsert_points(own_points, filter and clauses(filter), own_mode)
        )
        expected, _ = self.shard.scroll(edge.ScrollRequest(limit=ALL, with_payload=True))
        found = self.call("POST", "/points/scroll", limit=ALL)["points"]
        assert found == [{"id": it.id, "payload": it.payload} for it in expected], (mode, filter)
