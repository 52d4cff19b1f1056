"""Searches and counts."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from pathlib import Path

import numpy as np
import pytest
from lab import Lab, known_issue, matching, old_build, points, promised, run, within

from harness import TRELLIS, eventually, random_vectors

PATIENT = {"deadline_ms": 20_000}


def test_each_value_of_a_list_has_its_nearest_point_in_a_group(lab):
    lab.up(1)
    lab.create(fields={"tags": "keyword"})
    tags = {1: ["a"], 2: ["a", "b"], 3: ["a", "c"], 100: ["b"]}
    lab.save("upsert", points(tags, lambda id: {"tags": tags[id]}))
    hits = lab.ask("search", vector=[0, 0], group_by="tags", exact=True, **PATIENT)["hits"]
    promised([hit["id"] for hit in hits] == [1, 2, 3], hits)


def test_a_text_filter_keeps_marks_within_words_and_folds_case(lab):
    lab.up(1)
    lab.create()
    titles = ["re\u0301sume\u0301 paper", "Große Vase"]
    lab.save("upsert", points([0, 1], lambda id: {"title": titles[id]}))
    counts = [lab.ask("count", filter=matching("title", text=word)) for word in ("sume", "GROSSE")]
    promised([reply["count"] for reply in counts] == [0, 1], counts)


def test_counts_and_listings_are_exact_while_points_are_overwritten(lab):
    lab.up(4)
    rows, vectors = np.arange(30_000), random_vectors(50_000)
    lab.load(vectors[:30_000], "--field=shop=integer", shop=rows // 7000, half=rows % 2)
    ids = np.random.default_rng(1).integers(0, len(rows), 20_000).tolist()
    moves = [
        {"id": id, "vector": vector, "payload": {"shop": id // 7000, "half": id % 2}}
        for id, vector in zip(ids, vectors[30_000:].tolist(), strict=True)
    ]
    wanted = [
        (None, 30_000),
        (matching("shop", value=1), 7000),
        (matching("half", value=1), 15_000),
    ]
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(lab.save, "upsert", moves, via=1, batch=100)
        while not writing.done():
            described = lab.ok("GET", "/v1/collections/c")
            promised(described["count"] == 30_000 or not described["count_is_current"], described)
            for filter, count in wanted:
                promised(lab.ask("count", filter=filter)["count"] == count, filter)
            page = lab.ask("scroll", filter=matching("shop", value=4), limit=3000)
            promised([point["id"] for point in page["points"]] == [*range(28_000, 30_000)])
        writing.result()


def test_more_matches_than_one_scan_lists_are_each_found_once(lab):
    lab.up(4)
    lab.load(random_vectors(50_000), "--field=shop=integer", shop=np.arange(50_000) // 5000)
    late, page, ids = {"must_not": matching("shop", value=0)["must"]}, {"next": "0"}, []
    while page["next"]:
        page = lab.ask("scroll", filter=late, limit=10_000, **{"from": page["next"]})
        ids += [point["id"] for point in page["points"]]
    promised(ids == [*range(5000, 50_000)])
    promised(lab.ask("delete-by-filter", filter=late, deadline_ms=100_000)["count"] == 45_000)


def test_vectors_whose_components_add_up_to_zero_can_be_counted_and_listed(lab):
    draw = np.random.default_rng(1)
    series = draw.normal(size=(100_000, 32)).cumsum(1)
    series = (series - series.mean(1, keepdims=True)) / series.std(1, keepdims=True)
    lab.up(3)
    lab.load(series, "--field=price=float", price=draw.random(len(series)))
    for most in (0.1, 0.35, 0.4, 0.5, 0.6, 0.9):
        for verb in ("count", "scroll"):
            cheap = {"must": [{"key": "price", "range": {"lt": most}}]}
            status, reply = lab.post(verb, {"filter": cheap, **PATIENT})
            promised(status == 200, reply)


def test_a_count_goes_round_a_broken_link(lab):
    lab.up(3)
    lab.load(random_vectors(200_000), "--field=seller=integer", seller=np.arange(200_000) % 10)
    lab.cut((0, 1))
    time.sleep(5)
    for server in range(3):
        _, reply = lab.post("count", {"filter": matching("seller", value=3), **PATIENT}, via=server)
        promised(reply.get("count") == 20_000, reply)


def test_calls_by_filter_are_served_through_a_rolling_restart_during_a_drain(lab):
    lab.up(3)
    lab.load(random_vectors(250, 1024), "--field=seller=integer", seller=np.arange(250) // 10)
    for server in (3, 4, 5):
        # No copy ends during the test.
        lab.start(server, "--rebuild-rate=1KiB")
        lab.await_ready(server)
    for server in range(3):
        run(TRELLIS, "drain", server, "--no-wait", f"--url={lab.url(3)}")
    for server in range(3):
        lab.kill(server)
        eventually(lambda old=server: old not in lab.status(3)["partitions"][0]["replicas"])
        lab.start(server)
        lab.await_ready(server)
    for server in (0, 3):
        wanted = {"filter": matching("seller", value=server), **PATIENT}
        for verb in ("count", "delete-by-filter"):
            _, reply = lab.post(verb, wanted, via=server)
            promised(reply.get("count") == 10, reply)


def test_a_reply_without_payloads_is_not_refused_for_their_size(lab):
    lab.up(1)
    lab.create(id_type="string")
    pages = points(range(300), lambda _: {"text": "x" * 30_000})
    lab.save("upsert", [page | {"id": f"https://example.com/page/{page['id']}"} for page in pages])
    status, reply = lab.post("search", {"vector": [0, 0], "k": 300, **PATIENT})
    promised(status != 413, reply)


def test_a_search_among_listed_ids_has_them_all_while_they_are_overwritten(lab):
    lab.up(3)
    vectors = random_vectors(12_000)
    lab.load(vectors)
    moves = [{"id": n % 50, "vector": vectors[50 + n].tolist()} for n in range(10_000)]
    among = {"must": [{"has_id": [*range(5)]}]}
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(lab.save, "upsert", moves, batch=50)
        while not writing.done():
            reply = lab.ask("search", vector=[0] * 8, filter=among, deadline_ms=30_000, via=1)
            ids = sorted(hit["id"] for hit in reply["hits"])
            promised(not reply["partial"] and ids == [*range(5)], reply)
        writing.result()


def test_a_short_deadline_fails_no_other_search_of_its_batch(lab):
    lab.up(3)
    lab.create()
    lab.save("upsert", points(range(9)))
    lab.ok("PUT", "/v1/aliases/live", {"collection": "c"})
    search = {"vector": [1, 1], "filter": {"must": [{"has_id": [1, 2]}]}, **PATIENT}
    batch = {"searches": [search | {"deadline_ms": 20}, search]}
    with lab.paused(1), lab.paused(2):
        receive = lab.send("POST", "/v1/collections/live/search/batch", batch)
        time.sleep(0.3)
    _, reply = receive()
    promised("results" in reply and "hits" in reply["results"][1], reply)


def test_qdrants_hnsw_ef_loses_no_recall(lab):
    lab.up(1)
    vectors = random_vectors(20_000, 96)
    lab.load(vectors)
    found = 0
    for query in random_vectors(50, 96, seed=1):
        body = {"query": query.tolist(), "params": {"hnsw_ef": 16}}
        hits = lab.ok("POST", "/collections/c/points/query", body)["result"]["points"]
        nearest = np.square(vectors - query).sum(1).argsort()[:10]
        found += np.isin(nearest, [hit["id"] for hit in hits]).sum()
    promised(found >= 450, found)


def test_the_recall_of_filtered_searches_is_measured(lab):
    lab.up(1)
    lab.load(random_vectors(2000), "--field=stock=bool", stock=np.arange(2000) % 5 > 0)

    def is_measured():
        for query in random_vectors(50, seed=1).tolist():
            lab.ask("search", vector=query, filter=matching("stock", value=True), **PATIENT)
        return lab.ok("GET", "/v1/collections/c")["measured_recall"] is not None

    promised(within(25, is_measured))


@known_issue(218)
def test_beside_many_lost_partitions_most_searches_with_no_neighbour_in_them_are_full(lab):
    lab.up(4, memory="256MiB")
    vectors, queries = np.split(random_vectors(21_000, 16), [20_000])
    lab.load(vectors, "--metric=l2")
    got = (lab.ask("get", ids=ids.tolist())["points"] for ids in np.split(np.arange(20_000), 5))
    homes = np.array([point["partition"] for points in got for point in points])
    replicas = {p["id"]: set(p["replicas"]) for p in lab.status()["partitions"]}

    def is_lost(dead):
        return np.isin(homes, [id for id in replicas if set(dead) < replicas[id]])

    pairs = [pair for pair in combinations(range(4), 2) if is_lost(pair).mean() > 0.2]
    dead = min(pairs, key=lambda pair: is_lost(pair).mean())
    lost, via = is_lost(dead), min({*range(4)} - {*dead})
    nearest = [((vectors - query) ** 2).sum(1).argsort()[:10] for query in queries]
    far = queries[~lost[nearest].any(1)][:100].tolist()
    assert len(far) >= 10
    lab.kill(*dead)
    time.sleep(3)
    partial = sum(lab.ask("search", via=via, vector=query, **PATIENT)["partial"] for query in far)
    promised(partial <= len(far) / 2, f"{partial} of {len(far)}, with {lost.mean():.0%} lost")


@known_issue(218)
def test_under_dot_a_search_far_from_a_lost_partition_is_full(lab):
    lab.up(7, memory="256MiB")
    vectors = np.repeat(np.eye(32), 400, 0) + 0.01 * random_vectors(12_800, 32)
    lab.load(vectors, "--metric=dot")
    homes = [point["partition"] for point in lab.ask("get", ids=[*range(0, 12_800, 4)])["points"]]
    replicas = {p["id"]: set(p["replicas"]) for p in lab.status()["partitions"]}
    *dead, via = replicas[homes[0]]
    is_lost = np.reshape([set(dead) < replicas[home] for home in homes], (32, 100))
    far = np.eye(32)[~is_lost.any(1)].tolist()
    assert far
    lab.kill(*dead)
    time.sleep(6)
    partial = sum(lab.ask("search", via=via, vector=query, **PATIENT)["partial"] for query in far)
    promised(partial <= len(far) / 10, f"{partial} of {len(far)}")


def upgrade_one_of_five(lab, rows, shops):
    lab.up(5, program=old_build("5b5237a6"))
    lab.load(random_vectors(rows), "--field=shop=integer", shop=np.arange(rows) % shops)
    lab.program = TRELLIS
    lab.restart(0)
    lab.await_ready(0)


def loopback_bytes():
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


@pytest.mark.parametrize(("rows", "shops", "via"), [(60_000, 30, 1), (150_000, 3000, 0)])
def test_a_count_by_a_declared_field_reads_few_points_during_an_upgrade(lab, rows, shops, via):
    def traffic(filter, count):
        before = loopback_bytes()
        promised(lab.ask("count", via=via, filter=filter)["count"] == count)
        return loopback_bytes() - before

    upgrade_one_of_five(lab, rows, shops)
    lab.await_whole()
    # Even a listing of the bare ids would send more. The least leaves out the servers' other work.
    least = min(traffic(matching("shop", value=1), rows // shops) for _ in range(5))
    promised(least < 2 * rows, least)


def test_calls_by_filter_are_exact_beside_overwrites_during_an_upgrade(lab):
    upgrade_one_of_five(lab, 30_000, 25)
    shop, ids = matching("shop", value=1), [*range(1, 30_000, 25)]
    moves = [
        {"id": id, "vector": vector, "payload": {"shop": 1}}
        for id, vector in zip(ids * 2, random_vectors(2400).tolist(), strict=True)
    ]
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(lab.save, "upsert", moves, via=1, batch=20)
        while not writing.done():
            promised(lab.ask("count", filter=shop)["count"] == len(ids))
        writing.result()
    promised(lab.ask("delete-by-filter", filter=shop)["count"] == len(ids))
    promised(lab.ask("count")["count"] == 30_000 - len(ids))


def test_a_replica_whose_links_to_both_others_are_relayed_has_its_lease_confirmed(lab: Lab) -> None:
    lab.up(4, memory="256MiB")
    lab.create()
    lab.save("upsert", points(range(100)))
    via, *others = lab.status()["partitions"][0]["replicas"]
    lab.cut(*[(via, other) for other in others])

    def is_answered_here(search: dict[str, object]) -> bool:
        status, reply = lab.post("search", search | {"trace": True, "deadline_ms": 2000}, via=via)
        return status == 200 and not reply["partial"] and reply["trace"]["servers"] == [via]

    # A hedge could answer in its place, but not for long. At first datagrams may still go directly.
    time.sleep(4)
    for search in {"vector": [1, 1]}, {"id": 1}:
        assert within(30, lambda it=search: all(is_answered_here(it) for _ in range(5)))
