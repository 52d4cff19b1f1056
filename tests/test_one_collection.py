"""One call works on one collection, while its name comes to stand for another."""

import pytest

import trellis
from harness import PATIENCE_S, random_vectors
from trellis.servers import Servers

COUNT, DIM = 40, 2


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client


@pytest.mark.parametrize("call", ["upsert", "delete", "get", "search_many"])
def test_a_call_stays_with_the_collection_that_its_alias_stood_for(cluster, monkeypatch, call):
    ids, vectors, send = range(COUNT), random_vectors(COUNT, DIM), Servers._call

    async def send_and_switch(servers, url, method, path, *rest):
        reply = await send(servers, url, method, path, *rest)
        if path.startswith("/v1/collections/live"):
            await send(servers, url, "PUT", "/v1/aliases/live", {"collection": "new"}, PATIENCE_S)
        return reply

    with cluster.client() as client:
        old, new, live = (
            client.create("old", DIM),
            client.create("new", DIM),
            client.collection("live"),
        )
        if call != "upsert":
            old.upsert(ids, vectors)
        client.set_alias("live", "old")
        monkeypatch.setattr("trellis.client.batch_points", lambda _: 2)
        monkeypatch.setattr("trellis.client.get_points", lambda _: 2)
        monkeypatch.setattr("trellis.client.MAX_BATCH_POINTS", 2)
        monkeypatch.setattr(Servers, "_call", send_and_switch)
        if call == "upsert":
            live.upsert(ids, vectors)
            assert (old.count(), new.count()) == (COUNT, 0)
        elif call == "delete":
            live.delete(ids)
            assert old.count() == 0
        elif call == "get":
            assert len(live.get(ids).ids) == COUNT
        else:
            assert live.search_many(vectors, 1, deadline=PATIENCE_S, at_once=8).counts.all()


def test_a_handle_remembers_no_type_of_ids(client):
    points, large = client.collection("typed"), 2**60
    for id_type, id in [("integer", large), ("string", f"0{large}"), ("integer", large)]:
        client.create("typed", 1, id_type=id_type).upsert([id], [[1]])
        assert points.search([1], deadline=PATIENCE_S).ids.tolist() == [id]
        assert points.get([id]).ids.tolist() == points.scroll().ids.tolist() == [id]
        points.drop()


def test_a_name_with_an_id_stands_for_no_later_collection(client):
    first = client.create("again", 1)
    pinned = client.collection(f"again@{first.info().id}")
    pinned.upsert([1], [[1]])
    first.drop()
    later = client.create("again", 1)
    with pytest.raises(trellis.TrellisError, match="may have been deleted"):
        pinned.upsert([1], [[1]])
    assert later.count() == 0
