"""Groups that end early, and calls that outlast their key."""

import ssl
from contextlib import closing
from http.client import HTTPSConnection
from typing import Any

import pytest
from lab import Lab, promised

from harness import Cluster, eventually
from test_keys import Shop


@pytest.mark.parametrize(
    "ranking", [{"using": "b", "score_threshold": 1}, {"using": "c"}], ids=["threshold", "absent"]
)
def test_groups_are_complete_if_their_query_drops_a_hit_of_its_prefetch(
    lab: Lab, ranking: dict[str, Any]
) -> None:
    """Document 0 has the best 100 chunks, and nine others have three each."""
    lab.up(1)
    dot = {"size": 2, "distance": "Dot"}
    lab.ok("PUT", "/collections/c", {"vectors": dict.fromkeys("abc", dot)})
    chunks = [
        {
            "id": id,
            "vector": {"a": [199, 0], "b": [0, 1]}
            if id == 1
            else dict.fromkeys("abc", (200 - id, 0)),
            "payload": {"doc": max(0, (id - 97) // 3)},
        }
        for id in range(127)
    ]
    lab.ok("PUT", "/collections/c/points", {"points": chunks})
    query = {"prefetch": {"query": [1, 0], "using": "a"}, "query": [1, 0], "group_by": "doc"}
    reply = lab.ok("POST", "/collections/c/points/query/groups", query | ranking)
    found = [group["id"] for group in reply["result"]["groups"]]
    promised(found == list(range(10)), found)


def test_a_key_that_is_removed_before_its_body_comes_cannot_change_the_cluster(lab: Lab) -> None:
    with Cluster(lab.directory, 1, "--tls") as cluster:
        shop, tls = Shop(cluster), ssl.create_default_context(cafile=cluster.ca)
        others, body = shop.file.read_text(), b'{"hold_format": true}'
        key = shop.add_key("admin")
        address = cluster.urls[0].removeprefix("https://")
        with closing(HTTPSConnection(address, context=tls)) as call:
            headers = {"api-key": key, "content-length": str(len(body))}
            call.request("PUT", "/v1/cluster/settings", None, headers)
            log = cluster.directory / "server-0.log"
            eventually(lambda: "/v1/cluster/settings" in log.read_text())
            shop.file.write_text(others)
            eventually(lambda: shop.call(key, "GET", "/v1/collections")[0] == 401)
            call.send(body)
            status = call.getresponse().status
        promised(status == 401, status)
