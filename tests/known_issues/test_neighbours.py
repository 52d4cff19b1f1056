"""What one caller's requests do to another's."""

from lab import Lab, points, within

POINTS = "/collections/c/points"


def test_the_filters_of_a_query_and_its_prefetch_break_no_link_between_servers(lab: Lab) -> None:
    lab.up(4, memory="256MiB")
    lab.create()
    lab.save("upsert", points(range(100), lambda _: {"a": 1}))
    [via] = {*lab.ports} - {*lab.status()["partitions"][0]["replicas"]}
    search = {"query": [0, 0], "filter": {"must": [{"key": "a", "is_empty": False}] * 128}}

    nested = search
    for _ in range(16):
        nested = search | {"prefetch": nested}
    for query in (search | {"prefetch": search}, nested):
        assert within(20, lambda it=query: lab.call("POST", f"{POINTS}/query", it, via)[0] == 200)
    assert not any("cannot be decoded" in lab.log(server).read_text() for server in lab.ports)
